//! `torpor cluster upgrade`. The cluster records each step, so the command can be run again at any point.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use torpor_model::api::{ClusterStatus, MemberStatus, Membership};
use torpor_model::upgrade::{Check, Order, Program, ProgramStatus, Slot, Step};

use crate::client::Client;
use crate::exit::{self, Exit};
use crate::output;
use crate::settings::Settings;

const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// A restart fits in it.
const SILENCE_MAX: Duration = Duration::from_secs(30);
const FAILURES_SHOWN_MAX: usize = 5;

#[derive(clap::Args)]
pub struct Arguments {
    /// Switch back to the installed program
    #[arg(long)]
    back: bool,
    /// Only have the nodes check the program and compile their code for it
    #[arg(long)]
    prepare: bool,
    /// Convert the stores to the running release's format. That may end the way back
    #[arg(long, conflicts_with_all = ["back", "prepare"])]
    confirm: bool,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let client = settings.client()?;
    let report = |program: Program, text: String| output::result(settings.json, &program, text);
    if arguments.confirm {
        let order = client.upgrade(Step::Confirm {}).await?;
        exit::took_effect("Each member converts its store when it hears of this.");
        let running = all_follow(&client, order, |_, it| Some(it.running)).await?;
        return report(running, format!("{running} is confirmed."));
    }
    let program = if arguments.back { Slot::Installed } else { Slot::Next };
    let order = client.upgrade(Step::Prepare { program }).await?;
    output::progress("The members check the program, and compile their code for it.");
    let checked = all_follow(&client, order, |_, it| match it.check {
        Some(Check::Passed(next)) => Some((it.running, next)),
        _ => None,
    });
    let refusal = |error| Exit::Refused.because(format_args!("no node has switched: {error:#}"));
    let (running, next) = checked.await.map_err(refusal)?;
    if next == running {
        return report(next, format!("The cluster runs {next} already."));
    }
    if arguments.prepare {
        return report(next, format!("All members can switch to {next}."));
    }
    let order = client.upgrade(Step::Switch {}).await?;
    exit::took_effect("The switch is recorded, and a member follows it when it starts.");
    output::progress(format_args!("They switch from {running} to {next}."));
    all_follow(&client, order, |member, it| (it.running == next && member.ready).then_some(()))
        .await?;
    let advice = match arguments.back {
        true => "",
        false => "\nKeep it with `torpor cluster upgrade --confirm`, or return with `--back`.",
    };
    report(next, format!("All members run {next}.{advice}"))
}

/// Waits until each member has `order`, and `result` gives the same for all of them.
async fn all_follow<T: PartialEq>(
    client: &Client,
    order: Order,
    result: impl Fn(&MemberStatus, &ProgramStatus) -> Option<T>,
) -> anyhow::Result<T> {
    let (awaited, mut all_heard) = (RefCell::new(Vec::new()), Instant::now());
    let watch = async {
        loop {
            let ClusterStatus { mut members, .. } = client.get("/v1/cluster".into()).await?;
            members.retain(|it| it.program.is_some() || it.membership == Membership::Active);
            check(&members, order)?;
            match members.iter().find(|it| it.program.is_none()) {
                None => all_heard = Instant::now(),
                Some(it) => ensure!(all_heard.elapsed() < SILENCE_MAX, "{} is silent", it.name),
            }
            let result_of = |member: &MemberStatus| {
                result(member, member.program.as_ref().filter(|it| it.order == order)?)
            };
            let unfinished = members.iter().filter(|it| result_of(it).is_none());
            awaited.replace(unfinished.map(|it| it.name.clone()).collect());
            if awaited.borrow().is_empty()
                && let Some((first, common)) =
                    members.first().and_then(|it| Some((it, result_of(it)?)))
            {
                if let Some(other) =
                    members.iter().find(|it| result_of(it).as_ref() != Some(&common))
                {
                    bail!("{} and {} have been given different programs", first.name, other.name);
                }
                return Ok(common);
            }
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
    };
    output::waiting(|| format!("waiting for {}", output::names(&*awaited.borrow())), watch).await
}

fn check(members: &[MemberStatus], order: Order) -> anyhow::Result<()> {
    let mut failures = Vec::new();
    for (name, status) in members.iter().filter_map(|it| Some((&it.name, it.program.as_ref()?))) {
        ensure!(status.order.number <= order.number, "another upgrade has begun meanwhile");
        if let Some(Check::Failed(cause)) = status.check.as_ref().filter(|_| status.order == order)
        {
            failures.push(format!("\n  {name}: {cause}"));
        }
    }
    let shown = failures[..failures.len().min(FAILURES_SHOWN_MAX)].concat();
    ensure!(failures.is_empty(), "{} of {} members failed:{shown}", failures.len(), members.len());
    Ok(())
}
