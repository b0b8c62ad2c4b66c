//! Where a real HAProxy sends calls, as the nodes count them.
//!
//! On a busy machine HAProxy may take a node for dead, so each check waits for a round without that.

mod domains;
mod slow_nodes;

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use crate::harness::process::{self, Signal};
use crate::harness::{
    Ask, Cluster, HELLO, Haproxy, LONG_SLEEP, PROBE, raw, repo, run, wait_for, wait_until,
};
use crate::members::{invite, join};

/// Counts over the whole test in place of a second, so that this machine's speed does not matter.
fn haproxy(cluster: &Cluster) -> Haproxy {
    Haproxy::start(cluster, |line| line.replace("5s store conn_rate(1s)", "1h store conn_rate(1h)"))
}

/// A counter of each of `nodes`, over all its labels.
fn counted(cluster: &Cluster, nodes: &[usize], counter: &str) -> Vec<u64> {
    let of_node = |node: &usize| {
        let metrics = cluster.control(*node, "/metrics").send().body;
        let lines = str::from_utf8(&metrics).unwrap().lines();
        let series = lines.filter(|line| line.starts_with(&format!("torpor_{counter}_total")));
        series.map(|line| line.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).sum()
    };
    nodes.iter().map(of_node).collect()
}

/// Calls each of `services` on a new connection, and returns how many entered at each of `nodes`.
/// None if a call got no answer.
fn entered(
    nodes: (&Cluster, &[usize]),
    door: (&str, &str),
    services: &[String],
) -> Option<Vec<u64>> {
    // One that ends in `--` is called by its address of one label.
    let dot = |service: &str| if service.ends_with("--") { "" } else { "." };
    entered_for(nodes, door, services.iter().map(|it| format!("{it}{}Default.localhost", dot(it))))
}

fn entered_for(
    (cluster, nodes): (&Cluster, &[usize]),
    (scheme, address): (&str, &str),
    hosts: impl IntoIterator<Item = String>,
) -> Option<Vec<u64>> {
    let before = counted(cluster, nodes, "calls");
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--insecure", "--noproxy", "*", "--http1.1", "--fail-early"]);
    curl.args(["--max-time", "5", "-H", "Connection: close"]);
    curl.args(["--connect-to", &format!("::{address}")]);
    curl.args(hosts.into_iter().map(|host| format!("{scheme}://{host}:8/")));
    (run(&mut curl).code == Some(0)).then_some(())?;
    Some(
        counted(cluster, nodes, "calls")
            .iter()
            .zip(before)
            .map(|(after, before)| after - before)
            .collect(),
    )
}

fn doors(haproxy: &Haproxy) -> [(&str, &str); 2] {
    [("http", &haproxy.plain), ("https", &haproxy.tls)]
}

fn services(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("s{number}")).collect()
}

/// The places in the cluster file of the nodes that `GET /v1/map` names as homes.
fn homes(cluster: &Cluster) -> BTreeSet<usize> {
    let map = cluster.control(cluster.nodes().end - 1, "/v1/map").send().json(200);
    let ranges = map["ranges"].as_array().unwrap();
    let is_home =
        |node: &usize| ranges.iter().any(|it| it["home"] == cluster.file.nodes[*node].name);
    cluster.nodes().filter(is_home).collect()
}

/// Waits until HAProxy spreads services over exactly the homes, and returns it.
fn following_the_map(cluster: &Cluster) -> Haproxy {
    let (nodes, services) = (Vec::from_iter(cluster.nodes()), services(200));
    wait_for("calls to enter at the homes", || {
        let (haproxy, homes) = (haproxy(cluster), homes(cluster));
        let [plain, tls] = doors(&haproxy).map(|door| entered((cluster, &nodes), door, &services));
        let counts = plain.filter(|plain| Some(plain) == tls.as_ref())?;
        nodes.iter().all(|node| (counts[*node] > 0) == homes.contains(node)).then_some(haproxy)
    })
}

#[test]
fn a_call_enters_where_the_nodes_themselves_would_run_it() {
    let cluster = Cluster::start(10);
    let (nodes, services) = (Vec::from_iter(0..10), services(8));
    services.iter().for_each(|service| _ = cluster.deploy(service, HELLO, ""));
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    for service in services.chunks(1) {
        wait_until("a call to enter at its home", || {
            // Five nodes run their own call, and the other five forward theirs to the home.
            let before = counted(&cluster, &nodes, "activations");
            nodes.iter().for_each(|node| _ = cluster.call(*node, &service[0], "/").once());
            let ran = counted(&cluster, &nodes, "activations").into_iter().zip(before);
            let home = Some(ran.map(|(after, before)| u64::from(after - before == 6)).collect());
            [service, &[format!("{}--", service[0])]].iter().all(|service| {
                doors(&haproxy).map(|door| entered((&cluster, &nodes), door, service) == home)
                    == [true; 2]
            })
        });
    }
}

