//! What one call may allocate: within its own limit, and within what its host can spare.
//!
//! The limit covers linear memories, tables, and all that the host allocates on the guest's behalf.
//! That part is measured at the allocator, so it misses no kind of handle, and nothing else caps their
//! number. The host's budget also covers the call's own request and response bodies.
//!
//! A denied `memory.grow` returns -1, so a guest may recover from it. A function of the host that
//! takes the guest past its limit is a trap.
//!
//! Growth that the host cannot spare yet pauses the guest. `memory.grow` waits before it allocates. The
//! host's own bytes are counted only afterwards, so they are owed, and the guest's turn ends at once.

mod parking;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};

use torpor_model::activation::{Activation, ActivationId};
use torpor_model::limits::BODY_BYTES_MAX;
use torpor_model::overload::Overload;
use torpor_model::{Code, Instant, Problem, Size};
use torpor_sched::{Growth, Memory};
use wasmtime::{ResourceLimiterAsync, ResourcesRequired};

pub(super) use self::parking::Rest;
use self::parking::Resting;
use crate::engine::TABLE_ELEMENTS_MAX;
use crate::heap;

const PAGE_BYTES: u64 = 64 << 10;
const TABLE_ELEMENT_BYTES: u64 = size_of::<usize>() as u64;
/// The host's bytes that a call may have beyond its limit, so that its memories can fill the limit.
const OVER_LIMIT_BYTES: u64 = 1 << 20;
/// The host's bytes that come with a cell, so that a plain call does not ask the budget for them.
const UNBUDGETED_BYTES: u64 = 128 << 10;
/// The same for the buffers of its streams.
const UNBUDGETED_STREAM_BYTES: usize = 64 << 10;
/// Those two, and a stack.
const CELL_BYTES: u64 = 768 << 10;
/// One function of the host may always copy this much out of a guest.
pub(super) const COPY_BYTES_MIN: usize = 4 << 20;
/// It works through its arguments in a step that nothing interrupts. None has use for more than a body.
const COPY_BYTES_MAX: usize = BODY_BYTES_MAX + (1 << 20);

/// A host's memory, as all its calls share it.
#[derive(Clone)]
pub(crate) struct Budget(Arc<Mutex<Shared>>);

struct Shared {
    memory: Memory,
    /// Of the calls that wait for growth.
    wakers: BTreeMap<ActivationId, Vec<Waker>>,
    resting: Resting,
}

impl Budget {
    pub fn new(bytes: u64) -> Budget {
        let (wakers, resting) = Default::default();
        let memory = Memory::new(bytes).with_cells_of(CELL_BYTES);
        Budget(Arc::new(Mutex::new(Shared { memory, wakers, resting })))
    }

    /// Ends a call's part, if it has one, and says how large it grew.
    pub fn release(&self, id: ActivationId) -> u64 {
        self.shared().wakers.remove(&id);
        self.with(|memory| memory.release(id))
    }

    /// Whether its calls are likely to hold no more than one of so many `parts` of it.
    pub fn is_within(&self, parts: u64) -> bool {
        self.shared().memory.is_within(parts)
    }

    /// What no call holds or is likely to take, once calls that wait have been parked to leave what is `wanted`.
    pub fn unused_bytes(&self, wanted: u64) -> u64 {
        self.with_shared(|shared| {
            shared.park_until(|memory| memory.unused_bytes() >= wanted);
            shared.memory.unused_bytes()
        })
    }

    pub(super) fn admit(
        &self,
        call: &Activation,
        initial: Initial,
        now: Instant,
    ) -> Result<Holding, Problem> {
        let (id, limit) = (call.lease.id, call.limits.memory);
        let (memory_bytes, host_bytes, peak_bytes, may_wait, denial) = Default::default();
        let budget = self.clone();
        let holding = Holding {
            budget,
            id,
            limit,
            deep_stack_bytes: initial.deep_stack_bytes,
            memory_bytes,
            host_bytes,
            peak_bytes,
            spared_bytes: AtomicU64::new(0),
            uncollected_bytes: AtomicU64::new(0),
            may_wait,
            denial,
            lent_bytes: Mutex::new((0, UNBUDGETED_STREAM_BYTES)),
        };
        let taken_bytes = call.request.body.len() as u64 + initial.deep_stack_bytes;
        // Memories over the call's own limit are its own fault, and fail as they are made.
        let bytes = initial.memory_bytes.min(limit.0) + initial.table_bytes;
        if self.with_shared(|shared| {
            shared.park_until(|it| it.admit(id, &call.service, bytes + taken_bytes, now))
                && shared.memory.take(id, taken_bytes)
        }) {
            return Ok(holding);
        }
        Err(Overload::HostMemory.into())
    }

