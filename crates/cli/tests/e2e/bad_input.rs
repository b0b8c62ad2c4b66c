//! Bad input gets an error that names the cause, and changes nothing.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::json;
use torpor_model::Digest;
use torpor_model::limits::{BODY_BYTES_MAX, COMPONENT_BYTES_MAX, HEADER_BYTES_MAX, HEADERS_MAX};

use crate::harness::{Cluster, HELLO, PATIENCE, PROBE, repo};
use crate::key_value::{CAPABLE, guest};

/// Runs `attempts` against a cluster with one service, which must then be as it was.
fn changes_nothing(attempts: impl FnOnce(&Cluster)) {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("intact");
    let state = || [cluster.cli(&["list"]).ok(), cluster.cli(&["history", "hello"]).ok()];
    let before = state();
    attempts(&cluster);
    assert_eq!(state(), before);
    cluster.assert_hello(0..1, 1, "intact");
}

/// Sends bytes that no HTTP library would, and returns all that comes back.
fn raw(address: &str, request: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.write_all(format!("{request}\r\nConnection: close\r\n\r\n").as_bytes()).unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();
    answer
}

#[test]
fn unusable_components() {
    let hello = fs::read(repo(HELLO)).unwrap();
    let mut foreign = hello.clone();
    for start in 0..hello.len() {
        if hello[start..].starts_with(b"wasi:cli/environment") {
            foreign[start..][..4].copy_from_slice(b"acme");
        }
    }
    changes_nothing(|cluster| {
        for (bytes, cause) in [
            (&hello[..hello.len() / 2], "truncated"),
            (b"\0asm\x01\0\0\0", "core module"),
            (b"\0asm\x0d\0\x01\0", "wasi:http"),
            (&foreign, "acme:cli/environment"),
            (b"<html>", "WebAssembly"),
            (b"", "empty"),
        ] {
            fs::write(cluster.path("hello.wasm"), bytes).unwrap();
            cluster.cli(&["deploy", "hello.wasm"]).fails(1, cause);
        }
        let huge = fs::File::create(cluster.path("hello.wasm")).unwrap();
        huge.set_len(COMPONENT_BYTES_MAX as u64 + 1).unwrap();
        cluster.cli(&["deploy", "hello.wasm"]).fails(1, "at most 128MiB");
        cluster.cli(&["deploy", "absent.wasm"]).fails(1, "cannot read absent.wasm");
    });
}

#[test]
fn bad_names_and_manifests() {
    changes_nothing(|cluster| {
        cluster.cli(&["deploy", &repo(HELLO), "--name", "a.b"]).fails(2, "only letters, digits");
        cluster.cli(&["deploy", &repo(HELLO), "--name", "xn--a"]).fails(1, "Punycode");
        cluster.cli(&["deploy", "my_app.wasm"]).fails(2, "--name");
        cluster.cli(&["deploy", "--tenant", &"t".repeat(64)]).fails(2, "1 to 63");
        cluster.cli(&["deploy", "--canary", "0"]).fails(2, "--canary");
        for (rest, cause) in [
            (
                "[limits]\nmemroy = '1MiB'",
                "line 4: unknown key \"memroy\"; did you mean \"memory\"",
            ),
            ("limits.memory = '2GiB'", "limits.memory is 2GiB"),
            ("limits.memory = '64KiB'", "to start, but limits.memory is 64KiB"),
            ("limits.timeout = 30", "line 3"),
            ("[limits", "line 3"),
            (&format!("variables.big = '{}'", "x".repeat(70_000)), "may take 64KiB"),
        ] {
            cluster.manifest("hello", HELLO, rest);
            cluster.cli(&["deploy"]).fails(1, cause);
        }
    });
}

#[test]
fn bad_control_requests() {
    let probe = fs::read(repo(PROBE)).unwrap();
    let other = Digest::of(b"other");
    changes_nothing(|cluster| {
        let upload = |digest: &str| {
            let ask = cluster.control(0, &format!("S/hello/components/{digest}"));
            ask.post(probe.clone()).method("PUT").send()
        };
        let detail = upload(&other.to_string()).problem(400, "digest_mismatch");
        assert!(detail.contains(&Digest::of(&probe).hex()), "{detail}");
        upload("sha256:abc").problem(400, "invalid_request");

        let change = |body: String| cluster.control(0, "S/hello/generations").post(body).send();
        for digest in [other, Digest::of(&probe)] {
            change(json!({"component": digest}).to_string()).problem(422, "component_not_found");
        }
        let detail = change(json!({"compnent": other}).to_string()).problem(400, "invalid_request");
        assert!(detail.contains("compnent"), "{detail}");
        change("{".into()).problem(400, "invalid_request");
        change(" ".repeat(70_000)).problem(413, "body_too_large");
        cluster.control(0, "S/bad_name").send().problem(400, "invalid_request");
        let guard = cluster.control(0, "S/hello").method("DELETE").header("if-match", "latest");
        guard.send().problem(400, "invalid_request");

        let request = format!(
            "PUT /v1/tenants/default/services/hello/components/{other} HTTP/1.1\r\nHost: a\r\n\
             Authorization: Bearer {}\r\nContent-Length: {}",
            cluster.file.token,
            COMPONENT_BYTES_MAX + 1
        );
        let answer = raw(&cluster.file.nodes[0].control, &request);
        assert!(
            answer.starts_with("HTTP/1.1 413") && answer.contains("body_too_large"),
            "{answer}"
        );
    });
}

