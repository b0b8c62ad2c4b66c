//! `torpor cluster recover` and `torpor node seed`.

mod shut_out;
mod upgraded;

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use serde_json::Value;

use crate::backup::{assert_none_fired_again, deploy_ticking, deploy_with_secret, wait_ticking};
use crate::harness::{Cluster, Link, Network, PROBE, wait_for, wait_until};
use crate::key_value::{CAPABLE, STORES, guest};
use crate::members::{groups_of, invite, join, wrong_clock};

/// Looks at the plan, and carries it out.
fn recover(cluster: &Cluster, flags: &[&str]) -> Value {
    let command = [&["cluster", "recover", "--json"], flags].concat();
    let shown = cluster.cli(&command);
    assert!(shown.code == Some(3) && shown.stderr.contains("nothing was changed"), "{shown:?}");
    let plan: Value = serde_json::from_str(&shown.stdout).unwrap();
    let done =
        cluster.cli(&[&command[..], &["--confirm", plan["code"].as_str().unwrap()]].concat());
    let done = done.json();
    assert_eq!(done["done"], true);
    done
}

fn sources(plan: &Value) -> Vec<&str> {
    plan["groups"].as_array().unwrap().iter().map(|it| it["source"].as_str().unwrap()).collect()
}

fn wait_replicas(cluster: &Cluster, count: usize) {
    wait_until("each group to have its replicas", || {
        let status = cluster.cli(&["cluster", "status", "--json"]).json();
        let has_all = |group: &Value| group["replicas"].as_array().unwrap().len() == count;
        status["groups"].as_array().unwrap().iter().all(has_all)
    });
}

fn wait_removed(cluster: &Cluster, names: &[&str]) {
    wait_until("members to be removed", || names.iter().all(|it| groups_of(cluster, it).is_none()));
}

fn wait_shut_out(cluster: &Cluster, node: usize) {
    wait_until("a node to be shut out", || {
        let answer = cluster.control(node, "/v1/node").once();
        answer.is_ok_and(|answer| answer.status == 200 && answer.json(200)["shut_out"] == true)
    });
    assert_eq!(cluster.control(node, "/readyz").once().unwrap().status, 503);
}

fn wait_caught_up(cluster: &Cluster) {
    wait_until("all nodes to have applied the same", || {
        let applied = |node| {
            let status = cluster.control(node, "/v1/node").send().json(200);
            let replicas = status["replicas"].as_array().unwrap().iter();
            replicas.map(|it| it["applied"].clone()).collect::<Vec<_>>()
        };
        applied(2) == applied(0) && applied(2) == applied(1)
    });
}

fn start_again(cluster: &mut Cluster, node: usize) {
    cluster.restart(node);
    wait_for("a node to answer", || cluster.control(node, "/v1/node").once().ok());
}

/// Restarts a node with a file in which `peer` has an address that never answers.
fn mislead(cluster: &mut Cluster, (node, file): (usize, &str), peer: &str) -> TcpListener {
    let (dead_end, path) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.path(file));
    let mut config = torpor_server::NodeConfig::load(&path).unwrap();
    config.peers.insert(peer.parse().unwrap(), dead_end.local_addr().unwrap().to_string());
    cluster.kill(node);
    config.save(&path).unwrap();
    start_again(cluster, node);
    dead_end
}

#[test]
fn one_survivor_goes_on_and_new_members_take_over_from_it() {
    let mut cluster = Cluster::start(3);
    deploy_with_secret(&cluster);
    guest(&cluster, 2, "app", "kv default set k\nkept");
    cluster.deploy_hello("first");
    assert!(!cluster.call(2, "hello", "/").key("once").send().replayed());
    wait_caught_up(&cluster);
    cluster.kill(2);
    assert!(cluster.cli(&["cluster", "recover"]).ok().contains("nothing to recover"));
    cluster.cli(&["cluster", "recover", "--confirm", "0"]).fails(4, "every group has a quorum");
    assert_eq!(cluster.deploy_hello("lost"), 2);
    (0..2).for_each(|node| cluster.kill(node));
    start_again(&mut cluster, 2);

    cluster.cli(&["cluster", "recover", "--confirm", "0"]).fails(4, "look at the plan again");
    let plan = recover(&cluster, &[]);
    assert_eq!(sources(&plan), ["map", "survivor", "survivor", "survivor"]);
    assert_eq!((&plan["silent"][1], &plan["groups"][1]["may_lose"]), (&"n2".into(), &true.into()));
    cluster.wait_ready(2);
    cluster.assert_hello(2..3, 1, "first");
    assert!(cluster.call(2, "hello", "/").key("once").send().replayed());
    let next = cluster.deploy_hello("later");
    assert!(next > 2);

    wait_removed(&cluster, &["n1", "n2"]);
    for (name, host) in [("n4", "127.0.0.2"), ("n5", "127.0.0.3")] {
        let token = invite(&cluster, name, host);
        join(&mut cluster, name, &token);
    }
    wait_replicas(&cluster, 3);
    (2..5).for_each(|node| cluster.wait_ready(node));
    cluster.kill(2);
    cluster.assert_hello(3..5, next, "later");
    assert_eq!(guest(&cluster, 3, "app", "kv default get k"), "kept");
    assert_eq!(guest(&cluster, 4, "app", "env KEY"), "hush");
}

