//! JavaScript's handlers, the example chat, and GRIP's public library.

use std::process::Command;

use http::Version;
use tungstenite::Message;

use super::{HOST, TAKES, has_logged, hold, open, publish, upgrade};
use crate::harness::{Cluster, Flow, raw, repo, run};

fn serving(script: &str, rest: &str) -> Cluster {
    let (cluster, script) = (Cluster::start(1), repo(script));
    let text = format!("name = 'chat'\nsource = 'app.wasm'\nbuild.script = {script:?}\n{rest}");
    std::fs::write(cluster.path("torpor.toml"), text).unwrap();
    cluster.change(&["deploy", "--build"]);
    cluster
}

pub(super) fn deploy_script(cluster: &Cluster, script: &str, rest: &str) {
    let manifest =
        format!("name = 'chat'\nsource = 'app.wasm'\nbuild.script = 'app.js'\n{TAKES}{rest}");
    std::fs::write(cluster.path("torpor.toml"), manifest).unwrap();
    std::fs::write(cluster.path("app.js"), script).unwrap();
    cluster.change(&["deploy", "--build"]);
}

#[test]
fn a_middleware_that_compresses_spoils_no_socket_and_no_stream() {
    let cluster = Cluster::start(1);
    let script = r#"
    export default { async fetch(request) {
      const isStream = request.method === "GET";
      const body = new Response(isStream ? ": held\n\n" : await request.text()).body;
      const headers = isStream ? { "grip-hold": "stream", "grip-channel": "a" } : { "content-type": "application/websocket-events" };
      if (!request.headers.get("accept-encoding").includes("gzip")) return new Response(body, { headers });
      headers["content-encoding"] = "gzip";
      const packed = await new Response(body.pipeThrough(new CompressionStream("gzip"))).arrayBuffer();
      return new Response(packed, { headers, encodeBody: "manual" });
    } };"#;
    deploy_script(&cluster, script, "");
    let (name, value) = ("accept-encoding", "gzip, deflate, br, zstd");
    let socket = raw::connect(&cluster.file.nodes[0].calls);
    assert_eq!(upgrade(socket, (HOST, "/"), &[(name, value)]).unwrap().ask("hi"), "hi");
    let mut stream =
        Flow::admitted(&cluster.call(0, "chat", "/").header(name, value), Flow::finish);
    assert_eq!(publish(&cluster, 0, "a", "news"), 1);
    stream.expect(": held\n\ndata: news\n\n");
}

#[test]
fn handlers_have_an_attachment_and_their_publishes_keep_their_order() {
    let cluster = serving("guests/probe-js/sockets.js", &format!("{TAKES}streaming = true"));
    let mut client = open(&cluster, 0, "/");
    assert_eq!(client.next().unwrap(), "welcome");
    assert_eq!([client.ask("count"), client.ask("count")], ["1 né\n😀 ", "2 né\n😀 "]);
    client.0.send(Message::binary(vec![1, 13, 255])).unwrap();
    assert_eq!(client.0.read().unwrap(), Message::binary(vec![255, 13, 1]));
    client.send("burst");
    (0..30).for_each(|number| assert_eq!(client.next(), Ok(number.to_string())));
    assert_eq!(client.ask("large"), "body_too_large");
    client.send("bye");
    assert_eq!(client.next(), Err(4002));
    has_logged(&cluster, "closed after 2 with 4002 as you wish");

    // The client fails unless the answer names one of these.
    let offer = [("sec-websocket-protocol", "one, two")];
    let mut client =
        upgrade(raw::connect(&cluster.file.nodes[0].calls), (HOST, "/"), &offer).unwrap();
    client.send("nonsense");
    assert_eq!([client.next(), client.next()], [Ok("welcome".into()), Err(1011)]);
    has_logged(&cluster, "nonsense is no command");
    assert_eq!(cluster.call(0, "chat", "/").send().text(), "plain");
}

#[test]
fn the_example_chat_tells_a_room_who_joins_speaks_and_leaves() {
    let cluster = serving("examples/chat/app.js", TAKES);
    let event =
        |name, kind, text| format!(r#"{{"name":"{name}","kind":"{kind}","text":"{text}"}}"#);
    let mut listener = Flow::admitted(&cluster.call(0, "chat", "/rooms/a"), Flow::finish);
    let mut ann = open(&cluster, 0, "/rooms/a?name=ann");
    let mut bob = open(&cluster, 0, "/rooms/a?name=bob");
    assert_eq!(bob.ask("hi"), event("bob", "said", "hi"));
    drop(bob);
    let mut heard = format!("data: {}\n\n", event("ann", "joined", ""));
    for event in [event("bob", "joined", ""), event("bob", "said", "hi"), event("bob", "left", "")]
    {
        heard += &format!("data: {event}\n\n");
        assert_eq!(ann.next(), Ok(event));
    }
    listener.expect(&heard);
    let nameless = upgrade(raw::connect(&cluster.file.nodes[0].calls), (HOST, "/rooms/a"), &[]);
    assert_eq!(nameless.err(), Some(400));
}

#[test]
fn files_on_the_same_route_take_no_handshake_and_pass_on_nothing_forged() {
    let cluster = Cluster::start(1);
    let script = "export default { \
        fetch: ({ headers }) => Response.json(['meta-user', 'grip-sig'].map((it) => headers.get(it))), \
        websocket: { message: (socket, data) => socket.send(data) } }";
    let route = "route = '/'\nfiles = 'public'\nsource = 'app.wasm'\nbuild.script = 'app.js'";
    let manifest = format!("name = 'chat'\n{TAKES}[[routes]]\n{route}");
    std::fs::create_dir(cluster.path("public")).unwrap();
    for (name, text) in
        [("app.js", script), ("public/index.html", "page"), ("torpor.toml", &manifest)]
    {
        std::fs::write(cluster.path(name), text).unwrap();
    }
    cluster.change(&["deploy", "--build"]);
    assert_eq!(cluster.call(0, "chat", "/").send().text(), "page");
    for path in ["/", "/no-file"] {
        assert_eq!(open(&cluster, 0, path).ask("\u{feff}hi"), "\u{feff}hi", "{path}");
    }
    let forged = cluster.call(0, "chat", "/no-file").header("meta-user", "root");
    assert_eq!(forged.header("grip-sig", "mine").send().text(), r#"[null,"torpor"]"#);
}

#[test]
#[ignore = "needs Node, and the bundles that `guests/build.sh large` makes"]
fn grips_own_library_works_unchanged_with_nodes_usual_client() {
    let cluster = serving("guests/probe-js/bundled/grip.js", TAKES);
    let mut stream = hold(&cluster, 0, "/", Version::HTTP_11);
    stream.expect(": alive\n\n");
    let arguments = [&repo("guests/probe-js/ws-client.js"), &cluster.file.nodes[0].calls, HOST];
    assert_eq!(run(Command::new("node").args(arguments)).ok(), "ann: hello\n1000\n");
    while !stream.read().unwrap().unwrap().windows(11).any(|it| it == b"data: hello") {}
}
