//! Tokens, and what keeps tenants apart.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use serde_json::json;
use torpor_model::Digest;

use crate::harness::{Ask, Cluster, HELLO, Link, Network, admitted, repo, run, wait_until};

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

/// A request whose token was accepted, and whose body is yet to be sent.
struct Opened(BufReader<TcpStream>, Vec<u8>);

impl Opened {
    fn new(cluster: &Cluster, token: &str, line: &str, body: impl Into<Vec<u8>>) -> Opened {
        let stream = TcpStream::connect(&cluster.file.nodes[0].control).unwrap();
        let mut opened = Opened(BufReader::new(stream), body.into());
        let head = format!(
            "{line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\
             Expect: 100-continue\r\nContent-Length: {}\r\n\r\n",
            opened.1.len()
        );
        opened.0.get_mut().write_all(head.as_bytes()).unwrap();
        assert_eq!(opened.status(), 100);
        opened
    }

    fn status(&mut self) -> u16 {
        let mut lines = (&mut self.0).lines().map(Result::unwrap);
        lines.find_map(|line| line.strip_prefix("HTTP/1.1 ")?[..3].parse().ok()).unwrap()
    }

    fn send_body(&mut self) {
        self.0.get_mut().write_all(&self.1).unwrap();
    }

    fn finish(mut self) -> u16 {
        self.send_body();
        self.status()
    }
}

#[test]
fn a_request_that_was_opened_with_a_token_ends_with_that_token() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("kept");
    let made = cluster.cli(&["tenant", "token", "default", "--json"]).json();
    let (token, hello) = (made["token"].as_str().unwrap(), "/v1/tenants/default/services/hello");
    let component = std::fs::read(repo(HELLO)).unwrap();
    let digest = Digest::of(&component);
    let deploy = json!({"component": digest}).to_string();
    let requests = [
        (format!("POST {hello}/generations"), deploy.into_bytes()),
        (format!("PUT {hello}/secrets/greeting"), b"planted".into()),
        (format!("PUT {hello}-2/components/{digest}"), component),
    ];
    let opened = requests.map(|(line, body)| Opened::new(&cluster, token, &line, body));
    cluster.cli(&["tenant", "revoke", "default", made["id"].as_str().unwrap()]).ok();
    assert_eq!(opened.map(Opened::finish), [401; 3]);
    cluster.assert_hello(0..1, 1, "kept");

    let lines =
        ["POST /v1/tenants/default/tokens", "PUT /v1/tenants/a", "POST /v1/cluster/recover"];
    let opened = lines.map(|line| Opened::new(&cluster, &cluster.file.token, line, "{}"));
    cluster.cli(&["cluster", "rotate", "token"]).ok();
    assert_eq!(opened.map(Opened::finish), [401; 3]);
    assert_eq!(cluster.cli(&["tenant", "tokens", "default", "--json"]).json(), json!([]));
}

#[test]
fn a_change_that_waits_for_a_leader_ends_with_its_token() {
    let mut cluster = Cluster::start(2);
    let network = Network::between(&mut cluster);
    network.set(&[], Link::Cut);
    wait_until("the leaders to step down", || {
        let mut nodes =
            cluster.nodes().map(|node| cluster.control(node, "/v1/node").send().json(200));
        nodes.all(|it| it["replicas"].as_array().unwrap().iter().all(|it| it["leads"] == false))
    });
    let line = "POST /v1/tenants/default/tokens";
    let mut waiting = Opened::new(&cluster, &cluster.file.token, line, "{}");
    waiting.send_body();
    cluster.cli(&["cluster", "rotate", "token"]).ok();
    network.set(&[], Link::WHOLE);
    assert_ne!(waiting.status(), 201);
    cluster.nodes().for_each(|node| cluster.wait_ready(node));
    assert_eq!(cluster.cli(&["tenant", "tokens", "default", "--json"]).json(), json!([]));
}