    fn with<T>(&self, work: impl FnOnce(&mut Memory) -> T) -> T {
        self.with_shared(|shared| work(&mut shared.memory))
    }

    /// Wakes the calls whose waits `work` ends. What it allocates is not a guest's.
    fn with_shared<T>(&self, work: impl FnOnce(&mut Shared) -> T) -> T {
        let (result, _) = heap::weigh(|| {
            let shared = &mut *self.shared();
            let result = work(shared);
            let Shared { memory, wakers, .. } = shared;
            let woken = memory.ended_waits().into_iter().filter_map(|id| wakers.remove(&id));
            woken.flatten().for_each(Waker::wake);
            result
        });
        result
    }

    fn shared(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().expect("a panic ends the host")
    }
}

pub(super) fn host_is_short() -> Problem {
    Code::MemoryExceeded
        .because("the host is short of memory, though the guest was within its own limit")
}

/// At least what instantiating a component takes, and exactly that for one memory.
#[derive(Clone, Copy, Default)]
pub(super) struct Initial {
    memory_bytes: u64,
    table_bytes: u64,
    has_one_memory: bool,
    /// What its stack has beyond that of a cell.
    pub deep_stack_bytes: u64,
}

impl Initial {
    pub fn with_tables(self, elements: u64) -> Initial {
        Initial { table_bytes: elements.saturating_mul(TABLE_ELEMENT_BYTES), ..self.with_pages(0) }
    }

    pub fn with_pages(self, pages: u32) -> Initial {
        Initial { memory_bytes: u64::from(pages) * PAGE_BYTES, has_one_memory: true, ..self }
    }

    pub fn of(needs: ResourcesRequired) -> Initial {
        let pages = u64::from(needs.num_memories) * needs.max_initial_memory_size.unwrap_or(0);
        let elements = u64::from(needs.num_tables) * needs.max_initial_table_size.unwrap_or(0);
        Initial {
            memory_bytes: pages * PAGE_BYTES,
            table_bytes: elements * TABLE_ELEMENT_BYTES,
            has_one_memory: needs.num_memories == 1,
            deep_stack_bytes: 0,
        }
    }
}

/// One call's part of the budget. It grants nothing once the call is released.
///
/// Whatever is allocated inside [`Holding::counting`] must be freed inside it too, or be passed to
/// [`Holding::count`]. Otherwise the count drifts.
pub(crate) struct Holding {
    budget: Budget,
    id: ActivationId,
    limit: Size,
    deep_stack_bytes: u64,
    /// Linear memories.
    memory_bytes: AtomicU64,
    /// Tables, and what the host and its node hold for the guest.
    host_bytes: AtomicI64,
    /// What the budget has been asked for, for those two together.
    peak_bytes: AtomicU64,
    /// The sum of its [`Uncollected`].
    uncollected_bytes: AtomicU64,
    /// What it has given back while it is parked.
    spared_bytes: AtomicU64,
    /// From when some growth has to wait until the guest's next turn.
    may_wait: AtomicBool,
    denial: Mutex<Option<Problem>>,
    /// What its streams have now, and the most that they have had.
    lent_bytes: Mutex<(usize, usize)>,
}

impl Holding {
    /// For the call's own request and response bodies, which have limits of their own.
    #[must_use]
    pub fn take(&self, bytes: u64) -> bool {
        self.ask(bytes, true)
    }

    /// For the buffers of its streams. Together they may hold as much as its limit, or as two whole bodies.
    pub fn lend(&self, bytes: usize, may_wait: bool) -> Result<(), Problem> {
        let (lent, most) = &mut *self.lent_bytes.lock().expect("a panic ends the host");
        if *lent + bytes > (self.limit.0 as usize).max(2 * BODY_BYTES_MAX) {
            return Err(self.over_limit(*lent as u64));
        }
        let more = (*lent + bytes).saturating_sub(*most) as u64;
        let takes = || {
            if may_wait { self.take(more) } else { self.take_at_once(more) }
        };
        if more > 0 && !takes() {
            return Err(host_is_short());
        }
        (*lent, *most) = (*lent + bytes, *most + more as usize);
        Ok(())
    }

    pub fn take_back(&self, bytes: usize) {
        self.lent_bytes.lock().expect("a panic ends the host").0 -= bytes;
    }

