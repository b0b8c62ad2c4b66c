//! Uploads that take long or much to compile, compilers that fail, and nodes with little to give.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use torpor_model::Digest;

use crate::harness::process::{self, Signal};
use crate::harness::{Cluster, HELLO, repo, run, wait_for, wait_until};
use crate::overload::{add_tenant, level, upload};

/// A valid `hello` with a module that `mark` tells from others. A loop is three bytes, which take
/// the compiler long, and much memory if one function has many.
fn hello_with(functions: usize, loops: usize, mark: usize) -> Vec<u8> {
    const PREAMBLE_BYTES: usize = 8;
    let functions = format!("(func {})", "(loop)".repeat(loops)).repeat(functions);
    let more = format!(
        "(component (component (core module {functions} (table {mark} funcref)) (core instance (instantiate 0))))"
    );
    [&std::fs::read(repo(HELLO)).unwrap(), &wat::parse_str(more).unwrap()[PREAMBLE_BYTES..]]
        .concat()
}

/// Sends the head of an upload, which lasts as long as the connection.
pub fn begin_upload(cluster: &Cluster, tenant: &str, digest: Digest, bytes: usize) -> TcpStream {
    begin_transfer(cluster, "PUT", tenant, digest, bytes)
}

pub fn begin_transfer(
    cluster: &Cluster,
    method: &str,
    tenant: &str,
    digest: Digest,
    bytes: usize,
) -> TcpStream {
    let (node, token) = (&cluster.file.nodes[0], &cluster.file.token);
    let head = format!(
        "{method} /v1/tenants/{tenant}/services/app/components/{digest} HTTP/1.1\r\nhost: node\r\n\
         authorization: Bearer {token}\r\ncontent-length: {bytes}\r\n\r\n"
    );
    let mut socket = TcpStream::connect(&node.control).unwrap();
    socket.write_all(head.as_bytes()).unwrap();
    socket
}

fn compilers(cluster: &Cluster) -> Vec<u32> {
    let both = || Some(process::children(cluster.pid(0), "compiler")).filter(|it| it.len() == 2);
    wait_for("both compilers", both)
}

#[test]
fn a_small_upload_passes_slow_ones_which_stop_when_their_clients_leave() {
    for tenants in [["a", "a", "a"], ["a", "b", "c"]] {
        let cluster = Cluster::start(1);
        ["a", "b", "c"].iter().for_each(|tenant| add_tenant(&cluster, tenant));
        let slow = [0, 1, 2].map(|mark| {
            let component = hello_with(300, 1000, mark);
            let mut socket =
                begin_upload(&cluster, tenants[mark], Digest::of(&component), component.len());
            socket.write_all(&component).unwrap();
            socket
        });
        wait_until("an upload to wait", || level(&cluster, "compiles", "wait_seconds") > 0.0);

        cluster.deploy_hello("one");
        for socket in &slow {
            socket.set_nonblocking(true).unwrap();
            assert!(socket.peek(&mut [0]).is_err(), "a slow upload was answered first");
        }
        let busy = compilers(&cluster);
        drop(slow);
        wait_until("the compiles to stop", || level(&cluster, "compiles", "depth") == 0.0);
        wait_until("a busy compiler to end", || !busy.iter().all(|it| process::is_alive(*it)));
    }
}

#[test]
fn a_sick_compiler_refuses_no_valid_upload() {
    let cluster = Cluster::start(1);
    let freeze = |pid| process::signal(pid, Signal::STOP);
    let starve = |pid: u32| {
        let little = Rlimit { current: Some(1 << 30), maximum: Some(1 << 30) };
        prlimit(Pid::from_raw(pid as i32), Resource::As, little).unwrap();
    };
    for (mark, harm) in [&starve as &dyn Fn(u32), &freeze].into_iter().enumerate() {
        let ready = |pid: &u32| process::status(*pid, "Seccomp:").is_some_and(|it| it == "2");
        let idle = || Some(compilers(&cluster)).filter(|pids| pids.iter().all(ready));
        wait_for("the compilers to be ready", idle).into_iter().for_each(harm);
        upload(&cluster, "default", &hello_with(1, 1, mark)).send().json(201);
    }
}

#[test]
fn compiles_stay_within_the_nodes_memory_and_one_that_cannot_is_refused() {
    const MEMORY_MIB: u64 = 1024;
    let mut cluster = Cluster::start_with(1, &["--cores", "2"]);
    cluster.configure(0, "memory", format!("{MEMORY_MIB}MiB"));
    cluster.power_cut();
    let (cluster, done) = (&cluster, &AtomicBool::new(false));
    let (answers, peak_kib) = std::thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            let (mut peak_kib, node) = (0, cluster.pid(0));
            wait_until("the uploads to end", || {
                let family = process::children(node, "internal").into_iter().chain([node]);
                peak_kib = peak_kib.max(family.map(process::anonymous_kib).sum());
                done.load(Ordering::Relaxed)
            });
            peak_kib
        });
        let send = |mark| upload(cluster, "default", &hello_with(1, 300_000, mark)).send();
        let answers = [0, 1, 2].map(|mark| scope.spawn(move || send(mark))).map(|it| it.join());
        done.store(true, Ordering::Relaxed);
        (answers, watcher.join().unwrap())
    });
    assert!(peak_kib >> 10 < MEMORY_MIB, "the node took {} MiB", peak_kib >> 10);
    for answer in answers {
        let detail = answer.unwrap().problem(413, "body_too_large");
        assert!(detail.contains("of memory that this node has"), "{detail}");
    }
    cluster.deploy_hello("one");
}

#[test]
fn a_node_with_little_address_space_has_fewer_cells_or_says_what_it_needs() {
    let mut cluster = Cluster::start(1);
    let command = cluster.file.nodes[0].command.clone();
    let limited = |gib: u64| {
        let script = format!("ulimit -v {} && exec \"$@\"", gib << 20);
        [&["sh".into(), "-c".into(), script, "sh".into()], &command[..]].concat()
    };
    for gib in [512, 80] {
        cluster.file.nodes[0].command = limited(gib);
        cluster.power_cut();
        for component in ["guests/probe.wasm", "guests/probe_p3.wasm"] {
            cluster.deploy("probe", component, "");
            assert_eq!(cluster.call(0, "probe", "/bytes/3").send().text(), "xxx");
        }
    }
    cluster.kill(0);
    let refused = run(std::process::Command::new("sh").args(&limited(32)[1..]));
    assert!(refused.stderr.contains("the limit (ulimit -v) is 32GiB"), "{}", refused.stderr);
}
