//! Outbound requests, to servers that these tests start.

use std::time::Duration;

use super::{GUESTS, TRACEPARENT, deploy_both, order, result};
use crate::harness::{Ask, Cluster, OPEN_LOOPBACK, Origin, wait_until};

pub fn granting(origins: &[&Origin]) -> Cluster {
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
fn no_guest_sees_a_servers_redirect_to_an_inner_name() {
    let origin = Origin::start("http");
    let cluster = granting(&[&origin]);
    for (service, _) in GUESTS {
        let redirected_to = |target: &str| {
            let answer =
                format!("HTTP/1.1 307 Go\r\nlocation: {target}\r\ncontent-length: 0\r\n\r\n");
            result(&cluster, service, &format!("fetch {}/raw\n{answer}", origin.url))
        };
        assert!(redirected_to("/elsewhere").starts_with("307\n"));
        let refused = redirected_to("http://stores.self.torpor.internal/default/entries");
        assert!(refused.starts_with("error") && refused.contains("redirects to"), "{refused}");
    }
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

#[test]
fn the_log_tells_why_a_request_failed() {
    let [trusted, unknown, plain] = ["https", "https", "http"].map(Origin::start);
    let wrong_name = trusted.url.replace("127.0.0.1", "localhost");
    let failures = [
        (&*unknown.url, "/", "invalid peer certificate"),
        (&wrong_name, "/", "not valid for name"),
        (&plain.url, "/hang-up", "connection closed before message completed"),
    ];
    let mut cluster = Cluster::start_with(1, &OPEN_LOOPBACK);
    let urls = failures.map(|(url, ..)| url);
    deploy_both(&cluster, &format!("capabilities.allowed_outbound_hosts = {urls:?}"));
    trusted.be_trusted_by(&mut cluster);
    for (service, _) in GUESTS {
        for (url, path, cause) in failures {
            assert!(result(&cluster, service, &format!("fetch {url}{path}")).starts_with("error"));
            let start = "torpor: a request to ";
            wait_until(cause, || {
                let log = cluster.cli(&["logs", service]).ok();
                log.lines().any(|line| line.contains(start) && line.contains(cause))
            });
        }
    }
}

#[test]
fn a_server_may_have_only_tls_1_2() {
    let origin = Origin::speaking("https", &rustls::version::TLS12);
    let mut cluster = granting(&[&origin]);
    origin.be_trusted_by(&mut cluster);
    assert!(result(&cluster, "p2", &format!("fetch {}/\nold", origin.url)).ends_with("\n\nold"));
}

#[test]
fn no_tenant_resumes_anothers_tls_session() {
    let origin = Origin::start("https");
    let mut cluster = granting(&[&origin]);
    origin.be_trusted_by(&mut cluster);
    cluster.cli(&["tenant", "create", "other"]).ok();
    cluster.cli(&["deploy", "--tenant", "other"]).ok();
    for tenant in ["default", "other"] {
        let call = Ask::new(&cluster.file.nodes[0].calls, &format!("p3.{tenant}.localhost"), "/");
        assert!(call.post(format!("fetch {}/", origin.url)).send().text().starts_with("200"));
    }
    assert_eq!((origin.connections_made(), origin.sessions_resumed()), (2, 0));
}

#[test]
fn the_first_byte_timeout_lasts_until_the_body_begins() {
    let origin = Origin::start("http");
    let cluster = granting(&[&origin]);
    for (service, _) in GUESTS {
        let fetch = |rest| result(&cluster, service, &format!("fetch {}/{rest}", origin.url));
        assert_eq!(fetch("late/900000 wait=300"), "error: ErrorCode::ConnectionReadTimeout");
        assert!(fetch("late/1500 gap=1000").ends_with("\n\n!"));
    }
}

#[test]
fn a_request_needs_no_path_and_may_hold_no_password() {
    let origin = Origin::start("http");
    let cluster = granting(&[&origin]);
    for (service, _) in GUESTS {
        assert!(result(&cluster, service, &format!("fetch {}", origin.url)).starts_with("200"));
        let url = origin.url.replace("//", "//app:hunter2@");
        let denied = result(&cluster, service, &format!("fetch {url}/"));
        assert_eq!(denied, "error: ErrorCode::HttpRequestDenied");
        let log = || cluster.cli(&["logs", service]).ok();
        wait_until("the reason", || log().contains("denied: "));
        assert!(!log().contains("hunter2"));
    }
    let bodiless = format!("fetch {}/ method=GET content-length=5", origin.url);
    assert!(result(&cluster, "p2", &bodiless).starts_with("200"));
}

#[test]
fn no_request_meets_a_server_that_is_closing_its_idle_connection() {
    let origin = Origin::start("http");
    let cluster = granting(&[&origin]);
    for path in ["idle/1/told", "idle/1"] {
        for _ in 0..2 {
            let got = result(&cluster, "p2", &format!("fetch {}/{path}", origin.url));
            assert!(got.starts_with("200"), "{path}: {got}");
            std::thread::sleep(Duration::from_secs(1));
        }
    }
    assert_eq!(origin.requests().len(), 4);
    wait_until("a patient server's connection to be used after a second", || {
        let fetch = || result(&cluster, "p2", &format!("fetch {}/idle/60/told", origin.url));
        let (_, made) = (fetch(), origin.connections_made());
        std::thread::sleep(Duration::from_secs(1));
        fetch().starts_with("200") && origin.connections_made() == made
    });
}

#[test]
fn the_limits_on_an_answer_are_exact() {
    let origin = Origin::start("http");
    let cluster = granting(&[&origin]);
    let head_of = |bytes: usize| {
        let start = "HTTP/1.1 200 OK\r\ncontent-length: 0\r\nx-large: ";
        format!("{start}{}\r\n\r\n", "x".repeat(bytes - start.len() - 4))
    };
    let too_large = "error: ErrorCode::HttpResponseHeaderSectionSize(Some(65536))";
    for (service, _) in GUESTS {
        let fetch = |rest| result(&cluster, service, &format!("fetch {}/{rest}", origin.url));
        // A connection that has carried a large body reads more at once.
        for bytes in [65_537, 80_000, 1_000_000] {
            assert!(fetch(format!("raw\n{}", head_of(65_536))).starts_with("200"));
            assert!(fetch("bytes/1000000".into()).starts_with("200"));
            assert_eq!(fetch(format!("raw\n{}", head_of(bytes))), too_large);
        }
        assert_eq!(fetch("headers/1022".into()).matches("x-more").count(), 1022);
        assert_eq!(fetch("headers/1023".into()), too_large);
        let unsent = fetch("raw\nHTTP/1.1 200 OK\r\ncontent-length: 16777217\r\n\r\n".into());
        assert_eq!(unsent, "error: ErrorCode::HttpResponseBodySize(Some(16777216))");
    }
    let largest = format!("fetch {}/bytes/16777216 transmission=", origin.url);
    assert_eq!(result(&cluster, "p3", &largest), "error: (Ok(()), None)");
}

#[test]
fn an_answer_is_held_to_the_header_rules_of_a_guests() {
    let origin = Origin::start("http");
    let cluster = granting(&[&origin]);
    let hop = "connection: x-hop\r\nx-hop: 1\r\ntrailer: x\r\ntorpor-outcome: success\r\nx-kept: 1";
    let chunks = "chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n";
    for (service, _) in GUESTS {
        for (method, answer, expected) in [
            (
                "GET",
                format!("200 OK\r\n{hop}\r\ntransfer-encoding: {chunks}"),
                "200\nx-kept: 1\ncontent-length: 2\n\nhi",
            ),
            (
                "HEAD",
                "200 OK\r\ncontent-length: 99999999\r\n\r\n".into(),
                "200\ncontent-length: 99999999\n\n",
            ),
            ("GET", "304 Same\r\ncontent-length: 9\r\n\r\n".into(), "304\n\n"),
            (
                "GET",
                format!("200 OK\r\ntransfer-encoding: gzip, {chunks}"),
                "error: ErrorCode::HttpResponseTransferCoding(None)",
            ),
            ("GET", "101 Other\r\n\r\n".into(), "error: ErrorCode::HttpResponseIncomplete"),
        ] {
            let command = format!("fetch {}/raw method={method}\nHTTP/1.1 {answer}", origin.url);
            assert_eq!(result(&cluster, service, &command), expected);
        }
    }
}

#[test]
fn a_transmission_fails_exactly_when_nothing_was_sent() {
    let (origin, untrusted, other) = ["http", "https", "http"].map(Origin::start).into();
    // It is bound and does not listen, so the port stays ours and refuses.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let closed = format!("http://{}", closed.local_addr().unwrap());
    let cluster = Cluster::start_with(1, &OPEN_LOOPBACK);
    let urls = [&origin.url, &untrusted.url, &closed];
    deploy_both(&cluster, &format!("capabilities.allowed_outbound_hosts = {urls:?}"));
    let ends =
        |url: &str, path| result(&cluster, "p3", &format!("fetch {url}/{path} transmission=\nhi"));
    for (url, error) in [
        (&closed, "ConnectionRefused"),
        (&untrusted.url, "TlsCertificateError"),
        (&other.url, "HttpRequestDenied"),
    ] {
        let error = format!("ErrorCode::{error}");
        assert_eq!(ends(url, ""), format!("error: (Err({error}), Some({error}))"));
    }
    assert_eq!(ends(&origin.url, ""), "error: (Ok(()), None)");
    let hung_up = "error: (Ok(()), Some(ErrorCode::HttpResponseIncomplete))";
    assert_eq!(ends(&origin.url, "hang-up"), hung_up);
    let dropped = result(&cluster, "p3", &format!("fetch {}/ transmission=drop\nhi", origin.url));
    assert!(dropped.starts_with("error: Err(ErrorCode::InternalError("), "{dropped}");
}
