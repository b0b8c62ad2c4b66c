//! A guest's work after its response is done, or the log says why not.

use super::{PLAIN_JS, PLAIN_SCRIPT, serving, wait_logged};
use crate::harness::{Cluster, Origin, wait_until};

const CALLS: usize = 40;

/// Every other call has a key.
fn delivers_all(cluster: &Cluster, origin: &Origin, service: &str, path: &str) {
    let before = origin.requests().len();
    for index in 0..CALLS {
        let call = cluster.call(index % cluster.nodes().len(), service, path);
        let call = if index % 2 == 0 { call.key(&format!("key-{index}")) } else { call };
        assert_eq!(call.send().outcome(), "success");
    }
    wait_until("every request", || origin.requests().len() == before + CALLS);
    cluster.nodes().for_each(|node| cluster.wait_busy(node, 0));
}

#[test]
fn a_request_after_the_response_is_delivered() {
    let (cluster, origin) =
        serving(3, &[("p2", "guests/tour.wasm"), ("p3", "guests/probe_p3.wasm")]);
    let authority = origin.url.trim_start_matches("http://");
    let port = authority.rsplit(':').next().unwrap();
    delivers_all(&cluster, &origin, "p2", &format!("/then/ask/{authority}"));
    delivers_all(&cluster, &origin, "p3", &format!("/then-outbound/{port}"));
    wait_logged(&cluster, "p3", "stdout: allowed");
}

#[test]
fn the_client_does_not_wait_for_the_work_and_the_log_says_what_stopped_it() {
    let cluster = Cluster::start(1);
    cluster.deploy("slow", "guests/tour.wasm", "limits.timeout = '15m'");
    assert_eq!(cluster.call(0, "slow", "/then/sleep/900000").send().status, 202);
    cluster.wait_busy(0, 1);

    cluster.deploy("cut", "guests/tour.wasm", "limits = { timeout = '3s', cpu = '100ms' }");
    for (work, line) in [
        ("sleep/900000", "stopped after its response: the guest ran out of time"),
        ("spin", "stopped after its response: the guest used up its CPU limit of 100ms"),
        ("ask-and-leave/localhost", "returned without waiting for 1 of its requests"),
    ] {
        assert_eq!(cluster.call(0, "cut", &format!("/then/{work}")).send().status, 202);
        wait_logged(&cluster, "cut", line);
    }
}

#[test]
fn work_goes_on_after_an_answer_that_its_caller_has_no_room_for() {
    let cluster = Cluster::start(1);
    cluster.deploy("callee", "guests/flow.wasm", "");
    let settings = "limits.memory = '4MiB'\ncapabilities.allowed_services = ['callee']";
    cluster.deploy("caller", "guests/capable.wasm", settings);
    let ask = cluster
        .call(0, "caller", "/")
        .post("fetch http://callee.torpor.internal/accept/8000000/300\nabc");
    wait_until("a callee that is not refused", || {
        ask.send().text().contains("HttpResponseBodySize")
    });
    wait_logged(&cluster, "callee", "3 bytes");
}

#[test]
fn the_log_tells_of_work_that_ends_because_nobody_takes_its_response() {
    let cluster = Cluster::start(1);
    cluster.deploy("callee", "guests/flow.wasm", "streaming = true");
    let settings = "streaming = true\ncapabilities.allowed_services = ['callee']";
    cluster.deploy("caller", "guests/flow.wasm", settings);
    let ask = cluster.call(0, "caller", "/post/callee.torpor.internal/0/accept/100000/20000");
    wait_until("a callee that is not refused", || ask.send().body == "Ok(200)");
    wait_logged(&cluster, "callee", "stopped after its response");
}

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn javascript_delivers_what_it_waits_until() {
    let (cluster, origin) = serving(1, &[("stock", PLAIN_JS), ("own", PLAIN_SCRIPT)]);
    for service in ["stock", "own"] {
        delivers_all(&cluster, &origin, service, &format!("/waits-until?{}", origin.url));
        assert_eq!(cluster.call(0, service, "/throws-later").send().text(), "accepted");
        wait_logged(&cluster, service, "Error: as asked");
    }
}
