//! No tenant fills a disk, with or without a quota, and no full disk stops a node for good.

use std::fs;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use rand::Rng;
use rand::distr::Alphanumeric;
use serde_json::json;
use torpor_model::Digest;

use crate::harness::{Answer, Ask, Cluster, HELLO, PROBE, SmallDisks, process, repo, wait_until};

const MB: u64 = 1_000_000;
const DISK_BYTES: u64 = 256 << 20;
const CLIENTS: usize = 4;

/// Text that does not compress.
fn noise(bytes: u64) -> Bytes {
    rand::rng().sample_iter(Alphanumeric).take(bytes as usize).collect::<Vec<_>>().into()
}

/// Deploys a service of the tenant `greedy`.
fn deploy_greedy(cluster: &Cluster, service: &str, component: &str, rest: &str) {
    cluster.manifest(service, component, rest);
    cluster.cli(&["deploy", "--tenant", "greedy"]).ok();
}

fn call_greedy(cluster: &Cluster, node: usize, service: &str, path: &str) -> Ask {
    Ask::new(&cluster.file.nodes[node].calls, &format!("{service}.greedy.localhost"), path)
}

/// A keyed call whose outcome is `body`.
fn echo(cluster: &Cluster, number: u64, body: &Bytes) -> Ask {
    let node = number as usize % cluster.nodes().len();
    call_greedy(cluster, node, "probe", "/echo").key(&number.to_string()).post(body.clone())
}

/// A new component, of about a megabyte more than the example's.
fn upload(cluster: &Cluster, service: &str) -> (Digest, Ask) {
    let mut bytes = fs::read(repo(HELLO)).unwrap();
    // A custom section of 2^20 bytes, with the name `x`.
    bytes.extend([0, 0x80, 0x80, 0x40, 1, b'x'].into_iter().chain(noise((1 << 20) - 2)));
    let digest = Digest::of(&bytes);
    let path = format!("/v1/tenants/greedy/services/{service}/components/{digest}");
    (digest, cluster.control(0, &path).post(bytes).method("PUT"))
}

fn stored_bytes(cluster: &Cluster) -> u64 {
    let status = cluster.control(0, "/v1/tenants/greedy").send().json(200);
    status["holdings"]["storage_bytes"].as_u64().unwrap()
}

fn is_over_quota(answer: &Answer) -> bool {
    String::from_utf8_lossy(&answer.body[..answer.body.len().min(500)]).contains("quota_exceeded")
}

/// Sends numbered requests until they are refused in a row. Returns those that were taken, and a refusal.
fn flood(most: u64, request: impl Fn(u64) -> Ask + Sync) -> (Vec<u64>, String) {
    let (next, taken) = (AtomicU64::new(0), Mutex::new(Vec::new()));
    let client = || {
        let mut refused = 0;
        loop {
            let number = next.fetch_add(1, Ordering::Relaxed);
            let answer = request(number).once().expect("every node is up");
            refused = if is_over_quota(&answer) { refused + 1 } else { 0 };
            if refused == 8 {
                return String::from_utf8_lossy(&answer.body).into_owned();
            }
            let mut taken = taken.lock().unwrap();
            taken.extend((refused == 0 && answer.status < 300).then_some(number));
            assert!(
                taken.len() as u64 <= most && number < 100 * most,
                "no refusal, but {answer:?}"
            );
        }
    };
    let refusal = std::thread::scope(|scope| {
        let clients = [(); CLIENTS].map(|()| scope.spawn(client));
        clients.map(|client| client.join().unwrap())[0].clone()
    });
    (taken.into_inner().unwrap(), refusal)
}

/// Every node is ready, and another tenant can deploy and call with keys.
fn assert_others_go_on(cluster: &Cluster) {
    cluster.nodes().for_each(|node| cluster.wait_ready(node));
    let generation = cluster.deploy_hello("fine");
    for node in cluster.nodes() {
        let answer = cluster.call(node, "hello", "/").key(&format!("{generation}-{node}")).send();
        assert_eq!((answer.text().trim(), answer.generation()), ("fine", generation));
    }
}

fn assert_replayed(cluster: &Cluster, taken: &[u64], body: &Bytes) {
    for number in taken {
        let answer = echo(cluster, *number, body).send();
        assert!(answer.replayed() && answer.text().len() >= body.len(), "{answer:?}");
    }
}

