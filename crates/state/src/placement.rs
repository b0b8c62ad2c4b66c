//! What groups store about placement: the root its map, and any group the moves that it gave up.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_model::api::{MemberChange, Membership};
use torpor_model::limits::MEMBERS_MAX;
use torpor_model::upgrade::{Order, Step};
use torpor_model::{CallKey, Code, Digest, Name, Problem};

use super::rows::{self, DiskError, Key, Rows, RowsMut, Space};
use super::{Command, GroupTime, ShardResponse};
use crate::map::{ClusterMap, FoundingMap, GroupId, Member, NodeId, Seat, Shard};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementCommand {
    /// Takes effect only if its epoch is the next.
    Publish(Arc<ClusterMap>),
    Member(MemberChange),
    GiveUp(GroupId),
    /// Ends the group, and makes these its successors. It is committed, and never applied.
    Release(Vec<Shard>),
    /// Takes effect only if its number is higher than the last.
    Upgrade(Order),
    /// As `Upgrade`, and leaves a receipt. Since store format 6.
    KeyedUpgrade(Order, Box<StepKey>),
}

/// The receipts that the root keeps of the latest steps of upgrades, however old those are.
const STEP_RECEIPTS_MAX: usize = 256;

/// Stands for an `Idempotency-Key`, and for the step that came with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepKey {
    key: u64,
    step: u64,
}

impl StepKey {
    pub fn new(key: &CallKey, step: Step) -> StepKey {
        let name = |bytes: Vec<u8>| Digest::of(&bytes).prefix();
        StepKey { key: name(rows::encode(key)), step: name(rows::encode(&step)) }
    }

    /// The order that this step has given, if any.
    pub(super) fn query(self, rows: &impl Rows) -> Result<ShardResponse, DiskError> {
        Ok(match step_receipts(rows)?.into_iter().find(|(it, _)| it.key == self.key) {
            None => ShardResponse::Nothing,
            Some((first, order)) if first == self => ShardResponse::Order(order),
            Some(_) => ShardResponse::Rejected(
                Code::KeyReused.because("this key was used for a different step"),
            ),
        })
    }

    fn keep(self, rows: &mut impl RowsMut, order: Order) -> Result<(), DiskError> {
        let mut receipts = step_receipts(rows)?;
        receipts.push((self, order));
        receipts.drain(..receipts.len().saturating_sub(STEP_RECEIPTS_MAX));
        steps_key().put(rows, &receipts)
    }
}

pub(super) fn steps_key() -> Key {
    Key::new(Space::Map).name("steps")
}

fn step_receipts(rows: &impl Rows) -> Result<Vec<(StepKey, Order)>, DiskError> {
    Ok(steps_key().get(rows)?.unwrap_or_default())
}

/// A new leader learns this from its first entry, so it knows all that its predecessors decided.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Learned {
    pub map: Option<Arc<ClusterMap>>,
    pub given_up: Option<GroupId>,
    pub upgrade: Option<Order>,
}

pub(super) fn map_key() -> Key {
    Key::new(Space::Map).name("current")
}

pub(super) fn given_up_key() -> Key {
    Key::new(Space::Map).name("given up")
}

pub(super) fn upgrade_key() -> Key {
    Key::new(Space::Map).name("upgrade")
}

pub(super) fn map(rows: &impl Rows) -> Result<Option<Arc<ClusterMap>>, DiskError> {
    if let Some(current) = map_key().get(rows)? {
        return Ok(Some(current));
    }
    let founding: Option<FoundingMap> = Key::new(Space::Map).get(rows)?;
    Ok(founding.map(|founding| Arc::new((&founding).into())))
}

/// The data of a release. Its time is zero, by which [`released_to`] passes over most other entries.
pub fn release(successors: Vec<Shard>) -> bytes::Bytes {
    super::encode(GroupTime(0), &Command::Placement(PlacementCommand::Release(successors)))
}

/// The successors, if the entry with this data is a release.
pub fn released_to(data: &[u8]) -> Option<Vec<Shard>> {
    data.first().filter(|time| **time == 0)?;
    match rows::decode::<(GroupTime, Command)>(data) {
        Ok((_, Command::Placement(PlacementCommand::Release(successors)))) => Some(successors),
        _ => None,
    }
}

impl Learned {
    pub(super) fn load(rows: &impl Rows) -> Result<Option<Box<Learned>>, DiskError> {
        let learned = Learned {
            map: map_key().get(rows)?,
            given_up: given_up_key().get(rows)?,
            upgrade: upgrade_key().get(rows)?,
        };
        Ok((learned != Learned::default()).then(|| Box::new(learned)))
    }
}

fn root_map(rows: &impl Rows) -> Result<Arc<ClusterMap>, DiskError> {
    map(rows)?.ok_or_else(|| DiskError::Damaged("the root has no map".into()))
}

