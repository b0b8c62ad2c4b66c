//! Replacing the certificates and the operator's token of a cluster that serves.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use torpor_server::{Holder, Rotated, Rotation, Step};

use crate::harness::{Cluster, Link, Network, Ran, files_under, run, wait_for, wait_until};
use crate::members;

fn list_over_tls(cluster: &Cluster, node: usize, authority: &str) -> Ran {
    let server = format!("https://{}", cluster.file.nodes[node].control);
    cluster.cli(&["list", "--server", &server, "--ca", authority])
}

/// Has one node alone take one step of a rotation.
fn take_step(cluster: &Cluster, node: usize, rotated: Rotated, step: Step) {
    let rotation = Rotation::open(&cluster.path(".torpor"), rotated).unwrap();
    let credentials = || cluster.control(node, "/v1/node/credentials");
    let holder: Holder = serde_json::from_value(credentials().send().json(200)).unwrap();
    rotation.begin().unwrap();
    let update = serde_json::to_vec(&rotation.update(step, &holder).unwrap()).unwrap();
    credentials().post(update).method("PUT").send().json(200);
}

/// Returns what puts the copy back.
fn copy_credentials(cluster: &Cluster, name: &str) -> impl Fn() + use<> {
    let files = files_under(&cluster.path(&format!(".torpor/{name}.credentials"))).into_iter();
    let copy: Vec<_> = files.map(|path| (fs::read(&path).unwrap(), path)).collect();
    move || copy.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap())
}

#[test]
fn new_certificates_cost_no_call_and_void_the_old_ones() {
    let mut cluster = Cluster::start(3);
    let generation = cluster.deploy_hello("hi");
    fs::copy(cluster.path(".torpor/ca.pem"), cluster.path("old.pem")).unwrap();
    let put_back = copy_credentials(&cluster, "n3");

    take_step(&cluster, 0, Rotated::Certificates, Step::TrustBoth);
    cluster.cli(&["node", "invite", "n4=127.0.0.1"]).fails(1, "rotate certificates` again");
    let done = AtomicBool::new(false);
    let rotations = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                cluster.assert_hello(0..3, generation, "hi");
            }
        });
        let rotations =
            [(); 2].map(|()| cluster.cli(&["cluster", "rotate", "certificates", "--json"]));
        done.store(true, Relaxed);
        rotations
    });
    for rotation in rotations {
        assert_eq!(rotation.json()["members"], serde_json::json!(["n1", "n2", "n3"]));
    }
    for node in cluster.nodes() {
        list_over_tls(&cluster, node, ".torpor/ca.pem").ok();
        assert!(list_over_tls(&cluster, node, "old.pem").stderr.contains("invalid peer cert"));
    }

    // Prometheus and curl check the name as well.
    let shown =
        CertificateDer::from_pem_file(cluster.path(".torpor/n1.credentials/node.pem")).unwrap();
    let any_member = "torpor.internal".try_into().unwrap();
    verify_server_name(&(&shown).try_into().unwrap(), &any_member).unwrap();

    // The others must take its new certificate with no restart of their own.
    cluster.kill(1);
    let refused = cluster.cli(&["cluster", "rotate", "certificates"]);
    assert!(!refused.stderr.contains("torpor up"), "{refused:?}");
    refused.fails(3, "start n2 or remove it");
    cluster.restart(1);
    cluster.wait_ready(1);
    cluster.assert_hello(0..3, cluster.deploy_hello("again"), "again");

    cluster.kill(2);
    put_back();
    cluster.restart(2);
    wait_until("the old credentials to be of no use", || {
        fs::read_to_string(cluster.path("restarted-2.log")).unwrap().contains("invalid peer cert")
    });
}

