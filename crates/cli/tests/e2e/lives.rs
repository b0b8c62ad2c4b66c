//! What a delete ends, and what outlasts it.

use serde_json::json;

use crate::harness::{Cluster, OPEN_LOOPBACK, wait_until};
use crate::key_value::{CAPABLE, guest};

const JOBS: &str = "capabilities.key_value_stores = ['default']\n[jobs]\n";

#[test]
fn a_hold_outlasts_a_delete_until_the_operator_lifts_it_or_purges_the_service() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    let token = cluster.cli(&["tenant", "token", "default", "--json"]).json()["token"].take();
    let own = |path: &str| {
        let ask = cluster.anonymous(0, &format!("/v1/tenants/default/services/hello{path}"));
        ask.token(token.as_str().unwrap())
    };
    let rollback = own("/generations").post(r#"{"rollback": true}"#);
    for end in [["hold", "hello", "--lift"], ["delete", "hello", "--purge"]] {
        cluster.cli(&["hold", "hello"]).ok();
        cluster.cli(&["delete", "hello"]).ok();
        for ask in [&rollback, &own("?purge=true").method("DELETE"), &own("/prune").post("{}")] {
            ask.send().problem(403, "tenant_suspended");
        }
        cluster.cli(&end).ok();
        cluster.call(0, "hello", "/").send().problem(404, "service_not_found");
        cluster.assert_hello(0..1, rollback.send().json(201)["generation"].as_u64().unwrap(), "hi");
    }
}

#[test]
fn a_prune_after_a_delete_and_a_lifted_hold_leaves_the_way_back_to_the_data() {
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, JOBS);
    guest(&cluster, 0, "app", "kv default set k\nkept");
    for step in [&["hold", "app"][..], &["delete", "app"], &["hold", "app", "--lift"]] {
        cluster.cli(step).ok();
    }
    cluster.cli(&["prune", "app"]).fails(4, "would erase its key-value data");
    cluster.cli(&["prune", "app", "--keep", "3"]).ok();
    cluster.cli(&["rollback", "app"]).ok();
    assert_eq!(guest(&cluster, 0, "app", "kv default get k"), "kept");
}

#[test]
fn a_jobs_key_outlasts_a_delete_a_prune_and_a_deploy() {
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, JOBS);
    let job = cluster.control(0, "S/app/jobs").key("k").post(json!({"body": "echo"}).to_string());
    let path = format!("S/app/jobs/{}", job.send().json(202)["id"].as_str().unwrap());
    wait_until("its end", || cluster.control(0, &path).send().json(200)["state"] == "done");
    cluster.cli(&["delete", "app"]).ok();
    cluster.cli(&["prune", "app", "--keep", "1"]).ok();
    cluster.deploy("app", CAPABLE, JOBS);
    assert_eq!(job.send().json(202)["replayed"], true);
}

#[test]
fn a_call_that_outlasts_a_purge_sends_no_job_and_no_message_into_the_next_service() {
    let cluster = Cluster::start_with(1, &OPEN_LOOPBACK);
    let gate = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", gate.local_addr().unwrap());
    let manifest =
        format!("websockets = true\ncapabilities.allowed_outbound_hosts = [{url:?}]\n{JOBS}");
    for target in ["self.jobs.torpor.internal/", "channels.self.torpor.internal/channels/a"] {
        cluster.deploy("app", CAPABLE, &manifest);
        let send = format!("fetch http://{target}");
        assert!(guest(&cluster, 0, "app", &send).starts_with("20"));
        let answer = std::thread::scope(|scope| {
            let call =
                scope.spawn(|| guest(&cluster, 0, "app", &format!("each\nfetch {url}\n{send}")));
            let (mut waiting, _) = gate.accept().unwrap();
            crate::late_orders::read_request(&waiting);
            cluster.cli(&["delete", "app", "--purge"]).ok();
            cluster.deploy("app", CAPABLE, &manifest);
            crate::harness::raw::send(&mut waiting, b"HTTP/1.1 204 \r\n\r\n");
            call.join().unwrap()
        });
        assert!(answer.contains("was deleted or restored while this call ran"), "{answer}");
    }
    assert_eq!(cluster.control(0, "S/app/jobs").send().json(200)["items"], json!([]));
}
