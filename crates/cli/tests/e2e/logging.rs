//! A node's own log: as JSON, from its children too, and when nobody reads it.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::harness::process::{self, Owned, Signal};
use crate::harness::{Cluster, run, wait_for, wait_until};

const RUN_FIRST: [&str; 4] = ["node", "run", "--config", ".torpor/n1.toml"];

fn restart_first(cluster: &mut Cluster, stderr: impl Into<Stdio>) -> Owned {
    cluster.kill(0);
    let mut command = cluster.command(&RUN_FIRST);
    let node = Owned::spawn(command.env("TORPOR_LOG_FORMAT", "json").stderr(stderr));
    cluster.file.nodes[0].pid = node.pid();
    cluster.wait_ready(0);
    node
}

/// Every whole line must have the stable fields.
fn events(log: &str) -> Vec<Value> {
    let parse = |line: &str| {
        let event: Value = serde_json::from_str(line).expect(line);
        humantime::parse_rfc3339(event["time"].as_str().unwrap()).unwrap();
        let texts = ["level", "node", "event", "message"].map(|field| event[field].is_string());
        assert!(texts == [true; 4] && event["event"] != "Other", "{line}");
        event
    };
    log.split_inclusive('\n').filter(|line| line.ends_with('\n')).map(parse).collect()
}

#[test]
fn a_node_and_its_children_log_json() {
    let mut cluster = Cluster::start(2);
    let path = cluster.path("json.log");
    let mut node = restart_first(&mut cluster, File::create(&path).unwrap());
    let find = |name: &str| {
        let log = || events(&fs::read_to_string(&path).unwrap());
        wait_for(name, || log().into_iter().find(|event| event["event"] == name))
    };
    assert_eq!(find("Started")["node"], "n1");
    assert!(find("Sized")["cell_hosts"].is_u64());

    fs::rename(cluster.data(0).join("code"), cluster.path("old-code")).unwrap();
    fs::create_dir_all(cluster.data(0).join("code")).unwrap();
    let from_child = find("CodeFolderReplaced");
    assert_eq!(json!([from_child["node"], from_child["child"]]), json!(["n1", "cell-host"]));

    cluster.kill(1);
    assert_eq!(find("LinkLost")["peer"], "n2");
    let lapse = find("LeaseLapsed");
    assert!(lapse["level"] == "warn" && lapse["group"].is_u64(), "{lapse}");
    assert!(node.stop(Signal::TERM).success());
    find("Stopping");

    fs::write(cluster.path(RUN_FIRST[3]), "\"a\\nb\" = 1").unwrap();
    let ran = run(cluster.command(&RUN_FIRST).env("TORPOR_LOG_FORMAT", "json"));
    let [failure] = &events(&ran.stderr)[..] else { panic!("{ran:?}") };
    assert_eq!((ran.code, &failure["event"]), (Some(1), &json!("NodeFailed")));
    run(cluster.command(&RUN_FIRST).env("TORPOR_LOG_FORMAT", "xml")).fails(1, "text or json");
}

#[test]
fn a_node_serves_and_stops_while_its_stderr_takes_nothing() {
    let mut cluster = Cluster::start(1);
    let (mut blocked, _unread) = UnixStream::pair().unwrap();
    blocked.set_nonblocking(true).unwrap();
    while blocked.write(&[0]).is_ok() {}
    blocked.set_nonblocking(false).unwrap();
    let mut node = restart_first(&mut cluster, std::os::fd::OwnedFd::from(blocked));
    cluster.assert_hello(0..1, cluster.deploy_hello("one"), "one");
    let hosts = || process::children(node.pid(), "cell-host");
    let first = hosts()[0];
    process::signal(first, Signal::KILL);
    wait_until("another cell host", || hosts().iter().any(|host| *host != first));
    cluster.assert_hello(0..1, cluster.deploy_hello("two"), "two");
    assert!(node.stop(Signal::TERM).success());
}
