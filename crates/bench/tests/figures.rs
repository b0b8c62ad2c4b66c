//! Commands that only give figures still run to their end, and give each one. No figure is judged.
//! Needs `torpor` beside `torpor-bench`, which `cargo test --workspace` builds.

use std::process::Command;
use std::sync::Mutex;

use tempfile::TempDir;

/// Each command is meant for a machine that does nothing else, and `waits` ends at the first refusal.
static MACHINE: Mutex<()> = Mutex::new(());

/// Requires that it succeeds, and leaves no file behind.
fn printed_by(arguments: &[&str]) -> String {
    let _alone = MACHINE.lock();
    let scratch = TempDir::new().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_torpor-bench"));
    let output = command.args(arguments).env("TMPDIR", scratch.path()).output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(output.status.success(), "{stdout}\n{stderr}");
    assert_eq!(scratch.path().read_dir().unwrap().count(), 0);
    stdout
}

#[test]
fn waits_times_starts_commands_and_calls() {
    let probe = concat!(env!("CARGO_MANIFEST_DIR"), "/../../guests/probe.wasm");
    let printed = printed_by(&["waits", probe, "--nodes=1", "--repeats=1"]);
    let timed: Vec<_> = printed.lines().filter_map(|it| Some(it.split_once(": p50 ")?.0)).collect();
    for name in ["up, after a crash", "deploy, new code", "rollback", "call", "delete"] {
        assert!(timed.contains(&name), "{name}:\n{printed}");
    }
    for style in ["HTTP/1.1", "HTTP/2", "a new connection"] {
        assert!(timed.iter().any(|name| name.starts_with(style)), "{style}:\n{printed}");
    }
}

#[test]
#[ignore = "needs Node and its registry"]
fn apps_builds_and_calls_the_javascript_apps() {
    let names = ["orders", "shop", "wiki", "login", "graph"];
    let guests = concat!(env!("CARGO_MANIFEST_DIR"), "/../../guests");
    let torpor = env!("CARGO_BIN_EXE_torpor-bench").trim_end_matches("-bench");
    let mut build = Command::new(format!("{guests}/apps/build.sh"));
    let built = (MACHINE.lock(), build.args([torpor, "warmed"]).args(names).output().unwrap()).1;
    assert!(built.status.success(), "{built:?}");
    let folder = format!("{guests}/target/apps/warmed");
    let printed = printed_by(&["apps", &folder, "--services=1", "--warm-ms=1"]);
    assert!(names.iter().all(|name| printed.contains(&format!("\n| {name} | "))), "{printed}");
    assert!(printed.contains("All routes, 20/s"), "{printed}");
}

#[test]
fn forwarded_compares_calls_that_entries_run_with_calls_that_they_pass_on() {
    let size = ["--nodes=10", "--services=1000", "--own-code-every=1000", "--busy-machine"];
    let printed = printed_by(&[&["scenario", "forwarded"], &size[..]].concat());
    let percents_at_entries = |name: &str| -> Vec<u32> {
        let lines = printed.lines().filter(|line| line.trim_start().starts_with(name));
        let percent =
            |line: &str| line.strip_suffix("% ran at entries")?.rsplit(' ').next()?.parse().ok();
        lines.filter_map(percent).collect()
    };
    let [local, forwarded] = ["local at", "forwarded at"].map(percents_at_entries);
    assert_eq!([local.len(), forwarded.len()], [2, 2], "{printed}");
    assert!(local.iter().zip(forwarded).all(|(local, other)| *local > other), "{printed}");
    assert_eq!(printed.matches("times a local one").count(), 2, "{printed}");
    assert!(printed.ends_with("every promise held\n"), "{printed}");
}
