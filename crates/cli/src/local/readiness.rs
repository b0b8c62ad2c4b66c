//! Waits for every node of a local cluster, and meanwhile says what each is waiting for.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use http::Request;
use tokio::task::JoinSet;
use tokio::time::Instant;
use torpor_model::api::{NodeStatus, ReplicaStatus};
use torpor_model::cluster_file::ClusterFileNode;
use torpor_model::{Code, Problem, Span};

use crate::client::{self, exchange};
use crate::exit::{self, Stop};
use crate::output;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

pub const WAITING_ADVICE: &str = "After a reboot, a node cannot tell by itself whether its disk was \
    put back in time. Start the members that are waited for. If they cannot come back, and no disk \
    was put back, run `torpor cluster trust-disks`.";

/// Returns once all nodes are ready in the same round, with the token that they take. After a rotation
/// that was interrupted, that may be the next one in `dir`.
pub async fn wait(dir: &Path, nodes: &[ClusterFileNode], limit: Span) -> anyhow::Result<String> {
    let start = Instant::now();
    let mut reported = start;
    let mut refusals = 0;
    loop {
        let tokens = torpor_server::operator_tokens(dir)?;
        let token = &tokens[refusals % tokens.len()];
        let mut polls = JoinSet::new();
        for node in nodes {
            let (node, token) = (node.clone(), token.clone());
            polls
                .spawn(async move { check(&node, &token).await.err().map(|why| (node.name, why)) });
        }
        let waiting: Vec<_> = polls.join_all().await.into_iter().flatten().collect();
        refusals += usize::from(waiting.iter().any(|(_, why)| exit::is(why, Code::Unauthorized)));
        let mut waiting: Vec<_> =
            waiting.iter().map(|(name, why)| format!("\n  {name}: {why:#}")).collect();
        waiting.sort();
        let waiting = waiting.concat();
        if waiting.is_empty() {
            return Ok(token.clone());
        }
        if start.elapsed() >= limit.0 {
            anyhow::bail!(
                "not ready after {limit}{waiting}\n\
                 A large cluster may need a longer --wait. \
                 A group that has lost most of its disks never becomes ready, \
                 unless `torpor cluster recover` is run while this waits."
            );
        }
        if reported.elapsed() >= REPORT_INTERVAL {
            output::progress(format_args!("Still waiting for{waiting}"));
            reported = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Fails with the reason why `node` is not ready.
async fn check(node: &ClusterFileNode, token: &str) -> anyhow::Result<()> {
    let request = Request::get("/v1/node").header("authorization", format!("Bearer {token}"));
    let answer =
        exchange(&node.control.parse()?, request.body(Bytes::new())?, POLL_TIMEOUT).await?;
    if !answer.status().is_success() {
        let problem = client::parse::<Problem>(&answer);
        anyhow::bail!(Stop::from(
            problem.with_context(|| format!("it answers {}", answer.status()))?
        ));
    }
    let status: NodeStatus = client::parse(&answer)?;
    anyhow::ensure!(status.ready, explain(&status));
    Ok(())
}

fn explain(status: &NodeStatus) -> String {
    let groups = |lacking: fn(&ReplicaStatus) -> bool| {
        let lacking = status.replicas.iter().filter(|replica| lacking(replica));
        lacking.map(|replica| group_name(replica.group)).collect::<Vec<_>>().join(", ")
    };
    let silent = groups(|replica| !replica.votes);
    let leaseless = groups(|replica| replica.group != 0 && !replica.holds_route_lease);
    let awaited: BTreeSet<_> = status.replicas.iter().flat_map(|it| &it.waits_for).collect();
    if !awaited.is_empty() {
        format!("it waits for {}. {WAITING_ADVICE}", output::names(awaited))
    } else if status.wanted_components > 0 {
        format!("it is fetching {} components from its peers", status.wanted_components)
    } else if !silent.is_empty() {
        format!("it needs its peers to confirm or refill its disk before it votes in {silent}")
    } else if !leaseless.is_empty() {
        format!("no leader has granted it a route lease for {leaseless}")
    } else {
        "it is still starting".into()
    }
}

pub fn group_name(group: u32) -> String {
    if group == 0 { "root".into() } else { format!("shard {group}") }
}
