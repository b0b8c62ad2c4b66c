//! Replays traces against real node processes. Needs `torpor` beside `torpor-bench`, which
//! `cargo test --workspace` builds.
//!
//! These assert safety, recovery and deadlines. A busy machine excuses only the stalls that were measured.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::{Command, Output};

use serde_json::{Value, json};
use tempfile::TempDir;

const KINDS: [&str; 8] = ["echo", "json", "cpu", "sleep", "big", "trap", "spin", "hog"];
const BENIGN: u64 = 5;

/// Replays in a temporary folder of its own, and requires that nothing is left behind.
fn replay(lines: &[Value], arguments: &[&str]) -> (Output, Vec<Value>) {
    let (folder, scratch) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let (trace, history) = (folder.path().join("trace"), folder.path().join("history"));
    std::fs::write(&trace, lines.iter().map(|line| format!("{line}\n")).collect::<String>())
        .unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_torpor-bench"));
    command.arg("replay").arg(&trace).arg("--history").arg(&history).args(arguments);
    command.args(["--json", "--cores=1", "--cells=32", "--busy-machine"]);
    let output = command.env("TMPDIR", scratch.path()).output().unwrap();
    assert_eq!(scratch.path().read_dir().unwrap().count(), 0);
    assert_eq!(processes_in(scratch.path()), 0);
    let history = std::fs::read_to_string(history).unwrap_or_default();
    (output, history.lines().map(|line| serde_json::from_str(line).unwrap()).collect())
}

fn processes_in(folder: &Path) -> usize {
    let commands =
        procfs::process::all_processes().unwrap().filter_map(|it| it.ok()?.cmdline().ok());
    commands.filter(|command| command.iter().any(|it| Path::new(it).starts_with(folder))).count()
}

fn report(output: &Output) -> Value {
    let (stdout, stderr) = (str::from_utf8(&output.stdout), str::from_utf8(&output.stderr));
    assert!(output.status.success(), "{}\n{}", stdout.unwrap(), stderr.unwrap());
    serde_json::from_slice(&output.stdout).unwrap()
}

fn services(count: u64) -> Vec<Value> {
    let line = |kind| json!({"op": "service", "tenant": "t", "service": kind, "kind": kind, "size_kb": 80});
    KINDS.iter().take(count as usize).map(line).collect()
}

fn call(at_ms: u64, service: &str, deadline_ms: u64) -> Value {
    json!({"at_us": at_ms * 1000, "op": "call", "tenant": "t", "service": service,
           "body_bytes": 300, "work_us": 2000, "deadline_ms": deadline_ms})
}

fn change(at_ms: u64, op: &str, service: &str) -> Value {
    json!({"at_us": at_ms * 1000, "op": op, "tenant": "t", "service": service})
}

fn fault(at_ms: u64, action: &str, node: u32) -> Value {
    json!({"at_us": at_ms * 1000, "op": "fault", "action": action, "nodes": [node]})
}

#[test]
fn every_promise_holds_through_every_fault() {
    let mut lines = services(BENIGN);
    for (at_ms, action, node) in [
        (500, "freeze", 0),
        (4000, "thaw", 0),
        (5000, "cut", 1),
        (8500, "heal", 1),
        (9500, "kill", 0),
        (10_500, "restart", 0),
        (13_000, "kill", 2),
        (13_500, "stale", 2),
        (16_000, "wipe", 2),
    ] {
        lines.push(fault(at_ms, action, node));
    }
    let calls = 900;
    for index in 0..calls {
        let (at_ms, service) = (index * 20, KINDS[(index % BENIGN) as usize]);
        let mut line = call(at_ms, service, 6000);
        if index % 3 == 0 {
            // Ten requests in a row share each key and service, over three seconds.
            line["call_id"] = format!("key/{}", index / 150).into();
            lines.push(line.clone());
        }
        lines.push(line);
        if index % 41 == 0 {
            lines.push(change(at_ms, if index % 4 == 3 { "rollback" } else { "rollout" }, service));
        }
    }
    lines.push(change(6000, "deploy", "new"));

    let (output, history) = replay(&lines, &["--nodes=3"]);
    let report = report(&output);
    assert_eq!(report["calls"], calls + calls / 3);
    assert_eq!(report["acknowledgment_ms"]["count"], calls.div_ceil(41) + 1);
    let count = |wanted: fn(&Value) -> bool| history.iter().filter(|it| wanted(it)).count() as u64;
    assert_eq!(count(|it| it["op"] == "call"), calls + calls / 3);
    assert!(count(|it| it["ending"]["answered"]["guest"]["version"] == 2) > 0);
    assert!(count(|it| it["ending"]["answered"]["replayed"] == true) > 0);
    assert!(count(|it| it["op"] == "lookup") > 0);
    for kind in ["down", "frozen", "cut"] {
        assert!(history.iter().any(|it| it["op"] == "fault" && it["kind"] == kind), "{kind}");
    }
}

#[test]
fn calls_that_outlast_their_deadlines_are_answered_in_time_also_beside_a_freeze_and_a_cut() {
    let mut lines = services(BENIGN);
    for (at_ms, action, node) in
        [(500, "freeze", 0), (800, "thaw", 0), (1500, "cut", 1), (4000, "heal", 1)]
    {
        lines.push(fault(at_ms, action, node));
    }
    for index in 0..200 {
        let mut line = call(index * 25, "sleep", 300);
        line["work_us"] = 2_000_000.into();
        if index % 3 == 0 {
            line["call_id"] = format!("key/{index}").into();
        }
        lines.push(line);
    }
    let report = report(&replay(&lines, &["--nodes=3"]).0);
    assert!(report["outcomes"]["deadline_exceeded"].as_u64() > Some(0), "{report}");
    assert!(report["outcomes"]["success"].is_null(), "{report}");
}

