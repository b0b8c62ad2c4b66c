//! Stopping a node costs no call, and neither does giving every node another engine.

pub mod switch;

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;

use http::Version;
use torpor_model::Digest;

use crate::harness::process::{self, Signal};
use crate::harness::{Answer, Ask, Cluster, HELLO, HELLO_P3, PROBE, repo, wait_for, wait_until};

fn start(nodes: usize, notice: &str) -> Cluster {
    let mut cluster = Cluster::start(nodes);
    cluster.nodes().for_each(|node| cluster.configure(node, "stop_notice", notice));
    cluster.power_cut();
    cluster.deploy("probe", PROBE, "limits.timeout = '15m'");
    cluster
}

/// The component with a custom section that gives it a digest of its own.
pub fn numbered(component: &str, number: u64) -> Vec<u8> {
    [&fs::read(repo(component)).unwrap()[..], &[0, 10, 1, b'n'], &number.to_le_bytes()].concat()
}

fn wait_stopping(cluster: &Cluster, node: usize) {
    wait_until("the node to say that it stops", || {
        let answer = cluster.control(node, "/readyz").once().unwrap();
        answer.status == 503 && answer.problem(503, "shard_unavailable").contains("is stopping")
    });
}

/// The causes of `overloaded` that a machine may give these few clients when it is busy with other tests.
/// Any other, such as a lack of cells or a late start, would come from the stop.
const STARVED: [&str; 4] = [
    "calls come faster than this node can take them",
    "too much code is waiting to be loaded",
    "the route could not be read in time",
    "the tenant's share of the host's CPU is used up",
];

/// The clients of a rolling restart. They go to the next node only if one takes no connection, or is starved.
struct Clients {
    nodes: Vec<(String, String)>,
    token: String,
    /// A node that is stopping. It takes too few requests for chance to explain a refusal.
    stopping: AtomicU64,
    /// A node that is starting, to which a load balancer would send nothing.
    starting: AtomicU64,
    /// Whether a node was starved since the last restart began.
    starved: AtomicBool,
    /// Starving is chance, whereas what a stop causes comes with every stop.
    had_clean_restart: AtomicBool,
    turns: AtomicU64,
    done: AtomicBool,
}

impl Clients {
    fn send(&self, ask: impl Fn(&str, &str) -> Ask) -> Answer {
        wait_for("a node that takes the request", || {
            let node = self.turns.fetch_add(1, SeqCst) % self.nodes.len() as u64;
            let (calls, control) = &self.nodes[node as usize];
            let is_refused = |error: &anyhow::Error| {
                error.downcast_ref().map(std::io::Error::kind)
                    == Some(std::io::ErrorKind::ConnectionRefused)
            };
            match (node != self.starting.load(SeqCst)).then(|| ask(calls, control).once())? {
                Err(error) if is_refused(&error) => None,
                Ok(answer) if answer.status == 503 && answer.json(503)["code"] == "overloaded" => {
                    assert!(STARVED.contains(&&*answer.problem(503, "overloaded")), "{answer:?}");
                    assert_ne!(node, self.stopping.load(SeqCst), "{answer:?}");
                    self.starved.store(true, SeqCst);
                    None
                }
                answer => Some(answer.unwrap()),
            }
        })
    }

    fn call(&self, service: &str, path: &str, adapt: impl Fn(Ask) -> Ask) -> Answer {
        self.send(|calls, _| adapt(Ask::new(calls, &format!("{service}.default.localhost"), path)))
    }

    fn change(&self, method: &str, path: &str, body: Vec<u8>) -> Answer {
        let path = format!("/v1/tenants/default/services/{path}");
        let ask = |to: &str| Ask::new(to, to, &path).token(&self.token).post(body.clone());
        let answer = self.send(|_, control| ask(control).method(method));
        assert!(answer.status < 300, "{answer:?}");
        answer
    }

