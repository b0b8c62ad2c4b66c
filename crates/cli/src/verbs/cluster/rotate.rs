//! `torpor cluster rotate`. It begins only once every member has answered, and can be run again.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use torpor_model::api::{ClusterStatus, MemberStatus};
use torpor_model::cluster_file::{AUTHORITY_FILE_NAME, ClusterFile};
use torpor_model::{Code, Name};
use torpor_server::{Holder, Rotated, Rotation, Step, write_durably};
use torpor_tls::Authority;

use super::Secrets;
use crate::client::{Address, Client};
use crate::exit::{self, Exit};
use crate::output;
use crate::settings::Settings;

const CREDENTIALS: &str = "/v1/node/credentials";

#[derive(clap::Args)]
pub struct Arguments {
    what: What,
    #[command(flatten)]
    secrets: Secrets,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum What {
    /// The authority, and every member's certificate and key
    Certificates,
    /// The operator's token
    Token,
}

/// Nodes, of which some may have the next token already.
struct Nodes<'a> {
    path: &'a Path,
    file: ClusterFile,
    next_token: Option<&'a str>,
    /// The one in the secrets, as the cluster file may have the next one already.
    old_token: Option<String>,
    /// Whether any node has shown that it has the next token.
    is_taken: Cell<bool>,
}

pub async fn run(
    Arguments { what, secrets }: Arguments,
    settings: &Settings,
) -> anyhow::Result<()> {
    let (path, file) = (settings.cluster_path()?.zip(settings.cluster_file()?))
        .ok_or_else(|| Exit::Usage.because("rotating takes the cluster file: give --cluster"))?;
    let listed = Address::controls(&file)?;
    if let Some(server) = settings.server.iter().find(|server| !listed.contains(server)) {
        anyhow::bail!(Exit::Usage.because(format_args!(
            "{} does not list {server}: give that cluster's file with --cluster",
            path.display()
        )));
    }
    let rotated = match what {
        What::Certificates => Rotated::Certificates,
        What::Token => Rotated::Token,
    };
    let rotation = Rotation::open(&secrets.dir(settings)?, rotated)?;
    let (next_token, old_token) = (rotation.new_token(), rotation.old_token());
    let nodes = Nodes { path: &path, file, next_token, old_token, is_taken: false.into() };
    let roll_call = nodes.roll_call(&rotation).await;
    // Members pass it on, and the operator needs it to remove one that holds the rotation up.
    // If the file has another token than the secrets, they may be a copy whose next token is void.
    let is_due = nodes.is_taken.get() && nodes.old_token.as_ref() == Some(&nodes.file.token);
    if let Some(token) = next_token.filter(|_| is_due) {
        settings.edit_cluster_file_at(&path, |file| file.token = token.into())?;
    }
    let mut members = roll_call?;

    let authority = path.with_file_name(AUTHORITY_FILE_NAME);
    rotation.begin()?;
    exit::took_effect("The cluster serves, and the rotation may be unfinished. Run this again.");
    if rotated == Rotated::Certificates {
        write_durably(&authority, rotation.both_authorities().as_bytes())?;
    }
    for (taken, step) in rotated.steps().iter().enumerate() {
        if taken > 0 {
            let earlier = std::mem::replace(&mut members, nodes.roll_call(&rotation).await?);
            let is_known = |holder: &Holder| earlier.iter().any(|it| it.name == holder.name);
            ensure!(members.iter().all(is_known), "a member has joined meanwhile");
        }
        for holder in &members {
            let update = rotation.update(*step, holder)?;
            let put = async |node: Client| node.put_credentials(CREDENTIALS, &update).await;
            nodes.ask(holder.name.as_str(), put).await.with_context(|| holder.name.clone())?;
        }
        output::progress(match step {
            Step::TrustBoth => "All members trust the new authority, beside the old one.",
            Step::ShowNew => "All members have new certificates.",
            Step::TrustNew => "No member trusts the old authority.",
            Step::TakeToken => "All members take the new token, and not the old one.",
        });
    }
    let (changed, holds, outdated) = match rotation.new_token() {
        Some(token) => {
            tokio::time::sleep(Rotation::old_token_lasts()).await;
            settings.edit_cluster_file_at(&path, |file| file.token = token.into())?;
            (&path, "token", "")
        }
        None => {
            write_durably(&authority, rotation.new_authority().as_bytes())?;
            (
                &authority,
                "authority",
                "\nCopies of nodes' credentials and join tokens are now void.",
            )
        }
    };
    rotation.finish()?;
    let text = format!(
        "The new {holds} is in {}: give it to all who used the old one.{outdated}",
        changed.display()
    );
    let members: Vec<_> = members.iter().map(|holder| &holder.name).collect();
    output::result(settings.json, &serde_json::json!({"file": changed, "members": members}), text)
}

