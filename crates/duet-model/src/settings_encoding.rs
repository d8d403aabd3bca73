//! The canonical encoding of [`Settings`], which the deployment ID hashes.
//!
//! It is the Borsh encoding of the fields in order, with two exceptions that keep the IDs of deployments from before
//! `rule` and `unit` were settings. The rating rule and [`MAX_UNIT`] are omitted. Other values precede `noise`, in that
//! order, under tags that no `Option` starts with.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{MAX_UNIT, Rule, Settings};

const UNIT_TAG: u8 = 2;
const APP_RULE_TAG: u8 = 3;
const RANKING_RULE_TAG: u8 = 4;

impl BorshSerialize for Settings {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { rating_mean, rating_deviation, min_rating, max_rating, rounds_per_epoch, unit, noise, rule } = self;
        (rating_mean, rating_deviation, min_rating, max_rating, rounds_per_epoch).serialize(writer)?;
        match rule {
            Rule::BuiltIn => {}
            Rule::AppSupplied => APP_RULE_TAG.serialize(writer)?,
            Rule::Ranking => RANKING_RULE_TAG.serialize(writer)?,
        }
        if *unit != MAX_UNIT {
            (UNIT_TAG, unit).serialize(writer)?;
        }
        noise.serialize(writer)
    }
}

impl BorshDeserialize for Settings {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (rating_mean, rating_deviation, min_rating, max_rating, rounds_per_epoch, tag) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (rule, tag) = match tag {
            APP_RULE_TAG => (Rule::AppSupplied, u8::deserialize_reader(reader)?),
            RANKING_RULE_TAG => (Rule::Ranking, u8::deserialize_reader(reader)?),
            tag => (Rule::BuiltIn, tag),
        };
        let (unit, noise) = match tag {
            UNIT_TAG => BorshDeserialize::deserialize_reader(reader)?,
            option_tag => (MAX_UNIT, Option::deserialize_reader(&mut [option_tag].chain(reader))?),
        };
        if tag == UNIT_TAG && unit == MAX_UNIT {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("unit={unit} must be omitted")));
        }
        Ok(Self { rating_mean, rating_deviation, min_rating, max_rating, rounds_per_epoch, unit, noise, rule })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NoiseSettings;

    const NOISES: [Option<NoiseSettings>; 2] =
        [None, Some(NoiseSettings { noise_multiplier: 2.0, max_session_count: 3 })];

    #[test]
    fn unit_64_keeps_the_encoding_of_version_0_2_2() {
        for noise in NOISES {
            let expected = borsh::to_vec(&([3.5, 1.1, 1.0, 5.0], 200_u32, &noise)).unwrap();
            assert_eq!(borsh::to_vec(&Settings { noise, ..Settings::create_with_max_unit() }).unwrap(), expected);
        }
    }

    #[test]
    fn every_value_has_exactly_one_encoding() {
        for (noise, unit) in NOISES.iter().flat_map(|noise| [1, 8, 64].map(|unit| (noise.clone(), unit))) {
            for rule in [Rule::BuiltIn, Rule::AppSupplied, Rule::Ranking] {
                let settings = Settings { unit, noise: noise.clone(), rule, ..Settings::default() };
                assert_eq!(borsh::from_slice::<Settings>(&borsh::to_vec(&settings).unwrap()).unwrap(), settings);
            }
        }
        let explicit = borsh::to_vec(&([3.5, 1.1, 1.0, 5.0], 200_u32, UNIT_TAG, MAX_UNIT, 0_u8)).unwrap();
        assert!(borsh::from_slice::<Settings>(&explicit).is_err());
    }
}
