use duet_model::{
    ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, DIMENSION, LANE_COUNT, NoiseSettings, Row, Rule, Settings, Track,
    generate_initial_rows,
};
use duet_training::model_file::{EmbeddingFile, Importer, export_embeddings, import_embeddings, read_rows, write_rows};
use safetensors::tensor::{Dtype, SafeTensors, TensorView};

fn create_rows(settings: &Settings) -> Vec<Row> {
    let create_track = |row: u32| Track {
        embedding: std::array::from_fn(|lane| (lane as f32 + row as f32).sin()),
        bias: row as f32 / 4.0,
        rater_count: 100 * row,
    };
    (0..5).map(|row| create_track(row).encode(settings)).collect()
}

fn import_matrix(shape: &[usize], values: &[f32]) -> anyhow::Result<Vec<Row>> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("matrix.safetensors");
    let tensor = TensorView::new(Dtype::F32, shape.to_vec(), bytemuck::cast_slice(values)).unwrap();
    safetensors::serialize_to_file([("item.weight", tensor)], None, &path).unwrap();
    import_embeddings(&path, &Settings::create_with_max_unit(), 9, 3)
}

#[test]
fn rows_and_embeddings_round_trip() {
    let (directory, settings) = (tempfile::tempdir().unwrap(), Settings::create_with_max_unit());
    let rows = create_rows(&settings);
    let [rows_path, npy_path, safetensors_path] =
        ["rows.npy", "e.npy", "e.safetensors"].map(|name| directory.path().join(name));
    write_rows(&rows_path, &rows).unwrap();
    assert_eq!(read_rows(&rows_path).unwrap(), rows);

    export_embeddings(&safetensors_path, &settings, None, &rows).unwrap();
    assert_eq!(import_embeddings(&safetensors_path, &settings, 0, 5).unwrap(), rows);

    export_embeddings(&npy_path, &settings, None, &rows).unwrap();
    for (imported, original) in import_embeddings(&npy_path, &settings, 0, 5).unwrap().iter().zip(&rows) {
        let [imported, original] = [imported, original].map(|row| Track::decode(&settings, row).embedding);
        assert!(imported.iter().zip(original).all(|(left, right)| (left - right).abs() < 1e-4));
    }
    assert!(format!("{:#}", read_rows(&npy_path).unwrap_err()).contains("68 columns"));
    assert!(format!("{:#}", import_embeddings(&rows_path, &settings, 0, 5).unwrap_err()).contains("float32"));
}

fn create_noise_settings(noise_multiplier: f64) -> Settings {
    Settings { noise: Some(NoiseSettings { noise_multiplier, max_session_count: 20 }), ..Settings::default() }
}

#[test]
fn a_restore_of_an_export_keeps_every_lane() {
    let directory = tempfile::tempdir().unwrap();
    let [safetensors_path, npy_path] = ["e.safetensors", "e.npy"].map(|name| directory.path().join(name));
    let rows = [
        [1_300; LANE_COUNT],
        [-70; _],
        [i32::MAX; _],
        [i32::MIN + 1; _],
        std::array::from_fn(|lane| (1 << 28) >> (lane / 3) | 1),
    ];
    let app_settings = Settings { rule: Rule::AppSupplied, ..Settings::default() };
    for settings in [&app_settings, &create_noise_settings(1.0), &Settings::default()] {
        // A `.npy` file takes what it lacks from a version.
        for (path, mut restored) in [(&safetensors_path, [[0; _]; 5]), (&npy_path, rows)] {
            export_embeddings(path, settings, Some("a"), &rows).unwrap();
            EmbeddingFile::read(path, 5).unwrap().write_rows(settings, Some("a"), &mut restored).unwrap();
            assert_eq!(restored, rows, "{path:?}, {settings:?}");
        }
    }
    assert_eq!(import_embeddings(&safetensors_path, &app_settings, 0, 5).unwrap(), rows);
    let imported = import_embeddings(&safetensors_path, &Settings::default(), 0, 5).unwrap();
    assert!(imported.iter().all(|row| row[ACTIVITY_LANE] == 0));
    assert_eq!(imported[1][COUNT_LANE], 0);
    assert_eq!(Track::decode(&Settings::default(), &imported[1]), Track::decode(&Settings::default(), &rows[1]));
}

