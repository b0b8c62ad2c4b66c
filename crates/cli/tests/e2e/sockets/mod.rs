//! WebSockets and held event streams, with real clients and a guest that speaks the protocols by hand.

mod closes;
mod endings;
mod faults;
mod javascript;
mod python;

use std::io::{Read, Write};
use std::net::TcpStream;

use http::Version;
use tungstenite::client::IntoClientRequest;
use tungstenite::handshake::HandshakeError;
use tungstenite::{Error, Message, WebSocket};

use crate::harness::{Cluster, Flow, Haproxy, PATIENCE, raw, wait_for, wait_until};

const GUEST: &str = "guests/socket.wasm";
const TAKES: &str = "websockets = true\n";
const HOST: &str = "chat.default.localhost";

struct Client<S = TcpStream>(WebSocket<S>);

/// The error is the status of an answer that is no upgrade.
fn upgrade<S: Read + Write>(
    stream: S,
    (host, path): (&str, &str),
    headers: &[(&'static str, &str)],
) -> Result<Client<S>, u16> {
    let mut request = format!("ws://{host}{path}").into_client_request().unwrap();
    for (name, value) in headers {
        request.headers_mut().append(*name, value.parse().unwrap());
    }
    match tungstenite::client(request, stream) {
        Ok((socket, _)) => Ok(Client(socket)),
        Err(HandshakeError::Failure(Error::Http(answer))) => Err(answer.status().as_u16()),
        Err(error) => panic!("{error}"),
    }
}

/// A handshake that is refused for now is made again.
fn open_with<S: Read + Write>(connect: impl Fn() -> S, host: &str, path: &str) -> Client<S> {
    wait_for("a WebSocket", || match upgrade(connect(), (host, path), &[]) {
        Err(503) => None,
        other => Some(other.unwrap()),
    })
}

fn open(cluster: &Cluster, node: usize, path: &str) -> Client {
    open_with(|| raw::connect(&cluster.file.nodes[node].calls), HOST, path)
}

impl<S: Read + Write> Client<S> {
    fn send(&mut self, text: &str) {
        self.0.send(Message::text(text)).unwrap();
    }

    /// The error is the code of the close.
    fn next(&mut self) -> Result<String, u16> {
        let began = std::time::Instant::now();
        loop {
            match self.0.read().unwrap() {
                Message::Text(text) => return Ok(text.as_str().into()),
                Message::Close(frame) => return Err(frame.unwrap().code.into()),
                Message::Ping(_) => assert!(began.elapsed() < PATIENCE, "only pings come"),
                other => panic!("{other:?}"),
            }
        }
    }

    #[track_caller]
    fn ask(&mut self, text: &str) -> String {
        self.send(text);
        self.next().unwrap()
    }
}

fn serving(nodes: usize) -> Cluster {
    let cluster = Cluster::start(nodes);
    cluster.deploy("chat", GUEST, TAKES);
    cluster
}

/// Returns how many subscribers it had.
#[track_caller]
fn publish(cluster: &Cluster, node: usize, channel: &str, message: &str) -> u64 {
    let ask = cluster.control(node, &format!("S/chat/channels/{channel}")).post(message.to_owned());
    ask.send().json(200)["subscribers"].as_u64().unwrap()
}

fn hold(cluster: &Cluster, node: usize, path: &str, version: Version) -> Flow {
    let mut flow = Flow::admitted(&cluster.call(node, "chat", path).version(version), Flow::finish);
    flow.expect(": held\n\n");
    flow
}

fn has_logged(cluster: &Cluster, text: &str) {
    wait_until(text, || cluster.cli(&["logs", "chat"]).ok().contains(text));
}

#[test]
fn messages_reach_the_current_generation_in_order_and_an_idle_socket_holds_no_cell() {
    let cluster = Cluster::start(3);
    cluster.deploy("chat", GUEST, &format!("{TAKES}variables.version = 'one'"));
    let mut client = open(&cluster, 1, "/ws/");
    (0..500).for_each(|number| client.send(&format!("né {number}")));
    (0..500).for_each(|number| assert_eq!(client.next(), Ok(format!("né {number}"))));
    let large = Message::binary(Vec::from_iter((0..1 << 20).map(|it: u32| it as u8)));
    for message in [large, Message::binary(""), Message::Ping("anybody?".into())] {
        client.0.send(message.clone()).unwrap();
        assert_eq!(client.0.read().unwrap().into_data(), message.into_data());
    }
    client.send("!attach ann");
    assert_eq!(client.ask("!variable version"), "one");
    cluster.nodes().for_each(|node| cluster.wait_busy(node, 0));

    cluster.deploy("chat", GUEST, &format!("{TAKES}streaming = true\nvariables.version = 'two'"));
    assert_eq!(client.ask("!variable version"), "two");
    assert_eq!(client.ask("!header meta-user"), "ann");
    client.0.close(None).unwrap();
    assert_eq!(client.next(), Err(1000));
    has_logged(&cluster, "ann left: CLOSE 1000");

    let mut client = open(&cluster, 0, "/ws/");
    client.send("!attach bob");
    client.ask("done?");
    drop(client);
    has_logged(&cluster, "bob left: DISCONNECT");
}

#[test]
fn a_publish_reaches_its_channels_sockets_and_streams_on_every_node_and_no_others() {
    let cluster = serving(3);
    cluster.deploy("other", GUEST, TAKES);
    let mut clients = Vec::from_iter(cluster.nodes().map(|node| open(&cluster, node, "/ws/a,b")));
    let address = &cluster.file.nodes[0].calls;
    let mut stranger = open_with(|| raw::connect(address), "other.default.localhost", "/ws/a");
    let versions = [Version::HTTP_11, Version::HTTP_2];
    let mut streams = versions.map(|version| hold(&cluster, 2, "/events/a", version));
    assert_eq!(streams[0].header("content-type"), "text/event-stream");
    cluster.nodes().for_each(|node| cluster.wait_busy(node, 0));

    assert_eq!(publish(&cluster, 0, "a", "two\nlines"), 5);
    let mut speaker = open(&cluster, 1, "/ws/");
    assert_eq!(speaker.ask("!publish a from a guest"), r#"200 {"subscribers":5}"#);
    let formats = r#"{"ws-message":{"content":"w"},"http-stream":{"content":"raw"}}"#;
    let items = format!(r#"{{"items":[{{"channel":"a","formats":{formats}}}]}}"#);
    assert_eq!(speaker.ask(&format!("!post /publish/ {items}")), r#"200 {"subscribers":5}"#);
    cluster.control(1, "S/chat/publish/").post(items).send().json(200);
    for client in &mut clients {
        assert_eq!(
            [(); 4].map(|()| client.next().unwrap()),
            ["two\nlines", "from a guest", "w", "w"]
        );
    }
    for stream in &mut streams {
        stream.expect("data: two\ndata: lines\n\ndata: from a guest\n\nrawraw");
    }
    assert_eq!(stranger.ask("nothing came"), "nothing came");

    assert_eq!(clients[0].ask("!unsubscribe b"), "done");
    assert_eq!(speaker.ask("!subscribe b"), "done");
    assert_eq!(publish(&cluster, 2, "b", "later"), 3);
    assert_eq!([speaker.next().unwrap(), clients[0].ask("none")], ["later", "none"]);

    let close = r#"{"action":"close","code":4000}"#;
    let items =
        format!(r#"{{"items":[{{"channel":"a","ws-message":{close},"http-stream":{close}}}]}}"#);
    cluster.control(0, "S/chat/publish").post(items).send().json(200);
    assert_eq!(clients[0].next(), Err(4000));
    streams.iter_mut().for_each(|it| assert_eq!(it.read_to_end(), (vec![], true)));
    wait_until("the subscriptions' end", || publish(&cluster, 0, "a", "") == 0);
}

#[test]
fn a_service_that_streams_can_hold_and_its_deliveries_are_billed() {
    let cluster = Cluster::start(1);
    cluster.deploy("chat", GUEST, &format!("{TAKES}streaming = true"));
    let mut streams = [(); 3].map(|()| hold(&cluster, 0, "/events/a", Version::HTTP_11));
    let message = "x".repeat(100_000);
    assert_eq!(publish(&cluster, 0, "a", &message), 3);
    streams.iter_mut().for_each(|it| it.expect(&format!("data: {message}\n\n")));
    wait_until("the bill", || {
        let usage = cluster.cli(&["tenant", "usage", "--json"]).json();
        usage[0]["usage"]["response_bytes"].as_u64() >= Some(300_000)
    });
}

#[test]
fn a_publish_of_short_lines_may_be_as_large_as_any() {
    let cluster = serving(1);
    let mut client = open(&cluster, 0, "/ws/a");
    let mut stream = hold(&cluster, 0, "/events/a", Version::HTTP_2);
    let text = "1\n".repeat(64 << 10);
    assert_eq!(publish(&cluster, 0, "a", &text), 2);
    stream.expect(&("data: 1\n".repeat(64 << 10) + "data: \n\n"));
    assert!(client.next() == Ok(text));
}

#[test]
fn a_service_that_has_not_asked_passes_the_protocols_headers_on() {
    let cluster = Cluster::start(1);
    for settings in ["", "streaming = true"] {
        cluster.deploy("chat", GUEST, settings);
        let mut flow = hold(&cluster, 0, "/events/a", Version::HTTP_11);
        assert_eq!(publish(&cluster, 0, "a", "unheard"), 0);
        assert_eq!([flow.header("grip-hold"), flow.header("grip-channel")], ["stream", "a"]);
        assert_eq!(flow.read_to_end(), (vec![], true));
    }
}

#[test]
fn a_recorded_response_is_held_again() {
    let cluster = serving(1);
    let ask = cluster.call(0, "chat", "/events/a").header("idempotency-key", "one");
    let mut streams = [(); 2].map(|()| Flow::admitted(&ask, Flow::finish));
    assert_eq!(publish(&cluster, 0, "a", "news"), 2);
    streams.iter_mut().for_each(|it| it.expect(": held\n\ndata: news\n\n"));
}

#[test]
fn neither_a_handshake_nor_a_message_becomes_a_job() {
    let cluster = serving(1);
    let open = || {
        let socket = raw::connect(&cluster.file.nodes[0].calls);
        upgrade(socket, (HOST, "/ws/"), &[("prefer", "respond-async")]).unwrap()
    };
    let mut earlier = open();
    cluster.deploy("chat", GUEST, &format!("{TAKES}jobs.public = true"));
    assert_eq!([earlier.ask("one"), open().ask("two")], ["one", "two"]);
}

#[test]
fn bad_publishes_and_holds_are_told_their_faults() {
    let cluster = serving(1);
    let post = |path: &str, body: String| cluster.control(0, path).post(body).send();
    post("S/chat/channels/a", "x".repeat(131_073)).problem(413, "body_too_large");
    post(&format!("S/chat/channels/{}", "a".repeat(256)), "".into())
        .problem(400, "invalid_request");
    post("S/chat/publish/", "{}".into()).problem(400, "invalid_request");
    post("S/absent/channels/a", "".into()).problem(404, "service_not_found");
    cluster.anonymous(0, "S/chat/channels/a").post("").send().problem(401, "unauthorized");
    for (scope, status) in [("deploy", 403), ("data", 200)] {
        let made = post("/v1/tenants/default/tokens", format!(r#"{{"scopes":["{scope}"]}}"#));
        let token = made.json(201)["token"].as_str().unwrap().to_owned();
        let ask = cluster.anonymous(0, "S/chat/channels/a").token(&token).post("");
        assert_eq!(ask.send().status, status);
    }
    let mut client = open(&cluster, 0, "/ws/");
    assert!(client.ask("!post /elsewhere hi").starts_with("404"));
    assert!(client.ask(&format!("!publish a {}", "x".repeat(131_073))).starts_with("413"));
    cluster.call(0, "chat", "/events/").send().problem(502, "guest_trapped");
    has_logged(&cluster, "could not hold a response: a channel needs a name");
}

#[test]
fn only_a_service_that_asks_for_it_sees_the_protocol_and_no_client_can_forge_it() {
    let cluster = serving(1);
    let address = &cluster.file.nodes[0].calls;
    let forged = [
        ("meta-user", "root"),
        ("meta_user", "root"),
        ("connection-id", "7"),
        ("grip-sig", "mine"),
    ];
    let forging = |ask: crate::harness::Ask| {
        forged.iter().fold(ask, |it, (name, value)| it.header(name, value))
    };
    let events =
        cluster.call(0, "chat", "/ws/a").header("content-type", "application/websocket-events");
    let seen = forging(events).header("torpor-socket", "7 1").post("TEXT 2\r\nhi\r\n").send();
    assert!(
        !["root", "mine", "connection-id", "websocket", "torpor-socket"]
            .iter()
            .any(|it| seen.text().contains(it)),
        "{}",
        seen.text()
    );

    let headers = [&forged[..], &[("cookie", "a=1")]].concat();
    let mut client = upgrade(raw::connect(address), (HOST, "/ws/"), &headers).unwrap();
    let seen = ["meta-user", "meta_user", "grip-sig", "cookie"]
        .map(|it| client.ask(&format!("!header {it}")));
    assert_eq!(seen, ["", "", "torpor", "a=1"]);
    assert_eq!(client.ask("!header connection-id").len(), 16);

    assert_eq!(upgrade(raw::connect(address), (HOST, "/private/"), &[]).err(), Some(401));
    let keyless = cluster
        .call(0, "chat", "/ws/")
        .header("connection", "upgrade")
        .header("upgrade", "websocket");
    assert!(keyless.send().problem(400, "invalid_request").contains("Sec-WebSocket-Key"));

    cluster.deploy("chat", GUEST, "");
    assert_eq!(upgrade(raw::connect(address), (HOST, "/ws/"), &[]).err(), Some(200));
    assert!(forging(cluster.call(0, "chat", "/")).send().text().contains("meta-user: root"));
    client.send("still there?");
    assert_eq!(client.next(), Err(1011));
}

#[test]
fn a_connection_keeps_to_one_side_of_a_canary() {
    let cluster = Cluster::start(1);
    cluster.deploy("chat", GUEST, &format!("{TAKES}variables.version = 'old'"));
    cluster.manifest("chat", GUEST, &format!("{TAKES}variables.version = 'new'"));
    cluster.change(&["deploy", "--canary", "50"]);
    let side = |_| {
        let mut client = open(&cluster, 0, "/ws/");
        let sides = [(); 8].map(|()| client.ask("!variable version"));
        assert!(sides.iter().all(|it| *it == sides[0]), "{sides:?}");
        sides[0].clone()
    };
    assert_eq!(std::collections::BTreeSet::from_iter((0..40).map(side)).len(), 2);
}

fn converse<S: Read + Write>(cluster: &Cluster, mut client: Client<S>) {
    let large = "x".repeat(300_000);
    assert_eq!(client.ask(&large), large);
    publish(cluster, 0, "a", "news");
    assert_eq!(client.next().unwrap(), "news");
    client.send("!close 4001");
    assert_eq!(client.next(), Err(4001));
}

fn secure(cluster: &Cluster, address: &str) -> Client<impl Read + Write + use<>> {
    let connect = || rustls::StreamOwned::new(crate::unread::tls(cluster), raw::connect(address));
    open_with(connect, HOST, "/ws/a")
}

#[test]
fn it_works_over_tls() {
    let cluster = serving(1);
    converse(&cluster, secure(&cluster, &cluster.file.nodes[0].calls));
}

#[test]
#[ignore = "needs HAProxy"]
fn one_tenants_sockets_leave_room_for_others_at_the_shipped_balancer() {
    let mut cluster = serving(1);
    cluster.cli(&["tenant", "create", "second"]).ok();
    cluster.change(&["deploy", "--tenant", "second"]);
    cluster.configure(0, "trusted_proxies", vec!["127.0.0.0/8"]);
    cluster.power_cut();
    crate::harness::expect_refusals();
    // It takes 256 connections.
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    let mut held =
        Vec::from_iter((0..200).map(|_| open_with(|| raw::connect(&haproxy.plain), HOST, "/ws/")));
    let more = || upgrade(raw::connect(&haproxy.plain), (HOST, "/ws/"), &[]).ok();
    held.extend(std::iter::repeat_with(more).take(100).flatten());
    assert!(held.len() <= 224, "{}", held.len());
    let mut other = open_with(|| raw::connect(&haproxy.plain), "chat.second.localhost", "/ws/");
    assert_eq!([other.ask("hi"), held[0].ask("hi")], ["hi", "hi"]);
}

#[test]
#[ignore = "needs HAProxy"]
fn it_works_through_the_shipped_balancer() {
    let mut cluster = serving(3);
    cluster.nodes().for_each(|it| cluster.configure(it, "trusted_proxies", vec!["127.0.0.0/8"]));
    cluster.power_cut();
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    converse(&cluster, open_with(|| raw::connect(&haproxy.plain), HOST, "/ws/a"));
    converse(&cluster, secure(&cluster, &haproxy.tls));
    let ask = crate::harness::Ask::new(&haproxy.plain, HOST, "/events/b");
    let mut stream = Flow::admitted(&ask, Flow::finish);
    publish(&cluster, 0, "b", "news");
    stream.expect(": held\n\ndata: news\n\n");
}