#[test]
fn a_new_token_voids_the_old_one_and_later_members_have_all_that_is_new() {
    let mut cluster = Cluster::start(2);
    let old = cluster.file.token.clone();
    let tenants = cluster.cli(&["tenant", "token", "default"]).ok();
    take_step(&cluster, 0, Rotated::Token, Step::TakeToken);
    cluster.cli(&["cluster", "rotate", "certificates"]).fails(1, "rotate token` again");
    for what in ["token", "certificates"] {
        cluster.cli(&["cluster", "rotate", what]).ok();
    }
    let check = |cluster: &mut Cluster| {
        cluster.read_file(".torpor/cluster.json");
        for node in cluster.nodes() {
            cluster.control(node, "/v1/node").send().json(200);
            cluster.anonymous(node, "/v1/node").token(&old).send().problem(401, "unauthorized");
        }
    };
    check(&mut cluster);
    run(cluster.command(&["list"]).env("TORPOR_TOKEN", &old)).fails(1, "Check TORPOR_TOKEN");
    run(cluster.command(&["list"]).env("TORPOR_TOKEN", tenants)).ok();
    cluster.down();
    cluster.up(&[]);
    check(&mut cluster);

    let absent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let member = format!("n3=127.0.0.1:{}", absent.local_addr().unwrap().port() - 2);
    fs::write(cluster.path("token"), cluster.cli(&["node", "invite", &member]).ok()).unwrap();
    cluster.cli(&["node", "join", "token"]).ok();
    let read = |folder: &str, file| fs::read_to_string(cluster.path(folder).join(file)).unwrap();
    let both = |file| [".torpor/n1.credentials", "n3/credentials"].map(|it| read(it, file));
    let [ours, theirs] = both("secrets.key");
    assert_eq!(ours, theirs);
    let [ours, theirs] = both("charter.json").map(|it| it.parse::<serde_json::Value>().unwrap());
    assert_eq!(ours["operator_token"], theirs["operator_token"]);
    list_over_tls(&cluster, 0, "n3/credentials/ca.pem").ok();
}

/// Asks with `token` from the moment that a node listens, and returns the first answer's status.
fn first_status(cluster: &Cluster, node: usize, token: &str) -> u16 {
    let ask = cluster.anonymous(node, "/v1/node").token(token);
    wait_for("the node to listen", || ask.once().ok()).status
}

#[test]
fn an_old_token_stays_void_on_a_node_that_is_restored_or_made_again() {
    let mut cluster = Cluster::start(3);
    let old = cluster.file.token.clone();
    let invitation = members::invite(&cluster, "n4", "127.0.0.2");
    let joined = members::join(&mut cluster, "n4", &invitation);
    cluster.wait_ready(joined);
    let put_back = copy_credentials(&cluster, "n1");
    cluster.cli(&["cluster", "rotate", "token"]).ok();
    let new = fs::read_to_string(cluster.path(".torpor/operator.token")).unwrap();
    cluster.file.token = new.trim().into();

    cluster.kill(0);
    put_back();
    cluster.restart(0);
    assert_eq!(first_status(&cluster, 0, &old), 401);
    cluster.control(0, "/v1/node").send().json(200);

    // With no member to ask, it takes no token for the operator's.
    cluster.nodes().for_each(|node| cluster.kill(node));
    fs::remove_dir_all(cluster.path("n4")).unwrap();
    cluster.cli(&["node", "join", "token"]).ok();
    cluster.restart(joined);
    assert_eq!(first_status(&cluster, joined, &old), 503);

    // The first node has stored what it learned.
    cluster.restart(0);
    let mint = cluster.anonymous(joined, "/v1/tenants/default/tokens").post("");
    mint.clone().token(&old).send().problem(401, "unauthorized");
    (1..3).for_each(|node| cluster.restart(node));
    mint.token(&cluster.file.token).send().json(201);
}

