//! Tallies the calls that this node answers, by tenant, and gives the core each slot's at its end.
//!
//! That happens at the edge, because most refusals never reach the core. Each call thread has its
//! own tallies, whose lock is contended once a slot.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use foldhash::HashMap;
use torpor_core::event::Event;
use torpor_model::Name;
use torpor_model::activity::{SLOT_SECONDS, Tally, Traffic};
use torpor_model::call::Reply;

use crate::driver::Inputs;
use crate::workers;

/// In one slot, on a thread and on the node. Clients can name any number that do not exist.
const TENANTS_MAX: usize = 8192;

#[derive(Clone)]
pub(crate) struct Tallies(Arc<[Part]>);

#[derive(Default)]
#[repr(align(128))]
struct Part(Mutex<Open>);

#[derive(Default)]
struct Open {
    tenants: HashMap<Name, Tally>,
    nameless: Tally,
    crowded_out: Tally,
}

impl Open {
    fn tally(&mut self, tenant: Option<Name>) -> &mut Tally {
        match tenant {
            None => &mut self.nameless,
            Some(tenant) if self.tenants.len() < TENANTS_MAX => {
                self.tenants.entry(tenant).or_default()
            }
            Some(tenant) => self.tenants.get_mut(&tenant).unwrap_or(&mut self.crowded_out),
        }
    }
}

impl Part {
    fn open(&self) -> MutexGuard<'_, Open> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Tallies {
    pub fn new(call_threads: usize) -> Tallies {
        Tallies((0..call_threads).map(|_| Part::default()).collect())
    }

    pub fn count(&self, tenant: Option<Name>, reply: &Reply) {
        self.0[workers::index().unwrap_or(0)].open().tally(tenant).count(reply);
    }

    /// Runs for as long as the node does.
    pub async fn report(self, inputs: Inputs) {
        let mut reported = None;
        loop {
            let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let start_seconds = unix.as_secs() / SLOT_SECONDS * SLOT_SECONDS;
            tokio::time::sleep(Duration::from_secs(start_seconds + SLOT_SECONDS) - unix).await;
            // A wall clock that lags the timer shows the same slot again.
            if reported.replace(start_seconds) != Some(start_seconds)
                && let Some(traffic) = self.take()
            {
                inputs.complete(Event::Traffic { start_seconds, traffic: traffic.into() }).await;
            }
        }
    }

    /// None if there was no call.
    fn take(&self) -> Option<Traffic> {
        let mut sum = Open::default();
        for part in self.0.iter() {
            let Open { tenants, nameless, crowded_out } = std::mem::take(&mut *part.open());
            tenants.into_iter().for_each(|(tenant, tally)| sum.tally(Some(tenant)).add(&tally));
            sum.nameless.add(&nameless);
            sum.crowded_out.add(&crowded_out);
        }
        let Open { tenants, nameless, crowded_out } = sum;
        let is_empty = tenants.is_empty() && nameless.calls == 0;
        (!is_empty).then(|| Traffic { tenants: Vec::from_iter(tenants), nameless, crowded_out })
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::Code;

    use super::*;

    #[test]
    fn a_flood_of_names_takes_bounded_room_and_every_call_counts() {
        let tallies = Tallies::new(2);
        let refusal = Reply::unrecorded(Code::ServiceNotFound.because(""), false);
        for number in (0..TENANTS_MAX + 5).chain([0]) {
            tallies.count(format!("t{number}").parse().ok(), &refusal);
        }
        let Traffic { tenants, crowded_out, .. } = tallies.take().unwrap();
        let named: u64 = tenants.iter().map(|(_, tally)| tally.calls).sum();
        assert_eq!((tenants.len(), crowded_out.calls), (TENANTS_MAX, 5));
        assert_eq!(named as usize, TENANTS_MAX + 1);
        assert!(tallies.take().is_none());
    }
}
