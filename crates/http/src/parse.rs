//! The bodies and queries of requests to Torpor itself. A body is JSON whatever its content type.

use std::borrow::Cow;

use serde::de::DeserializeOwned;
use torpor_model::Problem;
use torpor_model::limits::PAGE_ITEMS_MAX;

use crate::{headers, invalid};

pub const PAGE_ITEMS_DEFAULT: usize = 100;
/// Over ten times what the largest batch or job has.
const VALUES_MAX: usize = 16_384;

fn without_bom(body: &[u8]) -> &[u8] {
    body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii_end()
}

pub fn object<T: DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    let body = without_bom(body);
    // Serde would also fill a struct from an array.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(invalid("the body must be a JSON object, in UTF-8"));
    }
    serde_json::from_slice(body).map_err(|error| invalid(format!("bad JSON body: {error}")))
}

/// For a body that may have megabytes of text. As a value takes up to sixty times its bytes once it is parsed, such a
/// body may have only few.
pub fn with_few_values(body: &[u8]) -> Result<&[u8], Problem> {
    let (mut values, mut is_text, mut bytes) = (0, false, body.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_text = !is_text,
            b'\\' => _ = bytes.next(),
            b'[' | b'{' | b',' if !is_text => values += 1,
            _ => {}
        }
    }
    if values > VALUES_MAX {
        return Err(invalid(format!(
            "the body has {values} JSON values, over the limit of {VALUES_MAX}"
        )));
    }
    Ok(body)
}

/// An object that may be left out.
pub fn settings<T: DeserializeOwned + Default>(body: &[u8]) -> Result<T, Problem> {
    if without_bom(body).is_empty() { Ok(T::default()) } else { object(body) }
}

/// The cursor and the size of a page, once its list has taken its own parameters out.
pub fn page_among<'a, T>(
    parameters: impl IntoIterator<Item = (Cow<'a, str>, Cow<'a, str>)>,
    cursor: impl Fn(&str) -> Option<T>,
) -> Result<(Option<T>, usize), Problem> {
    let (mut after, mut limit) = (None, PAGE_ITEMS_DEFAULT);
    for (name, value) in parameters {
        match (&*name, headers::whole_number(&value)) {
            ("after", _) if value.is_empty() => after = None,
            ("after", _) => {
                let bad = || invalid("\"after\" must be the \"next\" of an earlier page");
                after = Some(cursor(&value).ok_or_else(bad)?);
            }
            ("limit", Some(items @ 1..)) => limit = items.min(PAGE_ITEMS_MAX as u64) as usize,
            ("limit", _) => return Err(invalid("\"limit\" must be a positive integer")),
            _ => return Err(invalid("a list takes only the parameters \"after\" and \"limit\"")),
        }
    }
    Ok((after, limit))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_count_and_signs_in_a_text_do_not() {
        let text = serde_json::json!({"a": "\\", "b": "\"[{,".repeat(2 * VALUES_MAX)}).to_string();
        assert!(with_few_values(text.as_bytes()).is_ok());
        let list = serde_json::json!({"a": "\\", "b": vec![0; VALUES_MAX]}).to_string();
        assert!(with_few_values(list.as_bytes()).is_err());
    }
}