#[test]
fn one_wildcard_certificate_covers_the_services_of_all_tenants() {
    let cluster = Cluster::start(3);
    cluster.deploy_hello("first");
    cluster.cli(&["tenant", "create", "ac-me"]).ok();
    let deploy = ["deploy", &repo(PROBE), "--name", "my-shop"];
    run(cluster.command(&deploy).env("TORPOR_TENANT", "ac-me")).ok();
    // Clients take no wildcard directly above a top-level name, so the test pins the key.
    let wildcard = rcgen::generate_simple_self_signed(["*.localhost".into()]).unwrap();
    let pinned = cluster.path("pinned.pem");
    std::fs::write(&pinned, wildcard.signing_key.public_key_pem()).unwrap();
    for node in ["n1", "n2", "n3"] {
        let folder = cluster.path(&format!(".torpor/{node}.credentials/certificates"));
        std::fs::create_dir_all(&folder).unwrap();
        let pem = wildcard.cert.pem() + &wildcard.signing_key.serialize_pem();
        std::fs::write(folder.join("localhost.pem"), pem).unwrap();
    }
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    let answers = |label: &str, expected: &str| {
        wait_until("an answer under the wildcard", || {
            let mut curl = Command::new("curl");
            curl.args(["--silent", "--insecure", "--noproxy", "*", "--max-time", "5"]);
            curl.arg("--pinnedpubkey").arg(&pinned);
            curl.args(["--connect-to", &format!("::{}", haproxy.tls)]);
            run(curl.arg(format!("https://{label}.localhost/echo"))).stdout.contains(expected)
        });
    };
    for label in ["a--b--default", "hello---default"] {
        answers(label, "invalid_request");
    }
    answers("hello--ac-me", "service_not_found");
    answers("Hello--Default", "first");
    cluster.kill(0);
    answers("hello--default", "first");
    answers("my-shop--ac-me", "/echo");
}

#[test]
fn no_node_is_overloaded_by_a_busy_service_or_by_a_frozen_node() {
    let cluster = Cluster::start(10);
    let (haproxy, mut nodes) = (following_the_map(&cluster), Vec::from_iter(0..10));

    let mut uneven = services(800);
    uneven.iter_mut().enumerate().filter(|(at, _)| at % 20 < 3).for_each(|it| *it.1 = "hot".into());
    for door in doors(&haproxy) {
        // At its home alone, it would bring that to 2.35 times the mean.
        wait_until("no node to get over 1.5 times the mean", || {
            let entered = entered((&cluster, &nodes), door, &uneven);
            entered.is_some_and(|counts| counts.iter().all(|count| *count <= 120))
        });
    }

    let (frozen, services) = (nodes.remove(0), services(400));
    let shares = |door| entered((&cluster, &nodes), door, &services);
    // Twice the same, so HAProxy has taken no node for dead.
    let usual = wait_for("the usual shares", || {
        let [plain, tls] = doors(&haproxy).map(shares);
        plain.filter(|plain| Some(plain) == tls.as_ref())
    });
    let map = cluster.control(1, "/v1/map").send().json(200);
    let range = map["ranges"].as_array().unwrap().iter().find(|it| it["home"] == "n1").unwrap();
    let holds = |node: &usize| {
        range["holders"].as_array().unwrap().iter().any(|it| *it == cluster.file.nodes[*node].name)
    };
    process::signal(cluster.pid(frozen), Signal::STOP);
    for door in doors(&haproxy) {
        wait_until("the other holders to share the frozen node's calls", || {
            let Some(counts) = shares(door) else { return false };
            let gains = counts.iter().zip(&usual).map(|(count, usual)| count > usual);
            gains.eq(nodes.iter().map(holds)) && counts.iter().sum::<u64>() == 400
        });
    }
    process::signal(cluster.pid(frozen), Signal::CONT);
}

