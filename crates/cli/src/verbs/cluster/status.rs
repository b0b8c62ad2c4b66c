//! `torpor cluster status`.

use std::collections::BTreeSet;

use torpor_model::api::{
    ClusterStatus, DiskTrouble, GroupStatus, LostCode, MemberStatus, Membership,
};

use crate::local::readiness::WAITING_ADVICE;
use crate::output;
use crate::settings::Settings;

pub async fn run(settings: &Settings) -> anyhow::Result<()> {
    let status: ClusterStatus = settings.client()?.get("/v1/cluster".into()).await?;
    let heads = ["NODE", "ZONE", "PEER", "MEMBERSHIP", "GROUPS", "RELEASE", "PROTOCOL", "STATE"];
    let members = output::table(heads, status.members.iter().map(member));
    let groups = output::table(["GROUP", "LEADER", "REPLICAS"], status.groups.iter().map(group));
    let moves = match status.moves {
        0 => String::new(),
        moves => format!("\nGroups that are moving: {moves}"),
    };
    let waits = status.groups.iter().any(|group| !group.waits_for.is_empty());
    let advice = if waits { format!("\n{WAITING_ADVICE}") } else { String::new() };
    let remarks = status
        .members
        .iter()
        .flat_map(ailments)
        .chain(obstacles(&status))
        .chain(reboot_warning(&status));
    let remarks: String = remarks.map(|it| format!("\n{it}")).collect();
    output::result(
        settings.json,
        &status,
        format_args!("{members}\n{groups}{moves}{remarks}{advice}"),
    )
}

/// What is half broken about a member, a sentence each.
fn ailments(MemberStatus { name, sick, unreached, .. }: &MemberStatus) -> Vec<String> {
    let sick = sick.map(|it| {
        format!("{name} is sick: {}. It leads no group, and fails /readyz.", it.symptom())
    });
    let unreached = (!unreached.is_empty()).then(|| {
        format!(
            "{name} has no link to {}, and goes through a third node.",
            output::names(unreached)
        )
    });
    sick.into_iter().chain(unreached).collect()
}

/// Names the members whose reboot would stop a group that still works.
fn reboot_warning(status: &ClusterStatus) -> Option<String> {
    let silent: BTreeSet<_> =
        status.members.iter().filter(|it| !it.alive).map(|it| &it.name).collect();
    let at_risk = status.groups.iter().filter(|it| it.leader.is_some()).flat_map(|group| {
        let (down, up): (Vec<_>, Vec<_>) =
            group.replicas.iter().partition(|it| silent.contains(it));
        if down.len() >= (group.replicas.len() / 2).max(1) { up } else { Vec::new() }
    });
    let at_risk = Vec::from_iter(BTreeSet::from_iter(at_risk.cloned()));
    (!at_risk.is_empty()).then(|| {
        format!(
            "Do not reboot {}. Its shards would wait until the silent members return, or until you run \
             `torpor cluster trust-disks`.",
            output::names(&at_risk)
        )
    })
}

/// What can hold up a move, a sentence each.
pub fn obstacles(status: &ClusterStatus) -> BTreeSet<String> {
    let disks = status.members.iter().filter_map(|MemberStatus { name, disk, .. }| {
        Some(match (*disk)? {
            DiskTrouble::Short => {
                format!("{name} is given no replica until its disk has more room.")
            }
            DiskTrouble::Hangs => format!("{name} is given no replica while its disk hangs."),
        })
    });
    let lost = status.groups.iter().filter_map(|group| group.lost_code.as_ref());
    let lost = lost.map(|LostCode { component, service }| {
        format!(
            "{service} has no whole copy of {component}, so its shard may have to stay on its nodes. \
             Upload that again, or prune the generations that name it."
        )
    });
    let is_staying = |member: &&MemberStatus| member.membership < Membership::Draining;
    let is_draining = status.members.iter().any(|it| !is_staying(&it) && it.alive && it.groups > 0);
    let silent = status.members.iter().filter(is_staying).filter(|it| is_draining && !it.alive);
    let silent = silent.map(|MemberStatus { name, .. }| {
        format!(
            "{name} is silent. A shard that needs it to keep its zones or machines apart does not \
             move until it answers, or is removed."
        )
    });
    disks.chain(lost).chain(silent).collect()
}

fn member(member: &MemberStatus) -> [String; 8] {
    let MemberStatus { name, zone, peer, alive, ready, membership, groups, .. } = member;
    let state = match (alive, ready) {
        (false, _) => "silent",
        (true, false) => "catching up",
        (true, true) if member.sick.is_some() => "sick",
        (true, true) => "ready",
    };
    let membership = format!("{membership:?}").to_lowercase();
    let (release, protocol) = match member.program.as_ref().map(|it| it.running) {
        Some(it) => (it.release.to_string(), it.protocol.to_string()),
        None => ("-".into(), "-".into()),
    };
    let (name, groups) = (name.to_string(), groups.to_string());
    [name, zone.clone(), peer.clone(), membership, groups, release, protocol, state.into()]
}

fn group(
    GroupStatus { group, root, leader, replicas, waits_for, .. }: &GroupStatus,
) -> [String; 3] {
    [
        crate::local::readiness::group_name(if *root { 0 } else { *group }),
        match leader {
            Some(leader) => leader.to_string(),
            None if waits_for.is_empty() => "unknown".into(),
            None => format!("waits for {}", output::names(waits_for)),
        },
        output::names(replicas),
    ]
}
