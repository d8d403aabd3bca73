use duet_training::{Dataset, DecimalSeparator, ReadError, ReadOptions, ReadSummary};
use rand::prelude::*;

pub fn read_dataset(
    training: &[u8],
    test: Option<&str>,
    options: ReadOptions,
) -> Result<(Dataset, ReadSummary), ReadError> {
    let directory = tempfile::tempdir().unwrap();
    let (training_path, test_path) = (directory.path().join("ratings.csv"), directory.path().join("test.csv"));
    std::fs::write(&training_path, training).unwrap();
    std::fs::write(&test_path, test.unwrap_or_default()).unwrap();
    Dataset::read(&training_path, test.map(|_| test_path.as_path()), options)
}

/// Returns the ratings as `user/track=value`.
pub fn describe_ratings(training: impl AsRef<[u8]>, options: ReadOptions) -> String {
    let bytes = training.as_ref();
    let (dataset, _) =
        read_dataset(bytes, None, options).unwrap_or_else(|error| panic!("{}: {error}", bytes.escape_ascii()));
    let tracks = &dataset.track_ids;
    let ratings = dataset.user_ids.iter().zip(&dataset.ratings).flat_map(|(user, ratings)| {
        ratings.iter().map(move |rating| format!("{user}/{}={}", tracks[rating.row as usize], rating.value))
    });
    ratings.collect::<Vec<_>>().join(" ")
}

#[test]
fn every_layout_gives_the_same_ratings() {
    let utf16: Vec<u8> = "\u{feff}a\t7\t4.5\r\nb\t8\t2\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [
        "a,7,4.5\nb,8,2",
        "a\t7\t4.5\t881250949\nb\t8\t2\t891717742\n",
        "a::7::4.5::1\nb::8::2::2\n",
        "a 7  4.5\n b 8 2 \n",
        "a|7|4.5\rb|8|2\r",
        "\u{feff}userId,movieId,rating,timestamp\r\na,7,4.5,1\r\n\r\n,,,\r\nb, 8, 2,1\r\n",
        "\"User-ID\";\"ISBN\";\"Book-Rating\"\n\"a\";\"7\";\"4,5\"\n\"b\";\"8\";\"2\"\n",
        "sep=;\nx;y;z\na;7;4,5\nb;8;2\n",
        "Ratings of May,,\n\nuser,track,rating\na,7,4.5\nuser,track,rating\nb,8,2\n",
        "% bip weighted\n% 2 2 2\na 7 4.5\nb 8 2\n",
        "# user,track,rating\na,7,4.5\n# end\nb,8,2\n",
        ",rating,track_name,track_id,user\n0,4.5,\"x, \"\"y\"\"\nz\",7,a\n1,2,w,8,b\n",
        "# ratings by each user\na 7 4.5\nb 8 2\n",
        "account,song,count\na,7,4.5\nb,8,2\n",
        "a,7,1\nb,8,2\na,7,4.5\n",
        ",uid,iid,label\n0,a,7,4.5\n1,b,8,2\n",
        "Unnamed: 0,who,what,y\n0,a,7,4.5\n1,b,8,2\n",
        "user_id,track_id,rating_date,rating_value\na,7,20240105,4.5\nb,8,20240211,2\n",
        "user_name,artist_name,track_name,recording_mbid,listen_count\na,x,t,7,4.5\nb,y,t,8,2\n",
        "user_country,average_rating,track_count,songId,user_rating_count,userID,Rating (1-5)\nx,3,9,7,1,a,4.5\nx,3,9,8,1,b,2\n",
        "user_id:token\titem_id:token\trating:float\na\t7\t4.5\nb\t8\t2\n",
        "user,item,timestamp,y\na,7,1700000100,4.5\nb,8,1700090000,2\n",
        "who,what,how much\nuser,track,rating\na,7,4.5,\nb,8,2,\n",
        "# user rating track\na 4.5 7\nb 2 8\n",
        "\u{feff}user,track,rating\na,7,4.5\n\u{feff}user,track,rating\nb,8,2\n",
        "a::7::4.5::\"12 mix\nb::8::2::x\n",
        "a,7,4.500\nb,8,2.000\n",
        "# exported 5 Jan 2024\na,7,4.5,05 Jan 2024\nb,8,2,06 Feb 2023\n",
        "# exported 5 Jan 2024\nuser,track,rating,date\na,7,4.5,05 Jan 2024\nb,8,2,06 Feb 2023\n",
        "Exported 5 Jan 2024\nuser,track,rating,date\na,7,4.5,05 Jan 2024\nb,8,2,06 Feb 2023\n",
        "a|7|4,5|0,25\nb|8|2,0|0,5\n",
        "user id, track id, rating\na, 7, 4.5\nb, 8, 2\n",
        "user_id,track_id,plays,track_avg_rating\na,7,4.5,3\nb,8,2,3\n",
        "user\ttrack\trating\n\"a\"\t7\t4.5\n\"b\"\t8\t2\n",
    ];
    for bytes in texts.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
        assert_eq!(
            describe_ratings(bytes, ReadOptions::default()),
            "a/7=4.5 b/8=2",
            "{:?}",
            String::from_utf8_lossy(bytes)
        );
    }
}

#[test]
fn identifiers_are_kept_as_written() {
    let read = |bytes: &[u8]| describe_ratings(bytes, ReadOptions::default());
    assert_eq!(read(b"Ann Lee\tHey, Jude; live\t5\n007\t7\t1\n"), "Ann Lee/Hey, Jude; live=5 007/7=1");
    assert_eq!(read(b"a,Bj\xf6rk,5\na,Bj\xf8rk,1\n"), "a/Björk=5 a/Bjørk=1");
    assert_eq!(read(b"a,7,1,x\nb,7,2,x\nc,7,3,x\nd,7,4,x\n"), "a/7=1 b/7=2 c/7=3 d/7=4");
    assert_eq!(read(b"track,user,rating\n\"# 1 Crush\",a,5\n\"%%%\",a,3\n"), "a/# 1 Crush=5 a/%%%=3");
    assert_eq!(read(b"%%MatrixMarket matrix coordinate real general\n%Ratings of 1998\n2 3 1\n1 1 5\n"), "1/1=5");
    assert_eq!(read(b"a\t\"Heroes\"\t5\na\tHeroes\t3\n"), "a/\"Heroes\"=5 a/Heroes=3");
    assert_eq!(read(b"a\t\"\"\"Heroes\"\"\"\t5\na\tHeroes\t3\n"), "a/\"Heroes\"=5 a/Heroes=3");
    assert_eq!(read(b"a\t\"Hey, Jude\"\t5\na\tHeroes\t3\n"), "a/Hey, Jude=5 a/Heroes=3");
    assert_eq!(read(b"%%MatrixMarket matrix coordinate integer general\n%\n2 3 2\n1 1 5\n2 3 1\n"), "1/1=5 2/3=1");
    assert_eq!(read(b"a,spotify::1,5\n"), "a/spotify::1=5");
    assert_eq!(read(b"a\t\"Heroes\" live\t5\nb\t\"12 mix\t3\nc\tx\t1\n"), "a/\"Heroes\" live=5 b/\"12 mix=3 c/x=1");
}

