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

/// For PEM, whose readers pass over a block that does not begin its line, or that has a label they do not know.
pub fn decode_pem(bytes: &[u8]) -> Result<String, Invalid> {
    const BEGIN: &str = "-----BEGIN ";
    let text = decode_ascii(bytes)?.replace(&format!("-----{BEGIN}"), &format!("-----\n{BEGIN}"));
    let lines = || text.lines().map(str::trim);
    let mut labels =
        lines().filter_map(|it| it.strip_prefix(BEGIN)?.split("-----").next()).peekable();
    let cause = if labels.peek().is_none() {
        "it holds no certificate in PEM, which has a line BEGIN CERTIFICATE"
    } else if labels.any(|it| it.ends_with(" CERTIFICATE") || it == "PKCS7") {
        "it has a block that is no plain CERTIFICATE: convert that"
    } else {
        return Ok(lines().flat_map(|line| [line, "\n"]).collect());
    };
    Err(Invalid(cause.into()))
}

/// UTF-16 has a NUL beside each ASCII character, and may have a mark of two bytes before the first.
fn refuse_wide(bytes: &[u8]) -> Result<(), Invalid> {
    match bytes.iter().take(4).any(|byte| *byte == 0) {
        true => Err(Invalid("this is UTF-16 or binary data: save the file as UTF-8".into())),
        false => Ok(()),
    }
}
