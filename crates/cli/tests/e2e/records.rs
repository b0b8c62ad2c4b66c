//! Call IDs, records and stats: why was this call slow, or a 500?

mod otlp;

use std::collections::BTreeSet;

use hyper::Version;
use serde_json::{Value, json};
use torpor_model::Digest;

use crate::harness::process::{self, Signal};
use crate::harness::{
    Answer, Ask, Cluster, Flow, HELLO, Haproxy, PROBE, Ran, repo, wait_for, wait_until,
};

const CAPABLE: &str = "guests/capable.wasm";

fn digest(component: &str) -> String {
    Digest::of(&std::fs::read(repo(component)).unwrap()).to_string()
}

fn id(answer: &Answer) -> &str {
    answer.header("torpor-call-id").unwrap()
}

/// What all nodes say of a service of the default tenant.
#[track_caller]
fn read(cluster: &Cluster, path: &str) -> Value {
    let ask = cluster.control(0, &format!("/v1/tenants/default/services/{path}"));
    wait_for("every node's answer", || {
        Some(ask.send().json(200)).filter(|it| it["silent"] == json!([]))
    })
}

#[track_caller]
fn records(cluster: &Cluster, service: &str, query: &str) -> Vec<Value> {
    read(cluster, &format!("{service}/requests?{query}"))["items"].as_array().unwrap().clone()
}

#[track_caller]
fn record(cluster: &Cluster, service: &str, id: &str) -> Value {
    records(cluster, service, &format!("id={id}")).pop().unwrap()
}

/// Unlike other failures, it comes after a result.
#[track_caller]
fn assert_verdict(ran: Ran, code: i32, cause: &str) {
    assert!(
        ran.code == Some(code) && ran.stderr.contains(cause) && ran.stdout.contains("FAILED"),
        "{ran:?}"
    );
}

fn ms(value: &Value, pointer: &str) -> u64 {
    value.pointer(pointer).unwrap().as_u64().unwrap() / 1000
}

#[test]
fn a_canary_that_answers_500_to_a_fifth_of_all_calls_is_counted_exactly_and_judged() {
    let mut cluster = Cluster::start(3);
    cluster.deploy("shop", HELLO, "");
    cluster.cli(&["stats", "--canary"]).fails(1, "has no canary");
    cluster.manifest("shop", PROBE, "");
    cluster.change(&["deploy", "--canary", "20"]);
    let judge = |cluster: &Cluster, max| cluster.cli(&["stats", "--canary", "--max-failed", max]);
    assert_verdict(judge(&cluster, "1"), 5, "there were 0 calls");

    let haproxy = Haproxy::start(&cluster, str::to_owned);
    let doors = cluster.file.nodes.iter().map(|it| &it.calls).chain([&haproxy.plain]);
    let call =
        |door: &String| Ask::new(door, "shop.default.localhost", "/status/500").once().unwrap();
    // On a busy machine HAProxy may take the nodes for dead, and answer by itself.
    let answers = doors.cycle().map(call).filter(|it| it.header("torpor-outcome").is_some());
    let answers: Vec<_> = answers.take(200).collect();
    assert_eq!(BTreeSet::from_iter(answers.iter().map(id)).len(), 200);
    let having = |status| answers.iter().filter(move |it| it.status == status);
    let stats = read(&cluster, "shop/stats");
    assert_eq!([&stats["calls"], &stats["failed"]], [200, 200 - having(200).count()]);
    for (at, status, revision) in [(0, 500, digest(PROBE)), (1, 200, digest(HELLO))] {
        assert!(having(status).all(|it| it.header("torpor-revision") == Some(&revision)));
        let (side, first) = (&stats["revisions"][at], &stats["revisions"][at]["statuses"][0]);
        assert_eq!(
            json!([side["revision"], side["canary"], first["status"], first["calls"]]),
            json!([revision, at == 0, status, having(status).count()])
        );
    }
    let shown = records(&cluster, "shop", "status=500&limit=200");
    let shown = BTreeSet::from_iter(shown.iter().map(|it| it["id"].as_str().unwrap()));
    assert_eq!(shown, having(500).map(id).collect());
    let failing = json!([{"tenant": "default", "service": "shop", "failed": stats["failed"]}]);
    wait_until("the overview to name it", || {
        cluster.control(1, "/v1/activity").send().json(200)["failing_services"] == failing
    });
    assert_verdict(judge(&cluster, "1"), 1, "calls failed, which is over 1%");
    assert_verdict(cluster.cli(&["stats", "--max-p99", "1us"]), 1, "99th percentile");
    let passed =
        wait_for("a verdict", || Some(judge(&cluster, "100")).filter(|it| it.code != Some(5)));
    assert!(passed.ok().contains(&format!("{} canary", &digest(PROBE)[7..19])));

    cluster.kill(2);
    let stats = cluster.cli(&["stats", "--canary", "--json"]).json();
    assert_eq!(json!([stats["silent"], stats["partial"]]), json!([["n3"], true]));
    assert_verdict(judge(&cluster, "100"), 5, "n3 does not answer");
    cluster.restart(2);
    cluster.wait_ready(2);
    assert!(read(&cluster, "shop/stats")["calls"].as_u64() <= Some(175));
    assert_verdict(judge(&cluster, "100"), 5, "some calls may be missing");
}

