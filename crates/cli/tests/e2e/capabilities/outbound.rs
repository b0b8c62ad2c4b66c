//! Outbound requests, to servers that these tests start.

use super::{GUESTS, TRACEPARENT, deploy_both, order, result};
use crate::harness::{Cluster, OPEN_LOOPBACK, Origin, wait_until};

fn granting(origins: &[&Origin]) -> Cluster {
    let cluster = Cluster::start_with(1, &OPEN_LOOPBACK);
    let urls: Vec<_> = origins.iter().map(|origin| &origin.url).collect();
    deploy_both(&cluster, &format!("capabilities.allowed_outbound_hosts = {urls:?}"));
    cluster
}

#[test]
fn a_request_reaches_its_granted_origin_and_no_other() {
    let (granted, other) = (Origin::start("http"), Origin::start("http"));
    let cluster = granting(&[&granted]);
    let body = "x".repeat(3 << 20);
    for (service, _) in GUESTS {
        let command = format!("fetch {}/a?b x-mine=1 torpor-caller=me\n{body}", granted.url);
        let answer = order(&cluster, service, &command).header("traceparent", TRACEPARENT).send();
        assert!(answer.text().starts_with("200\nx-origin: yes\n"), "{answer:?}");
        assert!(answer.text().ends_with(&format!("\n\n{body}")));
        let seen = granted.requests().pop().unwrap();
        let head: Vec<_> = seen.lines().take_while(|line| !line.is_empty()).collect();
        let host = granted.url.replace("http://", "host: ");
        let (length, trace) = ("content-length: 3145728", format!("traceparent: {TRACEPARENT}"));
        assert_eq!(head, ["POST /a?b HTTP/1.1", &host, length, "x-mine: 1", &trace]);

        let many = result(&cluster, service, &format!("fetch {}/headers/200", granted.url));
        assert_eq!(many.matches("x-more: 1").count(), 200, "{many}");

        let denied = result(&cluster, service, &format!("fetch {}/", other.url));
        assert_eq!(denied, "error: ErrorCode::HttpRequestDenied");
        let reason = format!("denied: \"{}\" is not in the service's allowed_outbound", other.url);
        wait_until("the reason", || cluster.cli(&["logs", service]).ok().contains(&reason));
    }
    assert_eq!(other.connections_made(), 0);
}

#[test]
fn connections_are_reused_and_none_outlasts_its_use() {
    let origin = Origin::start("http");
    let cluster = granting(&[&origin]);
    assert!(result(&cluster, "p2", &format!("times 50\nfetch {}/", origin.url)).starts_with("200"));
    assert_eq!(origin.requests().len(), 50);
    assert!(origin.connections_made() < 25, "{}", origin.connections_made());
    let silent = order(&cluster, "p2", &format!("fetch {}/silent", origin.url));
    silent.header("torpor-timeout-ms", "500").send().problem(504, "deadline_exceeded");
    wait_until("the connections to close", || !origin.has_open_connections());
}

#[test]
fn a_server_that_misbehaves_gives_the_guest_an_error() {
    let origin = Origin::start("http");
    let cluster = granting(&[&origin]);
    for (service, _) in GUESTS {
        for (path, error) in [
            ("silent wait=50", "ConnectionReadTimeout"),
            ("hang-up", "HttpResponseIncomplete"),
            ("bytes/16777217", "HttpResponseBodySize(Some(16777216))"),
        ] {
            let got = result(&cluster, service, &format!("fetch {}/{path}", origin.url));
            assert_eq!(got, format!("error: ErrorCode::{error}"));
        }
    }
    let hung_up = origin.requests().into_iter().filter(|it| it.contains("/hang-up"));
    assert_eq!(hung_up.count(), GUESTS.len(), "a request was sent again");
}

#[test]
fn https_needs_a_certificate_that_the_node_trusts() {
    let (trusted, unknown) = (Origin::start("https"), Origin::start("https"));
    let mut cluster = granting(&[&trusted, &unknown]);
    trusted.be_trusted_by(&mut cluster);
    for (service, _) in GUESTS {
        let fetch = |url| result(&cluster, service, &format!("fetch {url}/\nprivate"));
        assert!(fetch(&trusted.url).ends_with("\n\nprivate"));
        assert_eq!(fetch(&unknown.url), "error: ErrorCode::TlsCertificateError");
    }
    assert_eq!(unknown.requests(), [""; 0]);
}
