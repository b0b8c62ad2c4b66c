//! `torpor node invite`.

use anyhow::Context;
use torpor_model::api::{Admission, JoinBody};
use torpor_server::Inviter;

use crate::exit::Exit;
use crate::local::Sizing;
use crate::output;
use crate::settings::Settings;
use crate::verbs::cluster::{Listening, Member, Secrets};

#[derive(clap::Args)]
pub struct Arguments {
    /// NAME=HOST[:PORT][@ZONE], such as n6=10.0.0.6@east
    member: Member,
    #[command(flatten)]
    secrets: Secrets,
    #[command(flatten)]
    listening: Listening,
    #[command(flatten)]
    sizing: Sizing,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { member, secrets, listening, sizing } = arguments;
    let (founder, listed) = member.place(&listening)?;
    let secrets = secrets.dir(settings)?;
    let inviter = Inviter::open(&secrets).context("inviting takes the secrets of the founding")?;
    let client = settings.client()?;
    let domain = client.entry().await?.1.domain;
    let mut config = founder.config(&domain, sizing.cores, sizing.cells);
    config.validate().map_err(|error| Exit::Usage.because(format_args!("{error:#}")))?;

    let holder = client.get("/v1/node/credentials".into()).await?;
    inviter.check(&holder)?;
    config.drill = holder.drill;
    let name = &founder.name;
    let (cluster, zone, peer) = (inviter.cluster_id().clone(), founder.zone, founder.peer);
    let body = JoinBody { cluster, zone, peer };
    let admission: Admission = client.put_member(name, &body).await?;
    let token = inviter.invite(config, &admission)?;
    settings.edit_cluster_file(|nodes| {
        nodes.retain(|node| node.name != listed.name);
        nodes.push(listed);
    })?;
    output::progress(format_args!(
        "{name} is admitted. The token is its private key: give it to `torpor node join` on its machine."
    ));
    output::result(settings.json, &serde_json::json!({"name": name, "token": token}), &token)
}
