//! A small node among larger ones stays within its memory, whatever they and its guests hand it.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use torpor_model::Digest;
use torpor_model::limits::{BODY_BYTES_MAX, KEYED_BODY_BYTES_MAX};

use crate::compilers::{begin_transfer, begin_upload};
use crate::harness::{Cluster, HELLO, PROBE, process, repo, wait_until};
use crate::keys::first_run;
use crate::overload::{level, upload};

const MIB: usize = 1 << 20;
const MEMORY_MIB: u64 = 512;
const CLIENTS: usize = 60;

#[test]
fn forwarded_bodies_and_recorded_answers_count() {
    let mut cluster = Cluster::start_with(3, &["--cores", "2"]);
    cluster.configure(0, "memory", format!("{MEMORY_MIB}MiB"));
    cluster.power_cut();
    cluster.deploy("probe", PROBE, "");
    let (cluster, body) = (&cluster, &bytes::Bytes::from(vec![b'x'; BODY_BYTES_MAX - 4096]));
    let answer = &format!("/bytes/{}", KEYED_BODY_BYTES_MAX / 10 * 9);
    let client = |number: usize| {
        let call = |path| cluster.call(number % 3, "probe", path);
        for round in 0..8 {
            // A refusal can close the connection before the body is sent.
            if let Ok(echo) = call("/echo").post(body.clone()).once() {
                assert!(echo.status != 200 || echo.body.ends_with(body));
            }
            call(answer).key(&format!("{number}-{round}")).once().unwrap();
        }
    };
    std::thread::scope(|scope| {
        (0..CLIENTS).for_each(|number| _ = scope.spawn(move || client(number)))
    });

    let peak_mib = process::peak_kib(cluster.pid(0)) >> 10;
    assert!(peak_mib < MEMORY_MIB * 5 / 8, "the node's own process took {peak_mib} MiB");
    assert_eq!(cluster.call(0, "probe", "/bytes/3").send().text(), "xxx");
}

#[test]
fn a_replica_catches_up_with_many_replays_of_a_large_outcome() {
    let mut cluster = Cluster::start_with(3, &["--cores", "2"]);
    cluster.configure(2, "memory", format!("{MEMORY_MIB}MiB"));
    cluster.deploy("probe", PROBE, "");
    let path = &format!("/bytes/{}", KEYED_BODY_BYTES_MAX / 10 * 9);
    let (key, first) = first_run(cluster.call(0, "probe", path), "large");
    cluster.kill(2);
    let replay = |cluster: &Cluster, node| {
        let again = cluster.call(node, "probe", path).key(&key).send();
        assert!(again.replayed() && again.body == first.body, "{}", again.status);
    };
    // More of them at once than a node has room for.
    std::thread::scope(|scope| {
        let client = || (0..15).for_each(|_| replay(&cluster, 0));
        (0..40).for_each(|_| _ = scope.spawn(client));
    });

    cluster.restart(2);
    cluster.wait_ready(2);
    // It serves a deploy only once it has applied all that came before.
    cluster.deploy("probe", PROBE, "");
    replay(&cluster, 2);
    let peak_mib = process::peak_kib(cluster.pid(2)) >> 10;
    assert!(peak_mib < MEMORY_MIB * 5 / 8, "the node's own process took {peak_mib} MiB");
}

#[test]
fn an_upload_that_can_never_fit_is_told_so_at_once() {
    let cluster = small_node();
    let mut socket = begin_upload(&cluster, "default", Digest::of(b""), 100 << 20);
    assert_eq!(&status_of(&mut socket), b"HTTP/1.1 413");
}

fn small_node() -> Cluster {
    let mut cluster = Cluster::start(1);
    cluster.configure(0, "memory", format!("{MEMORY_MIB}MiB"));
    cluster.power_cut();
    cluster
}

fn upload_bytes(cluster: &Cluster, measure: &str) -> usize {
    level(cluster, "upload_bytes", measure) as usize
}

/// Sends all but the last byte.
fn silent_upload(cluster: &Cluster, tenant: &str, component: &[u8]) -> TcpStream {
    let held = upload_bytes(cluster, "depth") + component.len() - 1;
    let mut socket = begin_upload(cluster, tenant, Digest::of(component), component.len());
    socket.write_all(&component[..component.len() - 1]).unwrap();
    wait_until("the body to be read", || upload_bytes(cluster, "depth") >= held);
    socket
}

