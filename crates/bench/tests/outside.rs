//! Replays against a node that the load tool knows only by its addresses, as on another machine.
//! Needs `torpor` beside `torpor-bench`, which `cargo test --workspace` builds.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::TcpSocket;

const BENCH: &str = env!("CARGO_BIN_EXE_torpor-bench");
const PATIENCE: Duration = Duration::from_secs(180);
/// Far more than a short deadline, its grace and the allowance.
const HOLD: Duration = Duration::from_secs(1);
const SHORT_DEADLINE_MS: u64 = 200;

/// Asks the process to end when it is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
        let _ = self.0.wait();
    }
}

struct Cluster {
    _up: Running,
    folder: TempDir,
    /// What the load tool is told.
    file: Value,
    pid: Pid,
}

impl Cluster {
    fn up() -> Cluster {
        let folder = TempDir::new().unwrap();
        let data = folder.path().join("cluster");
        let mut up = Command::new(Path::new(BENCH).with_file_name("torpor"));
        up.args(["up", "--port=0", "--nodes=1", "--cores=1", "--cells=32", "--data"]).arg(&data);
        let up = Running(up.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        let began = Instant::now();
        while !data.join("cluster.json").exists() {
            assert!(began.elapsed() < PATIENCE);
            thread::sleep(Duration::from_millis(20));
        }
        let text = std::fs::read(data.join("cluster.json")).unwrap();
        let mut file: Value = serde_json::from_slice(&text).unwrap();
        let pid = file["nodes"][0]["pid"].take().as_i64().unwrap();
        Cluster { _up: up, folder, file, pid: Pid::from_raw(pid as i32).unwrap() }
    }

    fn write(&self, name: &str, text: String) -> PathBuf {
        let path = self.folder.path().join(name);
        std::fs::write(&path, text).unwrap();
        path
    }

    /// Of 40 calls in two seconds.
    fn replay(&self, deadline_ms: u64) -> Command {
        self.replay_with(deadline_ms, &[])
    }

    /// The same with one of these changes each half second.
    fn replay_with(&self, deadline_ms: u64, changes: &[&str]) -> Command {
        let change = |(op, index)| json!({"at_us": index * 500_000, "op": op, "tenant": "t", "service": "s"});
        let service =
            json!({"op": "service", "tenant": "t", "service": "s", "kind": "echo", "size_kb": 80});
        let call = |index: u64| {
            json!({"at_us": index * 50_000, "op": "call", "tenant": "t", "service": "s",
                   "body_bytes": 100, "deadline_ms": deadline_ms})
        };
        let lines = [service].into_iter().chain((0..40).map(call));
        let lines = lines.chain(changes.iter().zip(1_u64..).map(change));
        let trace = self.write("trace", lines.map(|line| format!("{line}\n")).collect());
        let mut replay = Command::new(BENCH);
        replay.arg("replay").arg(trace).arg("--json").stdout(Stdio::piped()).stderr(Stdio::piped());
        replay.arg("--cluster").arg(self.write("remote.json", self.file.to_string()));
        replay
    }
}

fn report(output: &Output) -> Value {
    let report: Result<Value, _> = serde_json::from_slice(&output.stdout);
    let report = report.unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    assert_eq!(report["held"], output.status.success());
    report
}

/// Passes connections on to `target`, and holds each answer back.
fn slow_proxy(target: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let copy = |mut from: TcpStream, mut to: TcpStream, hold| {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            thread::sleep(hold);
            let _closed = to.write_all(&buffer[..length]);
        }
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let node = TcpStream::connect(target).unwrap();
            let (from, to) = (client.try_clone().unwrap(), node.try_clone().unwrap());
            thread::spawn(move || copy(from, to, Duration::ZERO));
            thread::spawn(move || copy(node, client, HOLD));
        }
    });
    address
}

#[test]
fn among_outside_faults_a_well_entry_is_blamed_for_late_answers() {
    let mut cluster = Cluster::up();
    let calls = cluster.file["nodes"][0]["calls"].as_str().unwrap().parse().unwrap();
    cluster.file["nodes"][0]["calls"] = json!(slow_proxy(calls));
    let began = Instant::now();
    // On a busy machine a node may really be unwell, or the load tool stalled, for a whole run.
    loop {
        let mut replay = cluster.replay(SHORT_DEADLINE_MS);
        let report = report(&replay.arg("--outside-faults").output().unwrap());
        let Value::Object(excused) = &report["violations"]["excused"] else { panic!("{report}") };
        let excused: u64 = excused.values().filter_map(Value::as_u64).sum();
        let blamed = report["violations"]["counts"]["late_answer"].as_u64().unwrap_or(0);
        assert!(blamed + excused >= 40, "{report}");
        if blamed > 0 {
            return assert_eq!(report["held"], false);
        }
        assert!(began.elapsed() < PATIENCE, "{report}");
    }
}

