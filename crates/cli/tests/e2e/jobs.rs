//! Jobs: who may send one, what becomes of it, and that none is lost with a node.

mod verdicts;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::{
    Ask, Cluster, LONG_SLEEP, OPEN_LOOPBACK, Origin, PROBE, repo, run, wait_for, wait_until,
};

const CAPABLE: &str = "guests/capable.wasm";
const PUBLIC: &str = "[jobs]\npublic = true\nbackoff = '10ms'\n";
const STORE: &str = "capabilities.key_value_stores = ['default']\n";

fn as_job(call: Ask) -> Ask {
    call.header("prefer", "respond-async")
}

#[track_caller]
fn accepted(ask: &Ask) -> String {
    let answer = ask.send();
    let id = answer.json(202)["id"].as_str().unwrap().to_owned();
    assert_eq!(answer.header("torpor-job"), Some(&*id));
    id
}

fn job(cluster: &Cluster, service: &str, id: &str) -> Value {
    cluster.control(0, &format!("S/{service}/jobs/{id}")).send().json(200)
}

#[track_caller]
fn wait_state(cluster: &Cluster, service: &str, id: &str, state: &str) -> Value {
    wait_for(state, || Some(job(cluster, service, id)).filter(|it| it["state"] == state))
}

fn backlog(cluster: &Cluster, node: usize, service: &str) -> Value {
    cluster.control(node, &format!("S/{service}/jobs?limit=1")).send().json(200)["backlog"].take()
}

fn metric(cluster: &Cluster, name: &str) -> f64 {
    let text = cluster.control(0, "/metrics").send().body;
    let mut lines = str::from_utf8(&text).unwrap().lines();
    lines.find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok()).unwrap()
}

#[test]
fn a_delayed_job_outlasts_a_power_cut_with_its_headers_sealed() {
    let (mut cluster, origin) = (Cluster::start_with(1, &OPEN_LOOPBACK), Origin::start("http"));
    let grant = format!("capabilities.allowed_outbound_hosts = [{:?}]\n", origin.url);
    cluster.deploy("capable", CAPABLE, &(grant + PUBLIC));
    let command = format!("fetch {}/\nsecret body", origin.url);
    let call = as_job(cluster.call(0, "capable", "/a?b")).post(command.clone());
    let (sent, call) = (Instant::now(), call.header("authorization", "hunter2hunter2"));
    let id = accepted(&call.header("torpor-delay-ms", "3000"));
    let waiting = job(&cluster, "capable", &id);
    assert_eq!(waiting["request"], json!({"path": "/a?b", "body": command}));
    let has_credentials =
        |file: &_| fs::read(file).is_ok_and(|it| it.windows(14).any(|it| it == b"hunter2hunter2"));
    assert!(!crate::harness::files_under(cluster.data(0)).iter().any(has_credentials));

    cluster.power_cut();
    wait_until("its request", || !origin.requests().is_empty());
    assert!(sent.elapsed() >= Duration::from_secs(3));
    let done = wait_state(&cluster, "capable", &id, "done");
    assert_eq!((&done["last"]["status"], &done["request"]), (&json!(200), &Value::Null));
}

#[test]
fn failures_are_retried_with_growing_pauses_and_a_dead_job_waits_for_its_owner() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, "[jobs]\nattempts = 4\nbackoff = '100ms'");
    let send = |path| cluster.cli(&["job", "send", "probe", path]).ok().trim().to_owned();
    let [failing, trapping, rejected] = ["/status/503", "/trap", "/status/404"].map(send);
    let dead = wait_state(&cluster, "probe", &failing, "dead");
    assert_eq!((&dead["attempts"], &dead["last"]["status"]), (&json!(4), &json!(503)));
    let took_ms =
        dead["ended_unix_ms"].as_u64().unwrap() - dead["created_unix_ms"].as_u64().unwrap();
    assert!(took_ms >= 100 + 200 + 400, "{dead}");
    assert_eq!(wait_state(&cluster, "probe", &trapping, "dead")["last"]["code"], "guest_trapped");
    assert_eq!(wait_state(&cluster, "probe", &rejected, "dead")["attempts"], 1);
    let listed = cluster.cli(&["job", "list", "--state", "dead"]).ok();
    assert!(listed.contains("0 running, 3 dead") && listed.contains("guest_trapped"), "{listed}");
    assert!(cluster.cli(&["job", "show", &failing]).ok().contains("attempts  4 of 4"));

    cluster.cli(&["job", "cancel", &rejected]).ok();
    cluster.cli(&["job", "retry", "probe", &rejected]).fails(4, "only a dead one");
    // The present generation runs them, and this one answers every path.
    cluster.deploy("probe", crate::harness::HELLO, "[jobs]");
    assert_eq!(cluster.cli(&["job", "retry", "--all-dead"]).ok().trim(), "retried 2 jobs");
    let done = wait_state(&cluster, "probe", &trapping, "done");
    assert_eq!((&done["attempts"], &done["last"]["generation"]), (&json!(5), &json!(2)));
    assert_eq!(job(&cluster, "probe", &rejected)["state"], "cancelled");
}

