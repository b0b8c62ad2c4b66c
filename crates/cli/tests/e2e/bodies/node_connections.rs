//! A connection that JavaScript makes is the one that it has asked for, and sends all that it was given.

use std::io::Read;
use std::net::TcpListener;
use std::thread;

use serde_json::{Value, json};

use super::deploy_script;
use crate::harness::{Cluster, OPEN_LOOPBACK, Origin};

const GRANTS: &str = "[capabilities]\nkey_value_stores = ['default']
    allowed_outbound_hosts = ['*://127.0.0.1:*', 'tcp://127.0.0.1:*', 'tcp://localhost:*']";
/// It gives what the posted code gives, or the words of its error.
const SCRIPT: &str = r"
import { connect } from 'cloudflare:sockets';
import { once } from 'node:events';
import http from 'node:http';
import https from 'node:https';
import net from 'node:net';
import tls from 'node:tls';

const answered = async (sent) => (await once(sent, 'response'))[0].resume().statusCode;
const connected = (socket, event = 'connect') => once(socket, event).then(() => socket.remoteAddress);
const names = { answered, connect, connected, host: '127.0.0.1', http, https, net, once, tls };

export default { async fetch(request) {
    const run = (async () => {}).constructor(...Object.keys(names), await request.text());
    return Response.json(await run(...Object.values(names)).catch((error) => error.code === 'ERR_METHOD_NOT_IMPLEMENTED'
        ? error.message.replace('Torpor does not have', 'lacks') : (error.code ?? error.message)) ?? null);
} }";

fn evaluate(cluster: &Cluster, code: &str) -> Value {
    cluster.call(0, "js", "/").post(code.to_owned()).send().json(200)
}

