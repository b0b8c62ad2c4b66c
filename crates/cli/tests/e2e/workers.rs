//! The folders of `guests/workers` deploy as they are.

mod bundles;
mod queues;
mod settings;

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::capabilities::databases::servers::Database;
use crate::harness::{Answer, Cluster, OPEN_LOOPBACK, repo, run, wait_until};

/// Makes the Worker the cluster's working directory, and runs its own build there.
fn copy(cluster: &Cluster, worker: &str, build: &str) {
    let script = format!("cp -R \"$0\"/. . && {build}");
    let mut shell = Command::new("sh");
    shell.args(["-c", &script, &repo(&format!("guests/workers/{worker}"))]);
    run(shell.current_dir(cluster.path("")).env("WRANGLER_SEND_METRICS", "false")).ok();
}

/// Writes a Worker named `app` with these further keys.
fn write(cluster: &Cluster, mut config: Value, files: &[(&str, &str)]) {
    for (key, usual) in [("name", "app"), ("main", "app.js"), ("compatibility_date", "2025-09-15")]
    {
        config.as_object_mut().unwrap().entry(key).or_insert(usual.into());
    }
    for (name, text) in files.iter().chain(&[("wrangler.json", &*config.to_string())]) {
        fs::create_dir_all(cluster.path(name).parent().unwrap()).unwrap();
        fs::write(cluster.path(name), text).unwrap();
    }
}

fn shown(answer: &Answer) -> String {
    let body = String::from_utf8_lossy(&answer.body);
    format!("{} {}", answer.status, answer.header("location").unwrap_or(body.trim()))
}

#[test]
#[ignore = "needs Node and its registry"]
fn a_worker_has_its_files_its_bindings_and_its_triggers() {
    let cluster = Cluster::start(1);
    copy(&cluster, "links", "sed -i 's/\"\\* \\*/\"* * */' wrangler.jsonc");
    cluster.change(&["deploy", "--build"]);
    let call = |path: &str| cluster.call(0, "links", path);
    for (path, expected) in [
        ("/", "200 Links"),
        ("/about", "200 About"),
        ("/about.html?a", "307 /about?a"),
        ("/manual/", "301 /docs/"),
        ("/_headers", "404 GET has no page"),
        ("/__scheduled", "404 GET has no page"),
        ("/%70rivate/plans.txt", "307 /private/plans.txt"),
        ("/private/plans.txt", "401 Log in."),
        ("/self", "200 200"),
    ] {
        assert_eq!(shown(&call(path).send()), expected, "{path}");
    }
    assert_eq!(call("/docs/").send().header("x-robots-tag"), Some("noindex"));
    assert_eq!(shown(&call("/about").post("a").send()), "404 POST has no page");
    let private = || call("/private/plans.txt").header("authorization", "yes");
    let plans = private().send();
    assert_eq!(shown(&plans), "200 Plans");
    assert_eq!(private().header("if-none-match", plans.header("etag").unwrap()).send().status, 304);
    assert_eq!(
        call("/settings").send().json(200),
        json!(["Hello and Hello", {"links": 3}, "127.0.0.1"])
    );

    assert_eq!(call("/fail").send().status, 500);
    wait_until("the error's own line", || {
        cluster.cli(&["logs"]).ok().contains("(src/index.js:23)")
    });

    let get = |key: &str| call(&format!("/get?key={key}")).send().json(200)["value"].take();
    call("/later").send();
    wait_until("work after a response, and a tick", || {
        get("later") == "done" && get("tick") == "* * * * * 1-7"
    });
    call("/check").send().json(200);
    wait_until("a message's second attempt", || get("checked") == "checks a");
    keeps_values_as_a_namespace_does(&cluster);
    a_call_keeps_the_files_of_its_generation(&cluster);

    let config = fs::read_to_string(cluster.path("wrangler.jsonc")).unwrap();
    fs::write(cluster.path("wrangler.jsonc"), config.replace("\"services\"", "\"r2_buckets\""))
        .unwrap();
    cluster.cli(&["build"]).fails(1, "r2_buckets (R2");
}