#[test]
fn each_kind_of_guest_ends_as_it_should() {
    let mut lines = services(KINDS.len() as u64);
    let order = ["echo", "json", "cpu", "sleep", "big", "trap", "hog", "spin", "missing"];
    lines.extend((0..).zip(order).map(|(index, kind)| call(index * 100, kind, 30_000)));
    // The spinner must reach its limit before its deadline, also with a small part of a core.
    let (output, history) = replay(&lines, &["--nodes=1", "--cpu-limit=500ms"]);
    let outcomes = json!({"success": 5, "guest_trapped": 1, "memory_exceeded": 1,
                          "cpu_exceeded": 1, "service_not_found": 1});
    assert_eq!(report(&output)["outcomes"], outcomes);
    assert_eq!(history.iter().filter(|it| it["wake"] == true).count(), KINDS.len());
}

#[test]
#[ignore = "needs `guests/build.sh large`"]
fn javascript_and_python_answer_as_the_template_does() {
    for guest in ["echo-js", "echo-py"] {
        let file = format!("{}/../../guests/target/large/{guest}.wasm", env!("CARGO_MANIFEST_DIR"));
        let mut lines = services(1);
        lines.extend([call(0, "echo", 30_000), change(1, "rollout", "echo")]);
        let (output, history) = replay(&lines, &["--nodes=1", &format!("--language={file}:1")]);
        assert_eq!(report(&output)["outcomes"], json!({"success": 1}));
        assert!(String::from_utf8_lossy(&output.stderr).contains(&format!("  1 from {file:?}")));
        assert!(
            history.iter().any(|it| it["op"] == "change" && it["action"]["deploy"]["version"] == 2)
        );
    }
}

#[test]
fn a_deleted_service_is_gone_and_the_timeline_adds_up() {
    let mut lines = services(1);
    lines.extend([call(0, "echo", 30_000), change(3000, "delete", "echo")]);
    let timeline = tempfile::NamedTempFile::new().unwrap();
    let path = timeline.path().to_str().unwrap();
    let options = ["--nodes=1", "--timeline", path, "--retention=10m", "--watch=1s"];
    let (output, history) = replay(&lines, &options);
    assert_eq!(report(&output)["calls"], 1);
    assert!(history.iter().any(|it| it["op"] == "read" && it["generation"].is_null()));
    assert!(String::from_utf8_lossy(&output.stderr).contains("\n     0    n1 "));

    let mut sum = Command::new(env!("CARGO_BIN_EXE_torpor-bench"));
    let sum = String::from_utf8(sum.args(["sum", path, path]).output().unwrap().stdout).unwrap();
    assert!(sum.contains("\n  wake                 2 "), "{sum}");
}

#[test]
fn the_floor_takes_the_same_calls_and_each_part_is_metered() {
    let mut lines = services(2);
    lines.extend((0..300).map(|index| call(index * 10, KINDS[index as usize % 2], 30_000)));
    let report = report(&replay(&lines, &["--nodes=2", "--floor"]).0);
    let [no_hop, one_hop] = ["floor_no_hop", "floor_one_hop"].map(|it| &report["floors"][it]);
    for floor in [no_hop, one_hop] {
        assert_eq!(floor["outcomes"], json!({"success": 300}));
        assert_eq!(floor["wake_overhead_ms"]["count"], 2);
    }
    // A busy machine puts many calls into one segment, so only their presence is certain.
    for figures in [no_hop, one_hop, &report] {
        assert!(figures["cost"]["processes"]["segments_per_call"].as_f64().unwrap() > 0.0);
        assert!(figures["cost"]["machines"].is_null());
    }
    assert!(report["cost"]["processes"]["cpu_us_per_call"].as_f64().unwrap() > 0.0);
}

#[test]
fn a_bad_trace_or_binary_is_named_and_leaves_nothing() {
    let error = |lines: &[Value], torpor| {
        let (output, _) = replay(lines, &["--nodes=1", "--torpor", torpor]);
        assert_eq!(output.status.code(), Some(1));
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(error(&[call(1, "s", 1), call(0, "s", 1)], "/bin/false").contains("line 2: "));
    assert!(error(&services(1), "/bin/false").contains("started no cluster"));
    assert!(error(&services(1), "/missing").contains("pass --torpor"));
    let cut = json!({"op": "fault", "at_us": 0, "action": "cut", "nodes": [0]});
    let (output, _) = replay(&[cut], &["--nodes=3", "--resize=4"]);
    assert!(String::from_utf8(output.stderr).unwrap().contains("a trace with no `cut`"));
}

#[test]
fn by_the_map_a_quiet_service_enters_at_one_node_and_a_busy_one_at_all() {
    let mut lines = services(2);
    for at_ms in 0..1500 {
        lines.extend((at_ms % 3 == 0).then(|| call(at_ms, "echo", 6000)));
        lines.extend((at_ms % 50 == 0).then(|| call(at_ms, "json", 6000)));
    }
    let (output, history) = replay(&lines, &["--nodes=3", "--by-map"]);
    report(&output);
    let entries = |service: &str| {
        let calls = history.iter().filter(|it| it["op"] == "call");
        let calls = calls.filter(|it| it["service"].to_string().contains(service));
        calls.map(|it| it["entry"].as_u64().unwrap()).collect::<BTreeSet<_>>().len()
    };
    assert_eq!((entries("json"), entries("echo")), (1, 3));
}
