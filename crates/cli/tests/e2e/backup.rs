//! `torpor cluster backup` and `restore`.

use std::fs;
use std::path::Path;

use crate::harness::{Cluster, files_under, run, wait_until};
use crate::key_value::{CAPABLE, STORES, guest};

pub fn deploy_with_secret(cluster: &Cluster) {
    cluster.manifest("app", CAPABLE, STORES);
    run(cluster.command(&["deploy", "--secret", "KEY"]).env("KEY", "hush")).ok();
}

/// Stops the cluster, and keeps its folder as `old`.
fn retire(cluster: &mut Cluster) {
    cluster.down();
    fs::rename(cluster.path(".torpor"), cluster.path("old")).unwrap();
}

pub fn restore(cluster: &Cluster, flags: &[&str]) -> crate::harness::Ran {
    let always =
        ["cluster", "restore", "saved", "--data", ".torpor", "--port", "0", "--cores", "1"];
    cluster.cli(&[&always, flags].concat())
}

#[test]
fn a_cluster_of_another_size_serves_all_that_was_acknowledged() {
    let mut cluster = Cluster::start(3);
    deploy_with_secret(&cluster);
    guest(&cluster, 0, "app", "kv default set k\nkept");
    let large = "v".repeat(400_000);
    for key in 0..8 {
        guest(&cluster, 1, "app", &format!("kv other set {key}\n{large}"));
    }
    cluster.deploy_hello("first");
    cluster.deploy(
        "tick",
        crate::harness::HELLO,
        "schedules = [{cron = '* * * * * *', path = '/'}]",
    );
    cluster
        .control(0, "/v1/tenants/acme")
        .post(r#"{"services": 7}"#)
        .method("PUT")
        .send()
        .json(201);
    let token = cluster.control(0, "/v1/tenants/acme/tokens").post("").send().json(201);
    let token = token["token"].as_str().unwrap();
    let refused = run(cluster.command(&["cluster", "backup", "saved"]).env("TORPOR_TOKEN", token));
    refused.fails(1, "needs the operator's token");
    assert!(!cluster.path("saved").exists());

    let copied = || {
        let result = cluster.cli(&["cluster", "backup", "saved", "--json"]).json();
        result["read"]["code_bytes_copied"].as_u64().unwrap()
    };
    assert!(copied() > 0);
    cluster.deploy_hello("second");
    assert!(!cluster.call(0, "hello", "/").key("once").send().replayed());
    cluster.kill(0);
    assert_eq!(copied(), 0);
    assert_eq!(cluster.deploy_hello("lost"), 3);
    let old_token = cluster.file.token.clone();
    retire(&mut cluster);

    restore(&cluster, &[]).fails(2, "default/app has secrets");
    cluster.cli(&["cluster", "init", "--out", "other", "a=127.0.0.1"]).ok();
    restore(&cluster, &["--key", "other/operator.secrets"]).fails(1, "does not open the secrets");
    cluster.cli(&["cluster", "restore", "saved", "--key", "old", "far=127.0.0.1"]).ok();
    let key = |folder: &str| fs::read(cluster.path(folder).join("secrets.key")).unwrap();
    assert!(
        [key("cluster/far/credentials"), key("cluster/operator.secrets")]
            .iter()
            .all(|it| *it == key("old/n1.credentials"))
    );
    restore(&cluster, &["--key", "old/ca.key", "--nodes", "4"]).ok();
    restore(&cluster, &["--key", "old"]).fails(1, "holds a cluster already");
    cluster.up(&[]);
    cluster.assert_hello(0..4, 2, "second");
    assert!(cluster.call(3, "hello", "/").key("once").send().replayed());
    assert_eq!(guest(&cluster, 3, "app", "env KEY"), "hush");
    assert_eq!(guest(&cluster, 2, "app", "kv default get k"), "kept");
    assert!(guest(&cluster, 1, "app", "kv other get 7") == large);
    let tenant = cluster.anonymous(0, "/v1/tenants/acme").token(token).send().json(200);
    assert_eq!(tenant["quotas"]["services"], 7);
    assert_eq!(cluster.anonymous(0, "/v1/cluster").token(&old_token).send().status, 401);
    let fired =
        || cluster.control(0, "S/tick/schedules").send().json(200)["items"][0]["fired"].as_u64();
    let before = fired();
    wait_until("a firing", || fired() > before);
    for node in cluster.nodes() {
        let metrics = cluster.control(node, "/metrics").send().body;
        let mut repairs =
            str::from_utf8(&metrics).unwrap().lines().filter(|it| it.contains("CodeRepaired"));
        assert!(repairs.all(|line| line.ends_with(" 0")));
    }

    // The number that was lost is never given again, and the history before the gap is kept.
    let next = cluster.deploy_hello("third");
    assert!(next > 3);
    assert_eq!(cluster.change(&["rollback", "--to", "1"]), next + 1);
    cluster.assert_hello(0..4, next + 1, "first");
    cluster.cli(&["cluster", "backup", "saved"]).fails(1, "a backup of another cluster");

    // A member that joins gets the old key of secrets too.
    let token = crate::members::invite(&cluster, "new", "127.0.0.2");
    fs::write(cluster.path("token"), token).unwrap();
    cluster.cli(&["node", "join", "token"]).ok();
    let key = |folder: &str| fs::read(cluster.path(folder).join("secrets.key")).unwrap();
    assert_eq!(key("new/credentials"), key("old/n1.credentials"));
}

#[test]
fn secrets_that_were_set_again_after_a_lost_key_survive_the_next_restore() {
    let mut cluster = Cluster::start(1);
    deploy_with_secret(&cluster);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    retire(&mut cluster);
    restore(&cluster, &["--key-is-lost", "--nodes", "1"]).ok();
    cluster.up(&[]);
    deploy_with_secret(&cluster);
    ["old", "saved"].iter().for_each(|it| fs::remove_dir_all(cluster.path(it)).unwrap());

    // The history still has a generation that only the lost key opens.
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    retire(&mut cluster);
    restore(&cluster, &["--key", "old", "--nodes", "1"]).ok();
    cluster.up(&[]);
    assert_eq!(guest(&cluster, 0, "app", "env KEY"), "hush");
}

#[test]
fn no_backup_that_is_damaged_or_unfinished_is_taken_for_whole() {
    let mut cluster = Cluster::start(2);
    cluster.deploy_hello("kept");
    fs::create_dir(cluster.path("mine")).unwrap();
    fs::write(cluster.path("mine/notes.txt"), "mine").unwrap();
    cluster.cli(&["cluster", "backup", "mine"]).fails(1, "holds \"notes.txt\" but no backup");
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    let check = || cluster.cli(&["cluster", "restore", "saved", "--check"]);
    let holds_data = |path: &&std::path::PathBuf| {
        !["index", "checkpoint"].iter().any(|name| path.ends_with(name))
    };
    let files = files_under(&cluster.path("saved"));
    for file in files.iter().filter(holds_data) {
        let whole = fs::read(file).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        for damaged in [&flipped[..], &whole[..whole.len() - 1]] {
            fs::write(file, damaged).unwrap();
            check().fails(1, "damaged");
        }
        fs::remove_file(file).unwrap();
        assert_eq!(check().code, Some(1));
        fs::write(file, whole).unwrap();
    }
    check().ok();

    // The next backup mends code that was damaged, and one that fails leaves the last as it is.
    let pack = files.iter().find(|it| it.parent().is_some_and(|it| it.ends_with("packs"))).unwrap();
    damage(pack);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    check().ok();
    cluster.deploy("later", CAPABLE, "");
    for node in cluster.nodes() {
        cluster.kill(node);
        fs::remove_dir_all(cluster.data(node).join("code")).unwrap();
    }
    cluster.nodes().for_each(|node| cluster.restart(node));
    wait_until("the shards to answer", || cluster.cli(&["list"]).code == Some(0));
    for dir in ["saved", "fresh"] {
        cluster.cli(&["cluster", "backup", dir]).fails(3, "has a sound copy");
    }
    cluster
        .cli(&["cluster", "restore", "fresh", "--check"])
        .fails(1, "no backup was ever finished");
    retire(&mut cluster);
    restore(&cluster, &["--nodes", "1"]).ok();
    cluster.up(&[]);
    cluster.assert_hello(0..1, 1, "kept");
}

fn damage(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}
