//! Expiry, listings by prefix and batches: by a guest's requests, by the command, and from each language.

use std::fs;

use serde_json::{Value, json};

use super::command::with_input;
use super::{CAPABLE, STORES, guest};
use crate::harness::{Cluster, wait_until};

/// The status and the body that a guest gets.
#[track_caller]
fn ask(cluster: &Cluster, node: usize, method: &str, path: &str, body: &str) -> (u16, String) {
    let command = format!("fetch http://stores.self.torpor.internal{path} method={method}\n{body}");
    let answer = guest(cluster, node, "a", &command);
    let (head, body) = answer.split_once("\n\n").unwrap_or_else(|| panic!("{answer}"));
    (head[..3].parse().unwrap(), body.trim_end().into())
}

#[track_caller]
fn batch(cluster: &Cluster, node: usize, batch: Value) -> Value {
    let (status, body) = ask(cluster, node, "POST", "/default/batch", &batch.to_string());
    assert_eq!(status, 200, "{body}");
    serde_json::from_str(&body).unwrap()
}

#[test]
fn a_guests_keys_expire_for_every_reader_and_keep_their_times_through_a_power_cut() {
    let mut cluster = Cluster::start(3);
    cluster.deploy("a", CAPABLE, STORES);
    for path in ["s/1?ttl_ms=500", "s/2?ttl_ms=3600000", "s/%C3%A9", "t"] {
        assert_eq!(ask(&cluster, 0, "PUT", &format!("/default/keys/{path}"), "v").0, 200);
    }
    wait_until("the expiry", || guest(&cluster, 1, "a", "kv default get s/1") == "absent");
    let page = |cluster: &Cluster, query: &str| -> Value {
        serde_json::from_str(&ask(cluster, 2, "GET", &format!("/default/{query}"), "").1).unwrap()
    };
    assert_eq!(page(&cluster, "keys?prefix=s/&limit=1"), json!({"items": ["s/2"], "next": "s/é"}));
    let entries = page(&cluster, "entries?prefix=s/");
    assert!(entries["items"][0]["expires_unix_ms"].is_u64(), "{entries}");
    assert_eq!(entries["items"][1], json!({"key": "s/é", "value": "v"}));

    let sign_up = json!({
        "conditions": [{"key": "t", "value": "v"}, {"key": "user/ann", "exists": false}],
        "writes": [{"op": "set", "key": "user/ann", "value": "1"}, {"op": "increment", "key": "n"}],
    });
    let first = batch(&cluster, 0, sign_up.clone());
    assert_eq!(first, json!({"committed": true, "failed": [], "counters": ["1"]}));
    let second = batch(&cluster, 1, sign_up);
    assert_eq!(second, json!({"committed": false, "failed": [1], "counters": []}));
    batch(&cluster, 2, json!({"writes": [{"op": "expire", "key": "t", "ttl_ms": 1500}]}));

    cluster.power_cut();
    wait_until("the expiry", || guest(&cluster, 0, "a", "kv default keys") == "n s/2 s/é user/ann");
    assert_eq!(page(&cluster, "entries?prefix=s/"), entries);
    assert_eq!(ask(&cluster, 0, "GET", "/default/keys/n", ""), (200, "1".into()));
    assert_eq!(ask(&cluster, 0, "GET", "/default/keys/t", "").0, 404);
}

