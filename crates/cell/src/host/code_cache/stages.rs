//! The memory of the loads that are under way, which each claims before it allocates.
//!
//! A load has two stages: it reads a record, and then it expands that into a file. Only the record tells how large the file
//! will be, so each stage has a bound of its own. A load that is larger than a bound has that stage to itself.
//!
//! Invariant: nobody who has a claim on the second stage waits for another claim, so all waits end.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use torpor_fair::{Budget, Permit};

use crate::host::code_file::payer;
use crate::now;

/// Up to this, the bound on the number of loads suffices. So a small wake never waits for a large one's memory.
const UNCLAIMED_BYTES_MAX: usize = 4 << 20;
/// Each stage has one part in this many of the cache.
const CACHE_PARTS: u64 = 4;

pub(super) struct Stage {
    turns: Budget,
    /// Of all claims on all stages, in full.
    claimed_bytes: Arc<AtomicU64>,
}

pub(super) struct Claim(Option<(Permit, Arc<AtomicU64>, u64)>);

impl Stage {
    pub fn new(cache_bytes: u64, claimed_bytes: Arc<AtomicU64>) -> Stage {
        Stage {
            turns: Budget::unshared((cache_bytes / CACHE_PARTS).max(1) as usize),
            claimed_bytes,
        }
    }

    /// Tenants take turns.
    pub async fn claim(&self, bytes: usize) -> Claim {
        if bytes <= UNCLAIMED_BYTES_MAX {
            return Claim(None);
        }
        let mut turn = self.turns.open(payer());
        turn.grow(bytes.min(self.turns.bound()), now()).await;
        self.counted(turn, bytes)
    }

    /// For work that no call waits for, and that therefore passes none that does.
    pub fn try_claim(&self, bytes: usize) -> Option<Claim> {
        if bytes <= UNCLAIMED_BYTES_MAX {
            return Some(Claim(None));
        }
        if self.turns.oldest_wait().is_some() {
            return None;
        }
        Some(self.counted(self.turns.try_acquire(None, bytes.min(self.turns.bound()))?, bytes))
    }

    fn counted(&self, turn: Permit, bytes: usize) -> Claim {
        self.claimed_bytes.fetch_add(bytes as u64, Relaxed);
        Claim(Some((turn, self.claimed_bytes.clone(), bytes as u64)))
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let Some((_, claimed_bytes, bytes)) = &self.0 {
            claimed_bytes.fetch_sub(*bytes, Relaxed);
        }
    }
}
