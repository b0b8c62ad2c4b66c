//! This build opens what a released one stored, and serves all of it.
//!
//! `scripts/record-release` made each archive: three killed nodes, and what they had answered. Never
//! record one again with a later build.

mod of_0_4;
pub mod of_0_5;
mod of_0_6;

use std::fs;
use std::net::TcpListener;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;
use torpor_server::NodeConfig;

use crate::harness::{Ask, Cluster, PROBE, Ran, repo, run, wait_until};
use crate::key_value::guest;
use crate::members;

/// Builds after 0.3.0, by their commits. Each archive has more kinds of stored things than the one before.
const LATE_0_3: &str = "0.3.0-78c7112";
const STORE_3: &str = "0.3.0-5cd6a74";
const STORE_4: &str = "0.3.0-14d1862";
/// It went on from n1 alone. Then n2 came back, and n3 was removed while it was away.
const RECOVERED: &str = "0.3.0-14d1862-recovered";
const NODES: [&str; 3] = ["n1", "n2", "n3"];
const LISTENERS: [&str; 3] = ["calls_listen", "control_listen", "peer_listen"];

fn unpack(release: &str) -> Cluster {
    unpack_nodes(release, &["n1.toml", "n2.toml", "n3.toml"])
}

/// `files` are those of n1, n2 and so on.
pub fn unpack_nodes(release: &str, files: &[&str]) -> Cluster {
    let archive = repo(&format!("crates/cli/tests/releases/{release}.tar.zst"));
    let cluster = Cluster::unfounded(files.len());
    let packed = ruzstd::decoding::StreamingDecoder::new(fs::File::open(archive).unwrap());
    tar::Archive::new(packed.unwrap()).unpack(cluster.path("")).unwrap();
    move_to_free_ports(&cluster, files);
    cluster
}

/// The ports lie on a loopback address of their own, so that no other test takes one meanwhile.
fn move_to_free_ports(cluster: &Cluster, files: &[&str]) {
    let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
    let take = |_| LISTENERS.map(|_| TcpListener::bind((host.as_str(), 0)).unwrap());
    let taken: Vec<_> = files.iter().map(take).collect();
    let address = |listener: &TcpListener| listener.local_addr().unwrap().to_string().into();
    for (place, (file, own)) in files.iter().zip(&taken).enumerate() {
        let path = cluster.path(&format!(".torpor/{file}"));
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        for (setting, listener) in LISTENERS.iter().zip(own) {
            config[*setting] = address(listener);
        }
        let others = taken.iter().enumerate().filter(|(peer, _)| *peer != place);
        let peers = others.map(|(peer, [_, _, it])| (format!("n{}", peer + 1), address(it)));
        config.insert("peers".into(), toml::Table::from_iter(peers).into());
        fs::write(path, config.to_string()).unwrap();
    }
}

fn recorded(cluster: &Cluster, name: &str) -> String {
    fs::read_to_string(cluster.path(&format!("answers/{name}"))).unwrap()
}

/// Whether `now` says all that `then` said. Objects may have gained fields.
fn covers(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => {
            then.iter().all(|(name, then)| covers(&now[name], then))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| covers(now, then))
        }
        _ => now == then,
    }
}

