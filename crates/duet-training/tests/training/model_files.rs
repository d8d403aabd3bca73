use duet_model::{DIMENSION, LANE_COUNT, Row, Settings, Track, generate_initial_rows};
use duet_training::model_file::{export_embeddings, import_embeddings, read_rows, write_rows};
use safetensors::tensor::{Dtype, TensorView};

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

    export_embeddings(&safetensors_path, &settings, &rows).unwrap();
    assert_eq!(import_embeddings(&safetensors_path, &settings, 0, 5).unwrap(), rows);

    export_embeddings(&npy_path, &settings, &rows).unwrap();
    for (imported, original) in import_embeddings(&npy_path, &settings, 0, 5).unwrap().iter().zip(&rows) {
        let [imported, original] = [imported, original].map(|row| Track::decode(&settings, row).embedding);
        assert!(imported.iter().zip(original).all(|(left, right)| (left - right).abs() < 1e-4));
    }
    assert!(format!("{:#}", read_rows(&npy_path).unwrap_err()).contains("68 columns"));
    assert!(format!("{:#}", import_embeddings(&rows_path, &settings, 0, 5).unwrap_err()).contains("float32"));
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
fn a_float16_array_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("half.npy");
    let header = b"{'descr': '<f2', 'fortran_order': False, 'shape': (1, 1)}\n";
    std::fs::write(&path, [b"\x93NUMPY\x01\0", &[header.len() as u8, 0][..], header, &[0; 2]].concat()).unwrap();
    let message = format!("{:#}", import_embeddings(&path, &Settings::default(), 0, 1).unwrap_err());
    assert!(message.contains("float16; convert it to float32"), "{message}");
}
