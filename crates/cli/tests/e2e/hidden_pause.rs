//! A node is stopped together with its clock, as by a hypervisor, and nothing stale comes of that.

use std::fs::{self, File};
use std::process::Command;
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use crate::certificates::Made;
use crate::harness::process::{self, Signal};
use crate::harness::{Ask, Cluster, Link, Network, OPEN_LOOPBACK, Origin, repo, run, wait_until};
use crate::key_value::{CAPABLE, STORES, guest};

const PAUSED: usize = 2;
/// The node's clock starts this far ahead of its cell hosts', which do not get the library.
const LEAD: Duration = Duration::from_secs(600);
/// So much of a pause stays visible, so that no thread sees time run backwards.
const VISIBLE: Duration = Duration::from_millis(50);

/// Restarts the node with a clock that is ahead by the length of the returned file, in milliseconds.
fn give_slipping_clock(cluster: &mut Cluster) -> File {
    let [library, lead_path] = ["slipping_clock.so", "clock-lead"].map(|it| cluster.path(it));
    let source = repo("crates/cell/examples/slipping_clock.rs");
    let mut rustc = Command::new("rustc");
    run(rustc.args(["--edition=2024", "--crate-type=cdylib", &source, "-o"]).arg(&library)).ok();
    let lead = File::create(&lead_path).unwrap();
    lead.set_len(LEAD.as_millis() as u64).unwrap();
    let prefix = [
        "env".to_owned(),
        format!("LD_PRELOAD={}", library.display()),
        format!("CLOCK_LEAD_FILE={}", lead_path.display()),
    ];
    cluster.kill(PAUSED);
    cluster.file.nodes[PAUSED].command.splice(..0, prefix);
    cluster.restart(PAUSED);
    cluster.wait_ready(PAUSED);
    lead
}

fn stop(cluster: &Cluster) -> Instant {
    let pid = cluster.pid(PAUSED);
    process::signal(pid, Signal::STOP);
    wait_until("the node to stop", || process::is_stopped(pid));
    Instant::now()
}

fn go_on(cluster: &Cluster, lead: &File, stopped_at: Instant) {
    let hidden = stopped_at.elapsed().saturating_sub(VISIBLE);
    lead.set_len((LEAD - hidden).as_millis() as u64).unwrap();
    process::signal(cluster.pid(PAUSED), Signal::CONT);
}

fn await_leap(cluster: &Cluster) {
    let log = cluster.path(&format!("restarted-{PAUSED}.log"));
    wait_until("the node to learn of its pause", || {
        fs::read_to_string(&log).unwrap().contains("ClockLeapt")
    });
}

#[test]
fn a_node_whose_clock_stood_still_shows_no_old_route_and_sends_no_request() {
    let (origin, mut cluster) = (Origin::start("http"), Cluster::start_with(3, &OPEN_LOOPBACK));
    let network = Network::between(&mut cluster);
    let lead = give_slipping_clock(&mut cluster);
    cluster.deploy_hello("old");
    let grant = format!("capabilities.allowed_outbound_hosts = [{:?}]", origin.url);
    cluster.deploy("fetcher", CAPABLE, &grant);
    let fetch = format!("fetch {}/", origin.url);
    assert!(guest(&cluster, PAUSED, "fetcher", &fetch).starts_with("200"));
    cluster.call(PAUSED, "later", "/").send().problem(404, "service_not_found");
    cluster.assert_hello(PAUSED..3, 1, "old");

    let stopped_at = stop(&cluster);
    // Otherwise what waits in its sockets would tell it at once.
    network.set(&[PAUSED], Link::Cut);
    cluster.deploy_hello("new");
    cluster.deploy("fetcher", CAPABLE, "");
    cluster.deploy("later", CAPABLE, "");
    let requests = origin.requests().len();
    let calls = [
        cluster.call(PAUSED, "hello", "/"),
        cluster.call(PAUSED, "later", "/"),
        cluster.call(PAUSED, "fetcher", "/").post(fetch),
    ];
    let calls = calls.map(|call| thread::spawn(move || call.once().unwrap()));
    go_on(&cluster, &lead, stopped_at);
    for call in calls {
        let answer = call.join().unwrap();
        let shows_nothing = answer.header("torpor-generation").is_none();
        assert!([502, 503].contains(&answer.status) && shows_nothing, "{answer:?}");
    }
    assert_eq!(origin.requests().len(), requests, "a grant that was taken back was used");

    network.set(&[], Link::WHOLE);
    await_leap(&cluster);
    cluster.assert_hello(PAUSED..3, 2, "new");
}

