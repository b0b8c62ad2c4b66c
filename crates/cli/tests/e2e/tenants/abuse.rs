//! An operator finds a tenant that burns CPU, caps it, holds its service and bills it.

use serde_json::{Value, json};

use super::column;
use crate::harness::{Ask, Cluster, HELLO, PROBE, repo, run, wait_for, wait_until};
use crate::key_value::{CAPABLE, STORES};

fn deploy_miner(cluster: &Cluster) {
    cluster.manifest("dig", PROBE, "limits.cpu = '200ms'");
    cluster.cli(&["deploy", "--tenant", "miner"]).ok();
}

fn dig(cluster: &Cluster, node: usize) -> crate::harness::Answer {
    Ask::new(&cluster.file.nodes[node].calls, "dig.miner.localhost", "/spin").once().unwrap()
}

#[test]
fn a_miner_leads_the_ranking_by_cpu_and_a_quota_stops_it() {
    let cluster = Cluster::start(3);
    cluster.deploy_hello("hi");
    deploy_miner(&cluster);
    (0..30).for_each(|it| _ = cluster.call(it % 3, "hello", "/").send().text());
    (0..6).for_each(|it| _ = dig(&cluster, it % 3).problem(502, "cpu_exceeded"));
    let top = |flags: &[&str]| {
        cluster.cli(&[&["top", "--json", "--since", "1h"], flags].concat()).json()["items"].take()
    };
    let by_cpu = wait_for("its CPU", || {
        Some(top(&[])).filter(|it| it[0]["cpu_us"].as_u64() >= Some(1_200_000))
    });
    assert_eq!(column(&by_cpu, "tenant"), json!(["miner", "default"]));
    assert_eq!(
        (column(&by_cpu, "calls"), column(&by_cpu, "failed")),
        (json!([6, 30]), json!([6, 0]))
    );
    assert_eq!(column(&top(&["--services", "--by", "calls"]), "service"), json!(["hello", "dig"]));

    let token = cluster.cli(&["tenant", "token", "miner"]).ok();
    let as_miner =
        |arguments: &[&str]| run(cluster.command(arguments).env("TORPOR_TOKEN", token.trim()));
    let own = as_miner(&["top", "miner", "--since", "1h"]).ok();
    assert!(own.contains("miner/dig") && !own.contains("hello"), "{own}");
    for others in [&["top"][..], &["top", "default"], &["usage", "--from", "2020-01-01"]] {
        as_miner(others).fails(1, "forbidden");
    }

    cluster.cli(&["tenant", "quota", "miner", "--cpu-ms-per-second", "5"]).ok();
    let refusal = wait_for("a refusal", || Some(dig(&cluster, 0)).filter(|it| it.status == 429));
    assert!(refusal.problem(429, "quota_exceeded").contains("quota of CPU"));
    cluster.call(0, "hello", "/").send().text();
    assert_eq!(top(&["--by", "refused"])[0]["refused"], 1);
    cluster.cli(&["tenant", "quota", "miner", "--cpu-ms-per-second", "none"]).ok();
    dig(&cluster, 0).problem(502, "cpu_exceeded");
}