#[test]
fn a_key_makes_one_job_through_every_node_and_both_doors() {
    let cluster = Cluster::start(3);
    cluster.deploy("capable", CAPABLE, &format!("credential_headers = []\n{STORE}{PUBLIC}"));
    let count = "kv default increment n 1";
    let call = |node, body: &str| {
        as_job(cluster.call(node, "capable", "/")).key("k").post(body.to_owned())
    };
    let id = accepted(&call(0, count));
    wait_state(&cluster, "capable", &id, "done");
    for node in cluster.nodes() {
        let again = call(node, count).send();
        assert!(again.replayed() && again.json(202)["id"] == id, "{again:?}");
    }
    call(1, "another").send().problem(422, "key_reused");
    let by_owner = ["job", "send", "capable", "/", "--key", "k", "-d", count, "--json"];
    assert_eq!(cluster.cli(&by_owner).json(), json!({"id": id, "replayed": true}));
    assert_eq!(cluster.call(2, "capable", "/").post("kv default increment n 0").send().text(), "1");
}

#[test]
fn what_cannot_be_a_job_is_refused_with_its_cause() {
    let cluster = Cluster::start(1);
    let call = || as_job(cluster.call(0, "probe", "/status/201"));
    let later = || call().header("torpor-delay-ms", "600000");
    cluster.deploy("probe", PROBE, "");
    assert_eq!(call().send().status, 201);
    assert!(later().send().problem(400, "invalid_request").contains("needs a table [jobs]"));
    cluster.cli(&["job", "send"]).fails(1, "needs a table [jobs]");

    cluster.deploy("probe", PROBE, "[jobs]");
    assert!(call().send().problem(403, "forbidden").contains("public = true"));
    call().header("torpor-caller", "probe").send().problem(403, "forbidden");
    let forged = cluster.call(0, "probe", "/echo").header("torpor-job", "0");
    assert!(!forged.header("torpor-attempt", "7").send().text().contains("torpor-"));
    cluster.anonymous(0, "S/probe/jobs").post("{}").send().problem(401, "unauthorized");

    cluster.deploy("probe", PROBE, &format!("{PUBLIC}backlog = 2"));
    for (delay, cause) in [("2592000001", "30 days"), ("1s", "a whole number")] {
        let answer = call().header("torpor-delay-ms", delay).send();
        assert!(answer.problem(400, "invalid_request").contains(cause), "{answer:?}");
    }
    let plain = cluster.call(0, "probe", "/").header("torpor-delay-ms", "1").send();
    assert!(plain.problem(400, "invalid_request").contains("respond-async"));
    later().post(vec![0; (256 << 10) + 1]).send().problem(413, "body_too_large");
    let largest = accepted(&later().post(vec![255; 256 << 10]));
    accepted(&call().header("torpor-delay-ms", "2592000000"));
    assert!(later().once().unwrap().problem(429, "quota_exceeded").contains("backlog"));
    assert!(job(&cluster, "probe", &largest)["request"]["body_base64"].is_string());
    cluster.control(0, &format!("S/probe/jobs/{largest}")).method("DELETE").send().json(200);
    accepted(&later());

    cluster
        .control(0, &format!("S/probe/jobs/{}", "0".repeat(32)))
        .send()
        .problem(404, "not_found");
    cluster.control(0, "S/probe/jobs?state=lost").send().problem(400, "invalid_request");
    // They are data, so they outlast a delete and go with a purge.
    cluster.change(&["delete", "probe"]);
    cluster.cli(&["deploy"]).fails(4, "its jobs");
    cluster.change(&["rollback", "probe", "--to", "3"]);
    assert_eq!(backlog(&cluster, 0, "probe")["waiting"], 2);
    cluster.change(&["delete", "probe", "--purge"]);
    cluster.change(&["deploy"]);
    assert_eq!(backlog(&cluster, 0, "probe")["waiting"], 0);
}