#[test]
fn a_call_of_two_seconds_shows_where_they_went_in_its_own_service_and_in_its_callers() {
    let cluster = Cluster::start(3);
    cluster.deploy("back", CAPABLE, "");
    cluster.deploy("front", CAPABLE, "capabilities.allowed_services = ['back']");
    let ask = cluster.call(1, "front", "/orders?token=private");
    let ask = ask.post("fetch http://back.torpor.internal/stock\nsleep 2000");
    let slow = wait_for("its callee to run", || {
        Some(ask.send()).filter(|it| it.text().starts_with("200"))
    });
    (0..300).for_each(|_| _ = cluster.call(1, "front", "/").post("echo").send());

    let front = record(&cluster, "front", id(&slow));
    assert_eq!(
        json!([front["node"], front["method"], front["path"]]),
        json!(["n2", "POST", "/orders"])
    );
    assert!(ms(&front, "/parts/host_us") >= 2000 && front["parts"]["wake_us"] != 0, "{front}");
    let parts: u64 = front["parts"].as_object().unwrap().values().flat_map(Value::as_u64).sum();
    assert_eq!(front["total_us"], parts);
    assert!(records(&cluster, "front", "min_ms=2000").iter().all(|it| ms(it, "/total_us") >= 2000));

    let back = records(&cluster, "back", "status=2xx").remove(0);
    assert_eq!([&back["origin"], &back["caller"]], ["service", id(&slow)]);
    assert!(slow.text().contains(&format!("torpor-call-id: {}", back["id"].as_str().unwrap())));
    assert!(ms(&back, "/parts/guest_us") >= 2000 && back["parts"]["host_us"] == 0, "{back}");
    let stats = read(&cluster, "back/stats?status=200");
    assert!(
        ms(&stats, "/times/p50_us") >= 1875 && ms(&stats, "/times/mean/guest_us") >= 2000,
        "{stats}"
    );
    wait_until("the command to find it", || {
        cluster.cli(&["requests", "front", "--id", id(&slow)]).stdout.contains("POST /orders")
    });
}

#[test]
fn every_kind_of_answer_has_an_id_that_finds_its_record_and_its_lines() {
    let cluster = Cluster::start(1);
    cluster.deploy(
        "a",
        CAPABLE,
        "variables.firing = 'echo'\nschedules = [{ cron = '* * * * * *', path = '/tick' }]",
    );
    let keyed = cluster.call(0, "a", "/").post("print\nhello\n");
    let (key, first) = (0..)
        .map(|it| format!("k{it}"))
        .map(|key| (key.clone(), keyed.clone().key(&key).send()))
        .find(|(_, it)| it.status == 200)
        .unwrap();
    let trapped = cluster.call(0, "a", "/").post("trap").send();
    let invalid = cluster.call(0, "a", "/").header("torpor-timeout-ms", "x").send();
    let absent = cluster.call(0, "absent", "/").version(Version::HTTP_2).send();
    assert!(
        [invalid, absent]
            .iter()
            .all(|it| id(it).len() == 16 && it.header("torpor-revision").is_none())
    );
    assert_eq!(record(&cluster, "a", id(&trapped))["code"], "guest_trapped");
    wait_until("both calls' lines", || {
        let log = cluster.cli(&["logs", "a"]).ok();
        log.contains(&format!("{} stdout: hello", id(&first))) && log.contains(id(&trapped))
    });
    wait_until("a firing's record", || {
        records(&cluster, "a", "")
            .iter()
            .any(|it| it["origin"] == "schedule" && it["path"] == "/tick")
    });

    cluster.deploy("a", HELLO, "");
    let replay = keyed.key(&key).send();
    assert!(replay.replayed());
    assert_eq!(
        (id(&replay), replay.header("torpor-revision")),
        (id(&first), Some(&*digest(CAPABLE)))
    );
    let both = records(&cluster, "a", &format!("id={}&status=200", id(&first)));
    assert_eq!(json!([both.len(), both[0]["replayed"]]), json!([2, true]));
}