#[test]
fn an_old_configuration_still_serves_and_a_new_one_follows_splits_and_moves() {
    let mut cluster = Cluster::start(1);
    cluster.deploy_hello("kept");
    let old = haproxy(&cluster);
    for (name, host) in [("n2", "127.0.0.2"), ("n3", "127.0.0.3")] {
        let token = invite(&cluster, name, host);
        let node = join(&mut cluster, name, &token);
        cluster.wait_ready(node);
    }
    wait_until("the shard to split", || homes(&cluster).len() == 3);
    following_the_map(&cluster);

    cluster.cli(&["node", "drain", "n1"]).ok();
    wait_until("the shards to move", || !homes(&cluster).contains(&0));
    for haproxy in [old, following_the_map(&cluster)] {
        let hello = Ask::new(&haproxy.plain, "hello.default.localhost", "/");
        wait_until("an answer", || hello.send().body == "kept\n");
    }
}

#[test]
fn a_removal_costs_no_call_and_leaves_no_connection_at_the_node() {
    let cluster = Cluster::start(3);
    cluster.deploy_hello("kept");
    // So that a busy machine has no node taken for dead.
    let patient = |line: &str| line.replace("no log", "no log\ntimeout check 30s");
    let haproxy = Haproxy::start(&cluster, patient);
    // As a client's TLS connection is to the node, which no balancer can move.
    let mut idle = raw::connect(&cluster.file.nodes[2].calls);
    head(&mut idle, "a");
    let before = counted(&cluster, &[2], "calls");
    // HTTP/2 goes to each node in turn.
    let call = |version| {
        let ask = Ask::new(&haproxy.plain, "hello.default.localhost", "/").version(version);
        let answer = ask.once().unwrap();
        assert!(answer.status == 200 || answer.json(503)["code"] == "overloaded", "{answer:?}");
    };
    let call_both = || [http::Version::HTTP_11, http::Version::HTTP_2].map(call);
    wait_until("a call to enter at n3", || {
        call_both();
        counted(&cluster, &[2], "calls") > before
    });
    std::thread::scope(|scope| {
        let removal = scope.spawn(|| cluster.cli(&["node", "remove", "n3"]).ok());
        while !removal.is_finished() {
            call_both();
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    });
    (0..10).for_each(|_| _ = call_both());
    assert_eq!(idle.read(&mut [0]).unwrap(), 0);
}

#[test]
fn haproxy_passes_what_a_node_takes_and_a_hang_up() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, "");
    let haproxy = haproxy(&cluster);
    let ask = |host| Ask::new(&haproxy.plain, host, "/echo");
    let large = ask("probe.default.localhost").header("x-large", &"x".repeat(60_000));
    wait_until("an echo", || large.send().body.len() > 60_000);
    let http2 = ask("probe.default.localhost").version(http::Version::HTTP_2);
    wait_until("an echo over HTTP/2", || http2.send().status == 200);
    for host in ["localhost", "a%.b%zz.localhost", "."] {
        wait_until("the node's own refusal", || {
            ask(host).send().header("torpor-outcome").is_some()
        });
    }

    let request = format!("GET {LONG_SLEEP} HTTP/1.1\r\nHost: probe.default.localhost\r\n\r\n");
    let client = wait_for("a call to run", || {
        let mut client = TcpStream::connect(&haproxy.plain).unwrap();
        client.write_all(request.as_bytes()).unwrap();
        client.set_nonblocking(true).unwrap();
        let is_answered = || client.peek(&mut [0]).is_ok();
        wait_until("it to start or end", || is_answered() || cluster.busy_cells(0) == 1);
        (!is_answered()).then_some(client)
    });
    drop(client);
    cluster.wait_busy(0, 0);
}

/// The head of the answer to a call on a kept connection.
fn head(client: &mut TcpStream, service: &str) -> String {
    raw::send(client, format!("HEAD / HTTP/1.1\r\nHost: {service}.b.localhost\r\n\r\n").as_bytes());
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        assert_eq!(client.take(1).read_to_end(&mut head).unwrap(), 1, "it hung up");
    }
    String::from_utf8(head).unwrap()
}

/// Three nodes, and an HAProxy whose processes stay new, and wait long for a first check.
fn slow_to_learn() -> (Cluster, Haproxy) {
    let cluster = Cluster::start(3);
    let slow = |line: &str| {
        let line = line.replace("-m int 0:2", "-m int 0:3600").replace("inter 1s", "inter 1h");
        line.replace("inspect-delay 250ms", "inspect-delay 3s")
    };
    let haproxy = Haproxy::start(&cluster, slow);
    (cluster, haproxy)
}

