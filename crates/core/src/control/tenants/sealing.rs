//! Sealing the deletions that a shard has from store format 5, at the node that leads it.
//!
//! ```text
//! survey a page of them ─► ask each tenant's shard ─► seal those that it agrees to ─► after the last page, finish
//! ```
//!
//! After any failure it begins anew, with those that are left.

use bytes::Bytes;
use torpor_state::map::Hash;
use torpor_state::{Command, Item, MigrationCommand, Query, ShardResponse, Survey, Topic};

use super::{Ending, Step};

const PAGE_ITEMS: usize = 256;

pub(super) struct Sealing {
    pub shard: Hash,
    /// The deletions of the present page that are neither sealed nor denied.
    awaited: usize,
    /// The end of that page, unless it is the last.
    more_after: Option<Bytes>,
    is_finishing: bool,
}

impl Sealing {
    pub fn begin(shard: Hash) -> (Sealing, Step) {
        let sealing = Sealing { shard, awaited: 0, more_after: None, is_finishing: false };
        let step = sealing.survey(Bytes::new());
        (sealing, step)
    }

    fn survey(&self, after: Bytes) -> Step {
        let survey = Survey { topic: Topic::UnsealedDeletions, after, limit: PAGE_ITEMS };
        Step::Query(self.shard, Query::Survey(survey))
    }

    fn send(&self, command: MigrationCommand) -> Step {
        Step::Send(vec![(self.shard, Command::Migration(command))])
    }

    pub fn hear(&mut self, found: ShardResponse) -> Step {
        let mut checks = Vec::new();
        match found {
            _ if self.is_finishing => return Step::End(Ok(Ending::Own)),
            ShardResponse::Sealable(tenant, deletion) => {
                return self.send(MigrationCommand::Seal(tenant, deletion));
            }
            ShardResponse::Survey(items) => {
                self.more_after = items.keys().nth(PAGE_ITEMS - 1).cloned();
                checks.extend(items.into_values().map(check));
                self.awaited = checks.len();
            }
            _ => self.awaited -= 1,
        }
        if self.awaited > 0 {
            return Step::Send(checks);
        }
        match self.more_after.take() {
            Some(after) => self.survey(after),
            None => {
                self.is_finishing = true;
                self.send(MigrationCommand::Finish)
            }
        }
    }
}

/// Tells a tenant's own shard of an unsealed deletion.
pub(super) fn check(item: Item) -> (Hash, Command) {
    let Item::Unsealed(tenant, unsealed) = item else { unreachable!("{item:?} is no deletion") };
    (Hash::of_tenant(&tenant), Command::Migration(MigrationCommand::Check(tenant, unsealed)))
}