#[test]
fn outcomes_count_toward_the_quota_until_they_expire() {
    let (cluster, body) = (Cluster::start(3), noise(MB));
    crate::harness::expect_refusals();
    deploy_greedy(&cluster, "probe", PROBE, "");
    cluster.cli(&["tenant", "quota", "--tenant", "greedy", "--storage", "10000000"]).ok();
    // The quota, two items for all shards together, two for each shard that was idle, and the running calls.
    let most = 10 + 2 + 2 * 2 + CLIENTS as u64;
    let (taken, refusal) = flood(most, |number| echo(&cluster, number, &body));
    println!("the flood stored {} outcomes", taken.len());
    assert!(refusal.contains("quota of") && refusal.contains(r#""executed":"no""#), "{refusal}");
    assert!(taken.len() >= 9 && stored_bytes(&cluster) >= taken.len() as u64 * MB);
    assert_replayed(&cluster, &taken, &body);
    assert_others_go_on(&cluster);

    let quota = (stored_bytes(&cluster) + 5 * MB).to_string();
    cluster.cli(&["tenant", "quota", "--tenant", "greedy", "--storage", &quota]).ok();
    deploy_greedy(&cluster, "probe", PROBE, "limits = { key_retention = '1s', timeout = '10s' }");
    flood(most, |number| echo(&cluster, 1_000_000 + number, &body));
    // Each is sent again until it fits, which the first does once those have expired.
    for number in 2_000_000..2_000_004 {
        assert!(!echo(&cluster, number, &body).send().text().is_empty());
    }
}

#[test]
fn uploads_and_history_count_toward_the_quota_until_they_are_pruned() {
    let cluster = Cluster::start(3);
    deploy_greedy(&cluster, "app", HELLO, "");
    cluster.cli(&["tenant", "quota", "--tenant", "greedy", "--storage", "10MiB"]).ok();
    let deploy = |component: Digest| {
        let change = cluster.control(0, "/v1/tenants/greedy/services/app/generations");
        change.post(json!({"component": component}).to_string()).send().json(201)
    };
    for _ in 0..4 {
        let (digest, upload) = upload(&cluster, "app");
        assert_eq!(upload.send().status, 201);
        deploy(digest);
    }
    let (taken, refusal) = flood(5 + CLIENTS as u64, |_| upload(&cluster, "app").1);
    assert!(refusal.contains("quota of 10") && refusal.contains("torpor prune"), "{refusal}");
    assert!(stored_bytes(&cluster) > (4 + taken.len() as u64) * MB);
    cluster.cli(&["rollback", "app", "--tenant", "greedy"]).ok();

    cluster.cli(&["prune", "app", "--tenant", "greedy"]).ok();
    assert!((2 * MB..3 * MB).contains(&stored_bytes(&cluster)));
    assert_eq!(call_greedy(&cluster, 0, "app", "/").send().generation(), 6);
    cluster
        .cli(&["rollback", "app", "--to", "1", "--tenant", "greedy"])
        .fails(1, "no generation 1");
    cluster.cli(&["rollback", "app", "--to", "5", "--tenant", "greedy"]).ok();
    assert_eq!(upload(&cluster, "app").1.send().status, 201);
    cluster.cli(&["prune", "absent", "--tenant", "greedy"]).fails(1, "no service");
}

#[test]
#[ignore = "needs unshare, nsenter and leave to mount"]
fn outcomes_stop_at_the_reserve_with_no_quota_and_the_cluster_starts_again() {
    let (mut cluster, disks) = SmallDisks::start(3, DISK_BYTES);
    let body = noise(MB);
    deploy_greedy(&cluster, "probe", PROBE, "");
    let (taken, refusal) = flood(DISK_BYTES / MB, |number| echo(&cluster, number, &body));
    assert!(refusal.contains("disks are too full") && taken.len() > 50, "{taken:?}: {refusal}");
    assert_others_go_on(&cluster);

    cluster.power_cut();
    assert_replayed(&cluster, &taken, &body);
    assert_others_go_on(&cluster);
    assert!(cluster.nodes().all(|node| disks.available_bytes(node) > DISK_BYTES / 8));
}

#[test]
#[ignore = "needs unshare, nsenter and leave to mount"]
fn data_stops_at_the_reserve_and_deleting_it_gives_the_room_back() {
    let (cluster, disks) = SmallDisks::start(3, DISK_BYTES);
    let stores = "capabilities.key_value_stores = ['default']";
    let services = ["a", "b", "c", "d"];
    services.iter().for_each(|it| deploy_greedy(&cluster, it, "guests/capable.wasm", stores));
    let value = String::from_utf8(noise(MB / 2).into()).unwrap();
    let order = |number: u64, verb: &str, value: &str| {
        let service = services[number as usize % services.len()];
        call_greedy(&cluster, 0, service, "/").post(format!("kv default {verb} k{number}{value}"))
    };
    let (taken, refusal) =
        flood(2 * DISK_BYTES / MB, |number| order(number, "set", &format!("\n{value}")));
    assert!(refusal.contains("disks are too full") && taken.len() > 50, "{taken:?}: {refusal}");
    assert_others_go_on(&cluster);
    assert!(order(taken[0], "get", "").send().text().contains(&value));

    let before = disks.available_bytes(0);
    for number in &taken {
        assert_eq!(order(*number, "delete", "").send().text(), "done");
    }
    let freed_bytes = taken.len() as u64 * MB / 4;
    wait_until("the room to come back", || disks.available_bytes(0) > before + freed_bytes);
    assert_eq!(order(0, "set", &format!("\n{value}")).send().text(), "done");
}

#[test]
#[ignore = "needs unshare, nsenter and leave to mount"]
fn uploads_stop_at_the_reserve_with_no_quota() {
    let (cluster, _disks) = SmallDisks::start(3, DISK_BYTES / 2);
    let (taken, refusal) =
        flood(DISK_BYTES / MB, |number| upload(&cluster, &format!("s{number}")).1);
    assert!(refusal.contains("disks are too full") && taken.len() > 10, "{taken:?}: {refusal}");
    assert_others_go_on(&cluster);
}

#[test]
#[ignore = "needs unshare, nsenter and leave to mount"]
fn disks_that_something_else_fills_stop_growth_and_no_node() {
    let (mut cluster, disks) = SmallDisks::start(3, DISK_BYTES);
    let body = noise(1000);
    deploy_greedy(&cluster, "probe", PROBE, "");
    deploy_greedy(&cluster, "gone", PROBE, "");
    cluster.deploy_hello("fine");
    disks.fill(2);
    let taken: Vec<u64> = (0..100).collect();
    taken.iter().for_each(|number| _ = echo(&cluster, *number, &body).send().text());

    cluster.nodes().for_each(|node| disks.fill(node));
    let (_, refusal) = flood(10_000, |number| echo(&cluster, 100 + number, &body));
    assert!(refusal.contains("disks are too full"), "{refusal}");
    assert!(cluster.nodes().all(|node| process::is_alive(cluster.pid(node))));
    cluster.nodes().for_each(|node| disks.fill(node));
    cluster.power_cut();
    cluster.assert_hello(0..3, 1, "fine");
    assert_replayed(&cluster, &taken, &body);
    cluster.cli(&["delete", "gone", "--tenant", "greedy"]).ok();

    cluster.nodes().for_each(|node| disks.unfill(node));
    echo(&cluster, 1_000_000, &body).send().text();
    assert_others_go_on(&cluster);
}

#[test]
#[ignore = "needs unshare, nsenter and leave to mount"]
fn a_node_with_no_room_at_all_waits_while_the_others_serve_and_then_catches_up() {
    let (cluster, disks) = SmallDisks::start(3, DISK_BYTES);
    let body = noise(MB);
    deploy_greedy(&cluster, "probe", PROBE, "");
    disks.fill(2);
    // Far more than its spare, and through the other nodes.
    let taken: Vec<u64> = (0..90).filter(|number| number % 3 != 2).collect();
    let recorded = |number: &u64| echo(&cluster, *number, &body).send().outcome() == "success";
    let taken: Vec<u64> = taken.into_iter().filter(recorded).collect();
    assert!(taken.len() > 40, "a leader whose disk fills costs only the calls under way");
    let log = || fs::read_to_string(cluster.path("restarted-2.log")).unwrap();
    wait_until("the node to run out of room", || log().contains("DiskFull"));

    disks.unfill(2);
    assert_others_go_on(&cluster);
    cluster.kill(0);
    for number in taken {
        let replay = call_greedy(&cluster, 2, "probe", "/echo").key(&number.to_string());
        assert!(replay.post(body.clone()).send().replayed());
    }
}
