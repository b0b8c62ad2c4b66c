//! A machine that is half broken is named and spared, and one broken link stops nothing.

use std::sync::mpsc;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::process::{self, Signal};
use crate::harness::{Cluster, Link, Network, PROBE, wait_until};

fn member(cluster: &Cluster, viewer: usize, node: usize) -> Value {
    cluster.control(viewer, "/v1/cluster").send().json(200)["members"][node].take()
}

fn leads(cluster: &Cluster, node: usize) -> bool {
    let status = cluster.control(node, "/v1/node").send().json(200);
    status["replicas"].as_array().unwrap().iter().any(|it| it["leads"] == true)
}

/// Stops the process for two thirds of the time, until the sender is dropped.
pub fn throttle(pid: u32, goes_on: &mpsc::Receiver<()>) {
    let rests = |ms| goes_on.recv_timeout(Duration::from_millis(ms));
    while rests(33) == Err(mpsc::RecvTimeoutError::Timeout) {
        process::signal(pid, Signal::STOP);
        _ = rests(67);
        process::signal(pid, Signal::CONT);
    }
}

#[test]
fn a_throttled_leader_hands_over_and_is_named_and_returns_when_it_is_well() {
    let cluster = Cluster::start(3);
    cluster.deploy("probe", PROBE, "");
    let sick = cluster.nodes().find(|node| leads(&cluster, *node)).unwrap();
    let (well, pid) = ((sick + 1) % 3, cluster.pid(sick));
    crate::harness::expect_refusals();
    std::thread::scope(|scope| {
        let (_goes_on, receiver) = mpsc::channel();
        scope.spawn(move || throttle(pid, &receiver));
        wait_until("the node to be named", || member(&cluster, well, sick)["sick"] == "cpu");
        wait_until("it to lead nothing", || !leads(&cluster, sick));
        let detail =
            cluster.anonymous(sick, "/readyz").once().unwrap().json(503)["detail"].to_string();
        assert!(detail.contains("sick: it waits for its processor"), "{detail}");
        let metrics = cluster.control(sick, "/metrics").send().body;
        assert!(String::from_utf8_lossy(&metrics).contains("\ntorpor_sick_cpu 1\n"));
        let printed = cluster.cli(&["cluster", "status"]).ok();
        assert!(printed.contains(&format!("n{} is sick: it waits", sick + 1)), "{printed}");
        assert_eq!(cluster.call(well, "probe", "/nonce").key("k").send().status, 200);
    });
    cluster.wait_ready(sick);
    wait_until("it to be well", || member(&cluster, well, sick)["sick"].is_null());
}

#[test]
fn keys_and_deploys_pass_a_broken_link_and_it_is_named_until_it_heals() {
    let mut cluster = Cluster::start(3);
    let network = Network::between(&mut cluster);
    cluster.deploy("probe", PROBE, "");
    network.set(&[0, 1], Link::Cut);
    wait_until("the link to be named", || member(&cluster, 2, 0)["unreached"] == json!(["n2"]));
    let printed = cluster.cli(&["cluster", "status"]).ok();
    assert!(printed.contains("n1 has no link to n2, and goes through a third node."), "{printed}");
    let generation = cluster.deploy("probe", PROBE, "");
    // Keys lie in all shards, whoever leads them.
    for (key, node) in (0..30).zip(cluster.nodes().cycle()) {
        let answer = cluster.call(node, "probe", "/nonce").key(&format!("k{key}")).send();
        assert_eq!((answer.status, answer.generation()), (200, generation));
    }
    network.set(&[0, 1], Link::WHOLE);
    wait_until("the link to be used again", || member(&cluster, 2, 0)["unreached"] == json!([]));
}
