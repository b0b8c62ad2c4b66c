//! `torpor cluster recover`. It shows a plan, and carries out only the plan whose code it is given.

use anyhow::bail;
use torpor_model::Name;
use torpor_model::cluster_file::ClusterFileNode;
use torpor_model::recovery::{
    Disk, LostGroup, LostReplica, RecoverBody, RecoveryPlan, Refill, Source,
};

use crate::client::Client;
use crate::exit::Exit;
use crate::local::readiness::group_name;
use crate::output;
use crate::settings::Settings;

const LOSSES: &str = "\
    A shard that may lose something loses what its source lacks:\n  \
      - Deploys, deletes, secrets, key-value writes, and tokens that were made.\n  \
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
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { confirm, empty, from_backup } = arguments;
    let (flag, without_survivor) = match (empty, from_backup) {
        (true, _) => (" --empty", Some(Refill::Empty)),
        (_, true) => (" --from-backup", Some(Refill::Backup)),
        _ => ("", None),
    };
    let client = settings.client()?;
    let body = |confirm| RecoverBody { confirm, without_survivor, unix_ms: Some(super::unix_ms()) };
    let mut plan = client.recover(&body(None)).await?;
    let listed = settings.cluster_file()?.map(|file| file.nodes).unwrap_or_default();
    if !plan.groups.is_empty() {
        refuse_running(&plan, &listed, &client, settings).await?;
    }
    add_unknown(&mut plan, &listed)?;
    if confirm.is_some() {
        let body = body(confirm);
        let mut plan = output::waiting(|| "recovering".into(), client.recover(&body)).await?;
        add_unknown(&mut plan, &listed)?;
        return output::result(
            settings,
            &plan,
            format_args!("{}{}", describe(&plan), next_steps(&plan, &listed)),
        );
    }
    if plan.groups.is_empty() {
        return output::result(
            settings,
            &plan,
            "Every group has a quorum. There is nothing to recover.",
        );
    }
    output::result(settings, &plan, describe(&plan))?;
    if plan.groups.iter().all(|group| group.source == Source::Nothing) {
        bail!(Exit::Refused.because("no replica has anything: give --from-backup or --empty"));
    }
    bail!(Exit::Refused.because(format_args!(
        "nothing was changed. If a silent member can be started with its disk, do that instead. \
         If groups only wait for one after a reboot, see `torpor cluster trust-disks`. \
         Otherwise make sure that no client reaches one, and run:\n  \
         torpor cluster recover{flag} --confirm {}",
        plan.code
    )))
}

/// Those who made the plan may have missed the joining of members, which are then silent too.
fn add_unknown(plan: &mut RecoveryPlan, listed: &[ClusterFileNode]) -> anyhow::Result<()> {
    for node in listed {
        let name = node.name.parse()?;
        if !plan.answered.contains(&name) && !plan.silent.contains(&name) {
            plan.silent.push(name);
        }
    }
    Ok(())
}

/// A node that runs and takes no part may belong to a quorum, whether or not the plan knows of it.
async fn refuse_running(
    plan: &RecoveryPlan,
    listed: &[ClusterFileNode],
    client: &Client,
    settings: &Settings,
) -> anyhow::Result<()> {
    let listed = listed.iter().map(|node| node.control.parse());
    let addresses = listed.chain(settings.server.iter().cloned().map(Ok));
    let running = client.running(addresses.collect::<Result<_, _>>()?).await;
    if let Some(name) = running.into_iter().filter(|it| !plan.answered.contains(it)).min() {
        bail!(Exit::Conflict.because(format_args!(
            "{name} is running, but the others do not reach it: mend the network, or stop {name}"
        )));
    }
    Ok(())
}

fn describe(plan: &RecoveryPlan) -> String {
    let heads = ["GROUP", "SHARE", "REPLICAS (LAST TERM/ENTRY)", "GOES ON FROM", "LOSES"];
    let table = output::table(heads, plan.groups.iter().map(row));
    let silent: Vec<_> = plan.silent.iter().map(Name::as_str).collect();
    let silent = if silent.is_empty() { "none".into() } else { silent.join(" ") };
    let loses = |it: &LostGroup| it.may_lose && !it.root && it.source != Source::Nothing;
    let losses = if plan.groups.iter().any(loses) { LOSSES } else { "" };
    format!("Silent members: {silent}\n\n{table}\n{losses}")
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

fn next_steps(plan: &RecoveryPlan, listed: &[ClusterFileNode]) -> String {
    let mut text = "\n\nThat is done. Each group has one replica until it is copied to others: \
        watch `torpor cluster status`."
        .to_owned();
    if plan.components_lost > 0 {
        let lost = plan.components_lost;
        text += &format!("\nNo copy was left of {lost} components. Deploy their services again.");
    }
    let is_listed = |name: &Name| listed.iter().any(|node| node.name == name.as_str());
    for name in plan.silent.iter().filter(|name| !listed.is_empty() && !is_listed(name)) {
        text += &format!(
            "\n{name} is not in the cluster file. If it was removed, run: torpor node remove {name}"
        );
    }
    let waiting = plan.groups.iter().filter(|group| group.source == Source::Backup);
    for node in waiting.map(|group| &group.node).collect::<std::collections::BTreeSet<_>>() {
        text += &format!("\nStop {node}, and run there: torpor node seed BACKUP --config FILE");
    }
    text
}