#[test]
fn a_guests_bad_request_is_told_its_cause_and_writes_nothing() {
    let cluster = Cluster::start(1);
    cluster.deploy("a", CAPABLE, STORES);
    let set = json!({"op": "set", "key": "k", "value": ""});
    let after_set = |write: Value| json!({"writes": [set, write]}).to_string();
    let guarded = |it: Value| json!({"conditions": [it], "writes": [set]}).to_string();
    for (body, status, cause) in [
        (after_set(json!({"op": "set", "key": "a", "value": "", "ttl": 1})), 400, "`ttl`"),
        (after_set(json!({"op": "expire", "key": "a", "ttl_ms": 0})), 400, "from 1 ms"),
        (
            after_set(json!({"op": "expire", "key": "a", "expires_unix_ms": u64::MAX})),
            400,
            "far off",
        ),
        (after_set(json!({"op": "increment", "key": "a", "delta": 0.5})), 400, "64 bits"),
        (after_set(json!({"op": "increment", "key": "k"})), 409, "decimal text"),
        (guarded(json!({"key": "a"})), 400, "`exists` or a value"),
        (json!({"condition": [], "writes": [set]}).to_string(), 400, "`condition`"),
        (json!({"writes": vec![&set; 129]}).to_string(), 400, "128 keys"),
    ] {
        let answer = ask(&cluster, 0, "POST", "/default/batch", &body);
        assert!(answer.0 == status && answer.1.contains(cause), "{answer:?}");
    }
    for (path, status) in [("/third/keys/k", 403), ("/default/keys/k?ttl=1", 400), ("/k", 400)] {
        assert_eq!(ask(&cluster, 0, "PUT", path, "v").0, status, "{path}");
    }
    assert_eq!(guest(&cluster, 0, "a", "kv default keys"), "");
}

#[test]
fn the_command_copies_expiries_and_an_expired_key_gives_its_room_back_unread() {
    let cluster = Cluster::start(1);
    for service in ["a", "b"] {
        cluster.deploy(service, CAPABLE, STORES);
    }
    cluster.cli(&["kv", "put", "a", "s/1", "--value=v", "--ttl=1h"]).ok();
    let claim = r#"{"conditions": [{"key": "t", "exists": false}],
        "writes": [{"op": "increment", "key": "t", "delta": 5}]}"#;
    assert_eq!(with_input(&cluster, &["kv", "batch", "a"], claim).ok(), "made 1 write\n5\n");
    with_input(&cluster, &["kv", "batch", "a"], claim).fails(4, "does not hold for \"t\"");
    assert_eq!(cluster.cli(&["kv", "list", "a", "--prefix=s/"]).ok(), "s/1\n");
    let export = cluster.cli(&["kv", "export", "a", "--prefix=s/"]).ok().to_owned();
    assert!(export.contains("expires_unix_ms"), "{export}");
    with_input(&cluster, &["kv", "import", "b"], &export).ok();
    assert_eq!(cluster.cli(&["kv", "export", "b"]).ok(), export);

    let quota = cluster.control(0, "/v1/tenants/default").post(r#"{"key_value_bytes": 2000}"#);
    assert!(quota.method("PUT").send().status < 300);
    let put = |path: &str| {
        let put = cluster.control(0, &format!("S/b/stores/default/keys/{path}"));
        put.post(vec![0; 1200]).method("PUT").once().unwrap().status
    };
    assert_eq!(put("large?ttl_ms=100"), 200);
    wait_until("room", || put("other") == 200);
    assert_eq!(put("third"), 429);
}

const PYTHON: &str = r#"
import json, time
from torpor import key_value

store = key_value.open()

def app(environ, start_response):
    store.set_many({"s/1": "é", "s/2": b"\xff", "t": ""}, ttl=3600)
    seen = [store.increment("n", 2, ttl=3600), store.expire("t", 0.001), store.expire("u", None)]
    time.sleep(0.01)
    while store.exists("t"):
        pass
    for _ in range(2):
        seen.append(store.batch().if_equal("t", None).set("t", "x").increment("n").commit())
    seen += [list(store.keys("s/")), [value.hex() for _, value in store.items("s/")]]
    try:
        key_value.open("third").set("k", "", ttl=1)
    except key_value.StoreError as error:
        seen.append("key_value_stores" in str(error))
    start_response("200 OK", [])
    return [json.dumps(seen).encode()]
"#;

