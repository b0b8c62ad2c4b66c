//! Whose entries go when the log is full.
//!
//! Tenants that keep more than one level are cut down to it, and lose their oldest entries. So a tenant that keeps less
//! than an equal share loses nothing. A tenant's services share its part by the same rule.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use torpor_model::{Generation, Name};

use crate::table::{Entry, Loss, Run, Scope, Table};

/// A service is loud in a segment of which it could fill this part.
const LOUD_PARTS: u64 = 64;

/// A loud service, those of a tenant's other services that write about as much, or all names that may be invented.
/// An account for each service would make memory grow with their number.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Account(Option<Scope>, u32);

/// It looks at one segment at a time: first to count, and then to cut.
#[derive(Default)]
pub(crate) struct Eviction {
    pub is_cutting: bool,
    /// The last number of the segment that it last looked at.
    pub reached: u64,
    /// What each account is charged, and then what it has yet to lose.
    pub bytes: BTreeMap<Account, u64>,
}

impl Account {
    fn of_run(scope: &Scope, run: &Run, weight_max: u64) -> Account {
        match run.weight() {
            weight if weight >= weight_max / LOUD_PARTS => Account(Some(scope.clone()), 0),
            weight => Account(Some(Scope::of_tenant(&scope.tenant)), weight.ilog2()),
        }
    }

    /// Of an entry in that run.
    fn of_entry(&self, entry: &Entry) -> &Account {
        if entry.owner > Generation(0) { self } else { &Account(None, 0) }
    }

    pub fn tenant(&self) -> Option<&Name> {
        self.0.as_ref().map(|it| &it.tenant)
    }
}

/// With the weight of each one's entries, which includes their part of their runs'.
pub(crate) fn accounts_of(table: &Table, weight_max: u64) -> BTreeMap<Account, u64> {
    let mut accounts = BTreeMap::new();
    for (scope, run) in &table.runs {
        let account = Account::of_run(scope, run, weight_max);
        let mut overhead = run.weight() - run.entries.iter().map(Entry::weight).sum::<u64>();
        for alike in run.entries.chunk_by(|a, b| a.owner == b.owner) {
            let weight =
                std::mem::take(&mut overhead) + alike.iter().map(Entry::weight).sum::<u64>();
            *accounts.entry(account.of_entry(&alike[0]).clone()).or_default() += weight;
        }
    }
    accounts
}

/// The highest level that leaves no more than `total`, if each of the `sizes` is cut down to it.
fn level(mut sizes: Vec<u64>, mut total: u64) -> u64 {
    sizes.sort_unstable();
    for (number, size) in sizes.iter().enumerate() {
        let level = total / (sizes.len() - number) as u64;
        if *size > level {
            return level;
        }
        total -= size;
    }
    u64::MAX
}

impl Eviction {
    /// Ends the count.
    pub fn plan(&mut self, freed_bytes: u64) {
        let accounts = Vec::from_iter(std::mem::take(&mut self.bytes));
        let tenants = accounts.chunk_by(|a, b| a.0.tenant() == b.0.tenant());
        let sizes = |accounts: &[(Account, u64)]| Vec::from_iter(accounts.iter().map(|it| it.1));
        let totals = Vec::from_iter(tenants.clone().map(|it| sizes(it).iter().sum::<u64>()));
        let left = totals.iter().sum::<u64>().saturating_sub(freed_bytes);
        let tenants_level = level(totals, left);
        for accounts in tenants {
            let level = level(sizes(accounts), tenants_level);
            let over = accounts.iter().filter(|(_, bytes)| *bytes > level);
            self.bytes.extend(over.map(|(account, bytes)| (account.clone(), bytes - level)));
        }
        (self.is_cutting, self.reached) = (true, 0);
    }

    /// Drops the entries of the accounts that have yet to lose some. Names that may be invented leave no loss.
    pub fn cut(&self, table: &mut Table, weight_max: u64) {
        let mut losses = BTreeMap::<Scope, Loss>::new();
        table.runs.retain(|scope, run| {
            let account = Account::of_run(scope, run, weight_max);
            run.entries.retain(|entry| {
                let account = account.of_entry(entry);
                let is_cut = self.bytes.contains_key(account);
                if let (true, Some(scope), loss) = (is_cut, &account.0, Loss::of(entry)) {
                    losses
                        .entry(scope.clone())
                        .and_modify(|it| *it = it.join(loss))
                        .or_insert(loss);
                }
                !is_cut
            });
            !run.entries.is_empty() || !run.losses.is_empty()
        });
        losses.into_iter().for_each(|(scope, loss)| table.add_loss(scope, loss));
    }
}
