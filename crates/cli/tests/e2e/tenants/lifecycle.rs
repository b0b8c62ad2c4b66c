//! Suspending, resuming and deleting a tenant, as its clients see it through HAProxy.

use serde_json::json;

use super::{balanced, column};
use crate::harness::{Cluster, HELLO, Haproxy, repo, run, wait_until};
use crate::key_value::{CAPABLE, STORES, guest};

const TENANT: &str = "/v1/tenants/default";

#[test]
#[ignore = "needs haproxy"]
fn a_suspension_holds_on_every_node_also_one_that_missed_it() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("hi");
    cluster.cli(&["deploy", &repo(HELLO), "--name", "hello", "--tenant", "other"]).ok();
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    cluster.assert_hello(cluster.nodes(), 1, "hi");

    cluster.kill(2);
    cluster.cli(&["tenant", "suspend", "default"]).ok();
    balanced(&haproxy, "hello.default", "").problem(403, "tenant_suspended");
    assert_eq!(balanced(&haproxy, "hello.other", "").status, 200);
    cluster.restart(2);
    cluster.wait_ready(2);
    for node in cluster.nodes() {
        let call = cluster.call(node, "hello", "/");
        let answers = [call.send(), call.key("k").send()];
        assert_eq!(
            answers.each_ref().map(|it| (it.status, it.outcome())),
            [(403, "refusal"), (403, "undecided")]
        );
    }
    cluster.cli(&["deploy"]).fails(1, "default is suspended");
    assert_eq!(cluster.cli(&["tenant", "show", "--json"]).json()["state"], "suspended");

    let token = cluster.cli(&["tenant", "token"]).ok();
    let resume = cluster.anonymous(0, &format!("{TENANT}/resume")).post("");
    resume.token(token.trim()).send().problem(403, "forbidden");
    cluster
        .control(0, &format!("{TENANT}/resume"))
        .post(r#"{"a": 1}"#)
        .send()
        .problem(400, "invalid_request");
    cluster.cli(&["tenant", "suspend", "nobody"]).fails(1, "no tenant nobody");
    cluster.cli(&["tenant", "delete"]).fails(2, "<NAME>");

    cluster.cli(&["tenant", "resume", "default"]).ok();
    cluster.assert_hello(cluster.nodes(), 1, "hi");
    assert_eq!(cluster.call(0, "hello", "/").key("k").send().outcome(), "success");
    let trail = cluster.cli(&["tenant", "audit", "--limit", "3", "--json"]).json();
    assert_eq!(column(&trail, "action"), json!(["resume_tenant", "add_token", "suspend_tenant"]));
}

#[test]
#[ignore = "needs haproxy"]
fn a_deletion_outlasts_every_node_and_hands_nothing_over() {
    let mut cluster = Cluster::start(3);
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    cluster.cli(&["tenant", "create", "--services", "1"]).ok();
    let token = cluster.cli(&["tenant", "token"]).ok();
    cluster.manifest(
        "app",
        CAPABLE,
        &format!("{STORES}\nschedules = [{{cron = '* * * * * *', path = '/'}}]"),
    );
    run(cluster.command(&["deploy", "--secret", "KEY"]).env("KEY", "hidden")).ok();
    let component = cluster.control(0, "S/app").send().json(200)["component"].clone();
    guest(&cluster, 0, "app", "kv default set k\nold");
    cluster.call(0, "app", "/").key("k").post("env KEY").send().text();

    assert_eq!(cluster.control(0, TENANT).method("DELETE").send().json(202)["state"], "deleting");
    cluster.anonymous(1, TENANT).token(token.trim()).send().problem(401, "unauthorized");
    assert_eq!(balanced(&haproxy, "app.default", "env KEY").outcome(), "refusal");
    cluster.power_cut();
    wait_until("the name is free", || cluster.control(0, TENANT).send().status == 404);
    assert_eq!(cluster.cli(&["tenant", "list", "--json"]).json(), json!([]));
    for path in ["generations", "calls/k", &format!("components/{}", component.as_str().unwrap())] {
        assert!(cluster.control(0, &format!("S/app/{path}")).send().status >= 404, "{path}");
    }

    cluster.cli(&["tenant", "create"]).ok();
    cluster.anonymous(1, TENANT).token(token.trim()).send().problem(401, "unauthorized");
    let status = cluster.control(0, TENANT).send().json(200);
    assert_eq!(
        json!([status["quotas"], status["holdings"]["storage_bytes"], status["usage"]["calls"]]),
        json!([{}, 0, 0])
    );
    assert_eq!(
        column(&cluster.cli(&["tenant", "audit", "--json"]).json(), "action"),
        json!(["create_tenant"])
    );
    assert_eq!(cluster.deploy("app", CAPABLE, STORES), 2);
    assert_eq!(balanced(&haproxy, "app.default", "kv default get k").text(), "absent");
    let again = cluster.call(0, "app", "/").key("k").post("config KEY").send();
    assert_eq!((again.text(), again.replayed()), ("None", false));

    cluster.nodes().for_each(|node| _ = guest(&cluster, node, "app", "print\nprivate\n"));
    wait_until("its lines are there", || cluster.cli(&["logs", "app"]).ok().contains("private"));
    cluster.cli(&["tenant", "delete", "default"]).ok();
    cluster.deploy("app", CAPABLE, STORES);
    assert_eq!(cluster.control(0, "S/app/logs").send().json(200)["items"], json!([]));
}