    fn take_at_once(&self, bytes: u64) -> bool {
        self.budget.with_shared(|shared| shared.park_until(|it| it.take(self.id, bytes)))
    }

    /// True if the bytes are granted, or waited for.
    fn ask(&self, bytes: u64, is_spent: bool) -> bool {
        self.take_at_once(bytes) || {
            let waits = self.budget.with(|memory| memory.wait(self.id, bytes, is_spent));
            self.may_wait.fetch_or(waits, Relaxed);
            waits
        }
    }

    pub fn may_wait(&self) -> bool {
        self.may_wait.load(Relaxed)
    }

    /// Ready when the guest may have a turn.
    pub fn poll_turn(&self, context: &Context) -> Poll<Result<(), Problem>> {
        if ready!(self.poll_growth(context)) == Growth::Overdrawn {
            return Poll::Ready(Err(host_is_short()));
        }
        self.may_wait.store(false, Relaxed);
        Poll::Ready(Ok(()))
    }

    fn poll_growth(&self, context: &Context) -> Poll<Growth> {
        let (Shared { memory, wakers, .. }, waker) = (&mut *self.budget.shared(), context.waker());
        let growth = memory.growth(self.id);
        if growth != Growth::Waits {
            return Poll::Ready(growth);
        }
        heap::weigh(|| {
            let known = wakers.entry(self.id).or_default();
            if !known.iter().any(|it| it.will_wake(waker)) {
                known.push(waker.clone());
            }
        });
        Poll::Pending
    }

    /// While the result lives, no call waits for this one's memory.
    pub fn await_callee(&self) -> impl Drop {
        struct Awaiting<'a>(&'a Holding);
        impl Drop for Awaiting<'_> {
            fn drop(&mut self) {
                self.0.budget.with(|memory| memory.count_callees(self.0.id, -1));
            }
        }
        self.budget.with(|memory| memory.count_callees(self.id, 1));
        Awaiting(self)
    }

    /// Counts what `work` allocates and frees as the guest's.
    pub fn counting<T>(&self, work: impl FnOnce() -> T) -> T {
        let (result, bytes) = heap::weigh(work);
        self.count(bytes);
        result
    }

    pub fn count(&self, bytes: i64) {
        self.host_bytes.fetch_add(bytes, Relaxed);
    }

    /// Whether what the guest has now is within its limit and the budget. Call it only inside
    /// [`Holding::counting`].
    pub fn check(&self) -> Result<(), Problem> {
        self.fit(0, 0).map(drop)
    }

    /// Likewise before the host allocates `bytes`, which it may free again before the next check.
    pub fn check_room(&self, bytes: u64) -> Result<(), Problem> {
        self.fit(0, bytes).map(drop)
    }

    /// Likewise for more linear memory, for which it may wait.
    async fn grow(&self, bytes: u64) -> Result<(), Problem> {
        let asked_bytes = self.fit(bytes, 0)?;
        if asked_bytes == 0 || !self.may_wait() {
            return Ok(());
        }
        match poll_fn(|context| self.poll_growth(context)).await {
            Growth::Granted => return Ok(()),
            Growth::Denied => self.budget.with(|memory| memory.forget_denial(self.id)),
            Growth::Waits | Growth::Overdrawn => {}
        }
        self.peak_bytes.fetch_sub(asked_bytes, Relaxed);
        Err(self.deny(host_is_short()))
    }

    /// With this much more of linear memory and of the host's. Says what it has asked the budget for.
    fn fit(&self, more_memory_bytes: u64, more_host_bytes: u64) -> Result<u64, Problem> {
        let memory = self.memory_bytes.load(Relaxed).saturating_add(more_memory_bytes);
        let host = (self.host_bytes.load(Relaxed) + heap::weighed_so_far()).max(0) as u64;
        let total_over =
            |free| memory.saturating_add((host + more_host_bytes).saturating_sub(free));
        let response_bytes = self.uncollected_bytes.load(Relaxed).min(BODY_BYTES_MAX as u64);
        if total_over(OVER_LIMIT_BYTES + response_bytes) > self.limit.0 {
            return Err(self.deny(self.over_limit(host + more_host_bytes)));
        }
        let above_peak = total_over(UNBUDGETED_BYTES).saturating_sub(self.peak_bytes.load(Relaxed));
        if above_peak > 0 {
            if !self.ask(above_peak, more_memory_bytes == 0) {
                return Err(self.deny(host_is_short()));
            }
            self.peak_bytes.fetch_add(above_peak, Relaxed);
        }
        Ok(above_peak)
    }

    /// What one function of the host may copy out of the guest, which it does before any check. Any
    /// body that the guest can hold fits, if the host has room for it or can let the guest wait for
    /// that. Lists of the same bytes do not.
    pub fn copy_bytes_max(&self) -> usize {
        match self.memory_bytes.load(Relaxed) as usize {
            ..=COPY_BYTES_MIN => COPY_BYTES_MIN,
            bytes => {
                let free_bytes = self.budget.shared().memory.free_bytes() as usize;
                bytes.min(free_bytes.saturating_add(BODY_BYTES_MAX)).min(COPY_BYTES_MAX)
            }
        }
    }

    /// What one write to a 0.2 body may hold. Some adapters miscount a body that needs several, so it is
    /// generous. But a request's copy counts toward the limit, and must leave the guest room.
    pub fn write_bytes_max(&self) -> usize {
        (self.limit.0 / 8).clamp(OVER_LIMIT_BYTES, BODY_BYTES_MAX as u64) as usize
    }

    pub fn peak_bytes(&self) -> u64 {
        self.peak_bytes.load(Relaxed)
    }

    /// Why the guest was last denied memory, if it ever was.
    pub fn denial(&self) -> Option<Problem> {
        self.denial.lock().expect("a panic ends the host").clone()
    }

    fn deny(&self, problem: Problem) -> Problem {
        *self.denial.lock().expect("a panic ends the host") = Some(problem.clone());
        problem
    }

    fn over_limit(&self, host_bytes: u64) -> Problem {
        let mut detail = format!("the guest needed more than its memory limit of {}", self.limit);
        if host_bytes > OVER_LIMIT_BYTES {
            let mebibytes = host_bytes >> 20;
            detail += &format!(", with {mebibytes}MiB in its handles, requests and responses");
        }
        Code::MemoryExceeded.because(detail)
    }
}