/// Freezes the first node, and waits until the others serve without it.
fn freeze_first(cluster: &Cluster) {
    process::signal(cluster.pid(0), Signal::STOP);
    cluster.cli(&["tenant", "create", "elected"]).ok();
    [1, 2].into_iter().for_each(|node| cluster.wait_ready(node));
}

#[test]
fn after_a_reload_each_kept_connection_has_a_last_call_answered_by_a_node_that_is_up() {
    let (cluster, mut haproxy) = slow_to_learn();
    let mut kept: Vec<_> =
        services(30).into_iter().map(|it| (raw::connect(&haproxy.plain), it)).collect();
    let is_last = |head: &str| head.contains("connection: close");
    for (client, service) in &mut kept {
        assert!(!is_last(&head(client, service)));
    }
    // The old process never learns of this.
    freeze_first(&cluster);
    let _old = haproxy.reload();
    let heads = std::thread::scope(|scope| {
        let calls: Vec<_> =
            kept.iter_mut().map(|(client, it)| scope.spawn(|| head(client, it))).collect();
        Vec::from_iter(calls.into_iter().map(|call| call.join().unwrap()))
    });
    assert!(heads.iter().all(|it| is_last(it) && it.contains("torpor-outcome")), "{heads:?}");
    process::signal(cluster.pid(0), Signal::CONT);
}

#[test]
fn a_last_call_finds_the_new_process_whatever_address_its_client_has_used() {
    let cluster = Cluster::start(1);
    // As over IPv6, and as behind NAT.
    for address in ["ipv6(::1)", "ipv4(127.0.0.77)"] {
        let rule =
            format!("tcp-request connection set-dst {address}\ntcp-request connection expect");
        let mut haproxy =
            Haproxy::start(&cluster, |line| line.replace("tcp-request connection expect", &rule));
        let mut client = raw::connect(&haproxy.plain);
        head(&mut client, "a");
        let _old = haproxy.reload();
        assert!(head(&mut client, "a").contains("torpor-outcome"), "{address}");
    }
}

#[test]
fn the_process_that_a_reload_starts_sends_no_call_to_a_frozen_node() {
    let (cluster, mut haproxy) = slow_to_learn();
    freeze_first(&cluster);
    for door in 0..2 {
        drop(haproxy.reload());
        let counts = entered((&cluster, &[1, 2]), doors(&haproxy)[door], &services(30));
        assert_eq!(counts.map(|it| it.iter().sum()), Some(30u64));
    }
    process::signal(cluster.pid(0), Signal::CONT);
}

#[test]
fn a_process_that_is_no_longer_new_holds_no_call_back() {
    let cluster = Cluster::start(1);
    let haproxy = Haproxy::start(&cluster, |line| line.replace("started date", "started int(0)"));
    for door in doors(&haproxy) {
        assert_eq!(entered((&cluster, &[0]), door, &services(1)), Some(vec![1]));
    }
}

#[test]
fn a_process_that_has_found_no_node_ready_says_so() {
    let cluster = Cluster::start(3);
    // Nothing answers this with 200.
    let haproxy = Haproxy::start(&cluster, |line| line.replace("/readyz", "/absent"));
    let ask = Ask::new(&haproxy.plain, "a.b.localhost", "/");
    wait_until("HAProxy's own refusal", || ask.once().is_ok_and(|it| it.status == 503));
}

#[test]
fn known_issue_a_large_request_waits_for_no_first_check() {
    let (cluster, mut haproxy) = slow_to_learn();
    let signal =
        |nodes: &[usize], it| nodes.iter().for_each(|at| process::signal(cluster.pid(*at), it));
    signal(&[0, 1, 2], Signal::STOP);
    drop(haproxy.reload());
    let request = "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 100000\r\n\r\n".to_owned()
        + &"x".repeat(100_000);
    let mut clients = [(); 12].map(|()| raw::connect(&haproxy.plain));
    clients.iter_mut().for_each(|it| raw::send(it, request.as_bytes()));
    wait_until("all to be accepted", || haproxy.sessions("tls-new", "BACKEND") == 12);
    signal(&[1, 2], Signal::CONT);
    let at = |node| haproxy.sessions("tls-new", node);
    wait_until("all to reach a node", || at("n1") + at("n2") + at("n3") == 12);
    let at_frozen = at("n1");
    signal(&[0], Signal::CONT);
    torpor_check::expect_failure("a full buffer ends the wait", || assert_eq!(at_frozen, 0));
}
