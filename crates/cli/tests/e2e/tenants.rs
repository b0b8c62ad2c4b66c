//! Tokens that end, quotas, the audit trail and usage.

mod abuse;
mod lifecycle;
mod plans;
mod tokens;
mod traffic;

use serde_json::{Value, json};

use crate::harness::{
    Answer, Ask, Cluster, HELLO, Haproxy, LONG_SLEEP, PROBE, repo, run, wait_for, wait_until,
};
use crate::key_value::{CAPABLE, STORES, guest};

fn column(items: &Value, name: &str) -> Value {
    items.as_array().unwrap().iter().map(|item| item[name].clone()).collect()
}

/// Posts to a service through HAProxy, which may take a node for dead or alive too late.
fn balanced(haproxy: &Haproxy, service: &str, body: &str) -> Answer {
    let ask = Ask::new(&haproxy.plain, &format!("{service}.localhost"), "/").post(body.to_owned());
    wait_for("an answer through HAProxy", || ask.once().ok().filter(|it| it.status != 503))
}

/// Follows a list one item at a time.
fn paged(cluster: &Cluster, path: &str) -> Value {
    let (mut items, mut next) = (Vec::new(), json!(""));
    while let Some(after) = next.as_str() {
        let page = cluster.control(1, &format!("{path}?limit=1&after={after}")).send().json(200);
        items.extend(page["items"].as_array().unwrap().clone());
        next = page["next"].clone();
    }
    items.into()
}

#[test]
fn a_revoked_token_is_dead_on_every_node_and_the_trail_says_who_did_what() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("the default tenant has only a service");
    cluster.cli(&["tenant", "create", "zeta"]).ok();
    let [ci, kept] = ["ci", "kept"]
        .map(|label| cluster.cli(&["tenant", "token", "acme", "--label", label, "--json"]).json());
    let (id, token) = (ci["id"].as_str().unwrap(), ci["token"].as_str().unwrap());
    let as_ci = |cluster: &Cluster, arguments: &[&str]| {
        run(cluster.command(arguments).env("TORPOR_TENANT", "acme").env("TORPOR_TOKEN", token))
    };
    for name in ["a", "b", "c"] {
        as_ci(&cluster, &["deploy", &repo(HELLO), "--name", name]).ok();
    }
    as_ci(&cluster, &["delete", "a"]).ok();
    as_ci(&cluster, &["tenant", "show"]).ok();
    as_ci(&cluster, &["tenant", "audit", "default"]).fails(1, "forbidden");
    for verb in [&["list"][..], &["tokens"], &["revoke", id], &["quota", "--services", "9"]] {
        as_ci(&cluster, &[&["tenant"], verb].concat()).fails(1, "operator's token");
    }

    let tokens = cluster.cli(&["tenant", "tokens", "acme", "--json"]).json();
    assert!(tokens == paged(&cluster, "/v1/tenants/acme/tokens") && tokens[1].is_object());
    cluster.kill(2);
    cluster.cli(&["tenant", "revoke", "acme", id]).ok();
    cluster.restart(2);
    cluster.wait_ready(2);
    for node in cluster.nodes() {
        let list = cluster.anonymous(node, "/v1/tenants/acme/services");
        list.clone().token(token).send().problem(401, "unauthorized");
        list.token(kept["token"].as_str().unwrap()).send().json(200);
    }
    cluster.cli(&["tenant", "revoke", "acme", id]).fails(1, "no token");

    let trail = cluster.cli(&["tenant", "audit", "acme", "--json"]).json();
    assert_eq!(trail, paged(&cluster, "/v1/tenants/acme/audit"));
    let actions = "revoke_token delete deploy deploy deploy add_token add_token create_tenant";
    assert_eq!(column(&trail, "action"), json!(actions.split(' ').collect::<Vec<_>>()));
    assert_eq!(column(&trail, "token"), json!([null, id, id, id, id, null, null, null]));
    assert_eq!(
        column(&paged(&cluster, "/v1/tenants"), "tenant"),
        json!(["acme", "default", "zeta"])
    );
    cluster.cli(&["tenant", "show", "nobody"]).fails(1, "no tenant nobody");
}