#[test]
fn a_lone_node_goes_on_from_an_old_disk_a_backup_or_nothing() {
    let mut cluster = Cluster::start(1);
    let (data, copy) = (cluster.data(0).to_owned(), cluster.path("copy"));
    cluster.deploy_hello("copied");
    cluster.kill(0);
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    cluster.restart(0);
    cluster.wait_ready(0);
    cluster.deploy_hello("lost");
    cluster.kill(0);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&copy, &data).unwrap();
    start_again(&mut cluster, 0);
    assert_eq!(recover(&cluster, &[])["groups"][1]["replicas"][0]["disk"], "old");
    cluster.assert_hello(0..1, 1, "copied");
    let saved = cluster.deploy_hello("saved");
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    let highest = cluster.deploy_hello("lost too");

    let wipe = |cluster: &mut Cluster| {
        cluster.kill(0);
        fs::remove_dir_all(&data).unwrap();
        start_again(cluster, 0);
    };
    let seed = ["node", "seed", "saved", "--config", ".torpor/n1.toml"];
    wipe(&mut cluster);
    assert_eq!(sources(&recover(&cluster, &["--from-backup"])), ["map", "backup"]);
    cluster.cli(&seed).fails(1, "in use");
    cluster.kill(0);
    cluster.cli(&seed).ok();
    cluster.cli(&seed).fails(1, "no shard waits");
    start_again(&mut cluster, 0);
    assert_eq!(sources(&recover(&cluster, &[])), ["survivor"]);
    cluster.assert_hello(0..1, saved, "saved");
    assert!(cluster.deploy_hello("after") > highest);

    wipe(&mut cluster);
    assert_eq!(sources(&recover(&cluster, &["--empty"])), ["map", "empty"]);
    assert_eq!(cluster.call(0, "hello", "/").send().status, 404);
    assert!(cluster.deploy_hello("anew") > highest);
}

#[test]
fn nothing_is_recovered_while_a_silent_member_is_only_cut_off() {
    let mut cluster = Cluster::start(2);
    let _dead_end = mislead(&mut cluster, (1, ".torpor/n2.toml"), "n1");
    cluster.cli(&["cluster", "recover"]).fails(4, "is running, but the others do not reach it");
}

#[test]
fn a_member_that_the_survivor_never_knew_stops_a_recovery_until_it_is_given_up() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("kept");
    wait_caught_up(&cluster);
    cluster.kill(2);
    let token = invite(&cluster, "n4", "127.0.0.2");
    let late = join(&mut cluster, "n4", &token);
    cluster.wait_ready(late);
    (0..2).for_each(|node| cluster.kill(node));
    let (file, right) = ("n4/node.toml", fs::read(cluster.path("n4/node.toml")).unwrap());
    let _dead_end = mislead(&mut cluster, (late, file), "n3");
    start_again(&mut cluster, 2);
    let at_stale = ["--server", &cluster.file.nodes[2].control.clone(), "cluster", "recover"];
    cluster.cli(&at_stale).fails(4, "n4 is running");

    cluster.kill(late);
    let shown = cluster.cli(&["cluster", "recover", "--json"]);
    assert!(shown.stderr.contains("confirm with --give-up n4"), "{shown:?}");
    let plan: Value = serde_json::from_str(&shown.stdout).unwrap();
    let confirm = ["cluster", "recover", "--confirm", plan["code"].as_str().unwrap()];
    cluster.cli(&confirm).fails(4, "no survivor has heard of it");
    let done = recover(&cluster, &["--give-up", "n4"]);
    assert_eq!(done["silent"], serde_json::json!(["n1", "n2", "n4"]));

    // The next member gets its number.
    wait_removed(&cluster, &["n1", "n2"]);
    let token = invite(&cluster, "n5", "127.0.0.3");
    fs::write(cluster.path(file), right).unwrap();
    start_again(&mut cluster, late);
    wait_shut_out(&cluster, late);
    let next = join(&mut cluster, "n5", &token);
    wait_replicas(&cluster, 2);
    cluster.wait_ready(next);
    cluster.assert_hello(next..next + 1, 1, "kept");
    assert_eq!(groups_of(&cluster, "n4"), None);
    wait_shut_out(&cluster, late);
}

