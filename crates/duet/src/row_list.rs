//! The lists of rows that commands take, such as `7,100-199`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

/// Returns for each of `row_count` rows whether `list` names it.
pub fn parse_selection(list: &str, row_count: usize) -> Result<Vec<bool>> {
    let mut selection = vec![false; row_count];
    let mut entries = list.split_whitespace().flat_map(|word| word.split_terminator(','));
    entries.try_for_each(|entry| select_entry(entry, &mut selection))?;
    Ok(selection)
}

/// Like [`parse_selection`], for a file that has one entry on each line, or one line with a list.
pub fn read_selection(path: &Path, row_count: usize) -> Result<Vec<bool>> {
    let read = || parse_file(&encoding_rs::UTF_8.decode(&fs::read(path)?).0, row_count);
    read().with_context(|| format!("cannot read the rows in {}", path.display()))
}

/// A removal cannot be undone, so this refuses any text that is also a table or a formatted number.
fn parse_file(text: &str, row_count: usize) -> Result<Vec<bool>> {
    let lines = text.lines().flat_map(|line| line.split('\r')).map(|line| Vec::from_iter(split_entries(line)));
    let lines = Vec::from_iter((1..).zip(lines).filter(|(_, entries)| !entries.is_empty()));
    match (&lines[..], lines.iter().find(|(_, entries)| entries.len() > 1)) {
        ([_, _, ..], Some((number, entries))) => bail!(
            "line {number} has {} values, which may be columns or a thousands separator; write one row or range on each line",
            entries.len()
        ),
        ([_], Some((_, entries))) if may_have_digit_groups(text, entries) => {
            bail!("its line may have numbers with thousands separators; write one row or range on each line")
        }
        _ => {}
    }
    let entries =
        Vec::from_iter(lines.iter().flat_map(|(number, entries)| entries.iter().map(move |entry| (number, *entry))));
    ensure!(
        !matches!(entries[..], [(_, "0"), _, ..]),
        "the first value is 0, which may be the header or the index of a column; remove it, or write 0-0 if it is a row"
    );
    let mut selection = vec![false; row_count];
    for (number, entry) in entries {
        select_entry(entry, &mut selection).with_context(|| format!("line {number}"))?;
    }
    Ok(selection)
}

fn is_separator(character: char) -> bool {
    character.is_whitespace() || [',', ';', '"'].contains(&character)
}

fn split_entries(line: &str) -> impl Iterator<Item = &str> {
    line.split(is_separator).filter(|entry| !entry.is_empty())
}

/// Returns whether the `entries` of `line` can be one number such as `1,200`, or several such as `1,200; 1,205`.
fn may_have_digit_groups(line: &str, entries: &[&str]) -> bool {
    let is_group = |entry: &str| entry.len() <= 3 && entry.bytes().all(|byte| byte.is_ascii_digit());
    let is_grouped = |pair: &[&str]| is_group(pair[0]) && is_group(pair[1]) && pair[1].len() == 3;
    let separators = line.trim_matches(is_separator).split(|character| !is_separator(character));
    match BTreeSet::from_iter(separators.filter(|separator| !separator.is_empty())).len() {
        // No catalog has 10^8 rows.
        1 => entries.concat().len() <= 8 && entries.windows(2).all(is_grouped),
        _ => entries.windows(2).any(is_grouped),
    }
}

fn select_entry(entry: &str, selection: &mut [bool]) -> Result<()> {
    let (first, last) = entry.split_once('-').unwrap_or((entry, entry));
    let bounds = first.parse::<usize>().ok().zip(last.parse().ok()).filter(|(first, last)| first <= last);
    let (first, last) =
        bounds.with_context(|| format!("{entry:?} is neither a row index nor a range such as 100-199"))?;
    ensure!(last < selection.len(), "row {last} does not exist; there are {} rows", selection.len());
    selection[first..=last].fill(true);
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha8Rng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const ROW_COUNT: usize = 5000;

    fn read_rows(bytes: &[u8]) -> Result<BTreeSet<usize>> {
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, bytes)?;
        let selection = read_selection(file.path(), ROW_COUNT)?;
        Ok((0..ROW_COUNT).filter(|&row| selection[row]).collect())
    }

    #[test]
    fn a_selection_has_indices_and_inclusive_ranges() {
        assert_eq!(parse_selection("5,1-2,\n2 ", 6).unwrap(), [false, true, true, false, false, true]);
        for (list, expected) in [("6", "row 6 does not exist"), ("3-1", "neither"), ("-1", "neither"), ("a", "neither")]
        {
            assert!(parse_selection(list, 6).unwrap_err().to_string().contains(expected), "{list}");
        }
    }

    #[test]
    fn an_ambiguous_file_is_refused_with_its_cause() {
        for (text, expected) in [
            ("0,1160\n1,1161\n", "line 1 has 2 values"),
            ("999\r\n\"1,200\"\r\n", "line 2 has 2 values"),
            ("1,200\n", "thousands separators"),
            ("\"1,200\",\"1,205\"\r\n", "thousands separators"),
            ("1,300; 1,305\n", "thousands separators"),
            ("0\n1150\n", "header"),
            ("0\t1150\n", "index"),
            ("7\nrow\n", "line 2: \"row\" is neither"),
            ("1.200\n", "neither"),
        ] {
            let message = format!("{:#}", read_rows(text.as_bytes()).unwrap_err());
            assert!(message.contains(expected), "{text:?}: {message}");
        }
        for (text, expected) in [("0\n", &[0][..]), ("0-0\n7\n", &[0, 7]), ("7,100-101 9\n", &[7, 9, 100, 101])] {
            assert!(read_rows(text.as_bytes()).unwrap().iter().eq(expected), "{text:?}");
        }
    }

    #[test]
    fn a_saved_column_gives_its_rows_or_is_refused() {
        for seed in 0..500 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let rows = BTreeSet::from_iter((0..rng.random_range(1..5)).map(|_| rng.random_range(1..ROW_COUNT)));
            let [has_header, has_index, has_groups] = [(); 3].map(|()| rng.random_bool(0.2));
            let mut choose = |options: &[&'static str]| *options.choose(&mut rng).unwrap();
            let (separator, group_separator) = (choose(&[",", ";", "\t"]), choose(&[",", ".", " ", "\u{a0}", "'"]));
            let (quote, line_end) = (choose(&["", "\""]), choose(&["\n", "\r\n", "\r", ",\n", " \n\n"]));
            let format_line = |(index, row): (usize, &usize)| {
                let prefix = if has_index { format!("{index}{separator}") } else { String::new() };
                match row / 1000 {
                    thousands @ 1.. if has_groups => {
                        format!("{prefix}{quote}{thousands}{group_separator}{:03}{quote}{line_end}", row % 1000)
                    }
                    _ => format!("{prefix}{quote}{row}{quote}{line_end}"),
                }
            };
            let header = has_header.then(|| format!("0{line_end}"));
            let text = String::from_iter(header.into_iter().chain(rows.iter().enumerate().map(format_line)));
            let bytes = match choose(&["utf-8", "utf-8-sig", "utf-16"]) {
                "utf-8" => text.clone().into_bytes(),
                "utf-8-sig" => format!("\u{feff}{text}").into_bytes(),
                _ => format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
            };
            match read_rows(&bytes) {
                Ok(actual) => assert_eq!(actual, rows, "{text:?}"),
                Err(error) => assert!(has_header || has_index || has_groups, "{text:?}: {error:#}"),
            }
        }
    }
}
