//! Control requests that come again after their command has ended, or that say more than is read.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;

use serde_json::json;

use crate::harness::process::{self, Signal};
use crate::harness::{Cluster, Ran, raw, run, wait_until};

pub fn read_request(client: &TcpStream) -> Vec<u8> {
    let (mut client, mut head) = (BufReader::new(client), String::new());
    while !head.ends_with("\r\n\r\n") {
        assert!(client.read_line(&mut head).unwrap() > 0);
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(0, |it| it.parse().unwrap())];
    client.read_exact(&mut body).unwrap();
    [head.into_bytes(), body].concat()
}

/// Runs a command through a proxy that loses its first `lost` answers. Returns its last request too.
fn proxied(cluster: &Cluster, arguments: &[&str], lost: usize) -> (Ran, Vec<u8>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (node, (requests, seen)) = (cluster.file.nodes[0].control.clone(), mpsc::sync_channel(64));
    std::thread::spawn(move || {
        for (count, client) in listener.incoming().enumerate() {
            let (mut client, mut node) = (client.unwrap(), raw::connect(&node));
            let request = read_request(&client);
            node.write_all(&request).unwrap();
            requests.send(request).unwrap();
            node.peek(&mut [0]).unwrap();
            if count >= lost {
                std::thread::spawn(move || std::io::copy(&mut node, &mut client));
            }
        }
    });
    let mut command = cluster.command(&[arguments, &["--server", &address]].concat());
    let ran = run(command.env("TORPOR_TOKEN", &cluster.file.token));
    (ran, seen.try_iter().last().unwrap())
}

/// Delivers a request once more, and returns the answer's body.
fn deliver(cluster: &Cluster, request: &[u8]) -> String {
    let mut node = raw::connect(&cluster.file.nodes[0].control);
    raw::send(&mut node, request);
    raw::body_of_http1(&mut node)
}