impl PlacementCommand {
    pub(super) fn apply(self, rows: &mut impl RowsMut) -> Result<ShardResponse, DiskError> {
        match self {
            PlacementCommand::Publish(next) => {
                if next.epoch == root_map(rows)?.epoch + 1 {
                    map_key().put(rows, &next)?;
                }
                Ok(ShardResponse::Nothing)
            }
            PlacementCommand::Member(change) => {
                let before = root_map(rows)?;
                let mut map = ClusterMap::clone(&before);
                if let Err(problem) = change_member(&mut map, change) {
                    return Ok(ShardResponse::Rejected(problem));
                }
                if map != *before {
                    map.epoch += 1;
                    map_key().put(rows, &map)?;
                }
                Ok(ShardResponse::Map(Arc::new(map)))
            }
            PlacementCommand::GiveUp(attempt) => {
                let earlier: Option<GroupId> = given_up_key().get(rows)?;
                given_up_key().put(rows, &attempt.max(earlier.unwrap_or_default()))?;
                Ok(ShardResponse::Nothing)
            }
            PlacementCommand::Upgrade(order) => {
                let last: Order = upgrade_key().get(rows)?.unwrap_or_default();
                if order.number <= last.number && order != last {
                    let detail = "another step of an upgrade came first";
                    return Ok(ShardResponse::Rejected(Code::Conflict.because(detail)));
                }
                upgrade_key().put(rows, &order)?;
                Ok(ShardResponse::Stored { created: order != last })
            }
            PlacementCommand::KeyedUpgrade(order, key) => {
                let found = PlacementCommand::Upgrade(order).apply(rows)?;
                if !matches!(found, ShardResponse::Rejected(_)) {
                    key.keep(rows, order)?;
                }
                Ok(found)
            }
            PlacementCommand::Release(_) => unreachable!("a replica stops short of a release"),
        }
    }
}

/// Repeating a change does nothing, because a member's membership never goes back past one.
fn change_member(map: &mut ClusterMap, change: MemberChange) -> Result<(), Problem> {
    match change {
        MemberChange::Join { name, zone, peer } => join(map, name, zone, peer),
        MemberChange::Drain { name } => dismiss(map, &name, Membership::Draining),
        MemberChange::Remove { name } => dismiss(map, &name, Membership::Leaving),
    }
}

fn join(map: &mut ClusterMap, name: Name, zone: String, peer: String) -> Result<(), Problem> {
    let conflict = |detail: String| Err(Code::Conflict.because(detail));
    if map.removed.iter().any(|member| member.name == name) {
        return conflict(format!("{name} was removed, and a name is never used again"));
    }
    if let Some(member) = map.members.iter().find(|it| it.name == name || it.peer == peer) {
        let repeated = (&member.name, &member.zone, &member.peer) == (&name, &zone, &peer);
        return match repeated && map.seats[&member.id].membership == Membership::Joining {
            true => Ok(()),
            false => conflict(format!("{} is a member already, at {}", member.name, member.peer)),
        };
    }
    let id = map.last_node().0.checked_add(1).filter(|_| map.members.len() < MEMBERS_MAX);
    let Some(id) = id.map(NodeId) else {
        let most = u16::MAX;
        return conflict(format!("a cluster has at most {MEMBERS_MAX} members, and {most} ever"));
    };
    map.members.push(Member { id, name, zone, peer });
    map.seats.insert(id, Seat { membership: Membership::Joining, pool: 0 });
    Ok(())
}

fn dismiss(map: &mut ClusterMap, name: &Name, membership: Membership) -> Result<(), Problem> {
    let mut named = map.members.iter().filter(|it| it.name == *name).map(|it| it.id);
    let Some(node) = named.next() else {
        return match map.removed.iter().any(|member| member.name == *name) {
            true => Ok(()),
            false => Err(Code::NotFound.because(format_args!("there is no member {name}"))),
        };
    };
    if named.next().is_some() {
        return Err(Code::Conflict.because(format_args!(
            "two members are called {name}, as the root once lost one of them"
        )));
    }
    if !map
        .seats
        .iter()
        .any(|(other, seat)| *other != node && seat.membership == Membership::Active)
    {
        let detail = format_args!("no other active member could take over from {name}");
        return Err(Code::Conflict.because(detail));
    }
    let seat = map.seats.get_mut(&node).expect("each member has a seat");
    seat.membership = seat.membership.max(membership);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::map_of;

    #[test]
    fn an_order_for_a_name_that_two_members_have_is_refused() {
        let joined = |names: &[&str]| {
            let mut map = map_of(3);
            for name in names {
                join(&mut map, name.parse().unwrap(), String::new(), format!("{name}:4")).unwrap();
            }
            map
        };
        let put_back = ClusterMap { epoch: 9, ..joined(&["n4"]) };
        let mut both = put_back.merged(&joined(&["other", "n4"]));
        let name = "n4".parse().unwrap();
        assert_eq!(both.members.iter().filter(|it| it.name == name).count(), 2);
        let refusal = dismiss(&mut both, &name, Membership::Draining).unwrap_err();
        assert_eq!(refusal.code, Code::Conflict);
    }
}
