//! What one call may allocate: within its own limit, and within what its host can spare.
//!
//! The limit covers linear memories. The host's budget also covers tables and both bodies. A denied
//! `memory.grow` returns -1, so a guest may recover from it.

use std::sync::{Arc, Mutex, MutexGuard};

use torpor_model::activation::{Activation, ActivationId};
use torpor_model::{Code, Problem, Size};
use torpor_turns::Memory;
use wasmtime::{ResourceLimiter, ResourcesRequired};

use crate::engine::TABLE_ELEMENTS_MAX;

const PAGE_BYTES: u64 = 64 << 10;
const TABLE_ELEMENT_BYTES: u64 = size_of::<usize>() as u64;

/// A host's memory, as all its calls share it.
#[derive(Clone)]
pub(crate) struct Budget(Arc<Mutex<Memory>>);

impl Budget {
    pub fn new(bytes: u64) -> Budget {
        Budget(Arc::new(Mutex::new(Memory::new(bytes))))
    }

    pub fn victim(&self) -> Option<ActivationId> {
        self.memory().victim()
    }

    /// Ends a call's part, if it has one, and says how large it grew.
    pub fn release(&self, id: ActivationId) -> u64 {
        self.memory().release(id)
    }

    pub(super) fn admit(&self, call: &Activation, initial: Initial) -> Result<Holding, Problem> {
        let holding = Holding { budget: self.clone(), id: call.lease.id };
        let body_bytes = call.request.body.len() as u64;
        // Memories over the call's own limit are its own fault, and fail as they are made.
        let bytes = initial.memory_bytes.min(call.limits.memory.0) + initial.table_bytes;
        let admitted = self.memory().admit(holding.id, &call.service.tenant, bytes + body_bytes);
        if admitted && holding.take(body_bytes) {
            return Ok(holding);
        }
        Err(Code::Overloaded.because("the host has too little memory left to start the guest"))
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.0.lock().expect("a panic ends the host")
    }
}

pub(crate) fn host_is_short() -> Problem {
    Code::MemoryExceeded
        .because("the host is short of memory, though the guest was within its own limit")
}

/// At least what instantiating a component takes, and exactly that for one memory.
#[derive(Clone, Copy)]
pub(super) struct Initial {
    memory_bytes: u64,
    table_bytes: u64,
}

impl Initial {
    pub fn new(pages: u32, table_elements: u64) -> Initial {
        let table_bytes = table_elements.saturating_mul(TABLE_ELEMENT_BYTES);
        Initial { memory_bytes: u64::from(pages) * PAGE_BYTES, table_bytes }
    }

    pub fn with_pages(self, pages: u32) -> Initial {
        Initial { table_bytes: self.table_bytes, ..Initial::new(pages, 0) }
    }

    pub fn of(needs: ResourcesRequired) -> Initial {
        let pages = u64::from(needs.num_memories) * needs.max_initial_memory_size.unwrap_or(0);
        let elements = u64::from(needs.num_tables) * needs.max_initial_table_size.unwrap_or(0);
        Initial { memory_bytes: pages * PAGE_BYTES, table_bytes: elements * TABLE_ELEMENT_BYTES }
    }
}

/// One call's part of the budget. It grants nothing once the call is released.
pub(super) struct Holding {
    budget: Budget,
    id: ActivationId,
}

impl Holding {
    #[must_use]
    pub fn take(&self, bytes: u64) -> bool {
        self.budget.memory().take(self.id, bytes)
    }
}

pub(super) struct Limiter {
    holding: Arc<Holding>,
    limit: Size,
    used_bytes: u64,
    denied_by: Option<Denier>,
}

enum Denier {
    Limit,
    Host,
}

impl Limiter {
    pub fn new(holding: Arc<Holding>, limit: Size) -> Limiter {
        Limiter { holding, limit, used_bytes: 0, denied_by: None }
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// Why the guest was last denied memory, if it ever was.
    pub fn denial(&self) -> Option<Problem> {
        Some(match self.denied_by.as_ref()? {
            Denier::Limit => Code::MemoryExceeded
                .because(format!("the guest needed more than its memory limit of {}", self.limit)),
            Denier::Host => host_is_short(),
        })
    }

    fn take(&mut self, bytes: u64) -> bool {
        let granted = self.holding.take(bytes);
        if !granted {
            self.denied_by = Some(Denier::Host);
        }
        granted
    }
}

impl ResourceLimiter for Limiter {
    fn memory_growing(
        &mut self,
        current: usize,
        desired: usize,
        maximum: Option<usize>,
    ) -> wasmtime::Result<bool> {
        let bytes = (desired - current) as u64;
        if self.used_bytes.saturating_add(bytes) > self.limit.0 {
            self.denied_by = Some(Denier::Limit);
            return Ok(false);
        }
        let granted = maximum.is_none_or(|maximum| desired <= maximum) && self.take(bytes);
        if granted {
            self.used_bytes += bytes;
        }
        Ok(granted)
    }

    fn table_growing(
        &mut self,
        current: usize,
        desired: usize,
        maximum: Option<usize>,
    ) -> wasmtime::Result<bool> {
        let fits = desired <= TABLE_ELEMENTS_MAX.min(maximum.unwrap_or(usize::MAX));
        Ok(fits && self.take((desired - current) as u64 * TABLE_ELEMENT_BYTES))
    }
}
