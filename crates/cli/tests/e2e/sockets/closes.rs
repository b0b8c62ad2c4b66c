//! A guest hears of each socket's end, and a close cuts nothing that came before it.

use std::io::{ErrorKind, Read, Write};
use std::time::Duration;

use serde_json::json;
use tungstenite::Message;

use super::javascript::deploy_script;
use super::{HOST, open, open_with, publish, serving};
use crate::harness::process::{Signal, signal, wait_gone};
use crate::harness::{Cluster, expect_refusals, raw, wait_until};

/// It tells the socket at `/watch` of all others. A handler that waits does so until the store has the key `go`.
const PRESENCE: &str = r#"
import { publish } from "torpor:channels";
import * as stores from "torpor:key-value";
async function wait() {
  await publish("log", "waits");
  while (!(await stores.open().get("go"))) await new Promise((it) => setTimeout(it, 20));
}
export default { fetch: () => new Response(), websocket: {
  async open(socket, { url }) {
    if (url.endsWith("/watch")) return socket.subscribe("log");
    socket.attachment = "ann";
    if (url.endsWith("/wait")) await wait();
  },
  async message(socket, data) {
    while (data === "spin");
    if (data === "wait") await wait();
    socket.send(data);
  },
  close: (socket, { code }) => publish("log", `${socket.attachment} ${code}`),
} };"#;

fn presence(nodes: usize) -> Cluster {
    let cluster = Cluster::start(nodes);
    deploy_script(&cluster, PRESENCE, "capabilities.key_value_stores = ['default']");
    cluster
}

fn go(cluster: &Cluster) {
    cluster.cli(&["kv", "put", "chat", "go", "--value", "1"]).ok();
}

#[test]
fn a_close_waits_for_a_client_that_reads_its_last_message_slowly() {
    let cluster = serving(1);
    let mut client =
        open_with(|| raw::connect_narrowly(&cluster.file.nodes[0].calls), HOST, "/ws/a");
    let text = "x".repeat(900_000);
    client.send(&format!("!raw TEXT {:x}\r\nm:{text}\r\nCLOSE 2\r\n\x0c \r\n", text.len() + 2));
    wait_until("the close", || publish(&cluster, 0, "a", "") == 0);
    // Longer than a close once had in all.
    std::thread::sleep(Duration::from_secs(11));
    client.0.send(Message::Ping("still here".into())).unwrap();
    let mut next = || std::iter::repeat_with(|| client.next()).find(|it| *it != Ok("".into()));
    assert!(next() == Some(Ok(text)));
    assert_eq!(next(), Some(Err(0x0c20)));
}

/// A proxy would hang up too, while it still has bytes for the client.
#[test]
fn a_node_hangs_up_only_after_its_clients_close_frame() {
    let cluster = serving(1);
    let mut client = open(&cluster, 0, "/ws/");
    client.send("!close 4001");
    assert_eq!(client.next(), Err(4001));
    let socket = client.0.get_mut();
    socket.write_all(b"\x89\x80\0\0\0\0\x81\x82\0\0\0\0hi").unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    assert_eq!(socket.read(&mut [0]).map_err(|it| it.kind()), Err(ErrorKind::WouldBlock));
    socket.write_all(b"\x88\x82\0\0\0\0\x0f\xa1").unwrap();
    // Less than the node waits for the frame.
    socket.set_read_timeout(Some(Duration::from_secs(40))).unwrap();
    assert_eq!(socket.read(&mut [0]).unwrap(), 0);
}

#[test]
fn clients_that_read_nothing_do_not_make_a_stop_time_out() {
    let mut cluster = serving(1);
    cluster.power_cut();
    // The kernel takes all of the first's message, and only a part of the second's.
    let _stalled = [20_000, 900_000].map(|bytes| {
        let connect = || raw::connect_narrowly(&cluster.file.nodes[0].calls);
        let mut client = open_with(connect, HOST, "/ws/");
        client.send(&"x".repeat(bytes));
        client.0.get_mut().read_exact(&mut [0]).unwrap();
        client
    });
    signal(cluster.pid(0), Signal::TERM);
    wait_gone(&[cluster.pid(0)]);
    let log = std::fs::read_to_string(cluster.path("restarted-0.log")).unwrap();
    assert!(log.contains("all its work done"), "{log}");
}

