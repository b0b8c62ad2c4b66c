//! What a node may conclude from its own disk: all after a restart, and nothing after a reboot.

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use crate::harness::process::{self, Signal};
use crate::harness::{Cluster, PROBE, wait_for, wait_until};

/// Releases up to 0.3 trusted a disk after 10 s.
const LONG_ABSENCE: Duration = Duration::from_secs(13);

/// All that a reboot does to a stopped node's store.
fn reboot(cluster: &Cluster, node: usize) {
    torpor_server::forget_witnesses(cluster.data(node));
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

/// The files that a snapshot of a node's volume holds, each with the place of its copy.
fn volume(cluster: &Cluster, node: usize) -> [(PathBuf, PathBuf); 2] {
    let data = cluster.data(node).to_owned();
    [(data.with_extension("witness"), cluster.path("old.witness")), (data, cluster.path("old"))]
}

/// Waits until a call through `node` is refused with the name of `awaited`. A peer's lease may outlast its quorum.
fn wait_until_named(cluster: &Cluster, node: usize, awaited: &str) {
    wait_until("a refusal to name the node", || {
        let refusal = cluster.call(node, "hello", "/").once().ok().filter(|it| it.status == 503);
        let detail = refusal.map(|it| it.problem(503, "route_unavailable"));
        detail.is_some_and(|detail| detail.contains(&format!("waits for {awaited} ")))
    });
}

fn an_old_volume_loses_nothing(reboots: bool) {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("old");
    cluster.deploy("probe", PROBE, "");
    cluster.kill(1);
    volume(&cluster, 1).iter().for_each(|(live, old)| copy(live, old));
    cluster.restart(1);
    cluster.wait_ready(1);
    cluster.kill(2);
    assert_eq!(cluster.deploy_hello("new"), 2);
    let keyed = |cluster: &Cluster, node| cluster.call(node, "probe", "/nonce").key("once");
    let nonce = keyed(&cluster, 1).send().text().to_owned();

    cluster.kill(0);
    cluster.kill(1);
    fs::remove_dir_all(cluster.data(1)).unwrap();
    volume(&cluster, 1).iter().for_each(|(live, old)| copy(old, live));
    if reboots {
        reboot(&cluster, 1);
    }
    cluster.restart(1);
    cluster.restart(2);
    let since = Instant::now();
    wait_until("a long absence", || {
        for ask in [cluster.call(2, "hello", "/"), keyed(&cluster, 1)] {
            let answer = ask.once();
            assert!(!answer.as_ref().is_ok_and(|it| it.status == 200), "{answer:?}");
        }
        since.elapsed() > LONG_ABSENCE
    });
    wait_until_named(&cluster, 2, "n1");

    cluster.restart(0);
    cluster.nodes().for_each(|node| cluster.wait_ready(node));
    cluster.assert_hello(0..3, 2, "new");
    let replay = keyed(&cluster, 1).send();
    assert_eq!((replay.text(), replay.replayed()), (&*nonce, true));
}

#[test]
fn an_old_volume_is_never_trusted_while_the_only_informed_node_is_away() {
    an_old_volume_loses_nothing(false);
}

#[test]
fn nor_is_it_after_a_reboot() {
    an_old_volume_loses_nothing(true);
}

#[test]
fn beside_a_dead_node_a_restart_needs_nobody_and_a_reboot_needs_the_operator() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("one");
    let needless = cluster.cli(&["cluster", "trust-disks"]).ok();
    assert!(needless.starts_with("Nothing was changed"), "{needless}");
    cluster.kill(2);
    cluster.kill(1);
    cluster.restart(1);
    cluster.wait_ready(1);
    assert_eq!(cluster.deploy_hello("two"), 2);

    cluster.kill(1);
    reboot(&cluster, 1);
    cluster.restart(1);
    wait_until_named(&cluster, 1, "n3");
    // A restart does not make a disk that was never cleared any more believable.
    cluster.kill(1);
    cluster.restart(1);
    wait_until_named(&cluster, 1, "n3");
    let status = cluster.cli(&["cluster", "status"]).ok();
    assert!(status.contains("waits for n3") && status.contains("trust-disks"), "{status}");

    let report = wait_for("the order to reach n2", || {
        Some(cluster.cli(&["cluster", "trust-disks", "--json"]).json())
            .filter(|report| report["trusted"]["n2"].is_array())
    });
    assert!(report["silent"].as_array().unwrap().contains(&"n3".into()), "{report}");
    cluster.wait_ready(1);
    cluster.assert_hello(0..2, 2, "two");
    assert_eq!(cluster.deploy_hello("three"), 3);
    cluster.restart(2);
    cluster.wait_ready(2);
    cluster.assert_hello(0..3, 3, "three");
}