#[test]
fn bad_calls() {
    changes_nothing(|cluster| {
        let hello = || cluster.call(0, "hello", "/");
        for (ask, status, code) in [
            (cluster.call(0, "nobody", "/"), 404, "service_not_found"),
            (cluster.call(0, "bad_name", "/"), 400, "invalid_request"),
            (cluster.call(0, "a.hello", "/"), 400, "invalid_request"),
            (hello().header("torpor-timeout-ms", "0"), 400, "invalid_request"),
            (hello().header("torpor-timeout-ms", "-5"), 400, "invalid_request"),
            (hello().header("torpor-timeout-ms", "1s"), 400, "invalid_request"),
            (hello().header("x-big", &"x".repeat(HEADER_BYTES_MAX)), 400, "invalid_request"),
            (hello().post(vec![0; BODY_BYTES_MAX + 1]), 413, "body_too_large"),
            (
                hello().post(vec![0; BODY_BYTES_MAX + 1]).version(http::Version::HTTP_2),
                413,
                "body_too_large",
            ),
        ] {
            let answer = ask.send();
            answer.problem(status, code);
            assert_eq!(
                (answer.outcome(), &answer.json(status)["executed"]),
                ("refusal", &json!("no"))
            );
        }
        hello().key(&"k".repeat(256)).send().problem(400, "invalid_request");

        let host = "\r\nHost: hello.default.localhost";
        for hosts in ["", &host.repeat(2)] {
            let answer = raw(&cluster.file.nodes[0].calls, &format!("GET / HTTP/1.1{hosts}"));
            assert!(answer.starts_with("HTTP/1.1 400"), "{answer}");
        }
    });
}

#[test]
fn a_head_has_one_bound_on_its_headers_whichever_way_it_goes() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, "");
    cluster.deploy("front", CAPABLE, "capabilities.allowed_services = ['probe']");
    let names = |count: usize| (0..count).map(|number| format!("x{number}"));
    let over_http2 = |count, value: &str| {
        let ask = cluster.call(0, "probe", "/nonce").version(http::Version::HTTP_2);
        names(count).fold(ask, |ask, name| ask.another_header(&name, value)).send()
    };
    assert_eq!(over_http2(HEADERS_MAX, &"v".repeat(55)).status, 200);
    let detail = over_http2(HEADERS_MAX + 1, "").problem(400, "invalid_request");
    assert!(detail.contains("over 1024 headers"), "{detail}");
    // These are never put into a table.
    assert_eq!(over_http2(3 * HEADERS_MAX, "").status, 431);

    let lines: Vec<_> = names(HEADERS_MAX + 1).map(|name| format!("{name}: 1")).collect();
    let answer = cluster.call(0, "probe", "/headers").post(lines.join("\n")).send();
    assert!(answer.problem(502, "response_too_large").contains("over 1024"));

    let settings: String = names(HEADERS_MAX + 1).map(|name| format!(" {name}=1")).collect();
    let command = format!("fetch http://probe.torpor.internal/nonce{settings}");
    let told = guest(&cluster, 0, "front", &command);
    assert!(told.contains("HttpRequestHeaderSectionSize"), "{told}");
}

#[test]
fn a_head_that_cannot_be_read_decides_nothing_for_its_key() {
    let cluster = Cluster::start(1);
    let rest = "HTTP/1.1\r\nHost: hello.default.localhost\r\nIdempotency-Key: k";
    let many = "\r\nx: 1".repeat(HEADERS_MAX);
    for (target, more) in [("/?q=\"x\"", ""), ("/", "\r\nContent-Length: x"), ("/", &many)] {
        let answer = raw(&cluster.file.nodes[0].calls, &format!("GET {target} {rest}{more}"));
        assert!(answer.starts_with("HTTP/1.1 400"), "{answer}");
        assert!(answer.contains("torpor-outcome: undecided"), "{answer}");
    }
}