#[test]
fn exported_values_are_not_clamped_and_edits_of_them_apply() {
    let (directory, settings) = (tempfile::tempdir().unwrap(), Settings::default());
    let [path, edited_path] = ["e.safetensors", "edited.safetensors"].map(|name| directory.path().join(name));
    let mut row = [512; LANE_COUNT];
    (row[BIAS_LANE], row[COUNT_LANE], row[ACTIVITY_LANE]) = (400, -3, 0);
    export_embeddings(&path, &settings, None, &[row]).unwrap();
    let bytes = std::fs::read(&path).unwrap();
    let file = SafeTensors::deserialize(&bytes).unwrap();
    assert_eq!(file.tensor("biases").unwrap().data(), 10_f32.to_le_bytes());
    assert_eq!(file.tensor("rater_counts").unwrap().data(), (-3_i32).to_le_bytes());

    let import_edit = |edited_name: &str, value: f32, settings: &Settings| {
        let data = value.to_le_bytes();
        let edit = TensorView::new(Dtype::F32, vec![1], &data).unwrap();
        let tensors = file.iter().map(|(name, view)| (name, if name == edited_name { edit.clone() } else { view }));
        safetensors::serialize_to_file(tensors, None, &edited_path).unwrap();
        import_embeddings(&edited_path, settings, 0, 1).map_err(|error| format!("{error:#}"))
    };
    (row[BIAS_LANE], row[COUNT_LANE]) = (40, 0);
    assert_eq!(import_edit("biases", 1.0, &settings).unwrap(), [row]);
    let converted = import_edit("biases", 1.0, &Settings::create_with_max_unit()).unwrap();
    assert_eq!(converted, [duet_model::convert_to_max_unit(&settings, &row)]);
    assert!(import_edit("biases", 9.0, &settings).unwrap_err().contains("biases has the value 9 in row 0"));
    assert!(import_edit("rater_counts", 1.5, &settings).unwrap_err().contains("not a non-negative integer"));
}

#[test]
fn a_new_rater_count_keeps_a_large_bias_that_the_file_lacks() {
    let (directory, settings) = (tempfile::tempdir().unwrap(), Settings::default());
    let (path, data) = (directory.path().join("e.safetensors"), 3_f32.to_le_bytes());
    let tensors = [("embeddings", vec![1, 1]), ("rater_counts", vec![1])];
    let tensors = tensors.map(|(name, shape)| (name, TensorView::new(Dtype::F32, shape, &data).unwrap()));
    safetensors::serialize_to_file(tensors, None, &path).unwrap();
    let encode_bias =
        |rater_count| 5 * Track { embedding: [0.0; _], bias: 1.0, rater_count }.encode(&settings)[BIAS_LANE];
    let mut rows = [[0; LANE_COUNT]];
    rows[0][BIAS_LANE] = encode_bias(0);
    EmbeddingFile::read(&path, 1).unwrap().write_rows(&settings, None, &mut rows).unwrap();
    assert_eq!((rows[0][COUNT_LANE], rows[0][BIAS_LANE]), (3, encode_bias(3)));
}

#[test]
fn a_value_that_exceeds_a_lane_under_noise_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let (path, settings) = (directory.path().join("e.npy"), Settings::default());
    let row = Track { embedding: [4.0; _], bias: 0.0, rater_count: 0 }.encode(&settings);
    export_embeddings(&path, &settings, None, &[row]).unwrap();
    let message = format!("{:#}", import_embeddings(&path, &create_noise_settings(64.0), 0, 1).unwrap_err());
    assert!(message.contains("the value 4 in row 0, outside the range -3.3"), "{message}");
}

/// A write in place would change the second link too, and an interrupted one would destroy the earlier export.
#[test]
fn an_export_replaces_the_earlier_file_atomically() {
    let (directory, settings) = (tempfile::tempdir().unwrap(), Settings::default());
    for name in ["e.npy", "e.safetensors"] {
        let [path, link_path] = [name, &format!("link-{name}")].map(|name| directory.path().join(name));
        std::fs::write(&path, "earlier").unwrap();
        std::fs::hard_link(&path, &link_path).unwrap();
        export_embeddings(&path, &settings, None, &create_rows(&settings)).unwrap();
        assert_eq!(std::fs::read(&link_path).unwrap(), b"earlier");
        assert_eq!(EmbeddingFile::read(&path, 5).unwrap().get_row_count(), 5);
    }
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 4);
}

#[test]
fn missing_components_and_reserved_rows_take_initial_values() {
    let rows = import_matrix(&[1, 2], &[0.5, -1.0]).unwrap();
    let mut expected = [[0; LANE_COUNT]; 3];
    generate_initial_rows(&Settings::create_with_max_unit(), 9, 0, &mut expected);
    expected[0][..2].copy_from_slice(&[4_096, -8_192]);
    assert_eq!(rows, expected);
}

