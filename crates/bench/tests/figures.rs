//! Commands that only give figures still run to their end, and give each one. No figure is judged.
//! Needs `torpor` beside `torpor-bench`, which `cargo test --workspace` builds.

use std::fs;
use std::process::Command;
use std::sync::Mutex;

use tempfile::TempDir;

/// Each command is meant for a machine that does nothing else, and `waits` ends at the first refusal.
static MACHINE: Mutex<()> = Mutex::new(());

/// Its stdout, or all that it printed if it fails. Requires that it leaves no file behind.
fn run(arguments: &[&str]) -> Result<String, String> {
    let _alone = MACHINE.lock();
    let scratch = TempDir::new().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_torpor-bench"));
    let output = command.args(arguments).env("TMPDIR", scratch.path()).output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert_eq!(scratch.path().read_dir().unwrap().count(), 0, "{stdout}\n{stderr}");
    if output.status.success() { Ok(stdout) } else { Err(format!("{stdout}\n{stderr}")) }
}

fn printed_by(arguments: &[&str]) -> String {
    run(arguments).unwrap_or_else(|printed| panic!("{printed}"))
}

/// What each part of the last line is about.
fn loads_in(printed: &str) -> Vec<&str> {
    let parts = printed.lines().last().unwrap().split("; ");
    parts.filter_map(|part| Some(part.split_once(": ")?.0)).collect()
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
fn apps_plays_its_loads_on_kept_services_and_checks_their_answers() {
    let (apps, kept) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let app = apps.path().join("hello");
    fs::create_dir(&app).unwrap();
    let hello = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/hello/hello.wasm");
    fs::copy(hello, app.join("app.wasm")).unwrap();
    let play = |answer: &str, services: &str| {
        let call =
            format!(r#"{{ method = "GET", path = "/", status = 200, answer = "{answer}" }}"#);
        fs::write(app.join("calls.toml"), format!("percent = 100\ncalls = [{call}]")).unwrap();
        let [apps, kept] = [&apps, &kept].map(|it| it.path().to_str().unwrap());
        let size = ["--loads=waking,settled,hot", "--cores=1", "--window-ms=100", services];
        run(&[&["apps", apps, "--keep", kept], &size[..]].concat())
    };

    let printed = play("Hello", "--services=40").unwrap();
    let parts =
        ["24 apps and 16 stand-ins", "waking: 22 active", "settled: 2 active", "hot: 1 active"];
    for part in parts {
        assert!(printed.contains(part), "{part}:\n{printed}");
    }
    assert_eq!(printed.matches(" 2 wakes ").count(), 2, "{printed}");
    assert_eq!(loads_in(&printed), ["waking", "settled", "hot"], "{printed}");
    assert!(printed.ends_with("% of hot's capacity\n"), "{printed}");

    let printed = play("Goodbye", "--services=40").unwrap_err();
    assert!(printed.contains("answered GET /") && !printed.contains("Deploying"), "{printed}");
    let printed = play("Hello", "--services=41").unwrap_err();
    assert!(printed.contains("was filled with other"), "{printed}");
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

    let tools = format!("{guests}/target");
    let mut install = Command::new("npm");
    install.args([
        "install",
        "--no-audit",
        "--no-fund",
        "--prefix",
        &tools,
        "workerd@1.20270101.1",
    ]);
    let installed = (MACHINE.lock(), install.output().unwrap()).1;
    assert!(installed.status.success(), "{installed:?}");
    let workerd = format!("--workerd={tools}/node_modules/.bin/workerd");
    let size = ["--loads=waking", "--services=20", "--cores=1", "--window-ms=200"];
    let printed = printed_by(&[&["apps", &folder, &workerd], &size[..]].concat());
    assert_eq!(loads_in(&printed), ["waking", "waking on workerd"], "{printed}");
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

#[test]
#[ignore = "needs root, six cores, ip and haproxy"]
fn busy_machines_calls_through_haproxy_and_with_the_hop() {
    let size = ["--nodes=2", "--services=2500", "--machines=busy", "--busy-machine"];
    let routes = "--routes=haproxy,hop";
    let printed = printed_by(&[&["scenario", "busy-machines", routes], &size[..]].concat());
    for route in ["haproxy", "hop"] {
        let line = printed.lines().find_map(|it| it.split_once(&format!("busy, {route}: ")));
        let words = Vec::from_iter(line.unwrap_or_else(|| panic!("{printed}")).1.split(' '));
        let [failed, calls] = [words[0], words[2]].map(|it| it.parse::<u32>().unwrap());
        assert!(failed < calls / 2 && calls > 100, "{printed}");
    }
    assert!(printed.ends_with("every promise held\n"), "{printed}");
}