fn assert_catalog(cluster: &Cluster, node: usize) {
    let answers: Value = serde_json::from_str(&recorded(cluster, "control.json")).unwrap();
    for (path, then) in answers.as_object().unwrap() {
        let now = cluster.control(node, &format!("/v1/tenants/default/services{path}"));
        let now = now.send().json(200);
        assert!(covers(&now, then), "{path} was {then}, and is {now}");
    }
    let token = recorded(cluster, "acme.token");
    let as_acme = |path| cluster.anonymous(node, path).token(token.trim()).send();
    assert_eq!(as_acme("/v1/tenants/acme/services/shop").json(200)["generation"], 1);
    assert_ne!(as_acme("S/hello").status, 200);
    let repeat = cluster.control(node, "S/hello/generations").key("undo");
    assert_eq!(repeat.post(r#"{"rollback_to": 2}"#).send().json(201)["generation"], 4);
}

/// A repeat of `key` runs nothing, and its recorded answer has `body`. Releases before [`STORE_3`] did not
/// record whose call it was, so only the service's tenant may see that.
fn assert_answer(cluster: &Cluster, repeat: Ask, (service, key): (&str, &str), body: &str) {
    let answer = repeat.key(key).send();
    if cluster.path("answers/named-nonce").exists() {
        assert_eq!((answer.text(), answer.replayed()), (body, true));
    } else {
        assert!(answer.problem(422, "key_reused").contains("already ran"));
    }
    let outcome = cluster.control(0, &format!("S/{service}/calls/{key}")).send().json(200);
    assert_eq!(outcome["body_base64"], BASE64_STANDARD.encode(body));
}

fn assert_calls(cluster: &Cluster, node: usize) {
    cluster.assert_hello(node..node + 1, 4, "two");
    let shop = Ask::new(&cluster.file.nodes[node].calls, "shop.acme.localhost", "/");
    assert_eq!(shop.send().text().trim(), "acme");
    cluster.call(node, "gone", "/").send().problem(404, "service_not_found");
    for side in ["stable", "canary"] {
        wait_until(side, || cluster.call(node, "canary", "/").send().text().trim() == side);
    }

    let keyed = |key, path| cluster.call(node, "probe", path).key(key).send();
    for (key, nonce) in [("success", "nonce"), ("last", "last-nonce")] {
        let repeat = cluster.call(node, "probe", "/nonce");
        assert_answer(cluster, repeat, ("probe", key), &recorded(cluster, nonce));
    }
    keyed("failure", "/trap").problem(502, "guest_trapped");
    keyed("failure", "/nonce").problem(422, "key_reused");
    keyed("open", "/sleep/900000").problem(502, "lease_lost");
}

fn assert_schedule_goes_on(cluster: &Cluster) {
    let fired = |page: Value| page["items"][0]["fired"].as_u64().unwrap();
    let now = || fired(cluster.control(0, "S/probe/schedules").send().json(200));
    let at_start = now();
    assert!(at_start >= fired(recorded(cluster, "schedules.json").parse().unwrap()));
    wait_until("the schedule to fire", || now() > at_start);
}

fn assert_all(cluster: &Cluster) {
    for node in cluster.nodes() {
        assert_catalog(cluster, node);
        assert_calls(cluster, node);
    }
    assert_schedule_goes_on(cluster);
}

fn assert_all_since_0_2(cluster: &Cluster) {
    assert_all(cluster);
    cluster.nodes().for_each(|node| assert_data(cluster, node));
}

/// What 0.1.0 could not store.
fn assert_data(cluster: &Cluster, node: usize) {
    assert_eq!(guest(cluster, node, "capable", "kv default get k"), "kept");
    assert_eq!(guest(cluster, node, "capable", "env KEY"), "sealed");
    let tenant = cluster.control(node, "/v1/tenants/acme").send().json(200);
    assert_eq!(tenant["quotas"]["services"], 7);
    for twin in ["Howdy", "Aloha"] {
        assert!(cluster.call(node, twin, "/").send().text().starts_with(twin));
    }
}

/// What the archives before [`LATE_0_3`] lack.
fn assert_late_data(cluster: &Cluster, node: usize) {
    let call = |service| cluster.call(node, service, "/");
    let signed_in = cluster.call(node, "probe", "/nonce").header("cookie", "user=ann").token("ann");
    assert_answer(
        cluster,
        signed_in,
        ("probe", "signed-in"),
        &recorded(cluster, "signed-in-nonce"),
    );
    let once = call("capable").post("kv default increment once 1");
    assert_answer(cluster, once, ("capable", "once"), "1");
    assert_eq!(guest(cluster, node, "capable", "kv default get once"), "1");
    assert!(guest(cluster, node, "capable", "kv other get large") == "v".repeat(100_000));
    let past_delete = recorded(cluster, "past-delete");
    assert_answer(cluster, call("erased").post("echo"), ("erased", "past-delete"), &past_delete);

    wait_until("the canary", || guest(cluster, node, "vault", "env side") == "canary");
    (0..8).for_each(|_| assert_eq!(guest(cluster, node, "vault", "env KEY"), "fresh"));
    assert_eq!(call("hello-p3").send().text(), "Hello from Torpor!\n");
    assert_eq!(guest(cluster, node, "capable-p3", "kv default get k"), "kept by 0.3");

    let quotas = &cluster.control(node, "/v1/tenants/acme").send().json(200)["quotas"];
    let held = ["storage_bytes", "key_value_bytes", "concurrent_calls"].map(|it| &quotas[it]);
    assert_eq!(held, [100 << 20, 1 << 20, 50]);
    let audit = &cluster.control(node, "/v1/tenants/acme/audit").send().json(200)["items"];
    assert!(covers(audit, &recorded(cluster, "audit.json").parse().unwrap()), "{audit}");
    for void in ["revoked.token", "old-operator.token"] {
        let ask = cluster.anonymous(node, "/v1/tenants/acme").token(recorded(cluster, void).trim());
        ask.send().problem(401, "unauthorized");
    }
}

fn assert_all_of_late_0_3(cluster: &Cluster) {
    assert_all_since_0_2(cluster);
    cluster.nodes().for_each(|node| assert_late_data(cluster, node));
}

/// What the archives before [`STORE_3`] lack.
fn assert_data_of_store_3(cluster: &Cluster, node: usize) {
    let named = |user| cluster.call(node, "named", "/nonce").key("named").header("x-user", user);
    let renewed = named("ann").header("cookie", "second").send();
    assert_eq!(renewed.text(), recorded(cluster, "named-nonce"));
    named("bob").send().problem(422, "key_reused");
    let stranger = cluster.call(node, "probe", "/nonce").key("signed-in").token("bob");
    stranger.send().problem(422, "key_reused");
    assert_eq!(cluster.call(node, "pruned", "/").send().text().trim(), "three");
}

fn assert_all_of_store_3(cluster: &Cluster) {
    assert_all_of_late_0_3(cluster);
    cluster.nodes().for_each(|node| assert_data_of_store_3(cluster, node));
}

fn assert_only_the_purge_erased(cluster: &Cluster) {
    for (service, value) in [("kept", "past a delete"), ("erased", "absent")] {
        cluster.change(&["rollback", service, "--to", "1"]);
        assert_eq!(guest(cluster, 2, service, "kv default get k"), value);
    }
}

/// What only the archive of [`STORE_4`] has.
fn assert_data_of_store_4(cluster: &Cluster, node: usize) {
    let guarded =
        |plan| cluster.call(node, "probe", "/nonce").key("guarded").header("x-plan", plan);
    let repeat = guarded("gold").header("x-request-id", "2").send();
    assert_eq!(repeat.text(), recorded(cluster, "guarded-nonce"));
    guarded("free").send().problem(422, "key_reused");
    let order = "fetch http://capable.torpor.internal/ \nkv default increment callee 1";
    let caller = cluster.call(node, "caller", "/").key("callee").post(order).send();
    assert_eq!((caller.text(), caller.replayed()), (&*recorded(cluster, "callee"), true));
    assert_eq!(guest(cluster, node, "capable", "kv default get callee"), "1");

    // Each of these would undo a later order, but for its receipt.
    let repeat = |path, key, body| cluster.control(node, path).key(key).post(body);
    assert!(repeat("S/trimmed/prune", "trim", r#"{"keep": 1}"#).send().status < 300);
    let history = cluster.control(node, "S/trimmed/generations").send().json(200);
    assert_eq!(history["items"].as_array().unwrap().len(), 2);
    let quota = repeat("/v1/tenants/keyed", "quota", r#"{"services": 3}"#).method("PUT");
    assert!(quota.send().status < 300);
    let tenant = cluster.control(node, "/v1/tenants/keyed").send().json(200);
    assert_eq!(tenant["quotas"]["services"], 4);
    repeat("/v1/tenants/keyed/tokens", "token", "{}").send().problem(422, "key_reused");

    let audit = cluster.cli(&["tenant", "audit", "default", "--json"]).json();
    assert!(covers(&audit, &recorded(cluster, "default-audit.json").parse().unwrap()), "{audit}");
}

fn assert_all_of_store_4(cluster: &Cluster) {
    assert_all_of_store_3(cluster);
    cluster.nodes().for_each(|node| assert_data_of_store_4(cluster, node));
}

/// Runs a command with a recorded context, whose server and authority have moved since.
fn in_context(cluster: &Cluster, name: &str, server: &str, arguments: &[&str]) -> Ran {
    let path = cluster.path(&format!("answers/torpor/contexts/{name}.json"));
    let mut context: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    context["servers"][0] = server.into();
    if context["ca"].is_string() {
        context["ca"] = cluster.path(".torpor/ca.pem").to_str().into();
    }
    fs::write(path, context.to_string()).unwrap();
    let mut command = cluster.command(arguments);
    run(command.args(["--context", name]).env("XDG_CONFIG_HOME", cluster.path("answers")))
}

#[test]
fn a_cluster_of_store_4_opens_whole_and_takes_changes() {
    assert_only_the_purge_erased(&opens_whole_and_takes_changes(STORE_4, assert_all_of_store_4));
}

#[test]
fn a_backup_of_store_4_is_restored() {
    let cluster = restores(STORE_4, &[]);
    for node in cluster.nodes() {
        assert_late_data(&cluster, node);
        assert_data_of_store_3(&cluster, node);
        assert_data_of_store_4(&cluster, node);
    }
    assert_only_the_purge_erased(&cluster);
}

#[test]
fn a_join_token_and_a_context_of_store_4_work_and_its_log_rebuilds_a_node() {
    let cluster = joined_and_rebuilt(STORE_4);
    assert_all_of_store_4(&cluster);
    let listed = in_context(&cluster, "acme", &cluster.file.nodes[0].control, &["list", "--json"]);
    assert_eq!(listed.json()[0]["name"], "shop");
}

fn assert_recovered_data(cluster: &Cluster) {
    for node in cluster.nodes() {
        assert_eq!(cluster.call(node, "hello", "/").send().text().trim(), "recovered");
        for (key, count) in [("before", "1"), ("after", "2")] {
            let call = cluster.call(node, "capable", "/").key(key);
            let answer = call.post("kv default increment count 1").send();
            assert_eq!((answer.text(), answer.replayed()), (count, true));
        }
        assert_eq!(guest(cluster, node, "capable", "kv default get count"), "2");
        let token = recorded(cluster, "suspended.token");
        let suspended = cluster.anonymous(node, "/v1/tenants/acme").token(token.trim());
        suspended.send().problem(401, "unauthorized");
    }
}

fn start_recovered(cluster: &mut Cluster, members: usize) {
    start_first(cluster, members);
    cluster.nodes().for_each(|node| cluster.wait_ready(node));
}

/// `up` would wait for the members that are gone.
fn start_first(cluster: &mut Cluster, members: usize) {
    cluster.file.token = fs::read_to_string(cluster.path(".torpor/operator.token")).unwrap();
    cluster.file.token.truncate(cluster.file.token.trim_end().len());
    for name in &NODES[..members] {
        members::start_by_file(cluster, &format!(".torpor/{name}.toml"));
    }
    let file = serde_json::to_vec(&cluster.file).unwrap();
    fs::write(cluster.path(".torpor/cluster.json"), file).unwrap();
}

#[test]
fn a_recovered_cluster_of_store_4_opens_whole_and_takes_a_member() {
    let mut cluster = unpack(RECOVERED);
    start_recovered(&mut cluster, 2);
    assert_recovered_data(&cluster);
    let server = format!("https://{}", cluster.file.nodes[0].control);
    in_context(&cluster, "operator", &server, &["cluster", "status"]).ok();

    join_recorded(&mut cluster);
    cluster.power_cut();
    assert_recovered_data(&cluster);
    let generation = cluster.deploy_hello("later");
    cluster.assert_hello(0..3, generation, "later");
}

#[test]
fn a_backup_of_a_recovered_cluster_of_store_4_is_restored() {
    assert_recovered_data(&restored(RECOVERED, &[]));
}

#[test]
fn a_cluster_of_store_3_opens_whole_and_takes_changes() {
    assert_only_the_purge_erased(&opens_whole_and_takes_changes(STORE_3, assert_all_of_store_3));
}

#[test]
fn a_backup_of_store_3_is_restored() {
    let cluster = restores(STORE_3, &[]);
    for node in cluster.nodes() {
        assert_late_data(&cluster, node);
        assert_data_of_store_3(&cluster, node);
    }
    assert_only_the_purge_erased(&cluster);
}

/// These have the backups 1, 2, 3, and 3 after a recovery.
#[test]
fn a_released_folder_takes_further_backups_and_loses_its_own_only_to_keep() {
    for release in ["0.3.0", STORE_3, STORE_4, RECOVERED] {
        let mut cluster = unpack(release);
        let manifest = fs::read(cluster.path("saved/backup.json")).unwrap();
        let check = ["cluster", "restore", "saved", "--check", "--json", "--number"];
        let check = |cluster: &Cluster, number| cluster.cli(&[&check[..], &[number]].concat());
        let released = check(&cluster, "1").json();
        if release == RECOVERED {
            start_recovered(&mut cluster, 2)
        } else {
            cluster.up(&[])
        }
        cluster.deploy("later", PROBE, "");
        for keep in [&[][..], &["--keep", "3"]] {
            cluster.cli(&[&["cluster", "backup", "saved"], keep].concat()).ok();
            assert_eq!(fs::read(cluster.path("saved/backup-1.json")).unwrap(), manifest);
            assert_eq!(check(&cluster, "1").json(), released);
        }
        cluster.cli(&["cluster", "backup", "saved", "--keep", "2"]).ok();
        check(&cluster, "1").fails(1, "no backup 1");
        ["3", "4"].into_iter().for_each(|number| _ = check(&cluster, number).ok());
    }
}

#[test]
fn a_join_token_of_store_3_joins_and_its_log_rebuilds_a_node() {
    assert_all_of_store_3(&joined_and_rebuilt(STORE_3));
}

#[test]
fn a_cluster_of_0_1_opens_whole_and_takes_changes() {
    opens_whole_and_takes_changes("0.1.0", assert_all);
}

#[test]
fn a_cluster_of_0_2_opens_whole_and_takes_changes() {
    opens_whole_and_takes_changes("0.2.0", assert_all_since_0_2);
}

#[test]
fn the_log_and_packs_of_0_2_rebuild_a_node() {
    let mut cluster = unpack("0.2.0");
    fs::remove_dir_all(cluster.path(".torpor/n3")).unwrap();
    cluster.up(&[]);
    assert_all_since_0_2(&cluster);
}

#[test]
fn a_cluster_of_0_3_opens_whole_and_takes_changes() {
    opens_whole_and_takes_changes("0.3.0", assert_all_since_0_2);
}

#[test]
fn a_backup_of_0_3_is_restored() {
    restores("0.3.0", &["--keys-may-repeat"]);
}

#[test]
fn a_backup_of_0_3_seeds_a_node_only_if_its_keys_may_repeat() {
    let cluster = unpack("0.3.0");
    let seed = ["node", "seed", "saved", "--config", ".torpor/n1.toml"];
    cluster.cli(&seed).fails(2, "--keys-may-repeat");
    cluster.cli(&[&seed[..], &["--keys-may-repeat"]].concat()).fails(1, "no shard waits");
}

#[test]
fn a_cluster_of_late_0_3_opens_whole_and_takes_changes() {
    let cluster = opens_whole_and_takes_changes(LATE_0_3, assert_all_of_late_0_3);
    // The release erased its data with the delete.
    assert_eq!(cluster.change(&["rollback", "erased", "--to", "1"]), 3);
    assert_eq!(guest(&cluster, 2, "erased", "kv default get k"), "absent");
}

#[test]
fn a_backup_of_late_0_3_is_restored() {
    let cluster = restores(LATE_0_3, &["--keys-may-repeat"]);
    cluster.nodes().for_each(|node| assert_late_data(&cluster, node));
}

#[test]
fn a_join_token_of_late_0_3_joins_and_its_log_rebuilds_a_node() {
    assert_all_of_late_0_3(&joined_and_rebuilt(LATE_0_3));
}

fn joined_and_rebuilt(release: &str) -> Cluster {
    let mut cluster = unpack(release);
    fs::remove_dir_all(cluster.path(".torpor/n3")).unwrap();
    cluster.up(&[]);
    join_recorded(&mut cluster);
    cluster
}

fn join_recorded(cluster: &mut Cluster) {
    cluster.cli(&["node", "join", "answers/n4.token"]).ok();

    // It takes the first founder's ports, on the next loopback address.
    let load = |path: &str| NodeConfig::load(&cluster.path(path)).unwrap();
    let (founder, mut joiner) = (load(".torpor/n1.toml"), load("n4/node.toml"));
    let beside = |address: &str| address.replace(".1:", ".2:");
    joiner.calls_listen = beside(&founder.calls_listen);
    joiner.control_listen = beside(&founder.control_listen);
    joiner.peer_listen = beside(&founder.peer_listen);
    joiner.peers = founder.peers;
    joiner.peers.insert(founder.name, founder.peer_listen);
    joiner.save(&cluster.path("n4/node.toml")).unwrap();

    let joined = members::start_joined(cluster, "n4");
    wait_until("the new member to get replicas", || members::groups_of(cluster, "n4") > Some(0));
    cluster.wait_ready(joined);
}

fn restored(release: &str, flags: &[&str]) -> Cluster {
    let mut cluster = unpack(release);
    fs::rename(cluster.path(".torpor"), cluster.path("old")).unwrap();
    let usual = ["--key", "old", "--nodes", "3", "--keep-tokens"];
    crate::backup::restore(&cluster, &[&usual, flags].concat()).ok();
    cluster.up(&[]);
    cluster
}

fn restores(release: &str, flags: &[&str]) -> Cluster {
    let cluster = restored(release, flags);
    for node in cluster.nodes() {
        assert_catalog(&cluster, node);
        assert_data(&cluster, node);
        let repeat = cluster.call(node, "probe", "/nonce");
        assert_answer(&cluster, repeat, ("probe", "success"), &recorded(&cluster, "nonce"));
    }
    assert_schedule_goes_on(&cluster);
    cluster
}

fn opens_whole_and_takes_changes(release: &str, assert_whole: fn(&Cluster)) -> Cluster {
    let mut cluster = unpack(release);
    cluster.up(&[]);
    assert_whole(&cluster);
    cluster.power_cut();
    assert_whole(&cluster);

    assert_eq!(cluster.change(&["rollback", "gone", "--to", "1"]), 3);
    assert_eq!(cluster.call(1, "gone", "/").send().text().trim(), "back");
    assert_eq!(cluster.change(&["rollout", "canary", "100"]), 4);
    assert_eq!(cluster.deploy_hello("five"), 5);
    cluster.assert_hello(0..3, 5, "five");

    // Without a service, it is listed only because the release created it.
    cluster.cli(&["delete", "shop", "--tenant", "acme"]).ok();
    let tenants = cluster.cli(&["tenant", "list", "--json"]).json();
    assert_eq!(tenants[0]["tenant"], "acme");
    cluster
}

/// The empty node applies every released log entry again, and no native code is of any use.
#[test]
fn a_released_log_and_released_components_rebuild_a_node() {
    let mut cluster = unpack("0.1.0");
    fs::remove_dir_all(cluster.path(".torpor/n3")).unwrap();
    for name in &NODES[..2] {
        let native = cluster.path(&format!(".torpor/{name}/code/native"));
        let engine = fs::read_dir(&native).unwrap().next().unwrap().unwrap().path();
        fs::rename(engine, native.join("0000000000000000")).unwrap();
    }
    cluster.up(&[]);
    assert_all(&cluster);
}

#[test]
fn a_released_cluster_gets_secrets_and_quotas_and_its_tokens_can_be_revoked() {
    let mut cluster = unpack("0.1.0");
    cluster.up(&[]);
    crate::secrets::set_secret(&cluster, &["hello", "greeting"], "sealed").ok();
    cluster.assert_hello(0..3, 5, "sealed");

    cluster.cli(&["tenant", "quota", "acme", "--services", "1"]).ok();
    let component = repo(crate::harness::HELLO);
    cluster.cli(&["deploy", &component, "--tenant", "acme"]).fails(3, "quota of 1 services");

    let tokens = cluster.cli(&["tenant", "tokens", "acme", "--json"]).json();
    cluster.cli(&["tenant", "revoke", "acme", tokens[0]["id"].as_str().unwrap()]).ok();
    let as_acme = cluster.anonymous(1, "/v1/tenants/acme/services");
    as_acme.token(recorded(&cluster, "acme.token").trim()).send().problem(401, "unauthorized");
}
