//! Only known names, or the contract of a file without a header, select the columns of a rating file.

use duet_training::ReadOptions;

use crate::rating_files::{describe_ratings, read_dataset};

/// Returns the options of the rating rule and of the ranking rule.
fn list_options() -> [ReadOptions; 2] {
    [false, true].map(|is_rating_optional| ReadOptions { is_rating_optional, ..ReadOptions::default() })
}

fn get_refusal(text: &str, options: ReadOptions) -> String {
    read_dataset(text.as_bytes(), None, options).err().unwrap_or_else(|| panic!("{text:?} is read")).to_string()
}

fn assert_columns_required(text: &str, expected: &str) {
    for options in list_options() {
        let message = get_refusal(text, options);
        assert!(message.contains(expected) && message.contains("--columns 1,2"), "{text:?}: {message}");
    }
}

/// Checks each of the space-separated `headers` above one line of data.
fn assert_headers_refused(headers: &str, expected: &str) {
    for header in headers.split_whitespace() {
        let row = Vec::from_iter((1..=header.split(',').count()).map(|value| value.to_string())).join(",");
        let text = format!("{header}\n{row}\n");
        assert_columns_required(&text, expected);
        assert_eq!(
            describe_ratings(text, ReadOptions { columns: "3,1,2".parse().ok(), ..Default::default() }),
            "3/1=2"
        );
    }
}

#[test]
fn published_layouts_are_read() {
    for text in [
        "a\t7\t4\t881250949\n",
        "a::7::4::978300760\n",
        "a,7,4.0,1158019200\n",
        "a,7,4,2005-09-06\n",
        "a 7 4\n",
        "% bip weighted\n% 1 1 1\na 7 4 881250949\n",
        "userId,movieId,rating,timestamp\na,7,4,964982703\n",
        "userID\tartistID\tweight\na\t7\t4\n",
        "\"User-ID\";\"ISBN\";\"Book-Rating\"\n\"a\";\"7\";\"4\"\n",
        "user_id,book_id,is_read,rating,is_reviewed\na,7,1,4,0\n",
        "user_id,parent_asin,rating,timestamp\na,7,4,1588687728923\n",
        "overall,verified,reviewerID,asin,reviewerName,unixReviewTime\n4,True,a,7,Ann,1158019200\n",
        "user_id,business_id,stars,date\na,7,4,2018-07-07 22:09:11\n",
        "track_id,user_id,playcount\n7,a,4\n",
        "user_id,song_id,listen_count,title,release,artist_name,year\na,7,4,Home,Up,Band,2008\n",
        "user_name,artist_name,track_name,recording_mbid,listen_count\na,Band,Home,7,4\n",
        "user,spotify_track_id,rating,track_name\na,7,4,Home\n",
        "user,item,rating,timestamp\na,7,4,1\n",
        "user,track_name,rating,last_played\na,7,4,1\n",
        "user_id,track_id,rating,playlist_id,display_name,country\na,7,4,1,Ann,NZ\n",
    ] {
        for options in list_options() {
            assert_eq!(describe_ratings(text, options), "a/7=4", "{text:?}");
        }
    }
}

#[test]
fn a_refusal_lists_the_columns_and_an_example() {
    let message = get_refusal("cancion,usuario,nota\n7,a,4\n", ReadOptions::default());
    let expected = "line 1: the header does not name a user column. The columns are 1 \"cancion\", 2 \"usuario\", \
                    3 \"nota\". Select the user, track and rating by number, such as --columns 1,2,3";
    assert!(message.contains(expected), "{message}");
}

