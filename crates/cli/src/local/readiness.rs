//! Waits for every node of a local cluster, and meanwhile says what each is waiting for.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures_util::future::join_all;
use http::{Request, request};
use serde::de::DeserializeOwned;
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
    loop {
        let tokens = torpor_server::operator_tokens(dir)?;
        let token = &tokens[refusals % tokens.len()];
        let polls =
            nodes.iter().map(async |node| (check(node, token, nodes).await, node.name.clone()));
        let (mut waiting, mut shut_out) = (Vec::new(), BTreeSet::new());
        for (status, name) in join_all(polls).await {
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
    folder: &[ClusterFileNode],
) -> anyhow::Result<NodeStatus> {
    let status: NodeStatus = ask((node, token), Request::get("/v1/node"), Bytes::new()).await?;
    let awaited = BTreeSet::from_iter(status.replicas.iter().flat_map(|it| &it.waits_for));
    let awaited = awaited.iter().map(|name| folder.iter().find(|it| it.name == name.as_str()));
    if let Some(awaited) = awaited.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty()) {
        // The next round tries again.
        _ = vouch_for_lone_root(node, &awaited, token).await;
    }
    anyhow::ensure!(status.ready || status.shut_out, explain(&status));
    Ok(status)
}

/// No member can vouch for the disk of the root's only replica. But the folder has all their disks,
/// and one of those would have a later map if the root had gone on without this one.
async fn vouch_for_lone_root(
    node: &ClusterFileNode,
    awaited: &[&ClusterFileNode],
    token: &str,
) -> anyhow::Result<()> {
    let view =
        |node| ask::<ClusterStatus>((node, token), Request::get("/v1/cluster"), Bytes::new());
    let ClusterStatus { groups, members, map_epoch, .. } = view(node).await?;
    let is_own = |name: &Name| name.as_str() == node.name;
    if groups.iter().any(|it| it.root && it.replicas.iter().all(is_own)) {
        for member in awaited {
            anyhow::ensure!(view(member).await?.map_epoch <= map_epoch);
        }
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::sync::mpsc::{Receiver, channel};

    use serde_json::json;
    use torpor_model::upgrade::ProgramStatus;

    use super::*;

    /// It takes n1 for the root's only replica, which waits for n2. Gives the first lines of its requests.
    fn node(name: &str, map_epoch: Option<u64>) -> (ClusterFileNode, Receiver<String>) {
        let (listener, (tell, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
        let control = listener.local_addr().unwrap().to_string();
        let both_answers = json!({
            "name": name, "ready": false, "cells": { "total": 1, "busy": 0 }, "queued_calls": 0,
            "wanted_components": 0, "map_epoch": map_epoch, "members": [], "moves": 0,
            "engine": "", "stopping": false, "shut_out": false, "program": ProgramStatus::default(),
            "groups": [{ "group": 0, "root": true, "replicas": ["n1"], "waits_for": [] }],
            "replicas": [{
                "group": 0, "leads": false, "votes": false, "holds_route_lease": false,
                "waits_for": ["n2"], "term": 1, "applied": 1,
            }],
        });
        let body = both_answers.to_string();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten().filter(|_| map_epoch.is_some()) {
                let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
                _ = tell.send(lines.next().unwrap_or_default());
                let length = body.len();
                _ = write!(&stream, "HTTP/1.1 200 OK\r\ncontent-length: {length}\r\n\r\n{body}");
                std::thread::spawn(move || std::io::copy(&mut &stream, &mut std::io::sink()));
            }
        });
        let (name, calls, data) = (name.into(), String::new(), Default::default());
        (ClusterFileNode { name, calls, control, pid: 0, data, command: Vec::new() }, requests)
    }

    #[tokio::test]
    async fn a_lone_root_is_vouched_for_only_once_its_members_have_shown_no_later_map() {
        for (members_map, is_vouched) in [(None, false), (Some(6), false), (Some(5), true)] {
            let ((lone, requests), (member, _)) = (node("n1", Some(5)), node("n2", members_map));
            let folder = [lone, member];
            let why = check(&folder[0], "token", &folder).await.unwrap_err();
            assert!(why.to_string().starts_with("it waits for n2"), "{why}");
            assert_eq!(requests.try_iter().any(|it| it.contains("trust-disks")), is_vouched);
        }
    }
}
