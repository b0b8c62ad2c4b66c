//! What a guest is given, what comes back, and how each limit fails.

use std::fs::File;
use std::net::TcpListener;

use http::Version;
use torpor_model::limits::{BODY_BYTES_MAX, HEADER_BYTES_MAX};

use crate::harness::{Ask, Cluster, LONG_SLEEP, PROBE, admitted, run, wait_for};

fn probe(rest: &str) -> Cluster {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, rest);
    cluster
}

#[test]
fn each_limit_has_its_typed_failure_and_the_next_call_is_unharmed() {
    let cluster = probe("limits.memory = '16MiB'");
    cluster.deploy("brief", PROBE, "limits.cpu = '200ms'");
    cluster.deploy("hasty", PROBE, "limits.timeout = '2s'");
    let call = |service, path: &str| cluster.call(0, service, path);
    for (ask, status, code) in [
        (call("probe", "/trap"), 502, "guest_trapped"),
        (call("probe", "/trap-mid-body"), 502, "guest_trapped"),
        (call("probe", "/no-response"), 502, "guest_trapped"),
        (call("probe", "/hog"), 502, "memory_exceeded"),
        (call("brief", "/spin"), 502, "cpu_exceeded"),
        (call("hasty", "/bytes/16777217"), 502, "response_too_large"),
        (call("probe", &format!("/big-header/{HEADER_BYTES_MAX}")), 502, "response_too_large"),
        (call("probe", LONG_SLEEP).header("torpor-timeout-ms", "2000"), 504, "deadline_exceeded"),
        (call("hasty", LONG_SLEEP).header("torpor-timeout-ms", "600000"), 504, "deadline_exceeded"),
    ] {
        let answer = ask.send();
        answer.problem(status, code);
        assert_eq!((answer.outcome(), answer.generation()), ("failure", 1));
        assert_eq!(call("probe", "/counter").send().text(), "1");
    }
    cluster.wait_busy(0, 0);
}

#[test]
fn a_guest_gets_the_request_without_hop_by_hop_and_platform_headers() {
    let cluster = probe("");
    let ask =
        Ask::new(&cluster.file.nodes[0].calls, "Probe.DEFAULT.localhost.:80", "/echo/a%20b?c");
    let ask = ask.post("the body").method("PATCH").header("x-kept", "yes");
    let ask = ask.header("connection", "x-hop").header("x-hop", "1").header("keep-alive", "1");
    let answer = ask.header("torpor-generation", "9").header("torpor-timeout-ms", "30000").send();
    let (head, body) = answer.text().split_once("\n\n").unwrap();
    assert_eq!(body, "the body");
    assert!(head.starts_with("PATCH http://") && head.contains("/echo/a%20b?c\n"), "{head}");
    assert!(head.contains("\nx-kept: yes"), "{head}");
    for name in ["connection", "x-hop", "keep-alive", "torpor-"] {
        assert!(!head.contains(name), "{head}");
    }
}

#[test]
fn a_guest_sets_any_status_and_its_own_headers_but_not_the_platforms() {
    let cluster = probe("");
    let forged = "x-kept: yes\ntorpor-outcome: failure\ntorpor-generation: 9\n\
        torpor-replayed: true\ntorpor-other: 1\ntorpor-call-id: 1\ntorpor-revision: 1\nkeep-alive: timeout=1";
    let answer = cluster.call(0, "probe", "/headers").post(forged).send();
    assert_eq!((answer.text(), answer.header("x-kept")), ("", Some("yes")));
    let platform = answer.headers.iter().filter(|(name, _)| name.as_str().starts_with("torpor-"));
    assert_eq!((platform.count(), answer.generation()), (4, 1), "{answer:?}");
    assert_eq!(["torpor-call-id", "torpor-revision"].map(|it| answer.headers[it].len()), [16, 71]);
    assert_eq!(answer.header("keep-alive"), None);

    let answer = cluster.call(0, "probe", "/status/503").send();
    assert_eq!((answer.status, answer.outcome()), (503, "success"));
    let timing = answer.header("server-timing").unwrap();
    assert!(timing.contains("queue;dur=") && timing.contains("run;dur="), "{timing}");
    assert!(!timing.contains("wake"), "the code was loaded by the first call: {timing}");

    // Even the control API's paths belong to the guest.
    let answer = cluster.call(0, "probe", "/healthz").send();
    assert_eq!((answer.status, answer.outcome()), (404, "success"));
}