#[test]
fn options_select_columns_and_transform_play_counts() {
    let options =
        ReadOptions { columns: Some("3,1,4".parse().unwrap()), log_transform: true, ..ReadOptions::default() };
    assert_eq!(describe_ratings("7,x,a,1\n8,y,a,100\n", options), format!("a/7=0 a/8={}", 100_f32.ln()));
    for text in ["1,2", "0,1,2", "1,1,2", "a,b,c"] {
        assert!(text.parse::<duet_training::Columns>().is_err());
    }
}

#[test]
fn errors_name_the_file_and_the_line() {
    for (text, log_transform, expected) in [
        ("a,7,4\r\n\r\n\r\nb,8,high\r\n", false, "ratings.csv, line 4: the rating \"high\" is not a finite number"),
        ("a,7,bad\nb,8,2\n", false, "line 1: the rating \"bad\""),
        ("a,7\nb,8,2\n", false, "line 1: expected the rating in column 3, but found 2"),
        ("user,track,rating,title\na,7,4,\"x\ny\"\nb,,2,z\n", false, "line 4: the track in column 2 is empty"),
        ("a,7,4\nb,8,NaN\n", false, "line 2: the rating \"NaN\""),
        ("a;7;1,234\n", false, "line 1: the rating \"1,234\" is ambiguous"),
        ("a,7,3\na,8,0\n", true, "line 2: the play count 0 has no logarithm"),
        ("user,track,rating\n\n", false, "ratings.csv has no ratings"),
        ("user,rating,time\na,4,1\n", false, "line 1: the header does not name"),
        ("u1\tt1\nu1\tt2\n", false, "line 1: expected the rating in column 3, but found 2"),
        ("user,track\na,7\n", false, "line 1: the header does not name a rating column"),
        ("user_id,track_id,timestamp\na,7,1700000100\n", false, "line 1: the header does not name a rating column"),
        ("user,track_id,song_id,rating\na,7,8,1\n", false, "line 1: the header names the track in columns 2 and 3"),
        ("a,7,4,x\na,8,2,\"y\nb,7,5,x\n", false, "line 2: a quote opens a field"),
        ("a,7,4,\"x\na,8,2,y\nb,7,5,12\"\n", false, "line 1: a quote opens a field"),
        ("user,track,rating\na,\"7\n7\",4\n", false, "line 2: the track in column 2 has a line break"),
        ("a,9.78044E+12,4\n", false, "line 1: the track \"9.78044E+12\" was rounded"),
        ("a;7;1.200.000\n", false, "line 1: the rating \"1.200.000\" is ambiguous"),
        ("a,7,1.200\n", true, "line 1: the rating \"1.200\" is ambiguous"),
        ("a,x,n/a\nb,y,2\n", false, "line 1: the line has no number"),
        ("a,x,good\na,y,2\n", false, "line 1: the line has no number"),
        (
            "%%MatrixMarket matrix coordinate real general\n2 2 2\n1 1 5\n",
            false,
            "has 1 entries, but its size line declares 2",
        ),
        ("%%MatrixMarket matrix coordinate real symmetric\n2 2 1\n2 1 5\n", false, "line 1: expected a Matrix Market"),
        ("My ratings,,\na,7,4\n", false, "line 1: found one field"),
        ("a,7,4,\"x\na,\"8,2,y\n", false, "line 1: a quote opens a field"),
        ("", false, "ratings.csv has no ratings"),
    ] {
        let error =
            read_dataset(text.as_bytes(), None, ReadOptions { log_transform, ..ReadOptions::default() }).err().unwrap();
        assert!(error.to_string().contains(expected), "{text:?}: {error}");
    }
}

#[test]
fn an_ambiguous_file_is_refused_until_the_named_option_settles_it() {
    let default = ReadOptions::default();
    let select_columns = |text: &str| ("--columns", ReadOptions { columns: text.parse().ok(), ..default });
    let set_header = |has_header| ("--header", ReadOptions { has_header: Some(has_header), ..default });
    let set_separator =
        |separator| ("--decimal-separator", ReadOptions { decimal_separator: Some(separator), ..default });
    let set_comments = |has_comments| ("--comments", ReadOptions { has_comments: Some(has_comments), ..default });
    let split_by = |name: &str| ("--separator", ReadOptions { separator: name.parse().ok(), ..default });
    for (text, location, (option, options), expected) in [
        ("a,7,4\n#b,8,1\n", "line 2:", set_comments(true), "a/7=4"),
        ("# note\n#1fan,7,5\n", "line 2:", set_comments(false), "#1fan/7=5"),
        ("#Ratings of 1998\n1 7 5\n", "line 1:", set_comments(true), "1/7=5"),
        ("track,user,rating\n# 1 Crush,a,5\n", "line 2:", set_comments(false), "a/# 1 Crush=5"),
        ("\na,music::track::17,5\n", "line 2:", split_by("comma"), "a/music::track::17=5"),
        ("a 7 3,5 0,25\n", "line 1:", split_by("space"), "a/7=3.5"),
        ("user_id,track_id,liked,skip_count\na,7,1,4\n", "line 1:", select_columns("1,2,3"), "a/7=1"),
        ("user_id,track_id,plays,track_rating\na,7,1,4\n", "line 1:", select_columns("1,2,3"), "a/7=1"),
        ("user_id,artist,title,plays\na,b,t,4\n", "line 1:", select_columns("1,3,4"), "a/t=4"),
        ("title,artist,rating\nt,a,4\n", "line 1:", select_columns("2,1,3"), "a/t=4"),
        ("0,1,2\n7,501,4\n", "line 1:", set_header(true), "7/501=4"),
        ("0,1,2\n7,501,4\n", "line 1:", set_header(false), "0/1=2 7/501=4"),
        (",0,1,2\n0,7,501,4\n", "line 1:", set_header(true), "7/501=4"),
        ("a;7;950\na;8;2.400\n", "line 2:", set_separator(DecimalSeparator::Comma), "a/7=950 a/8=2400"),
        ("a;7;950\na;8;2.400\n", "line 2:", set_separator(DecimalSeparator::Point), "a/7=950 a/8=2.4"),
        ("a,7,\"1,234.5\"\n", "line 1:", set_separator(DecimalSeparator::Point), "a/7=1234.5"),
        ("a;7;1,234\n", "line 1:", set_separator(DecimalSeparator::Comma), "a/7=1.234"),
        ("a,7,1700000100,4\n", "line 1:", select_columns("1,2,4"), "a/7=4"),
        ("user,track,rating\na,7,4,5\n", "line 2:", select_columns("1,2,3"), "a/7=4"),
        ("a,7,4,\"x\na\",8,2,y\n", "line 1:", select_columns("1,2,3"), "a/7=4"),
        ("a,7,4,99\nb,8,2\n", "line 2:", select_columns("1,2,3"), "a/7=4 b/8=2"),
        ("user,artist,track,plays,x\na,b,t,1,7\na,c,t,2,8\n", "line 3:", select_columns("1,5,4"), "a/7=1 a/8=2"),
        ("0,a,7,1\n1,a,8,2\n2,b,7,3\n3,b,8,4\n", "every line", select_columns("2,3,4"), "a/7=1 a/8=2 b/7=3 b/8=4"),
    ] {
        let message = read_dataset(text.as_bytes(), None, default).err().expect(text).to_string();
        assert!(message.contains(location) && message.contains(option), "{text:?}: {message}");
        assert_eq!(describe_ratings(text, options), expected);
    }
}

