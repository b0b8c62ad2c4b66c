//! `torpor cluster recover`. It shows a plan, and signs and carries out only the plan whose code it is given.

use anyhow::{Context, bail};
use torpor_model::Name;
use torpor_model::cluster_file::ClusterFileNode;
use torpor_model::recovery::{
    Disk, LostGroup, LostReplica, RecoverBody, RecoveryPlan, Refill, SignedNotice, Source,
};

use super::Secrets;
use crate::client::{Client, Health};
use crate::exit::Exit;
use crate::local::readiness::group_name;
use crate::output;
use crate::settings::Settings;

const LOSSES: &str = "\
    A shard that may lose something loses what its source lacks:\n  \
      - Deploys, deletes, secrets, key-value writes, and tokens that were made.\n  \
      - Suspensions of tenants, and deletions that no other shard has begun to carry out. Send them again.\n  \
      - Recorded outcomes. Such a key runs again if it is sent again.\n\
    Its tenants' tokens are suspended, as any may have been revoked: see `torpor tenant reinstate`.\n\
    Its services' next generations skip far ahead, and its schedules miss the ticks until now.";

#[derive(clap::Args)]
pub struct Arguments {
    /// Carry out the plan that was shown with this code
    #[arg(long, value_name = "CODE")]
    confirm: Option<String>,
    /// Let a shard with no survivor go on with nothing in it
    #[arg(long)]
    empty: bool,
    /// Let a shard with no survivor wait for `torpor node seed`
    #[arg(long, conflicts_with = "empty")]
    from_backup: bool,
    /// Shut out this member of the cluster file, of which no survivor has heard; may be repeated
    #[arg(long, value_name = "NAME")]
    give_up: Vec<Name>,
    /// Go on with this member, although the cluster file no longer lists it; may be repeated
    #[arg(long, value_name = "NAME")]
    keep: Vec<Name>,
    /// Let a copy of a shut-out node go on alone, so that you can read it. It shuts no other node out
    #[arg(long, conflicts_with_all = ["from_backup", "give_up", "keep"])]
    to_read: bool,
    #[command(flatten)]
    secrets: Secrets,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { confirm, empty, from_backup, give_up, keep, to_read, secrets } = arguments;
    let (flag, without_survivor) = match (empty, from_backup) {
        (true, _) => (" --empty", Some(Refill::Empty)),
        (_, true) => (" --from-backup", Some(Refill::Backup)),
        _ => ("", None),
    };
    let flag = &format!("{flag}{}", if to_read { " --to-read" } else { "" });
    let client = settings.client()?;
    let body = |confirm, notice| {
        let unix_ms = Some(super::unix_ms());
        RecoverBody { confirm, notice, without_survivor, unix_ms, to_read }
    };
    let mut plan = client.recover(&body(None, None)).await?;
    let listed = settings.cluster_file()?.map(|file| file.nodes).unwrap_or_default();
    let mut doubts = Doubts::default();
    if has_work(&plan) && !to_read {
        let stopped = refuse_running(&plan, &listed, &client, settings).await?;
        doubts = Doubts::of(&plan, &listed, &stopped)?;
    }
    let Some(code) = confirm else {
        plan.silent.extend(doubts.unknown.iter().cloned());
        return show(&plan, &doubts, (flag, to_read), settings);
    };

    let mut notice = None;
    if let Some(text) = plan.notice.filter(|_| code.eq_ignore_ascii_case(&plan.code)) {
        if let Some(doubt) = doubts.beyond(&give_up, &keep).next() {
            bail!(Exit::Conflict.because(doubt));
        }
        let signed = match to_read {
            true => Ok(SignedNotice { notice: text, signatures: Vec::new() }),
            false => secrets.dir(settings).and_then(|dir| torpor_server::sign_notice(&dir, text)),
        };
        notice = Some(signed.context("recovering takes the secrets of the founding")?);
    }
    let body = body(Some(code), notice);
    let mut plan = output::waiting(|| "recovering".into(), client.recover(&body)).await?;
    let unknown = doubts.unknown;
    if !unknown.is_empty() {
        // `node remove` cannot, as they are no members.
        let is_unknown = |node: &ClusterFileNode| unknown.iter().any(|it| it.as_str() == node.name);
        settings.edit_cluster_file(|nodes| nodes.retain(|node| !is_unknown(node)))?;
    }
    let steps = if to_read { "\n\nThat is done.".into() } else { next_steps(&plan) };
    plan.silent.extend(unknown);
    output::result(settings.json, &plan, format_args!("{}{steps}", describe(&plan, to_read)))
}

