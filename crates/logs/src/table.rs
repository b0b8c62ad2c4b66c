//! A stretch of the log, sorted by service: the open one, or a segment while it is read or rewritten.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::logs::GapCause;
use torpor_model::{Generation, Name, ServiceId};

/// About what memory an entry takes beside its payload, and a scope beside its entries.
const ENTRY_BYTES: u64 = 96;
pub(crate) const SCOPE_BYTES: u64 = 320;
/// Beyond so many, the losses of a tenant's services become one. So do the overflows that concern every tenant.
const LOSSES_MAX: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The store gives it. It rises with each entry of a service, also across restarts.
    pub number: u64,
    /// It falls when the node's clock is set back.
    pub unix_us: u64,
    /// A generation of its tenant, which tells the owners of one name apart. Zero if the name may be invented.
    pub owner: Generation,
    /// When its service was guessed from a name lease. A [doubt](crate::LogStore::doubt) about that time erases it.
    pub guessed_unix_us: Option<u64>,
    pub payload: Bytes,
}

/// From the first to the last of some numbers or times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span(pub u64, pub u64);

/// Some entries that had these numbers and times may be gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub cause: GapCause,
    pub numbers: Span,
    pub times: Span,
}

/// A service, which has entries, or a whole tenant, which has losses.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Scope {
    pub tenant: Name,
    pub service: Option<Name>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Run {
    pub entries: Vec<Entry>,
    /// Of one service, or of any.
    pub losses: BTreeMap<Option<Name>, Loss>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Table {
    pub runs: BTreeMap<Scope, Run>,
    /// Those that concern every tenant.
    pub losses: Vec<Loss>,
}

impl Entry {
    /// Orders the entries of all nodes by time. Two nodes can give out the same number, so a hash breaks ties.
    pub fn place(&self) -> (u64, u64) {
        (self.unix_us, xxhash_rust::xxh3::xxh3_64(&self.payload))
    }

    pub(crate) fn weight(&self) -> u64 {
        ENTRY_BYTES + self.payload.len() as u64
    }

    /// Whether it was written for a tenant that has been deleted, whose generations went `up_to` this.
    pub(crate) fn is_former(&self, up_to: Generation) -> bool {
        up_to > Generation(0) && self.owner <= up_to
    }
}

impl Span {
    pub const ALL: Span = Span(0, u64::MAX);
    pub(crate) const NONE: Span = Span(u64::MAX, 0);

    pub(crate) fn at(point: u64) -> Span {
        Span(point, point)
    }

    pub(crate) fn join(self, other: Span) -> Span {
        Span(self.0.min(other.0), self.1.max(other.1))
    }

    pub(crate) fn meets(self, other: Span) -> bool {
        self.0.max(other.0) <= self.1.min(other.1)
    }
}

impl Loss {
    pub fn of(entry: &Entry) -> Loss {
        let (numbers, times) = (Span::at(entry.number), Span::at(entry.unix_us));
        Loss { cause: GapCause::Overflow, numbers, times }
    }

    pub fn join(self, other: Loss) -> Loss {
        Loss {
            numbers: self.numbers.join(other.numbers),
            times: self.times.join(other.times),
            ..self
        }
    }
}

impl Scope {
    pub fn of_service(id: &ServiceId) -> Scope {
        Scope { tenant: id.tenant.clone(), service: Some(id.service.clone()) }
    }

    pub fn of_tenant(tenant: &Name) -> Scope {
        Scope { tenant: tenant.clone(), service: None }
    }
}

impl Run {
    pub fn weight(&self) -> u64 {
        let losses = self.losses.len() as u64 * ENTRY_BYTES;
        SCOPE_BYTES + losses + self.entries.iter().map(Entry::weight).sum::<u64>()
    }

    fn add_loss(&mut self, service: Option<Name>, loss: Loss) {
        let service = service.filter(|it| {
            self.losses.len() < LOSSES_MAX || self.losses.contains_key(&Some(it.clone()))
        });
        self.losses.entry(service).and_modify(|it| *it = it.join(loss)).or_insert(loss);
    }
}

impl Table {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.losses.is_empty()
    }

    pub fn weight(&self) -> u64 {
        self.losses.len() as u64 * ENTRY_BYTES + self.runs.values().map(Run::weight).sum::<u64>()
    }

    /// Of all entries and losses.
    pub fn times(&self) -> Span {
        let entries = self.runs.values().flat_map(|run| &run.entries);
        let losses = self.runs.values().flat_map(|run| run.losses.values()).chain(&self.losses);
        let times = entries.map(|it| Span::at(it.unix_us)).chain(losses.map(|it| it.times));
        times.fold(Span::NONE, Span::join)
    }

    pub fn add_loss(&mut self, of: Scope, loss: Loss) {
        self.runs.entry(Scope::of_tenant(&of.tenant)).or_default().add_loss(of.service, loss);
    }

    /// Frees the room of the tenants' losses. One that concerns them all takes their place.
    pub fn pool_losses(&mut self) {
        self.runs.retain(|_, run| {
            self.losses.extend(std::mem::take(&mut run.losses).into_values());
            !run.entries.is_empty()
        });
        self.join_overflows();
    }

    fn join_overflows(&mut self) {
        let overflows = self.losses.extract_if(.., |it| it.cause == GapCause::Overflow);
        let joined = overflows.reduce(Loss::join);
        self.losses.extend(joined);
    }

    pub fn append(&mut self, later: Table) {
        self.losses.extend(later.losses);
        if self.losses.len() > LOSSES_MAX {
            self.join_overflows();
        }
        for (scope, Run { entries, losses }) in later.runs {
            let run = self.runs.entry(scope).or_default();
            run.entries.extend(entries);
            losses.into_iter().for_each(|(service, loss)| run.add_loss(service, loss));
        }
    }

    /// Returns whether it dropped any.
    pub fn drop_entries(&mut self, mut is_dropped: impl FnMut(&Scope, &Entry) -> bool) -> bool {
        let mut has_dropped = false;
        self.runs.retain(|scope, run| {
            let count = run.entries.len();
            run.entries.retain(|entry| !is_dropped(scope, entry));
            has_dropped |= run.entries.len() < count;
            !run.entries.is_empty() || !run.losses.is_empty()
        });
        has_dropped
    }
}
