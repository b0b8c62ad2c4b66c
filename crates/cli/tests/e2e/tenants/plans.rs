//! The quota on calls a second, and ceilings on a tenant's limits.

use serde_json::json;

use super::balanced;
use crate::harness::{Cluster, HELLO, Haproxy, repo, wait_for};

#[test]
#[ignore = "needs haproxy"]
fn calls_beyond_the_rate_are_refused_until_the_quota_is_lifted() {
    let cluster = Cluster::start(3);
    cluster.deploy_hello("hi");
    cluster.cli(&["deploy", &repo(HELLO), "--name", "hello", "--tenant", "other"]).ok();
    cluster.cli(&["tenant", "quota", "--calls-per-second", "0"]).fails(1, "at least 1");
    cluster.cli(&["tenant", "quota", "--calls-per-second", "2"]).ok();
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    cluster.kill(2);
    let call = |service| balanced(&haproxy, service, "");
    let refusal =
        wait_for("a refusal", || Some(call("hello.default")).filter(|it| it.status == 429));
    assert!(refusal.problem(429, "quota_exceeded").contains("calls a second"));
    assert!((0..30).all(|_| call("hello.other").status != 429));
    cluster.cli(&["tenant", "quota", "--calls-per-second", "none"]).ok();
    assert!((0..30).all(|_| call("hello.default").status != 429));
}

#[test]
fn no_deploy_and_no_rollback_passes_a_ceiling() {
    let cluster = Cluster::start(1);
    cluster.deploy("a", HELLO, "");
    let ceilings = "--max-memory 64MiB --max-timeout 10s --max-cpu 1s --max-key-retention 5m";
    cluster.cli(&[vec!["tenant", "quota"], ceilings.split(' ').collect()].concat()).ok();
    assert_eq!(cluster.call(0, "a", "/").send().status, 200);
    let mut limits = String::new();
    for (key, most) in
        [("memory", "64MiB"), ("timeout", "10s"), ("cpu", "1s"), ("key_retention", "5m")]
    {
        cluster.manifest("a", HELLO, &limits);
        cluster.cli(&["deploy"]).fails(3, &format!("limits.{key} is"));
        limits += &format!("limits.{key} = '{most}'\n");
    }
    cluster.manifest("a", HELLO, &limits);
    assert_eq!(cluster.change(&["deploy", "--canary", "10"]), 2);
    cluster.cli(&["rollback", "--to", "1"]).fails(3, "at most 64MiB");
    for bad in [json!({"max_cpu_ms": 0}), json!({"max_timeout_ms": "1s"})] {
        let put = cluster.control(0, "/v1/tenants/default").post(bad.to_string()).method("PUT");
        put.send().problem(400, "invalid_request");
    }
}
