//! What a restore makes of keys, jobs and secrets.

use super::*;

const JOBS: &str = "capabilities.key_value_stores = ['default']\n[jobs]\nattempts = 1\n";
const COUNT: &str = "kv default increment n 1";

fn keyed(cluster: &Cluster, service: &str, key: &str, command: &str) -> crate::harness::Answer {
    cluster.call(0, service, "/").key(key).post(command.to_owned()).send()
}

fn in_another_cluster(cluster: &mut Cluster) {
    retire(cluster);
    cluster.up(&["--nodes", "1", "--port", "0", "--cores", "1"]);
}

#[test]
fn a_key_replays_only_if_the_restore_has_kept_its_writes() {
    let cluster = Cluster::start(3);
    cluster.deploy("app", CAPABLE, STORES);
    cluster.deploy("front", CAPABLE, "capabilities.allowed_services = ['app']");
    let through = format!("fetch http://app.torpor.internal/\n{COUNT}");
    let calls = |when: &str| {
        [("app", COUNT), ("front", &through)]
            .map(|(to, command)| keyed(&cluster, to, when, command))
    };
    let first = calls("before");
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    calls("after").iter().for_each(|it| _ = it.text());
    keyed(&cluster, "app", "read", "kv default get n").text();

    restore(&cluster, &["--service", "app", "--replace"]).ok();
    for (first, again) in first.iter().zip(calls("before")) {
        assert!(again.replayed() && again.text() == first.text(), "{again:?}");
    }
    calls("after").iter().for_each(|it| _ = it.problem(502, "lease_lost"));
    assert_eq!(cluster.control(0, "S/app/calls/after").send().json(200)["code"], "lease_lost");
    assert_eq!(keyed(&cluster, "app", "read", "kv default get n").text(), "4");
    assert_eq!(
        [(); 2].map(|()| keyed(&cluster, "app", "new", COUNT).text().to_owned()),
        ["3", "3"]
    );
}

#[test]
fn a_deleted_tenants_keys_come_back_with_their_writes() {
    let cluster = Cluster::start(3);
    cluster.deploy("app", CAPABLE, STORES);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    let all = |cluster: &Cluster| {
        Vec::from_iter(
            (0..70).map(|key| keyed(cluster, "app", &key.to_string(), COUNT).text().to_owned()),
        )
    };
    let first = all(&cluster);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.cli(&["tenant", "delete", "default"]).ok();
    for flags in [&[][..], &["--as", "default", "--replace"]] {
        restore(&cluster, flags).ok();
        assert_eq!(all(&cluster), first);
        assert_eq!(guest(&cluster, 0, "app", "kv default get n"), "70");
    }
    restore(&cluster, &["--as", "default", "--replace", "--number", "1"]).ok();
    keyed(&cluster, "app", "0", COUNT).problem(502, "lease_lost");
}

#[test]
fn an_owners_write_is_not_replayed_once_a_restore_may_have_taken_it_back() {
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, STORES);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    let batch = json!({"writes": [{"op": "increment", "key": "n"}]}).to_string();
    for key in ["first", "second"] {
        let write = cluster.control(0, "S/app/stores/default/batch").key(key).post(batch.clone());
        assert_eq!(write.send().json(200), write.send().json(200));
        assert_eq!(guest(&cluster, 0, "app", "kv default get n"), "1");
        restore(&cluster, &["--replace"]).ok();
        write.send().problem(502, "lease_lost");
    }
}

#[test]
fn a_key_that_one_restore_has_lost_stays_lost_after_the_next() {
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, STORES);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    keyed(&cluster, "app", "k", COUNT).text();
    restore(&cluster, &["--replace"]).ok();
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.cli(&["tenant", "delete", "default"]).ok();
    restore(&cluster, &[]).ok();
    keyed(&cluster, "app", "k", COUNT).problem(502, "lease_lost");
}