#[test]
fn a_guest_sends_jobs_to_itself_and_to_the_services_that_it_may_call() {
    let cluster = Cluster::start(1);
    let manifest = format!("{STORE}capabilities.allowed_services = ['granted']\n[jobs]");
    for (service, guest) in
        [("granted", CAPABLE), ("p2", CAPABLE), ("p3", "guests/capable_p3.wasm")]
    {
        cluster.deploy(service, guest, &manifest);
    }
    let order = |service, command: &str| {
        let answer =
            || cluster.call(0, service, "/").post(command.to_owned()).send().text().to_owned();
        wait_for("the inner call to be admitted", || {
            Some(answer()).filter(|it| !it.contains("retry-after"))
        })
    };
    for sender in ["p2", "p3"] {
        let send = |to: &str| {
            order(sender, &format!("fetch http://{to}\nkv default increment {sender} 1"))
        };
        for (to, service) in [
            ("self.jobs.torpor.internal/ torpor-delay-ms=50", sender),
            ("granted.torpor.internal/ prefer=respond-async torpor-delay-ms=0", "granted"),
        ] {
            let answer = send(to);
            let id = answer.lines().find_map(|it| it.strip_prefix("torpor-job: ")).expect(&answer);
            assert!(answer.starts_with("202\n"), "{answer}");
            wait_state(&cluster, service, id, "done");
            assert_eq!(order(service, &format!("kv default increment {sender} 0")), "1");
        }
        // As a gateway would, which passes its client's headers on.
        let passed_on = send("granted.torpor.internal/ prefer=respond-async");
        assert!(passed_on.starts_with("403\n") && passed_on.contains("Torpor-Delay-Ms"));
        let other = if sender == "p2" { "p3" } else { "p2" };
        let denied =
            send(&format!("{other}.torpor.internal/ prefer=respond-async torpor-delay-ms=0"));
        assert_eq!(denied, "error: ErrorCode::HttpRequestDenied");
    }
}

#[test]
fn no_more_run_than_the_concurrency_and_the_rest_show_as_a_backlog() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, &format!("limits.timeout = '15m'\n{PUBLIC}concurrency = 2"));
    let ids = [(); 5].map(|()| accepted(&as_job(cluster.call(0, "probe", LONG_SLEEP))));
    cluster.wait_busy(0, 2);
    wait_until("their age", || metric(&cluster, "torpor_jobs_oldest_due_seconds") >= 0.5);
    assert_eq!(metric(&cluster, "torpor_jobs_due"), 3.0);
    let backlog = backlog(&cluster, 0, "probe");
    assert_eq!([&backlog["waiting"], &backlog["due"], &backlog["running"]], [3, 3, 2]);
    assert_eq!(backlog["oldest_due_unix_ms"], job(&cluster, "probe", &ids[2])["due_unix_ms"]);
    assert_eq!(cluster.busy_cells(0), 2);
    cluster.cli(&["job", "cancel", &ids[0]]).fails(4, "the job is running");
    let pages = cluster.cli(&["job", "list", "--limit", "4", "--json"]).json();
    let rest = format!("S/probe/jobs?after={}", pages["next"].as_str().unwrap());
    assert_eq!(cluster.control(0, &rest).send().json(200)["items"].as_array().unwrap().len(), 1);
}