impl Nodes<'_> {
    async fn roll_call(&self, rotation: &Rotation) -> anyhow::Result<Vec<Holder>> {
        let mut holders = Vec::new();
        for name in self.members().await? {
            let get = async |node: Client| node.get::<Holder>(CREDENTIALS.into()).await;
            let holder = self.ask(name.as_str(), get).await.with_context(|| missing(&name))?;
            rotation.check(&holder)?;
            ensure!(holder.name == name, "{} answers at the address of {name}", holder.name);
            holders.push(holder);
        }
        rotation.check_progress(&holders)?;
        // After a rotation that was interrupted they may differ.
        let token_serial = holders.iter().map(|it| it.token_serial).max().unwrap_or_default();
        Ok(holders.into_iter().map(|holder| Holder { token_serial, ..holder }).collect())
    }

    /// Those of the newest map that any listed node has, if none of them may have a newer one. A node
    /// that is cut off does not know of later members. Each is asked alone, as they may differ in the token.
    async fn members(&self) -> anyhow::Result<Vec<Name>> {
        let get = async |node: Client| node.get::<ClusterStatus>("/v1/cluster".into()).await;
        let (mut newest, mut silent) = (None::<ClusterStatus>, BTreeMap::new());
        for node in &self.file.nodes {
            match self.ask(&node.name, get).await {
                Ok(status) => {
                    newest = newest.into_iter().chain([status]).max_by_key(|it| it.map_epoch)
                }
                Err(error) => _ = silent.insert(node.name.as_str(), error),
            }
        }
        let Some(newest) = newest else {
            let unlisted = || anyhow!("{} lists no node", self.path.display());
            return Err(silent.into_values().next().unwrap_or_else(unlisted));
        };
        let member = |MemberStatus { name, .. }| match silent.remove(name.as_str()) {
            Some(error) => Err(error.context(missing(&name))),
            None => Ok(name),
        };
        newest.members.into_iter().map(member).collect()
    }

    async fn ask<T>(
        &self,
        member: &str,
        request: impl AsyncFn(Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let nodes = self.file.nodes.iter().filter(|it| it.name == member);
        let servers = nodes.map(|node| node.control.parse::<Address>());
        let trusting = |it: Address| it.trusting(&Authority::of_members(self.path, &self.file));
        let servers = servers.map(|it| it.map(trusting)).collect::<Result<Vec<_>, _>>()?;
        ensure!(!servers.is_empty(), "{} does not list it", self.path.display());
        let client =
            |token: &str| Client::new(servers.clone(), Some(token.into())).map(Client::for_member);
        let mut result = request(client(&self.file.token)?).await;
        // A peer may pass the next token on during any of these, so that one is also tried last.
        for token in
            [self.next_token, self.old_token.as_deref(), self.next_token].into_iter().flatten()
        {
            if result.as_ref().is_err_and(|error| exit::is(error, Code::Unauthorized)) {
                result = request(client(token)?).await;
                self.is_taken.update(|it| it || result.is_ok() && Some(token) == self.next_token);
            }
        }
        result
    }
}

fn missing(member: &Name) -> String {
    format!("every member must take part, so start {member} or remove it")
}
