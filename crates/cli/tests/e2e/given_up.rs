//! Nothing acts after its call is given up, and a planned move gives none up.

use std::io::{ErrorKind, Read};
use std::net::TcpListener;
use std::time::Duration;

use crate::harness::process::{self, Signal};
use crate::harness::{
    Answer, Cluster, Flow, Link, Network, OPEN_LOOPBACK, PATIENCE, wait_for, wait_until,
};
use crate::key_value::{CAPABLE, STORES, guest};
use crate::members::{groups_of, invite, join};

/// Many times the pause between two writes of a [`ticker`].
const QUIET: Duration = Duration::from_secs(1);

/// A guest that counts for as long as it may.
fn ticker(counter: &str) -> String {
    format!("times 280\nafter 100\nkv default increment {counter} 1")
}

fn read(cluster: &Cluster, node: usize, counter: &str) -> String {
    let command = format!("kv default get {counter}");
    let value = || Some(guest(cluster, node, "a", &command)).filter(|it| !it.starts_with("error"));
    wait_for("a read", value)
}

fn is_lost(answer: &Answer) -> bool {
    answer.outcome() == "failure" && answer.json(502)["code"] == "lease_lost"
}

/// Three nodes, of which the first only forwards.
fn with_bare_entry() -> (Cluster, Network) {
    let mut cluster = Cluster::start(3);
    let network = Network::between(&mut cluster);
    cluster.deploy("a", CAPABLE, &format!("{STORES}\ncapabilities.allowed_services = ['a']"));
    cluster.cli(&["node", "drain", "n1"]).ok();
    assert_eq!(guest(&cluster, 0, "a", "kv default open"), "done");
    (cluster, network)
}

#[test]
fn a_keyed_guest_stops_writing_before_its_key_is_lost() {
    let mut cluster = Cluster::start(5);
    let network = Network::between(&mut cluster);
    cluster.deploy("a", CAPABLE, STORES);
    let mut lost = 0;
    // One of these leads a ledger and not the service's shard, so the holder keeps its route lease.
    for other in [1, 2, 3] {
        let (keys, third) =
            ((0..20).map(|it| format!("k{other}-{it}")).collect::<Vec<_>>(), other % 3 + 1);
        let ask = |node, key: &str| cluster.call(node, "a", "/").key(key).post(ticker(key));
        for key in &keys {
            let first = ask(0, key).header("torpor-timeout-ms", "15000");
            std::thread::spawn(move || first.once());
            wait_until("a guest to count", || read(&cluster, third, key) != "absent");
        }
        // The holder's only neighbour has no link to that node either, so there is no detour.
        for ends in [[0, 1], [0, 2], [0, 3], [4, other]] {
            network.set(&ends, Link::Cut);
        }
        std::thread::sleep(Duration::from_secs(3));
        let is_lost = |key: &&String| {
            ask(third, key).header("torpor-timeout-ms", "200").once().is_ok_and(|it| is_lost(&it))
        };
        let counts = keys.iter().filter(is_lost).map(|key| (key, read(&cluster, third, key)));
        let counts: Vec<_> = counts.collect();
        network.set(&[], Link::WHOLE);
        std::thread::sleep(QUIET);
        for (key, count) in &counts {
            assert_eq!(read(&cluster, third, key), *count, "the guest of {key} went on");
        }
        lost += counts.len();
    }
    assert!(lost > 0, "no key was lost, so nothing was tested");
}

#[test]
fn a_guest_and_its_callee_stop_writing_before_their_entry_gives_up() {
    let (cluster, network) = with_bare_entry();
    let nested = format!("fetch http://a.torpor.internal/\n{}", ticker("nested"));
    for (counter, command) in [("direct", ticker("direct")), ("nested", nested)] {
        let call = cluster.call(0, "a", "/").post(command);
        let call = std::thread::spawn(move || call.send());
        wait_until("a guest to count", || read(&cluster, 1, counter) != "absent");
        network.set(&[0], Link::Cut);
        assert!(is_lost(&call.join().unwrap()));
        let count = read(&cluster, 1, counter);
        std::thread::sleep(QUIET);
        assert_eq!(read(&cluster, 1, counter), count, "the {counter} guest went on");
        network.set(&[], Link::WHOLE);
    }
}

