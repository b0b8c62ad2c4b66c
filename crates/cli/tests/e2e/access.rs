//! Tokens, and what keeps tenants apart.

use serde_json::json;

use crate::harness::{Ask, Cluster, HELLO, admitted, repo, run};

#[test]
fn only_the_health_checks_need_no_token() {
    let cluster = Cluster::start(1);
    for path in ["/healthz", "/readyz"] {
        assert_eq!(cluster.anonymous(0, path).send().status, 200);
    }
    for path in ["/metrics", "/v1/node", "/v1/cluster", "/v1/tenants/default/services"] {
        cluster.anonymous(0, path).send().problem(401, "unauthorized");
        cluster.anonymous(0, path).token("wrong").send().problem(401, "unauthorized");
        assert_eq!(cluster.control(0, path).send().status, 200);
    }
    run(cluster.command(&["list"]).env("TORPOR_TOKEN", "wrong")).fails(1, "unauthorized");
    run(cluster.command(&["list"]).env("TORPOR_TOKEN", "")).fails(2, "set, but empty");
}

#[test]
fn a_tenants_token_is_good_for_that_tenant_alone() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("the default tenant's");
    assert_eq!(cluster.cli(&["tenant", "create", "acme", "--json"]).json()["created"], true);
    assert_eq!(cluster.cli(&["tenant", "create", "acme", "--json"]).json()["created"], false);
    let token = cluster.cli(&["tenant", "token", "acme"]).ok();
    cluster.power_cut();

    let acme = |arguments: &[&str]| {
        let mut command = cluster.command(arguments);
        command.env("TORPOR_SERVER", &cluster.file.nodes[2].control).current_dir("/");
        run(command.env("TORPOR_TENANT", "acme").env("TORPOR_TOKEN", &token))
    };
    assert_eq!(acme(&["list", "--json"]).json(), json!([]));
    assert_eq!(acme(&["deploy", &repo(HELLO), "--json"]).json()["generation"], 1);
    assert_eq!(admitted(|| acme(&["call", "hello"])).ok(), "Hello from Torpor!\n");
    let theirs = Ask::new(&cluster.file.nodes[0].calls, "hello.acme.localhost", "/");
    assert_eq!(theirs.send().text(), "Hello from Torpor!\n");

    for arguments in [
        &["status", "hello", "--tenant", "default"][..],
        &["delete", "hello", "--tenant", "default"],
        &["deploy", &repo(HELLO), "--tenant", "default"],
        &["tenant", "create", "other"],
        &["tenant", "token"],
        &["cluster", "status"],
    ] {
        acme(arguments).fails(1, "token");
    }
    cluster.assert_hello(0..3, 1, "the default tenant's");
}
