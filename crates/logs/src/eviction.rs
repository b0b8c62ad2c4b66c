//! Whose entries go when the log is full.
//!
//! Tenants that keep more than one level are cut down to it, and lose their oldest entries. So a tenant that keeps less
//! than an equal share loses nothing. A tenant's services share its part by the same rule.
//!
//! The notes of what each has lost have room of their own. Beyond it, those of the oldest segments are pooled.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use torpor_model::{Generation, Name};

use crate::table::{Entry, Loss, Run, SCOPE_BYTES, Scope, Table};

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
    /// The same for the tenants' losses.
    pub losses_bytes: u64,
    /// Of a segment that it has passed over.
    pub failure: Option<io::Error>,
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

    /// The run's entries by their accounts, each as its number and its weight. The last one bears the run's own.
    fn parts<'a>(
        &'a self,
        run: &'a Run,
    ) -> impl Iterator<Item = (&'a Account, impl Iterator<Item = (u64, u64)>)> {
        let last = run.entries.last().map(|it| it.number);
        let weigh = move |it: &Entry| {
            (it.number, it.weight() + if Some(it.number) == last { SCOPE_BYTES } else { 0 })
        };
        let alike = run.entries.chunk_by(|a, b| a.owner == b.owner);
        alike.map(move |alike| (self.of_entry(&alike[0]), alike.iter().map(weigh)))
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
        for (account, alike) in account.parts(run) {
            *accounts.entry(account.clone()).or_default() += alike.map(|it| it.1).sum::<u64>();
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
    pub fn has_debts(&self) -> bool {
        !self.bytes.is_empty() || self.losses_bytes > 0
    }

    /// Ends the count, given what entries and losses may keep.
    pub fn plan(&mut self, entries_bytes: u64, losses_bytes: u64) {
        self.losses_bytes = self.losses_bytes.saturating_sub(losses_bytes);
        let accounts = Vec::from_iter(std::mem::take(&mut self.bytes));
        let tenants = accounts.chunk_by(|a, b| a.0.tenant() == b.0.tenant());
        let sizes = |accounts: &[(Account, u64)]| Vec::from_iter(accounts.iter().map(|it| it.1));
        let totals = Vec::from_iter(tenants.clone().map(|it| sizes(it).iter().sum::<u64>()));
        let tenants_level = level(totals, entries_bytes);
        for accounts in tenants {
            let level = level(sizes(accounts), tenants_level);
            let over = accounts.iter().filter(|(_, bytes)| *bytes > level);
            self.bytes.extend(over.map(|(account, bytes)| (account.clone(), bytes - level)));
        }
        (self.is_cutting, self.reached) = (true, 0);
    }

    /// Drops each account's oldest entries, until it has lost what it must. `charge` turns a weight into those bytes.
    /// Names that may be invented leave no loss.
    pub fn cut(&mut self, table: &mut Table, weight_max: u64, charge: impl Fn(u64) -> u64) {
        let cut_up_to = self.pay_debts(table, weight_max, charge);
        let mut losses = BTreeMap::<Scope, Loss>::new();
        table.runs.retain(|scope, run| {
            let account = Account::of_run(scope, run, weight_max);
            run.entries.retain(|entry| {
                let account = account.of_entry(entry);
                let is_cut = cut_up_to.get(account).is_some_and(|last| entry.number <= *last);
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

    /// Returns the number of the last entry that each account loses.
    fn pay_debts(
        &mut self,
        table: &Table,
        weight_max: u64,
        charge: impl Fn(u64) -> u64,
    ) -> BTreeMap<Account, u64> {
        let mut owing = BTreeMap::<Account, Vec<(u64, u64)>>::new();
        for (scope, run) in &table.runs {
            let account = Account::of_run(scope, run, weight_max);
            for (account, alike) in account.parts(run) {
                if self.bytes.contains_key(account) {
                    owing.entry(account.clone()).or_default().extend(alike);
                }
            }
        }
        let mut cut_up_to = BTreeMap::new();
        for (account, mut entries) in owing {
            entries.sort_unstable();
            let (debt, mut weight) = (self.bytes[&account], 0);
            let paying = entries.iter().find(|(_, more)| {
                weight += more;
                charge(weight) >= debt
            });
            match paying {
                Some(_) => self.bytes.remove(&account),
                None => self.bytes.insert(account.clone(), debt - charge(weight)),
            };
            cut_up_to.insert(account, paying.map_or(u64::MAX, |(number, _)| *number));
        }
        cut_up_to
    }
}