/// What a 0.2 guest has written of a response, and the collector has yet to take. The host's budget
/// counts it, but the guest's limit leaves out up to one whole body.
pub(super) struct Uncollected(Arc<Holding>, AtomicU64);

impl Uncollected {
    pub fn new(holding: &Arc<Holding>) -> Uncollected {
        Uncollected(holding.clone(), AtomicU64::new(0))
    }

    pub fn set(&self, bytes: u64) {
        let change = bytes.wrapping_sub(self.1.swap(bytes, Relaxed));
        self.0.uncollected_bytes.fetch_add(change, Relaxed);
    }
}

impl Drop for Uncollected {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// A guest's work that may run, or be dropped, outside its turns.
pub(super) struct Counted<F> {
    work: Option<Pin<Box<F>>>,
    holding: Arc<Holding>,
}

impl<F> Counted<F> {
    pub fn new(holding: Arc<Holding>, work: F) -> Counted<F> {
        Counted { work: Some(Box::pin(work)), holding }
    }
}

impl<F: Future> Future for Counted<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        let Counted { work, holding } = &mut *self;
        holding.counting(|| work.as_mut().expect("only the drop takes it").as_mut().poll(context))
    }
}

impl<F> Drop for Counted<F> {
    fn drop(&mut self) {
        self.holding.counting(|| self.work = None);
    }
}

pub(super) struct Limiter(pub Arc<Holding>);

#[async_trait::async_trait]
impl ResourceLimiterAsync for Limiter {
    async fn memory_growing(
        &mut self,
        current: usize,
        desired: usize,
        maximum: Option<usize>,
    ) -> wasmtime::Result<bool> {
        let (Limiter(holding), bytes) = (self, (desired - current) as u64);
        // In this order, because the limit may be as large as a pool's maximum, and gets the blame.
        let granted = holding.grow(bytes).await.is_ok() && maximum.is_none_or(|it| desired <= it);
        if granted {
            holding.memory_bytes.fetch_add(bytes, Relaxed);
        }
        Ok(granted)
    }

    async fn table_growing(
        &mut self,
        current: usize,
        desired: usize,
        maximum: Option<usize>,
    ) -> wasmtime::Result<bool> {
        if desired > TABLE_ELEMENTS_MAX.min(maximum.unwrap_or(usize::MAX)) {
            return Ok(false);
        }
        let bytes = (desired - current) as u64 * TABLE_ELEMENT_BYTES;
        Ok(self.0.fit(0, bytes).map(|_| self.0.count(bytes as i64)).is_ok())
    }
}
