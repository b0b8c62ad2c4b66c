//! Tokens that can do less than their tenant, or not for ever, and the one for metrics.

use serde_json::json;

use super::balanced;
use crate::harness::{Cluster, HELLO, Haproxy, repo, run, wait_for};

const TOKENS: &str = "/v1/tenants/default/tokens";

#[test]
#[ignore = "needs haproxy"]
fn a_token_does_only_what_its_scopes_allow_and_only_until_it_expires() {
    let mut cluster = Cluster::start(3);
    let token = |flags: &[&str]| {
        cluster.cli(&[&["tenant", "token"], flags].concat()).ok().trim().to_owned()
    };
    let ci = token(&["--scope", "deploy", "--expires-in", "90d", "--label", "ci"]);
    let (support, brief) = (token(&["--scope", "logs,delete"]), token(&["--expires-in", "1s"]));
    cluster.power_cut();
    cluster.kill(2);
    let with = |token: &str, verb: &[&str]| run(cluster.command(verb).env("TORPOR_TOKEN", token));
    let deploy = ["deploy", &repo(HELLO), "--name", "a"];
    with(&support, &deploy).fails(1, "lacks the scope deploy");
    with(&ci, &deploy).ok();
    assert_eq!(balanced(&Haproxy::start(&cluster, str::to_owned), "a.default", "").status, 200);
    with(&support, &["history", "a"]).ok();
    for token in [&ci, &support] {
        with(token, &["kv", "export", "a"]).fails(1, "lacks the scope data");
        with(token, &["kv", "delete", "a", "k"]).fails(1, "lacks the scope data");
    }
    for (verb, scope) in [("logs", "logs"), ("prune", "delete"), ("delete", "delete")] {
        with(&ci, &[verb, "a"]).fails(1, &format!("lacks the scope {scope}"));
        with(&support, &[verb, "a"]).ok();
    }
    wait_for("its end", || Some(with(&brief, &["list"])).filter(|it| it.code != Some(0)))
        .fails(1, "has expired");

    let listed = cluster.cli(&["tenant", "tokens", "--json"]).json();
    let ci = listed.as_array().unwrap().iter().find(|it| it["label"] == "ci").unwrap();
    let end_ms = ci["created_unix_ms"].as_u64().unwrap() + 90 * 24 * 3_600_000;
    assert_eq!(json!([ci["scopes"], ci["expires_unix_ms"]]), json!([["deploy"], end_ms]));
    for bad in [
        json!({"scopes": []}),
        json!({"scopes": ["all"]}),
        json!({"expires_in": "0s"}),
        json!({"expires_in": 5}),
    ] {
        cluster.control(0, TOKENS).post(bad.to_string()).send().problem(400, "invalid_request");
    }
    cluster.cli(&["tenant", "token", "--scope", "all"]).fails(2, "the scopes are read, logs");
}

#[test]
fn the_token_for_metrics_opens_nothing_else_and_needs_no_shard() {
    let cluster = Cluster::start(3);
    let token = || cluster.cli(&["cluster", "metrics-token"]).ok().trim().to_owned();
    let status = |path, token: &str| cluster.anonymous(0, path).token(token).send().status;
    let old = token();
    for path in ["/v1/node", "/v1/cluster/metrics-token", TOKENS] {
        assert_eq!([status("/metrics", &old), status(path, &old)], [200, 401]);
    }
    cluster.cli(&["cluster", "rotate", "token"]).ok();
    let new = token();
    (1..3).for_each(|node| cluster.kill(node));
    assert_eq!([status("/metrics", &new), status("/metrics", &old)], [200, 401]);
}

#[test]
fn the_token_for_the_map_writes_a_balancers_configuration_and_opens_nothing_else() {
    let cluster = Cluster::start(1);
    let token = |what| cluster.cli(&["cluster", what]).ok().trim().to_owned();
    let status = |path, token: &str| cluster.anonymous(0, path).token(token).send().status;
    let old = token("map-token");
    for path in ["/metrics", "/v1/node", "/v1/cluster", "/v1/cluster/map-token", TOKENS] {
        assert_eq!(status(path, &old), 401, "{path}");
    }
    assert_eq!(status("/v1/map", &token("metrics-token")), 401);
    let balancer = ["cluster", "balancer", "haproxy"];
    let printed = crate::harness::run(cluster.command(&balancer).env("TORPOR_TOKEN", &old)).ok();
    assert_eq!(printed, cluster.cli(&balancer).ok());
    cluster.cli(&["cluster", "rotate", "token"]).ok();
    assert_eq!([status("/v1/map", &token("map-token")), status("/v1/map", &old)], [200, 401]);
}