#[test]
fn a_request_that_comes_again_after_its_command_does_nothing() {
    let mut cluster = Cluster::start(1);
    cluster.deploy_hello("one");
    let (pruned, prune) = proxied(&cluster, &["prune", "hello", "--keep", "1", "--json"], 0);
    assert_eq!(pruned.json(), json!({"tenant": "default", "service": "hello", "keep": 1}));
    let (limited, quota) = proxied(&cluster, &["tenant", "quota", "--services", "1"], 0);
    limited.ok();
    let (trusted, trust) = proxied(&cluster, &["cluster", "trust-disks"], 0);
    assert!(!trusted.ok().contains("Silent"));

    cluster.deploy_hello("two");
    cluster.cli(&["tenant", "quota", "--services", "100"]).ok();
    cluster.power_cut();
    assert!(deliver(&cluster, &prune).contains("keep"));
    assert!(deliver(&cluster, &quota).contains("default"));
    assert_eq!(cluster.cli(&["history", "hello", "--json"]).json().as_array().unwrap().len(), 2);
    assert_eq!(cluster.cli(&["tenant", "show", "--json"]).json()["quotas"]["services"], 100);
    assert!(deliver(&cluster, &trust).contains(r#""silent":["n1"]"#), "it covers a later boot");
}

#[test]
fn one_request_for_a_token_makes_one_token() {
    let cluster = Cluster::start(1);
    let tokens = |tenant| cluster.cli(&["tenant", "tokens", tenant, "--json"]).json();
    let (made, request) = proxied(&cluster, &["tenant", "token", "once", "--json"], 1);
    let made = made.json();
    cluster
        .anonymous(0, "/v1/tenants/once")
        .token(made["token"].as_str().unwrap())
        .send()
        .json(200);
    assert_eq!(tokens("once").as_array().unwrap().len(), 1);
    cluster.cli(&["tenant", "revoke", "once", made["id"].as_str().unwrap()]).ok();
    assert!(deliver(&cluster, &request).contains("key_reused"));
    assert_eq!(tokens("once"), json!([]));

    proxied(&cluster, &["tenant", "token", "always"], usize::MAX).0.fails(5, "tenant tokens");
    assert_eq!(tokens("always").as_array().unwrap().len(), 1);

    let plain = cluster.control(0, "/v1/tenants/plain/tokens").key("k").post("");
    plain.send().json(201);
    plain.send().problem(422, "key_reused");
    assert_eq!(tokens("plain").as_array().unwrap().len(), 1);
}

#[test]
fn what_a_route_would_not_read_is_refused() {
    let cluster = Cluster::start(1);
    let last = ["one", "two", "three"].map(|greeting| cluster.deploy_hello(greeting))[2];
    let ask = |path| cluster.control(0, path);
    for request in [
        ask("S/hello/prune?keep=50").post(""),
        ask("S/hello/prune").header("if-match", "\"2\"").post(""),
        ask("S/hello/generations?canary=10").post(r#"{"rollback": true}"#),
        ask("S/hello").post(r#"{"purge": true}"#).method("DELETE"),
        ask("S/hello")
            .header("if-unmodified-since", "Sun, 06 Nov 1994 08:49:37 GMT")
            .method("DELETE"),
        ask("S/hello?generation=1"),
        ask("/v1/tenants/default").header("if-none-match", "*").method("PUT"),
        ask("/v1/tenants/default/tokens?label=ci").post(""),
        ask("/v1/cluster/members/n1/drain?dry_run=true").post(""),
        ask("/v1/cluster/trust-disks").post(r#"{"members": []}"#),
        ask("/v1/cluster/trust-disks").post(""),
    ] {
        request.send().problem(400, "invalid_request");
    }
    let history = ask("S/hello/generations").header("if-none-match", "\"1\"").send().json(200);
    assert_eq!(history["items"].as_array().unwrap().len(), 3);
    assert_eq!(history["items"][0]["generation"], last);
}

#[test]
fn an_order_that_lay_in_a_frozen_node_is_refused() {
    let cluster = Cluster::start(1);
    let (limited, quota) = proxied(&cluster, &["tenant", "quota", "--services", "1"], 0);
    limited.ok();
    cluster.cli(&["tenant", "quota", "--services", "100"]).ok();
    // As if its receipt had ended meanwhile.
    let quota =
        String::from_utf8(quota).unwrap().replace("idempotency-key: ", "idempotency-key: x");
    process::signal(cluster.pid(0), Signal::STOP);
    wait_until("the node to freeze", || process::is_stopped(cluster.pid(0)));
    let mut node = raw::connect(&cluster.file.nodes[0].control);
    raw::send(&mut node, quota.as_bytes());
    std::thread::sleep(std::time::Duration::from_secs(11));
    process::signal(cluster.pid(0), Signal::CONT);
    assert!(raw::body_of_http1(&mut node).contains("too late"));
    assert_eq!(cluster.cli(&["tenant", "show", "--json"]).json()["quotas"]["services"], 100);
}

#[test]
fn a_freeze_before_the_head_or_the_body_ends_the_changes_on_all_open_connections() {
    let cluster = Cluster::start(1);
    let (address, token) = (&cluster.file.nodes[0].control, &cluster.file.token);
    // Each begins with a read, whose answer shows that the node has got as far as `sent`.
    let open = |number: usize| {
        let mut client = raw::connect(address);
        let mut sent = format!(
            "PUT /v1/tenants/t{number} HTTP/1.1\r\nhost: n\r\nauthorization: Bearer {token}\r\n\
             content-length: 2\r\n\r\n{{}}"
        );
        let rest = sent.split_off(if number < 4 { sent.len() - 2 } else { 0 });
        raw::send(
            &mut client,
            format!("GET /healthz HTTP/1.1\r\nhost: n\r\n\r\n{sent}").as_bytes(),
        );
        raw::body_of_http1(&mut client);
        (client, rest)
    };
    let mut clients: Vec<_> = (0..200).map(open).collect();
    process::signal(cluster.pid(0), Signal::STOP);
    wait_until("the node to freeze", || process::is_stopped(cluster.pid(0)));
    clients.iter_mut().for_each(|(client, rest)| raw::send(client, rest.as_bytes()));
    std::thread::sleep(std::time::Duration::from_secs(11));
    process::signal(cluster.pid(0), Signal::CONT);
    for (number, (client, _)) in clients.iter_mut().enumerate() {
        let answer = raw::body_of_http1(client);
        assert!(answer.contains("too late"), "connection {number} got {answer}");
    }
    assert_eq!(cluster.control(0, "/v1/tenants").send().json(200)["items"], json!([]));

    let (mut slow, body) = open(0);
    std::thread::sleep(std::time::Duration::from_secs(11));
    raw::send(&mut slow, body.as_bytes());
    assert!(raw::body_of_http1(&mut slow).contains("t0"), "a client's own time does not count");
}

#[test]
fn an_order_that_comes_again_after_a_day_does_nothing() {
    let cluster = Cluster::start(1);
    let (limited, quota) = proxied(&cluster, &["tenant", "quota", "--services", "1"], 0);
    limited.ok();
    cluster.cli(&["tenant", "quota", "--services", "100"]).ok();
    // As if a day had passed, and its receipt had ended.
    let quota = String::from_utf8(quota).unwrap();
    let sent = quota.lines().find_map(|it| it.strip_prefix("torpor-sent: ")).unwrap();
    let earlier = |seconds: u64| (sent.parse::<u64>().unwrap() - seconds).to_string();
    let late = quota.replace(sent, &earlier(24 * 3600)).replace("key: ", "key: x");
    assert!(deliver(&cluster, late.as_bytes()).contains("may have been made already"));
    assert_eq!(cluster.cli(&["tenant", "show", "--json"]).json()["quotas"]["services"], 100);

    let put = cluster.control(0, "S/hello/stores/default/keys/k").method("PUT");
    put.clone().header("torpor-sent", &earlier(300)).once().unwrap().problem(503, "overloaded");
    put.header("torpor-sent", "today").send().problem(400, "invalid_request");
}

#[test]
fn a_repeated_request_does_not_turn_acme_on_again() {
    let cluster = Cluster::start(1);
    let acme = cluster.control(0, "/v1/cluster/acme");
    let on = acme
        .clone()
        .key("on")
        .post(crate::certificates::mock_directory().to_string())
        .method("PUT");
    assert!(on.send().json(200)["directory"].is_string());
    acme.clone().method("DELETE").send().json(200);
    on.send().json(200);
    assert!(acme.send().json(200)["directory"].is_null());
}
