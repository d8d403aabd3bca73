use duet_training::ReadOptions;
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::rating_files::{describe_ratings, read_dataset};

const FRAGMENTS: [&str; 20] = [
    "a",
    "é",
    "1",
    "3e38",
    ",",
    ",",
    ".000",
    ";",
    "::",
    "\t",
    " ",
    "\"",
    "#",
    "\n",
    "\r",
    "\u{feff}",
    "a,b,2\n",
    "user,track,rating\n",
    "0,1,2",
    "%%MatrixMarket matrix coordinate real general\n",
];

/// Returns lines of a user, a track, a rating and a title, with one user and distinct tracks.
fn generate_lines() -> impl Strategy<Value = Vec<[String; 4]>> {
    let format_line = |track: u32| {
        ["u7".into(), track.to_string(), (f64::from(track % 10 + 1) / 2.0).to_string(), format!("Song{track}")]
    };
    btree_set(0..1_000_u32, 2..150).prop_map(move |tracks| tracks.into_iter().map(format_line).collect())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn any_text_gives_valid_settings_or_an_error(
        fragments in vec(select(&FRAGMENTS[..]), 0..30),
        is_rating_optional: bool,
    ) {
        match read_dataset(fragments.concat().as_bytes(), None, ReadOptions { is_rating_optional, ..Default::default() }) {
            Ok((dataset, _)) => assert_eq!(dataset.derive_settings().validate(1, 0), Ok(())),
            Err(error) => assert!(error.to_string().contains("ratings.csv")),
        }
    }

    #[test]
    fn every_way_of_saving_gives_the_same_ratings(
        lines in generate_lines(),
        column_order in proptest::option::of(Just(vec![0, 1, 2, 3]).prop_shuffle()),
        delimiter in select(&[",", ";", "\t", "::", "|", " "][..]),
        line_ending in select(&["\n", "\r\n", "\r", "\n\n"][..]),
        quote in select(&["", "\""][..]),
        byte_order_mark in select(&["", "\u{feff}"][..]),
        is_utf16: bool,
        is_rating_optional: bool,
    ) {
        let header = column_order.as_ref().map(|_| ["userId", "track_id", "Rating", "track_name"].map(String::from));
        let column_order = column_order.unwrap_or(vec![0, 1, 2]);
        let format_line = |line: &[String; 4]| {
            let fields = column_order.iter().map(|&column| format!("{quote}{}{quote}", line[column]));
            Vec::from_iter(fields).join(delimiter) + line_ending
        };
        let text: String = header.iter().chain(&lines).map(format_line).collect();
        let bytes: Vec<u8> = match is_utf16 {
            true => format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
            false => format!("{byte_order_mark}{text}").into(),
        };
        let expected = lines.iter().map(|[user, track, rating, _]| format!("{user}/{track}={rating}"));
        assert_eq!(describe_ratings(bytes, ReadOptions { is_rating_optional, ..Default::default() }), Vec::from_iter(expected).join(" "));
    }

    #[test]
    fn stray_quotes_never_hide_a_line(lines in generate_lines(), offsets in vec(any::<Index>(), 1..4)) {
        let mut text = String::from("user,track_id,rating,title\n");
        text.extend(lines.iter().map(|line| line.join(",") + "\n"));
        let field_starts: Vec<usize> = text.match_indices([',', '\n']).map(|(offset, _)| offset + 1).collect();
        for offset in offsets {
            text.insert(*offset.get(&field_starts), '"');
        }
        if let Ok((dataset, _)) = read_dataset(text.as_bytes(), None, ReadOptions::default()) {
            assert_eq!(dataset.count_ratings(), lines.len(), "{text}");
        }
    }
}
