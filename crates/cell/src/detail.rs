//! Turns errors that may quote a tenant's bytes into one short line of plain text.

const CHARS_MAX: usize = 400;

pub(crate) fn plain(error: impl std::fmt::Display) -> String {
    let mut line = String::new();
    for (index, char) in format!("{error:#}").chars().enumerate() {
        match char {
            _ if index == CHARS_MAX => return line + "...",
            '"' | '\'' => line.push(char),
            _ => line.extend(char.escape_debug()),
        }
    }
    line
}

#[cfg(test)]
mod tests {
    use wasmtime::format_err;

    use super::*;

    #[test]
    fn a_detail_is_one_bounded_line() {
        assert_eq!(plain(format_err!("\"é\"\n\x1b[2J")), r#""é"\n\u{1b}[2J"#);
        assert_eq!(plain(format_err!("{}", "x".repeat(9999))).len(), CHARS_MAX + 3);
    }
}