fn status_of(socket: &mut TcpStream) -> [u8; 12] {
    let mut status = [0; 12];
    socket.read_exact(&mut status).unwrap();
    status
}

/// A component with a custom section of so many MiB, which has the name `x`.
fn padded(mib: usize) -> Vec<u8> {
    let length = [0x80, 0x80, 0x80 | (mib as u8 & 1) << 6, mib as u8 >> 1];
    let hello = std::fs::read(repo(HELLO)).unwrap();
    [&hello[..], &[0], &length, &[1, b'x'], &vec![0; mib * MIB - 2]].concat()
}

#[test]
fn a_silent_upload_gives_way_to_its_tenants_next_and_anothers_stays() {
    let (cluster, hello) = (small_node(), std::fs::read(repo(HELLO)).unwrap());
    crate::harness::expect_refusals();
    let mut others = silent_upload(&cluster, "other", &hello);
    let large = vec![0; upload_bytes(&cluster, "bound") / 3 * 2 - 3 * MIB / 2];
    let mut silent = silent_upload(&cluster, "default", &large);

    assert_eq!(upload(&cluster, "default", &padded(2)).send().status, 201);
    assert_eq!(&status_of(&mut silent), b"HTTP/1.1 503");
    others.write_all(&hello[hello.len() - 1..]).unwrap();
    assert_eq!(&status_of(&mut others), b"HTTP/1.1 201");
}

/// Two tenants `stall` a transfer each, of a component that a third then uploads.
fn upload_beside_stalled_transfers(stall: fn(&Cluster, &str, &[u8]) -> TcpStream) {
    let cluster = small_node();
    let component = padded(upload_bytes(&cluster, "bound") * 3 / 8 / MIB);
    let tenants = ["first", "second"];
    for tenant in tenants {
        assert_eq!(upload(&cluster, tenant, &component).send().status, 201);
    }
    wait_until("their room to be free", || upload_bytes(&cluster, "depth") == 0);
    let _stalled = tenants.map(|tenant| stall(&cluster, tenant, &component));
    // By now they count as stalled, and a refused upload ends them.
    std::thread::sleep(Duration::from_secs(3));
    let is_stored = (0..3).any(|_| {
        let answer = upload(&cluster, "default", &component).once();
        answer
            .inspect(|it| assert!([201, 503].contains(&it.status)))
            .is_ok_and(|it| it.status == 201)
    });
    assert!(is_stored);
}

#[test]
fn other_tenants_silent_uploads_give_way_to_a_large_one() {
    upload_beside_stalled_transfers(silent_upload);
}

#[test]
fn other_tenants_unread_downloads_give_way_to_a_large_upload() {
    upload_beside_stalled_transfers(|cluster, tenant, component| {
        let mut socket = begin_transfer(cluster, "GET", tenant, Digest::of(component), 0);
        assert_eq!(&status_of(&mut socket), b"HTTP/1.1 200");
        socket
    });
}

#[test]
fn uploads_that_do_not_fit_together_take_turns() {
    let cluster = small_node();
    let component = padded(upload_bytes(&cluster, "bound") / 5 / MIB);
    assert_eq!(upload(&cluster, "default", &component).send().status, 201);
    let (digest, (first, rest)) = (Digest::of(&component), component.split_at(MIB));
    let sockets = [(); 12].map(|()| begin_upload(&cluster, "default", digest, component.len()));
    std::thread::scope(|scope| {
        for mut socket in sockets {
            scope.spawn(move || {
                socket.write_all(first).unwrap();
                // All of them are under way at once.
                std::thread::sleep(Duration::from_millis(100));
                socket.write_all(rest).unwrap();
                assert_eq!(&status_of(&mut socket), b"HTTP/1.1 200");
            });
        }
    });
}

#[test]
fn a_small_request_passes_its_tenants_waiting_uploads() {
    let cluster = small_node();
    cluster.deploy("chat", "guests/socket.wasm", "websockets = true");
    let publish = cluster.control(0, "S/chat/channels/a").post("hi");
    publish.send().json(200);
    // Only one fits at a time.
    let bytes = upload_bytes(&cluster, "bound") * 2 / 5;
    let _uploads = [(); 8].map(|()| begin_upload(&cluster, "default", Digest::of(b""), bytes));
    wait_until("the first to have room", || upload_bytes(&cluster, "depth") >= bytes);
    // Over HTTP/2, one that has to wait is refused.
    let publish = publish.version(http::Version::HTTP_2);
    (0..10).for_each(|_| _ = publish.once().unwrap().json(200));
}
