use duet_training::{Dataset, DecimalSeparator, ReadError, ReadOptions, ReadSummary};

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
        "a::7::4.5::978300760\nb::8::2::978302109\n",
        "a 7  4.5\n b 8 2 \n",
        "a|7|4.5\rb|8|2\r",
        "\u{feff}userId,movieId,rating,timestamp\r\na,7,4.5,1\r\n\r\n,,,\r\nb, 8, 2,1\r\n",
        "\"User-ID\";\"ISBN\";\"Book-Rating\"\n\"a\";\"7\";\"4,5\"\n\"b\";\"8\";\"2\"\n",
        "sep=;\nuser;track;rating\na;7;4,5\nb;8;2\n",
        "Ratings of May,,\n\nuser,track,rating\na,7,4.5\nuser,track,rating\nb,8,2\n",
        "% bip weighted\n% 2 2 2\na 7 4.5\nb 8 2\n",
        "# user,track,rating\na,7,4.5\n# end\nb,8,2\n",
        ",rating,track_name,track_id,user\n0,4.5,\"x, \"\"y\"\"\nz\",7,a\n1,2,w,8,b\n",
        "a,7,1\nb,8,2\na,7,4.5\n",
        ",uid,iid,label\n0,a,7,4.5\n1,b,8,2\n",
        "Unnamed: 0,user,item,score\n0,a,7,4.5\n1,b,8,2\n",
        "user_id,track_id,rating_date,rating_value\na,7,20240105,4.5\nb,8,20240211,2\n",
        "user_name,artist_name,track_name,recording_mbid,listen_count\na,x,t,7,4.5\nb,y,t,8,2\n",
        "user_id:token\titem_id:token\trating:float\na\t7\t4.5\nb\t8\t2\n",
        "user,item,timestamp,value\na,7,1700000100,4.5\nb,8,1700090000,2\n",
        "who,what,how much\nuser,track,rating\na,7,4.5,\nb,8,2,\n",
        "# user rating track\na 4.5 7\nb 2 8\n",
        "\u{feff}user,track,rating\na,7,4.5\n\u{feff}user,track,rating\nb,8,2\n",
        "user::track_id::rating::title\na::7::4.5::\"12 mix\nb::8::2::x\n",
        "a,7,4.500\nb,8,2.000\n",
        "# exported 5 Jan 2024\na,7,4.5,05 Jan 2024\nb,8,2,06 Feb 2023\n",
        "# exported 5 Jan 2024\nuser,track,rating,date\na,7,4.5,05 Jan 2024\nb,8,2,06 Feb 2023\n",
        "Exported 5 Jan 2024\nuser,track,rating,date\na,7,4.5,05 Jan 2024\nb,8,2,06 Feb 2023\n",
        "user id, track id, rating\na, 7, 4.5\nb, 8, 2\n",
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
    for text in ["1", "1,1", "0,1,2", "1,1,2", "a,b,c"] {
        assert!(text.parse::<duet_training::Columns>().is_err());
    }
}

#[test]
fn errors_name_the_file_and_the_line() {
    for (text, log_transform, expected) in [
        ("a,7,4\r\n\r\n\r\nb,8,high\r\n", false, "ratings.csv, line 4: the rating \"high\" is not a finite number"),
        ("a,7,bad\nb,8,2\n", false, "line 1: the rating \"bad\""),
        ("a,7\nb,8,2\n", false, "line 1: expected the rating in column 3, but found 2"),
        ("user,track_id,rating,title\na,7,4,\"x\ny\"\nb,,2,z\n", false, "line 4: the track in column 2 is empty"),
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
        ("#Export of 1998\n1 7 5\n", "line 1:", set_comments(true), "1/7=5"),
        ("track,user,rating\n# 1 Crush,a,5\n", "line 2:", set_comments(false), "a/# 1 Crush=5"),
        ("\na,music::track::17,5\n", "line 2:", split_by("comma"), "a/music::track::17=5"),
        ("a 7 3,5 0,25\n", "line 1:", split_by("comma"), "a 7 3/5 0=25"),
        ("user_id,track_id,liked,skip_count\na,7,1,4\n", "line 1:", select_columns("1,2,3"), "a/7=1"),
        ("user_id,track_id,plays,track_rating\na,7,1,4\n", "line 1:", select_columns("1,2,3"), "a/7=1"),
        ("user_id,artist,title,plays\na,b,t,4\n", "line 1:", select_columns("1,3,4"), "a/t=4"),
        ("title,artist,rating\nt,a,4\n", "line 1:", select_columns("2,1,3"), "a/t=4"),
        ("0,1,2\n7,501,4\n", "line 1:", set_header(true), "7/501=4"),
        (",0,1,2\n0,7,501,4\n", "line 1:", set_header(true), "7/501=4"),
        ("0,1,2\n7,501,4\n", "line 1:", set_header(false), "0/1=2 7/501=4"),
        ("a;7;950\na;8;2.400\n", "line 2:", set_separator(DecimalSeparator::Comma), "a/7=950 a/8=2400"),
        ("a;7;950\na;8;2.400\n", "line 2:", set_separator(DecimalSeparator::Point), "a/7=950 a/8=2.4"),
        ("a,7,\"1,234.5\"\n", "line 1:", set_separator(DecimalSeparator::Point), "a/7=1234.5"),
        ("a;7;1,234\n", "line 1:", set_separator(DecimalSeparator::Comma), "a/7=1.234"),
        ("a,7,1700000100,4\n", "line 1:", select_columns("1,2,4"), "a/7=4"),
        ("user,track,rating\na,7,4,5\n", "line 2:", select_columns("1,2,3"), "a/7=4"),
        ("a,7,4,\"x\na\",8,2,y\n", "line 1:", select_columns("1,2,3"), "a/7=4"),
        ("a,7,4,881250949\nb,8,2\n", "line 2:", select_columns("1,2,3"), "a/7=4 b/8=2"),
        ("user,artist,track,plays,x\na,b,t,1,7\na,c,t,2,8\n", "line 1:", select_columns("1,5,4"), "a/7=1 a/8=2"),
        ("0,a,7,1\n1,a,8,2\n2,b,7,3\n3,b,8,4\n", "line 1:", select_columns("2,3,4"), "a/7=1 a/8=2 b/7=3 b/8=4"),
    ] {
        let message = read_dataset(text.as_bytes(), None, default).err().expect(text).to_string();
        assert!(message.contains(location) && message.contains(option), "{text:?}: {message}");
        assert_eq!(describe_ratings(text, options), expected);
    }
}