#[test]
fn a_stream_is_recorded_as_it_ends_and_a_call_whose_client_leaves_too() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, "limits.timeout = '10m'");
    drop(wait_for("a call to start", || cluster.hold_cell(0, None)));
    let left = wait_for("its record", || records(&cluster, "probe", "status=499").pop());
    assert_eq!(left["outcome"], Value::Null);

    cluster.deploy("flow", "guests/flow.wasm", "streaming = true");
    for (path, status) in
        [("/events/3/200", 200), ("/broken/3/200", 502), ("/events/9999/200", 499)]
    {
        let mut flow = Flow::admitted(&cluster.call(0, "flow", path), Flow::finish);
        let query = format!("id={}", flow.header("torpor-call-id"));
        assert_eq!(flow.header("torpor-revision"), digest("guests/flow.wasm"));
        if status != 499 {
            flow.read_to_end();
        }
        drop(flow);
        let record = wait_for("its record", || records(&cluster, "flow", &query).pop());
        assert_eq!([&record["status"], &record["generation"]], [status, 1]);
        assert!(status == 499 || ms(&record, "/total_us") >= 600, "{record}");
    }
    assert_verdict(cluster.cli(&["stats", "--max-failed=50"]), 5, "given up or lost");
    cluster
        .cli(&[
            "stats",
            "--max-failed=50",
            "--since=1s",
            "--min-calls=0",
            "--status=499",
            "--allow-hang-ups",
        ])
        .ok();
}

#[test]
fn a_bad_query_is_told_its_fault_and_records_need_the_scope_of_logs() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    let path = |rest: &str| format!("/v1/tenants/default/services/hello/{rest}");
    let huge = format!("seconds={}", u128::MAX);
    for query in [
        "x=1",
        "seconds=0",
        "until_unix_ms=",
        "after=1",
        "status=5x",
        "status=xx",
        "status=0xx",
        "canary=1",
        "revision=a",
        "generation=-1",
        "id=1",
        "limit=0",
        "min_ms=",
    ] {
        for list in ["requests", "stats"] {
            cluster
                .control(0, &path(&format!("{list}?{query}")))
                .send()
                .problem(400, "invalid_request");
        }
    }
    for query in ["seconds=3601", &huge, "since_unix_ms=0"] {
        let read = |list| cluster.control(0, &path(&format!("{list}?{query}"))).send();
        read("stats").problem(400, "invalid_request");
        read("requests").json(200);
    }
    assert!(
        records(&cluster, "hello", &format!("min_ms={0}&limit={0}&since_unix_ms={0}", u64::MAX))
            .is_empty()
    );
    cluster.cli(&["requests", "hello", "--id", "0123456789abcdef"]).fails(1, "no record");
    cluster.cli(&["requests", "hello", "--status", "bad"]).fails(2, "such as 5xx");
    cluster.cli(&["stats", "hello", "--max-failed", "NaN"]).fails(2, "0 to 100");
    cluster.cli(&["stats", "helo"]).fails(1, "service_not_found");

    let made = cluster
        .control(0, "/v1/tenants/default/tokens")
        .post(r#"{"scopes": ["read"]}"#)
        .send()
        .json(201);
    let stranger = cluster.cli(&["tenant", "token", "other"]).ok();
    for (token, statuses) in
        [(made["token"].as_str().unwrap(), [200, 403]), (stranger.trim(), [403, 403])]
    {
        let status = |list| cluster.anonymous(0, &path(list)).token(token).send().status;
        assert_eq!(["stats", "requests"].map(status), statuses);
    }
}