    /// A version of `hello` with bytes of its own, which must answer as soon as it is acknowledged.
    fn deploy_hello(&self, number: u64) {
        let bytes = numbered(HELLO, number);
        let digest = Digest::of(&bytes);
        self.change("PUT", &format!("hello/components/{digest}"), bytes);
        let body = format!(r#"{{"component":"{digest}","variables":{{"greeting":"{number}"}}}}"#);
        self.change("POST", "hello/generations", body.into());
        assert_eq!(self.call("hello", "/", |ask| ask).text().trim(), number.to_string());
    }

    fn repeat(&self, work: impl Fn(u64)) {
        (0..).take_while(|turn| *turn == 0 || !self.done.load(SeqCst)).for_each(work);
    }
}

struct EndsClients<'a>(&'a Clients);

impl Drop for EndsClients<'_> {
    fn drop(&mut self) {
        self.0.done.store(true, SeqCst);
    }
}

fn under_load(cluster: &mut Cluster, operate: impl FnOnce(&mut Cluster, &Clients)) {
    let nodes = cluster.file.nodes.iter().map(|it| (it.calls.clone(), it.control.clone()));
    let clients = Clients {
        nodes: nodes.collect(),
        token: cluster.file.token.clone(),
        stopping: u64::MAX.into(),
        starting: u64::MAX.into(),
        starved: false.into(),
        had_clean_restart: false.into(),
        turns: 0.into(),
        done: false.into(),
    };
    let sleep = |adapt: &dyn Fn(Ask) -> Ask| {
        assert_eq!(clients.call("probe", "/sleep/150", adapt).text(), "slept");
    };
    let key = || format!("k{}", clients.turns.fetch_add(1, SeqCst));
    thread::scope(|scope| {
        let _ends = EndsClients(&clients);
        scope.spawn(|| clients.repeat(|_| sleep(&|ask| ask)));
        scope.spawn(|| clients.repeat(|_| sleep(&|ask| ask.version(Version::HTTP_2))));
        scope.spawn(|| clients.repeat(|_| sleep(&|ask| ask.key(&key()))));
        scope.spawn(|| {
            clients.repeat(|turn| {
                clients.deploy_hello(turn);
                thread::sleep(std::time::Duration::from_millis(300));
            });
        });
        operate(cluster, &clients);
    });
    assert!(clients.had_clean_restart.load(SeqCst), "every restart had a call `overloaded`");
}

fn restart(cluster: &mut Cluster, clients: &Clients, node: usize) {
    clients.starved.store(false, SeqCst);
    clients.stopping.store(node as u64, SeqCst);
    process::signal(cluster.pid(node), Signal::TERM);
    process::wait_gone(&[cluster.pid(node)]);
    let log = fs::read_to_string(cluster.path(&format!("restarted-{node}.log"))).unwrap();
    assert!(log.contains("all its work done") && !log.contains("StopTimedOut"), "{log}");
    clients.starting.store(node as u64, SeqCst);
    clients.stopping.store(u64::MAX, SeqCst);
    cluster.restart(node);
    cluster.wait_ready(node);
    clients.starting.store(u64::MAX, SeqCst);
    clients.had_clean_restart.fetch_or(!clients.starved.load(SeqCst), SeqCst);
}

#[test]
fn a_rolling_restart_fails_no_call_no_deploy_and_no_firing() {
    for nodes in [3, 5] {
        let mut cluster = start(nodes, "0s");
        cluster.deploy("ticks", PROBE, "[[schedules]]\ncron = '* * * * * *'\npath = '/sleep/400'");
        under_load(&mut cluster, |cluster, clients| {
            cluster.nodes().for_each(|node| restart(cluster, clients, node));
        });
        let page = cluster.control(0, "S/ticks/schedules").send().json(200);
        let status = &page["items"][0];
        assert!(status["fired"].as_u64() > Some(0) && status["missed"] == 0, "{status}");
        assert!(!status.to_string().contains("lease_lost"), "{status}");
    }
}

