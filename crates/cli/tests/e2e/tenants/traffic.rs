//! Usage of bytes and of key-value operations.

use serde_json::json;

use crate::harness::{Ask, Cluster, Haproxy, PROBE, wait_for};
use crate::key_value::{CAPABLE, STORES};

#[test]
#[ignore = "needs haproxy"]
fn bodies_and_operations_count_once_also_over_a_kill() {
    const BYTES: usize = 300_000;
    let mut cluster = Cluster::start(1);
    cluster.deploy("data", CAPABLE, STORES);
    cluster.deploy("flow", PROBE, "streaming = true");
    cluster.deploy("whole", PROBE, "");
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    super::balanced(&haproxy, "nothing.default", "").problem(404, "service_not_found");
    let ask = |service| Ask::new(&haproxy.plain, &format!("{service}.default.localhost"), "/echo");
    let [set, get] = ["kv default set k\nvalue", "kv default get k"];
    for (key, command) in [("a", set), ("b", get), ("a", set)] {
        ask("data").key(key).post(command).send().text();
    }
    let [flow, whole] = ["flow", "whole"].map(|it| ask(it).post(vec![0; BYTES]).send().body.len());
    cluster.wait_busy(0, 0);
    cluster.kill(0);
    cluster.restart(0);
    cluster.wait_ready(0);
    let usage = wait_for("the report", || {
        Some(cluster.cli(&["tenant", "usage", "--json"]).json())
            .filter(|it| it[2]["usage"]["calls"] == 1)
    });
    let counts = [0, 1, 2].map(|place| {
        ["request_bytes", "response_bytes", "key_value_operations"]
            .map(|it| &usage[place]["usage"][it])
    });
    let data = [set.len() + get.len(), "donevalue".len(), 2];
    assert_eq!(json!(counts), json!([data, [BYTES, flow, 0], [BYTES, whole, 0]]));
}
