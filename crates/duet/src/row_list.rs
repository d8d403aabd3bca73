//! The lists of rows that commands take, such as `7,100-199`.

use anyhow::{Context, Result, ensure};

/// Returns for each of `row_count` rows whether `list` names it.
pub fn parse_selection(list: &str, row_count: usize) -> Result<Vec<bool>> {
    let mut selection = vec![false; row_count];
    for entry in list.split_whitespace().flat_map(|word| word.split_terminator(',')) {
        let (first, last) = entry.split_once('-').unwrap_or((entry, entry));
        let bounds = first.parse::<usize>().ok().zip(last.parse().ok()).filter(|(first, last)| first <= last);
        let (first, last) =
            bounds.with_context(|| format!("{entry:?} is neither a row index nor a range such as 100-199"))?;
        ensure!(last < row_count, "row {last} does not exist; there are {row_count} rows");
        selection[first..=last].fill(true);
    }
    Ok(selection)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_selection_has_indices_and_inclusive_ranges() {
        assert_eq!(parse_selection("5,1-2,\n2 ", 6).unwrap(), [false, true, true, false, false, true]);
        for (list, expected) in [("6", "row 6 does not exist"), ("3-1", "neither"), ("-1", "neither"), ("a", "neither")]
        {
            assert!(parse_selection(list, 6).unwrap_err().to_string().contains(expected), "{list}");
        }
    }
}
