//! One tenant at its worst beside another, and what an operator can see of it.

use std::io::Write;
use std::net::TcpStream;

use rustix::process::{Pid, getpriority_process};
use torpor_model::Digest;
use torpor_model::limits::BODY_BYTES_MAX;

use crate::harness::process;
use crate::harness::{Ask, Cluster, PROBE, repo, wait_until};

const NICENESS_MAX: i32 = 19;

fn metrics(cluster: &Cluster) -> String {
    String::from_utf8(cluster.control(0, "/metrics").send().body.into()).unwrap()
}

/// `measure` is `depth`, `bound` or `wait_seconds`.
pub fn level(cluster: &Cluster, queue: &str, measure: &str) -> f64 {
    let (text, series) =
        (metrics(cluster), format!("torpor_queue_{measure}{{queue=\"{queue}\"}} "));
    text.lines().find_map(|line| line.strip_prefix(&series)).unwrap().parse().unwrap()
}

pub fn upload(cluster: &Cluster, tenant: &str, component: &[u8]) -> Ask {
    let digest = Digest::of(component);
    let path = format!("/v1/tenants/{tenant}/services/app/components/{digest}");
    cluster.control(0, &path).post(component.to_vec()).method("PUT")
}

pub fn add_tenant(cluster: &Cluster, tenant: &str) {
    cluster.control(0, &format!("/v1/tenants/{tenant}")).post("{}").method("PUT").send().json(201);
}

#[test]
fn the_manual_names_exactly_the_queues_that_the_metrics_show() {
    let cluster = Cluster::start(1);
    let (text, manual) = (metrics(&cluster), include_str!("../../../../docs/queues.md"));
    let series = text.lines().filter_map(|line| line.strip_prefix("torpor_queue_bound{queue=\""));
    let mut shown: Vec<_> = series.map(|rest| rest.split('"').next().unwrap()).collect();
    let rows = manual.lines().filter(|line| line.starts_with("| `"));
    let names = rows.flat_map(|row| row.split('|').nth(1).unwrap().split('`').skip(1).step_by(2));
    let mut documented: Vec<_> = names.collect();
    shown.sort_unstable();
    documented.sort_unstable();
    assert_eq!(shown, documented);
}

#[test]
fn guests_yield_to_the_node_and_compilers_to_guests() {
    let cluster = Cluster::start(1);
    let niceness = |pid: u32| getpriority_process(Pid::from_raw(pid as i32)).unwrap();
    let node = cluster.pid(0);
    for (role, steps) in [("cell-host", 5), ("compiler", 15)] {
        let lowered = |pid: &u32| niceness(*pid) == (niceness(node) + steps).min(NICENESS_MAX);
        wait_until(role, || {
            let children = process::children(node, role);
            !children.is_empty() && children.iter().all(lowered)
        });
    }
}

#[test]
fn slow_readers_have_new_calls_refused_and_no_response_lost() {
    let cluster = Cluster::start(1);
    crate::harness::expect_refusals();
    cluster.deploy("probe", PROBE, "");
    add_tenant(&cluster, "slow");
    let probe = std::fs::read(repo(PROBE)).unwrap();
    upload(&cluster, "slow", &probe).send().json(201);
    let change = format!("{{\"component\": \"{}\"}}", Digest::of(&probe));
    cluster.control(0, "/v1/tenants/slow/services/app/generations").post(change).send().json(201);

    let (address, largest) = (&cluster.file.nodes[0].calls, format!("/bytes/{BODY_BYTES_MAX}"));
    let mut readers = Vec::new();
    wait_until("a call to be refused for room", || {
        let mut reader = TcpStream::connect(address).unwrap();
        write!(reader, "GET {largest} HTTP/1.1\r\nHost: app.slow.localhost\r\n\r\n").unwrap();
        let mut start = [0; 1024];
        reader.peek(&mut start).unwrap();
        readers.push(reader);
        assert!(!start.starts_with(b"HTTP/1.1 502"));
        String::from_utf8_lossy(&start).contains("no room for more responses")
    });
    assert!(level(&cluster, "body_bytes", "depth") > level(&cluster, "body_bytes", "bound") / 5.0);
    assert_eq!(cluster.call(0, "probe", &largest).send().text().len(), BODY_BYTES_MAX);
    assert_eq!(Ask::new(address, "app.slow.localhost", "/bytes/100").send().text().len(), 100);

    drop(readers);
    wait_until("all room to be free", || level(&cluster, "body_bytes", "depth") == 0.0);
}
