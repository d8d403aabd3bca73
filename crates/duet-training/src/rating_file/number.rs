//! Parses ratings, and refuses those whose point or comma could separate either decimals or thousands.

use std::str::FromStr;

use super::error::ParseError;

/// The character before the fraction of a number. The other one separates thousands.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DecimalSeparator {
    /// As in `1,234.5`.
    Point,
    /// As in `1.234,5`.
    Comma,
}

/// Parses the ratings of one file, and collects the evidence for what a point means in it.
#[derive(Default)]
pub(super) struct NumberParser {
    separator: Option<DecimalSeparator>,
    /// The line and the text of the first rating like `2.400`.
    first_ambiguous: Option<(usize, String)>,
    /// Whether there is a rating like `2.4`.
    has_decimal_point: bool,
    /// Whether there is a rating like `950` or `2,4`.
    has_rating_without_point: bool,
}

impl FromStr for DecimalSeparator {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "point" => Ok(Self::Point),
            "comma" => Ok(Self::Comma),
            _ => Err("expected point or comma"),
        }
    }
}

impl NumberParser {
    pub fn new(separator: Option<DecimalSeparator>) -> Self {
        Self { separator, ..Self::default() }
    }

    /// Parses a finite number.
    pub fn parse_rating(&mut self, field: &str, line: usize) -> Result<f32, String> {
        let (decimal, thousands) = match self.separator {
            Some(DecimalSeparator::Point) => ('.', ','),
            Some(DecimalSeparator::Comma) => (',', '.'),
            None => self.infer_separators(field, line)?,
        };
        let (whole, fraction) = field.split_once(decimal).unwrap_or((field, ""));
        let number = if !field.contains([',', thousands]) {
            field.parse::<f32>().ok()
        } else if !whole.contains(thousands) || (self.separator.is_some() && has_digit_groups(whole, thousands)) {
            format!("{}.{fraction}", whole.replace(thousands, "")).parse().ok()
        } else if has_digit_groups(whole, '.') || has_digit_groups(whole, ',') {
            return Err(describe_ambiguity(field));
        } else {
            None
        };
        number.filter(|number| number.is_finite()).ok_or_else(|| {
            let excerpt: String = field.chars().take(40).collect();
            let notation = self.separator.map(|_| format!(" with the decimal separator {decimal:?}"));
            format!("the rating {excerpt:?} is not a finite number{}", notation.unwrap_or_default())
        })
    }

    /// Refuses ratings like `2.400`, unless another rating shows that the point is decimal, or all ratings have three
    /// decimals and `is_grouping_likely` is false.
    pub fn check_points(self, is_grouping_likely: bool) -> Result<(), ParseError> {
        match self.first_ambiguous {
            Some((line, field)) if !self.has_decimal_point && (self.has_rating_without_point || is_grouping_likely) => {
                Err(ParseError::Line(line, describe_ambiguity(&field)))
            }
            _ => Ok(()),
        }
    }

    /// Returns the decimal separator and the thousands separator of `field`.
    fn infer_separators(&mut self, field: &str, line: usize) -> Result<(char, char), String> {
        let whole = field.split('.').next().unwrap_or_default();
        if has_digit_groups(whole, ',') || (field.matches('.').count() > 1 && has_digit_groups(field, '.')) {
            return Err(describe_ambiguity(field));
        }
        if has_digit_groups(field, '.') {
            self.first_ambiguous.get_or_insert_with(|| (line, field.to_owned()));
        } else if field.contains('.') {
            self.has_decimal_point = true;
        } else {
            self.has_rating_without_point = true;
        }
        Ok(if field.contains(',') { (',', '.') } else { ('.', ',') })
    }
}

/// Returns whether `text` is an integer in which `separator` separates thousands.
fn has_digit_groups(text: &str, separator: char) -> bool {
    let is_digits = |group: &str| group.bytes().all(|byte| byte.is_ascii_digit());
    text.trim_start_matches(['-', '+']).split_once(separator).is_some_and(|(first, rest)| {
        (1..=3).contains(&first.len())
            && !first.starts_with('0')
            && is_digits(first)
            && rest.split(separator).all(|group| group.len() == 3 && is_digits(group))
    })
}

fn describe_ambiguity(field: &str) -> String {
    format!(
        "the rating {field:?} is ambiguous, because it may have a thousands separator; \
         pass --decimal-separator point or --decimal-separator comma"
    )
}
