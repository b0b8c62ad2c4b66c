//! `torpor cluster upgrade`. The cluster records each step, so the command can be run again at any point.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use serde::Deserialize;
use torpor_model::Name;
use torpor_model::api::Membership;
use torpor_model::upgrade::{Check, Order, Program, ProgramStatus, Slot, Step};

use crate::client::Client;
use crate::exit::{self, Exit};
use crate::output;
use crate::settings::Settings;

const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// For any wait but that for a check, which compiles. A restart fits in it.
const STANDSTILL_MAX: Duration = Duration::from_secs(30);
const FAILURES_SHOWN_MAX: usize = 5;

#[derive(clap::Args)]
pub struct Arguments {
    /// Switch back to the installed program, if that has the same format of the store
    #[arg(long)]
    back: bool,
    /// Only have the nodes check the program and compile their code for it, and list the services that need a new build
    #[arg(long)]
    prepare: bool,
    /// Keep the running release, and drop any switch that is only prepared
    #[arg(long, conflicts_with_all = ["back", "prepare"])]
    confirm: bool,
}

/// The part of `GET /v1/cluster` that the release before this one has too.
#[derive(Deserialize)]
struct ClusterStatus {
    members: Vec<MemberStatus>,
}

#[derive(Deserialize)]
struct MemberStatus {
    name: Name,
    ready: bool,
    membership: Membership,
    program: Option<ProgramStatus>,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let client = settings.client()?;
    let report = |program: Program, text: String| output::result(settings.json, &program, text);
    if arguments.confirm {
        let order = client.upgrade(Step::Confirm {}).await?;
        exit::took_effect("The order is recorded, and a member follows it when it starts.");
        let (running, absent) = all_follow(&client, order, |_, it| Some(it.running)).await?;
        return report(running, format!("{running} is confirmed.{absent}"));
    }
    let program = if arguments.back { Slot::Installed } else { Slot::Next };
    let order = client.upgrade(Step::Prepare { program }).await?;
    output::progress("The members check the program, and compile their code for it.");
    let checked = all_follow(&client, order, |_, it| match it.check {
        Some(Check::Passed(next)) => Some((it.running, next)),
        _ => None,
    });
    let refusal = |error| Exit::Refused.because(format_args!("no node has switched: {error:#}"));
    let ((running, next), absent) = checked.await.map_err(refusal)?;
    if arguments.prepare {
        output::waiting(
            || "looking for services that need a new build".into(),
            super::outdated::report(&client),
        )
        .await?;
    }
    if next == running {
        return report(next, format!("The cluster runs {next} already."));
    }
    let raises_format = next.store_format > running.store_format;
    if raises_format {
        output::progress(format_args!(
            "The switch raises the stores to format {}, which {} cannot read. The only way back is to restore a backup from before it.",
            next.store_format, running.release
        ));
    }
    if arguments.prepare {
        return report(next, format!("All members can switch to {next}.{absent}"));
    }
    let order = client.upgrade(Step::Switch {}).await?;
    exit::took_effect("The switch is recorded, and a member follows it when it starts.");
    output::progress(format_args!("They switch from {running} to {next}."));
    let serves =
        all_follow(&client, order, |member, it| (it.running == next && member.ready).then_some(()));
    let ((), absent) = serves.await?;
    let advice = match (arguments.back, raises_format) {
        (true, _) => "",
        (false, true) => "\nNow install it on every machine.",
        (false, false) => "\nNow install it on every machine, or return with `--back`.",
    };
    report(next, format!("All members run {next}.{absent}{advice}"))
}

/// Waits until each member has `order`, and `result` gives the same for all of them. Also returns a line about
/// those that the cluster goes on without.
async fn all_follow<T: PartialEq>(
    client: &Client,
    order: Order,
    result: impl Fn(&MemberStatus, &ProgramStatus) -> Option<T>,
) -> anyhow::Result<(T, String)> {
    let (awaited, mut stalls) = (RefCell::new(Vec::new()), Stalls::default());
    let watch = async {
        loop {
            let ClusterStatus { mut members } = client.get("/v1/cluster".into()).await?;
            let is_absent =
                |it: &mut MemberStatus| it.program.is_none() && it.membership != Membership::Active;
            let absent = Vec::from_iter(members.extract_if(.., is_absent).map(|it| it.name));
            check(&members, order)?;
            let result_of = |member: &MemberStatus| {
                result(member, member.program.as_ref().filter(|it| it.order == order)?)
            };
            let unfinished = members.iter().filter(|it| result_of(it).is_none());
            stalls.look(unfinished.clone(), order, Instant::now())?;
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
                let line = format!("\nBut {} did not answer.", output::names(&absent));
                return Ok((common, if absent.is_empty() { String::new() } else { line }));
            }
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
    };
    output::waiting(|| format!("waiting for {}", output::names(&*awaited.borrow())), watch).await
}