#[cfg(target_arch = "x86_64")]
#[test]
fn a_change_of_engine_is_compiled_once_and_no_call_waits_for_it() {
    let mut cluster = start(3, "0s");
    let status = |cluster: &Cluster, node| cluster.control(node, "/v1/node").send().json(200);
    let metric = |cluster: &Cluster, node, name: &str| {
        let metrics = cluster.control(node, "/metrics").send().body;
        let mut lines = str::from_utf8(&metrics).unwrap().lines();
        lines.find_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok()).unwrap()
    };
    let awaited =
        |cluster: &Cluster, node| metric(cluster, node, "torpor_notes_total{note=\"CodeAwaited\"}");
    let first = status(&cluster, 0)["engine"].clone();
    // From the second on, these have only an image, and no other service needs their engine.
    for number in 0..4 {
        fs::write(cluster.path("dormant.wasm"), numbered(HELLO_P3, number)).unwrap();
        let rest = "source = 'dormant.wasm'\nvariables.greeting = 'woke'";
        fs::write(cluster.path("torpor.toml"), format!("name = 'dormant{number}'\n{rest}"))
            .unwrap();
        cluster.change(&["deploy"]);
    }
    // So that the load's own deploys have their engine before any node changes. It takes two
    // uploads at one node, and these may go to any.
    for number in 0..4 {
        fs::write(cluster.path("warm.wasm"), numbered(HELLO, u64::MAX - number)).unwrap();
        cluster.change(&["deploy", "warm.wasm"]);
    }
    under_load(&mut cluster, |cluster, clients| {
        for (baseline, is_first) in [("x86-64-v3", false), ("x86-64-v2", true)] {
            for node in cluster.nodes() {
                cluster.configure(node, "cpu_baseline", baseline);
                restart(cluster, clients, node);
                assert_eq!(status(cluster, node)["engine"] == first, is_first);
                let recompiled = metric(cluster, node, "torpor_components_recompiled");
                assert_eq!(recompiled > 0, node == 0 && !is_first, "on {node}");
                for number in 0..4 {
                    let answer = cluster.call(node, &format!("dormant{number}"), "/").send();
                    assert_eq!(answer.text().trim(), "woke");
                }
                assert_eq!(cluster.nodes().map(|it| awaited(cluster, it)).sum::<u64>(), 0);
            }
        }
    });
}

#[test]
fn a_stopping_node_finishes_its_calls_and_closes_connections_after_an_answer() {
    let mut cluster = start(1, "10m");
    process::signal(cluster.pid(0), Signal::TERM);
    wait_stopping(&cluster, 0);
    assert_eq!(cluster.call(0, "probe", "/sleep/1").send().text(), "slept");
    process::signal(cluster.pid(0), Signal::INT);
    process::wait_gone(&[cluster.pid(0)]);

    cluster.configure(0, "stop_notice", "0s");
    cluster.restart(0);
    cluster.wait_ready(0);
    let mut busy = TcpStream::connect(&cluster.file.nodes[0].calls).unwrap();
    busy.write_all(b"GET /sleep/3000 HTTP/1.1\r\nHost: probe.default.localhost\r\n\r\n").unwrap();
    cluster.wait_busy(0, 1);
    // As a terminal's Ctrl-C does.
    for pid in process::children(cluster.pid(0), "internal").into_iter().chain([cluster.pid(0)]) {
        process::signal(pid, Signal::INT);
    }
    let mut answer = String::new();
    busy.read_to_string(&mut answer).unwrap();
    assert!(answer.contains("connection: close") && answer.ends_with("slept"), "{answer}");
    process::wait_gone(&[cluster.pid(0)]);
}

#[test]
fn nodes_that_are_stopped_together_keep_their_quorum_for_the_last_call() {
    let cluster = start(3, "0s");
    let call = cluster.call(0, "probe", "/sleep/6000").key("last");
    let call = thread::spawn(move || call.send());
    cluster.wait_busy(0, 1);
    let pids: Vec<_> = cluster.nodes().map(|node| cluster.pid(node)).collect();
    pids.iter().for_each(|pid| process::signal(*pid, Signal::TERM));
    assert_eq!(call.join().unwrap().text(), "slept");
    process::wait_gone(&pids);
}

#[test]
fn a_stop_waits_no_longer_than_its_timeout() {
    let mut cluster = start(1, "0s");
    cluster.configure(0, "stop_timeout", "1s");
    cluster.power_cut();
    let _endless = wait_for("a call to run", || cluster.hold_cell(0, None));
    process::signal(cluster.pid(0), Signal::TERM);
    process::wait_gone(&[cluster.pid(0)]);
    let log = fs::read_to_string(cluster.path("restarted-0.log")).unwrap();
    assert!(log.contains("stop_timeout is over"), "{log}");
}
