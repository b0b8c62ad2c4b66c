//! A small node among larger ones stays within its memory, whatever they and its guests hand it.

use std::io::{Read, Write};
use std::net::TcpStream;

use torpor_model::Digest;
use torpor_model::limits::{BODY_BYTES_MAX, KEYED_BODY_BYTES_MAX};

use crate::compilers::begin_upload;
use crate::harness::{Cluster, HELLO, PROBE, process, repo, wait_until};
use crate::keys::first_run;
use crate::overload::{level, upload};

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
    let mut cluster = Cluster::start(1);
    cluster.configure(0, "memory", format!("{MEMORY_MIB}MiB"));
    cluster.power_cut();
    let mut socket = begin_upload(&cluster, "default", Digest::of(b""), 100 << 20);
    let mut status = [0; 12];
    socket.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 413");
}

#[test]
fn a_silent_upload_gives_way_to_its_tenants_next_and_anothers_stays() {
    const MIB: usize = 1 << 20;
    let mut cluster = Cluster::start(1);
    cluster.configure(0, "memory", format!("{MEMORY_MIB}MiB"));
    cluster.power_cut();
    let metric = |name| level(&cluster, "upload_bytes", name) as usize;
    let begin = |tenant, component: &[u8]| {
        let held = metric("depth");
        let mut socket = begin_upload(&cluster, tenant, Digest::of(component), component.len());
        socket.write_all(&component[..component.len() - 1]).unwrap();
        wait_until("the body to be read", || metric("depth") >= held + component.len() - 1);
        socket
    };
    let status_of = |mut socket: TcpStream| {
        let mut status = [0; 12];
        socket.read_exact(&mut status).unwrap();
        status
    };
    let hello = std::fs::read(repo(HELLO)).unwrap();
    let mut others = begin("other", &hello);
    let silent = begin("default", &vec![0; metric("bound") / 3 * 2 - 3 * MIB / 2]);

    // With a custom section of 2^21 bytes, which has the name `x`.
    let padded = [&hello[..], &[0, 0x80, 0x80, 0x80, 1, 1, b'x'], &vec![0; 2 * MIB - 2]].concat();
    assert_eq!(upload(&cluster, "default", &padded).send().status, 201);
    assert_eq!(&status_of(silent), b"HTTP/1.1 503");
    others.write_all(&hello[hello.len() - 1..]).unwrap();
    assert_eq!(&status_of(others), b"HTTP/1.1 201");
}
