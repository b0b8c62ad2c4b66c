//! Outbound TCP, against servers of the tests' own. Each case runs as a whole component and directly.

use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::harness::{
    Answer, Ask, Cluster, Link, Network, OPEN_LOOPBACK, PATIENCE, repo, wait_for, wait_until,
};

const WAYS: [&str; 2] = ["whole", "direct"];
const DENIED: &str = "error: Permission denied";
const NO_LOOKUP: &str = "error: failed to lookup address";
/// In the guest's pieces of 64 KiB. It is more than all windows and buffers hold.
const LARGE_PIECES: usize = 400;

/// A node compiles the second copy of a guest as a shared engine, which runs directly.
fn deploy(cluster: &Cluster, tenant: &str, grants: &[&str]) {
    for (service, custom_section) in WAYS.into_iter().zip([&b""[..], b"\0\x02\x01a"]) {
        let code = [&fs::read(repo("guests/dial.wasm")).unwrap(), custom_section].concat();
        fs::write(cluster.path("dial.wasm"), code).unwrap();
        let manifest = format!(
            "name = {service:?}\nsource = 'dial.wasm'\nlimits = {{ memory = '4MiB', timeout = '2m' }}\n\
             capabilities.allowed_outbound_hosts = {grants:?}"
        );
        fs::write(cluster.path("torpor.toml"), manifest).unwrap();
        cluster.change(&["deploy", "--tenant", tenant]);
    }
}

fn granted(nodes: usize) -> Cluster {
    let cluster = Cluster::start_with(nodes, &OPEN_LOOPBACK);
    deploy(&cluster, "default", &["tcp://127.0.0.1:*"]);
    cluster
}

fn ask(cluster: &Cluster, host: &str, script: &str) -> Ask {
    let tenant = if host.contains('.') { "" } else { ".default" };
    let ask = Ask::new(&cluster.file.nodes[0].calls, &format!("{host}{tenant}.localhost"), "/");
    ask.post(script.replace("; ", "\n"))
}

/// Without the number of an error.
#[track_caller]
fn run(cluster: &Cluster, host: &str, script: &str) -> String {
    let answer = ask(cluster, host, script).send();
    answer.text().split(" (os error").flat_map(|it| it.split(" information")).next().unwrap().into()
}

#[track_caller]
pub fn await_line(cluster: &Cluster, service: &str, part: &str) {
    wait_until(part, || cluster.cli(&["logs", service]).ok().contains(part));
}

struct Server {
    listener: TcpListener,
    port: u16,
}

type Call = JoinHandle<Option<Answer>>;

impl Server {
    fn new() -> Server {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        Server { port: listener.local_addr().unwrap().port(), listener }
    }

    /// The guest connects, and goes on with `script`.
    fn meet(&self, cluster: &Cluster, service: &str, script: &str) -> (TcpStream, Call) {
        self.meet_for(ask(cluster, service, &format!("connect 127.0.0.1:{}; {script}", self.port)))
    }

    fn meet_for(&self, ask: Ask) -> (TcpStream, Call) {
        let call = start(ask);
        let (socket, _) = wait_for("a connection", || self.listener.accept().ok());
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        (socket, call)
    }
}

fn start(ask: Ask) -> Call {
    let is_refused = |it: &Answer| it.headers.contains_key("retry-after");
    let admitted = move || Some(ask.once().ok()).filter(|it| !it.iter().any(is_refused));
    thread::spawn(move || wait_for("a call to be admitted", admitted))
}

fn text(call: Call) -> String {
    call.join().unwrap().unwrap().text().into()
}

fn echo_port() -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let echo = |it: TcpStream| _ = thread::spawn(move || io::copy(&mut &it, &mut &it));
    thread::spawn(move || listener.incoming().flatten().for_each(echo));
    port
}