#[test]
fn no_write_lands_after_the_deadline_when_the_entry_is_far_away() {
    let (cluster, network) = with_bare_entry();
    network.set(&[0], Link::Delayed(Duration::from_millis(200)));
    let mut late = 0;
    wait_until("three calls to run out of time", || {
        let stale = cluster.call(0, "a", "/").post("after 930\nkv default set k\nstale");
        if stale.header("torpor-timeout-ms", "1000").once().unwrap().status == 504 {
            assert_eq!(guest(&cluster, 1, "a", "kv default set k\nnext"), "done");
            std::thread::sleep(QUIET);
            assert_eq!(read(&cluster, 1, "k"), "next");
            late += 1;
        }
        late == 3
    });
    let keyed = cluster.call(0, "a", "/").key("late").post("after 900\nkv default set k\nstale");
    keyed.header("torpor-timeout-ms", "1000").once().unwrap();
    std::thread::sleep(QUIET);
    assert_eq!(read(&cluster, 1, "k"), "next");

    // A guest that has the time is merely slower.
    network.set(&[0], Link::Delayed(Duration::from_millis(300)));
    std::thread::sleep(QUIET);
    assert_eq!(guest(&cluster, 0, "a", "after 100\nkv default set k\nin time"), "done");
}

#[test]
fn a_drain_loses_no_firing() {
    let mut cluster = Cluster::start(1);
    let token = invite(&cluster, "heir", "127.0.0.2");
    let heir = join(&mut cluster, "heir", &token);
    wait_until("the new member to get replicas", || groups_of(&cluster, "heir") > Some(0));
    // Both nodes lead a shard, so several services make sure that the drained one has claimed a tick.
    let services = ["a", "b", "c", "d", "e", "f"];
    let firing = r#"variables.firing = "times 100\nafter 100\nkv default increment n 1""#;
    let schedule = "[[schedules]]\ncron = '* * * * * *'\npath = '/'\ngrace = '1s'";
    for service in services {
        cluster.deploy(service, CAPABLE, &format!("{STORES}\n{firing}\n{schedule}"));
    }
    cluster.cli(&["node", "drain", "n1"]).ok();
    for service in services {
        let fired = wait_for("two firings", || {
            let page = cluster.control(heir, &format!("S/{service}/schedules")).send().json(200);
            let recent = page["items"][0]["recent"].as_array().unwrap().iter();
            let fired: Vec<_> = recent.filter_map(|event| event.get("fired")).cloned().collect();
            (fired.len() >= 2).then_some(fired)
        });
        assert!(fired.iter().all(|firing| firing["status"] == 200), "{service}: {fired:?}");
    }
}

#[test]
fn the_rest_of_a_failed_calls_upload_is_dropped_with_a_reset() {
    let (cluster, server) =
        (Cluster::start_with(1, &OPEN_LOOPBACK), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}", server.local_addr().unwrap());
    cluster.deploy("a", CAPABLE, &format!("capabilities.allowed_outbound_hosts = [{url:?}]\nlimits = {{ timeout = '2m', cpu = '1m' }}"));
    // More than the sockets' buffers take.
    let ask = cluster.call(0, "a", "/").post(format!("fetch {url}/\n{}", "x".repeat(14 << 20)));
    let call = std::thread::spawn(move || ask.send());
    server.set_nonblocking(true).unwrap();
    let (mut socket, _) = wait_for("a connection", || server.accept().ok());
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.read_exact(&mut [0; 1000]).unwrap();
    for host in process::children(cluster.pid(0), "cell-host") {
        process::signal(host, Signal::KILL);
    }
    assert!(is_lost(&call.join().unwrap()));
    assert_eq!(socket.read_to_end(&mut Vec::new()).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn an_empty_error_with_a_left_over_length_is_no_failure_after_a_wait() {
    let cluster = Cluster::start(1);
    cluster.deploy("a", "guests/flow.wasm", "streaming = true");
    let mut flow = Flow::admitted(&cluster.call(0, "a", "/missing/100"), Flow::finish);
    assert_eq!(flow.read_to_end(), (Vec::new(), true));
}
