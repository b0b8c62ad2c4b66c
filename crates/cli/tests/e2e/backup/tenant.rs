//! `torpor tenant restore`.

mod rivals;
mod work;

use std::sync::mpsc;

use serde_json::{Value, json};

use super::*;
use crate::harness::process::{Owned, Signal};
use crate::harness::{Ask, Ran, S3, wait_for};

fn restore(cluster: &Cluster, flags: &[&str]) -> Ran {
    cluster.cli(&[&["tenant", "restore", "saved", "default", "--json"], flags].concat())
}

fn release(cluster: &Cluster, tenant: &str, service: &str) -> Value {
    let path = format!("/v1/tenants/{tenant}/services/{service}");
    cluster.control(0, &path).send().json(200)["release"].take()
}

fn export(cluster: &Cluster, tenant: &str, store: &str) -> String {
    cluster.cli(&["kv", "export", "app", "--store", store, "--tenant", tenant]).ok()
}

fn visit(cluster: &Cluster, host: &str, path: &str) -> crate::harness::Answer {
    Ask::new(&cluster.file.nodes[0].calls, host, path).send()
}

/// A service with data and a secret, a site beside a prepared script, a canary, a domain and a quota.
fn fill(cluster: &Cluster) {
    deploy_with_secret(cluster);
    let items = (0..300).map(|it| json!({"key": format!("k/{it}\0é"), "value_base64": "AP8="}));
    for items in items.collect::<Vec<_>>().chunks(100) {
        let entries = cluster.control(0, "S/app/stores/default/entries");
        entries.post(json!({ "items": items }).to_string()).send().json(200);
    }
    (0..3).for_each(|key| {
        _ = guest(cluster, 0, "app", &format!("kv other set {key}\n{}", "v".repeat(400_000)))
    });
    guest(cluster, 0, "app", "kv default set k\nkept");
    cluster.cli(&["kv", "put", "app", "session", "--value=", "--ttl=1h"]).ok();
    cluster.deploy_hello("stable");
    cluster.manifest("hello", HELLO, "variables.greeting = 'canary'");
    cluster.change(&["deploy", "--canary", "10"]);
    cluster.cli(&["domain", "add", "hello", "www.example.test"]).ok();
    fs::create_dir(cluster.path("public")).unwrap();
    fs::write(cluster.path("public/a.txt"), "a file").unwrap();
    let script = "const key = process.env.KEY?.toUpperCase(); export default { fetch: () => new Response(key) }";
    fs::write(cluster.path("app.js"), script).unwrap();
    let route = "route = '/'\nfiles = 'public'\nsource = 'app.wasm'\nbuild.script = 'app.js'";
    fs::write(cluster.path("torpor.toml"), format!("name = 'site'\n[[routes]]\n{route}")).unwrap();
    run(cluster.command(&["deploy", "--build", "--secret", "KEY"]).env("KEY", "psst")).ok();
    cluster.cli(&["tenant", "quota", "--services", "3", "--deploys-per-minute", "2"]).ok();
}

/// All that a restore must bring back.
fn contents(cluster: &Cluster, tenant: &str) -> Value {
    let site = |path| visit(cluster, &format!("site.{tenant}.localhost"), path).text().to_owned();
    let app = Ask::new(&cluster.file.nodes[0].calls, &format!("app.{tenant}.localhost"), "/");
    json!({
        "releases": (["app", "hello", "site"].map(|service| release(cluster, tenant, service))),
        "data": (["default", "other"].map(|store| export(cluster, tenant, store))),
        "answers": [site("/a.txt"), site("/api"), app.post("env KEY").send().text()],
        "quotas": cluster.cli(&["tenant", "show", tenant, "--json"]).json()["quotas"],
    })
}

