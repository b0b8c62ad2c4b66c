//! The timeouts of `node:http` count the time in which no bytes move, from a request's start to its answer's end.

use std::io::{self, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;
use std::{fs, thread};

use crate::guests::Streamed;
use crate::harness::{Cluster, OPEN_LOOPBACK, Origin};

/// A timeout that comes while bytes move gives `early`, however slow the machine is.
const SCRIPT: &str = r"
import { handleAsNodeRequest } from 'cloudflare:node';
import { once } from 'node:events';
import { createServer, get, request } from 'node:http';

const [timeout, stalls] = [300, 'DRIPS'];
const answerTo = async (sent) => (await once(sent, 'response'))[0].resume();
const codeOf = async (response) => (await once(response, 'error'))[0].code;
const judge = (moved) => (performance.now() - moved < timeout - 5 ? 'early' : 'idle');
const cases = {
    async request() {
        const sent = get(stalls), response = await answerTo(sent);
        sent.setTimeout(timeout, () => sent.destroy());
        return codeOf(response);
    },
    async response() {
        const response = await answerTo(get(stalls));
        return codeOf(response.setTimeout(timeout, () => response.req.destroy()));
    },
    async socket() {
        const sent = get(stalls), response = await answerTo(sent);
        sent.socket.setTimeout(timeout).on('timeout', sent.socket.destroy);
        return codeOf(response);
    },
    async download() {
        const times = [-Infinity, performance.now()], sent = get(stalls, { timeout });
        sent.on('response', (it) => it.on('data', () => times.push(performance.now())));
        await once(sent, 'timeout');
        return judge(times.at(-2));
    },
    async upload() {
        const sent = request('ORIGIN/silent', { method: 'POST', timeout });
        let [left, moved] = [40, -Infinity];
        setInterval(() => left-- > 0 && ((moved = performance.now()), sent.write('a')), 20);
        await once(sent, 'timeout');
        return judge(moved);
    },
};
const server = createServer((_, response) => response.setTimeout(timeout, () => response.end('idle')));

export default { async fetch(call) {
    const run = cases[new URL(call.url).pathname.slice(1)];
    return run ? new Response(await run()) : handleAsNodeRequest(server, call);
} }";

/// The URL of a server that sends a byte every 20 ms for a while, and then no more.
fn dripping() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let drip = |mut socket: TcpStream| {
        socket.peek(&mut [0])?;
        socket.set_nodelay(true)?;
        // A node would wait for all of a small body.
        socket.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 1000000\r\n\r\n")?;
        for _ in 0..40 {
            socket.write_all(b"a")?;
            thread::sleep(Duration::from_millis(20));
        }
        io::copy(&mut socket, &mut io::sink())
    };
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|it| _ = thread::spawn(move || drip(it)))
    });
    url
}

#[test]
fn a_body_that_stalls_times_out_and_one_that_moves_does_not() {
    let (cluster, origin) = (Cluster::start_with(1, &OPEN_LOOPBACK), Origin::start("http"));
    let script = SCRIPT.replace("ORIGIN", &origin.url).replace("DRIPS", &dripping());
    fs::write(cluster.path("app.js"), script).unwrap();
    let manifest = "name = 'js'\nsource = 'app.wasm'\nbuild.script = 'app.js'\nstreaming = true
        capabilities.allowed_outbound_hosts = ['http://127.0.0.1:*']";
    fs::write(cluster.path("torpor.toml"), manifest).unwrap();
    cluster.cli(&["deploy", "--build"]).ok();
    let ask = |path| cluster.call(0, "js", path).send().whole().to_owned();
    assert_eq!(["/request", "/response", "/socket"].map(ask), ["ECONNRESET"; 3]);
    assert_eq!(["/download", "/upload", "/server"].map(ask), ["idle"; 3]);
}
