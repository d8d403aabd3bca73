//! Unpacks gzip and Parquet files into the bytes of delimited text.

use std::io::Read;

use bytes::Bytes;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;

use super::error::ParseError;
use super::options::{ReadOptions, Separator};

const GZIP_SIGNATURE: &[u8] = b"\x1f\x8b";
/// The fifth byte starts the header of a page, or the metadata of a file without rows.
const PARQUET_SIGNATURE: &[u8] = b"PAR1\x15";
/// Starts the name of the column in which pandas stores an unnamed index.
const PANDAS_INDEX_PREFIX: &str = "__index_level_";
/// From this magnitude on, several integers convert to one float64, as pandas does to a column with a missing value.
const MIN_INEXACT_FLOAT64: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// Returns the table in `bytes`, and `options` with what the file's format settles.
pub(super) fn unpack_table(mut bytes: Vec<u8>, options: ReadOptions) -> Result<(Vec<u8>, ReadOptions), ParseError> {
    if bytes.starts_with(GZIP_SIGNATURE) {
        let compressed_bytes = std::mem::take(&mut bytes);
        let result = flate2::read::MultiGzDecoder::new(&compressed_bytes[..]).read_to_end(&mut bytes);
        result.map_err(|error| ParseError::File(format!("is a damaged gzip file: {error}")))?;
    }
    if !bytes.starts_with(PARQUET_SIGNATURE) {
        return Ok((bytes, options));
    }
    let csv_bytes = convert_parquet(bytes.into())
        .map_err(|error| ParseError::File(format!("is a Parquet file that cannot be read: {error}")))?;
    let (separator, has_header, has_quoting, has_comments) =
        (Some(Separator(b',')), Some(true), Some(true), Some(false));
    let decimal_separator = Some(super::DecimalSeparator::Point);
    Ok((csv_bytes, ReadOptions { separator, has_header, has_quoting, has_comments, decimal_separator, ..options }))
}

/// Returns CSV whose header has the names of the columns, so that the same rules select them in every format.
fn convert_parquet(bytes: Bytes) -> anyhow::Result<Vec<u8>> {
    let reader = SerializedFileReader::new(bytes)?;
    let mut writer = csv::WriterBuilder::new().quote_style(csv::QuoteStyle::Always).from_writer(Vec::new());
    let is_data = |name: &str| !name.starts_with(PANDAS_INDEX_PREFIX);
    let columns = reader.metadata().file_metadata().schema().get_fields();
    writer.write_record(columns.iter().map(|column| column.name()).filter(|name| is_data(name)))?;
    for row in reader.get_row_iter(None)? {
        let fields = row?.into_columns().into_iter().filter(|(name, _)| is_data(name));
        writer.write_record(fields.map(|(_, field)| format_field(field)))?;
    }
    Ok(writer.into_inner()?)
}

fn format_field(field: Field) -> String {
    match field {
        Field::Null => String::new(),
        Field::Str(text) => text,
        // In a spreadsheet's notation, so that it is refused as a rounded ID.
        Field::Double(value) if value.abs() >= MIN_INEXACT_FLOAT64 => format!("{value:E}").replace('E', "E+"),
        // Unlike the library's format, these have no exponent, and print a whole number like an integer.
        Field::Float(value) => value.to_string(),
        Field::Double(value) => value.to_string(),
        other => other.to_string(),
    }
}
