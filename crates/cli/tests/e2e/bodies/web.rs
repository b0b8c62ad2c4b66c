//! What the JavaScript template builds gives the web's answers or throws, and other builds get a warning.

use std::fs;
use std::process::Command;

use serde_json::json;
use torpor_model::Digest;

use super::{PLAIN_JS, deploy, deploy_script};
use crate::harness::{Cluster, HELLO, OPEN_LOOPBACK, Origin, repo, run};

/// It runs the code that is posted to it.
const CASES_JS: &str = "guests/probe-js/bundled/stores.js";

#[test]
#[ignore = "needs Node, and the components that `guests/build.sh large` builds"]
fn javascript_answers_as_node_does_or_throws() {
    let cluster = Cluster::start_with(1, &OPEN_LOOPBACK);
    let grants = "allowed_outbound_hosts = ['http://127.0.0.1:*', 'tcp://127.0.0.1:*'], \
        key_value_stores = ['default']";
    deploy(&cluster, "js", CASES_JS, &format!("capabilities = {{ {grants} }}"));
    let url = format!("http://{}", cluster.file.nodes[0].calls);
    for (script, count) in [("compare.js", None), ("generate.js", Some("500"))] {
        let script = repo(&format!("guests/web-cases/{script}"));
        let compared =
            run(Command::new("node").args([&script, &url, "js.default.localhost"]).args(count));
        assert_eq!(compared.code, Some(0), "{}{}", compared.stdout, compared.stderr);
    }
    stores_what_it_is_given_or_throws(&cluster);
}

const NO_OPTION: &str = "TypeError: the store has no such option";

/// Each runs after `key` was set to `old`, and is followed by what `key` then holds.
const STORING: [(&str, &str, &str); 33] = [
    ("await store.set('key', 'né')", "", "né"),
    ("await store.set('key', bytes('a view').subarray(2))", "", "view"),
    ("await store.set('key', [104, 105])", "TypeError: expected bytes or a string", "old"),
    ("await store.set('key', '')", "", ""),
    ("await store.set('key', { a: 1 })", "TypeError: expected bytes or a string", "old"),
    ("await store.set('key', bytes('new').buffer)", "", "new"),
    ("await store.set('key', { byteLength: 9 })", "TypeError: expected bytes or a string", "old"),
    ("await store.set('key', 5)", "TypeError: expected bytes or a string", "old"),
    ("await store.set('key', new Blob(['a']))", "TypeError: expected bytes or a string", "old"),
    ("await store.set(undefined, 'new')", "TypeError: a key must be", "old"),
    ("await store.set('key', 'new', { expirationTtl: 60 })", NO_OPTION, "old"),
    ("await store.set('key', 'new', { expirationTtl: undefined })", "", "new"),
    ("await store.get('key', { type: 'json' })", NO_OPTION, "old"),
    ("await Array.fromAsync(store.keys({ start: 'a' }))", NO_OPTION, "old"),
    ("await Promise.all(['default'].map(open).map((it) => it.set('key', 'new')))", "", "new"),
    ("await store.setMany([['key', 'new']])", "", "new"),
    ("await store.setMany([['key', 'new', { expirationTtl: 60 }]])", NO_OPTION, "old"),
    ("await store.setMany(new Map([['key', 'new']]))", "", "new"),
    ("await store.setMany(['key', 'new'])", "TypeError: expected a list", "old"),
    ("await store.deleteMany('key')", "TypeError: expected a list", "old"),
    ("await store.delete('key'); await store.set('key', `${await store.has('key')}`)", "", "false"),
    ("await store.update('key', (it) => it + 'er')", "", "older"),
    (
        "await store.update('key', async (it) => { await store.set('key', 'new'); return it + 'er' })",
        "",
        "newer",
    ),
    ("await store.set('key', '5'); await store.increment('key', -7n)", "", "-2"),
    ("await store.increment('key', 2n ** 64n)", "TypeError: a counter changes by", "old"),
    ("await store.increment('key', 2 ** 53)", "TypeError: a counter changes by", "old"),
    (
        "await store.set('key', `${2 ** 53}`); await store.set('key', show(await store.increment('key')))",
        "",
        "9007199254740993n",
    ),
    (
        "const signal = AbortSignal.timeout(5); while (!signal.aborted) await store.has('key')",
        "",
        "old",
    ),
    ("await open('other').get('key')", "TypeError: the store \"other\" is not among", "old"),
    ("await store.get('key', 'json')", "SyntaxError", "old"),
    ("await store.set('key', `${await store.getMany(['none', 'key', 'key'])}`)", "", ",old,old"),
    ("await store.set('key', '\\ufeffa'); await store.update('key', String)", "", "\u{feff}a"),
    (
        "for (let at = 0; at < 12; at++) \
           await store.setMany(Array.from({ length: 100 }, (_, it) => [`${at} ${it}`, ''])); \
         await store.set('key', `${new Set(await Array.fromAsync(store.keys())).size}`)",
        "",
        "1201",
    ),
];