#[test]
fn a_deleted_tenant_comes_back_whole_and_no_other_is_touched() {
    let cluster = Cluster::start(3);
    fill(&cluster);
    cluster.change(&["deploy", &crate::harness::repo(HELLO), "--name", "app", "--tenant", "other"]);
    let before = contents(&cluster, "default");
    assert_eq!(before["answers"], json!(["a file", "PSST", "hush"]));
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.cli(&["delete", "app", "--tenant", "other"]).ok();
    cluster.cli(&["tenant", "delete", "default"]).ok();
    cluster.cli(&["cluster", "backup", "saved"]).ok();

    restore(&cluster, &[]).fails(1, "backup 2 has no tenant default");
    restore(&cluster, &["--number", "1"]).fails(2, "has secrets");
    restore(&cluster, &["--number", "1", "--service", "nothing"])
        .fails(1, "no service default/nothing");
    assert_eq!(cluster.control(0, "/v1/tenants/default").send().status, 404);
    let restored = restore(&cluster, &["--number", "1", "--key", ".torpor"]).json();
    assert_eq!(restored["services"][0]["values"], 305);
    assert!(contents(&cluster, "default") == before);
    visit(&cluster, "www.example.test", "/").text();
    assert_eq!(visit(&cluster, "app.other.localhost", "/").status, 404);
    assert_eq!(cluster.cli(&["history", "app", "--json"]).json().as_array().unwrap().len(), 2);

    // Nothing tells the restored tenant from a stranger who has taken the name.
    restore(&cluster, &["--number", "1", "--key", ".torpor"]).fails(4, "--as");
    let again = restore(&cluster, &["--number", "1", "--key", ".torpor", "--as", "default"]).json();
    assert!(again["services"].as_array().unwrap().iter().all(|it| it["generation"].is_null()));
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_bucket_gives_a_copy_under_another_name() {
    let (cluster, s3) = (Cluster::start(3), S3::start());
    fill(&cluster);
    s3.cli(&cluster, &["cluster", "backup", "s3://kept/p"]).ok();
    let before = contents(&cluster, "default");
    s3.cli(
        &cluster,
        &["tenant", "restore", "s3://kept/p", "default", "--as", "copy", "--key", ".torpor"],
    )
    .ok();
    assert!(contents(&cluster, "copy") == before && contents(&cluster, "default") == before);
    assert_eq!(
        cluster.cli(&["domain", "list", "hello", "--tenant", "copy", "--json"]).json(),
        json!([])
    );
}

#[test]
fn a_service_is_replaced_only_when_asked_and_no_call_sees_half_of_its_data() {
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, STORES);
    guest(&cluster, 0, "app", "kv other set old\nof a store that it no longer has");
    cluster.deploy("app", CAPABLE, "capabilities.key_value_stores = ['default']");
    for key in ["a", "b", "c", "d", "e", "f"] {
        guest(&cluster, 0, "app", &format!("kv default set {key}\n{}", "v".repeat(400_000)));
    }
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    guest(&cluster, 0, "app", "kv default set wrong\nwrite");
    cluster.cli(&["domain", "add", "app", "later.example.test"]).ok();
    restore(&cluster, &["--service", "app"]).fails(4, "--replace");

    let rows = files_under(&cluster.path("saved"))
        .into_iter()
        .max_by_key(|it| it.metadata().unwrap().len());
    let (rows, replace) = (rows.unwrap(), ["--service", "app", "--replace"]);
    let whole = fs::read(&rows).unwrap();
    fs::write(&rows, &whole[..whole.len() - 1]).unwrap();
    restore(&cluster, &replace).fails(1, "damaged");
    assert_eq!(guest(&cluster, 0, "app", "kv default get wrong"), "write");
    fs::write(&rows, whole).unwrap();

    // It is broken off halfway, and no call runs until a second run has finished it.
    cluster.cli(&["tenant", "quota", "--key-value", "1MiB"]).ok();
    let broken = restore(&cluster, &replace);
    assert!(broken.code != Some(0) && broken.stderr.contains("app is not restored"), "{broken:?}");
    let keys = || cluster.call(0, "app", "/").post("kv default keys").once().unwrap();
    keys().problem(503, "route_unavailable");
    cluster.cli(&["tenant", "quota", "--key-value", "none"]).ok();
    let stop = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !stop.load(Relaxed) {
                let answer = keys();
                assert!(
                    answer.outcome() == "refusal" || answer.body == "a b c d e f",
                    "{answer:?}"
                );
            }
        });
        let finished = restore(&cluster, &["--service", "app"]);
        stop.store(true, Relaxed);
        finished.ok();
    });
    assert_eq!(guest(&cluster, 0, "app", "kv default keys"), "a b c d e f");
    let domains = cluster.cli(&["domain", "list", "app", "--json"]).json();
    assert_eq!(domains[0]["host"], "later.example.test");
    cluster.deploy("app", CAPABLE, STORES);
    assert_eq!(guest(&cluster, 0, "app", "kv other keys"), "old");
}