#[test]
fn a_node_whose_clock_stood_still_gives_a_domains_former_service_nothing() {
    const DOMAIN: &str = "shop.example.test";
    let mut cluster = Cluster::start(3);
    let network = Network::between(&mut cluster);
    let (lead, certificate) = (give_slipping_clock(&mut cluster), Made::new(DOMAIN));
    let visit = |path| Ask::new(&cluster.file.nodes[PAUSED].calls, DOMAIN, path);
    cluster.deploy_hello("hi");
    cluster.cli(&["domain", "add", "hello", DOMAIN]).ok();
    certificate.put(&cluster, DOMAIN, &cluster.file.token).ok();
    wait_until("the certificate", || certificate.is_shown(&cluster, PAUSED, DOMAIN));
    assert_eq!(visit("/").send().status, 200);

    let stopped_at = stop(&cluster);
    network.set(&[PAUSED], Link::Cut);
    cluster
        .control(0, &format!("S/hello/domains/{DOMAIN}"))
        .method("DELETE")
        .key("k")
        .send()
        .json(200);
    go_on(&cluster, &lead, stopped_at);
    let assert_is_gone = || {
        assert_eq!(visit("/private").once().unwrap().outcome(), "refusal");
        assert!(!certificate.is_shown(&cluster, PAUSED, DOMAIN));
    };
    assert_is_gone();
    network.set(&[], Link::WHOLE);
    await_leap(&cluster);
    assert_is_gone();

    cluster.call(PAUSED, "hello", "/last").send();
    wait_until("the node's records", || {
        let records = cluster.control(PAUSED, "S/hello/requests").send().json(200).to_string();
        assert!(!records.contains("/private"), "{records}");
        records.contains("/last")
    });
}

#[test]
fn a_node_whose_clock_stood_still_shows_a_revoked_token_no_later_value() {
    const READERS: usize = 24;
    const ENTRY: &str = "S/a/stores/default/keys/k";
    let mut cluster = Cluster::start(3);
    let lead = give_slipping_clock(&mut cluster);
    cluster.deploy("a", CAPABLE, STORES);
    let store =
        |value| cluster.control(0, ENTRY).post(value).method("PUT").key(value).send().status;
    assert!(store("before") < 300);
    let issued = cluster.control(0, "/v1/tenants/default/tokens").post("{}").send().json(201);
    let [id, token] = ["id", "token"].map(|it| issued[it].as_str().unwrap());
    let all_read = &Barrier::new(READERS + 1);
    thread::scope(|scope| {
        for _ in 0..READERS {
            let read = cluster.anonymous(PAUSED, ENTRY).token(token);
            scope.spawn(move || {
                let first = read.send();
                all_read.wait();
                assert_eq!(first.body, "before");
                let answers = std::iter::repeat_with(|| read.send());
                for answer in answers.take_while(|it| it.status != 401) {
                    assert_ne!(answer.body, "afterwards");
                }
            });
        }
        all_read.wait();
        assert_eq!(guest(&cluster, PAUSED, "a", "kv default open"), "done");
        let stopped_at = stop(&cluster);
        let revoke = cluster.control(0, &format!("/v1/tenants/default/tokens/{id}"));
        revoke.method("DELETE").key("k").send().json(200);
        assert!(store("afterwards") < 300);
        go_on(&cluster, &lead, stopped_at);
    });
}