#[test]
fn a_key_with_credentials_replays_in_another_cluster() {
    let mut cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    let call = |cluster: &Cluster| {
        cluster.call(0, "hello", "/").key("k").header("authorization", "ann").send()
    };
    call(&cluster).text();
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    in_another_cluster(&mut cluster);
    restore(&cluster, &["--key", "old"]).ok();
    let status = call(&cluster).status;
    torpor_check::expect_failure("their hash takes the old key", || assert_eq!(status, 200));
}

/// Each service may call the next. Its due jobs start as soon as it serves.
#[test]
fn no_service_serves_again_before_its_callees_do() {
    let cluster = Cluster::start(1);
    let chain = ["b", "e", "a", "d", "c"];
    for pair in chain.windows(2) {
        cluster.deploy(
            pair[0],
            HELLO,
            &format!("capabilities.allowed_services = {:?}", &pair[1..]),
        );
    }
    cluster.deploy("c", HELLO, "");
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    let ran = restore(&cluster, &["--replace"]);
    let served = ran.stderr.lines().filter(|it| it.contains("is at generation"));
    let served = served.filter_map(|it| it.trim().strip_prefix("default/")?.split(' ').next());
    assert!(served.eq(chain.into_iter().rev()), "{ran:?}");
    ran.ok();
}

#[test]
fn a_restored_key_is_lost_once_its_callee_goes_back_further() {
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, STORES);
    cluster.deploy("front", CAPABLE, "capabilities.allowed_services = ['app']");
    let through = format!("fetch http://app.torpor.internal/\n{COUNT}");
    let call = || keyed(&cluster, "front", "k", &through);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    call().text();
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.cli(&["tenant", "delete", "default"]).ok();
    restore(&cluster, &[]).ok();
    assert!(call().replayed());
    restore(&cluster, &["--as", "default", "--service", "app", "--replace", "--number", "1"]).ok();
    let status = call().status;
    torpor_check::expect_failure("it names no callee", || assert_eq!(status, 502));
}

#[test]
fn jobs_come_back_with_their_keys_also_in_another_cluster_and_a_copy_runs_none() {
    let mut cluster = Cluster::start(1);
    let ticks = "schedules = [{cron = '0 0 1 1 *', path = '/'}]\n";
    cluster.deploy("app", CAPABLE, &format!("{ticks}{JOBS}"));
    let send = |cluster: &Cluster, key: &str, job: Value| {
        cluster.control(0, "S/app/jobs").key(key).post(job.to_string()).send().json(202)
    };
    let state = |cluster: &Cluster, tenant: &str, sent: &Value| {
        let path =
            format!("/v1/tenants/{tenant}/services/app/jobs/{}", sent["id"].as_str().unwrap());
        cluster.control(0, &path).send().json(200)["state"].take()
    };
    let done = send(&cluster, "done", json!({ "body": COUNT }));
    let dead = send(&cluster, "dead", json!({"body": "trap"}));
    let far = send(&cluster, "far", json!({"body": COUNT, "delay_ms": 3_600_000}));
    wait_until("two ends", || {
        [&done, &dead].map(|it| state(&cluster, "default", it)) == ["done", "dead"]
    });
    // So this one is still open in the backup.
    cluster.cli(&["hold", "app"]).ok();
    let soon = json!({ "body": COUNT }).to_string();
    let soon = cluster.control(0, "S/app/jobs").post(soon).send().json(202);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    let assert_back = |cluster: &Cluster| {
        cluster.cli(&["hold", "app", "--lift"]).ok();
        wait_until("the job", || state(cluster, "default", &soon) == "done");
        let states = [&done, &dead, &far].map(|it| state(cluster, "default", it));
        assert_eq!(states, ["done", "dead", "waiting"]);
        assert_eq!(send(cluster, "done", json!({ "body": COUNT }))["replayed"], true);
        assert_eq!(guest(cluster, 0, "app", "kv default get n"), "2");
    };
    assert_eq!(restore(&cluster, &["--replace"]).json()["services"][0]["jobs"], 4);
    assert_back(&cluster);

    restore(&cluster, &["--as", "copy"]).ok();
    let copy = release(&cluster, "copy", "app")["stable"].take();
    assert!(copy["schedules"] == json!([]) && copy["jobs"].is_null(), "{copy}");
    assert_eq!(state(&cluster, "copy", &far), "waiting");

    in_another_cluster(&mut cluster);
    restore(&cluster, &[]).fails(2, "has jobs");
    restore(&cluster, &["--key", "old"]).ok();
    assert_back(&cluster);
}