#[test]
fn every_accepted_job_runs_although_each_node_is_killed_in_turn() {
    let mut cluster = Cluster::start(3);
    cluster.deploy("capable", CAPABLE, &format!("{STORE}{PUBLIC}"));
    let mut keys = BTreeSet::new();
    for victim in cluster.nodes() {
        let entry = (victim + 1) % 3;
        let mut send = |cluster: &Cluster, count| {
            for _ in 0..count {
                let key = format!("k{}", keys.len());
                let call = as_job(cluster.call(entry, "capable", "/")).key(&key);
                let call = call.post(format!("after 300\nkv default set {key}\nran"));
                wait_until("a 202", || call.once().is_ok_and(|it| it.status == 202));
                keys.insert(key);
            }
        };
        send(&cluster, 20);
        cluster.kill(victim);
        send(&cluster, 5);
        cluster.restart(victim);
        cluster.wait_ready(victim);
    }
    let drained =
        json!({"waiting": 0, "due": 0, "running": 0, "dead": 0, "oldest_due_unix_ms": null});
    wait_until("an empty backlog", || backlog(&cluster, 0, "capable") == drained);
    let written = cluster.cli(&["kv", "list", "capable"]).ok();
    assert_eq!(BTreeSet::from_iter(written.lines().map(String::from)), keys);
}

#[test]
fn a_tick_that_fails_becomes_a_job_if_its_schedule_has_attempts() {
    let cluster = Cluster::start(1);
    let schedule = |path, attempts| {
        format!("[[schedules]]\ncron = '* * * * * *'\npath = '{path}'\nattempts = {attempts}\n")
    };
    let schedules = schedule("/status/500", 3)
        + &schedule("/status/502", 1)
        + &schedule("/status/400", 3)
        + &schedule("/echo", 3);
    cluster.manifest("probe", PROBE, &schedules);
    assert!(cluster.cli(&["check"]).stderr.contains("needs a table [jobs]"));
    cluster.deploy("probe", PROBE, &(schedules + PUBLIC));
    assert!(cluster.cli(&["status"]).ok().contains("grace 1m, attempts 3"));
    wait_until("two dead jobs", || backlog(&cluster, 0, "probe")["dead"].as_u64() >= Some(2));
    for job in cluster.control(0, "S/probe/jobs").send().json(200)["items"].as_array().unwrap() {
        assert_eq!((&job["path"], &job["attempts_max"]), (&json!("/status/500"), &json!(3)));
        assert!(job["state"] != "dead" || job["attempts"] == 3, "{job}");
    }
}

const CONSUMER: &str = r#"
import { queue, send, sendBatch } from "torpor:jobs";
import { open } from "torpor:key-value";
export default {
  async fetch() {
    const ids = await sendBatch(["ack", "retry", "throw", "never"].map((does) => ({ body: { does } })));
    ids.push(await queue("a b").send(new Uint8Array([1, 2]), { delaySeconds: 0.1 }));
    ids.push(await send("\uFEFFonce", { key: "k", contentType: "text" }), await send("\uFEFFonce", { key: "k", contentType: "text" }));
    const refused = await send("x".repeat(300000)).catch((error) => `${error.code} ${error.executed}`);
    return Response.json({ ids, refused });
  },
  async queue({ queue, messages: [message], retryAll }) {
    const { id, body, attempts } = message;
    await open().set(id, `${queue} ${body.does ?? body.byteLength ?? body} ${attempts}`);
    if (body.does === "ack") message.ack(), retryAll();
    if (body.does === "never" || (body.does === "retry" && attempts < 2)) message.retry({ delaySeconds: 0 });
    if (body.does === "throw" && attempts < 2) throw new Error("not yet");
  },
};"#;

#[test]
fn javascript_sends_messages_and_its_queue_handler_acknowledges_or_retries_each() {
    let cluster = Cluster::start(1);
    let manifest = "name = 'js'\nsource = 'app.wasm'\nbuild.script = 'app.js'\n";
    fs::write(
        cluster.path("torpor.toml"),
        format!("{manifest}{STORE}[jobs]\nattempts = 3\nbackoff = '10ms'"),
    )
    .unwrap();
    fs::write(cluster.path("app.js"), CONSUMER).unwrap();
    cluster.cli(&["deploy", "--build"]).ok();
    // A client at a queue's path gets the ordinary handler.
    let sent = cluster.call(0, "js", "/.queues/default").send().json(200);
    assert_eq!((&sent["refused"], &sent["ids"][5]), (&json!("body_too_large no"), &sent["ids"][6]));
    let ends = [
        ("done", "default ack 1"),
        ("done", "default retry 2"),
        ("done", "default throw 2"),
        ("dead", "default never 3"),
        ("done", "a b 2 1"),
        ("done", "default \u{feff}once 1"),
    ];
    for (id, (state, seen)) in sent["ids"].as_array().unwrap().iter().zip(ends) {
        wait_state(&cluster, "js", id.as_str().unwrap(), state);
        assert_eq!(cluster.cli(&["kv", "get", "js", id.as_str().unwrap()]).ok().trim(), seen);
    }
}