#[test]
fn an_open_link_lasts_only_while_its_peer_shows_a_trusted_certificate() {
    let cluster = Cluster::start(3);
    let step = |node, step| take_step(&cluster, node, Rotated::Certificates, step);
    cluster.nodes().for_each(|node| step(node, Step::TrustBoth));
    (0..2).for_each(|node| step(node, Step::ShowNew));
    step(0, Step::TrustNew);
    let lost = |peer: &str| {
        let log = fs::read_to_string(cluster.path(".torpor/n1.log")).unwrap();
        log.lines().any(|line| line.contains("no longer trusted") && line.contains(peer))
    };
    wait_until("the link to end", || lost("n3"));
    cluster.assert_hello(0..2, cluster.deploy_hello("linked"), "linked");
    assert!(!lost("n2"));
}

#[test]
fn a_rotation_misses_no_member_that_its_first_node_has_not_heard_of() {
    let mut cluster = Cluster::start(3);
    let network = Network::between(&mut cluster);
    network.set(&[0], Link::Cut);
    wait_until("n1 to be alone", || cluster.anonymous(0, "/readyz").once().unwrap().status == 503);
    members::invite(&cluster, "n4", "127.0.0.2");
    for what in ["certificates", "token"] {
        cluster.cli(&["cluster", "rotate", what]).fails(3, "start n4 or remove it");
    }
}

#[test]
fn only_the_cluster_that_is_named_is_rotated() {
    let cluster = Cluster::start(1);
    let other = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = cluster.command(&["cluster", "rotate", "token"]);
    command.env("TORPOR_SERVER", other.local_addr().unwrap().to_string()).env("TORPOR_TOKEN", "t");
    run(&mut command).fails(2, "does not list");
    cluster.control(0, "/v1/node").send().json(200);
    cluster.cli(&["cluster", "rotate", "token", "--server", &cluster.file.nodes[0].control]).ok();
}

#[test]
fn up_reopens_a_cluster_whose_new_token_only_some_nodes_have_taken() {
    let mut cluster = Cluster::start(2);
    take_step(&cluster, 0, Rotated::Token, Step::TakeToken);
    cluster.down();
    cluster.up(&[]);
    cluster.deploy_hello("open");
    cluster.cli(&["cluster", "rotate", "token"]).ok();
    cluster.down();
    cluster.up(&[]);
}

#[test]
fn secrets_from_before_a_rotation_change_nothing() {
    let cluster = Cluster::start(1);
    fs::create_dir(cluster.path("safe")).unwrap();
    for file in ["ca.key", "founded.json", "operator.token"] {
        fs::copy(cluster.path(".torpor").join(file), cluster.path("safe").join(file)).unwrap();
    }
    cluster.cli(&["cluster", "rotate", "certificates"]).ok();
    for command in [["cluster", "rotate", "certificates"], ["node", "invite", "n2=127.0.0.2"]] {
        let ran = cluster.cli(&[&command[..], &["--secrets", "safe"]].concat());
        ran.fails(1, "a copy from before a rotation");
    }
    list_over_tls(&cluster, 0, ".torpor/ca.pem").ok();
}

#[test]
fn credentials_that_are_put_back_bring_no_old_token_back_with_no_peer_to_ask() {
    let mut cluster = Cluster::start(1);
    let put_back = copy_credentials(&cluster, "n1");
    cluster.cli(&["cluster", "rotate", "token"]).ok();
    cluster.kill(0);
    put_back();
    cluster.restart(0);
    assert_eq!(first_status(&cluster, 0, &cluster.file.token), 401);
    cluster.cli(&["cluster", "status"]).ok();

    let copies = ["n1/operator-token-1.json", "n1.witness.operator-token-1.json"];
    let mut status_without = |copies: &[&str]| {
        cluster.kill(0);
        put_back();
        copies.iter().for_each(|it| fs::remove_file(cluster.path(".torpor").join(it)).unwrap());
        cluster.restart(0);
        first_status(&cluster, 0, &cluster.file.token)
    };
    assert_eq!(copies.map(|copy| status_without(&[copy])), [401, 401]);
    // With all its files put back, it is the node from before the rotation.
    assert_eq!(status_without(&copies), 200);
}

