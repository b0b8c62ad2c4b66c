//! Calls from one service to another.

use super::{GUESTS, TRACEPARENT, deploy_both, order};
use crate::harness::{Ask, Cluster, wait_for};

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
            "200\ntorpor-outcome: success\ntorpor-generation: 1\n\ncontent-length: 7\n\
             traceparent: {TRACEPARENT}\ntorpor-caller: {caller}\ntorpor-depth: 1\n\nhi"
        );
        assert_eq!(text, expected);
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
