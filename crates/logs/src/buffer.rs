//! The entries that wait in memory for the store. Beyond a service's bound or its tenant's share, they are dropped.

use std::collections::BTreeMap;

use torpor_fair::Tally;
use torpor_model::{Generation, Name, ServiceId};

use crate::table::{Entry, Loss, SCOPE_BYTES, Scope, Span, Table};

/// One service may take half, within these bounds, so that it leaves room for the others of its tenant.
const SERVICE_BYTES_MIN: u64 = 2 << 20;
const SERVICE_BYTES_MAX: u64 = 8 << 20;
/// It should be emptied once it holds this much, so that the rest of a burst finds room.
const DUE_BYTES: u64 = 512 << 10;
/// Beyond so many, a loss is noted for all tenants.
const LOSSES_MAX: usize = 4096;

pub struct Buffer {
    bytes_max: usize,
    services: BTreeMap<ServiceId, (u64, Vec<Entry>)>,
    /// Names that may be invented have one share together.
    shares: Tally<Option<Name>>,
    bytes: u64,
    losses: BTreeMap<Option<ServiceId>, Loss>,
}

impl Buffer {
    pub fn new(bytes_max: usize) -> Buffer {
        let (services, shares, bytes, losses) = Default::default();
        Buffer { bytes_max, services, shares, bytes, losses }
    }

    pub fn is_empty(&self) -> bool {
        self.services.is_empty() && self.losses.is_empty()
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn is_due(&self) -> bool {
        self.bytes >= DUE_BYTES
    }

    pub fn take(&mut self) -> Buffer {
        std::mem::replace(self, Buffer::new(self.bytes_max))
    }

    /// Returns whether it had room.
    pub fn add(&mut self, service: &ServiceId, entry: Entry) -> bool {
        let share = (entry.owner > Generation(0)).then(|| service.tenant.clone());
        let held = self.services.get(service).map(|(bytes, _)| *bytes);
        let bytes = entry.weight() + held.map_or(SCOPE_BYTES, |_| 0);
        let own_max = (self.bytes_max as u64 / 2).clamp(SERVICE_BYTES_MIN, SERVICE_BYTES_MAX);
        if held.unwrap_or(0) + bytes > own_max
            || !self.shares.has_room_for(&share, bytes as usize, self.bytes_max)
        {
            if share.is_some() {
                let own = Some(service.clone());
                let fits = self.losses.len() < LOSSES_MAX || self.losses.contains_key(&own);
                let loss = Loss::of(&entry);
                let noted = self.losses.entry(own.filter(|_| fits));
                noted.and_modify(|it| *it = it.join(loss)).or_insert(loss);
            }
            return false;
        }
        self.shares.hold(&share, bytes as usize);
        self.bytes += bytes;
        let (held, entries) = self.services.entry(service.clone()).or_default();
        *held += bytes;
        entries.push(entry);
        true
    }

    /// Numbers its entries and losses, from the one after `last`.
    pub(crate) fn into_table(self, last: &mut u64) -> Table {
        let (mut table, first) = (Table::default(), *last + 1);
        for (service, (_, mut entries)) in self.services {
            for entry in &mut entries {
                *last += 1;
                entry.number = *last;
            }
            table.runs.entry(Scope::of_service(&service)).or_default().entries = entries;
        }
        *last += u64::from(!self.losses.is_empty());
        for (service, loss) in self.losses {
            // Mostly the last entries were dropped, but a short one may have fitted after a long one.
            let entries = service.as_ref().and_then(|it| table.runs.get(&Scope::of_service(it)));
            let later =
                entries.and_then(|run| run.entries.iter().find(|it| it.unix_us > loss.times.0));
            let from = if service.is_some() { later.map_or(*last, |it| it.number) } else { first };
            let loss = Loss { numbers: Span(from, *last), ..loss };
            match service {
                Some(service) => table.add_loss(Scope::of_service(&service), loss),
                None => table.losses.push(loss),
            }
        }
        table
    }
}
