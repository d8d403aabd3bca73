//! Turns the bytes of a file into text, or names the format that they have instead.

use super::error::ParseError;

const DECOMPRESS: &str = "decompress it first";
const CONVERT: &str = "save it as CSV first";
/// The leading bytes of formats that ratings are published in, the format's name, and the remedy.
const SIGNATURES: [(&[u8], &str, &str); 7] = [
    (b"\xfd7zXZ\0", "compressed with xz", DECOMPRESS),
    (b"\x28\xb5\x2f\xfd", "compressed with Zstandard", DECOMPRESS),
    (b"BZh91AY&SY", "compressed with bzip2", DECOMPRESS),
    (b"PK\x03\x04", "a ZIP archive or a workbook", "extract it, or save the sheet as CSV"),
    (b"\xd0\xcf\x11\xe0", "an Excel workbook", CONVERT),
    (b"SQLite format 3\0", "an SQLite database", CONVERT),
    (b"\x93NUMPY", "a NumPy array", CONVERT),
];

/// Returns the text with `\n` as its line ending.
pub(super) fn decode_text(bytes: Vec<u8>) -> Result<String, ParseError> {
    let refuse_format = |format: &str, remedy: &str| Err(ParseError::File(format!("is {format}; {remedy}")));
    if let Some((_, format, remedy)) = SIGNATURES.iter().find(|(signature, ..)| bytes.starts_with(signature)) {
        return refuse_format(format, remedy);
    }
    // A byte-order mark selects UTF-8 or UTF-16. Other bytes map to characters one to one, so
    // identifiers in a legacy encoding stay distinct.
    let encoding = if str::from_utf8(&bytes).is_ok() { encoding_rs::UTF_8 } else { encoding_rs::WINDOWS_1252 };
    let (text, encoding, has_errors) = encoding.decode(&bytes);
    if encoding == encoding_rs::WINDOWS_1252 && !bytes.contains(&0) {
        check_single_encoding(&bytes)?;
    }
    // Each of several concatenated files can start with a byte-order mark.
    let text = text.replace("\r\n", "\n").replace('\r', "\n").replace("\n\u{feff}", "\n");
    let refuse_character =
        |offset: usize, reason| Err(ParseError::Line(text[..offset].matches('\n').count() + 1, reason));
    if let Some(offset) = text.find('\0') {
        let reason = "a NUL byte shows that the file is binary, or UTF-16 without a byte-order mark; save it as UTF-8";
        return refuse_character(offset, reason.into());
    }
    if has_errors && let Some(offset) = text.find(char::REPLACEMENT_CHARACTER) {
        return refuse_character(offset, format!("the text is not valid {}", encoding.name()));
    }
    let start: String = text.chars().filter(|character| !character.is_whitespace()).take(2).collect();
    if ["{\"", "{'", "[{", "[[", "[\""].contains(&&*start) {
        return refuse_format("JSON, not a table of delimited text", CONVERT);
    }
    Ok(text)
}

/// Refuses a file of which some lines are UTF-8 and others are not. Either decoding would give one ID two spellings.
fn check_single_encoding(bytes: &[u8]) -> Result<(), ParseError> {
    let line_ending = if bytes.contains(&b'\n') { b'\n' } else { b'\r' };
    let find_line = |is_utf8: bool| {
        let mut lines = bytes.split(|&byte| byte == line_ending);
        lines.position(|line| !line.is_ascii() && str::from_utf8(line).is_ok() == is_utf8).map(|index| index + 1)
    };
    let Some((utf8_line, other_line)) = find_line(true).zip(find_line(false)) else { return Ok(()) };
    let reason = format!("the text is not valid UTF-8, but that of line {utf8_line} is; save all lines as UTF-8");
    Err(ParseError::Line(other_line, reason))
}
