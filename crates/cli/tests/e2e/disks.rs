//! A node that comes back with the wrong disk catches up before it answers or votes, and one with
//! a slow disk leads nothing.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use torpor_model::Digest;
use torpor_packs::Reader;

use crate::harness::{Cluster, HELLO, HELLO_P3, PROBE, files_under, process, repo, wait_until};

/// Lets `spoil` at the last node's disk, which it is given with a copy from before a rollout.
fn recovers_from(spoil: impl FnOnce(&Path, Vec<(PathBuf, Vec<u8>)>)) {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("old");
    cluster.kill(2);
    let copy = |path: PathBuf| (path.clone(), fs::read(path).unwrap());
    let old = files_under(cluster.data(2)).into_iter().map(copy).collect();
    cluster.restart(2);
    cluster.wait_ready(2);
    assert_eq!(cluster.deploy("hello", HELLO_P3, "variables.greeting = 'new'"), 2);

    cluster.kill(2);
    spoil(cluster.data(2), old);
    cluster.restart(2);
    wait_until("the node to listen", || cluster.control(2, "/healthz").once().is_ok());
    cluster.assert_hello(2..3, 2, "new");
    cluster.wait_ready(2);

    // From here on nothing commits without that node, and it needs the old code as well.
    cluster.kill(0);
    assert_eq!(cluster.change(&["rollback"]), 3);
    cluster.kill(1);
    cluster.restart(0);
    cluster.wait_ready(2);
    cluster.assert_hello(2..3, 3, "old");
}

fn empty(dir: &Path) {
    fs::remove_dir_all(dir).unwrap();
    fs::create_dir(dir).unwrap();
}

/// Flips a bit in every 512 bytes.
fn damage(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes.iter_mut().skip(100).step_by(512).for_each(|byte| *byte ^= 1);
    fs::File::options().write(true).open(path).unwrap().write_all(&bytes).unwrap();
}

#[test]
fn an_empty_disk() {
    recovers_from(|data, _| empty(data));
}

#[test]
fn an_old_disk() {
    recovers_from(|data, old| {
        empty(data);
        for (path, bytes) in old {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    });
}

#[test]
fn damage_under_a_running_node_stops_it_once_and_gives_no_wrong_answer() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("right");
    cluster.deploy("probe", PROBE, "");
    // More than a store keeps in memory, so that the route of `hello` is on the disk alone.
    for key in 0..40 {
        cluster.call(2, "probe", "/bytes/1000000").key(&key.to_string()).send().text();
    }
    cluster.kill(2);
    cluster.restart(2);
    cluster.wait_ready(2);
    damage(&cluster.data(2).join("store"));

    wait_until("the node to stop", || {
        if let Ok(answer) = cluster.call(2, "hello", "/").once() {
            assert!(answer.status == 503 || answer.text().trim() == "right", "{answer:?}");
        }
        !process::is_alive(cluster.pid(2))
    });
    cluster.restart(2);
    cluster.wait_ready(2);
    assert!(cluster.data(2).join("store.damaged").exists());
    cluster.assert_hello(0..3, 1, "right");
}

#[test]
fn a_damaged_disk() {
    recovers_from(|data, _| files_under(data).iter().for_each(|path| damage(path)));
}

#[test]
fn damaged_code_is_repaired_and_never_run() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("intact");
    let component = fs::read(repo(HELLO)).unwrap();
    let digest = Digest::of(&component);
    let reader = Reader::new(cluster.data(2).join("code"));
    let sound = || reader.record(digest);
    // An upload waits only for a quorum.
    wait_until("code to reach every replica", || sound().is_ok());
    cluster.kill(2);
    files_under(&cluster.data(2).join("code/packs")).iter().for_each(|path| damage(path));
    assert!(sound().is_err());
    cluster.restart(2);
    cluster.wait_ready(2);
    wait_until("the code to be repaired", || {
        cluster.assert_hello(2..3, 1, "intact");
        sound().is_ok()
    });
}

#[test]
fn up_reopens_a_cluster_with_one_empty_disk_and_names_the_nodes_when_most_are() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("kept");
    cluster.down();
    empty(cluster.data(0));
    cluster.up(&[]);
    cluster.assert_hello(0..3, 1, "kept");

    cluster.down();
    empty(cluster.data(0));
    empty(cluster.data(1));
    cluster.cli(&["up", "--wait", "6s"]).fails(1, "not ready after 6s\n  n1: ");
    assert!(!cluster.path(".torpor/cluster.json").exists());
}

#[test]
#[ignore = "needs strace, and leave to attach it"]
fn a_leader_whose_syncs_are_slow_hands_over() {
    let cluster = Cluster::start(3);
    cluster.deploy("probe", PROBE, "");
    let leads = |node| {
        let status = cluster.control(node, "/v1/node").send().json(200);
        let is_led_shard = |it: &serde_json::Value| it["leads"] == true && it["group"] != 0;
        status["replicas"].as_array().unwrap().iter().any(is_led_shard)
    };
    let slow = cluster.nodes().find(|node| leads(*node)).unwrap();
    let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(slow))).unwrap().flatten();
    let mut writers = threads.filter(|thread| {
        fs::read_to_string(thread.path().join("comm")).is_ok_and(|it| it.trim() == "store-write")
    });
    let mut strace = Command::new("strace");
    strace.args(["-qq", "-o", "/dev/null", "-e", "inject=pwritev2:delay_exit=400000", "-p"]);
    let mut strace = process::Owned::spawn(strace.arg(writers.next().unwrap().file_name()));

    let mut keys = (0..).map(|key: u32| key.to_string());
    let mut call = || cluster.call(slow, "probe", "/nonce").key(&keys.next().unwrap());
    wait_until("the slow node to lead no shard", || {
        _ = call().once();
        strace.ended().is_some() || !leads(slow)
    });
    assert!(strace.ended().is_none(), "strace could not attach");
    for _ in 0..20 {
        assert_eq!(call().send().status, 200);
        assert!(!leads(slow));
    }
}
