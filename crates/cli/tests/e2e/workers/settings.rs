//! What wrangler's file says still holds after it is edited, and means what it does under wrangler.

use std::fs;

use serde_json::{Value, json};

use super::{shown, write};
use crate::harness::{Cluster, wait_for};

#[test]
#[ignore = "needs Node and its registry"]
fn a_namespace_keeps_its_data_whatever_its_bindings_are_named() {
    let cluster = Cluster::start(1);
    let source = "export default { async fetch(request, env) {
        const bound = Object.entries(env), large = 'a'.repeat(30000);
        for (let at = 0; request.method === 'POST' && at < 40; at++) await env.USERS.put(at, large);
        return Response.json(await Promise.all(bound.map(async ([name, it]) => `${name} ${(await it.list()).keys.length}`))) } }";
    let deploy = |bindings: &[(&str, &str)]| {
        let each = bindings.iter().map(|(binding, id)| json!({"binding": binding, "id": id}));
        write(&cluster, json!({"kv_namespaces": Value::from_iter(each)}), &[("app.js", source)]);
        cluster.change(&["deploy", "--build"]);
        cluster.call(0, "app", "/")
    };
    deploy(&[]);
    assert_eq!(deploy(&[("USERS", "1")]).post("").send().json(200), json!(["USERS 40"]));
    let added = deploy(&[("ACCOUNTS", "1"), ("USERS", "1")]).send().json(200);
    assert_eq!(added, json!(["ACCOUNTS 40", "USERS 40"]));
    let renamed = deploy(&[("OTHER", "2"), ("PEOPLE", "1")]).send().json(200);
    assert_eq!(renamed, json!(["OTHER 0", "PEOPLE 40"]));
    cluster.change(&["rollback", "app", "--to", "1"]);
    let again = deploy(&[("PEOPLE", "1")]).send().json(200);
    let repointed = deploy(&[("USERS", "3")]).send().json(200);
    assert_eq!([again, repointed], [json!(["PEOPLE 40"]), json!(["USERS 0"])]);
}

#[test]
#[ignore = "needs Node and its registry"]
fn a_tick_never_goes_to_fetch_and_a_stale_build_is_refused() {
    let cluster = Cluster::start(1);
    let source = "export default { fetch: () => new Response() }";
    let ticking = "schedules = [{ cron = '* * * * * *', path = '/__scheduled' }]";
    write(&cluster, json!({"vars": {"A": "1"}}), &[("app.js", source), ("torpor.toml", ticking)]);
    cluster.change(&["deploy", "--build"]);
    let status = wait_for("a tick", || {
        let records = cluster.control(0, "S/app/requests").send().json(200);
        let ran = records["items"].as_array()?.iter().find(|it| it["outcome"] == "success");
        ran?["status"].as_u64()
    });
    assert_eq!(status, 503);

    write(&cluster, json!({"vars": {"A": "2"}}), &[]);
    cluster.change(&["deploy"]);
    for edited in [json!({"triggers": {"crons": ["0 * * * *"]}}), json!({"define": {"A": "1"}})] {
        write(&cluster, edited, &[]);
        cluster.cli(&["deploy"]).fails(1, "was built with other settings");
    }
    write(&cluster, json!({"queues": {"consumers": [{"queue": "mail"}]}}), &[]);
    cluster.cli(&["build"]).fails(1, "add `queue(batch, env)`");
}

#[test]
#[ignore = "needs Node and its registry"]
fn an_older_worker_gets_navigations_and_its_files_have_their_fallback() {
    let cluster = Cluster::start(1);
    let source = "export default { fetch: (request, env) => request.url.endsWith('/callback') ? new Response('Worker')
        : env.ASSETS.fetch(request.url.endsWith('/follow') ? 'https://a.test/away' : request) }";
    let files = [
        ("app.js", source),
        ("public/index.html", "Home"),
        ("public/404.html", "None"),
        ("public/a/404.html", "None in a"),
        ("public/_redirects", "/away http://stores.self.torpor.internal/ 302"),
    ];
    for (handling, expected) in [
        ("single-page-application", ["200 Worker", "200 Home", "200 Home"]),
        ("404-page", ["200 Worker", "404 None", "404 None in a"]),
    ] {
        let assets =
            json!({"directory": "public", "binding": "ASSETS", "not_found_handling": handling});
        write(&cluster, json!({"assets": assets, "compatibility_date": "2025-01-15"}), &files);
        cluster.change(&["deploy", "--build"]);
        let open = |path| cluster.call(0, "app", path).header("sec-fetch-mode", "navigate").send();
        assert_eq!(["/callback", "/b/c", "/a/b/c"].map(|it| shown(&open(it))), expected);
        assert_eq!(shown(&open("/follow")), "200 Home");
    }
}

#[test]
#[ignore = "needs Node and its registry"]
fn a_worker_that_listens_has_its_bindings_as_globals() {
    let cluster = Cluster::start(1);
    let source = "const first = Object.keys(ORDER)[0]; ORDER.seen = true;
        addEventListener('fetch', (event) => event.respondWith(STORE.get('a').then((it) =>
            Response.json([first, ORDER.seen, it, event.request.headers.get('cf-connecting-ip')]))))";
    fs::write(cluster.path("app.js"), source).unwrap();
    let config = "name = 'app'\nmain = 'app.js'\nkv_namespaces = [{ binding = 'STORE' }]
        vars.ORDER = { z = 1, a = 2 }";
    fs::write(cluster.path("wrangler.toml"), config).unwrap();
    cluster.change(&["deploy", "--build"]);
    assert_eq!(cluster.call(0, "app", "/").send().json(200), json!(["z", true, null, "127.0.0.1"]));
}
