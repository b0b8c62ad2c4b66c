//! The `error-code` that a guest gives in place of a response.

use torpor_model::logs::LINE_BYTES_MAX;
use torpor_model::secret::SECRETS_BYTES_MAX;
use wasmtime_wasi_http::{p2, p3};

/// What a line of the log can show, and the rest of any secret that begins there.
const TEXT_BYTES_MAX: usize = LINE_BYTES_MAX + SECRETS_BYTES_MAX;

/// What the guest put into it is for its log alone.
#[derive(Debug, thiserror::Error)]
#[error("the guest gave an error in place of a response: {name}")]
pub(in crate::guest) struct GaveError {
    name: String,
    pub whole: String,
}

pub(in crate::guest) fn error_code(mut code: impl ErrorCode) -> wasmtime::Error {
    if let Some(text) = code.text() {
        text.truncate(text.floor_char_boundary(TEXT_BYTES_MAX));
    }
    let whole = format!("{code:?}");
    GaveError { name: whole.chars().take_while(|it| *it != '(').collect(), whole }.into()
}

pub(in crate::guest) trait ErrorCode: std::fmt::Debug {
    fn text(&mut self) -> Option<&mut String>;
}

macro_rules! error_codes {
    ($($version:ident),*) => {$(
        impl ErrorCode for $version::bindings::http::types::ErrorCode {
            fn text(&mut self) -> Option<&mut String> {
                match self {
                    Self::DnsError(it) => it.rcode.as_mut(),
                    Self::TlsAlertReceived(it) => it.alert_message.as_mut(),
                    Self::HttpRequestHeaderSize(Some(it))
                    | Self::HttpRequestTrailerSize(it)
                    | Self::HttpResponseHeaderSize(it)
                    | Self::HttpResponseTrailerSize(it) => it.field_name.as_mut(),
                    Self::HttpResponseTransferCoding(it)
                    | Self::HttpResponseContentCoding(it)
                    | Self::InternalError(it) => it.as_mut(),
                    _ => None,
                }
            }
        }
    )*};
}

error_codes!(p2, p3);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_start_of_a_long_text_is_worked_on() {
        let code = p2::bindings::http::types::ErrorCode::InternalError(Some("語".repeat(1 << 20)));
        let GaveError { name, whole } = error_code(code).downcast().unwrap();
        assert_eq!(name, "ErrorCode::InternalError");
        assert!(whole.len().abs_diff(TEXT_BYTES_MAX) < 50, "{}", whole.len());
    }
}