#[test]
fn the_operators_token_alone_recovers_nothing() {
    let mut cluster = Cluster::start(3);
    leave_last_behind(&cluster, || {});
    start_again(&mut cluster, 2);
    let post =
        |body: Value| cluster.control(2, "/v1/cluster/recover").post(body.to_string()).send();
    let plan = post(serde_json::json!({})).json(200);
    post(serde_json::json!({"confirm": plan["code"]})).problem(403, "forbidden");
    let notice = serde_json::json!({"notice": plan["notice"], "signatures": ["00"]});
    post(serde_json::json!({"confirm": plan["code"], "notice": notice})).problem(403, "forbidden");

    cluster.cli(&["cluster", "init", "--out", "other", "n1=127.0.0.9"]).ok();
    let confirm = ["cluster", "recover", "--confirm", plan["code"].as_str().unwrap(), "--secrets"];
    cluster.cli(&[&confirm[..], &["nowhere"]].concat()).fails(1, "takes the secrets");
    let ran = cluster.cli(&[&confirm[..], &["other/operator.secrets"]].concat());
    assert!(ran.code != Some(0) && ran.stderr.contains("no authority"), "{ran:?}");
    assert!(!cluster.data(2).join("notices-1.json").exists());
}

/// The last node misses what `meanwhile` does, and is then the only one left. It is not started.
fn leave_last_behind(cluster: &Cluster, meanwhile: impl FnOnce()) {
    wait_caught_up(cluster);
    cluster.kill(2);
    meanwhile();
    (0..2).for_each(|node| cluster.kill(node));
}

#[test]
fn a_token_whose_revocation_may_be_lost_opens_nothing_until_it_is_reinstated() {
    let mut cluster = Cluster::start(3);
    let [revoked, kept] = [(); 2].map(|()| cluster.cli(&["tenant", "token", "--json"]).json());
    let change = |cluster: &Cluster, verb, token: &Value| {
        cluster.cli(&["tenant", verb, token["id"].as_str().unwrap()]).ok();
    };
    leave_last_behind(&cluster, || change(&cluster, "revoke", &revoked));
    start_again(&mut cluster, 2);
    recover(&cluster, &[]);
    let status = |token: &Value| {
        let ask = cluster.anonymous(2, "/v1/tenants/default/services");
        ask.token(token["token"].as_str().unwrap()).send().status
    };
    assert_eq!([&revoked, &kept].map(status), [401, 401]);
    assert_eq!(cluster.cli(&["tenant", "tokens"]).ok().matches("suspended").count(), 2);
    change(&cluster, "reinstate", &kept);
    assert_eq!([&revoked, &kept].map(status), [401, 200]);
}

#[test]
fn a_survivor_with_a_wrong_clock_neither_repeats_ticks_nor_holds_them_back() {
    for offset in ["-2m", "+1d"] {
        let mut cluster = Cluster::start(3);
        deploy_ticking(&cluster);
        wait_ticking(&cluster, 2);
        let mut statuses = Vec::new();
        leave_last_behind(&cluster, || statuses.extend((0..4).map(|_| wait_ticking(&cluster, 0))));
        let right = cluster.file.nodes[2].command.clone();
        let settings = wrong_clock(offset).map(|(name, value)| format!("{name}={value}"));
        cluster.file.nodes[2].command = [&["env".into()], &settings[..], &right].concat();
        start_again(&mut cluster, 2);
        recover(&cluster, &[]);
        cluster.wait_ready(2);
        cluster.kill(2);
        cluster.file.nodes[2].command = right;
        start_again(&mut cluster, 2);
        let now = wait_ticking(&cluster, 2);
        // A clock that is ahead fires ticks that are yet to come, and those count too.
        if offset.starts_with('-') {
            assert_none_fired_again(&statuses[0], &statuses[3], &now);
        }
    }
}