#[test]
fn quotas_on_services_and_deploys_hold_across_shards() {
    let cluster = Cluster::start(3);
    let deploy = |name: &str| cluster.cli(&["deploy", &repo(HELLO), "--name", name]);
    deploy("a").ok();
    cluster.cli(&["tenant", "quota", "--services", "3"]).ok();
    ["b", "c", "a"].into_iter().for_each(|name| _ = deploy(name).ok());
    deploy("d").fails(3, "quota of 3 services");
    cluster.cli(&["delete", "b"]).ok();
    deploy("d").ok();
    cluster.cli(&["rollback", "b", "--to", "1"]).fails(3, "quota of 3 services");

    cluster.cli(&["tenant", "create"]).ok();
    cluster.cli(&["tenant", "quota", "--deploys-per-minute", "1"]).ok();
    let status = cluster.cli(&["tenant", "show", "--json"]).json();
    assert_eq!(status["quotas"], json!({"services": 3, "deploys_per_minute": 1}));
    assert_eq!(status["holdings"]["services"], 3);
    let component = &cluster.control(0, "S/a").send().json(200)["component"];
    let again =
        cluster.control(0, "S/a/generations").post(json!({"component": component}).to_string());
    for _ in 0..2 {
        assert_eq!(again.clone().key("first").send().json(201)["generation"], 3);
    }
    cluster.cli(&["tenant", "quota", "--deploys-per-minute", "0"]).ok();
    assert!(again.once().unwrap().problem(429, "quota_exceeded").contains("deploys a minute"));
    cluster.cli(&["rollback", "a"]).ok();
    cluster.cli(&["tenant", "quota", "--deploys-per-minute", "none", "--services", "none"]).ok();
    deploy("e").ok();

    let put = |body| cluster.control(0, "/v1/tenants/default").post(body).method("PUT").send();
    assert!(put(r#"{"service": 1}"#).problem(400, "invalid_request").contains("`services`"));
    put(r#"{"services": -1}"#).problem(400, "invalid_request");
}

#[test]
fn the_storage_quota_counts_code_and_data() {
    let cluster = Cluster::start(1);
    let code = std::fs::metadata(repo(CAPABLE)).unwrap().len();
    cluster.cli(&["tenant", "quota", "--storage", &(code + 3500).to_string()]).ok();
    cluster.deploy("a", CAPABLE, STORES);
    cluster.cli(&["deploy", &repo(HELLO)]).fails(3, "would pass its quota");
    let kv = |command: &str| guest(&cluster, 0, "a", &format!("kv default {command}"));
    assert_eq!(kv(&format!("set large\n{}", "x".repeat(2000))), "done");
    let mut turn = 0;
    let mut add_key = || {
        turn += 1;
        kv(&format!("set k\n{}", "x".repeat(200 * turn)))
    };
    wait_until("the quota to be noticed", || add_key().contains("quota_exceeded"));
    assert_eq!(kv("delete-many large k"), "done");
    wait_until("the room to be noticed", || kv(&format!("set k\n{}", "x".repeat(2000))) == "done");
}

#[test]
fn usage_outlasts_a_kill() {
    let mut cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    for _ in 0..3 {
        (0..5).for_each(|_| cluster.assert_hello(0..1, 1, "hi"));
        // A call is metered when its guest has ended.
        cluster.wait_busy(0, 0);
        cluster.kill(0);
        cluster.restart(0);
        cluster.wait_ready(0);
    }
    let calls = || cluster.cli(&["tenant", "show", "--json"]).json()["usage"]["calls"].as_u64();
    wait_until("the calls to be reported", || calls() >= Some(15));
    assert_eq!(calls(), Some(15));
}

#[test]
fn usage_outlasts_the_end_of_up_and_the_removal_of_its_node() {
    let mut cluster = Cluster::start(2);
    cluster.deploy_hello("hi");
    (0..5).for_each(|_| cluster.assert_hello(0..2, 1, "hi"));
    cluster.nodes().for_each(|node| cluster.wait_busy(node, 0));
    cluster.down();
    cluster.up(&[]);
    let await_calls = |count| {
        let calls = || cluster.cli(&["tenant", "show", "--json"]).json()["usage"]["calls"].as_u64();
        wait_until("the calls to be reported", || calls() >= Some(count));
        assert_eq!(calls(), Some(count));
    };
    await_calls(10);
    (0..5).for_each(|_| cluster.assert_hello(0..2, 1, "hi"));
    cluster.cli(&["node", "remove", "n2"]).ok();
    await_calls(20);
}

#[test]
fn a_call_over_the_concurrency_quota_is_refused_and_calls_are_billed_once() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, "limits.timeout = '15m'");
    cluster.deploy_hello("hi");
    for _ in 0..7 {
        cluster.assert_hello(0..1, 1, "hi");
    }
    let usage = wait_for("the calls to be reported", || {
        let usage = cluster.cli(&["tenant", "usage", "--json"]).json();
        (usage[0]["usage"]["calls"].as_u64() >= Some(7)).then_some(usage)
    });
    let (service, usage) = (&usage[0]["service"], &usage[0]["usage"]);
    assert_eq!((service, &usage["calls"]), (&json!("hello"), &json!(7)));
    assert!(usage["cpu_us"].as_u64() > Some(0) && usage["memory_mib_us"].as_u64() > Some(0));
    assert_eq!(cluster.cli(&["tenant", "show", "--json"]).json()["usage"], *usage);

    cluster.cli(&["tenant", "quota", "--concurrent-calls", "1"]).ok();
    let held = wait_for(LONG_SLEEP, || cluster.hold_cell(0, None));
    let call = || cluster.call(0, "hello", "/").once().unwrap();
    let refusal = wait_for("a refusal", || Some(call()).filter(|answer| answer.status == 429));
    assert!(refusal.problem(429, "quota_exceeded").contains("concurrent calls"));
    assert_eq!(refusal.outcome(), "refusal");
    drop(held);
    wait_until("a call to fit again", || call().status == 200);
}

/// Sends `count` calls that sleep for a second to a node at once, and returns how many got 429.
fn refusals(cluster: &Cluster, node: usize, count: usize) -> usize {
    let call = || cluster.call(node, "probe", "/sleep/1000").once().unwrap().status;
    std::thread::scope(|scope| {
        let calls: Vec<_> = (0..count).map(|_| scope.spawn(call)).collect();
        calls.into_iter().map(|call| call.join().unwrap()).filter(|status| *status == 429).count()
    })
}

#[test]
fn a_share_from_a_busier_time_refuses_no_call_below_the_quota() {
    let cluster = Cluster::start_with(2, &["--cores", "1", "--cells", "64"]);
    cluster.deploy("probe", PROBE, "");
    cluster.cli(&["tenant", "quota", "--concurrent-calls", "20"]).ok();
    std::thread::scope(|scope| {
        let sleep = |node| cluster.call(node, "probe", "/sleep/2500").send();
        (0..19).for_each(|call| _ = scope.spawn(move || sleep(usize::from(call == 0))));
    });
    let are_billed = || {
        cluster.cli(&["tenant", "usage", "--json"]).json()[0]["usage"]["calls"].as_u64() >= Some(19)
    };
    wait_until("the calls to be billed, which takes seconds", are_billed);
    assert_eq!(refusals(&cluster, 1, 6), 0);
}

#[test]
fn a_raised_quota_on_calls_holds_from_its_acknowledgment() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, "limits.timeout = '15m'");
    cluster.cli(&["tenant", "quota", "--concurrent-calls", "1"]).ok();
    let _held = wait_for(LONG_SLEEP, || cluster.hold_cell(0, None));
    for raised in ["5", "none"] {
        cluster.cli(&["tenant", "quota", "--concurrent-calls", "1"]).ok();
        wait_until("the quota to hold", || refusals(&cluster, 0, 4) == 4);
        cluster.cli(&["tenant", "quota", "--concurrent-calls", raised]).ok();
        assert_eq!(refusals(&cluster, 0, 4), 0);
    }
}