#[test]
fn a_names_next_owner_sees_no_call_of_the_last_even_from_a_node_that_was_frozen() {
    let cluster = Cluster::start(3);
    cluster.cli(&["tenant", "create", "default"]).ok();
    cluster.deploy("shop", PROBE, "");
    cluster.nodes().for_each(|node| _ = cluster.call(node, "shop", "/status/500").send());
    process::signal(cluster.pid(2), Signal::STOP);
    let tenant = cluster.control(0, "/v1/tenants/default");
    tenant.clone().method("DELETE").send();
    wait_until("the name to be free", || {
        cluster.call(0, "shop", "/private").send();
        tenant.send().status == 404
    });
    process::signal(cluster.pid(2), Signal::CONT);
    cluster.wait_ready(2);
    cluster.deploy("shop", HELLO, "");
    assert_eq!(
        (&read(&cluster, "shop/stats")["calls"], records(&cluster, "shop", "")),
        (&json!(0), vec![])
    );

    let own = cluster.call(2, "shop", "/own").send();
    let shown = records(&cluster, "shop", "");
    assert!(shown[0]["id"] == id(&own) && shown.iter().all(|it| it["path"] == "/own"), "{shown:?}");
    wait_until("its own calls to show in its activity", || {
        let activity = cluster.control(1, "/v1/tenants/default/activity").send().json(200);
        let calls: u64 =
            activity["points"].as_array().unwrap().iter().flat_map(|it| it["calls"].as_u64()).sum();
        assert!(calls <= shown.len() as u64, "{activity}");
        calls == shown.len() as u64
    });
}

#[test]
fn a_canary_gets_no_verdict_while_calls_that_were_given_up_may_be_its_own() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, "limits.timeout = '10m'");
    cluster.change(&["deploy", "--canary", "99"]);
    (0..50).for_each(|_| _ = cluster.call(0, "probe", "/status/200").send());
    let judge = |limit: &str| cluster.cli(&["stats", "--canary", limit]);
    judge("--max-p99=10m").ok();
    for _ in 0..10 {
        drop(wait_for("a call to start", || cluster.hold_cell(0, None)));
        cluster.wait_busy(0, 0);
    }
    wait_until("their records", || records(&cluster, "probe", "status=499").len() >= 10);
    for limit in ["--max-failed=10", "--max-p99=10m"] {
        assert_verdict(judge(limit), 5, "given up or lost");
        assert_verdict(cluster.cli(&["stats", limit]), 5, "given up or lost");
    }
    judge("--max-failed=90").ok();
}

#[test]
fn calls_that_no_route_takes_are_counted_for_their_side_and_prove_no_canary() {
    let cluster = Cluster::start(1);
    cluster.deploy("shop", HELLO, "");
    let routes = json!([{"prefix": "/api", "component": digest(HELLO)}]);
    for body in [json!({"routes": routes}), json!({"routes": routes, "canary": 99})] {
        let path = "/v1/tenants/default/services/shop/generations";
        cluster.control(0, path).post(body.to_string()).send().json(201);
    }
    for number in 0..20 {
        let ask = cluster.call(0, "shop", "/orders");
        let answer = if number % 2 == 0 { ask.key(&number.to_string()) } else { ask }.send();
        answer.problem(404, "service_not_found");
        assert_eq!(record(&cluster, "shop", id(&answer))["generation"], 3);
    }
    assert_eq!(read(&cluster, "shop/stats?status=404")["calls"], 20);
    assert_ne!(read(&cluster, "shop/stats?canary=true")["calls"], 0);
    assert_verdict(cluster.cli(&["stats", "--canary", "--min-calls=1"]), 5, "there were 0 calls");
}

#[test]
fn all_calls_of_a_generation_count_though_it_is_dated_after_them() {
    let cluster = Cluster::start(1);
    cluster.deploy("shop", PROBE, "");
    cluster.call(0, "shop", "/status/500").send();
    let service = cluster.control(0, "/v1/tenants/default/services/shop").send().json(200);
    let stats = |off_ms: i64| {
        let made = service["created_unix_ms"].as_i64().unwrap() + off_ms;
        let it = read(&cluster, &format!("shop/stats?status=500&generation=1&made_unix_ms={made}"));
        json!([it["calls"], it["partial"]])
    };
    assert_eq!([30_000, -4_000_000].map(stats), [json!([1, false]), json!([1, true])]);
}