#[test]
fn each_option_is_honoured_or_throws_by_its_name() {
    let mut cluster = Cluster::start_with(1, &OPEN_LOOPBACK);
    let (plain, secure) = (Origin::start("http"), Origin::start("https"));
    secure.be_trusted_by(&mut cluster);
    deploy_script(&cluster, SCRIPT, GRANTS);
    let port = |origin: &Origin| origin.url.rsplit(':').next().unwrap().to_owned();
    let (url, ca) = (&plain.url, &secure.pem);
    let known = format!(
        "const url = {url:?}, port = {}, secure = {{ host, port: {} }}, ca = {ca:?},
            no = () => new Error('no'), lookup = (_, __, done) => done(no());",
        port(&plain),
        port(&secure)
    );
    let of_https = |options: &str| format!("answered(https.get({{ ...secure, {options} }}))");
    let of_tls = |options: &str| {
        format!("connected(tls.connect({{ ...secure, ca, {options} }}), 'secureConnect')")
    };
    let lacks = |name: &str, module: &str| json!(format!("lacks the option {name} of {module}"));
    let mut cases = vec![
        (of_https("maxRedirects: 5, servername: host, minVersion: 'TLSv1.2'"), json!(200)),
        (of_https("agent: new https.Agent({ ca })"), lacks("ca", "node:https")),
        (of_https("protocol: 'http:', port"), json!("ERR_INVALID_PROTOCOL")),
        (of_tls("database: 'app', session: undefined"), json!("127.0.0.1")),
        (of_tls("host: 'localhost', lookup"), json!("no")),
    ];
    for option in ["crl: 'a'", "ciphers: 'a'", "maxVersion: 'TLSv1.2'", "checkServerIdentity: no"] {
        let name = option.split(':').next().unwrap();
        cases.push((of_https(option), lacks(name, "node:https")));
        cases.push((of_tls(option), lacks(name, "node:tls")));
    }
    let others = [
        ("connected(net.connect({ host: 'localhost', port, lookup }))", json!("no")),
        (
            "connected(net.connect({ host: 'a.test', port, lookup: (_, __, done) => done(null, host, 4) }))",
            json!("127.0.0.1"),
        ),
        (
            "connected(net.connect(port).on('lookup', function () { this.destroy(no()) }))",
            json!("no"),
        ),
        ("connected(net.connect({ host, port, onread: {} }))", lacks("onread", "node:net")),
        (
            "connected(net.connect({ host, port, localAddress: host }))",
            lacks("localAddress", "node:net"),
        ),
        ("new tls.TLSSocket().encrypted", json!("lacks new TLSSocket: use tls.connect")),
        ("answered(http.get({ host, defaultPort: port }))", json!(200)),
        (
            "answered(http.get(url, { agent: { addRequest() {} } }))",
            json!("lacks an agent of node:http with its own addRequest"),
        ),
        (
            "(https.globalAgent.options.ca = ca, answered(https.get(secure)))",
            lacks("ca", "node:https"),
        ),
        (
            "{ const agent = new http.Agent({ maxSockets: 1 }), ends = [];
            await Promise.all(['late/200', 'a'].map((path) => once(http.get(`${url}/${path}`, { agent }), 'response')
                .then(([it]) => once(it.resume(), 'end')).then(() => ends.push(path)))); return ends }",
            json!(["late/200", "a"]),
        ),
        (
            "{ const agent = new http.Agent({ maxSockets: 1 }), events = [];
            http.get(`${url}/late/200`, { agent }, (it) => events.push(it.resume().statusCode));
            const waiting = http.get(`${url}/silent`, { agent, timeout: 1 });
            await once(waiting, 'timeout'); waiting.on('error', no).destroy(); return [...events, 'timeout'] }",
            json!([200, "timeout"]),
        ),
        ("(await fetch(url, { dispatcher: {} })).status", lacks("dispatcher", "fetch")),
        (
            "void connect(`${host}:${port}`, { secureTransport: true })",
            json!("secureTransport is off, on or starttls, and not true"),
        ),
        (
            r"(await fetch(`${url}/raw`, { method: 'POST', body: 'HTTP/1.1 302 Found\r\ncontent-length: 0\r\n'
                + 'location: http://stores.self.torpor.internal/default/entries\r\n\r\n' }).then(() => 'followed', () => 'refused'))",
            json!("refused"),
        ),
    ];
    cases.extend(others.map(|(code, expected)| (code.into(), expected)));
    let wrong = cases.iter().filter_map(|(code, expected)| {
        let prefix = if code.starts_with('{') { "" } else { "return " };
        let got = evaluate(&cluster, &format!("{known} {prefix}{code}"));
        (got != *expected).then(|| format!("{code}: {got}"))
    });
    assert_eq!(Vec::from_iter(wrong), [""; 0]);
}

#[test]
fn a_socket_that_is_closed_sends_what_was_written_before() {
    let cluster = Cluster::start_with(1, &OPEN_LOOPBACK);
    deploy_script(&cluster, SCRIPT, GRANTS);
    let of_worker =
        "const socket = connect(`${host}:${port}`), writer = socket.writable.getWriter(),
        buffer = new Uint8Array(1);";
    let reusing = "for (buffer[0] of [97, 98, 99]) writer.write(buffer); await socket.close()";
    let cases = [
        "const socket = net.connect(port, host); await once(socket, 'connect');
            for (const it of 'abc') socket.write(it); await once(socket.destroy(), 'close')",
        "const socket = net.connect(port, host); socket.write('abc');
            await once(socket.on('connect', socket.destroy), 'close')",
        &format!("{of_worker} await socket.opened; {reusing}"),
        &format!("{of_worker} {reusing}"),
    ];
    let heard = cases.map(|code| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        let reader = thread::spawn(move || {
            let mut heard = String::new();
            listener.accept().unwrap().0.read_to_string(&mut heard).unwrap();
            heard
        });
        assert_eq!(evaluate(&cluster, &format!("const port = {port}; {code}")), Value::Null);
        reader.join().unwrap()
    });
    assert_eq!(heard, ["abc"; 4]);
}
