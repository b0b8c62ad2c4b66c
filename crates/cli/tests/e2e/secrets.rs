//! Secrets reach their guest, and nothing else.

mod in_jobs;
mod prepared;

use std::fs;

use serde_json::json;

use crate::harness::{Cluster, HELLO, Ran, files_under, run};
use crate::key_value::{CAPABLE, guest};

const VALUE: &str = "correct horse battery staple";

pub fn set_secret(cluster: &Cluster, arguments: &[&str], input: &str) -> Ran {
    fs::write(cluster.path("input"), input).unwrap();
    let input = fs::File::open(cluster.path("input")).unwrap();
    fs::remove_file(cluster.path("input")).unwrap();
    run(cluster.command(&[&["secret", "set"], arguments].concat()).stdin(input))
}

#[test]
fn a_secret_reaches_its_guest_on_every_node_and_is_in_no_file_or_answer() {
    let mut cluster = Cluster::start(3);
    cluster.manifest("app", CAPABLE, "variables.KEY = 'a variable'");
    run(cluster.command(&["deploy", "--secret", "FIRST"]).env("FIRST", VALUE)).ok();
    set_secret(&cluster, &["KEY"], &format!("\u{feff}{VALUE}\r\n")).ok();
    assert_eq!(cluster.change(&["deploy"]), 3);
    cluster.power_cut();
    for node in cluster.nodes() {
        assert_eq!(guest(&cluster, node, "app", "env KEY"), VALUE);
        assert!(guest(&cluster, node, "app", "config FIRST").contains(VALUE));
    }
    assert_eq!(cluster.cli(&["secret", "list", "--json"]).json(), json!(["FIRST", "KEY"]));
    let current = cluster.control(0, "S/app").send().json(200);
    assert_eq!(current["release"]["stable"]["secrets"], json!(["FIRST", "KEY"]));
    for verb in [&["status"][..], &["history", "--json"], &["tenant", "audit", "--json"]] {
        assert!(!cluster.cli(verb).ok().contains("horse"), "{verb:?}");
    }

    assert_eq!(cluster.change(&["secret", "delete", "KEY"]), 4);
    assert_eq!(guest(&cluster, 1, "app", "env KEY"), "a variable");
    cluster.change(&["rollback", "--to", "3", "--with-secrets"]);
    assert_eq!(guest(&cluster, 1, "app", "env KEY"), VALUE);
    cluster.change(&["delete"]);
    cluster.change(&["deploy"]);
    assert_eq!(cluster.cli(&["secret", "list", "--json"]).json(), json!([]));

    cluster.down();
    for file in files_under(&cluster.path("")) {
        let bytes = fs::read(&file).unwrap();
        assert!(!bytes.windows(13).any(|it| it == b"horse battery"), "{file:?}");
    }
}

#[test]
fn a_bad_secret_changes_nothing_and_is_not_repeated() {
    let cluster = Cluster::start(1);
    set_secret(&cluster, &["hello", "KEY"], VALUE).fails(1, "service_not_found");
    cluster.deploy_hello("plain");
    let ran = set_secret(&cluster, &["KEY=horse"], VALUE);
    assert!(!ran.stderr.contains("horse"), "{ran:?}");
    ran.fails(2, "the name of a secret");
    set_secret(&cluster, &["KEY"], "\n").fails(1, "empty");
    cluster.cli(&["secret", "delete", "KEY"]).fails(1, "no secret KEY");
    cluster.cli(&["deploy", "--secret", "NOT_SET"]).fails(2, "NOT_SET");
    let put = |value: Vec<u8>| cluster.control(0, "S/hello/secrets/KEY").post(value).method("PUT");
    for (value, cause) in [(vec![0xff], "UTF-8"), (vec![0], "NUL"), (vec![b'x'; 40_000], "32KiB")] {
        assert!(put(value).send().problem(400, "invalid_request").contains(cause));
    }
    for _ in 0..2 {
        assert_eq!(put(VALUE.into()).key("once").send().json(200)["generation"], 2);
    }
}

#[test]
fn a_node_without_the_key_refuses_until_it_is_given_one() {
    let mut cluster = Cluster::start(1);
    cluster.deploy("hello", HELLO, "");
    set_secret(&cluster, &["greeting"], VALUE).ok();
    fs::remove_file(cluster.path(".torpor/n1.credentials/secrets.key")).unwrap();
    cluster.power_cut();
    let refusal = cluster.call(0, "hello", "/").once().unwrap();
    assert!(refusal.problem(503, "route_unavailable").contains("secrets.key"));
    set_secret(&cluster, &["other"], VALUE).fails(1, "torpor secret key");

    cluster.cli(&["secret", "key", ".torpor/ca.key", ".torpor/n1.credentials"]).ok();
    cluster.power_cut();
    cluster.assert_hello(0..1, 2, VALUE);
}

/// Deploys a script whose handler answers with `answer`, and whose manifest ends with `rest`.
fn deploy_script(cluster: &Cluster, top: &str, answer: &str, rest: &str) -> Ran {
    let script = format!("{top}; export default {{ fetch: () => new Response(`${{{answer}}}`) }}");
    fs::write(cluster.path("app.js"), script).unwrap();
    let manifest = format!("name = 'js'\nsource = 'app.wasm'\nbuild.script = 'app.js'\n{rest}");
    fs::write(cluster.path("torpor.toml"), manifest).unwrap();
    cluster.cli(&["deploy", "--build"])
}

#[test]
fn a_call_finds_its_settings_in_process_env_below_what_the_script_has_changed() {
    let cluster = Cluster::start(1);
    let top = "const { env } = process; env.OWN = 1; env.OWN; delete env.GONE; env.GONE";
    let variables = "[variables]\nOWN = 'set'\nGONE = 'set'\nKEY = 'set'";
    deploy_script(&cluster, top, "Object.entries(env).sort()", variables).ok();
    set_secret(&cluster, &["KEY"], VALUE).ok();
    assert_eq!(cluster.call(0, "js", "/").send().text(), format!("KEY,{VALUE},OWN,1"));
}
