//! Canaries that differ from their stable revision in whether they stream.

use super::{FLOW, STREAMING};
use crate::harness::{Answer, Cluster};

const CAPABLE: [&str; 2] = ["guests/capable.wasm", "guests/capable_p3.wasm"];

/// Each side has other code, and its place in `streams` as the variable `side`.
fn with_canary(streams: [bool; 2], rest: &str) -> Cluster {
    let cluster = Cluster::start(1);
    for (side, verb) in [&["deploy"][..], &["deploy", "--canary", "50"]].into_iter().enumerate() {
        let settings = format!("streaming = {}\nvariables.side = '{side}'\n{rest}", streams[side]);
        cluster.manifest("split", CAPABLE[side], &settings);
        cluster.change(verb);
    }
    cluster
}

#[test]
fn a_streaming_canary_gets_only_its_share_of_uploads() {
    let cluster = Cluster::start(1);
    cluster.deploy("flow", FLOW, "");
    cluster.manifest("flow", FLOW, STREAMING);
    cluster.change(&["deploy", "--canary", "50"]);
    let echo = cluster.call(0, "flow", "/echo").post("x".repeat(20_000));
    let streamed = (0..800).filter(|_| echo.send().outcome() == "streaming").count();
    // Seven standard deviations. Two draws would give 600.
    assert!((300..500).contains(&streamed), "{streamed}");
}

#[test]
fn an_upload_runs_one_revisions_code_with_that_revisions_settings() {
    for streams in [[false, true], [true, false]] {
        let cluster = with_canary(streams, "");
        let ask = cluster.call(0, "split", "/").post(format!("env side\n{}", "x".repeat(20_000)));
        let pair = |it: Answer| [it.header("torpor-revision").unwrap(), it.text()].join(" ");
        let pairs = std::collections::BTreeSet::from_iter((0..80).map(|_| pair(ask.send())));
        assert_eq!(pairs.len(), 2, "{pairs:?}");
    }
}

#[test]
fn a_guests_large_call_with_a_key_reaches_the_canary_and_keeps_its_side() {
    let cluster = with_canary([false, true], "sticky_header = 'x-user'");
    let grant = format!("{STREAMING}capabilities.allowed_services = ['split']");
    cluster.deploy("caller", CAPABLE[0], &grant);
    let mut keys = 0..;
    let mut side = |header: &str, bytes| {
        crate::harness::wait_for("a callee that is not refused", || {
            let (key, body) = (keys.next()?, "x".repeat(bytes));
            let fetch =
                format!("fetch http://split.torpor.internal/ idempotency-key={key} {header}");
            let answer =
                cluster.call(0, "caller", "/").post(format!("{fetch}\nenv side\n{body}")).send();
            let revision = answer.text().lines().find(|it| it.starts_with("torpor-revision"))?;
            answer.text().starts_with("200").then(|| revision.to_owned())
        })
    };
    for user in (0..30).map(|it| format!("x-user={it}")) {
        assert_eq!(side(&user, 400_000), side(&user, 1), "{user}");
    }
    let first = side("x-nobody=", 400_000);
    assert!((0..40).any(|_| side("x-nobody=", 400_000) != first));
}
