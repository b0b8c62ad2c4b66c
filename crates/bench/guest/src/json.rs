//! Walks a JSON text, without a library: the template is the least that a service can weigh.

/// Passes over one value, and returns what follows it.
pub fn value(text: &[u8]) -> Option<&[u8]> {
    match text.trim_ascii_start() {
        [b'{', rest @ ..] => sequence(rest, b'}', member),
        [b'[', rest @ ..] => sequence(rest, b']', value),
        [b'"', rest @ ..] => string(rest),
        scalar => {
            let inside = |byte: &&u8| byte.is_ascii_alphanumeric() || b"+-.".contains(byte);
            let length = scalar.iter().take_while(inside).count();
            scalar.get(length..).filter(|_| length > 0)
        }
    }
}

fn member(text: &[u8]) -> Option<&[u8]> {
    let rest = string(text.trim_ascii_start().strip_prefix(b"\"")?)?;
    value(rest.trim_ascii_start().strip_prefix(b":")?)
}

fn sequence(mut text: &[u8], close: u8, item: fn(&[u8]) -> Option<&[u8]>) -> Option<&[u8]> {
    if let Some(rest) = text.trim_ascii_start().strip_prefix(&[close]) {
        return Some(rest);
    }
    loop {
        match item(text)?.trim_ascii_start() {
            [b',', rest @ ..] => text = rest,
            rest => return rest.strip_prefix(&[close]),
        }
    }
}

fn string(mut text: &[u8]) -> Option<&[u8]> {
    loop {
        text = match text {
            [b'"', rest @ ..] => return Some(rest),
            [b'\\', _, rest @ ..] | [_, rest @ ..] => rest,
            [] => return None,
        };
    }
}
