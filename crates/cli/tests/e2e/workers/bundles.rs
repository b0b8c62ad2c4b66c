//! A bundle gives each import what wrangler's would, and a Worker's answer is encoded as it says.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::thread;

use serde_json::json;

use super::write;
use crate::harness::{Cluster, OPEN_LOOPBACK};

const SOURCE: &str = r#"
import { existsSync } from "fs";
import { mine } from "constants";
import limits from "./limits.json";
import sample from "./sample.raw.json";
import page from "./templates/page";
import table from "./table.bin";

const text = "row,".repeat(50);
const packed = () => new Response(text).body.pipeThrough(new CompressionStream("gzip"));
const encoded = (body, coding) => new Response(body, { headers: { "content-encoding": coding } });

export default { fetch({ url }, env) {
    env.LIMITS.seen = true;
    return {
        imports: () => Response.json([existsSync("a"), mine, limits.seats, sample, page, [...new Uint16Array(table)], env.LIMITS.seen, typeof global]),
        gzip: () => encoded(text, "gzip"),
        br: () => encoded(text, "br"),
        packed: () => encoded(packed(), "gzip"),
    }[url.split("/").pop()]();
} }"#;

#[test]
#[ignore = "needs Node and its registry"]
fn aliases_rules_data_and_encodings_are_as_under_wrangler() {
    let cluster = Cluster::start(1);
    let config = json!({
        "compatibility_date": "2026-11-01",
        "alias": {"fs": "./own.js"},
        "rules": [{"type": "Text", "globs": ["**/*.raw.json", "**/templates/*"], "fallthrough": true}],
        "vars": {"LIMITS": {}},
    });
    let files = [
        ("app.js", SOURCE),
        ("own.js", "export const existsSync = () => true, mine = 1"),
        ("tsconfig.json", r#"{"compilerOptions": {"paths": {"constants": ["./own.js"]}}}"#),
        ("limits.json", r#"{"seats": 5}"#),
        ("sample.raw.json", "{}"),
        ("templates/page", "<p>"),
        ("table.bin", "\x07\0\x02\x01"),
    ];
    write(&cluster, config, &files);
    cluster.change(&["deploy", "--build"]);
    let get = |path| cluster.call(0, "app", path).header("accept-encoding", "gzip, br").send();
    let imports = json!([true, 1, 5, "{}", "<p>", [7, 258], true, "object"]);
    assert_eq!(get("/imports").json(200), imports);
    for plain in ["/gzip", "/br"].map(get) {
        assert_eq!((plain.header("content-encoding"), plain.text()), (None, &*"row,".repeat(50)));
    }
    let packed = get("/packed");
    assert_eq!((packed.header("content-encoding"), packed.body[0]), (Some("gzip"), 0x1f));
}

const EXTENDED: &str = r#"
export default { async fetch(request) {
    const [bytes, hash, fixed] = [Uint8Array.of(1, 2), new crypto.DigestStream("SHA-1"), new FixedLengthStream(3)];
    if (request.url.endsWith("/short")) {
        new Response(bytes).body.pipeTo(fixed.writable).catch(() => {});
        return new Response(fixed.readable);
    }
    await new Response(bytes).body.pipeTo(hash);
    const { done, value } = await new Response(bytes).body.pipeThrough(new IdentityTransformStream()).getReader({ mode: "byob" }).readAtLeast(8, new Uint8Array(8));
    Error.prepareStackTrace = (_, [site]) => [site.isEval(), site.getTypeName()];
    const seen = [done, [...value], (await hash.digest).byteLength, crypto.subtle.timingSafeEqual(bytes, value), new Error().stack];
    const own = await (await fetch(new URL("/prices.txt", request.url))).text();
    return Response.json([...seen, own, new Headers({ a: "José 李" }).get("a")], { headers: { "x-name": "李" } });
} }"#;

#[test]
#[ignore = "needs Node and its registry"]
fn a_worker_has_what_workerd_adds_and_fetches_its_own_files() {
    let cluster = Cluster::start(1);
    let files = [("app.js", EXTENDED), ("public/prices.txt", "42")];
    write(&cluster, json!({"assets": {"directory": "public"}}), &files);
    cluster.change(&["deploy", "--build"]);
    let answer = cluster.call(0, "app", "/").send();
    assert_eq!(answer.json(200), json!([false, [1, 2], 20, true, [false, null], "42", "José 李"]));
    assert_eq!(answer.headers["x-name"].as_bytes(), "李".as_bytes());
    assert!(!cluster.call(0, "app", "/short").once().is_ok_and(|it| it.status == 200));
}

#[test]
#[ignore = "needs Node and its registry"]
fn a_service_that_looks_like_node_gets_its_packages_builds_for_node() {
    let cluster = Cluster::start(1);
    let package = r#"{"main": "node.js", "browser": "browser.js"}"#;
    let files = [
        ("node_modules/a/package.json", package),
        ("node_modules/a/node.js", "module.exports = 'node'"),
        ("node_modules/a/browser.js", "module.exports = 'browser'"),
        ("node_modules/pino/package.json", package),
        ("node_modules/pino/node.js", "throw new Error('it needs files')"),
        ("node_modules/pino/browser.js", "module.exports = ''"),
        ("torpor.toml", "name = 'app'\nsource = 'app.wasm'\nbuild.main = 'app.js'"),
    ];
    for (first, expected) in [("", "browser"), ("import 'node:buffer';", "node")] {
        let source = format!(
            "{first} import a from 'a'; import b from 'pino';
            export default {{ fetch: () => new Response(a + b) }}"
        );
        write(&cluster, json!({}), &[&files[..], &[("app.js", &source)]].concat());
        cluster.change(&["deploy", "--build"]);
        assert_eq!(cluster.call(0, "app", "/").send().text(), expected);
    }
}

/// It sends the bytes of a name to its upstream and to its client.
const PROXY: &str = r#"
import http from "node:http";
import { httpServerHandler } from "cloudflare:node";
http.createServer((_, response) => {
    const name = Buffer.from("Zoë 李").toString("latin1");
    http.get(`${process.env.ORIGIN}/`, { headers: { "x-name": name } }, (answer) => answer.toArray().then((body) => {
        response.setHeader("x-name", name).setHeader("content-disposition", name).end(Buffer.concat(body));
    }));
}).listen(3000);
export default httpServerHandler({ port: 3000 });"#;

#[test]
#[ignore = "needs Node and its registry"]
fn the_headers_of_node_http_are_bytes_even_in_a_worker() {
    let cluster = Cluster::start_with(1, &OPEN_LOOPBACK);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let origin = format!("http://{}", listener.local_addr().unwrap());
    let upstream = thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        let lines = BufReader::new(&stream).lines().map(Result::unwrap);
        let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
        stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\na").unwrap();
        head
    });
    let grant = format!("capabilities.allowed_outbound_hosts = ['{origin}']");
    let config = json!({"compatibility_flags": ["nodejs_compat"], "vars": {"ORIGIN": origin}});
    write(&cluster, config, &[("app.js", PROXY), ("torpor.toml", &grant)]);
    cluster.change(&["deploy", "--build"]);
    let answer = cluster.call(0, "app", "/").send();
    assert_eq!(answer.text(), "a");
    for name in ["x-name", "content-disposition"] {
        assert_eq!(String::from_utf8_lossy(answer.headers[name].as_bytes()), "Zoë 李", "{name}");
    }
    let head = upstream.join().unwrap();
    assert!(head.contains(&"x-name: Zoë 李".into()), "{head:?}");
}