fn keeps_values_as_a_namespace_does(cluster: &Cluster) {
    let call = |path: &str| cluster.call(0, "links", path);
    let options = "%7B%22expirationTtl%22:60,%22metadata%22:%5B1%5D%7D";
    for query in ["key=a:1", &format!("key=a:2&options={options}"), "key=a:3", "key=b"] {
        call(&format!("/put?{query}")).post("é").send().json(200);
    }
    assert_eq!(cluster.cli(&["kv", "get", "--store", "LINKS", "a:1"]).ok(), "é");
    assert_eq!(
        call("/get?key=a:2").send().json(200),
        json!({"value": "é", "metadata": [1], "cacheStatus": null})
    );
    let first = call("/list?prefix=a:&limit=2").send().json(200);
    assert_eq!(
        (&first["keys"][0], &first["keys"][1]["metadata"]),
        (&json!({"name": "a:1"}), &json!([1]))
    );
    let rest = call(&format!("/list?prefix=a:&cursor={}", first["cursor"].as_str().unwrap()))
        .send()
        .json(200);
    assert_eq!((&rest["keys"], &rest["list_complete"]), (&json!([{"name": "a:3"}]), &json!(true)));

    call("/put?key=old").post("\0torpor-kv\0{\"metadata\":1}\nas it is").send().json(200);
    assert!(call("/get?key=old").send().text().contains("\\nas it is"));
    let export = cluster.cli(&["kv", "export", "--store", "LINKS", "--prefix=a:2"]).ok().to_owned();
    let stored: Value = serde_json::from_str(&export).unwrap();
    assert_eq!(first["keys"][1]["expiration"], stored["expires_unix_ms"].as_u64().unwrap() / 1000);
    cluster.cli(&["kv", "put", "--store", "LINKS", "old", "--value=gone", "--ttl=1ms"]).ok();
    wait_until("the expiry", || call("/get?key=old").send().json(200)["value"].is_null());
    assert_eq!(call("/list?prefix=old").send().json(200)["keys"], json!([]));
}

fn a_call_keeps_the_files_of_its_generation(cluster: &Cluster) {
    let slow = cluster.call(0, "links", "/slow?path=/about");
    let slow = std::thread::spawn(move || slow.send());
    wait_until("the call", || {
        cluster.cli(&["kv", "get", "--store", "LINKS", "began"]).code == Some(0)
    });
    fs::write(cluster.path("public/about.html"), "New").unwrap();
    cluster.change(&["deploy"]);
    assert_eq!(cluster.call(0, "links", "/about").send().text(), "New");
    cluster.cli(&["kv", "put", "--store", "LINKS", "may end", "--value", "yes"]).ok();
    assert_eq!(slow.join().unwrap().json(200), "About\n");
}

#[test]
#[ignore = "needs Node, its registry and PostgreSQL"]
fn express_answers_and_both_drivers_reach_postgresql_with_and_without_tls() {
    let (cluster, postgres) = (Cluster::start_with(1, &OPEN_LOOPBACK), Database::postgres());
    copy(&cluster, "orders", "npm install --no-audit --no-fund");
    cluster.cli(&["build"]).ok();
    let deploy = |trusted: &str| {
        let mut deploy =
            cluster.command(&["deploy", "--secret", "DATABASE_URL", "--secret", "EXTRA_CA_CERTS"]);
        run(deploy.env("DATABASE_URL", postgres.url()).env("EXTRA_CA_CERTS", trusted)).ok();
    };
    let call = |path: &str| cluster.call(0, "orders", path);
    let fails = |path: &str, cause: &str| {
        assert_eq!(call(path).send().status, 500);
        wait_until(cause, || cluster.cli(&["logs"]).ok().contains(cause));
    };
    let stranger = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap().cert.pem();
    deploy(&stranger);
    fails("/pg", "\"tcp://localhost:PORT\" is not in the service's allowed_outbound_hosts");
    fails("/tls", "EACCES localhost");

    let order = call("/orders").header("content-type", "application/json").header("user", "ada");
    let made = order.post(json!(vec![1; 500_000]).to_string()).send();
    assert_eq!(made.json(201), json!({"user": "ada", "items": 500_000}));
    assert_eq!(made.headers.get_all("set-cookie").iter().count(), 2);
    assert_eq!(shown(&call("/old").send()), "301 /orders");
    assert_eq!(call("/token").send().json(200), json!({"sub": "1", "iat": 1}));
    let lines = String::from_iter((0..2000).map(|at| format!("{at}\n").repeat(100)));
    assert!(call("/lines").send().body == lines);
    let packed = call("/lines").header("accept-encoding", "gzip, deflate, br").send();
    assert!(packed.header("content-encoding").is_some() && packed.body.len() < lines.len() / 20);
    assert!(!call("/broken").once().is_ok_and(|it| it.status == 200));

    let grant =
        format!("capabilities.allowed_outbound_hosts = ['postgres://localhost:{}']", postgres.port);
    fs::write(cluster.path("torpor.toml"), grant).unwrap();
    deploy(&stranger);
    fails("/pg?tls", "invalid peer certificate");
    let refuses = |path: &str, cause: &str| {
        let said = call(path).send();
        assert!(said.text().contains(cause), "{}", said.text());
    };
    refuses("/tls", "invalid peer certificate");
    assert_eq!(call("/tls?lax").send().json(200), "DEPTH_ZERO_SELF_SIGNED_CERT");
    deploy(&postgres.read("data/server.crt"));
    assert_eq!(call("/tls").send().json(200), true);
    assert_eq!(call("/tls?lax").send().json(200), true);
    refuses("/tls?lax&servername=other.test", "ERR_TLS_CERT_ALTNAME_INVALID");
    refuses("/tls?servername=other.test", "not valid for name");
    refuses("/tls?minVersion=TLSv1.3", "does not have the option minVersion");
    for (path, has_tls) in
        [("/pg", false), ("/pg?tls", true), ("/postgres", false), ("/postgres?tls", true)]
    {
        assert_eq!(call(path).send().json(200), json!([has_tls, 100_000]), "{path}");
    }
}

