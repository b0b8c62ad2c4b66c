//! A call that waits counts only with the pages that it has touched, once its host needs the room.
//!
//! A guest can touch all of its memory without asking, but only in a turn. So the host parks the calls that
//! have had none for longest, and each takes its full size back before it runs. The budget thus holds
//! whatever guests do, and a host with room to spare measures nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use torpor_model::Problem;
use torpor_sched::{Growth, Memory};

use super::{Holding, Shared, UNBUDGETED_BYTES, UNBUDGETED_STREAM_BYTES, host_is_short};
use crate::engine::Footprint;
use crate::guest::Handler;
use crate::guest::linker::Export;

/// Counting the pages of a larger memory would take longer than a turn.
const PARKED_BYTES_MAX: u64 = 64 << 20;
/// The kernel's page tables, and what the host has for any call.
const OVERHEAD_BYTES: u64 = 32 << 10;

/// The calls that could be parked, in the order in which their last turns ended.
#[derive(Default)]
pub(super) struct Resting {
    calls: BTreeMap<u64, (Arc<Holding>, Footprint)>,
    turns: u64,
}

/// From the end of a turn until the call may have the next.
pub(in crate::guest) struct Rest<'a> {
    holding: &'a Holding,
    /// None once it has asked for its memory.
    turn: Option<u64>,
}

impl Handler {
    /// Whether it has one memory and one stack, neither of which is in Wasmtime's pool.
    pub fn is_narrow(&self) -> bool {
        let engine = self.engine();
        self.initial.has_one_memory
            && !engine.get_memory_init_cow()
            && (matches!(self.export, Export::Direct(_)) || !engine.get_concurrency_support())
    }
}

impl Shared {
    /// Parks calls until `attempt` succeeds, and says whether it has.
    pub(super) fn park_until(&mut self, mut attempt: impl FnMut(&mut Memory) -> bool) -> bool {
        while !attempt(&mut self.memory) {
            let Some((_, (holding, footprint))) = self.resting.calls.pop_first() else {
                return false;
            };
            let bytes = holding.memory_bytes.load(Relaxed);
            if bytes <= PARKED_BYTES_MAX.min(self.memory.parked_bytes_max())
                && let Some(touched) = footprint.touched_bytes(bytes as usize)
            {
                let of_host = holding.host_bytes.load(Relaxed).clamp(0, UNBUDGETED_BYTES as i64);
                let touched = (touched + UNBUDGETED_STREAM_BYTES) as u64 + of_host as u64;
                let bytes = bytes + holding.deep_stack_bytes;
                let spared = self.memory.park(holding.id, bytes, touched + OVERHEAD_BYTES);
                holding.spared_bytes.store(spared, Relaxed);
            }
        }
        true
    }
}

impl<'a> Rest<'a> {
    pub fn begin(holding: &'a Arc<Holding>, footprint: Footprint) -> Rest<'a> {
        holding.budget.with_shared(|shared| {
            let turn = shared.resting.turns;
            shared.resting.turns += 1;
            shared.resting.calls.insert(turn, (holding.clone(), footprint));
            shared.park_until(|memory| !memory.has_waits());
            Rest { holding, turn: Some(turn) }
        })
    }

    pub fn poll_end(&mut self, context: &Context) -> Poll<Result<(), Problem>> {
        let holding = self.holding;
        if let Some(turn) = self.turn.take() {
            let bytes = holding.spared_bytes.swap(0, Relaxed);
            holding.budget.with_shared(|shared| {
                shared.resting.calls.remove(&turn);
                // Otherwise the next start, which may be another tenant's, would have many to park.
                shared.park_until(|memory| !memory.is_crowded_by(bytes));
            });
            if bytes == 0 {
                return Poll::Ready(Ok(()));
            } else if !holding.ask(bytes, false) {
                return Poll::Ready(Err(host_is_short()));
            }
        }
        let is_granted = ready!(holding.poll_growth(context)) == Growth::Granted;
        Poll::Ready(is_granted.then_some(()).ok_or_else(host_is_short))
    }
}

impl Drop for Rest<'_> {
    fn drop(&mut self) {
        if let Some(turn) = self.turn {
            self.holding.budget.with_shared(|shared| shared.resting.calls.remove(&turn));
        }
    }
}
