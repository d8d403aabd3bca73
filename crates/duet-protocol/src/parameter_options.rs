//! The shared settings that have a default, and that the encodings omit unless the operators have chosen a value.

use std::fmt;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Starts the encoding of the options. No valid value of the field that follows them is zero.
const OPTIONS_MARKER: u32 = 0;
/// Ends the encoding of the options.
const END_TAG: u8 = 0;

/// Defines [`ParameterOptions`]. A released tag never changes, and the tags ascend.
macro_rules! define_options {
    ($($(#[$doc:meta])* $tag:literal => $name:ident: $type:ty,)*) => {
        /// The table `[parameters.options]`. Both operators must choose the same values, and can change them together.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct ParameterOptions {
            $($(#[$doc])* #[serde(skip_serializing_if = "Option::is_none")] pub $name: Option<$type>,)*
        }

        impl ParameterOptions {
            /// Returns these options, with those of `fallback` where they have no value.
            pub fn merge(self, fallback: Self) -> Self {
                Self { $($name: self.$name.or(fallback.$name),)* }
            }

            fn write_values<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                $(self.$name.map_or(Ok(()), |value| BorshSerialize::serialize(&($tag as u8, value), writer))?;)*
                BorshSerialize::serialize(&END_TAG, writer)
            }

            fn read_values<R: Read>(reader: &mut R) -> io::Result<Self> {
                let (mut options, mut tag) = (Self::default(), u8::deserialize_reader(reader)?);
                $(if tag == $tag {
                    options.$name = Some(<$type>::deserialize_reader(reader)?);
                    tag = u8::deserialize_reader(reader)?;
                })*
                if tag != END_TAG {
                    return Err(create_error(format!("a parameter's tag={tag} is unknown, repeated or out of order")));
                }
                Ok(options)
            }
        }

        /// Writes `, name=value` for each option that has a value.
        impl fmt::Display for ParameterOptions {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                $(self.$name.map_or(Ok(()), |value| write!(formatter, ", {}={value}", stringify!($name)))?;)*
                Ok(())
            }
        }
    };
}

define_options! {
    /// The number of latest versions whose models stay on disk.
    1 => retained_models: u64,
    /// The number of latest hours whose first version also stays on disk.
    2 => retained_hourly_models: u32,
    /// The number of latest days whose first version also stays on disk.
    3 => retained_daily_models: u32,
    /// The number of latest rounds whose records and lists are kept.
    4 => retained_lists: u64,
    /// The number of days for which older records and lists are also kept.
    5 => retained_list_days: u32,
    /// Whether the range check covers all lanes of every row.
    6 => checks_every_row: bool,
    /// The most uploads of one device that are listed in an epoch, or 0 for no limit.
    7 => max_device_listings: u8,
    /// The most uploads of one device that may fail the range check in an epoch, or 0 for no limit.
    8 => max_device_failures: u8,
    /// See [`Geometry::section_rows`](crate::Geometry::section_rows).
    9 => section_rows: u32,
    /// Replaces `catalog_rows` once the catalog has grown.
    10 => grown_catalog_rows: u32,
    /// The first rows, which have tracks without `duet catalog add`. The default is the first `catalog_rows`.
    11 => assigned_rows: u32,
    /// The assigned row to which phones of the ranking rule report hits, so that the operators notice a damaged model. It has no
    /// default because only the app knows a row without a track. Set it in any deployment of that rule (`journal/quality-signal.md`).
    12 => quality_row: u32,
}

impl ParameterOptions {
    /// Phones fetch the latest version and the one before it.
    pub const MIN_RETAINED_MODELS: u64 = 2;

    /// Returns whether any of the `retained_*` options has a value.
    pub fn has_retention(&self) -> bool {
        self.retained_models.or(self.retained_lists).is_some()
            || self.retained_hourly_models.or(self.retained_daily_models).or(self.retained_list_days).is_some()
    }

    /// Returns an error that names the first `retained_*` option that is too low for `max_staleness`.
    pub fn validate_retention(&self, max_staleness: u32) -> Result<(), String> {
        for (key, value, minimum) in [
            ("retained_models", self.retained_models, Self::MIN_RETAINED_MODELS),
            // Deduplication needs the list of every round that an upload may be in.
            ("retained_lists", self.retained_lists, u64::from(max_staleness) + 1),
        ] {
            if let Some(value) = value.filter(|value| *value < minimum) {
                return Err(format!("{key}={value} must be at least {minimum}"));
            }
        }
        Ok(())
    }

    /// Returns whether no option has a value.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Writes the options, or nothing if they are empty, and then `first_field` of the type that holds them.
    pub(crate) fn write_with_field<W: Write>(&self, first_field: u32, writer: &mut W) -> io::Result<()> {
        // An invalid zero must reach the validation that names it, so it follows a marker even without options.
        if !self.is_empty() || first_field == OPTIONS_MARKER {
            BorshSerialize::serialize(&OPTIONS_MARKER, writer)?;
            self.write_values(writer)?;
        }
        BorshSerialize::serialize(&first_field, writer)
    }

    /// Reads the output of [`ParameterOptions::write_with_field`].
    pub(crate) fn read_with_field<R: Read>(reader: &mut R) -> io::Result<(Self, u32)> {
        let first_word = u32::deserialize_reader(reader)?;
        if first_word != OPTIONS_MARKER {
            return Ok((Self::default(), first_word));
        }
        let (options, first_field) = (Self::read_values(reader)?, u32::deserialize_reader(reader)?);
        if options.is_empty() && first_field != OPTIONS_MARKER {
            return Err(create_error("parameters must omit empty options".into()));
        }
        Ok((options, first_field))
    }
}

fn create_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MutableParameters, Parameters};

    fn encode(options: ParameterOptions, first_field: u32) -> Vec<u8> {
        let mut bytes = Vec::new();
        options.write_with_field(first_field, &mut bytes).unwrap();
        bytes
    }

    #[test]
    fn empty_options_add_no_bytes() {
        assert_eq!(encode(ParameterOptions::default(), 7), 7_u32.to_le_bytes());
    }

    #[test]
    fn parameters_keep_their_options_in_both_encodings() {
        let options =
            ParameterOptions { retained_models: Some(9), checks_every_row: Some(false), ..Default::default() };
        for (options, min_round_size) in [(options, 5), (options, 0), (Default::default(), 5), (Default::default(), 0)]
        {
            let parameters = Parameters { options, ..Parameters::new(100, min_round_size, 10) };
            assert_eq!(borsh::from_slice::<Parameters>(&borsh::to_vec(&parameters).unwrap()).unwrap(), parameters);
            let json = serde_json::to_string(&parameters).unwrap();
            assert_eq!(serde_json::from_str::<Parameters>(&json).unwrap(), parameters);
            let changed = MutableParameters::from(&parameters);
            assert_eq!(borsh::from_slice::<MutableParameters>(&borsh::to_vec(&changed).unwrap()).unwrap(), changed);
            assert_eq!(Parameters::new(100, 1, 1).apply_changes(Some(changed)), parameters);
        }
    }

    #[test]
    fn other_encodings_of_the_same_options_are_refused() {
        let read =
            |values: &[u8]| ParameterOptions::read_with_field(&mut &[&[0; 4], values, &[7, 0, 0, 0]].concat()[..]);
        assert!(read(&[2, 1, 0, 0, 0, 6, 1, END_TAG]).is_ok());
        for values in [&[END_TAG][..], &[6, 1, 2, 1, 0, 0, 0, END_TAG], &[6, 1, 6, 1, END_TAG], &[200, 1, END_TAG]] {
            assert!(read(values).is_err(), "{values:?}");
        }
    }
}