#[test]
#[ignore = "needs Chromium, npm's registry, and Node 22 or what `crates/js/engine/build.sh` installs"]
fn a_page_of_sveltekit_is_rendered_and_then_hydrated() {
    let cluster = Cluster::start(1);
    let version = fs::read_to_string(repo("crates/js/engine/modules/node-version")).unwrap();
    let node = repo(&format!("guests/target/node-{}/bin", version.trim()));
    let build =
        format!("PATH='{node}':$PATH && npm install --no-audit --no-fund && npx vite build");
    copy(&cluster, "sveltekit", &build);
    cluster.change(&["deploy", "--build"]);
    let get = |path| cluster.call(0, "counter", path).send();
    assert!(
        get("/?start=41").text().contains("Count: 41") && get("/about").text().contains("<p>About")
    );
    assert_eq!(get("/_worker.js").status, 404);
    assert_eq!(get("/broken").status, 500);
    wait_until("the error's own words and place", || {
        let logs = cluster.cli(&["logs"]).ok();
        logs.contains("TypeError: locals.query is not a function")
            && logs.contains("(src/routes/broken/+server.js:4)")
    });
    let port = cluster.file.nodes[0].calls.rsplit(':').next().unwrap();
    let mut chromium = Command::new("chromium");
    chromium.args([
        "--headless",
        "--no-sandbox",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-quic",
        "--disable-sync",
        "--no-first-run",
        "--virtual-time-budget=20000",
    ]);
    chromium.arg(format!("--user-data-dir={}", cluster.path("chromium").display()));
    let page = run(chromium
        .args(["--dump-dom", &format!("http://counter.default.localhost:{port}/?start=41")]))
    .ok();
    assert!(page.contains("Count: 42"), "{page}");
}

#[test]
#[ignore = "needs Node and its registry"]
fn a_worker_sees_no_request_before_its_first_call_unless_it_names_one() {
    let cluster = Cluster::start(1);
    let source = "let first; export default {
        fetch: (request) => new Response(first ??= new URL(request.url).pathname) }";
    fs::write(cluster.path("app.js"), source).unwrap();
    fs::write(cluster.path("wrangler.toml"), "name = 'warm'\nmain = 'app.js'").unwrap();
    for (manifest, expected) in [("", "/real"), ("build.warm_up = [{ path = '/named' }]", "/named")]
    {
        fs::write(cluster.path("torpor.toml"), manifest).unwrap();
        cluster.change(&["deploy", "--build"]);
        assert_eq!(cluster.call(0, "warm", "/real").send().text(), expected);
    }
}
