use duet_control::RangeId;
use duet_protocol::Geometry;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

#[test]
fn the_ranges_partition_every_catalog_into_whole_sections() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..2000 {
        let (row_count, section_rows) = (rng.random_range(1..100_000_000), 1 << rng.random_range(10..28));
        let (count, section_count) = (rng.random_range(1..70), (row_count / section_rows).max(1));
        let (geometry, mut next_row) = (Geometry { row_count, section_rows: Some(section_rows) }, 0);
        for range in RangeId::list_all(count) {
            let rows = range.get_rows(geometry);
            assert_eq!(rows.start, next_row);
            assert!(rows.end == row_count || rows.end % section_rows == 0 && rows.end + section_rows <= row_count);
            assert!(
                rows.len() as u64 <= u64::from((section_count / u32::from(count)).max(1) + 1) * u64::from(section_rows)
            );
            assert!(!rows.is_empty() || u32::from(count) > section_count);
            assert!(rows.is_empty() || RangeId::find_by_row(count, rows.end - 1, geometry) == range);
            next_row = rows.end;
        }
        assert_eq!(next_row, row_count);
    }
}