fn has_work(plan: &RecoveryPlan) -> bool {
    plan.notice.is_some() || !plan.groups.is_empty()
}

/// Where the cluster file shows that the survivors have missed a change of members.
#[derive(Default)]
struct Doubts {
    /// It lists them, and no survivor has heard of them.
    unknown: Vec<Name>,
    /// They take part, and it does not list them.
    unlisted: Vec<Name>,
}

impl Doubts {
    /// Nodes that are `stopped` by an earlier recovery raise none.
    fn of(
        plan: &RecoveryPlan,
        listed: &[ClusterFileNode],
        stopped: &[Name],
    ) -> anyhow::Result<Doubts> {
        let listed = listed.iter().map(|node| node.name.parse());
        let mut unknown: Vec<Name> = listed.collect::<Result<_, _>>()?;
        let mut unlisted = plan.answered.clone();
        unlisted.retain(|name| !unknown.contains(name));
        // Then the operator has gone out of their way to choose this side.
        if plan.shut_out || unlisted == plan.answered {
            unlisted.clear();
        }
        let known = [&plan.answered[..], &plan.silent, &plan.removed, stopped];
        unknown.retain(|name| !known.iter().any(|names| names.contains(name)));
        Ok(Doubts { unknown, unlisted })
    }

    /// The text of each that the operator has not decided.
    fn beyond(&self, given_up: &[Name], kept: &[Name]) -> impl Iterator<Item = String> {
        let unknown = self.unknown.iter().filter(|it| !given_up.contains(it)).map(|name| {
            format!(
                "{name} is in the cluster file, and no survivor has heard of it. It joined while they \
                 were away, so its disk is newer than theirs: start it, or confirm with --give-up {name}"
            )
        });
        let unlisted = self.unlisted.iter().filter(|it| !kept.contains(it)).map(|name| {
            format!(
                "{name} takes part, and is not in the cluster file. It may have been removed while the \
                 others were away: stop it, or confirm with --keep {name}"
            )
        });
        unknown.chain(unlisted)
    }
}

fn show(
    plan: &RecoveryPlan,
    doubts: &Doubts,
    (flag, to_read): (&str, bool),
    settings: &Settings,
) -> anyhow::Result<()> {
    if !has_work(plan) {
        let text = "Every group has a quorum. There is nothing to recover.";
        return output::result(settings.json, plan, text);
    }
    output::result(settings.json, plan, describe(plan, to_read))?;
    if plan.notice.is_none() {
        bail!(Exit::Refused.because("no replica has anything: give --from-backup or --empty"));
    }
    doubts.beyond(&[], &[]).for_each(output::progress);
    let advice = match to_read {
        true => "Make sure that no client reaches this copy",
        false => {
            "If a silent member can be started with its disk, do that instead. \
             If groups only wait for one after a reboot, see `torpor cluster trust-disks`. \
             Otherwise make sure that no client reaches one"
        }
    };
    bail!(Exit::Refused.because(format_args!(
        "nothing was changed. {advice}, and run:\n  torpor cluster recover{flag} --confirm {}",
        plan.code
    )))
}

/// A node that runs and takes no part may belong to a quorum, whether or not the plan knows of it.
/// Returns those that run and do no harm, as they are shut out already.
async fn refuse_running(
    plan: &RecoveryPlan,
    listed: &[ClusterFileNode],
    client: &Client,
    settings: &Settings,
) -> anyhow::Result<Vec<Name>> {
    let listed = listed.iter().map(|node| node.control.parse());
    let addresses = listed.chain(settings.server.iter().cloned().map(Ok));
    let mut apart = client.running(addresses.collect::<Result<_, _>>()?).await;
    apart.retain(|node| !plan.answered.contains(&node.name));
    // On a side that is shut out itself, they may just be cut off from the rest of it.
    let is_harmless = |node: &&Health| node.shut_out && !plan.shut_out;
    let Some(name) = apart.iter().filter(|it| !is_harmless(it)).map(|it| &it.name).min() else {
        return Ok(apart.into_iter().map(|node| node.name).collect());
    };
    bail!(Exit::Conflict.because(match plan.shut_out {
        true => format!(
            "a recovery has shut out {}, and {name} is running. Ask {name} with --server. \
             Or, to give up its side and all that it has acknowledged, stop {name}. \
             Only to read a copy, add --to-read",
            output::names(&plan.answered)
        ),
        false => format!(
            "{name} is running, but the others do not reach it: mend the network, or stop {name}"
        ),
    }))
}

