//! The requests of a WASI 0.3 guest go on while it blocks in other work.

use torpor_model::host_call::HOST_CALLS_AT_ONCE_MAX;

use super::{GUESTS, deploy_both, order, result};
use crate::harness::{Cluster, OPEN_LOOPBACK, Origin, wait_for};

#[test]
fn a_write_gets_its_turn_behind_requests_that_wait_for_theirs() {
    let (cluster, origin) = (Cluster::start_with(1, &OPEN_LOOPBACK), Origin::start("http"));
    let grants = format!(
        "[capabilities]\nallowed_outbound_hosts = [{:?}]\nkey_value_stores = ['default']",
        origin.url
    );
    cluster.deploy("p3", GUESTS[1].1, &grants);
    let count = 4 * HOST_CALLS_AT_ONCE_MAX;
    let lines = format!("fetch {}/;kv default increment n 1\n", origin.url).repeat(count);
    result(&cluster, "p3", &format!("together\n{lines}"));
    assert_eq!(result(&cluster, "p3", "kv default increment n 0"), count.to_string());
}

#[test]
fn a_callees_success_outlasts_its_lease_while_the_caller_is_busy() {
    let cluster = Cluster::start(1);
    deploy_both(&cluster, "capabilities.allowed_services = ['p2']");
    let fetch = "fetch http://p2.torpor.internal/";
    let command = format!("together\n{fetch}|sleep 500\n{fetch}|echo;sleep 3500");
    // A busy machine may have the inner call refused, as it may a client's.
    let text = wait_for("the inner call to be admitted", || {
        let answer = order(&cluster, "p3", &command).send();
        Some(answer.text().to_owned()).filter(|it| !it.contains("overloaded"))
    });
    assert!(text.starts_with("200\ntorpor-outcome: success"), "{text}");
}