fn stores_what_it_is_given_or_throws(cluster: &Cluster) {
    let evaluate = |code: &str| {
        let case = json!({"code": format!("const store = open(); {code}"), "origin": "http:"});
        cluster.call(0, "js", "/").post(case.to_string()).send().text().to_owned()
    };
    for (code, error, stored) in STORING {
        let result = evaluate(&format!("await store.set('key', 'old'); {code}; return 'done'"));
        let expected = if error.is_empty() { "\"done\"".into() } else { format!("throws {error}") };
        assert!(result.starts_with(&expected), "{code}: {result}");
        let held: Vec<u8> =
            serde_json::from_str(&evaluate("return store.get('key', 'bytes')")).unwrap();
        assert_eq!(String::from_utf8_lossy(&held), stored, "{code}");
    }
    assert_ne!(evaluate("return Math.random()"), evaluate("return Math.random()"));
}

#[test]
fn a_read_of_the_store_is_one_host_call() {
    let cluster = Cluster::start(1);
    let script = "import { open } from 'torpor:key-value';
        export default { async fetch() {
            let reads = 0;
            try { for (;; reads++) await open().get('key') } catch { return Response.json(reads) }
        } }";
    fs::write(cluster.path("app.js"), script).unwrap();
    let manifest = "name = 'js'\nsource = 'app.wasm'\nbuild.script = 'app.js'
        limits = { timeout = '2m', cpu = '1m' }\ncapabilities.key_value_stores = ['default']";
    fs::write(cluster.path("torpor.toml"), manifest).unwrap();
    cluster.cli(&["deploy", "--build"]).ok();
    // One more has opened the store.
    assert_eq!(cluster.call(0, "js", "/").send().text(), "9999");
}

#[test]
fn a_request_without_a_body_is_not_chunked_while_its_guest_waits_for_the_store() {
    let (cluster, origin) = (Cluster::start_with(1, &OPEN_LOOPBACK), Origin::start("http"));
    let script = "import { open } from 'torpor:key-value';
        export default { async fetch() {
            const sent = ['GET', 'DELETE', 'POST'].map((method) => fetch('URL', { method }));
            const start = performance.now();
            while (performance.now() < start + 20) open().increment('key');
            return Response.json((await Promise.all(sent)).map((it) => it.status));
        } }";
    fs::write(cluster.path("app.js"), script.replace("URL", &origin.url)).unwrap();
    let manifest = "name = 'js'\nsource = 'app.wasm'\nbuild.script = 'app.js'\nstreaming = true
        capabilities = { key_value_stores = ['default'], allowed_outbound_hosts = ['URL'] }";
    fs::write(cluster.path("torpor.toml"), manifest.replace("URL", &origin.url)).unwrap();
    cluster.cli(&["deploy", "--build"]).ok();
    assert_eq!(cluster.call(0, "js", "/").send().text(), "[200,200,200]");
    let requests = origin.requests();
    assert!(requests.len() == 3 && !requests.concat().contains("chunked"), "{requests:?}");
}

#[test]
fn time_passes_between_top_level_code_and_calls_on_every_clock() {
    let cluster = Cluster::start(1);
    let script = "import { hrtime, uptime } from 'node:process';
        const read = () => [Date.now(), performance.now(), Number(hrtime.bigint() / 1000n) / 1000, uptime() * 1000];
        const loaded = read();
        export default { fetch() {
            const [before, now, after] = [Date.now(), read(), Date.now()];
            const passed = now.map((it, at) => it - loaded[at] + loaded[0]);
            return Response.json(passed.map((it) => it > before - 100 && it < after + 100));
        } }";
    deploy_script(&cluster, script, "");
    assert_eq!(cluster.call(0, "js", "/").send().json(200), json!([true, true, true, true]));
}

#[test]
fn a_build_with_an_older_engine_is_deployed_with_a_warning() {
    let cluster = Cluster::start(1);
    let script = "export default { fetch: () => new Response() }";
    fs::write(cluster.path("app.js"), script).unwrap();
    let manifest = "name = 'js'\nsource = 'app.wasm'\nbuild.script = 'app.js'";
    fs::write(cluster.path("torpor.toml"), manifest).unwrap();
    cluster.cli(&["build"]).ok();
    let mut code = fs::read(cluster.path("app.wasm")).unwrap();
    assert_eq!(torpor_cell::upload_warnings(&code), [""; 0]);

    let mark = b"from 'torpor:web@";
    let at = code.windows(mark.len()).position(|it| it == mark).unwrap();
    code[at + mark.len() - 1] = b'\'';
    fs::write(cluster.path("app.wasm"), code).unwrap();
    for verb in ["check", "deploy"] {
        let ran = cluster.cli(&[verb]);
        assert!(ran.stderr.contains("the engine of an older release"), "{ran:?}");
        ran.ok();
    }
}

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn a_build_by_componentize_js_is_deployed_with_a_warning() {
    let cluster = Cluster::start(1);
    for (component, warnings) in [(PLAIN_JS, 1), (HELLO, 0)] {
        cluster.manifest("js", component, "");
        let checked = cluster.cli(&["check", "--json"]);
        for ran in [&checked, &cluster.cli(&["deploy"])] {
            assert_eq!(ran.code, Some(0), "{ran:?}");
            assert_eq!(ran.stderr.matches("warning: ").count(), warnings, "{ran:?}");
        }
        let listed = checked.json()["components"][0]["warnings"].take();
        assert_eq!(listed.as_array().unwrap().len(), warnings, "{component}");
        let code = fs::read(repo(component)).unwrap();
        let upload = cluster.control(0, &format!("S/other/components/{}", Digest::of(&code)));
        assert_eq!(upload.post(code).method("PUT").send().json(201)["warnings"], listed);
    }
}
