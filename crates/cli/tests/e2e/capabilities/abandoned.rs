//! Requests that a guest stops waiting for do not hold up its other host calls.

use torpor_model::host_call::HOST_CALLS_AT_ONCE_MAX;

use super::{GUESTS, result};
use crate::harness::{Cluster, LONG_SLEEP, OPEN_LOOPBACK, Origin, PROBE};

fn with_silent_peers() -> (Cluster, Origin) {
    let (cluster, origin) = (Cluster::start_with(1, &OPEN_LOOPBACK), Origin::start("http"));
    cluster.deploy("probe", PROBE, "limits.timeout = '15min'");
    let grants = format!(
        "[capabilities]\nallowed_outbound_hosts = [{:?}]\nallowed_services = ['probe']",
        origin.url
    );
    cluster.deploy("p2", GUESTS[0].1, &grants);
    (cluster, origin)
}

#[test]
fn a_request_that_is_dropped_is_called_off() {
    let (cluster, origin) = with_silent_peers();
    let callee = format!("http://probe.torpor.internal{LONG_SLEEP}");
    for silent in [format!("{}/silent", origin.url), callee] {
        let dropped = format!("fetch {silent} leave=drop\n").repeat(2 * HOST_CALLS_AT_ONCE_MAX);
        let last = result(&cluster, "p2", &format!("each\n{dropped}fetch {}/", origin.url));
        assert!(last.starts_with("200"), "{last}");
    }
}

#[test]
fn a_timeout_ends_the_wait_behind_other_requests() {
    let (cluster, origin) = with_silent_peers();
    let open = format!("fetch {}/silent leave=keep\n", origin.url).repeat(HOST_CALLS_AT_ONCE_MAX);
    let last = result(&cluster, "p2", &format!("each\n{open}fetch {}/ wait=50", origin.url));
    assert_eq!(last, "error: ErrorCode::ConnectionTimeout");
}