#[test]
fn both_http_versions_carry_the_largest_bodies() {
    let cluster = probe("");
    let sent = "b".repeat(BODY_BYTES_MAX - 1024);
    for version in [Version::HTTP_11, Version::HTTP_2] {
        let call = |path: &str| cluster.call(0, "probe", path).version(version);
        let answer = call("/echo").post(sent.clone()).send();
        assert!(answer.text().starts_with("POST http://probe.default.localhost/echo\n"));
        assert!(answer.text().ends_with(&sent));
        assert_eq!(answer.version, version);
        let answer = call(&format!("/bytes/{BODY_BYTES_MAX}")).send();
        assert_eq!(answer.text().len(), BODY_BYTES_MAX);
    }
}

#[test]
fn a_guest_is_granted_its_variables_and_nothing_else() {
    let cluster = probe("variables.color = 'red'");
    assert_eq!(cluster.call(0, "probe", "/env").send().text(), "color=red\n");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    for path in [&format!("/outbound/{port}"), &format!("/socket/{port}"), "/file"] {
        assert!(cluster.call(0, "probe", path).send().text().starts_with("denied"), "{path}");
    }
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err());
}

#[test]
fn a_full_node_refuses_and_a_client_that_hangs_up_frees_its_cell() {
    let cluster = Cluster::start_with(1, &["--cores", "1", "--cells", "1"]);
    cluster.deploy("probe", PROBE, "limits.timeout = '15m'");
    let client = wait_for("a call to be admitted", || cluster.hold_cell(0, None));

    let answer = cluster.call(0, "probe", "/counter").once().unwrap();
    answer.problem(503, "overloaded");
    assert!(answer.outcome() == "refusal" && answer.header("retry-after").is_some());

    drop(client);
    assert_eq!(cluster.call(0, "probe", "/counter").send().text(), "1");
}

#[test]
fn the_call_verb_prints_the_body_and_exits_by_outcome() {
    let cluster = probe("");
    let echo =
        cluster.cli(&["call", "probe", "/echo?q", "-X", "PUT", "-H", "X-A: b", "-d", "é"]).ok();
    assert!(echo.starts_with("PUT http://probe.default.localhost/echo?q\n"), "{echo}");
    assert!(echo.contains("\nx-a: b\n") && echo.ends_with("\n\né"), "{echo}");

    std::fs::write(cluster.path("body"), "from a file").unwrap();
    let echo = cluster.cli(&["call", "/echo", "--body-file", "body"]).ok();
    assert!(echo.starts_with("POST ") && echo.ends_with("from a file"), "{echo}");
    let mut piped = cluster.command(&["call", "/echo", "--body-file", "-"]);
    assert_eq!(admitted(|| run(piped.stdin(File::open(cluster.path("body")).unwrap()))).ok(), echo);

    let answer = cluster.cli(&["call", "/status/500", "--json"]).json();
    assert!(answer["status"] == 500 && answer["outcome"] == "success" && answer["generation"] == 1);
    cluster.cli(&["call", "/trap"]).fails(1, "guest_trapped");
    cluster.cli(&["call", LONG_SLEEP, "--timeout", "1s"]).fails(1, "deadline_exceeded");
    cluster.cli(&["call", "probe", "no-slash"]).fails(2, "must start with a slash");
    cluster.cli(&["call", "nobody"]).fails(3, "service_not_found");
    let recorded = cluster.call(0, "probe", "/nonce").key("k").send();
    let replayed = run(&mut cluster.command(&["call", "/nonce", "--key", "k", "--json"])).stdout;
    assert!(
        replayed.contains("torpor-replayed") && replayed.contains(recorded.outcome()),
        "{replayed}"
    );
    cluster.cli(&["call", "/counter", "--key", "k"]).fails(4, "key_reused");
}
