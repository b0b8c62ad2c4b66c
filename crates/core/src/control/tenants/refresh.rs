//! Making a recovered or restored shard agree with all others, at the node that leads it.
//!
//! Some facts are *owned* by one shard and copied in others: a tenant's standing, and that a domain's service exists.
//! Either side may have gone back, and the owner is right, unless it has lost a deletion. Each [`Pass`] brings one kind of copy to its owners:
//!
//! ```text
//! survey a page ─► send each item to its shard ─► after the last pass, record which shards were silent
//!       ▲───────────────────┘
//! ```
//!
//! After any failure it begins anew. A tenant's own shard then erases or spreads by an [order](super::order).

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use torpor_state::map::{ClusterMap, GroupId, Hash};
use torpor_state::{
    Command, DomainResponse, Item, MissingStandings, RecoveryCommand, ShardResponse, Survey, Topic,
};

use super::gathering::Gathering;
use super::{Ending, Heard, Step, sealing};

const PAGE_ITEMS: usize = 256;
/// A shard that is down holds up the tenants of all others for this long.
pub(super) const SILENT_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    /// It comes first, so that the next pass finds a tenant in doubt suspended.
    UnsealedDeletions,
    StandingsCopiedHere,
    StandingsOwnedHere,
    DomainsCopiedHere,
    DomainsOwnedHere,
    Recording,
}

pub(super) struct Refresh {
    /// Of the shard, when it began. After a split, the second half begins by itself.
    range: RangeInclusive<Hash>,
    wanted: MissingStandings,
    /// The ranges of the shards that have not answered.
    silent: Vec<RangeInclusive<Hash>>,
    pass: Pass,
    /// The commands of the present page that have yet to be answered.
    awaited: usize,
    /// The end of that page, unless it is the last.
    more_after: Option<Bytes>,
}

fn to_its_shard(command: RecoveryCommand) -> (Hash, Command) {
    let command = Command::Recovery(command);
    (command.describe().home.hash().expect("it is about one hash"), command)
}

impl Refresh {
    pub fn begin(shard: Hash, wanted: MissingStandings, map: &ClusterMap) -> (Refresh, Step) {
        let (range, pass) = (map.range(map.shard_of(shard)), Pass::UnsealedDeletions);
        let refresh =
            Refresh { range, wanted, silent: Vec::new(), pass, awaited: 0, more_after: None };
        let step = refresh.step(Bytes::new());
        (refresh, step)
    }

    pub fn shard(&self) -> Hash {
        *self.range.start()
    }

    /// Whether the shard of this hash has yet to be compared with this one, and answers.
    fn reaches(&self, hash: Hash) -> bool {
        self.wanted.include(hash) && !self.silent.iter().any(|range| range.contains(&hash))
    }

    /// Whether the shard that starts here is asked for the next page.
    pub fn asks(&self, start: Hash) -> bool {
        match self.pass {
            Pass::UnsealedDeletions => start == self.shard() || self.reaches(start),
            Pass::DomainsCopiedHere => start == self.shard(),
            _ => self.reaches(start),
        }
    }

    /// The time for a step is up. `gathered` is what the other shards have said, if the step asked them.
    pub fn go_on_without(
        &mut self,
        silent: &[GroupId],
        gathered: Option<Gathering>,
        map: &ClusterMap,
    ) -> Step {
        let is_another =
            |group: &GroupId| map.group(*group).is_some_and(|it| it.start != self.shard());
        match gathered.filter(|_| silent.iter().all(is_another)) {
            Some(gathered) => {
                self.silent.extend(silent.iter().map(|group| map.range(*group)));
                self.hear(Heard::Gathered(gathered), map)
            }
            None => Step::End(Ok(Ending::Own)),
        }
    }