#[test]
fn a_held_service_takes_no_call_and_its_tenant_can_neither_undo_that_nor_erase_it() {
    let mut cluster = Cluster::start(3);
    cluster.deploy("shop", CAPABLE, STORES);
    cluster.deploy_hello("hi");
    let token = cluster.cli(&["tenant", "token", "default"]).ok();
    let as_tenant = |cluster: &Cluster, line: &str| {
        run(cluster.command(&Vec::from_iter(line.split(' '))).env("TORPOR_TOKEN", token.trim()))
    };
    as_tenant(&cluster, "hold shop").fails(1, "operator's token");
    cluster.cli(&["domain", "add", "shop", "shop.example"]).ok();
    let publish = |cluster: &Cluster| {
        let ask = cluster.anonymous(0, "S/shop/channels/news").post("hi");
        ask.header("authorization", &format!("Bearer {}", token.trim())).send()
    };
    cluster.kill(2);
    assert_eq!(cluster.change(&["hold", "shop"]), 2);
    cluster.restart(2);
    cluster.wait_ready(2);
    for node in cluster.nodes() {
        let detail = cluster.call(node, "shop", "/").send().problem(403, "tenant_suspended");
        assert!(detail.contains("on hold"), "{detail}");
        cluster.call(node, "hello", "/").send().text();
    }
    let listed = as_tenant(&cluster, "list").ok();
    assert!(listed.contains("shop (on hold)") && !listed.contains("hello (on"), "{listed}");
    assert!(as_tenant(&cluster, "status shop").ok().contains("on hold: it takes no calls"));
    let keyed = |cluster: &Cluster| cluster.call(0, "shop", "/").key("k").post("print\n").send();
    assert_eq!(keyed(&cluster).header("torpor-outcome"), Some("undecided"));
    let deploy = format!("deploy {} --name shop", repo(HELLO));
    for line in [
        &deploy,
        "rollback shop --to 1",
        "delete shop",
        "delete shop --purge",
        "prune shop",
        "kv delete shop k",
        "domain add hello shop.example",
        "domain add shop other.example",
        "domain remove shop shop.example",
    ] {
        as_tenant(&cluster, line).fails(1, "on hold");
    }
    assert!(as_tenant(&cluster, "domain list shop").ok().contains("shop.example"));
    assert!(publish(&cluster).problem(403, "tenant_suspended").contains("on hold"));
    as_tenant(&cluster, "hold shop --lift").fails(1, "operator's token");
    assert_eq!(cluster.change(&["hold", "shop", "--lift"]), 3);
    assert_eq!(keyed(&cluster).status, 200);
    let trail = cluster.cli(&["tenant", "audit", "--limit", "2", "--json"]).json();
    assert_eq!(column(&trail, "action"), json!(["lift_hold", "hold"]));
    assert_eq!(publish(&cluster).status, 200);
    as_tenant(&cluster, "domain add hello shop.example").ok();

    cluster.cli(&["tenant", "suspend", "default"]).ok();
    for line in ["delete shop --purge", "prune shop"] {
        as_tenant(&cluster, line).fails(1, "suspended");
    }
    cluster.cli(&["prune", "shop"]).ok();
    cluster.cli(&["delete", "shop", "--purge"]).ok();
}

#[test]
fn every_tenants_days_are_listed_in_pages_also_after_its_deletion() {
    let cluster = Cluster::start(3);
    for (tenant, calls) in [("a", 1), ("b", 2), ("c", 3)] {
        cluster.cli(&["deploy", &repo(HELLO), "--name", "hello", "--tenant", tenant]).ok();
        (0..calls).for_each(|_| _ = cluster.cli(&["call", "hello", "--tenant", tenant]).ok());
    }
    let days = || cluster.cli(&["usage", "--from", "2020-01-01", "--json"]).json();
    // Midnight may fall between them.
    let calls_of = |days: &Value, tenant: &str| -> u64 {
        let own = days.as_array().unwrap().iter().filter(|it| it["tenant"] == tenant);
        own.map(|it| it["usage"]["calls"].as_u64().unwrap()).sum()
    };
    wait_until("the reports", || ["a", "b", "c"].map(|it| calls_of(&days(), it)) == [1, 2, 3]);
    cluster.cli(&["tenant", "delete", "b"]).ok();
    let all = days();
    assert_eq!((calls_of(&all, "b"), &all), (2, &super::paged(&cluster, "/v1/usage")));
    let range = |from, to| cluster.cli(&["usage", "--from", from, "--to", to, "--json"]);
    let first = all[0]["day"].as_str().unwrap();
    assert_eq!(range(first, first).json()[0], all[0]);
    assert_eq!(range("2020-01-01", "2020-12-31").json(), json!([]));
    range("2020-01-02", "2020-01-01").fails(1, "is before");
    range("2020-02-30", "2021-01-01").fails(2, "no day");
}

#[test]
fn a_token_for_a_mistyped_name_says_that_it_has_made_a_tenant() {
    let cluster = Cluster::start(1);
    let says = || cluster.cli(&["tenant", "token", "acne"]).stderr.contains("tenant acne created");
    let said = [says(), says()];
    torpor_check::expect_failure("no answer tells", || assert_eq!(said, [true, false]));
}
