//! Key-value data, as a real guest uses it.

mod command;
mod expiry;

use std::collections::BTreeSet;

use crate::harness::{Cluster, wait_for, wait_until};

pub const CAPABLE: &str = "guests/capable.wasm";
pub const STORES: &str = "capabilities.key_value_stores = ['default', 'other']";

/// What the guest of `service` says to a command.
#[track_caller]
pub fn guest(cluster: &Cluster, node: usize, service: &str, command: &str) -> String {
    cluster.call(node, service, "/").post(command.to_owned()).send().text().into()
}

#[test]
fn every_operation_works_through_every_node_and_survives_a_power_cut() {
    let mut cluster = Cluster::start(3);
    cluster.deploy("a", CAPABLE, STORES);
    cluster.deploy("b", CAPABLE, STORES);
    let steps = [
        ("get k", "absent"),
        ("set k\nhello", "done"),
        ("append k\n, world", "done"),
        ("set-many x=1 y=2 z=3", "done"),
        ("delete-many y nothing", "done"),
        ("increment x -43", "-42"),
        ("exists y", "false"),
        ("get-many x y", "x=-42\ny=absent\n"),
    ];
    for (turn, (command, expected)) in steps.into_iter().enumerate() {
        assert_eq!(guest(&cluster, turn % 3, "a", &format!("kv default {command}")), expected);
    }
    assert!(guest(&cluster, 0, "a", "kv default increment k 1").contains("decimal text"));
    let large = "v".repeat(400_000);
    assert_eq!(guest(&cluster, 0, "a", &format!("kv default set x\n{large}")), "done");
    assert!(guest(&cluster, 1, "a", "kv default get x") == large);

    cluster.power_cut();
    cluster.deploy("a", CAPABLE, STORES);
    assert_eq!(guest(&cluster, 2, "a", "kv default get k"), "hello, world");
    assert_eq!(guest(&cluster, 1, "a", "kv default keys"), "k x z");
    assert_eq!(guest(&cluster, 1, "a", "kv other keys"), "");
    assert_eq!(guest(&cluster, 1, "b", "kv default keys"), "");
}

#[test]
fn no_confirmed_increment_is_lost_or_repeated_while_each_node_is_killed() {
    let mut cluster = Cluster::start(3);
    cluster.deploy("a", CAPABLE, STORES);
    let (mut confirmed, mut attempts) = (BTreeSet::new(), 0);
    for victim in 0..3 {
        let ask = |node| cluster.call(node % 3, "a", "/").post("kv default increment n 1");
        let count = |ask: crate::harness::Ask, kills: bool| {
            let mut sums = Vec::<Option<u64>>::new();
            wait_until("increments to be confirmed", || {
                sums.push(str::from_utf8(&ask.once().unwrap().body).unwrap().parse().ok());
                if kills && sums.len() == 10 {
                    cluster.kill(victim);
                }
                sums.iter().flatten().count() >= 25
            });
            sums
        };
        let sums = std::thread::scope(|scope| {
            let other = scope.spawn(|| count(ask(victim + 1), false));
            [count(ask(victim + 2), true), other.join().unwrap()].concat()
        });
        attempts += sums.len() as u64;
        sums.into_iter().flatten().for_each(|sum| assert!(confirmed.insert(sum), "{sum} twice"));
        cluster.restart(victim);
        cluster.wait_ready(victim);
    }
    let last: u64 = wait_for("a read", || guest(&cluster, 0, "a", "kv default get n").parse().ok());
    assert!(*confirmed.last().unwrap() <= last && last <= attempts, "{last} of {attempts}");
}

#[test]
fn data_stays_under_its_quota_and_goes_with_a_purge() {
    let cluster = Cluster::start(1);
    cluster.cli(&["tenant", "quota", "--key-value", "1KiB"]).ok();
    cluster.deploy("a", CAPABLE, STORES);
    let kv = |command: &str| guest(&cluster, 0, "a", &format!("kv default {command}"));
    let large = "x".repeat(600);
    assert_eq!(kv(&format!("set k\n{large}")), "done");
    assert!(kv(&format!("set-many small=1 large={large}")).contains("quota_exceeded"));
    assert_eq!(kv("keys"), "k");
    assert_eq!(kv("set k\nsmaller"), "done");
    assert_eq!(kv(&format!("set l\n{large}")), "done");

    cluster.change(&["delete", "--purge"]);
    cluster.change(&["rollback", "--to", "1"]);
    assert_eq!(kv("keys"), "");
    assert_eq!(kv(&format!("set m\n{large}")), "done");
}

#[test]
fn calls_that_read_several_times_go_to_one_node_and_others_stay_at_their_entry() {
    const CALLS: u64 = 30;
    let cluster = Cluster::start(3);
    let activations = |node: usize| -> u64 {
        let metrics = cluster.control(node, "/metrics").send().body;
        let mut lines = str::from_utf8(&metrics).unwrap().lines();
        lines.find_map(|it| it.strip_prefix("torpor_activations_total ")).unwrap().parse().unwrap()
    };
    // How many of so many calls through each node run at the busiest.
    let most = |service: &str, command: &str| {
        let before = [0, 1, 2].map(activations);
        for turn in 0..3 * CALLS as usize {
            assert_eq!(guest(&cluster, turn % 3, service, command), "v");
        }
        (0..3).map(|node| activations(node) - before[node]).max().unwrap()
    };
    for service in ["once", "often"] {
        cluster.deploy(service, CAPABLE, STORES);
        assert_eq!(guest(&cluster, 0, service, "kv default set k\nv"), "done");
    }
    wait_until("calls to stay", || most("once", "kv default get k") <= CALLS + CALLS / 3);
    wait_until("calls to gather", || most("often", "times 3\nkv default get k") >= 5 * CALLS / 2);
}
