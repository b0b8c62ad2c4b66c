//! Which service a request is for, on what terms, and what its guest gets to see of it.

use bytes::Bytes;
use http::request::Parts;
use http::uri::PathAndQuery;
use http::{HeaderName, Method, Version};
use torpor_model::call::{Call, Kind, Request, header};
use torpor_model::domain::without_port;
use torpor_model::stream::Streams;
use torpor_model::{Name, Problem, ServiceId};

use crate::edge::{Client, headers, invalid};

/// A client that has guessed this address says which cluster it expects here.
pub(super) fn check_cluster(head: &Parts, cluster: &Name) -> Result<(), Problem> {
    const CLUSTER: HeaderName = HeaderName::from_static(header::CLUSTER);
    match head.headers.get(CLUSTER) {
        Some(meant) if meant != cluster.as_str() => Err(invalid(
            "this call is for another cluster: is only the control port forwarded to that one?",
        )),
        _ => Ok(()),
    }
}

/// All of a call but its request: enough to refuse it.
pub(super) fn address(head: &Parts, service: ServiceId) -> Result<Call, Problem> {
    if head.method == Method::CONNECT || !head.uri.path().starts_with('/') {
        return Err(invalid("a call needs a path, and cannot be a CONNECT"));
    }
    let (key, timeout) = (headers::key(&head.headers)?, headers::timeout(&head.headers)?);
    Ok(Call { key, timeout, ..Call::new(Kind::Client, service, Request::default()) })
}

pub(super) fn service(authority: &str, domain: &str) -> Result<ServiceId, Problem> {
    ServiceId::from_host(without_port(authority), domain).map_err(invalid)
}

/// It still lacks its body. A stream of unknown length has no `body_bytes`.
pub(super) fn request(
    head: &Parts,
    body_bytes: usize,
    client: &Client,
) -> Result<Request, Problem> {
    let (mut headers, scheme) = client.introduce(&head.headers, body_bytes);
    headers::pass_delay(&head.headers, &mut headers);
    Ok(Request {
        method: head.method.as_str().into(),
        scheme,
        authority: headers::authority(head)?.into(),
        target: match head.uri.path_and_query().map(PathAndQuery::as_str) {
            Some(target) if target.starts_with('/') => target.into(),
            // An absolute URI may have no path.
            query => ["/", query.unwrap_or_default()].into_iter().collect(),
        },
        headers,
        body: Bytes::new(),
        // Without chunks, a client could not tell a broken stream from a complete one.
        streams: if head.version < Version::HTTP_11 {
            Streams::Announced
        } else {
            Streams::Response
        },
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use torpor_model::Code;
    use torpor_model::limits::TIMEOUT_MAX;

    use super::*;

    const HOST: (&str, &str) = ("host", "hello.acme.localhost");

    fn parsed(version: Version, uri: &str, headers: &[(&str, &str)]) -> Result<Call, Problem> {
        let request = http::Request::builder().version(version).uri(uri);
        let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
        let head = request.body(()).unwrap().into_parts().0;
        let call = address(&head, service(headers::authority(&head)?, "localhost")?)?;
        Ok(Call { request: super::request(&head, 0, &Client::default())?, ..call })
    }

    fn with(headers: &[(&str, &str)]) -> Result<Call, Problem> {
        parsed(Version::HTTP_11, "/", headers)
    }

    #[test]
    fn a_host_is_found_in_every_form() {
        for call in [
            with(&[("host", "Hello.ACME.LocalHost.:3000")]),
            parsed(Version::HTTP_2, "http://hello.acme.localhost:80/", &[]),
            parsed(Version::HTTP_2, "http://hello.acme.localhost/", &[HOST]),
            parsed(Version::HTTP_11, "http://hello.acme.localhost", &[("host", "proxy")]),
        ] {
            let call = call.unwrap();
            assert_eq!((&*call.service.to_string(), &*call.request.target), ("acme/hello", "/"));
        }
    }

    #[test]
    fn a_target_starts_with_a_slash() {
        for (uri, target) in [("/a?b", "/a?b"), ("/?", "/?"), ("http://a.b.localhost?c", "/?c")] {
            assert_eq!(parsed(Version::HTTP_11, uri, &[HOST]).unwrap().request.target, target);
        }
    }

    #[test]
    fn a_malformed_call_is_told_its_fault() {
        for (call, cause) in [
            (with(&[]), "host is missing"),
            (with(&[HOST, HOST]), "only once"),
            (with(&[("host", "127.0.0.1:3000")]), "is not of the form"),
            (with(&[("host", "hello.acme.localhost:x")]), "is not of the form"),
            (with(&[("host", "user@hello.acme.localhost")]), "only letters"),
            (parsed(Version::HTTP_2, "http://a.b.localhost/", &[HOST]), "differs from :authority"),
            (parsed(Version::HTTP_11, "*", &[HOST]), "needs a path"),
            (with(&[HOST, ("idempotency-key", "")]), "bad Idempotency-Key"),
        ] {
            let problem = call.unwrap_err();
            assert_eq!(problem.code, Code::InvalidRequest);
            assert!(problem.detail.contains(cause), "{problem}");
        }
    }

    #[test]
    fn a_timeout_is_a_positive_integer() {
        let timeout = |text| with(&[HOST, ("torpor-timeout-ms", text)]).map(|call| call.timeout);
        assert_eq!(timeout("250"), Ok(Some(Duration::from_millis(250))));
        assert_eq!(timeout("99999999999999999999999"), Ok(Some(TIMEOUT_MAX.0)));
        for bad in ["", "0", "-1", "+1", "1.5", "1s"] {
            assert!(timeout(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_guest_gets_only_end_to_end_headers() {
        let call = with(&[
            HOST,
            ("connection", "keep-alive, X-Hop"),
            ("x-hop", "1"),
            ("te", "trailers"),
            ("torpor-outcome", "success"),
            ("torpor_caller", "billing"),
            ("torpor.caller", "billing"),
            ("cookie", "a=1"),
            ("accept", "*/*"),
            ("cookie", "b=2"),
        ]);
        let expected = [("cookie", "a=1; b=2"), ("accept", "*/*")].into();
        let mut headers = call.unwrap().request.headers;
        headers.retain(|name| !name.starts_with("x-forwarded-"));
        assert_eq!(headers, expected);
    }
}