#[test]
fn a_table_without_known_names_is_not_misread() {
    assert_headers_refused(
        "cancion,usuario,nota mood,track_id,rating genre,track_id,rating title,artist,rating artist,track,plays \
         isrc,track_name,rating account,song,count msno,song_id,target account_id,track_id,rating,referrer_user_id",
        "does not name a user column",
    );
    assert_headers_refused(
        "user_id,music_id,rating user_id,user_country,rating user_id,isrc,rating,next_track_id user,rating,time \
         user_id,media_id,rating,album_id User,Title,Track#,Rating User,Album,Track#,Rating",
        "does not name a track column",
    );
    assert_headers_refused(
        "user_id,track_id,nota user_id,track_id,artist_id user_id,track_id,avg_rating user_id,artist_id,play_rank \
         user_id,track_id,timestamp,skip_count user_id,track_id,play_time",
        "does not name a rating column",
    );
    for (text, expected) in [
        ("5,3,0,1\n4,0,0,1\n5,1,0,5\n", "found 4 columns"),
        ("id,1,2\na,5,3\nb,4,0\n", "is a column name"),
        ("user_id,1,2,3\na,50,3,0\nb,4,0,12\n", "is a column name"),
        ("# Columns: item user rating\ni u r\n7 a 4\n", "does not name a user column"),
        ("# Format: user song rating artist\na Home 4 x\na Home 2 y\n", "may describe the columns"),
        ("user_id,track_id,rating\n1,7,4\nNA,8,2\n", "line 3: the user in column 1 is NA"),
    ] {
        assert_columns_required(text, expected);
    }
}

#[test]
fn a_role_that_two_columns_can_have_is_refused() {
    assert_headers_refused(
        "user,track_id,song_id,rating user,artist,track,plays",
        "names the track in columns 2 and 3",
    );
    assert_headers_refused("user_id,listener_id,track_id,rating", "names the user in columns 1 and 2");
    for names in [
        "rating,user_rating",
        "rating,score",
        "stars,plays",
        "rating,liked",
        "score,my_score",
        "playcount,userplaycount",
        "rating,user_plays",
        "rating,rating_given",
        "rating,thumb",
        "rating,user_vote",
        "liked,user_score",
        "plays,track_rating",
    ] {
        assert_columns_required(&format!("user_id,track_id,{names}\na,7,3.5,4\n"), " 3 ");
    }
}

#[test]
fn other_columns_need_a_track_id() {
    assert_headers_refused(
        "user,song,performer,rating user,track_name,isrc,rating user,track_name,duration_ms,rating id,user,track,rating \
         user,song,release_date,rating user,song,year,rating user,Title,Track,rating user,song,song_key,rating \
         user_id,isrc,product,streams user,track,rating,previous_track_id user_id,artist_id,plays,top_track_id \
         user_id,artist,title,plays user,track,rating,broadcast_id",
        "is not named as a track ID",
    );
}

#[test]
fn a_file_without_a_header_has_at_most_a_time_after_the_rating() {
    let numbered_lines = String::from_iter((0..100).map(|index| format!("{index},{},7,1700000000\n", index % 9)));
    for (text, expected) in [
        ("0,a,7,1\n1,a,8,2\n", "line 1: found 4 columns"),
        ("a,7,1700000100,4\n", "line 1: found 4 columns"),
        ("a,7,4,1700000100,x\n", "line 1: found 5 columns"),
        ("a,7,4,1700000100\nb,8,2,3\n", "line 2: a file without a header has only a time"),
        ("a,7,1700000100\n", "like a date or a timestamp"),
        ("a,7,2024-01-05\n", "is not a finite number"),
        (&numbered_lines, "like a row number"),
    ] {
        assert_columns_required(text, expected);
    }
}

#[test]
fn a_comment_that_names_a_role_ends_the_contract() {
    for text in [
        "# title,user,rating\n7,a,4\n",
        "%track,account,liked\n% note\n7,a,4\n",
        "# track,user,liked\n7,a,4,1700000100\n",
        "# track user rating\n7,a,4\n",
        "# Format: track user rating\n7 a 4\n",
        "# tracks: 30, users: 20, ratings: 200\n7\ta\t4\n",
        "# 1 track, 2 user, 3 rating\n7\ta\t4\n",
    ] {
        assert_columns_required(text, "line 1: the comment may describe the columns");
        assert_eq!(describe_ratings(text, ReadOptions { has_header: Some(false), ..Default::default() }), "7/a=4");
    }
    for text in ["# track,user,rating\n7,a,4\n", "# time track user rating\n9 7 a 4\n", "# x,y,z\na,7,4\n"] {
        assert_eq!(describe_ratings(text, ReadOptions::default()), "a/7=4");
    }
}

