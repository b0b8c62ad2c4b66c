//! Calls from one service to another.

use super::{GUESTS, TRACEPARENT, deploy_both, order};
use crate::harness::{Answer, Ask, Cluster, PROBE, wait_for, wait_until};

const GRANT: &str = "capabilities.allowed_services = ['p2', 'p3', 'absent']";

/// A busy machine may have the inner call refused, as it may a client's.
#[track_caller]
fn admitted(ask: Ask) -> String {
    let answer = || Some(ask.send().text().to_owned()).filter(|it| !it.contains("retry-after"));
    wait_for("the inner call to be admitted", answer)
}

fn fetch(service: &str, rest: &str) -> String {
    format!("fetch http://{service}.torpor.internal/ {rest}")
}

#[test]
fn a_callee_knows_its_caller_on_every_node_and_nobody_forges_that() {
    let cluster = Cluster::start(3);
    deploy_both(&cluster, GRANT);
    for (node, (caller, callee)) in [("p2", "p3"), ("p3", "p2"), ("p2", "p2")].iter().enumerate() {
        let ask = cluster.call(node, caller, "/").post(fetch(callee, "torpor-caller=x\necho\nhi"));
        let text = admitted(ask.header("traceparent", TRACEPARENT).header("torpor-depth", "7"));
        let expected = format!(
            "content-length: 7\n\
             traceparent: {TRACEPARENT}\ntorpor-caller: {caller}\ntorpor-depth: 1\n\nhi"
        );
        let (head, body) = text.split_once("\n\n").unwrap();
        assert!(head.starts_with("200\ntorpor-outcome: success\ntorpor-generation: 1\n"), "{head}");
        assert_eq!(body, expected);
    }
    let forged = order(&cluster, "p2", "echo").header("torpor-caller", "p3").send();
    assert!(!forged.text().contains("torpor-caller"));
}

#[test]
fn a_caller_gets_the_outcomes_that_a_client_would() {
    let cluster = Cluster::start(1);
    deploy_both(&cluster, GRANT);
    cluster.deploy("ungranted", GUESTS[0].1, "");
    for (caller, _) in GUESTS {
        let result = |command: String| admitted(order(&cluster, caller, &command));
        assert_eq!(result(fetch("ungranted", "\necho")), "error: ErrorCode::HttpRequestDenied");
        for (command, status, code) in [
            (fetch("absent", ""), "404", "service_not_found"),
            (fetch("p2", "\ntrap"), "502", "guest_trapped"),
            (fetch("p2", "wait=500\nsleep 60000"), "504", "deadline_exceeded"),
        ] {
            let text = result(command);
            assert!(text.starts_with(status) && text.contains(code), "{text}");
        }
        let keyed = || result(fetch("p2", &format!("idempotency-key={caller}\necho")));
        assert!(!keyed().contains("torpor-replayed") && keyed().contains("torpor-replayed: true"));
        order(&cluster, "p2", "echo").key(caller).send().problem(422, "key_reused");
        let endless = result(format!("again http://{caller}.torpor.internal/"));
        assert_eq!(endless.matches("torpor-outcome: success").count(), 8, "{endless}");
        assert!(endless.contains("nest 8 deep at most"), "{endless}");
    }
}

/// The status, the headers in order of their names, and the body. Times and IDs are left out.
fn comparable(text: &str) -> String {
    let (head, body) = text.split_once("\n\n").unwrap();
    let lines = head.lines().filter(|it| !it.starts_with("date:"));
    let lines = lines.map(|it| if it.starts_with("torpor-call-id: ") { "an ID" } else { it });
    let mut lines = Vec::from_iter(lines.map(|it| it.split(";dur=").next().unwrap()));
    lines.sort();
    format!("{}\n\n{body}", lines.join("\n"))
}

fn as_a_guest_shows(answer: Answer) -> String {
    let line = |(name, value): (_, &http::HeaderValue)| {
        format!("{name}: {}\n", value.as_bytes().escape_ascii())
    };
    let head = String::from_iter(answer.headers.iter().map(line));
    format!("{}\n{head}\n{}", answer.status, String::from_utf8_lossy(&answer.body))
}