#[test]
fn other_formats_are_named() {
    for (bytes, expected) in [
        (&b"\x1f\x8b\x08\0"[..], "is compressed with gzip"),
        (b"\xfd7zXZ\0\0", "is compressed with xz"),
        (b"PAR1\x15\x04", "is a Parquet file"),
        (b"PK\x03\x04", "is a ZIP archive or a workbook"),
        (b"{\"user\":7,\"track\":501,\"rating\":4}\n", "is JSON"),
        (b"[\n  {\n", "is JSON"),
        (b"a\0,\x007\0,\x004\0", "line 1: a NUL byte"),
        (b"\xef\xbb\xbfa,7,4\nb,\xf6,2\n", "line 2: the text is not valid UTF-8"),
        (b"a,Bj\xc3\xb6rk,3\nb,Bj\xf6rk,4\n", "line 2: the text is not valid UTF-8, but that of line 1 is"),
    ] {
        let message = read_dataset(bytes, None, ReadOptions::default()).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn test_ids_in_another_notation_are_refused() {
    for (test, expected) in [
        ("7.0,503.0,2.0\n", "test.csv, line 1: the user \"7.0\" is written as \"7\""),
        ("7,1,2\n7,0503,2\n", "test.csv, line 2: the track \"0503\" is written as \"503\""),
    ] {
        let message = read_dataset(b"7,503,4\n", Some(test), ReadOptions::default()).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_file_without_a_header_is_refused_if_it_fits_the_other_files_columns() {
    let (head, tail) = ("track_id,user_id,rating\n7,1,4\n", "7,1,2\n");
    for (training, test, name) in [(head, tail, "test.csv"), (tail, head, "ratings.csv")] {
        let message = read_dataset(training.as_bytes(), Some(test), ReadOptions::default()).err().unwrap().to_string();
        assert!(message.contains(&format!("{name} has no header")) && message.contains("--columns 2,1,3"), "{message}");
        let options = ReadOptions { columns: "2,1,3".parse().ok(), ..ReadOptions::default() };
        let (dataset, _) = read_dataset(training.as_bytes(), Some(test), options).unwrap();
        assert_eq!(dataset.test_ratings[&Some(0)][0].row, Some(0));
    }
}

#[test]
fn the_summary_has_the_columns_counts_range_and_unseen_ids() {
    let training = b"plays,user,song\n3,a,7\n9,a,7\n1,b,8\n";
    let (_, summary) = read_dataset(training, Some("a,7,2\ny,7,4\nz,9,4\n"), ReadOptions::default()).unwrap();
    for expected in [
        "ratings.csv: 3 ratings from 1 to 9; header on line 1",
        "user in column 2 (user), track in column 3 (song), rating in column 1 (plays)",
        "2 users and 2 tracks; 1 ratings are replaced",
        "test.csv: 3 ratings from 2 to 4; no header",
        "unseen in training: 2 of 3 users and 1 of 2 tracks",
    ] {
        assert!(summary.to_string().contains(expected), "{summary}");
    }
}

#[test]
fn every_test_line_is_kept() {
    let (dataset, _) =
        read_dataset(b"a,7,4\n", Some("a\t7\t1\na\t7\t2\na\t9\t3\nz\t7\t4\n"), ReadOptions::default()).unwrap();
    let get_rows = |user| dataset.test_ratings[&user].iter().map(|rating| rating.row).collect::<Vec<_>>();
    assert_eq!(get_rows(Some(0)), [Some(0), Some(0), None]);
    assert_eq!(get_rows(None), [Some(0)]);
    assert_eq!(dataset.derive_settings().validate(1, 0), Ok(()));
}

#[test]
fn quotes_in_a_tab_separated_file_do_not_depend_on_the_order_of_lines() {
    let create_lines = |title: &str, count| Vec::from_iter((0..count).map(|user| format!("{user}\t{title}\t4\n")));
    let (quoted, plain) = (create_lines("\"Heroes\"", 100).concat(), create_lines("Heroes", 300).concat());
    let counts = [[&quoted, &plain], [&plain, &quoted]].map(|[first, second]| {
        let text = format!("user\ttrack\trating\n{first}{second}0\tLow\t1\n");
        read_dataset(text.as_bytes(), None, ReadOptions::default()).unwrap().0.track_ids.len()
    });
    assert_eq!(counts[0], counts[1], "the order of the lines changes the tracks");
}

#[test]
fn quotes_with_two_readings_are_refused_until_the_option_settles_them() {
    let set_quoting = |has_quoting| ReadOptions { has_quoting: Some(has_quoting), ..ReadOptions::default() };
    let mixed = "a\t\"Hey, Jude\"\t5\nb\t\"Heroes\"\t3\nc\tLow\t1\n";
    let error = read_dataset(mixed.as_bytes(), None, ReadOptions::default()).err().unwrap().to_string();
    assert!(error.contains("line 2") && error.contains("--quotes"), "{error}");
    assert_eq!(describe_ratings(mixed, set_quoting(true)), "a/Hey, Jude=5 b/Heroes=3 c/Low=1");
    assert_eq!(describe_ratings(mixed, set_quoting(false)), "a/\"Hey, Jude\"=5 b/\"Heroes\"=3 c/Low=1");

    // Alone, the test file looks as if a program had quoted its whole column.
    let (training, test) = (b"1\t\"Heroes\"\t5\n1\tHeroes\t3\n2\tLow\t1\n", Some("2\t\"Heroes\"\t4\n"));
    let error = read_dataset(training, test, ReadOptions::default()).err().unwrap().to_string();
    assert!(error.contains("test.csv") && error.contains("--quotes"), "{error}");
    assert_eq!(read_dataset(training, test, set_quoting(false)).unwrap().0.track_ids.len(), 3);
}

#[test]
fn a_column_that_a_program_has_quoted_loses_its_quotes() {
    let text = "user\ttrack\trating\tgenre\n\"a\"\t\"Heroes\"\t5\t\"rock\"\n\"b\"\t\"Hey, Jude\"\t3\tNA\n";
    assert_eq!(describe_ratings(text, ReadOptions::default()), "a/Heroes=5 b/Hey, Jude=3");
}

#[test]
fn an_attribute_is_not_taken_for_the_user_or_the_track() {
    for (header, expected) in [
        ("listener_id,track_id,rating,is_premium_user", "the user can be in column 4 or 1"),
        ("account,track_id,rating,verified_user", "the user can be in column 4 or 1"),
        ("user_id,track_name,rating,total_tracks", "the track can be in column 4 or 2"),
        ("user_id,spotify_track_uri,plays,previous_track_id", "the track can be in column 4 or 2"),
        ("user_id,master_metadata_track_name,plays,total_tracks", "the track can be in column 4 or 2"),
        ("user_id,isrc,rating,next_track_id", "the track can be in column 4 or 2"),
        ("account_id,track_id,rating,referrer_user_id", "the user can be in column 4 or 1"),
        ("user,track,rating,previous_track_id", "the track can be in column 4 or 2"),
        ("user,track,rating,parent_track_id", "the track can be in column 4 or 2"),
        ("username,track_id,plays,parent_user_id", "the user can be in column 4 or 1"),
        ("user_id,artist_id,plays,top_track_id", "the track can be in column 4 or 2"),
        ("user_id,spotify_id,plays,artist", "the track can be in column 4 or 2"),
        ("user_id,media_id,rating,album_id", "the track can be in column 4 or 2"),
    ] {
        let text = format!("{header}\na,7,4,1\n");
        let message = read_dataset(text.as_bytes(), None, ReadOptions::default()).err().unwrap().to_string();
        assert!(message.contains(expected), "{header}: {message}");
    }
    for header in [
        "user,spotify_track_id,rating,track_name",
        "acme_user_id,acme_track_id,rating,country",
        "user_id,parent_asin,rating,timestamp",
        "user_id,artist_id,plays,artist_name",
    ] {
        assert_eq!(describe_ratings(format!("{header}\na,7,4,x\n"), ReadOptions::default()), "a/7=4");
    }
}

#[test]
fn an_id_in_exponent_notation_is_refused_only_if_it_is_rounded() {
    let message = read_dataset(b"a,1.23456e+07,4\n", None, ReadOptions::default()).err().unwrap().to_string();
    assert!(message.contains("was rounded"), "{message}");
    for id in ["1e+05", "1.234567800000000000e+07"] {
        assert_eq!(describe_ratings(format!("a,{id},4\n"), ReadOptions::default()), format!("a/{id}=4"));
    }
}

#[test]
fn a_matrix_of_users_and_tracks_is_refused() {
    let values = "5,3,0,1,0,0,2,4,0,1";
    let titles = "A,B,C,D,E,F,G,H,I,J";
    for (text, line) in [
        ("user_id,1,2,3\na,5.0,3.0,0.0\nb,4.0,0.0,1.0\n".into(), 1),
        ("movieId,1979,1999,Low\n7,5,3,0\n".into(), 1),
        (format!(",{titles}\na,{values}\n"), 2),
        (format!("{titles}\n{values}\n"), 2),
        (format!("{values}\n{values}\n"), 1),
        (format!("user_id,Song,Stars,{}\na,5,3,{}\n", [titles; 10].join(","), [values; 10].join(",")), 2),
    ] {
        let message = read_dataset(text.as_bytes(), None, ReadOptions::default()).err().expect(&text).to_string();
        assert!(message.contains(&format!("line {line}: the table resembles a matrix")), "{text:?}: {message}");
    }
    let options = ReadOptions { columns: "1,2,3".parse().ok(), ..ReadOptions::default() };
    assert_eq!(describe_ratings(format!("a,7,4,{values}\n"), options), "a/7=4");
    for (text, expected) in [
        (format!("user,track,rating,{titles}\na,7,4,{values}\n"), "a/7=4"),
        ("a,7,4,,,,,,,,,,,\n".into(), "a/7=4"),
        ("test_user,7,4,881250949\n".into(), "test_user/7=4"),
        ("user:196,7,4,881250949\n".into(), "user:196/7=4"),
    ] {
        assert_eq!(describe_ratings(text, ReadOptions::default()), expected);
    }
}

/// Asserts that `text` is refused with `expected` and the advice to pass `--columns`, and is read with that option.
fn assert_columns_required(text: &str, expected: &str, columns: &str) {
    let message = read_dataset(text.as_bytes(), None, ReadOptions::default()).err().expect(text).to_string();
    assert!(message.contains(expected) && message.contains("--columns"), "{text:?}: {message}");
    describe_ratings(text, ReadOptions { columns: columns.parse().ok(), ..ReadOptions::default() });
}

#[test]
fn a_header_with_two_ratings_is_refused() {
    for names in [
        "rating,user_rating",
        "score,my_score",
        "playcount,user_playcount",
        "playcount,userplaycount",
        "rating,user_plays",
        "Rating,Your Rating",
        "rating,rating_given",
        "rating,score",
        "plays,count",
    ] {
        let text = format!("user_id,track_id,{names}\na,7,3.5,4\n");
        assert_columns_required(&text, "line 1: the rating can be in column 3 or 4", "1,2,4");
    }
    for names in [
        "rating,play_count",
        "rating,label",
        "rating,ratings_count",
        "my_score,mean_score",
        "user_playcount,global_playcount",
        "plays,display_name",
        "rating,rating_id",
    ] {
        assert_eq!(describe_ratings(format!("user_id,track_id,{names}\na,7,4,9\n"), ReadOptions::default()), "a/7=4");
    }
}

#[test]
fn a_comment_that_can_be_a_header_with_other_columns_is_refused() {
    for text in [
        "# track,user,liked\n7,a,4\n",
        "# title,user,rating\n7,a,4\n",
        "%track,account,liked\n% note\n7,a,4\n",
        "# track,user,liked\n7,a,4,x\n",
        "# track user liked\n7 a 4\n",
        "# track user rating\n7,a,4\n",
        "# track id, user id, rating\n7\ta\t4\n",
    ] {
        assert_columns_required(text, "line 1: the comment can be a header", "2,1,3");
        assert_eq!(describe_ratings(text, ReadOptions { has_header: Some(false), ..ReadOptions::default() }), "7/a=4");
    }
    for comment in ["# user,track,liked", "# user track rating", "# Ratings of May", "# x,y,z"] {
        assert_eq!(describe_ratings(format!("{comment}\na,7,4\n"), ReadOptions::default()), "a/7=4");
    }
}

#[test]
fn the_header_option_does_not_skip_a_rating_below_a_commented_header() {
    let options = ReadOptions { has_header: Some(true), ..ReadOptions::default() };
    for text in ["# track,user,rating\n7,a,4\n8,b,2\n", "# x,y,z\na,7,4\nb,8,2\n", "# x y z\na 7 4\nb 8 2\n"] {
        for columns in [None, "2,1,3".parse().ok()] {
            let error = read_dataset(text.as_bytes(), None, ReadOptions { columns, ..options }).err().expect(text);
            assert!(error.to_string().contains("line 1: the header can be this comment or line 2"), "{error}");
        }
        assert_eq!(describe_ratings(text, ReadOptions::default()), "a/7=4 b/8=2");
    }
    for text in ["# saved by pandas\n0,1,2\na,7,4\n", "# x,y,z\ntrack,user,rating\n7,a,4\n"] {
        assert_eq!(describe_ratings(text, options), "a/7=4");
    }
}

#[test]
fn equal_titles_are_refused_if_another_column_distinguishes_them() {
    for (names, title) in [
        ("track_name,artist_names", "Home"),
        ("track_name,artist_credit_name", "Home"),
        ("track_name,isrc", "Home"),
        ("track_name,album", "Home"),
        ("track,albumartist", "Home"),
        ("song,singer", "Hold On"),
    ] {
        let create_text = |value| format!("user,{names},rating\na,{title},x,4\nb,{title},{value},2\n");
        assert_columns_required(&create_text("y"), &format!("line 3: the track {title:?} has \"y\""), "1,2,4");
        assert_eq!(describe_ratings(create_text("x"), ReadOptions::default()), format!("a/{title}=4 b/{title}=2"));
    }
    for names in ["track_name,user_country", "track_name,date", "track,country", "track_id,artist"] {
        let text = format!("user,{names},rating\na,t,x,4\nb,t,y,2\n");
        assert_eq!(describe_ratings(text, ReadOptions::default()), "a/t=4 b/t=2");
    }
}

#[test]
fn a_missing_role_is_not_given_to_a_column_with_another_meaning() {
    for (header, expected) in [
        ("isrc,artist,rating", "the track can be in column 2 or 1"),
        ("isrc,track_name,rating", "does not name a user column"),
        ("artist,track,plays", "does not name a user column"),
        ("artist_names,track,plays", "does not name a user column"),
        ("title,track_id,plays", "does not name a user column"),
        ("user_id,user_country,rating", "does not name a track column"),
        ("user_id,track_id,artist_id", "does not name a rating column"),
        ("user_id,track_id,playlist_id", "does not name a rating column"),
        ("user_id,track_id,user_age", "does not name a rating column"),
        ("user_id,track_id,avg_rating", "does not name a rating column"),
    ] {
        assert_columns_required(&format!("{header}\na,7,4\n"), expected, "1,2,3");
    }
    for header in
        ["user,title,rating", "account_id,song_code,rating", "user,track,scaled_rating", "person,track_name,plays"]
    {
        assert_eq!(describe_ratings(format!("{header}\na,7,4\n"), ReadOptions::default()), "a/7=4");
    }
}

#[test]
fn an_artist_column_with_any_prefix_distinguishes_equal_titles() {
    for names in [
        "listen_track_name,listen_artist_name,listen_count",
        "stream.track_name,stream.artist_id,rating",
        "user_track,user_artist,user_playcount",
        "track_name,stream_artist_names,rating",
    ] {
        let create_text = |artist| format!("user_id,{names}\na,Home,x,4\nb,Home,{artist},2\n");
        assert_columns_required(&create_text("y"), "line 3: the track \"Home\" has \"y\"", "1,2,4");
        assert_eq!(describe_ratings(create_text("x"), ReadOptions::default()), "a/Home=4 b/Home=2");
    }
}

#[test]
fn a_comment_with_a_label_or_counts_is_skipped() {
    for comment in
        ["# Format: user,track,rating,source", "# Columns: user,artist,plays", "# 30 tracks, 20 users, 200 ratings"]
    {
        for row in ["a,7,4", "a\t7\t4", "a 7 4"] {
            assert_eq!(describe_ratings(format!("{comment}\n{row}\n"), ReadOptions::default()), "a/7=4");
        }
    }
    for comment in ["# Format: track,user,rating", "# 1 track, 2 user, 3 rating", "# track: ID, who: ID, liked: flag"] {
        assert_columns_required(&format!("{comment}\n7,a,4\n"), "line 1: the comment can be a header", "2,1,3");
    }
}

#[test]
fn a_column_that_cannot_take_a_role_is_no_alternative() {
    for text in [
        "user_id,track_id,rating,rating_source\na,7,4,radio\n",
        "user_id,track_id,plays,label\na,7,4,Motown\n",
        "user_id,track_id,rating,num_ratings\na,7,4,90\n",
        "user_id,track_id,rating,num_plays\na,7,4,90\n",
        "user_id,artist_id,number_of_plays\na,7,4\n",
    ] {
        assert_eq!(describe_ratings(text, ReadOptions::default()), "a/7=4");
    }
    for (name, value) in
        [("Your Rating", "good"), ("rating_given", "4/5"), ("rating_given", "NA"), ("rating_given", "")]
    {
        let text = format!("user_id,track_id,rating,{name}\na,7,3.5,{value}\n");
        assert_columns_required(&text, "the rating can be in column 3 or 4", "1,2,3");
    }
    assert_columns_required(
        "user,artist,listen_title,plays\na,x,Home,4\n",
        "the track can be in column 2 or 3",
        "1,3,4",
    );
}

#[test]
fn row_ids_and_times_do_not_distinguish_equal_titles() {
    let texts =
        ["last_played", "rated_on", "created"].map(|name| format!("user,track_name,rating,{name}\na,t,4,8\nb,t,2,9\n"));
    let text_with_ids = "id,user,track_name,rating\n1,a,t,4\n2,b,t,2\n";
    for text in texts.iter().map(String::as_str).chain([text_with_ids]) {
        assert_eq!(describe_ratings(text, ReadOptions::default()), "a/t=4 b/t=2");
    }
    assert_columns_required(&format!("{text_with_ids}2,c,t,5\n"), "line 3: the track \"t\" has \"2\"", "2,1,4");
}

#[test]
fn a_comment_with_counts_does_not_select_columns() {
    for comment in ["# tracks: 30, users: 20, ratings: 200", "# ratings: 200, users: 20, tracks: 30"] {
        assert_columns_required(&format!("{comment}\n1,7,4\n"), "line 1: the comment can be a header", "1,2,3");
    }
    for text in ["# users: 20, tracks: 30, ratings: 200\na,7,4\n", "# track: 1 to 30, user: 1 to 20, rating\n7,a,4\n"] {
        assert_eq!(describe_ratings(text, ReadOptions::default()), "a/7=4");
    }
}

#[test]
fn three_consecutive_names_in_a_comment_can_be_a_header() {
    for (comment, row) in [("# columns: {}", "7\ta\t4"), ("# {} (1-5)", "7,a,4"), ("# {}", "7\ta\t4\t9")] {
        let create_text = |names| format!("{}\n{row}\n", comment.replace("{}", names));
        for names in ["track user rating", "item id \\t user id \\t rating"] {
            assert_columns_required(&create_text(names), "line 1: the comment can be a header", "2,1,3");
        }
        for names in ["user track rating", "ratings of tracks by users"] {
            assert_eq!(describe_ratings(create_text(names), ReadOptions::default()), "7/a=4");
        }
    }
}

#[test]
fn equal_titles_with_different_durations_are_not_merged() {
    let text = b"user,track_name,duration_ms,rating\na,Home,201000,4\na,Home,185000,2\n";
    assert!(read_dataset(text, None, ReadOptions::default()).is_err(), "the two tracks are merged");
    let lines = ["a", "b"].map(|user| format!("{user},Home,1,4\n{user},Home,2,2\n{user},Low,3,4\n{user},Low,4,2\n"));
    assert_columns_required(&format!("user,track_name,duration_ms,rating\n{}", lines.concat()), "line 3", "1,3,4");
}

#[test]
fn a_column_with_an_unknown_name_is_not_misread() {
    let texts = [
        "genre,track_id,rating\nrock,7,4\n",
        "user,track,liked,rating\na,7,1,3.85\n",
        "user,song,singer,rating\na,Home,x,4\na,Home,y,2\n",
    ];
    assert_all_refused(&texts);
}

fn assert_all_refused(texts: &[&str]) {
    let count = texts.iter().filter(|text| read_dataset(text.as_bytes(), None, ReadOptions::default()).is_ok()).count();
    assert!(count == 0, "{count} of {} files are misread", texts.len());
}

#[test]
fn a_file_without_a_rating_column_is_refused() {
    let texts = [
        "user_id,track_id,last_played,skip_count\na,7,1700000000,4\n",
        "user_id,track_id,timestamp,skip_count\na,7,1700000000,4\n",
        "user_id,artist_id,play_rank\na,7,4\n",
    ];
    assert_all_refused(&texts);
}

#[test]
fn a_narrow_matrix_of_users_and_tracks_is_refused() {
    let result = read_dataset(b"id,1,2,3\na,5.0,3.0,0.0\nb,4.0,0.0,1.0\n", None, ReadOptions::default());
    assert!(result.is_err(), "the matrix is read as a list");
}

#[test]
fn a_header_with_one_plausible_reading_is_not_refused() {
    for text in ["user_id,artist_id,cnt\na,7,4\n", "user_id,track_id,user_preference\na,7,4\n"] {
        assert_eq!(describe_ratings(text, ReadOptions::default()), "a/7=4");
    }
}

#[test]
fn a_column_with_an_unknown_name_distinguishes_equal_titles_on_any_line() {
    let lines = String::from_iter((0..200).map(|index| format!("a,{index},1,4\n")));
    for name in ["singer", "year", "release_date", "length_ms", "track_time"] {
        let text = format!("user,song,{name},rating\n{lines}a,Home,1,4\nb,Home,2,2\n");
        assert_columns_required(&text, "line 203: the track \"Home\" has \"2\"", "1,2,4");
    }
    for name in ["album", "device"] {
        let text = format!("user,track,{name},rating\na,7,x,4\nb,7,y,2\n");
        assert_eq!(describe_ratings(text, ReadOptions::default()), "a/7=4 b/7=2");
    }
}

#[test]
fn a_rating_that_depends_only_on_the_track_is_refused_beside_an_unknown_column() {
    let lines = (0..20).map(|user| format!("{user},{0},{1},3.{0}\n", user % 3, user % 2));
    let lines = String::from_iter(lines);
    for name in ["thumb", "user_vote", "likes_song"] {
        let text = format!("user_id,track_id,{name},rating\n{lines}");
        assert_columns_required(&text, "line 1: column 4 has one value for each track", "1,2,3");
        describe_ratings(text + "20,0,1,5\n", ReadOptions::default());
    }
}

#[test]
fn a_table_with_a_repeated_user_is_not_a_matrix() {
    for (header, line) in [("", 1), ("id,Help,Low,Home\n", 2)] {
        let text = format!("{header}a,5,3,0\nb,4,1,\nc,2,1,NA\n");
        assert_columns_required(&text, &format!("line {line}: the table resembles a matrix"), "1,2,3");
        assert_eq!(describe_ratings(text + "c,9,2,0\n", ReadOptions::default()), "a/5=3 b/4=1 c/2=1 c/9=2");
    }
}

#[test]
fn a_line_with_a_missing_value_is_refused() {
    for (text, expected) in [
        ("a,7,4\n#1fan,7,\n", "line 2: the line starts like a comment"),
        ("a,x,4\n#1fan,x,NA\n", "line 2: the line starts like a comment"),
        ("test_user,x,NA\nb,y,2\n", "line 1: the line has no number"),
        ("who,what,y\na,x,NA\nb,y,2\n", "line 2: the line has no number"),
        ("a,7,4\nNULL,7,2\n", "line 2: the user in column 1 is NULL"),
        ("a\t7\t4\nb\t\\N\t2\n", "line 2: the track in column 2 is \\N"),
        ("a,7,4\nb,NULL,2\n", "line 2: the track in column 2 is NULL"),
    ] {
        let message = read_dataset(text.as_bytes(), None, ReadOptions::default()).err().expect(text).to_string();
        assert!(message.contains(expected), "{text:?}: {message}");
    }
    assert_columns_required("NULL,7,4\n", "is NULL", "1,2,3");
}

#[test]
fn a_label_in_a_comment_does_not_shift_the_columns() {
    for comment in ["# Format: user track rating", "# MovieLens user item rating", "# My data user track time rating"] {
        assert_columns_required(&format!("{comment}\na 7 4 9\n"), "the comment can be a header", "1,2,3");
    }
    for comment in ["# Format: user track rating", "#Source - web export"] {
        assert_eq!(describe_ratings(format!("{comment}\na 7 4\n"), ReadOptions::default()), "a/7=4");
    }
}

#[test]
fn names_that_resemble_missing_values_are_text() {
    let text = "NaN,None,4\nNA,\"NULL\",2\nNone,NA,1\n";
    assert_eq!(describe_ratings(text, ReadOptions::default()), "NaN/None=4 NA/NULL=2 None/NA=1");
}

#[test]
fn three_columns_in_the_usual_order_need_not_all_have_known_names() {
    for header in [
        "user_id,music_id,rating",
        "profile_id,track_id,rating",
        "u,i,rating",
        "msno,song_id,target",
        "user_id,song_id,play_cnt",
        "user_id,song_id,frequency",
        "user_id,track_id,ratings_1_5",
        "# user,music,rating",
    ] {
        assert_eq!(describe_ratings(format!("{header}\na,7,4\n"), ReadOptions::default()), "a/7=4");
    }
    assert_columns_required("user_id,rating,title,date\na,4,Great,2024-01-05\n", "does not name a track", "1,3,2");
}

#[test]
fn a_column_distinguishes_titles_only_if_it_is_constant_for_most() {
    let create_text = |name: &str, get_value: fn(u8, u8) -> u8| {
        let pairs = (0..3).flat_map(|user| (b'a'..=b'z').map(move |track| (user, track)));
        let lines =
            pairs.map(|(user, track)| format!("u{user},{},{user},{}\n", char::from(track), get_value(user, track)));
        format!("user,song,rating,{name}\n{}u0,Home,4,1\nu1,Home,2,2\n", String::from_iter(lines))
    };
    for name in ["time_stamp", "scrobbled_at", "duration", "rating_year", "device"] {
        describe_ratings(create_text(name, |user, track| user + track), ReadOptions::default());
    }
    describe_ratings(create_text("device", |_, _| 1), ReadOptions::default());
    for name in ["Time", "performer"] {
        assert_columns_required(&create_text(name, |_, track| track), "line 81: the track \"Home\"", "1,2,3");
    }
    for name in ["comment", "country", "local_id", "id"] {
        let text = format!("user,track_name,{name},rating\na,Home,1,4\na,Home,2,2\n");
        assert_columns_required(&text, "line 3: the track \"Home\"", "1,2,4");
    }
}

#[test]
fn columns_and_comments_about_the_export_do_not_cause_a_refusal() {
    for text in [
        "row_id,user,track_name,rating\n1,a,70,4\n2,b,70,2\n3,c,70,1\n",
        "user,track,rating,date_liked,last_liked,liked\na,70,4,1,1,1\nb,70,2,2,2,0\nc,70,1,3,3,0\n",
        "a,70,4,3001\nb,70,2,3500\nc,70,1,4000\n",
        "# timestamp user item rating\n9 a 70 4\n9 b 70 2\n9 c 70 1\n",
        "#Exported,2024-01-05,\nuser,track,rating\na,70,4\nb,70,2\nc,70,1\n",
    ] {
        assert_eq!(describe_ratings(text, ReadOptions::default()), "a/70=4 b/70=2 c/70=1");
    }
}

#[test]
fn stars_are_not_preferred_to_plays() {
    assert_columns_required("user,track,plays,stars\na,7,90,0\n", "the rating can be in column 4 or 3", "1,2,3");
}

#[test]
fn counts_and_ids_without_a_digit_are_not_refused() {
    for (text, expected) in [
        ("user_id,track_id,n\na,7,4\n", "a/7=4"),
        ("user_id,track_id,size\na,7,4\n", "a/7=4"),
        (
            "user,track,rating,year\na,Xy,4,2020\nb,Xy,2,2021\nc,X1,3,2020\nd,X2,3,2020\ne,X3,3,2020\n",
            "a/Xy=4 b/Xy=2 c/X1=3 d/X2=3 e/X3=3",
        ),
        ("user,track,rating,year\na,Home,4,2020\nb,Home,2,2021\nc,Rain,3,2020\n", "a/Home=4 b/Home=2 c/Rain=3"),
    ] {
        assert_eq!(describe_ratings(text, ReadOptions::default()), expected);
    }
}

#[test]
fn a_label_of_two_words_shifts_no_column() {
    assert_all_refused(&["# Row format: user item rating\n1 7 4 20 30\n"]);
}

/// Returns 900 lines in which 30 users draw from 150 tracks, with repeats. `create_line` takes the index of the line,
/// the user and the track.
fn create_log(header: &str, create_line: impl Fn(u32, u32, u32) -> String) -> String {
    let mut rng = StdRng::seed_from_u64(1);
    let lines = (0..900).map(|index| create_line(index, rng.random_range(0..30), rng.random_range(0..150)) + "\n");
    format!("{header}\n{}", String::from_iter(lines))
}

#[test]
fn an_attribute_of_an_unused_column_is_not_read_as_the_track() {
    for names in ["Track Name,Track #", "Title,Track", "track_name,track_index", "song,song_key", "sku,product"] {
        let header = format!("user,{names},rating");
        // Ten of the titles belong to two tracks.
        let text =
            create_log(&header, |index, user, track| format!("{user},T{},{},{}", track % 140, track % 12, index % 5));
        assert_columns_required(&text, "but column 2 distinguishes", "1,2,4");
        assert_columns_required(&text, "instead of column 3", "1,3,4");
    }
}

#[test]
fn an_attribute_of_the_user_is_not_read_as_the_track() {
    let text = create_log("user_id,isrc,product,streams", |index, user, track| {
        let subscription = if user == 0 { index / 450 } else { user % 3 };
        format!("{user},US{track},plan{subscription},{}", index % 5)
    });
    assert_columns_required(&text, "but column 2 distinguishes", "1,2,4");
}

#[test]
fn row_ids_of_any_form_are_not_read_as_users() {
    for text in [
        create_log("", |index, user, track| format!("{},{user},{track},1", 100_001 + index)),
        create_log("", |index, user, track| format!("id-{index:x},{user},{track},{}", index % 5)),
        create_log("", |index, user, track| format!("{},{user},{},1700000000,4", 3 * index, track % 9)),
        create_log("", |index, user, track| format!("{index},{user},{track},1700000000")),
    ] {
        assert_columns_required(&text, "line 2: the user in column 1 is different on every line", "2,3,4");
    }
}

#[test]
fn the_last_repeat_counts_if_the_unused_columns_describe_the_play() {
    let assert_accepted = |text: String| {
        let options = ReadOptions { columns: "1,2,3".parse().ok(), ..ReadOptions::default() };
        assert_eq!(describe_ratings(&text, ReadOptions::default()), describe_ratings(&text, options));
    };
    for header in ["user_id,track_id,rating,event,when,session,device,progress,title", ""] {
        assert_accepted(create_log(header, |index, user, track| {
            let (rating, day, device) = (index % 5, index / 20, index % 13);
            let progress = if index % 4 == 0 { index / 8 } else { 1000 + track };
            format!("{user},{track},{rating},{index},{day},{user}-{day},{device},{progress},T{track}")
        }));
    }
    // In a broadcast, the time determines the track.
    assert_accepted(create_log("user,track,rating,time", |index, user, time| {
        format!("{user},{},{},{time}", time % 12, index % 5)
    }));
    // Each user repeats one track.
    assert_accepted(create_log("user,track,rating,event,device", |index, user, _| {
        format!("{user},{},{},{index},{}", user % 7, index % 5, index % 3)
    }));
    assert_accepted(create_log("user,track,rating,day", |index, user, _| {
        format!("{user},{},{},{}", user % 20, index % 5, index / 20)
    }));
    // Each user has one line.
    assert_accepted(create_log("", |index, _, track| format!("u{index},{track},{},1700000{index:03}", index % 5)));
    assert_accepted(create_log("user,track,rating,age", |index, age, track| {
        format!("{index},{track},{},{age}", index % 5)
    }));
}

#[test]
fn the_training_file_confirms_the_rating_column_of_a_test_file_with_its_header() {
    let test = Some("user,track,rating,liked\na,8,3.7,1\n");
    read_dataset(b"user,track,rating,liked\na,7,4.2,1\nb,7,1.3,0\n", test, ReadOptions::default()).unwrap();
    assert!(read_dataset(b"user,track,rating\na,7,4.2\nb,7,1.3\n", test, ReadOptions::default()).is_err());
}

#[test]
fn a_track_id_is_read_although_an_unused_column_determines_it() {
    let text = create_log("user_id,track_id,rating,broadcast_id", |index, user, broadcast| {
        format!("{user},{},{},{broadcast}", broadcast % 12, index % 5)
    });
    read_dataset(text.as_bytes(), None, ReadOptions::default()).unwrap();
}

mod known_issues {
    use super::*;

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "3 of 3 files are refused")]
    fn a_column_that_only_resembles_track_ids_causes_no_refusal() {
        let texts = [
            create_log("user,song,rating,date", |index, user, track| {
                let day = track / 12 + 1 + u32::from(index % 100 == 0);
                format!("{user},Song {track},{},2024-{:02}-{day:02}", index % 5, track % 12 + 1)
            }),
            create_log("user,track,rating,day", |index, user, _| {
                format!("{user},{},{},{}", user % 3, index % 5, index / 20)
            }),
            create_log("user,track,rating,broadcast_id", |index, user, broadcast| {
                format!("{user},{},{},{broadcast}", broadcast % 12, index % 5)
            }),
        ];
        let is_refused = |text: &&String| read_dataset(text.as_bytes(), None, ReadOptions::default()).is_err();
        let count = texts.iter().filter(is_refused).count();
        assert!(count == 0, "{count} of {} files are refused", texts.len());
    }

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "5 of 5 files are misread")]
    fn a_wrong_reading_with_a_plausible_result_is_refused() {
        assert_all_refused(&[
            "User,Title,Track #,Rating\na,Home,1,4\na,Low,1,2\n",
            &create_log("User,Album,Track #,Rating", |index, user, track| {
                format!("{user},A{},{},{}", track / 10, track % 10, index % 5)
            }),
            &create_log("", |index, user, track| format!("{},{user},{track},{}", index % 500, index % 5)),
            "user_id,track_id,user_score,liked\na,7,101,1\na,8,101,0\nb,7,102,0\n",
            "user,track,rating\na,7,4\nb,8,2\nAll,All,6\n",
        ]);
    }

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "7 of 7 files are refused")]
    fn a_file_with_one_plausible_reading_is_not_refused() {
        let cases = [
            ("user,track_name,rating,review\na,Home,4,good\nb,Home,2,bad\n", None),
            ("id,user,track_name,rating\n2,a,Home,4\n1,b,Home,2\n", None),
            ("user_id,track_id,stars,plays\na,7,4,90\n", None),
            ("user,song,rating,year\na,Home,4,1961\nb,Home,2,\n", None),
            ("# Music ratings dataset\na 7 4\n", None),
            ("# Play counts, one line per user and track, no header\na,7,4\n", None),
            ("# exported with pandas\n0 1 2\na 7 4\n", Some(true)),
        ];
        let is_refused = |&(text, has_header): &(&str, _)| {
            read_dataset(text.as_bytes(), None, ReadOptions { has_header, ..ReadOptions::default() }).is_err()
        };
        let count = cases.into_iter().filter(is_refused).count();
        assert!(count == 0, "{count} of {} files are refused", cases.len());
    }

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "9 of 9 files are misread")]
    fn a_table_without_known_names_is_not_misread() {
        assert_all_refused(&[
            "cancion,usuario,nota\n7,a,4\n",
            "5,3,0,1\n4,0,0,1\n5,1,0,5\n",
            "id,1,2\na,5,3\nb,4,0\n",
            "id,1,2,3\na,50,3,0\nb,4,0,12\n",
            "# Columns: item user rating\ni u r\n7 a 4\n",
            "# Format: user song rating artist\na Home 4 x\na Home 2 y\n",
            "user_id,track_id,rating\n1,7,4\nNA,8,2\n",
            "mood,track_id,rating\ncalm,7,4\n",
            "user,song,performer,rating\na,Home,x,4\na,Home,y,2\n",
        ]);
    }
}