/// How long each member has been awaited in all, apart from its check. One that crashes changes its state for ever.
#[derive(Default)]
struct Stalls {
    times: BTreeMap<Name, Duration>,
    looked: Option<Instant>,
}

impl Stalls {
    fn look<'a>(
        &mut self,
        awaited: impl Iterator<Item = &'a MemberStatus>,
        order: Order,
        now: Instant,
    ) -> anyhow::Result<()> {
        let passed = now - self.looked.replace(now).unwrap_or(now);
        for member in awaited {
            let state = match &member.program {
                None => "is silent".into(),
                Some(it) if it.order != order => "has not heard the order".into(),
                Some(it) if it.is_switching() => format!("still runs {}", it.running),
                Some(_) if order.prepare.is_some() => continue,
                Some(it) => format!("runs {}, but is not ready. Its /readyz says why", it.running),
            };
            let time = self.times.entry(member.name.clone()).and_modify(|it| *it += passed);
            ensure!(*time.or_default() < STANDSTILL_MAX, "{} {state}", member.name);
        }
        Ok(())
    }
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn member(program: Option<ProgramStatus>) -> [MemberStatus; 1] {
        let member =
            json!({"name": "n2", "ready": false, "membership": "active", "program": program});
        [serde_json::from_value(member).unwrap()]
    }

    #[test]
    fn the_status_of_the_release_before_this_one_is_understood() {
        let packed = &include_bytes!("../../../tests/releases/0.5.0.tar.zst")[..];
        let mut archive =
            tar::Archive::new(ruzstd::decoding::StreamingDecoder::new(packed).unwrap());
        let mut files = archive.entries().unwrap().map(Result::unwrap);
        let file = files.find(|it| *it.path_bytes() == *b"answers/cluster.json").unwrap();
        let ClusterStatus { members } = serde_json::from_reader(file).unwrap();
        let releases = members.into_iter().map(|it| it.program.unwrap().running.to_string());
        assert_eq!(Vec::from_iter(releases), ["0.5.0 (protocol 7)"; 3]);
    }

    #[test]
    fn a_member_that_crashes_again_and_again_is_not_awaited_without_end() {
        let switch = Order { number: 2, ..Order::default() };
        for order in [switch, Order { prepare: Some(Slot::Next), ..switch }] {
            let (mut stalls, began) = (Stalls::default(), Instant::now());
            assert!((0..100).any(|second| {
                let program = ProgramStatus { order, ..Default::default() };
                let members = member(Some(program).filter(|_| second % 4 == 0));
                stalls.look(members.iter(), order, began + Duration::from_secs(second)).is_err()
            }));
        }
    }

    #[test]
    fn only_a_check_is_awaited_without_end() {
        let waits = |order: Order, program: Option<ProgramStatus>| {
            let members = member(program);
            let (mut stalls, began) = (Stalls::default(), Instant::now());
            stalls.look(members.iter(), order, began).unwrap();
            stalls.look(members.iter(), order, began + STANDSTILL_MAX).map_err(|it| it.to_string())
        };
        let with = |order| Some(ProgramStatus { order, ..Default::default() });
        let switch = Order { number: 2, ..Order::default() };
        let prepare = Order { prepare: Some(Slot::Next), ..switch };
        assert_eq!(waits(prepare, with(prepare)), Ok(()));
        assert_eq!(waits(prepare, None).unwrap_err(), "n2 is silent");
        assert!(waits(prepare, with(Order::default())).unwrap_err().contains("has not heard"));
        assert!(waits(switch, with(switch)).unwrap_err().contains("is not ready"));
    }
}