/// Returns what came before.
#[track_caller]
fn await_reset(mut socket: TcpStream) -> Vec<u8> {
    let mut rest = Vec::new();
    assert_eq!(socket.read_to_end(&mut rest).unwrap_err().kind(), ErrorKind::ConnectionReset);
    rest
}

#[test]
fn a_socket_keeps_the_rules_of_its_interface() {
    let (cluster, port) = (granted(1), echo_port());
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let closed_at = closed.local_addr().unwrap();
    for way in WAYS {
        let run = |script: &str| run(&cluster, way, script);
        let connect = format!("connect 127.0.0.1:{port}; ");
        assert_eq!(run(&format!("tour {port}")), "toured");
        // Only the words of this trap tell the two ways apart.
        let trap = ask(&cluster, way, "orphan").send().problem(502, "guest_trapped");
        assert_eq!(trap.contains("given up before its children"), way == "direct", "{trap}");
        assert_eq!(run(&format!("{connect}write abc; shutdown; read 9")), "abc");
        assert_eq!(
            run(&format!("{connect}write a; {connect}write b; read 1; close; read 1")),
            "b\na"
        );
        assert!(run(&format!("{connect}timeout 5; read 1")).starts_with("error: "));
        assert_eq!(run(&format!("connect {closed_at}")), "error: Connection refused");
        await_line(
            &cluster,
            way,
            &format!("a connection to {closed_at} failed: Connection refused"),
        );

        assert_eq!(run(&format!("{connect}ping 1; close; ").repeat(300)), "");
        assert_eq!(
            run(&format!("{connect}ping 1; ").repeat(300)),
            "error: No file descriptors available"
        );
    }
}

