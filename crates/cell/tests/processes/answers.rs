//! What guests are given, and what comes back from them.

use std::io::ErrorKind;
use std::net::TcpListener;

use torpor_model::Code;
use torpor_model::limits::BODY_BYTES_MAX;

use crate::fixture::*;

async fn greets(component: &[u8]) {
    let mut node = Node::start(&[component]).await;
    assert_eq!(text(node.call(get(component, "/")).await), "Hello from Torpor!\n");
    let mut call = get(component, "/");
    call.variables.insert("greeting".into(), "¡hola!".into());
    assert_eq!(text(node.call(call).await), "¡hola!\n");
}

#[tokio::test]
async fn the_rust_examples_greet() {
    greets(HELLO).await;
    greets(HELLO_P3).await;
}

#[tokio::test]
async fn the_guest_sees_the_request_and_one_host_name() {
    let mut node = Node::start(&[PROBE]).await;
    let mut call = get(PROBE, "/echo/a%20b?q=1");
    call.request.method = "PURGE".into();
    call.request.headers = [("x-a", "1"), ("x-a", "é")].into();
    call.request.body = "body".into();
    let expected = "PURGE http://s.t.localhost/echo/a%20b?q=1\nx-a: 1\nx-a: é\n\nbody";
    assert_eq!(text(node.call(call).await), expected);

    assert_failed(node.call(get(PROBE, "/a b")).await, Code::InvalidRequest, "uri");
}

#[tokio::test]
async fn the_largest_body_passes_both_ways() {
    let mut node = Node::start(&[PROBE, PROBE_P3]).await;
    let body: Vec<u8> = (0..BODY_BYTES_MAX - 100).map(|index| (index % 251) as u8).collect();
    for probe in [PROBE, PROBE_P3] {
        let mut call = get(probe, "/echo");
        call.request.body = body.clone().into();
        assert!(response(node.call(call).await).body.ends_with(&body));
    }
}

#[tokio::test]
async fn statuses_and_headers_are_the_guests() {
    let mut node = Node::start(&[PROBE]).await;
    assert_eq!(response(node.call(get(PROBE, "/status/500")).await).status, 500);
    let mut call = get(PROBE, "/headers");
    call.request.body = "Set-Cookie: a\nset-cookie: b\nconnection: close".into();
    let cookies = ["a", "b"].map(|value| ("set-cookie", value)).into();
    assert_eq!(response(node.call(call).await).headers, cookies);
}

#[tokio::test]
async fn an_answer_to_head_may_declare_a_body_that_it_does_not_send() {
    let mut node = Node::start(&[PROBE]).await;
    let declaring = |method: &str| {
        let mut call = get(PROBE, "/headers");
        call.request.method = method.into();
        call.request.body = "content-length: 5".into();
        call
    };
    assert_eq!(text(node.call(declaring("HEAD")).await), "");
    assert_failed(node.call(declaring("GET")).await, Code::GuestTrapped, "content-length");
}

#[tokio::test]
async fn each_call_has_a_fresh_instance_with_only_its_own_variables() {
    let mut node = Node::start(&[PROBE]).await;
    let mut call = get(PROBE, "/env");
    call.variables.insert("key".into(), "value".into());
    assert_eq!(text(node.call(call).await), "key=value\n");
    assert_eq!(text(node.call(get(PROBE, "/env")).await), "");
    for _ in 0..3 {
        assert_eq!(text(node.call(get(PROBE, "/counter")).await), "1");
    }
    let nonce = text(node.call(get(PROBE, "/nonce")).await);
    assert_ne!(text(node.call(get(PROBE, "/nonce")).await), nonce);
    assert_eq!(text(node.call(get(PROBE, "/log/5000000")).await), "logged");
}

#[tokio::test]
async fn the_network_and_the_files_are_denied() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let port = listener.local_addr().unwrap().port();
    let mut node = Node::start(&[PROBE, PROBE_P3]).await;
    let attempts = [
        (PROBE, "outbound", "HttpRequestDenied"),
        (PROBE_P3, "outbound", "HttpRequestDenied"),
        (PROBE, "socket", "Permission denied"),
        (PROBE, "file", "No such file"),
    ];
    for (probe, attempt, cause) in attempts {
        let answer = text(node.call(get(probe, &format!("/{attempt}/{port}"))).await);
        assert!(answer.starts_with("denied: ") && answer.contains(cause), "{attempt}: {answer}");
    }
    assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}