#[test]
fn invalid_matrices_are_refused_with_the_cause() {
    for (shape, values, expected) in [
        (&[1, DIMENSION + 1][..], &[0.0; DIMENSION + 1][..], "1 to 64 columns"),
        (&[4, 1], &[0.0; 4], "4 rows, but catalog_rows=3"),
        (&[2], &[0.0, 0.0], "the shape is [2]"),
        (&[0, 4], &[], "the shape is [0, 4]"),
        (&[2, 1], &[0.0, f32::NAN], "NaN in row 1, which is not a finite number"),
        (&[1, 2], &[0.0, 4.5], "4.5 in row 0"),
    ] {
        let message = format!("{:#}", import_matrix(shape, values).unwrap_err());
        assert!(message.contains(expected) && message.contains("matrix.safetensors"), "{message}");
    }
}

#[test]
fn no_tensor_is_ignored_or_taken_for_another() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model.safetensors");
    for (names, expected) in
        [(&["embeddings", "bias"][..], "the tensor \"bias\" is unknown"), (&["biases"], "no tensor is named")]
    {
        let tensors = names.iter().map(|name| (*name, TensorView::new(Dtype::F32, vec![1, 1], &[0; 4]).unwrap()));
        safetensors::serialize_to_file(tensors, None, &path).unwrap();
        let message = format!("{:#}", import_embeddings(&path, &Settings::default(), 0, 1).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn files_with_16_bit_floats_import_like_float32() {
    let directory = tempfile::tempdir().unwrap();
    let import = |path: &std::path::Path| import_embeddings(path, &Settings::default(), 0, 1).unwrap();
    let import_tensor = |dtype, bytes: &[u8]| {
        let path = directory.path().join("tensor.safetensors");
        let tensors = [("embeddings", TensorView::new(dtype, vec![1, 1], bytes).unwrap())];
        safetensors::serialize_to_file(tensors, None, &path).unwrap();
        import(&path)
    };
    let expected = import_tensor(Dtype::F32, &1.5f32.to_le_bytes());
    assert_ne!(import_tensor(Dtype::F32, &1f32.to_le_bytes()), expected);
    assert_eq!(import_tensor(Dtype::F16, &[0, 0x3e]), expected);
    assert_eq!(import_tensor(Dtype::BF16, &[0xc0, 0x3f]), expected);

    let path = directory.path().join("half.npy");
    let header = b"{'descr': '<f2', 'fortran_order': False, 'shape': (1, 1)}\n";
    std::fs::write(&path, [b"\x93NUMPY\x01\0", &[header.len() as u8, 0][..], header, &[0, 0x3e]].concat()).unwrap();
    assert_eq!(import(&path), expected);
}

#[test]
fn any_rows_of_a_large_file_import_as_in_the_whole_and_in_any_numpy_layout() {
    use npyz::{DType, Order, WriterBuilder};
    const ROW_COUNT: usize = 40_000;
    let (directory, settings) = (tempfile::tempdir().unwrap(), Settings { rule: Rule::Ranking, ..Settings::default() });
    let get_value = |row: usize, column: usize| ((3 * row + column) as f32).sin() * (1 + row % 7) as f32;
    let write_matrix = |name: &str, dtype: &str, order| {
        let (path, dtype) = (directory.path().join(name), DType::new_scalar(dtype.parse().unwrap()));
        let options = npyz::WriteOptions::new().dtype(dtype).order(order).shape(&[ROW_COUNT as u64, 3]);
        let mut writer =
            options.writer(std::io::BufWriter::new(std::fs::File::create(&path).unwrap())).begin_nd().unwrap();
        let values = (0..3 * ROW_COUNT).map(|index| match order {
            Order::C => get_value(index / 3, index % 3),
            Order::Fortran => get_value(index % ROW_COUNT, index / ROW_COUNT),
        });
        writer.extend(values).unwrap();
        writer.finish().unwrap();
        path
    };
    let [path, other_path] = [write_matrix("c.npy", "<f4", Order::C), write_matrix("f.npy", ">f4", Order::Fortran)];
    let rows = import_embeddings(&path, &settings, 5, 50_000).unwrap();
    let importer = Importer::open(&other_path, &settings, 5, 50_000).unwrap();
    for range in [0..50_000, 16_000..17_000, 39_999..40_001, 45_000..46_000] {
        let expected = &rows[range.start as usize..range.end as usize];
        assert!(importer.compute_rows(range.clone()).unwrap() == expected, "range={range:?}");
    }

    let export_path = directory.path().join("e.safetensors");
    export_embeddings(&export_path, &settings, None, &rows).unwrap();
    assert!(import_embeddings(&export_path, &settings, 0, 50_000).unwrap() == rows);
    for path in [path, export_path] {
        let bytes = std::fs::read(&path).unwrap();
        std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        let message = format!("{:#}", EmbeddingFile::read(&path, 50_000).err().unwrap());
        assert!(message.ends_with(&format!("expected {}", bytes.len())), "{message}");
    }
}