#[test]
fn an_outcome_that_a_cut_off_leader_never_committed_is_not_replayed() {
    let mut cluster = Cluster::start(3);
    let network = Network::between(&mut cluster);
    cluster.deploy("probe", PROBE, "");
    let leads = |node: &usize| {
        let status = cluster.control(*node, "/v1/node").send().json(200);
        let mut replicas = status["replicas"].as_array().unwrap().iter();
        replicas.any(|it| it["leads"] == true && it["group"] != 0)
    };
    let leader = wait_for("a leader", || cluster.nodes().find(leads));
    let other = (leader + 1) % 3;
    wait_caught_up(&cluster);

    // It appends the claim of each key that is its own, and then that the guest never started.
    network.set(&[leader], Link::Cut);
    let keys: Vec<_> = (0..24).map(|key| key.to_string()).collect();
    std::thread::scope(|scope| {
        for key in &keys {
            let call = cluster.call(leader, "probe", "/nonce").key(key);
            scope.spawn(move || call.header("torpor-timeout-ms", "150").once());
        }
    });
    let send = |node, key: &String| cluster.call(node, "probe", "/nonce").key(key).send();
    keys.iter().for_each(|key| _ = send(other, key).text());
    cluster.nodes().filter(|node| *node != leader).for_each(|node| cluster.kill(node));
    recover(&cluster, &[]);
    for answer in keys.iter().map(|key| send(leader, key)).filter(|it| it.replayed()) {
        answer.problem(502, "lease_lost");
    }
}

/// All its nodes lose their data, and are started again.
fn emptied(cluster: &mut Cluster) {
    for node in cluster.nodes() {
        cluster.kill(node);
    }
    for node in cluster.nodes() {
        fs::remove_dir_all(cluster.data(node)).unwrap();
        start_again(cluster, node);
    }
}

#[test]
fn a_notice_that_could_not_be_written_is_stored_once_it_can_be() {
    let mut cluster = Cluster::start(1);
    emptied(&mut cluster);
    let path = cluster.data(0).join("notices-1.json");
    fs::create_dir(&path).unwrap();
    recover(&cluster, &["--empty"]);
    fs::remove_dir(&path).unwrap();
    wait_until("the notice to be stored", || path.is_file());
}

#[test]
fn a_damaged_backup_seeds_no_shard() {
    let mut cluster = Cluster::start(3);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    emptied(&mut cluster);
    recover(&cluster, &["--from-backup"]);
    cluster.nodes().for_each(|node| cluster.kill(node));
    let seed = |node: usize| {
        let file = format!(".torpor/n{}.toml", node + 1);
        cluster.cli(&["node", "seed", "saved", "--json", "--config", &file])
    };
    let files = crate::harness::files_under(&cluster.path("saved"));
    let last = files.iter().find(|it| it.ends_with("2")).unwrap();
    let whole = fs::read(last).unwrap();
    fs::write(last, "damaged").unwrap();
    cluster.nodes().for_each(|node| assert_eq!(seed(node).code, Some(1)));
    fs::write(last, whole).unwrap();
    let seeded = cluster.nodes().map(seed).filter(|it| it.code == Some(0));
    assert_eq!(seeded.map(|it| it.json()["shards"].as_array().unwrap().len()).sum::<usize>(), 3);
}

#[test]
fn a_cluster_that_has_grown_is_seeded_after_the_loss_of_all_disks() {
    let mut cluster = Cluster::start(3);
    let token = invite(&cluster, "n4", "127.0.0.2");
    join(&mut cluster, "n4", &token);
    wait_until("a shard to split", || {
        let status = cluster.cli(&["cluster", "status", "--json"]).json();
        status["groups"].as_array().unwrap().len() > 4
    });
    let services = Vec::from_iter((0..12).map(|number| format!("s{number}")));
    for service in &services {
        cluster.deploy(service, CAPABLE, STORES);
        guest(&cluster, 0, service, &format!("kv default set name\n{service}"));
    }
    let shards =
        cluster.cli(&["cluster", "backup", "saved", "--json"]).json()["read"]["shards"].take();
    cluster.kill(3);
    (0..3).for_each(|node| cluster.kill(node));
    let file = |node: usize| format!(".torpor/n{}.toml", node + 1);
    for node in 0..3 {
        let config = torpor_server::NodeConfig::load(&cluster.path(&file(node))).unwrap();
        fs::remove_dir_all(config.data).unwrap();
        start_again(&mut cluster, node);
    }
    recover(&cluster, &["--from-backup", "--give-up", "n4"]);
    let mut seeded = 0;
    for node in 0..3 {
        cluster.kill(node);
        let ran = cluster.cli(&["node", "seed", "saved", "--json", "--config", &file(node)]);
        if !ran.stderr.contains("no shard waits") {
            seeded += ran.json()["shards"].as_array().unwrap().len();
        }
        start_again(&mut cluster, node);
    }
    assert_eq!(shards, seeded);
    recover(&cluster, &["--give-up", "n4"]);
    (0..3).for_each(|node| cluster.wait_ready(node));
    services.iter().for_each(|it| assert_eq!(guest(&cluster, 0, it, "kv default get name"), *it));
}