#[test]
fn other_formats_are_named() {
    for (bytes, expected) in [
        (&b"\x1f\x8b\x08\0"[..], "is a damaged gzip file"),
        (b"\xfd7zXZ\0\0", "is compressed with xz"),
        (b"PAR1\x15\x04", "is a Parquet file that cannot be read"),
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
    let text = "user\ttrack_id\trating\tgenre\n\"a\"\t\"Heroes\"\t5\t\"rock\"\n\"b\"\t\"Hey, Jude\"\t3\tNA\n";
    assert_eq!(describe_ratings(text, ReadOptions::default()), "a/Heroes=5 b/Hey, Jude=3");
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
fn the_header_option_does_not_skip_a_rating_below_a_commented_header() {
    let options = ReadOptions { has_header: Some(true), ..ReadOptions::default() };
    for text in ["# track,user,rating\n7,a,4\n8,b,2\n", "# user track rating\na 7 4\nb 8 2\n"] {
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
fn a_line_with_a_missing_value_is_refused() {
    for (text, expected) in [
        ("a,7,4\n#1fan,7,\n", "line 2: the line starts like a comment"),
        ("a,x,4\n#1fan,x,NA\n", "line 2: the line starts like a comment"),
        ("test_user,x,NA\nb,y,2\n", "line 1: the line has no number"),
        ("user,track,rating\na,x,NA\nb,y,2\n", "line 2: the rating \"NA\""),
        ("a,7,4\nNULL,7,2\n", "line 2: the user in column 1 is NULL"),
        ("a\t7\t4\nb\t\\N\t2\n", "line 2: the track in column 2 is \\N"),
        ("a,7,4\nb,NULL,2\n", "line 2: the track in column 2 is NULL"),
    ] {
        let message = read_dataset(text.as_bytes(), None, ReadOptions::default()).err().expect(text).to_string();
        assert!(message.contains(expected), "{text:?}: {message}");
    }
    let options = ReadOptions { columns: "1,2,3".parse().ok(), ..ReadOptions::default() };
    assert_eq!(describe_ratings("NULL,NA,4\n", options), "NULL/NA=4");
}

#[test]
fn names_that_resemble_missing_values_are_text() {
    assert_eq!(describe_ratings("Nan,None,4\nNone,Na,1\n", ReadOptions::default()), "Nan/None=4 None/Na=1");
}

#[test]
fn gzip_and_parquet_files_read_like_the_plain_file() {
    let expected = describe_ratings(include_bytes!("../data/ratings.csv"), ReadOptions::default());
    assert_eq!(expected, "#1/7=4.5 #1/10000000000000001=1.234 a, \"b\"/7=2");
    let files: [&[u8]; 5] = [
        include_bytes!("../data/ratings.csv.gz"),
        include_bytes!("../data/ratings-snappy.parquet"),
        include_bytes!("../data/ratings-gzip.parquet"),
        include_bytes!("../data/ratings-lz4.parquet"),
        include_bytes!("../data/ratings-zstd.parquet"),
    ];
    for bytes in files {
        assert_eq!(describe_ratings(bytes, ReadOptions::default()), expected);
        let error = read_dataset(&bytes[..bytes.len() - 1], None, ReadOptions::default()).err().unwrap().to_string();
        assert!(error.contains("gzip file") || error.contains("Parquet file"), "{error}");
    }
}

#[test]
fn a_null_in_a_parquet_file_is_refused_with_its_line() {
    let error = read_dataset(include_bytes!("../data/null.parquet"), None, ReadOptions::default()).err().unwrap();
    assert!(error.to_string().contains("line 3"), "{error}");
}

#[test]
fn a_parquet_page_that_fails_its_checksum_is_refused() {
    let mut bytes = include_bytes!("../data/checksums.parquet").to_vec();
    assert_eq!(describe_ratings(&bytes, ReadOptions::default()), "a/x=4.5 b/y=2");
    let offset = bytes.windows(8).position(|window| window == 4.5f64.to_le_bytes()).unwrap();
    bytes[offset..offset + 8].copy_from_slice(&3.5f64.to_le_bytes());
    let error = read_dataset(&bytes, None, ReadOptions::default()).err().unwrap();
    assert!(error.to_string().contains("checksum"), "{error}");
}

/// The file's tracks are the float64 values 2^53 - 1 and 2^53. The integer 2^53 + 1 also converts to the latter.
#[test]
fn a_parquet_id_that_float64_may_have_rounded_is_refused() {
    let error = read_dataset(include_bytes!("../data/float-ids.parquet"), None, ReadOptions::default()).err().unwrap();
    assert!(error.to_string().contains("line 3") && error.to_string().contains("was rounded"), "{error}");
}