#[test]
fn four_of_five_go_on_after_a_power_cut() {
    let mut cluster = Cluster::start(5);
    cluster.deploy_hello("one");
    for node in cluster.nodes() {
        cluster.kill(node);
        reboot(&cluster, node);
    }
    (0..4).for_each(|node| cluster.restart(node));
    (0..4).for_each(|node| cluster.wait_ready(node));
    cluster.assert_hello(0..4, 1, "one");
    assert_eq!(cluster.deploy_hello("two"), 2);
}

#[test]
fn up_opens_a_folder_that_was_put_back_as_a_whole_and_leaves_no_witness_in_memory() {
    let mut cluster = Cluster::start(1);
    let (live, old) = (cluster.path(".torpor"), cluster.path("old"));
    let witnesses = || {
        let files = fs::read_dir("/dev/shm").unwrap().flatten();
        let ours =
            files.filter(|it| it.file_name().to_string_lossy().starts_with("torpor-witness"));
        let contents = ours.filter_map(|it| fs::read(it.path()).ok());
        contents.filter(|it| String::from_utf8_lossy(it).contains(live.to_str().unwrap())).count()
    };
    cluster.deploy_hello("one");
    assert_eq!(witnesses(), 1);
    cluster.down();
    assert_eq!(witnesses(), 0);

    copy(&live, &old);
    cluster.up(&[]);
    cluster.deploy_hello("two");
    cluster.up.take().unwrap().stop(Signal::KILL);
    process::wait_gone(&[cluster.pid(0)]);
    fs::remove_dir_all(&live).unwrap();
    copy(&old, &live);
    cluster.up(&[]);
    cluster.assert_hello(0..1, 1, "one");
}

#[test]
fn a_node_starts_while_its_killed_predecessor_still_holds_its_folder_and_ports() {
    let mut cluster = Cluster::start(1);
    cluster.deploy_hello("one");
    for _ in 0..5 {
        process::signal(cluster.pid(0), Signal::KILL);
        cluster.restart(0);
        wait_until("the new process", || !process::children(cluster.pid(0), "internal").is_empty());
        cluster.wait_ready(0);
    }

    // The kernel seldom takes long enough over so small a process, so the test stands in for one.
    cluster.kill(0);
    let folder = File::open(cluster.data(0)).unwrap();
    folder.lock().unwrap();
    let port = TcpListener::bind(&cluster.file.nodes[0].calls).unwrap();
    cluster.restart(0);
    std::thread::sleep(Duration::from_millis(400));
    folder.unlock().unwrap();
    std::thread::sleep(Duration::from_millis(400));
    drop(port);
    cluster.wait_ready(0);
    cluster.assert_hello(0..1, 1, "one");
}

#[test]
fn a_reboot_that_would_stop_a_shard_is_warned_of_in_the_status_and_at_the_stop() {
    let cluster = Cluster::start(3);
    let status = || cluster.cli(&["cluster", "status"]).ok();
    assert!(!status().contains("reboot"));
    cluster.kill(2);
    wait_until("the warning", || status().contains("Do not reboot n1 n2."));
    wait_until("the second node to miss the third", || {
        cluster.control(1, "/v1/cluster").send().json(200)["members"][2]["alive"] == false
    });
    process::signal(cluster.pid(1), Signal::TERM);
    let log = || fs::read_to_string(cluster.data(1).with_extension("log")).unwrap();
    wait_until("the stop to warn", || log().contains("RebootWouldWait"));
}
