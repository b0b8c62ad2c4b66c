//! What the console is made of, and what it reads. `crates/server/console` tests it in a browser.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Cluster, repo, wait_for};

#[test]
fn every_file_is_served_with_no_token_under_a_strict_policy() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.anonymous(0, "/").send().header("location"), Some("console/"));
    for file in fs::read_dir(repo("crates/server/console/src")).unwrap().map(Result::unwrap) {
        let name = file.file_name().into_string().unwrap();
        let answer = cluster.anonymous(0, &format!("/console/{name}")).send();
        if name.ends_with(".d.ts") {
            answer.problem(401, "unauthorized");
            continue;
        }
        assert!(answer.body == fs::read(file.path()).unwrap(), "{name}");
        assert!(answer.header("content-security-policy").unwrap().contains("default-src 'none'"));
    }
}

#[test]
fn any_node_sums_up_all_calls_and_shows_a_tenant_only_its_own() {
    let cluster = Cluster::start(3);
    let token = cluster.cli(&["tenant", "token", "acme"]).ok();
    for node in 0..3 {
        cluster.call(node, "absent", "/").send().problem(404, "service_not_found");
    }
    let refused = |activity: &Value| -> u64 {
        let points = activity["points"].as_array().unwrap().iter();
        points.filter_map(|point| point["problems"]["service_not_found"].as_u64()).sum()
    };
    let all = wait_for("the calls of all nodes", || {
        Some(cluster.control(1, "/v1/activity").send().json(200)).filter(|it| refused(it) == 3)
    });
    assert_eq!(
        all["busiest"],
        json!([{"tenant": "default", "calls": 3, "problems": 3, "succeeded": 0}])
    );

    let as_acme = |path| cluster.anonymous(2, path).token(token.trim()).send();
    let own = as_acme("/v1/tenants/acme/activity").json(200);
    assert_eq!((refused(&own), &own["nodes"], &own["busiest"]), (0, &json!([]), &json!([])));
    for path in ["/v1/activity", "/v1/tenants/default/activity"] {
        as_acme(path).problem(403, "forbidden");
    }
    let huge = format!("step_seconds={0}&points={0}", u64::MAX);
    for query in ["points=0", "points=121", "step_seconds=7", "step_seconds=65", "x=1", &huge] {
        cluster.control(0, &format!("/v1/activity?{query}")).send().problem(400, "invalid_request");
    }
}