#[test]
fn a_raised_quota_on_data_holds_from_its_acknowledgment() {
    let cluster = Cluster::start(1);
    cluster.deploy("a", CAPABLE, STORES);
    let mut keys = 0;
    let mut add_key = || {
        keys += 1;
        guest(&cluster, 0, "a", &format!("kv default set k{keys}\n{}", "x".repeat(1000)))
    };
    for quota in ["--key-value", "--storage"] {
        cluster.cli(&["tenant", "quota", quota, "100"]).ok();
        wait_until("the quota to hold", || add_key().contains("quota_exceeded"));
        cluster.cli(&["tenant", "quota", quota, "100MiB"]).ok();
        assert_eq!(add_key(), "done");
    }
}

#[test]
fn what_one_node_adds_and_another_frees_does_not_fill_the_quota() {
    use crate::key_value::{CAPABLE, STORES, guest};
    let cluster = Cluster::start(2);
    cluster.deploy("queue", CAPABLE, STORES);
    let stored = &cluster.cli(&["tenant", "show", "--json"]).json()["holdings"]["storage_bytes"];
    let quota = (stored.as_u64().unwrap() + 4_000_000).to_string();
    cluster.cli(&["tenant", "quota", "--storage", &quota]).ok();
    let set = format!("kv default set k\n{}", "v".repeat(200_000));
    for _ in 0..100 {
        for (node, order) in [(0, &*set), (1, "kv default delete k")] {
            let answer = guest(&cluster, node, "queue", order);
            assert!(!answer.contains("error"), "{answer}");
        }
    }
}
