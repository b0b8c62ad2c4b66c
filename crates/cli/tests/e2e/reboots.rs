//! What a node may conclude from its own disk: all after a restart, and nothing after a reboot.

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use crate::harness::process::{self, Signal};
use crate::harness::{Cluster, wait_until};

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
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