#[test]
fn python_has_expiry_prefixes_and_batches() {
    let cluster = Cluster::start(1);
    let manifest = "name = 'py'\nsource = 'app.wasm'\nbuild.python = 'app:app'\n";
    fs::create_dir(cluster.path("py")).unwrap();
    fs::write(cluster.path("py/torpor.toml"), format!("{manifest}{STORES}")).unwrap();
    fs::write(cluster.path("py/app.py"), PYTHON).unwrap();
    cluster.cli(&["deploy", "--build", "py"]).ok();
    assert_eq!(
        cluster.call(0, "py", "/").send().json(200),
        json!([
            2,
            true,
            false,
            [true, [], [3]],
            [false, [0], []],
            ["s/1", "s/2"],
            ["c3a9", "ff"],
            true
        ])
    );
}

const JAVASCRIPT: &str = r#"
import { open } from "torpor:key-value";
const store = open();
export default {
  async fetch() {
    const expiresAt = new Date(4e12);
    await store.setMany([["s/1", "\uFEFFé"], ["s/2", "2"], ["t", ""]], { expiresAt });
    const seen = [await store.increment("n", 2, { ttlSeconds: 3600 }), await store.expire("u")];
    await store.set("s/&", new Uint8Array([255]), { ttlSeconds: 3600 });
    seen.push(await store.expire("t", { ttlSeconds: 0.001 }), await store.expire("s/&"));
    while (await store.has("t"));
    const writes = [{ op: "set", key: "t", value: "x" }, { op: "increment", key: "n" }, { op: "delete", key: "s/2" }];
    for (const _ of [1, 2]) seen.push(await store.batch({ conditions: [{ key: "t", value: null }], writes }));
    const first = await store.list({ prefix: "s/", limit: 1, form: "bytes" });
    seen.push(first, await store.list({ prefix: "s/", cursor: first.cursor }));
    seen.push(await Array.fromAsync(store.keys({ prefix: "s/" })), `${await store.increment("big", 2n ** 62n + 1n, { expiresAt })}`);
    for (const wrong of [{ ttlSeconds: 0 }, { expiresAt: 5 }, { ttl: 5 }, 5, expiresAt]) {
      seen.push(await store.set("k", "", wrong).catch((error) => error.name));
    }
    seen.push(await open("third").set("k", "", { expiresAt }).catch((error) => error.code));
    return Response.json(seen);
  },
};"#;

#[test]
fn javascript_has_expiry_prefixes_and_batches() {
    let cluster = Cluster::start(1);
    let manifest = "name = 'js'\nsource = 'app.wasm'\nbuild.script = 'app.js'\n";
    fs::write(cluster.path("torpor.toml"), format!("{manifest}{STORES}")).unwrap();
    fs::write(cluster.path("app.js"), JAVASCRIPT).unwrap();
    cluster.cli(&["deploy", "--build"]).ok();
    let text = json!({"key": "s/1", "value": "\u{feff}é", "expiresAt": "2096-10-02T07:06:40.000Z"});
    let expected = json!([
        2, false, true, true,
        {"committed": true, "failed": [], "counters": [3]},
        {"committed": false, "failed": [0], "counters": []},
        {"entries": [{"key": "s/&", "value": {"0": 255}, "expiresAt": null}], "cursor": "s/1"},
        {"entries": [text], "cursor": null},
        ["s/&", "s/1"], "4611686018427387905",
        "TypeError", "TypeError", "TypeError", "TypeError", "TypeError", "forbidden",
    ]);
    assert_eq!(cluster.call(0, "js", "/").send().json(200), expected);
}

#[test]
fn a_batch_looks_at_no_more_values_than_a_read_returns() {
    let cluster = Cluster::start(1);
    cluster.deploy("a", CAPABLE, STORES);
    let store = |path: &str| cluster.control(0, &format!("S/a/stores/default/{path}"));
    let value = vec![b'x'; 500_000];
    for key in 0..9 {
        store(&format!("keys/{key}")).post(value.clone()).method("PUT").send().json(200);
    }
    let renew = |keys| {
        let writes = (0..keys)
            .map(|key| json!({"op": "expire", "key": format!("{key}"), "ttl_ms": 3_600_000}));
        store("batch").post(json!({"writes": Vec::from_iter(writes)}).to_string()).send()
    };
    renew(9).problem(413, "body_too_large");
    renew(8).json(200);
    assert!(store("keys/7").send().body == value);
}