#[test]
fn a_replacement_that_fails_and_is_run_again_keeps_a_hold() {
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, STORES);
    guest(&cluster, 0, "app", &format!("kv default set k\n{}", "v".repeat(400_000)));
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.cli(&["hold", "app"]).ok();
    cluster.cli(&["tenant", "quota", "--key-value", "100KiB"]).ok();
    restore(&cluster, &["--service", "app", "--replace"]).fails(5, "quota_exceeded");
    cluster.cli(&["tenant", "quota", "--key-value", "none"]).ok();
    assert_eq!(restore(&cluster, &["--service", "app"]).json()["services"][0]["values"], 1);
    cluster.call(0, "app", "/").send().problem(403, "tenant_suspended");
}

#[test]
fn a_canary_that_cannot_deploy_leaves_the_stable_revision_serving() {
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, &format!("limits.timeout = '5s'\n{STORES}"));
    guest(&cluster, 0, "app", "kv default set k\nsaved");
    cluster.manifest("app", CAPABLE, &format!("limits.timeout = '20s'\n{STORES}"));
    cluster.change(&["deploy", "--canary", "10"]);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.cli(&["tenant", "quota", "--max-timeout", "10s"]).ok();
    restore(&cluster, &["--service", "app", "--replace"]).fails(5, "without its canary");
    assert!(release(&cluster, "default", "app")["canary"].is_null());
    assert_eq!(guest(&cluster, 0, "app", "kv default get k"), "saved");
}

/// Replaces `app`, and kills the command once the node has answered so many of its changes. Returns whether it had
/// not ended by then.
fn is_killed_after(cluster: &Cluster, mut changes: usize) -> bool {
    let (stopped, has_stopped) = mpsc::sync_channel(1);
    let replace = ["tenant", "restore", "saved", "default", "--service", "app", "--replace"];
    let mut command = through_proxy(cluster, &replace, move |request, forward| {
        let answer = forward();
        changes -= usize::from(!request.starts_with(b"GET"));
        if changes == 0 {
            stopped.send(()).unwrap();
        }
        (changes > 0).then_some(answer)
    });
    wait_for("the last change", || match has_stopped.try_recv() {
        Ok(()) => Some(!command.stop(Signal::KILL).success()),
        Err(_) => command.ended().inspect(|it| assert!(it.success())).map(|_| false),
    })
}

