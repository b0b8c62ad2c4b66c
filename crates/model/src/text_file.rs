//! The text of a file that people edit or copy. Editors put a byte order mark before it, or save UTF-16.

use crate::Invalid;

const MARK: char = '\u{feff}';

/// For a format that can hold any text, such as TOML or JSON.
pub fn decode(bytes: &[u8]) -> Result<&str, Invalid> {
    refuse_wide(bytes)?;
    let text = str::from_utf8(bytes).map_err(|error| {
        let line = bytes[..error.valid_up_to()].split(|byte| *byte == b'\n').count();
        Invalid(format!("line {line} is not UTF-8: save the file as UTF-8"))
    })?;
    Ok(text.trim_start_matches(MARK))
}

/// For keys, certificates and tokens, of which only the ASCII counts. Files that were joined have a mark
/// in the middle too, and PEM may have remarks in any encoding.
pub fn decode_ascii(bytes: &[u8]) -> Result<String, Invalid> {
    refuse_wide(bytes)?;
    Ok(String::from_utf8_lossy(bytes).replace(MARK, ""))
}

/// UTF-16 has a NUL beside each ASCII character, and may have a mark of two bytes before the first.
fn refuse_wide(bytes: &[u8]) -> Result<(), Invalid> {
    match bytes.iter().take(4).any(|byte| *byte == 0) {
        true => Err(Invalid("this is UTF-16 or binary data: save the file as UTF-8".into())),
        false => Ok(()),
    }
}