#[test]
fn all_is_denied_until_it_is_granted_and_the_log_names_the_grant() {
    let (cluster, server, port) =
        (Cluster::start_with(1, &OPEN_LOOPBACK), Server::new(), echo_port());
    deploy(&cluster, "default", &["*://*:*"]);
    for way in WAYS {
        assert_eq!(run(&cluster, way, "lookup localhost"), NO_LOOKUP);
        await_line(&cluster, way, r#"denied: "tcp://localhost:PORT" is not in"#);
    }
    deploy(&cluster, "default", &["*://*:*", &format!("redis://localhost:{port}")]);
    for way in WAYS {
        let granted = format!("  outbound  redis://localhost:{port}\n");
        assert!(cluster.cli(&["status", way]).ok().contains(&granted));
        assert_eq!(run(&cluster, way, &format!("connect localhost:{port}; write a; read 1")), "a");
        for target in [format!("localhost:{}", server.port), format!("127.0.0.1:{port}")] {
            assert_eq!(run(&cluster, way, &format!("connect {target}")), DENIED);
            await_line(&cluster, way, &format!(r#""tcp://{target}" is not in the service's"#));
        }
        for (command, line) in [("listen", "neither bind nor listen"), ("udp", "have no UDP")] {
            assert_eq!(run(&cluster, way, &format!("{command} 127.0.0.1:0")), DENIED);
            await_line(&cluster, way, line);
        }
    }
    assert!(server.listener.accept().is_err());
}

#[test]
fn a_network_is_opened_to_one_tenant_without_the_clusters_listeners() {
    let flags = ["--cores", "1", "--allow-network", "acme=127.0.0.1/32"];
    let (cluster, port) = (Cluster::start_with(3, &flags), echo_port());
    let origin = crate::harness::Origin::start("http");
    cluster.cli(&["tenant", "create", "acme"]).ok();
    for tenant in ["default", "acme"] {
        deploy(&cluster, tenant, &["tcp://*:*"]);
        let grant = "capabilities.allowed_outbound_hosts = ['http://*:*']";
        cluster.manifest("http", super::GUESTS[0].1, grant);
        cluster.change(&["deploy", "--tenant", tenant]);
    }
    let fetch =
        |tenant, url: &str| run(&cluster, &format!("http.{tenant}"), &format!("fetch {url}/"));
    let echo = format!("connect 127.0.0.1:{port}; write a; read 1");
    assert_eq!(run(&cluster, "whole.acme", &echo), "a");
    assert!(fetch("acme", &origin.url).starts_with("200"));
    assert_eq!(run(&cluster, "whole", &echo), DENIED);
    assert_eq!(run(&cluster, "whole", "lookup localhost"), NO_LOOKUP);
    assert!(fetch("default", &origin.url).contains("DestinationIpProhibited"));
    await_line(&cluster, "whole", "localhost has an address that is closed to guests");

    for node in &cluster.file.nodes {
        let file = fs::read_to_string(node.command.last().unwrap()).unwrap();
        let file: toml::Table = file.parse().unwrap();
        for key in ["calls_listen", "control_listen", "peer_listen"] {
            let address = file[key].as_str().unwrap();
            assert_eq!(run(&cluster, "whole.acme", &format!("connect {address}")), DENIED);
            assert!(
                fetch("acme", &format!("http://{address}")).contains("DestinationIpProhibited")
            );
        }
    }
}

#[test]
fn a_network_that_was_opened_to_a_tenant_is_closed_to_the_next_owner_of_its_name() {
    let (mut cluster, port) =
        (Cluster::start_with(1, &["--allow-network", "acme=127.0.0.1/32"]), echo_port());
    let echo = format!("connect 127.0.0.1:{port}; write a; read 1");
    deploy(&cluster, "acme", &["tcp://*:*"]);
    assert_eq!(run(&cluster, "whole.acme", &echo), "a");
    cluster.cli(&["tenant", "delete", "acme"]).ok();
    deploy(&cluster, "acme", &["tcp://*:*"]);
    assert_eq!(run(&cluster, "whole.acme", &echo), DENIED);

    let number = &cluster.cli(&["tenant", "show", "acme", "--json"]).json()["ownership"];
    let outbound = format!("tenant_networks.'acme@{number}' = ['127.0.0.1/32']");
    cluster.configure(0, "outbound", outbound.parse::<toml::Table>().unwrap());
    cluster.power_cut();
    assert_eq!(run(&cluster, "whole.acme", &echo), "a");
}

#[test]
fn a_nodes_own_ports_are_closed_unless_its_file_names_others() {
    let (mut cluster, port) = (granted(1), echo_port());
    let node = cluster.file.nodes[0].clone();
    let targets = [node.calls, node.control, format!("127.0.0.1:{port}")];
    let others = format!("closed_ports = [{port}]");
    for (more, expected) in [("", [DENIED, DENIED, ""]), (&others, ["", "", DENIED])] {
        let outbound = format!("tenant_networks.default = ['127.0.0.1/32']\n{more}");
        cluster.configure(0, "outbound", outbound.parse::<toml::Table>().unwrap());
        cluster.power_cut();
        let connect = |target| run(&cluster, "whole", &format!("connect {target}"));
        assert_eq!(targets.each_ref().map(connect), expected);
    }
}

/// Under an eighth of these 1,024 files are for outbound sockets.
fn limit_files(cluster: &mut Cluster) {
    let limited = ["sh", "-c", "ulimit -n 1024 && exec \"$@\"", "sh"];
    cluster.file.nodes[0].command.splice(..0, limited.map(Into::into));
    cluster.power_cut();
}

#[test]
fn sockets_that_only_the_guest_has_closed_leave_its_share() {
    let (mut cluster, server) = (granted(1), Server::new());
    limit_files(&mut cluster);
    let once = format!("connect 127.0.0.1:{}; write a; close; ", server.port);
    assert_eq!(run(&cluster, "direct", once.repeat(1024 / 8).trim_end_matches("; ")), "");
}

#[test]
fn a_stalled_server_is_reset_only_if_the_node_runs_out_of_sockets() {
    let (mut cluster, server) = (granted(1), Server::new());
    limit_files(&mut cluster);
    let sockets = Vec::from_iter((0..1024 / 16).map(|_| {
        let (socket, call) = server.meet(&cluster, "direct", "write a; close");
        assert_eq!(text(call), "");
        socket
    }));
    cluster.wait_busy(0, 0);
    for mut socket in sockets {
        (0..4).for_each(|_| socket.write_all(&[0; 64 << 10]).unwrap());
        assert_eq!(io::read_to_string(socket).unwrap(), "a");
    }
}

#[test]
fn known_issue_a_server_that_replies_over_16_mib_to_a_closed_socket_is_reset() {
    let (cluster, server) = (granted(1), Server::new());
    let (mut socket, call) = server.meet(&cluster, "direct", "write a; close");
    assert_eq!(text(call), "");
    let replied = socket.write_all(&vec![0; 64 << 20]);
    torpor_check::expect_failure("it looks like a download", || assert!(replied.is_ok()));
}

#[test]
fn a_tenants_connections_and_requests_have_one_share_and_leave_room_for_others() {
    let (mut cluster, server) = (granted(1), Server::new());
    cluster.cli(&["tenant", "create", "acme"]).ok();
    deploy(&cluster, "acme", &["tcp://127.0.0.1:*"]);
    let grant = "capabilities.allowed_outbound_hosts = ['http://127.0.0.1:*']";
    cluster.deploy("http", super::GUESTS[0].1, grant);
    limit_files(&mut cluster);

    let script = format!("connect 127.0.0.1:{}; read 1", server.port);
    let mut open = Vec::new();
    let turned_away = loop {
        assert!(open.len() < 1024 / 8);
        let call = start(ask(&cluster, "direct", &script));
        let connected = || match server.listener.accept() {
            Ok((socket, _)) => Some(Some(socket)),
            Err(_) => call.is_finished().then_some(None),
        };
        match wait_for("a connection or an answer", connected) {
            Some(socket) => open.push((socket, call)),
            None => break call,
        }
    };
    assert_eq!(text(turned_away).split(" (").next(), Some("error: No file descriptors available"));
    let fetched = run(&cluster, "http", &format!("fetch http://127.0.0.1:{}/", server.port));
    assert!(fetched.contains("ConnectionLimitReached"), "{fetched}");
    let echo = format!("connect 127.0.0.1:{}; write a; read 1", echo_port());
    assert_eq!(run(&cluster, "whole.acme", &echo), "a");

    for (mut socket, call) in open {
        socket.write_all(b"b").unwrap();
        assert_eq!(text(call), "b");
    }
    wait_until("the share to come back", || run(&cluster, "direct", &echo) == "a");
}

#[test]
fn large_transfers_need_little_memory_and_no_last_write_is_lost() {
    let (cluster, server) = (granted(1), Server::new());
    let large = Vec::from_iter((0..LARGE_PIECES).map(|it| [it as u8; 1 << 16])).concat();
    for way in WAYS {
        for end in ["", "close"] {
            let (socket, call) = server.meet(&cluster, way, &format!("write last; {end}"));
            assert_eq!([io::read_to_string(socket).unwrap(), text(call)], ["last", ""]);
        }
        // The server speaks first, and ends its direction first.
        let (mut socket, call) = server.meet(&cluster, way, &format!("count; fill {LARGE_PIECES}"));
        socket.write_all(&large).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        let mut got = Vec::new();
        socket.read_to_end(&mut got).unwrap();
        assert!(got == large, "{} bytes", got.len());
        assert_eq!(text(call), large.len().to_string());
    }
}

#[test]
fn a_reset_reaches_a_guest_that_reads_or_writes_and_a_trap_causes_one() {
    let (cluster, server) = (granted(1), Server::new());
    for way in WAYS {
        for (script, before) in [("write a; read 3; read 1", "why\n"), ("fill 100000", "")] {
            let (mut socket, call) = server.meet(&cluster, way, script);
            socket.peek(&mut [0]).unwrap();
            socket.write_all(b"why").unwrap();
            // With unread bytes, this is a reset.
            drop(socket);
            let answer = text(call);
            assert!(answer.starts_with(&format!("{before}error: ")), "{answer}");
        }
        let (mut socket, call) = server.meet(&cluster, way, "read 1; trap");
        socket.write_all(b"a").unwrap();
        await_reset(socket);
        call.join().unwrap().unwrap().problem(502, "guest_trapped");
    }
    cluster.wait_busy(0, 0);
}

#[test]
fn a_server_that_replies_to_each_piece_gets_all_after_the_guest_has_returned() {
    let (cluster, server) = (granted(1), Server::new());
    for (way, end) in WAYS.into_iter().flat_map(|it| [(it, ""), (it, "close")]) {
        let (mut socket, call) = server.meet(&cluster, way, &format!("fill 3; {end}"));
        assert_eq!(text(call), "");
        for _ in 0..48 {
            socket.write_all(&[0; 256 << 10]).unwrap();
            socket.read_exact(&mut [0; 4 << 10]).unwrap();
        }
        assert_eq!(io::read_to_string(socket).unwrap(), "");
    }
}

#[test]
fn a_server_that_stalls_gets_all_whether_or_not_its_machine_had_it() {
    let (cluster, server) = (granted(1), Server::new());
    socket2::SockRef::from(&server.listener).set_recv_buffer_size(16 << 10).unwrap();
    let scripts = [("fill 3", 3 << 16), ("fill 3; close", 3 << 16), ("write abc; close", 3)];
    let cases = WAYS.into_iter().flat_map(|way| scripts.map(|script| (way, script)));
    let stalled = Vec::from_iter(cases.map(|(way, (script, bytes))| {
        let (socket, call) = server.meet(&cluster, way, script);
        assert_eq!(text(call), "");
        (socket, bytes)
    }));
    thread::sleep(Duration::from_secs(7));
    for (mut socket, bytes) in stalled {
        for _ in 0..3 {
            socket.write_all(&[0; 256 << 10]).unwrap();
            socket.read_exact(&mut vec![0; bytes / 3]).unwrap();
        }
        assert_eq!(io::read_to_string(socket).unwrap(), "");
    }
    assert!(WAYS.iter().all(|way| !cluster.cli(&["logs", way]).ok().contains("may be lost")));
}

#[test]
fn the_services_timeout_ends_the_wait_for_a_server() {
    let (cluster, server) = (Cluster::start_with(1, &OPEN_LOOPBACK), Server::new());
    socket2::SockRef::from(&server.listener).set_recv_buffer_size(4 << 10).unwrap();
    let rest = "limits.timeout = '3s'\ncapabilities.allowed_outbound_hosts = ['tcp://127.0.0.1:*']";
    cluster.deploy("brief", "guests/dial.wasm", rest);
    let (_never_read, call) = server.meet(&cluster, "brief", "fill 1");
    assert_eq!(text(call), "");
    await_line(&cluster, "brief", "last bytes may be lost");
    cluster.wait_busy(0, 0);

    let (mut socket, call) = server.meet(&cluster, "brief", "write a");
    assert_eq!(text(call), "");
    wait_until("a reset", || socket.write_all(b"a").is_err());
}

#[test]
fn a_reset_in_mid_write_is_an_error_to_a_guest_that_reads_and_is_logged_for_one_that_has_returned()
{
    let (cluster, server) = (granted(1), Server::new());
    // Small segments keep the node's send buffer small too, so that it is still writing.
    socket2::SockRef::from(&server.listener).set_tcp_mss(536).unwrap();
    socket2::SockRef::from(&server.listener).set_recv_buffer_size(4 << 10).unwrap();
    for way in WAYS {
        let (socket, call) = server.meet(&cluster, way, "fill 1");
        assert_eq!(text(call), "");
        drop(socket);
        await_line(&cluster, way, "last bytes may be lost");

        let script = format!("fill 4; shutdown; connect 127.0.0.1:{}; close; count", server.port);
        let (socket, call) = server.meet(&cluster, way, &script);
        wait_for("the guest's last write", || server.listener.accept().ok());
        socket.peek(&mut [0]).unwrap();
        drop(socket);
        let answer = text(call);
        assert!(answer.starts_with("error: "), "{answer}");
    }
}

#[test]
fn a_download_that_its_guest_has_closed_is_not_read_on() {
    let (cluster, server) = (granted(1), Server::new());
    for script in ["close", "write a; close"] {
        let (mut socket, call) = server.meet(&cluster, "direct", script);
        assert_eq!(text(call), "");
        cluster.wait_busy(0, 0);
        assert!(socket.write_all(&vec![0; 128 << 20]).is_err());
    }
}

#[test]
fn a_key_connects_once_and_a_node_that_dies_resets_its_connection() {
    let (cluster, server) = (granted(3), Server::new());
    let script = format!("connect 127.0.0.1:{}\ntick 10", server.port);
    let keyed = |node| cluster.call(node, "whole", "/").key("once").post(script.clone());
    let (mut socket, _) = server.meet_for(keyed(0));
    socket.read_exact(&mut [0]).unwrap();
    let holder = cluster.nodes().find(|node| cluster.busy_cells(*node) == 1).unwrap();
    cluster.kill(holder);
    await_reset(socket);
    keyed((holder + 1) % 3).send().problem(502, "lease_lost");
    assert!(server.listener.accept().is_err());
}

#[test]
fn no_byte_leaves_after_the_entry_has_given_the_call_up() {
    let (mut cluster, server) = (granted(3), Server::new());
    let network = Network::between(&mut cluster);
    cluster.cli(&["node", "drain", "n1"]).ok();
    let (mut socket, call) = server.meet(&cluster, "whole", "tick 10");
    // Its first fences pass.
    socket.read_exact(&mut [0; 50]).unwrap();
    network.set(&[0], Link::Cut);
    call.join().unwrap().unwrap().problem(502, "lease_lost");
    socket.set_nonblocking(true).unwrap();
    let mut arrived = || {
        let mut bytes = Vec::new();
        let _is_reset_or_open = socket.read_to_end(&mut bytes);
        bytes
    };
    arrived();
    thread::sleep(Duration::from_secs(1));
    assert_eq!(arrived(), b"");
}

#[test]
fn connections_with_unread_data_hold_up_no_other() {
    const CALLS: usize = 6;
    const CONNECTIONS: usize = 60;
    let mut cluster = Cluster::start_with(1, &OPEN_LOOPBACK);
    cluster.configure(0, "memory", "1GiB");
    cluster.power_cut();
    deploy(&cluster, "default", &["tcp://127.0.0.1:*"]);
    let unread = [(); CALLS].map(|()| {
        let server = Server::new();
        let script = format!("connect 127.0.0.1:{}; read 1; ", server.port).repeat(CONNECTIONS + 1);
        let call = start(ask(&cluster, "direct", script.trim_end_matches("; ")));
        let accept = || wait_for("a connection", || server.listener.accept().ok()).0;
        let sockets = [(); CONNECTIONS].map(|()| {
            let mut socket = accept();
            socket.set_nonblocking(true).unwrap();
            assert!(socket.write(&[b'x'; 256 << 10]).unwrap() > 0);
            socket
        });
        // The guest waits at this one.
        (call, sockets, accept())
    });
    let script = format!("connect 127.0.0.1:{}; write hi; read 2", echo_port());
    assert_eq!(run(&cluster, "direct", &script), "hi");
    assert!(unread.iter().all(|(call, ..)| !call.is_finished()));
}
