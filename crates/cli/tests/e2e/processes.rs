//! A node's children: replaced when they fail, and never left behind.

use crate::harness::process::{self, Signal};
use crate::harness::{Answer, Cluster, PROBE, raw, wait_for, wait_until};

/// Fills both hosts' cells, signals one host, and checks that only its calls fail.
fn lose_a_cell_host(signal: Signal) {
    let cluster = Cluster::start_with(1, &["--cores", "2", "--cells", "4"]);
    cluster.deploy("probe", PROBE, "");
    let hosts = process::children(cluster.pid(0), "cell-host");
    assert_eq!(hosts.len(), 2);

    let sleep = || cluster.call(0, "probe", "/sleep/8000");
    let sleepers = [(); 4].map(|()| sleep()).map(|ask| std::thread::spawn(move || ask.send()));
    cluster.wait_busy(0, 4);
    process::signal(hosts[0], signal);

    let answers: [Answer; 4] = sleepers.map(|sleeper| sleeper.join().unwrap());
    let (slept, lost): (Vec<_>, Vec<_>) = answers.iter().partition(|answer| answer.status == 200);
    assert_eq!((slept.len(), lost.len()), (2, 2), "{answers:?}");
    for answer in lost {
        answer.problem(502, "lease_lost");
    }

    process::wait_gone(&hosts[..1]);
    wait_until("a new cell host", || process::children(cluster.pid(0), "cell-host").len() == 2);
    assert!(process::is_alive(hosts[1]));
    let _sleepers = [(); 4].map(|()| sleep()).map(|ask| std::thread::spawn(move || ask.once()));
    cluster.wait_busy(0, 4);
}

#[test]
fn a_killed_cell_host_is_replaced_and_fails_only_its_own_calls() {
    lose_a_cell_host(Signal::KILL);
}

#[test]
fn a_frozen_cell_host_is_replaced_and_fails_only_its_own_calls() {
    lose_a_cell_host(Signal::STOP);
}

#[test]
fn children_are_replaced_also_after_the_executable_was() {
    let mut cluster = Cluster::start(1);
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let installed = folder.path().join("torpor");
    let program = &mut cluster.file.nodes[0].command[0];
    std::fs::hard_link(&program, &installed).unwrap();
    *program = installed.display().to_string();
    cluster.kill(0);
    cluster.restart(0);
    cluster.wait_ready(0);

    std::fs::remove_file(&installed).unwrap();
    std::fs::write(&installed, "another build").unwrap();
    let children = process::children(cluster.pid(0), "internal");
    children.iter().for_each(|child| process::signal(*child, Signal::KILL));
    process::wait_gone(&children);
    let replaced = || process::children(cluster.pid(0), "internal").len() == children.len();
    wait_until("new children", replaced);
    cluster.wait_ready(0);
    cluster.deploy_hello("one");
    cluster.assert_hello(0..1, 1, "one");
}

fn family(cluster: &Cluster, node: usize) -> Vec<u32> {
    let children = process::children(cluster.pid(node), "internal");
    assert!(!children.is_empty());
    [children, vec![cluster.pid(node)]].concat()
}

#[test]
fn children_die_with_their_node_which_up_reports_and_leaves_dead() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("one");
    let family = family(&cluster, 0);
    process::signal(family[0], Signal::STOP);
    cluster.kill(0);
    process::wait_gone(&family);

    wait_for("up to report it", || cluster.up_output().find("n1 ended"));
    assert_eq!(cluster.deploy_hello("two"), 2);
    let up = cluster.up.as_mut().unwrap();
    assert_eq!((up.ended(), process::children(up.pid(), "node").len()), (None, 2));
    wait_until("the status to show it", || {
        cluster
            .cli(&["cluster", "status"])
            .ok()
            .lines()
            .any(|it| it.starts_with("n1") && it.ends_with("silent"))
    });

    cluster.restart(0);
    cluster.wait_ready(0);
    cluster.assert_hello(0..3, 2, "two");
}

#[test]
fn no_process_outlives_up_however_it_ends() {
    let mut cluster = Cluster::unfounded(2);
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        cluster.up(&["--nodes", "2", "--port", "0", "--cores", "1"]);
        let everybody = [family(&cluster, 0), family(&cluster, 1)].concat();
        process::signal(cluster.pid(1), Signal::STOP);
        let status = cluster.up.take().unwrap().stop(signal);
        assert_eq!(status.success(), signal != Signal::KILL);
        process::wait_gone(&everybody);
    }
}

#[test]
fn one_thread_keeps_a_large_nodes_busy_core_and_gives_it_back() {
    const STREAMS: u32 = 64;
    let cluster = Cluster::start_with(1, &["--cores", "12", "--cells", "1536"]);
    cluster.deploy("probe", PROBE, "");
    let kept_seconds = || {
        let metrics = cluster.control(0, "/metrics").send();
        let mut lines = str::from_utf8(&metrics.body).unwrap().lines();
        let value = lines.find_map(|it| it.strip_prefix("torpor_core_kept_seconds_total "));
        value.unwrap().parse::<f64>().unwrap()
    };
    let host = "probe.default.localhost";
    let head = |index| raw::head(2 * index + 1, host, "/counter", &[], raw::END_STREAM);
    let calls = [raw::opening(), (0..STREAMS).flat_map(head).collect()].concat();
    wait_until("the core to be kept", || {
        let mut sockets = [(); 48].map(|()| raw::connect(&cluster.file.nodes[0].calls));
        sockets.iter_mut().for_each(|socket| raw::send(socket, &calls));
        for body in sockets.iter_mut().flat_map(|it| raw::bodies_of_http2(it, STREAMS as usize)) {
            assert!(body == "1" || body.contains("\"code\""), "{body}");
        }
        kept_seconds() > 0.0
    });
    wait_until("the keeper to leave", || {
        let before = kept_seconds();
        assert_eq!(cluster.call(0, "probe", "/counter").send().text(), "1");
        kept_seconds() == before
    });
}

#[test]
fn a_call_on_a_killed_node_fails_before_its_silence_counts_at_an_entry_with_no_replica() {
    let cluster = Cluster::start(2);
    cluster.cli(&["node", "drain", "n2"]).ok();
    wait_until("n2 to know that it holds nothing", || {
        cluster.control(1, "/v1/node").send().json(200)["replicas"] == serde_json::json!([])
    });
    cluster.deploy("probe", PROBE, "");
    let ask = cluster.call(1, "probe", "/sleep/8000");
    let sleeper = std::thread::spawn(move || ask.send());
    cluster.wait_busy(0, 1);
    cluster.kill(0);
    let killed = std::time::Instant::now();
    sleeper.join().unwrap().problem(502, "lease_lost");
    assert!(killed.elapsed().as_millis() < 1400, "{:?}", killed.elapsed());
}
