//! `torpor cluster status`.

use torpor_model::Name;
use torpor_model::api::{ClusterStatus, GroupStatus, MemberStatus};

use crate::output;
use crate::settings::Settings;

pub async fn run(settings: &Settings) -> anyhow::Result<()> {
    let status: ClusterStatus = settings.client()?.get("/v1/cluster".into()).await?;
    let members =
        output::table(["NODE", "ZONE", "PEER", "STATE"], status.members.iter().map(member));
    let groups = output::table(["GROUP", "LEADER", "REPLICAS"], status.groups.iter().map(group));
    output::result(settings, &status, format_args!("{members}\n{groups}"))
}

fn member(MemberStatus { name, zone, peer, alive, ready }: &MemberStatus) -> [String; 4] {
    let state = match (alive, ready) {
        (false, _) => "silent",
        (true, false) => "catching up",
        (true, true) => "ready",
    };
    [name.to_string(), zone.clone(), peer.clone(), state.into()]
}

fn group(GroupStatus { group, leader, replicas }: &GroupStatus) -> [String; 3] {
    [
        crate::local::readiness::group_name(*group),
        leader.as_ref().map_or("unknown", Name::as_str).into(),
        replicas.iter().map(Name::as_str).collect::<Vec<_>>().join(" "),
    ]
}