#[test]
fn former_secrets_stay_hidden_in_another_cluster() {
    let mut cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    let set = |value: &str| crate::secrets::set_secret(&cluster, &["hello", "HOOK"], value).ok();
    let pruned = "hush-of-a-generation-that-was-pruned";
    _ = [pruned, "hush-second"].map(set);
    cluster.cli(&["prune", "hello", "--keep", "1"]).ok();
    set("hush-third");
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    in_another_cluster(&mut cluster);
    restore(&cluster, &["--key", "old"]).ok();
    for secret in [pruned, "hush-second"] {
        cluster.call(0, "hello", &format!("/{secret}")).send().text();
    }
    let shown = cluster.control(0, "S/hello/requests").send().json(200).to_string();
    assert!(shown.contains("/[secret]") && shown.contains("[unknown]"), "{shown}");
    assert!(!shown.contains("hush"), "{shown}");
}

#[test]
fn a_service_that_cannot_start_without_its_secret_gets_its_data_and_stops_no_other() {
    let cluster = Cluster::start(1);
    let script = "if (!process.env.KEY) throw new Error('no KEY');\n\
        export default { fetch: () => new Response(process.env.KEY) }";
    fs::write(cluster.path("app.js"), script).unwrap();
    let manifest = format!("name = 'app'\nsource = 'app.wasm'\nbuild.script = 'app.js'\n{STORES}");
    fs::write(cluster.path("torpor.toml"), manifest).unwrap();
    run(cluster.command(&["deploy", "--build", "--secret", "KEY"]).env("KEY", "old")).ok();
    cluster.cli(&["kv", "put", "app", "k", "--value=kept"]).ok();
    let others = ["a", "b", "c", "d"];
    others.iter().for_each(|it| _ = cluster.deploy(it, HELLO, ""));
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.cli(&["tenant", "delete", "default"]).ok();

    restore(&cluster, &["--without-secrets"]).fails(5, "until you set its secrets");
    others.iter().for_each(|it| _ = cluster.call(0, it, "/").send().text());
    cluster.call(0, "app", "/").once().unwrap().problem(503, "route_unavailable");
    assert_eq!(cluster.cli(&["kv", "get", "app", "k"]).ok().trim(), "kept");
    crate::secrets::set_secret(&cluster, &["app", "KEY"], "new").ok();
    assert_eq!(cluster.call(0, "app", "/").send().text(), "new");

    let again = ["--without-secrets", "--as", "default", "--service", "app", "--replace"];
    restore(&cluster, &again).fails(5, "until you set its secrets");
    cluster.cli(&["delete", "app"]).ok();
    let code = cluster.cli(&["rollback", "app"]).code;
    torpor_check::expect_failure("a rollback needs an image", || assert_eq!(code, Some(0)));
}

#[test]
fn former_stores_come_back_however_many_there_are() {
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, STORES);
    guest(&cluster, 0, "app", "kv other set k\nformer");
    let stores = Vec::from_iter((0..64).map(|it| format!("week-{it}")));
    cluster.deploy("app", CAPABLE, &format!("capabilities.key_value_stores = {stores:?}"));
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    restore(&cluster, &["--replace"]).ok();
    cluster.deploy("app", CAPABLE, STORES);
    assert_eq!(guest(&cluster, 0, "app", "kv other get k"), "former");
}
