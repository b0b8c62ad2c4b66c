//! `torpor node drain` and `torpor node remove`. The cluster carries on with either by itself, so
//! the waiting here can be interrupted and taken up again.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use torpor_model::api::{ClusterStatus, MemberStatus};
use torpor_model::{Code, Name};

use crate::client::Client;
use crate::settings::Settings;
use crate::verbs::cluster::status::obstacles;
use crate::{exit, output};

const LOOK_AFTER: Duration = Duration::from_millis(250);
/// For how long the answers may come from a node that cannot know: the member that leaves, while it hears
/// no other, or one that has not heard of the order.
const ALONE_MAX: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// The member's name
    node: Name,
    /// Return once the cluster has taken the order
    #[arg(long)]
    no_wait: bool,
}

pub async fn drain(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let (client, Arguments { node, no_wait }) = (settings.client()?, arguments);
    let epoch = client.drain_member(&node).await?.map_epoch;
    if no_wait {
        return report(&node, "draining", settings);
    }
    wait(&client, &node, epoch, MemberStatus::is_drained).await?;
    report(&node, "drained", settings)
}

pub async fn remove(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let (client, Arguments { node, no_wait }) = (settings.client()?, arguments);
    // The member itself may be shut out before it hears that it is removed.
    let others = settings.client_beside(&node)?;
    let epoch = client.remove_member(&node).await?.map_epoch;
    settings.edit_cluster_file(|nodes| nodes.retain(|it| it.name != node.as_str()))?;
    output::progress(format_args!(
        "Contexts that are saved already, and clients with only ca.pem, go on trusting the certificate of {node}. \
         Destroy its credentials, or run `torpor cluster rotate certificates` afterwards."
    ));
    if no_wait {
        return report(&node, "leaving", settings);
    }
    wait(&others, &node, epoch, |_| false).await?;
    report(&node, "removed", settings)
}

/// Waits until the member is `done`, or is no member any more, by a map of `epoch` or later.
async fn wait(
    client: &Client,
    node: &Name,
    epoch: u64,
    done: fn(&MemberStatus) -> bool,
) -> anyhow::Result<()> {
    let (mut shown, mut told, mut in_company) = (None, BTreeSet::new(), Instant::now());
    loop {
        let status: ClusterStatus = match client.get("/v1/cluster".into()).await {
            Err(error) if exit::is(&error, Code::Forbidden) => {
                // So says the member itself, once it has left.
                let removed = client.entry().await?.1.removed;
                return if removed.contains(&node.to_string()) { Ok(()) } else { Err(error) };
            }
            status => status?,
        };
        if status.map_epoch < epoch {
            anyhow::ensure!(
                in_company.elapsed() < ALONE_MAX,
                "the node that answers has not heard of the order, so it cannot tell whether \
                 {node} has left: give another one with --server"
            );
            tokio::time::sleep(LOOK_AFTER).await;
            continue;
        }
        let member = status.members.iter().find(|member| member.name == *node);
        let Some(member) = member.filter(|member| !done(member)) else { return Ok(()) };
        if status.members.iter().any(|other| other.alive && other.name != *node) {
            in_company = Instant::now();
        }
        anyhow::ensure!(
            in_company.elapsed() < ALONE_MAX,
            "{node} hears no other member, so it cannot tell whether it has left: \
             give another one with --server"
        );
        if shown.replace(member.groups) != Some(member.groups) {
            match member.groups {
                0 => output::progress(format_args!("{node} has no groups, and finishes its calls")),
                groups => output::progress(format_args!("{node} still has {groups} groups")),
            }
        }
        for obstacle in obstacles(&status).into_iter().filter(|_| member.groups > 0) {
            if told.insert(obstacle.clone()) {
                output::progress(format_args!("{obstacle}"));
            }
        }
        tokio::time::sleep(LOOK_AFTER).await;
    }
}

fn report(node: &Name, state: &str, settings: &Settings) -> anyhow::Result<()> {
    let result = serde_json::json!({"name": node, "state": state});
    output::result(settings.json, &result, format_args!("{node} is {state}"))
}
