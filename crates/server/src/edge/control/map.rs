//! `GET /v1/map`: where a balancer should send each service's calls.

use http::request::Parts;
use torpor_core::control::{ControlRequest, TenantRequest};
use torpor_model::Problem;
use torpor_model::routing::{RoutedMember, RoutedRange, RoutingMap};
use torpor_state::map::{ClusterMap, Home, Member, NodeId};

use super::parse;

pub(super) fn domains(head: &Parts) -> Result<ControlRequest, Problem> {
    let (after, limit) = parse::page(head, |text| Some(hex::decode(text).ok()?.into()))?;
    Ok(ControlRequest::Tenant(TenantRequest::Domains { after, limit }))
}

pub(super) fn routing_map(map: &ClusterMap) -> RoutingMap {
    let name = |node: &NodeId| map.member(*node).map(|member| member.name.clone());
    let range = |home: &Home| {
        let holders: Vec<_> = map.shard_at(home.start).replicas.iter().filter_map(name).collect();
        // After a recovery, a replica may be no member any more.
        let first = holders.first().unwrap_or(&map.members[0].name).clone();
        let start = (home.start.0 >> u32::BITS) as u32;
        RoutedRange { start, home: name(&home.node).unwrap_or(first), holders }
    };
    let mut ranges: Vec<_> = map.homes().iter().rev().map(range).collect();
    ranges.dedup_by_key(|range| range.start);
    ranges.reverse();
    let member = |it: &Member| RoutedMember { name: it.name.clone(), peer: it.peer.clone() };
    RoutingMap { members: map.members.iter().map(member).collect(), ranges }
}
