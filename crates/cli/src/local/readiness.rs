//! Waits for every node of a local cluster, and meanwhile says what each is waiting for.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use http::{Request, request};
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;
use tokio::time::Instant;
use torpor_model::api::{ClusterStatus, DisksTrusted, NodeStatus, ReplicaStatus, TrustDisksBody};
use torpor_model::cluster_file::ClusterFileNode;
use torpor_model::{Code, Name, Problem, Span};

use crate::client::{self, exchange};
use crate::exit::{self, Stop};
use crate::output;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

pub const SHUT_OUT: &str = "a recovery has shut it out, so it serves nothing";
pub const WAITING_ADVICE: &str = "After a reboot, a node cannot tell by itself whether its disk was \
    put back in time. Start the members that are waited for. If they cannot come back, or the \
    wait goes on although they run, and no disk was put back, run `torpor cluster trust-disks`.";

pub struct Ready {
    /// The one that the nodes take. After a rotation that was interrupted, it may be the next one in the folder.
    pub token: String,
    /// The nodes that a recovery has shut out, and that will never be ready.
    pub shut_out: BTreeSet<String>,
}

/// Returns once all nodes that are not shut out are ready in the same round, and there is one.
pub async fn wait(dir: &Path, nodes: &[ClusterFileNode], limit: Span) -> anyhow::Result<Ready> {
    let start = Instant::now();
    let mut reported = start;
    let mut refusals = 0;
    let started: Arc<BTreeSet<_>> = Arc::new(nodes.iter().map(|it| it.name.clone()).collect());
    loop {
        let tokens = torpor_server::operator_tokens(dir)?;
        let token = &tokens[refusals % tokens.len()];
        let mut polls = JoinSet::new();
        for node in nodes {
            let (node, token, started) = (node.clone(), token.clone(), started.clone());
            polls.spawn(async move { (check(&node, &token, &started).await, node.name) });
        }
        let (mut waiting, mut shut_out) = (Vec::new(), BTreeSet::new());
        for (status, name) in polls.join_all().await {
            match status {
                Ok(status) => shut_out.extend(status.shut_out.then_some(name)),
                Err(why) => waiting.push((name, why)),
            }
        }
        if shut_out.len() == nodes.len() {
            waiting.extend(shut_out.iter().map(|name| (name.clone(), anyhow::anyhow!(SHUT_OUT))));
        }
        refusals += usize::from(waiting.iter().any(|(_, why)| exit::is(why, Code::Unauthorized)));
        let mut waiting: Vec<_> =
            waiting.iter().map(|(name, why)| format!("\n  {name}: {why:#}")).collect();
        waiting.sort();
        let waiting = waiting.concat();
        if waiting.is_empty() {
            return Ok(Ready { token: token.clone(), shut_out });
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

async fn ask<T: DeserializeOwned>(
    (node, token): (&ClusterFileNode, &str),
    request: request::Builder,
    body: Bytes,
) -> anyhow::Result<T> {
    let request = request.header("authorization", format!("Bearer {token}")).body(body)?;
    let answer = exchange(&node.control.parse()?, request, POLL_TIMEOUT).await?;
    if !answer.status().is_success() {
        let problem = client::parse::<Problem>(&answer);
        anyhow::bail!(Stop::from(
            problem.with_context(|| format!("it answers {}", answer.status()))?
        ));
    }
    client::parse(&answer)
}

/// Fails with the reason why `node` is not ready, unless it is shut out.
async fn check(
    node: &ClusterFileNode,
    token: &str,
    started: &BTreeSet<String>,
) -> anyhow::Result<NodeStatus> {
    let status: NodeStatus = ask((node, token), Request::get("/v1/node"), Bytes::new()).await?;
    let awaited = Vec::from_iter(status.replicas.iter().flat_map(|it| &it.waits_for));
    if !awaited.is_empty() && awaited.iter().all(|name| started.contains(name.as_str())) {
        // The next round tries again.
        _ = vouch_for_lone_root(node, token).await;
    }
    anyhow::ensure!(status.ready || status.shut_out, explain(&status));
    Ok(status)
}

/// No member can vouch for the disk of the root's only replica. But a folder is put back only as a whole.
async fn vouch_for_lone_root(node: &ClusterFileNode, token: &str) -> anyhow::Result<()> {
    let ClusterStatus { groups, members, .. } =
        ask((node, token), Request::get("/v1/cluster"), Bytes::new()).await?;
    let is_own = |name: &Name| name.as_str() == node.name;
    if groups.iter().any(|it| it.root && it.replicas.iter().all(is_own)) {
        let own = members.into_iter().filter(|it| is_own(&it.name));
        let boots = Some(own.filter_map(|it| Some((it.name, it.boot?))).collect());
        let body = serde_json::to_vec(&TrustDisksBody { boots })?.into();
        let request =
            Request::post("/v1/cluster/trust-disks").header("content-type", "application/json");
        ask::<DisksTrusted>((node, token), request, body).await?;
    }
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