fn describe(plan: &RecoveryPlan, to_read: bool) -> String {
    let silent: Vec<_> = plan.silent.iter().map(Name::as_str).collect();
    let mut text = match (silent.join(" "), plan.done) {
        _ if to_read => {
            "This copy goes on alone for good, and shuts no other node out.\n".to_owned()
        }
        (names, _) if names.is_empty() => "Silent members: none\n".to_owned(),
        (names, false) => format!("Silent members: {names}\nThey will be shut out for good.\n"),
        (names, true) => format!("Silent members: {names}\nThey are shut out for good.\n"),
    };
    if plan.shut_out && !to_read {
        text += &format!(
            "Another recovery had shut out {}. This one goes on from their disks, and gives up \
             all that the other side has acknowledged since. Only to read a copy, add --to-read.\n",
            output::names(&plan.answered)
        );
    }
    if plan.groups.is_empty() {
        return text + "\nEvery group has a quorum among those that answer, and loses nothing.";
    }
    let heads = ["GROUP", "SHARE", "REPLICAS (LAST TERM/ENTRY)", "GOES ON FROM", "LOSES"];
    let table = output::table(heads, plan.groups.iter().map(row));
    let loses = |it: &LostGroup| it.may_lose && !it.root && it.source != Source::Nothing;
    let losses = if plan.groups.iter().any(loses) { LOSSES } else { "" };
    format!("{text}\n{table}\n{losses}")
}

fn row(group: &LostGroup) -> [String; 5] {
    let replica = |LostReplica { name, disk, term, index }: &LostReplica| {
        let state = format!("{name} {disk:?}").to_lowercase();
        if [Disk::Silent, Disk::Empty].contains(disk) {
            state
        } else {
            format!("{state} {term}/{index}")
        }
    };
    let node = &group.node;
    let (source, loss) = match group.source {
        Source::Survivor => (format!("the disk of {node}"), "maybe its latest changes"),
        Source::Map => {
            (format!("the members' map, on {node}"), "maybe the latest changes of members")
        }
        Source::Empty => (format!("nothing, on {node}"), "everything"),
        Source::Backup => (format!("a backup, on {node}"), "all since the backup"),
        Source::Nothing => ("(stays down without --from-backup or --empty)".into(), ""),
    };
    [
        group_name(if group.root { 0 } else { group.group }),
        if group.root {
            String::new()
        } else {
            format!("{:.1}%", f64::from(group.permille) / 10.0)
        },
        group.replicas.iter().map(replica).collect::<Vec<_>>().join(", "),
        source,
        if group.may_lose { loss } else { "nothing" }.into(),
    ]
}

fn next_steps(plan: &RecoveryPlan) -> String {
    let mut text = "\n\nThat is done.".to_owned();
    if !plan.groups.is_empty() {
        text += " Each group has one replica until it is copied to others: \
            watch `torpor cluster status`.";
    }
    if !plan.silent.is_empty() {
        text += "\nA silent member's machine comes back only by `torpor node invite`, with a new \
            name and an empty folder. `torpor node remove` takes the old name out of the cluster file.";
    }
    if plan.components_lost > 0 {
        let lost = plan.components_lost;
        text += &format!("\nNo copy was left of {lost} components. Deploy their services again.");
    }
    let waiting = plan.groups.iter().filter(|group| group.source == Source::Backup);
    for node in waiting.map(|group| &group.node).collect::<std::collections::BTreeSet<_>>() {
        text += &format!("\nStop {node}, and run there: torpor node seed BACKUP --config FILE");
    }
    text
}