#[test]
fn credentials_from_before_both_rotations_bring_no_old_token_back() {
    let mut cluster = Cluster::start(1);
    let put_back = copy_credentials(&cluster, "n1");
    cluster.cli(&["cluster", "rotate", "certificates"]).ok();
    cluster.cli(&["cluster", "rotate", "token"]).ok();
    cluster.kill(0);
    put_back();
    cluster.restart(0);
    assert_eq!(first_status(&cluster, 0, &cluster.file.token), 401);
    let new = fs::read_to_string(cluster.path(".torpor/operator.token")).unwrap();
    assert_eq!(first_status(&cluster, 0, new.trim()), 200);
}

#[test]
fn a_damaged_record_of_the_token_is_not_believed() {
    let mut cluster = Cluster::start(1);
    let put_back = copy_credentials(&cluster, "n1");
    cluster.cli(&["cluster", "rotate", "token"]).ok();
    cluster.kill(0);
    put_back();
    let path = cluster.path(".torpor/n1/operator-token-1.json");
    let text = fs::read_to_string(&path).unwrap();
    let record: serde_json::Value = serde_json::from_str(&text).unwrap();
    let digest = record["digest"].as_str().unwrap();
    let other = torpor_model::Digest::of(b"another token").to_string();
    fs::write(path, text.replace(digest, &other)).unwrap();
    cluster.restart(0);
    let new = fs::read_to_string(cluster.path(".torpor/operator.token")).unwrap();
    assert_eq!(first_status(&cluster, 0, new.trim()), 200);
}

#[test]
fn secrets_from_the_middle_of_a_rotation_bring_no_void_token_back() {
    let cluster = Cluster::start(1);
    let rotation = Rotation::open(&cluster.path(".torpor"), Rotated::Token).unwrap();
    rotation.begin().unwrap();
    let void = rotation.new_token().unwrap().to_owned();
    drop(rotation);
    fs::create_dir(cluster.path("safe")).unwrap();
    let secrets = fs::read_dir(cluster.path(".torpor")).unwrap().map(Result::unwrap);
    for file in secrets.filter(|it| it.path().is_file()) {
        fs::copy(file.path(), cluster.path("safe").join(file.file_name())).unwrap();
    }
    (0..2).for_each(|_| _ = cluster.cli(&["cluster", "rotate", "token"]).ok());
    assert_eq!(first_status(&cluster, 0, &void), 401);
    let rotate = || cluster.cli(&["cluster", "rotate", "token", "--secrets", "safe"]);
    rotate().fails(1, "has had a later rotation");
    fs::remove_file(cluster.path("safe/next-operator.token")).unwrap();
    rotate().ok();
    assert_eq!(first_status(&cluster, 0, &void), 401);
}

#[test]
fn a_member_that_is_lost_during_a_rotation_of_the_token_can_be_removed() {
    let cluster = Cluster::start(3);
    take_step(&cluster, 0, Rotated::Token, Step::TakeToken);
    cluster.kill(2);
    cluster.cli(&["cluster", "rotate", "token"]).fails(3, "start n3 or remove it");
    wait_until("the order to be taken", || cluster.cli(&["node", "remove", "n3"]).code == Some(0));
    cluster.cli(&["cluster", "rotate", "token"]).ok();
    assert_eq!(first_status(&cluster, 1, &cluster.file.token), 401);
}

#[test]
fn a_rotation_that_cannot_go_on_leaves_a_later_token_in_the_cluster_file() {
    let cluster = Cluster::start(2);
    take_step(&cluster, 0, Rotated::Token, Step::TakeToken);
    cluster.kill(1);
    // As if the secrets and n1 were put back from the middle of an earlier rotation.
    let path = cluster.path(".torpor/cluster.json");
    let later = fs::read_to_string(&path).unwrap().replace(&cluster.file.token, "later");
    fs::write(&path, &later).unwrap();
    cluster.cli(&["cluster", "rotate", "token"]).fails(3, "start n2 or remove it");
    assert_eq!(fs::read_to_string(&path).unwrap(), later);
}
