//! A key's outcome is for the credentials that its first request had.

use std::fs;

use http::Version;

use super::{first_run, probe, under_new_keys};
use crate::harness::{Ask, Cluster, LONG_SLEEP, PROBE, files_under, wait_for};
use crate::key_value::{CAPABLE, guest};

type Headers<'a> = &'a [(&'static str, &'a str)];

fn with(ask: Ask, headers: Headers) -> Ask {
    headers.iter().fold(ask, |ask, (name, value)| ask.another_header(name, value))
}

#[track_caller]
fn assert_refused(ask: Ask) {
    let answer = ask.send();
    assert!(answer.problem(422, "key_reused").contains("already ran under other credentials"));
    assert_eq!((answer.outcome(), answer.header("set-cookie")), ("undecided", None));
}

#[test]
fn other_credentials_or_none_never_get_an_outcome_whatever_becomes_of_the_service() {
    let mut cluster = probe(3, "");
    let order = |cluster: &Cluster, node, headers: Headers| {
        with(cluster.call(node, "probe", "/headers").post("set-cookie: user=ann"), headers)
    };
    let names = ["Cookie", "Authorization", "X-Api-Key", "X-CSRF-Token", "Session-Id", "X-User"];
    let keys = names.map(|name| first_run(order(&cluster, 0, &[(name, "hunter2")]), name).0);
    let (anonymous, _) = first_run(order(&cluster, 0, &[]), "anonymous");
    let check = |cluster: &Cluster| {
        for (turn, (name, key)) in names.into_iter().zip(&keys).enumerate() {
            let order = |headers: Headers| order(cluster, turn % 3, headers);
            assert_refused(order(&[(name, "bob")]).key(key));
            assert_refused(order(&[]).key(key));
            assert_refused(order(&[]).post("another body").key(key));
            assert_refused(order(&[(name, "hunter2")]).key(&anonymous));
            let own = order(&[("user-agent", "another"), (name, "hunter2")]).key(key).send();
            assert_eq!((own.replayed(), own.header("set-cookie")), (true, Some("user=ann")));
        }
    };
    check(&cluster);
    cluster.change(&["delete"]);
    check(&cluster);
    cluster.deploy("probe", PROBE, "");
    cluster.power_cut();
    check(&cluster);

    assert!(cluster.cli(&["outcome", &keys[0], "--json"]).ok().contains("user=ann"));
    cluster.down();
    for file in files_under(&cluster.path("")) {
        assert!(!fs::read(&file).unwrap().windows(7).any(|it| it == b"hunter2"), "{file:?}");
    }
}

#[test]
fn the_same_credentials_may_come_in_any_order_and_over_either_protocol() {
    let cluster = probe(1, "");
    let nonce = |headers: Headers| with(cluster.call(0, "probe", "/nonce"), headers);
    let (key, first) = first_run(nonce(&[("Cookie", "a=1; b=2"), ("X-Token", "t")]), "k");
    let split = |last| [("x-token", "t"), ("cookie", "a=1"), ("cookie", last)];
    let over_http2 = |last| nonce(&split(last)).version(Version::HTTP_2).key(&format!("\"{key}\""));
    assert_eq!(over_http2("b=2").send().body, first.body);
    assert_refused(over_http2("b=3"));
}

#[test]
fn a_duplicate_with_other_credentials_does_not_wait_for_the_outcome() {
    let cluster = probe(3, "limits.timeout = '15m'");
    let (key, _client) = under_new_keys("k", |key| cluster.hold_cell(0, Some(key)));
    let duplicate = cluster.call(1, "probe", LONG_SLEEP).header("torpor-timeout-ms", "20000");
    assert_refused(duplicate.key(&key).token("bob"));
}

#[test]
fn a_key_is_judged_by_the_headers_that_its_own_revision_named() {
    let cluster = probe(1, "credential_headers = ['X-User']");
    let nonce = |user, cookie| {
        with(cluster.call(0, "probe", "/nonce"), &[("x-user", user), ("cookie", cookie)])
    };
    let (named, _) = first_run(nonce("ann", "a=1"), "named");
    cluster.deploy("probe", PROBE, "");
    let (default, _) = first_run(nonce("ann", "a=1"), "default");
    cluster.deploy("probe", PROBE, "credential_headers = []");
    let (none, _) = first_run(nonce("ann", "a=1"), "none");
    for change in [&["rollback", "--to", "1"][..], &["delete"], &["deploy"]] {
        cluster.change(change);
        assert_refused(nonce("bob", "a=1").key(&named));
        assert!(nonce("ann", "a=2").key(&named).send().replayed());
        assert_refused(nonce("ann", "a=2").key(&default));
        assert_refused(nonce("bob", "a=1").key(&default));
        assert!(nonce("ann", "a=1").key(&default).send().replayed());
        assert!(nonce("bob", "a=2").key(&none).send().replayed());
    }
    cluster.manifest("probe", PROBE, "credential_headers = ['x user']");
    cluster.cli(&["deploy"]).fails(1, "credential_headers has \"x user\"");
}

#[test]
fn credentials_that_a_service_passes_on_count_too() {
    let cluster = probe(1, "");
    cluster.deploy("front", CAPABLE, "capabilities.allowed_services = ['probe']");
    let call = |key: &str, user: &str| {
        let url = "http://probe.torpor.internal/nonce";
        guest(&cluster, 0, "front", &format!("fetch {url} idempotency-key={key} X-Auth={user}"))
    };
    let (key, _) = under_new_keys("k", |key| call(key, "ann").starts_with("200").then_some(()));
    let decided = |user| {
        wait_for("an answer", || Some(call(&key, user)).filter(|it| !it.contains("retry-after")))
    };
    assert!(decided("bob").contains("already ran under other credentials"));
    assert!(decided("ann").contains("torpor-replayed: true"));
}

#[test]
fn a_caller_with_a_key_gets_its_deleted_callees_outcome() {
    let cluster = probe(1, "");
    cluster.deploy("front", CAPABLE, "capabilities.allowed_services = ['probe']");
    let call = |outer: &str, inner: &str| {
        let fetch = format!("fetch http://probe.torpor.internal/nonce idempotency-key={inner}");
        cluster.call(0, "front", "/").post(fetch).key(outer).send().text().to_owned()
    };
    let (inner, _) = under_new_keys("k", |key| call(key, key).starts_with("200").then_some(()));
    cluster.cli(&["delete", "probe"]).ok();
    let (_, repeat) = under_new_keys("outer", |outer| {
        let is_decided =
            |it: &String| it.starts_with(char::is_numeric) && !it.contains("retry-after");
        Some(call(outer, &inner)).filter(is_decided)
    });
    assert!(repeat.contains("torpor-replayed: true"), "{repeat}");
}

#[test]
fn a_changes_key_is_for_the_token_that_used_it() {
    let cluster = probe(1, "");
    cluster.cli(&["tenant", "create"]).ok();
    let [ann, bob] = [(); 2].map(|()| cluster.cli(&["tenant", "token"]).ok());
    let undo = |token: &str| {
        let ask = cluster.anonymous(0, "S/probe/generations").token(token.trim());
        ask.key("undo").post(r#"{"rollback_to": 1}"#).send()
    };
    for other in [&bob, &cluster.file.token] {
        assert_eq!(undo(&ann).json(201)["generation"], 2);
        assert!(undo(other).problem(422, "key_reused").contains("another token"));
    }
}