#[test]
fn among_outside_faults_a_frozen_entry_is_excused() {
    let cluster = Cluster::up();
    let mut replay = cluster.replay(SHORT_DEADLINE_MS);
    let mut replay = replay.args(["--outside-faults", "--hold"]).spawn().unwrap();
    let mut said = BufReader::new(replay.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.starts_with("waiting for SIGUSR1")));
    kill_process(cluster.pid, Signal::STOP).unwrap();
    kill_process(Pid::from_child(&replay), Signal::USR1).unwrap();
    let began = said.any(|line| line.starts_with("replaying"));
    thread::sleep(Duration::from_secs(10));
    kill_process(cluster.pid, Signal::CONT).unwrap();
    assert!(began);
    let report = report(&replay.wait_with_output().unwrap());
    assert_eq!(report["held"], true, "{report}");
    assert_eq!(report["faults"][0]["kind"], "slow");
    assert!(report["violations"]["excused"]["entry"].as_u64().unwrap() > 0, "{report}");
}

#[test]
fn a_forwarder_beside_the_node_gives_the_floor_and_meters_both() {
    let mut cluster = Cluster::up();
    let reserved = TcpSocket::new_v4().unwrap();
    reserved.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    reserved.set_reuseaddr(true).unwrap();
    cluster.file["nodes"][0]["floor"] = json!(reserved.local_addr().unwrap());
    let mut floor = Command::new(BENCH);
    floor.arg("floor").arg(cluster.write("floor.json", cluster.file.to_string()));
    floor.arg(cluster.file["nodes"][0]["name"].as_str().unwrap()).stderr(Stdio::null());
    let _floor = Running(floor.spawn().unwrap());

    let (mut replay, timeline) = (cluster.replay(30_000), cluster.folder.path().join("timeline"));
    let report = report(&replay.args(["--floor", "--timeline"]).arg(&timeline).output().unwrap());
    assert_eq!(report["held"], true, "{report}");
    let floor = &report["floors"]["floor_no_hop"];
    assert_eq!(floor["outcomes"], json!({"success": 40}));
    let segments = |of: &Value, by: &str| of["cost"][by]["segments_per_call"].as_f64().unwrap();
    for figures in [floor, &report] {
        assert!(segments(figures, "processes") > 0.0, "{report}");
        assert!(segments(figures, "machines") > 0.0, "{report}");
    }

    // Two load tools see the same cost, and have each made half of the calls.
    let sum = Command::new(BENCH).arg("sum").args([&timeline; 2]).output().unwrap();
    let sum = String::from_utf8(sum.stdout).unwrap();
    let rows = sum.lines().filter_map(|line| line.strip_prefix("  processes"));
    let summed: Vec<f64> =
        rows.map(|it| it.split_whitespace().nth(1).unwrap().parse().unwrap()).collect();
    assert_eq!(summed.len(), 2, "{sum}");
    for (summed, figures) in summed.into_iter().zip([floor, &report]) {
        assert!((2.0 * summed - segments(figures, "processes")).abs() < 0.02, "{sum}");
    }
}

#[test]
fn two_replays_share_a_service_that_one_of_them_changes() {
    let cluster = Cluster::up();
    let [mut follower, mut maker] =
        [(); 2].map(|()| cluster.replay_with(30_000, &["rollout", "rollback", "rollout"]));
    let mut replays =
        [follower.arg("--follow=t"), &mut maker].map(|it| it.arg("--hold").spawn().unwrap());
    for replay in &mut replays {
        let mut said = BufReader::new(replay.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
        assert!(said.any(|line| line.starts_with("waiting for SIGUSR1")));
    }
    replays.iter().for_each(|it| kill_process(Pid::from_child(it), Signal::USR1).unwrap());
    let [follower, maker] = replays.map(|it| report(&it.wait_with_output().unwrap()));
    for report in [&follower, &maker] {
        assert_eq!(report["held"], true, "{report}");
        assert!(report["good_calls"].as_u64().unwrap() > 0, "{report}");
    }
    assert_eq!(maker["acknowledgment_ms"]["count"], 3);
    assert_eq!(follower["acknowledgment_ms"], Value::Null);
}
