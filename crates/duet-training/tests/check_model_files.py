"""Checks Duet's model files against NumPy and safetensors. Run from the repository's root with `duet` on PATH."""

import pathlib
import re
import subprocess
import tempfile

import numpy
import safetensors.numpy

SAMPLE_CONFIG = pathlib.Path("docs/samples/minimal.toml").read_text()


def run_duet(directory, arguments):
    return subprocess.run(["duet", *arguments.split()], cwd=directory, check=True, stdout=subprocess.PIPE).stdout


def check_export(directory):
    """The exported floats follow from the rows by the documented formulas."""
    lines = (f"u{user},t{user * step % 30},{1 + (user + step) % 5}\n" for user in range(50) for step in range(10))
    (directory / "ratings.csv").write_text("".join(lines))
    run_duet(directory, "train ratings.csv --objective rating --plaintext --output-dir .")
    run_duet(directory, "model export embeddings.npy --rows model.npy")

    rows = numpy.load(directory / "model.npy")
    tensors = safetensors.numpy.load_file(directory / "embeddings.safetensors")
    counts = rows[:, 65]
    assert rows.dtype == "<i4" and rows.shape == (30, 68) and counts.min() > 0
    numpy.testing.assert_array_equal(tensors["rater_counts"], counts)
    numpy.testing.assert_array_equal(tensors["rows"] * ([8] * 65 + [1] * 3), rows)  # The run's unit is 8.
    numpy.testing.assert_allclose(tensors["biases"], rows[:, 64] / (64 * (counts + 5)), rtol=1e-6)
    numpy.testing.assert_allclose(tensors["embeddings"], rows[:, :64] / (64 * (counts[:, None] + 128)), rtol=1e-6)
    numpy.testing.assert_array_equal(numpy.load(directory / "embeddings.npy"), tensors["embeddings"], strict=True)

    run_duet(directory, "train ratings.csv --objective ranking --plaintext --output-dir .")
    tensors = safetensors.numpy.load_file(directory / "embeddings.safetensors")
    rows = tensors["rows"].astype(float)
    sums, counts, energies = rows[:, :64], rows[:, 65], numpy.square(rows[:, :64]).sum(1)
    reliabilities = numpy.maximum(1 - 64 * (rows[:, 66] + 1) / energies, 0.05)
    scales = (counts + 1) ** 0.25 * numpy.sqrt(reliabilities / energies)
    numpy.testing.assert_allclose(tensors["embeddings"], sums * scales[:, None], rtol=1e-6)
    numpy.testing.assert_allclose(tensors["biases"], rows[:, 64] / (8 * (counts + 10)), rtol=1e-6)


def check_import(directory):
    """Every layout of one matrix gives the same model hash, and another matrix gives another."""
    issuer_key = run_duet(directory, "token generate-key --key issuer.key").decode().strip()
    config = re.sub(r"catalog_rows = \S+", "catalog_rows = 100", SAMPLE_CONFIG)
    (directory / "duet.toml").write_text(re.sub(r"REPLACE_\w+", issuer_key, config))
    matrix = numpy.random.default_rng(1).uniform(-1, 1, (70, 48)).astype("<f4")
    layouts = {"c": matrix, "fortran": numpy.asfortranarray(matrix), "double": matrix.astype(">f8"), "other": -matrix}
    for name, array in layouts.items():
        numpy.save(directory / name, array)
    safetensors.numpy.save_file({"weight": matrix}, directory / "c.safetensors")

    expected = run_duet(directory, "model import c.npy")
    for name in ["fortran.npy", "double.npy", "c.safetensors"]:
        assert run_duet(directory, f"model import {name}") == expected, name
    assert run_duet(directory, "model import other.npy") != expected


with tempfile.TemporaryDirectory() as temporary_directory:
    check_export(pathlib.Path(temporary_directory))
    check_import(pathlib.Path(temporary_directory))
print("The model files agree with NumPy and safetensors.")