const PYTHON: &str = r#"
from torpor import jobs, key_value

def app(environ, start_response):
    start_response("200 OK", [])
    if job := environ.get("HTTP_TORPOR_JOB"):
        key_value.open().set(job, environ["wsgi.input"].read())
        return []
    ids = [jobs.send("/work", {"a": 1}, delay=0.05, key="k") for _ in range(2)]
    try:
        jobs.send("/work", "another", key="k")
    except jobs.JobError as error:
        return [" ".join([*ids, error.code]).encode()]
"#;

#[test]
fn python_sends_a_job_and_is_told_why_another_is_refused() {
    let cluster = Cluster::start(1);
    let manifest = "name = 'py'\nsource = 'app.wasm'\nbuild.python = 'app:app'\n";
    fs::create_dir(cluster.path("py")).unwrap();
    fs::write(cluster.path("py/torpor.toml"), format!("{manifest}{STORE}[jobs]")).unwrap();
    fs::write(cluster.path("py/app.py"), PYTHON).unwrap();
    cluster.cli(&["deploy", "--build", "py"]).ok();
    let answer = cluster.call(0, "py", "/").send();
    let (id, rest) = answer.text().split_once(' ').unwrap();
    assert_eq!(rest, format!("{id} key_reused"));
    wait_state(&cluster, "py", id, "done");
    assert_eq!(cluster.cli(&["kv", "get", "py", id]).ok().trim(), r#"{"a": 1}"#);
}

#[test]
fn the_example_delivers_a_webhook_once_its_subscriber_is_back() {
    let (cluster, listener) =
        (Cluster::start_with(1, &OPEN_LOOPBACK), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    for file in ["app.js", "torpor.toml"] {
        let text = fs::read_to_string(repo(&format!("examples/webhooks/{file}"))).unwrap();
        fs::write(cluster.path(file), text.replace("https://example.com", &url)).unwrap();
    }
    cluster.cli(&["deploy", "--build"]).ok();
    fs::write(cluster.path("secret"), "sesame").unwrap();
    for name in ["publisher_token", "signing_key"] {
        let mut set = cluster.command(&["secret", "set", "webhooks", name]);
        run(set.stdin(File::open(cluster.path("secret")).unwrap())).ok();
    }
    let event = || cluster.call(0, "webhooks", "/events").post("{}").header("event-id", "e1");
    assert_eq!(event().send().status, 401);
    for _ in 0..2 {
        wait_until("a 202", || {
            event().header("authorization", "Bearer sesame").once().unwrap().status == 202
        });
    }
    for answer in ["", "HTTP/1.1 429 Busy\r\nretry-after: 0", "HTTP/1.1 200 OK"] {
        let (mut socket, mut head) = (BufReader::new(listener.accept().unwrap().0), String::new());
        while !head.ends_with("\r\n\r\n") {
            assert_ne!(socket.read_line(&mut head).unwrap(), 0);
        }
        socket.read_exact(&mut [0; 2]).unwrap();
        assert!(
            head.contains("webhook-id: e1") && head.contains("webhook-signature: v1,"),
            "{head}"
        );
        if !answer.is_empty() {
            write!(socket.get_mut(), "{answer}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n")
                .unwrap();
        }
    }
    let jobs = || cluster.control(0, "S/webhooks/jobs").send().json(200)["items"].take();
    let jobs = wait_for("its record", || Some(jobs()).filter(|it| it[0]["state"] == "done"));
    assert_eq!((jobs.as_array().unwrap().len(), &jobs[0]["attempts"]), (1, &json!(3)));
}