#[test]
fn close_runs_after_a_failed_message_and_after_a_hang_up_in_the_handshake() {
    let cluster = presence(1);
    let mut watcher = open(&cluster, 0, "/watch");
    let mut client = open(&cluster, 0, "/");
    client.0.get_mut().write_all(b"\x81\x84\0\0\0\0spin\x88\x82\0\0\0\0\x0f\xa0").unwrap();
    assert_eq!([client.next(), watcher.next()], [Err(1011), Ok("ann 4000".into())]);

    let mut socket = raw::connect(&cluster.file.nodes[0].calls);
    let upgrade = "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13";
    let key = format!("sec-websocket-key: {}==", "A".repeat(22));
    write!(socket, "GET /wait HTTP/1.1\r\nhost: {HOST}\r\n{upgrade}\r\n{key}\r\n\r\n").unwrap();
    assert_eq!(watcher.next().unwrap(), "waits");
    drop(socket);
    go(&cluster);
    assert_eq!(watcher.next().unwrap(), "ann 1006");
}

#[test]
fn a_ping_is_answered_while_a_handler_runs() {
    let cluster = presence(1);
    let (mut watcher, mut client) = (open(&cluster, 0, "/watch"), open(&cluster, 0, "/"));
    client.send("wait");
    assert_eq!(watcher.next().unwrap(), "waits");
    client.send("next");
    client.0.send(Message::Ping("anybody?".into())).unwrap();
    assert_eq!(client.0.read().unwrap(), Message::Pong("anybody?".into()));
    go(&cluster);
    assert_eq!([client.next(), client.next()].map(Result::unwrap), ["wait", "next"]);
}

#[test]
fn closes_that_a_quota_refuses_run_once_it_has_room() {
    const CLIENTS: usize = 40;
    let cluster = presence(1);
    expect_refusals();
    let mut watcher = open(&cluster, 0, "/watch");
    let clients = Vec::from_iter((0..CLIENTS).map(|_| open(&cluster, 0, "/")));
    cluster.cli(&["tenant", "quota", "default", "--calls-per-second", "4"]).ok();
    wait_until("the quota", || cluster.call(0, "chat", "/").once().unwrap().status == 429);
    drop(clients);
    (0..CLIENTS).for_each(|_| assert_eq!(watcher.next().unwrap(), "ann 1006"));
}

#[test]
fn a_removal_waits_for_the_closes_of_its_sockets() {
    // With fewer, the last would close before the node has given notice.
    const CLIENTS: usize = 900;
    crate::harness::process::allow_many_files();
    let cluster = presence(4);
    expect_refusals();
    let mut watcher = open(&cluster, 0, "/watch");
    let _clients = Vec::from_iter((0..CLIENTS).map(|_| open(&cluster, 3, "/")));
    cluster.cli(&["node", "remove", "n4"]).ok();
    (0..CLIENTS).for_each(|_| assert_eq!(watcher.next().unwrap(), "ann 1001"));
}

#[test]
fn a_stream_of_http2_whose_window_is_shut_is_slow_only_by_its_bytes() {
    const WINDOW_UPDATE: u8 = 8;
    let cluster = serving(1);
    let mut socket = raw::connect(&cluster.file.nodes[0].calls);
    raw::send(&mut socket, &[raw::opening(), raw::get(1, HOST, "/events/0,1")].concat());
    wait_until("the stream", || publish(&cluster, 0, "0", "") == 1);
    publish(&cluster, 0, "0", &"x".repeat(70_000));
    // Items for different channels are not put together before they reach the stream.
    let event = |number: usize| format!("data: {number}\n\n");
    let item =
        |it: usize| json!({"channel": (it % 2).to_string(), "http-stream": {"content": event(it)}});
    for first in (0..1100).step_by(100) {
        let items = json!({"items": Vec::from_iter((first..first + 100).map(item))});
        cluster.control(0, "S/chat/publish/").post(items.to_string()).send().json(200);
    }
    let more = 20_000_u32.to_be_bytes();
    raw::send(&mut socket, &[0, 1].map(|it| raw::frame(WINDOW_UPDATE, 0, it, &more)).concat());
    let (events, mut body) = (String::from_iter((0..1100).map(event)), vec![]);
    while !body.ends_with(events.as_bytes()) {
        if let (0, flags, _, bytes) = raw::read_frame(&mut socket) {
            assert_eq!(flags, 0, "it has ended after {} bytes", body.len());
            body.extend(bytes);
            assert!(!body.ends_with(b":\n"), "it has fallen silent after {} bytes", body.len());
        }
    }
    wait_until("its end", || publish(&cluster, 0, "0", &"x".repeat(100_000)) == 0);
}
