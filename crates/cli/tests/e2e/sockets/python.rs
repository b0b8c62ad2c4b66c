//! `torpor.channels`, and the public libraries for Python: GRIP's, and the usual client.

use std::fs;
use std::process::Command;

use tungstenite::Message;

use super::{HOST, TAKES, has_logged, open, upgrade};
use crate::harness::{Cluster, Flow, raw, repo, run};

fn serving(source: &str, requirements: &str, app: &str) -> Cluster {
    let cluster = Cluster::start(1);
    let manifest =
        format!("name = 'chat'\nsource = 'app.wasm'\nstreaming = true\nbuild.python = 'app:{app}'");
    fs::create_dir(cluster.path("chat")).unwrap();
    fs::copy(repo(source), cluster.path("chat/app.py")).unwrap();
    fs::write(cluster.path("chat/requirements.txt"), requirements).unwrap();
    fs::write(cluster.path("chat/torpor.toml"), TAKES.to_owned() + &manifest).unwrap();
    cluster.change(&["deploy", "--build", "chat"]);
    cluster
}

#[test]
#[ignore = "needs Python and its registry"]
fn views_of_each_framework_hold_sockets_and_streams() {
    for framework in ["django==6.1.4", "fastapi==0.172.0", "flask==3.1.3"] {
        let app = format!("in_{}()", framework.split('=').next().unwrap());
        let cluster = serving("guests/probe-py/with_channels.py", framework, &app);
        let connect = |headers: &[_]| {
            upgrade(raw::connect(&cluster.file.nodes[0].calls), (HOST, "/"), headers)
        };
        let mut stream = Flow::admitted(&cluster.call(0, "chat", "/"), Flow::finish);
        stream.expect(": hello\n\n");
        let mut client = open(&cluster, 0, "/");
        assert_eq!(client.next().unwrap(), "welcome");
        assert_eq!([client.ask("count"), client.ask("count")], ["1 né\n😀 ", "2 né\n😀 "]);
        client.0.send(Message::binary(vec![1, 13, 10, 255])).unwrap();
        assert_eq!(client.0.read().unwrap(), Message::binary(vec![255, 10, 13, 1]));
        assert_eq!([client.ask("say"), client.next().unwrap()], ["said", "heard by 2"]);
        stream.expect("data: said\n\n");
        assert_eq!([client.ask("leave"), client.ask("say")], ["left", "heard by 1"]);
        assert_eq!([client.ask("large"), client.ask("")], ["body_too_large no", "empty"]);
        client.send("bye");
        assert_eq!(client.next(), Err(4002));
        has_logged(&cluster, "closed after 2 with 4002 as you wish");

        // The client fails unless the answer names one of these.
        let mut client = connect(&[("sec-websocket-protocol", "one, two")]).unwrap();
        client.send("nonsense");
        assert_eq!([client.next(), client.next()], [Ok("welcome".into()), Err(1011)]);
        drop(open(&cluster, 0, "/"));
        has_logged(&cluster, "closed after 0 with 1006");
        assert_eq!(connect(&[("origin", "https://elsewhere.example")]).err(), Some(403));
        let forged = cluster.call(0, "chat", "/").header("torpor-socket", "1");
        assert_eq!(forged.post("OPEN\r\n").send().status, 403);
    }
}

#[test]
#[ignore = "needs Python and its registry"]
fn grips_own_library_works_unchanged() {
    let cluster = serving("guests/probe-py/with_grip.py", "gripcontrol==4.4.0", "app");
    let [mut ann, mut bob] = [(); 2].map(|()| open(&cluster, 0, "/"));
    assert_eq!(ann.ask("né"), "né");
    assert_eq!(bob.next().unwrap(), "né");
}

#[test]
#[ignore = "needs Python and its registry"]
fn pythons_usual_client_sends_fragments_pings_and_subscribes() {
    const CLIENT: &str = "
import socket, sys
from websockets.sync.client import connect
address, port = sys.argv[2].split(':')
with connect(f'ws://{sys.argv[1]}/ws/a', sock=socket.create_connection((address, int(port)))) as it:
    it.send(['in ', 'pieces'])
    print(it.recv(), it.ping().wait(60))
    it.send('!publish a news')
    print(it.recv())
print(it.close_code)";
    let cluster = super::serving(1);
    open(&cluster, 0, "/ws/");
    let packages = cluster.path("packages");
    let install = ["-m", "pip", "install", "--quiet", "websockets==15.0.1", "--target"];
    run(Command::new("python3").args(install).arg(&packages)).ok();
    let arguments = ["-c", CLIENT, HOST, &cluster.file.nodes[0].calls];
    let said = run(Command::new("python3").args(arguments).env("PYTHONPATH", packages)).ok();
    assert_eq!(said, "in pieces True\nnews\n1000\n");
}
