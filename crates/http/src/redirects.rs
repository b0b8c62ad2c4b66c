//! Keeps an outside server from sending a guest's client to the guest's own stores, jobs, channels and services.
//!
//! Clients disagree on where a URL's host begins and ends, and on what its bytes mean. So the name must not
//! stand anywhere that one of them could take for the host.

use http::header::LOCATION;
use http::{HeaderMap, HeaderName, StatusCode};
use percent_encoding::percent_decode;
use torpor_model::grants::SERVICE_DOMAIN;

/// Python's `urllib` follows it if there is no `Location`.
const URI: HeaderName = HeaderName::from_static("uri");

pub fn leads_inside(status: StatusCode, fields: &HeaderMap) -> bool {
    let targets = [LOCATION, URI].into_iter().flat_map(|name| fields.get_all(name));
    status.is_redirection() && targets.into_iter().any(|it| names_inside(it.as_bytes()))
}

fn names_inside(target: &[u8]) -> bool {
    let target = Vec::from_iter(target.iter().copied().filter(|it| *it > b' '));
    let before_query = target.split(|it| b"?#".contains(it)).next().unwrap_or_default();
    let parts = before_query.split(|it| *it == b'/').filter(|it| it.iter().any(|it| *it != b'\\'));
    // The scheme, if it has one, and the host.
    parts.take(2).any(|part| {
        let bytes = Vec::from_iter(percent_decode(part));
        let latin = String::from_iter(bytes.iter().copied().map(char::from));
        let mut readings = [String::from_utf8_lossy(&bytes).into_owned(), latin].into_iter();
        readings.any(|it| mapped(&it).contains(SERVICE_DOMAIN))
    })
}

/// As a host name is, where `Ⓣ` stands for `t`. Each sign is mapped alone, so that no long label is decoded.
fn mapped(text: &str) -> String {
    let map = |sign: char| match sign.is_ascii() {
        true => sign.to_ascii_lowercase().into(),
        false => idna::domain_to_unicode(sign.encode_utf8(&mut [0; 4])).0,
    };
    text.chars().map(map).collect()
}

#[cfg(test)]
mod tests {
    use http::HeaderValue;

    use super::*;

    fn is_refused(name: HeaderName, target: &[u8]) -> bool {
        let fields = HeaderMap::from_iter([(name, HeaderValue::from_bytes(target).unwrap())]);
        assert!(!leads_inside(StatusCode::CREATED, &fields));
        leads_inside(StatusCode::FOUND, &fields)
    }

    #[test]
    fn no_spelling_of_an_inner_name_passes() {
        for target in [
            "http://stores.self.torpor.internal/default/entries",
            "//billing.TORPOR.internal.:80",
            "https:billing.torpor.internal",
            "/\\/\\/billing.torpor.internal",
            "http://example.com\\@billing.torpor.internal/",
            "http:/\t/billing.tor\tpor%2Einternal/",
            "http://billing。ｔorpor.inter\u{ad}nal/",
        ] {
            assert!([LOCATION, URI].map(|it| is_refused(it, target.as_bytes())) == [true; 2]);
        }
        assert!(is_refused(LOCATION, b"http://billing.torp\xbar.internal/"));
        for target in [
            "/login?next=http://billing.torpor.internal/",
            "https://example.com/billing.torpor.internal",
            "https://é.example/#a.torpor.internal",
        ] {
            assert!(!is_refused(LOCATION, target.as_bytes()), "{target}");
        }
    }
}