#[test]
fn a_replacement_that_is_killed_after_any_change_keeps_a_hold_and_a_domain() {
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, STORES);
    guest(&cluster, 0, "app", "kv default set k\nsaved");
    cluster.change(&["deploy", "--canary", "10"]);
    let saved = release(&cluster, "default", "app");
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.cli(&["domain", "add", "app", "later.example.test"]).ok();
    let is_held = || visit(&cluster, "later.example.test", "/").problem(403, "tenant_suspended");
    for changes in 1.. {
        cluster.cli(&["kv", "put", "app", "wrong", "--value=write"]).ok();
        cluster.change(&["rollout", "app", "0"]);
        cluster.cli(&["hold", "app"]).ok();
        let is_killed = is_killed_after(&cluster, changes);
        is_held();
        // It has the old data, or takes no call, or is whole.
        let is_old = export(&cluster, "default", "default").contains("wrong");
        let found = cluster.control(0, "S/app").send();
        if found.status == 404 || found.json(200)["release"] != saved {
            let flags = ["--service", "app", "--replace"];
            restore(&cluster, &flags[..2 + usize::from(is_old)]).ok();
        }
        is_held();
        assert_eq!(release(&cluster, "default", "app"), saved);
        cluster.cli(&["hold", "app", "--lift"]).ok();
        assert_eq!(guest(&cluster, 0, "app", "kv default keys"), "k");
        if !is_killed {
            return assert!(changes > 4, "{changes}");
        }
    }
}

#[test]
fn a_restore_that_cannot_succeed_says_what_comes_first_and_erases_nothing() {
    let cluster = Cluster::start(1);
    for service in ["app", "bare", "other"] {
        cluster.deploy(service, CAPABLE, STORES);
    }
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    guest(&cluster, 0, "app", "kv default set later\nwrite");
    cluster.cli(&["tenant", "suspend", "default"]).ok();
    restore(&cluster, &["--replace"]).fails(1, "`torpor tenant resume default` comes first");
    cluster.cli(&["tenant", "resume", "default"]).ok();

    for service in ["app", "bare", "other"] {
        cluster.cli(&["delete", service]).ok();
    }
    restore(&cluster, &["--service", "app"]).fails(4, "`torpor rollback`");
    let all = restore(&cluster, &[]);
    assert!(!all.stderr.contains("again"), "{all:?}");
    all.fails(5, "app is not restored");
    for service in ["bare", "other"] {
        assert_eq!(guest(&cluster, 0, service, "kv default keys"), "");
    }
    cluster.change(&["rollback", "app"]);
    assert_eq!(guest(&cluster, 0, "app", "kv default keys"), "later");
    cluster.cli(&["delete", "app"]).ok();
    restore(&cluster, &["--service", "app", "--replace"]).ok();
    assert_eq!(guest(&cluster, 0, "app", "kv default keys"), "");
}

#[test]
fn only_the_operator_restores_a_service() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    let token = cluster.cli(&["tenant", "token", "default", "--json"]).json();
    let ask = cluster.anonymous(0, "/v1/tenants/default/services/hello/restore");
    let ask = ask.header("authorization", &format!("Bearer {}", token["token"].as_str().unwrap()));
    ask.post(r#"{"replace": true}"#).send().problem(403, "forbidden");
}

#[test]
fn a_schedule_that_only_an_earlier_release_could_deploy_is_restored() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    let routes = release(&cluster, "default", "hello")["stable"]["routes"].take();
    let revision = json!({"routes": routes, "schedules": [{"cron": "0 3 * * 1/2", "path": "/"}]});
    let change = |path, body: Value| cluster.control(0, path).post(body.to_string()).send();
    let refusal = change("S/hello/generations", revision.clone()).problem(400, "invalid_request");
    assert!(refusal.contains("two meanings"), "{refusal}");
    let begun = change("S/hello/restore", json!({"replace": true})).json(201)["generation"].take();
    let finish = cluster.control(0, &format!("S/hello/restore/{begun}/release"));
    finish.post(json!({ "stable": revision }).to_string()).send().json(201);
    let saved = release(&cluster, "default", "hello");
    cluster.cli(&["cluster", "backup", "saved"]).ok();

    cluster.cli(&["delete", "hello", "--purge"]).ok();
    restore(&cluster, &[]).json();
    assert_eq!(saved["stable"]["schedules"][0]["cron"], "0 3 * * 1/2");
    assert_eq!(saved, release(&cluster, "default", "hello"));
}