    pub fn hear(&mut self, heard: Heard, map: &ClusterMap) -> Step {
        let mut commands = Vec::new();
        match heard {
            _ if self.pass == Pass::Recording => return Step::End(Ok(Ending::Own)),
            Heard::Gathered(all) => {
                self.more_after = all.items.keys().nth(PAGE_ITEMS - 1).cloned();
                let page = all.items.into_values().take(PAGE_ITEMS);
                commands.extend(page.flat_map(|item| self.commands_for(item)));
                self.awaited = commands.len();
            }
            Heard::ShardResponse(ShardResponse::Domains(DomainResponse::Disowned(domain))) => {
                commands.push(to_its_shard(RecoveryCommand::DropDomain(domain)));
            }
            Heard::ShardResponse(_) => self.awaited -= 1,
        }
        if self.awaited > 0 {
            return Step::Send(commands);
        }
        let after = self.more_after.take();
        self.pass = match self.pass {
            _ if !map.shards.iter().any(|shard| self.reaches(shard.start)) => Pass::Recording,
            pass if after.is_some() => pass,
            Pass::UnsealedDeletions => Pass::StandingsCopiedHere,
            Pass::StandingsCopiedHere => Pass::StandingsOwnedHere,
            Pass::StandingsOwnedHere => Pass::DomainsCopiedHere,
            Pass::DomainsCopiedHere => Pass::DomainsOwnedHere,
            Pass::DomainsOwnedHere | Pass::Recording => Pass::Recording,
        };
        self.step(after.unwrap_or_default())
    }

    fn step(&self, after: Bytes) -> Step {
        let topic = match self.pass {
            Pass::UnsealedDeletions => Topic::UnsealedDeletions,
            Pass::StandingsCopiedHere => Topic::Standings,
            Pass::StandingsOwnedHere => Topic::CopiedStandings,
            Pass::DomainsCopiedHere => Topic::Domains(Hash(0)..=Hash(u64::MAX)),
            Pass::DomainsOwnedHere => Topic::Domains(self.range.clone()),
            Pass::Recording => {
                let (segment, ranges) = (self.wanted.segment, self.silent.clone());
                let done =
                    RecoveryCommand::StandingsRefreshed(MissingStandings { segment, ranges });
                return Step::Send(vec![(self.shard(), Command::Recovery(done))]);
            }
        };
        Step::Survey(Survey { topic, after, limit: PAGE_ITEMS })
    }

    fn commands_for(&self, item: Item) -> impl Iterator<Item = (Hash, Command)> {
        let if_own =
            |command| Some(to_its_shard(command)).filter(|(owner, _)| self.range.contains(owner));
        let (here, check) = match item {
            Item::Standing(tenant, standing) if self.pass == Pass::StandingsCopiedHere => {
                (Some(Command::Standing(tenant, standing)), None)
            }
            Item::Standing(tenant, copy) => {
                (None, if_own(RecoveryCommand::CheckStanding(tenant, copy)))
            }
            Item::Deleted(tenant, lasting) => (
                Some(Command::Recovery(RecoveryCommand::EnforceDeletion(tenant.clone(), lasting))),
                if_own(RecoveryCommand::CheckDeletion(tenant, lasting)),
            ),
            Item::Unsealed(..) => {
                let is_due = |(owner, _): &_| self.range.contains(owner) || self.reaches(*owner);
                (None, Some(sealing::check(item)).filter(is_due))
            }
            Item::Domain(domain) => {
                let check = to_its_shard(RecoveryCommand::CheckDomain(domain));
                let is_due = self.pass == Pass::DomainsOwnedHere || self.reaches(check.0);
                (None, is_due.then_some(check))
            }
            other => unreachable!("it did not ask for {other:?}"),
        };
        here.map(|command| (self.shard(), command)).into_iter().chain(check)
    }
}

#[cfg(test)]
mod tests {
    use torpor_state::map::map_of;

    use super::*;

    #[test]
    fn a_shard_that_was_silent_is_told_of_unsealed_deletions_before_its_standings_are_copied() {
        let map = map_of(3);
        let [own, late, heard] = [0, 1, 2].map(|it| &map.shards[it]);
        let wanted = MissingStandings { segment: 1, ranges: vec![map.range(late.group)] };
        let (refresh, step) = Refresh::begin(own.start, wanted, &map);
        assert!(matches!(step, Step::Survey(Survey { topic: Topic::UnsealedDeletions, .. })));
        assert_eq!([own, late, heard].map(|it| refresh.asks(it.start)), [true, true, false]);
    }
}