#[test]
fn a_log_gives_the_number_of_plays() {
    let [rating_options, options] = list_options();
    for text in [
        "u1,Part 2\nu2,Low 1\nu1,Part 2\n",
        "u1\tPart 2\nu2\tLow 1\nu1\tPart 2\n",
        "user,track\nu1,Part 2\nu2,Low 1\nuser,track\nu1,Part 2\n",
        "Plays of May\ntime;song_id;user_id\n1;Part 2;u1\n2;Low 1;u2\n3;Part 2;u1\n",
    ] {
        assert_eq!(describe_ratings(text, options), "u1/Part 2=2 u2/Low 1=1", "{text:?}");
        get_refusal(text, rating_options);
    }
    let log_options = ReadOptions { log_transform: true, ..options };
    assert_eq!(describe_ratings("a 7\na 7\na 8\n", log_options), format!("a/7={} a/8=0", 2_f32.ln()));

    let (dataset, _) = read_dataset(b"a,7\n", Some("a,8\na,8\ny,7\nz,7\n"), options).unwrap();
    let get_values = |user| Vec::from_iter(dataset.test_ratings[&user].iter().map(|rating| rating.value));
    assert_eq!((get_values(Some(0)), get_values(None)), (vec![2.0], vec![1.0, 1.0]));
    let message = read_dataset(b"a,7,4\n", Some("a,8\n"), options).err().unwrap().to_string();
    assert!(message.contains("test.csv has no rating column"), "{message}");
}

#[test]
fn no_line_of_a_log_is_taken_for_something_else() {
    let [_, options] = list_options();
    for (text, expected) in [
        ("cancion,usuario\n7,a\n", "line 1: the line has no number"),
        ("a,7\n#1fan,8\n", "line 2: the line starts like a comment"),
        ("track,user_id\n#9 Dream,a\nHome,a\n", "line 2: the line starts like a comment"),
        ("user_id,track_id,last_rating\na,7,4\n", "line 2: column 3 is no time, and may hold ratings"),
        ("user_id,track_id,(No column name)\na,7,4\n", "line 2: column 3 is no time, and may hold ratings"),
        ("last_rating,user_id,track_id\n4,a,7\n", "line 2: column 1 is no time, and may hold ratings"),
        ("#9 Dream,8\nHome,7\n", "line 1: the line starts like a comment"),
        ("a,7\nb,8,2\n", "line 2: found 3 columns"),
        ("u1,t1\nu1,\"t2\nu2,t1\n", "line 2: a quote opens a field"),
    ] {
        let message = get_refusal(text, options);
        assert!(message.contains(expected), "{text:?}: {message}");
    }
    assert_eq!(
        describe_ratings("#1fan,8\na,7\n", ReadOptions { has_comments: Some(false), ..options }),
        "#1fan/8=1 a/7=1"
    );
    assert_eq!(
        describe_ratings("track,user_id\n#9 Dream,a\nHome,a\n", ReadOptions { has_comments: Some(false), ..options }),
        "a/#9 Dream=1 a/Home=1"
    );
    assert_eq!(
        describe_ratings("#9 Dream,8\nHome,7\n%,9\n", ReadOptions { has_comments: Some(false), ..options }),
        "#9 Dream/8=1 Home/7=1 %/9=1"
    );
    assert_eq!(describe_ratings(",user_id,track_id\n0,a,7\n", options), "a/7=1");
    assert_eq!(describe_ratings("ann,Home\n", ReadOptions { has_header: Some(false), ..options }), "ann/Home=1");
}

#[test]
fn a_wide_log_is_refused_with_its_own_columns() {
    let text = "u1\t2009-05-03T15:08:57Z\ta-1\tGlass\tt-1\tEcho Part 2\nu1\t2009-05-04T15:08:57Z\ta-1\tGlass\tt-1\tEcho Part 2\n";
    assert_columns_required(text, "found 6 columns");
    assert_eq!(describe_ratings(text, ReadOptions { columns: "1,5".parse().ok(), ..Default::default() }), "u1/t-1=2");
}