#[test]
fn a_client_a_service_and_a_replay_get_the_same_answer() {
    let cluster = Cluster::start(1);
    deploy_both(&cluster, "capabilities.allowed_services = ['probe']");
    cluster.deploy("probe", PROBE, "");
    let forged =
        "trailer: x\nserver-timing: mine\ntorpor-replayed: true\nx-padded:   1  \nx: 1\nx: 2";
    let cases = [
        ("GET", "/bytes/5", ""),
        ("HEAD", "/bytes/5", ""),
        ("HEAD", "/headers", "content-length: 77"),
        ("HEAD", "/status/200", ""),
        ("HEAD", "/trap", ""),
        ("GET", "/trap", ""),
        ("GET", "/status/204", ""),
        ("GET", "/status/205", ""),
        ("GET", "/status/304", ""),
        ("POST", "/headers", forged),
    ];
    for (index, (method, path, body)) in cases.into_iter().enumerate() {
        let ask = cluster.call(0, "probe", path).post(body).method(method);
        let seen = |ask: &Ask| comparable(&as_a_guest_shows(ask.send()));
        let (expected, keyed) = (seen(&ask), ask.key(&format!("k{index}")));
        assert_eq!(seen(&keyed), expected);
        let replay = seen(&keyed);
        assert_eq!(replay.replace("\ntorpor-replayed: true", ""), expected);
        for (caller, _) in GUESTS {
            let seen = |more: &str| {
                let command = format!("fetch http://probe.torpor.internal{path} method={method}");
                comparable(&admitted(order(&cluster, caller, &format!("{command} {more}\n{body}"))))
            };
            assert_eq!(seen(""), expected, "{method} {path}");
            let key = format!("idempotency-key={caller}{index}");
            assert_eq!([seen(&key), seen(&key)], [&*expected, &*replay]);
        }
    }
}

#[test]
fn a_callee_gets_the_request_that_it_would_from_a_client() {
    let cluster = Cluster::start(1);
    deploy_both(&cluster, GRANT);
    for (caller, _) in GUESTS {
        let result = |rest| admitted(order(&cluster, caller, &fetch("p2", rest)));
        let seen = result("cookie=a=1 expect=100-continue trailer=x cookie=b=2\necho");
        assert!(seen.contains("\n\ncookie: a=1; b=2\ncontent-length: 4\ntorpor-caller"), "{seen}");
        let twice = result("idempotency-key=a idempotency-key=b\necho");
        assert!(twice.starts_with("400") && twice.contains("only once"), "{twice}");
        assert!(result("torpor-timeout-ms=soon\necho").starts_with("400"));
        assert!(result("torpor-timeout-ms=200\nsleep 20000").starts_with("504"));
        let endless = format!("times 10001\n{}", fetch("p2", "idempotency-key="));
        assert!(admitted(order(&cluster, caller, &endless)).starts_with("error"));
    }
}

#[test]
fn a_callee_ends_by_its_callers_deadline() {
    let cluster = Cluster::start(1);
    deploy_both(&cluster, &format!("limits.timeout = '15m'\n{GRANT}"));
    let ask = order(&cluster, "p2", &fetch("p3", "\nsleep 800000"));
    let answer = ask.header("torpor-timeout-ms", "1000").send();
    assert!(String::from_utf8_lossy(&answer.body).contains("deadline_exceeded"), "{answer:?}");
    cluster.wait_busy(0, 0);
}

#[test]
fn the_log_says_once_that_a_guest_was_stopped_at_its_deadline() {
    let cluster = Cluster::start(1);
    deploy_both(&cluster, GRANT);
    let mut log = String::new();
    wait_until("three callees to run out of time", || {
        let ask = order(&cluster, "p2", &fetch("p3", "torpor-timeout-ms=500\nsleep 800000"));
        ask.send();
        log = cluster.cli(&["logs", "p3"]).ok().to_owned();
        let line = "stopped before its response: the guest ran out of time (deadline_exceeded)";
        log.matches(line).count() >= 3
    });
    let count = |text| log.matches(text).count();
    assert_eq!(count("deadline_exceeded"), count("stopped before its response"));
}

#[test]
fn callers_that_want_every_cell_still_get_answers() {
    let cluster = Cluster::start_with(1, &["--cores", "1", "--cells", "4"]);
    cluster.deploy("caller", GUESTS[0].1, GRANT);
    cluster.deploy("p2", GUESTS[0].1, "");
    let ask = order(&cluster, "caller", &fetch("p2", "\nsleep 20"));
    std::thread::scope(|scope| {
        for _ in 0..12 {
            scope.spawn(|| assert!(admitted(ask.clone()).ends_with("\n\ndone")));
        }
    });
    cluster.wait_busy(0, 0);
}

/// Such a host is a valid one whatever the tenant is called, and links that are made from it lead back.
#[test]
fn a_callee_has_the_host_that_its_caller_used() {
    let cluster = Cluster::start(1);
    let grant = "capabilities.allowed_services = ['probe']";
    for (service, component, rest) in [("probe", PROBE, ""), ("caller", GUESTS[0].1, grant)] {
        cluster.manifest(service, component, rest);
        cluster.cli(&["deploy", "--tenant", "1042"]).ok();
    }
    let ask = Ask::new(&cluster.file.nodes[0].calls, "caller.1042.localhost", "/");
    let text = admitted(ask.post("fetch http://probe.torpor.internal/echo"));
    assert!(text.contains(" http://probe.torpor.internal/echo\n"), "{text}");
}
