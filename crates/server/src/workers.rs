//! The call threads. Each has a runtime of its own, so no thread is woken merely to look for work.
//!
//! Some are *spare*. They sleep until requests lie unread, and then serve their share of the connections.
//!
//! A thread that is refusing calls lets its sockets fill between passes. It outranks the guests, and
//! would otherwise spend their CPU on a wakeup, a read and a write for every few refusals.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use torpor_cell::now;
use torpor_model::Instant;

/// While a thread refuses calls, its passes begin this far apart at the least.
const REFUSING_PASS_MIN: Duration = Duration::from_millis(1);
const REFUSING_PASS_MAX: Duration = Duration::from_millis(3);
/// So passes grow to the longest at over 20,000 refusals a second.
const PASS_PER_REFUSAL: Duration = Duration::from_micros(50);
/// Spare threads work for this long after the last late read.
const FLOOD_LASTS: Duration = Duration::from_secs(1);
/// One turn in so many goes to a task that another thread has woken, such as a new connection.
const TURNS_PER_WOKEN: u32 = 2;

static FLOODED_UNTIL: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static INDEX: Cell<Option<usize>> = const { Cell::new(None) };
    static MAIN_INDEX: Cell<usize> = const { Cell::new(0) };
    static REFUSALS: Cell<u32> = const { Cell::new(0) };
    static REFUSING_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
    static PAUSED_UNTIL: Cell<Instant> = const { Cell::new(Instant(0)) };
}

/// This thread has turned a call away unread.
pub(crate) fn note_refusal(now: Instant) {
    REFUSALS.set(REFUSALS.get().saturating_add(1));
    REFUSING_UNTIL.set(Some(now + FLOOD_LASTS));
}

/// The time, if this thread has done so lately.
pub(crate) fn refusing_at() -> Option<Instant> {
    let (until, now) = (REFUSING_UNTIL.take()?, now());
    (now < until).then_some(now).inspect(|_| REFUSING_UNTIL.set(Some(until)))
}

/// A request has lain unread.
pub(crate) fn note_late_read(now: Instant) {
    FLOODED_UNTIL.store((now + FLOOD_LASTS).0, Relaxed);
}

pub(crate) fn is_flooded() -> bool {
    now().0 < FLOODED_UNTIL.load(Relaxed)
}

/// Runs when no task is ready. A lone refusal causes no pause, nor does a pass that was long anyway.
fn pause_if_refusing() {
    if let refusals @ 1.. = REFUSALS.take() {
        let pass = (PASS_PER_REFUSAL * refusals).clamp(REFUSING_PASS_MIN, REFUSING_PASS_MAX);
        // Without the spare threads, requests would soon lie unread again.
        if pass > REFUSING_PASS_MIN && is_flooded() {
            note_late_read(now());
        }
        std::thread::sleep(PAUSED_UNTIL.get() + pass - now());
        PAUSED_UNTIL.set(now());
    }
}

/// The thread whose door and lines this one uses. A spare thread's own would know nothing of the flood that wakes it.
pub(crate) fn main_index() -> usize {
    MAIN_INDEX.get()
}

/// Which call thread this is, if it is one.
pub(crate) fn index() -> Option<usize> {
    INDEX.get()
}

/// Dropping it ends the threads, and all their tasks.
pub(crate) struct Threads(Vec<(oneshot::Sender<()>, JoinHandle<()>)>);

#[derive(Clone)]
pub(crate) struct Workers {
    all: Arc<[Worker]>,
    /// So many, from the first, are not spare.
    main: usize,
}

struct Worker {
    runtime: Handle,
    /// Each connection that it serves holds a reference: in ordinary times, and in a flood.
    connections: [Arc<()>; 2],
}

/// The threads of one connection. Keep it for as long as that is open.
pub(crate) struct Placement {
    pub home: Handle,
    /// Serves it in a flood.
    pub spare: Option<Handle>,
    _counted: [Arc<()>; 2],
}

impl Threads {
    /// Requests are dated rightly only where tasks run in the order in which they woke. A runtime with a pool of
    /// threads does not keep that order, even if it has only one.
    fn add(
        &mut self,
        name: &str,
        runtime: &mut Builder,
        prepare: impl FnOnce() + Send + 'static,
    ) -> io::Result<Handle> {
        let (runtime, (stop, stopped)) = (runtime.enable_all().build()?, oneshot::channel());
        let handle = runtime.handle().clone();
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
            prepare();
            torpor_cell::Heap::enable_thread_cache();
            let _dropped = runtime.block_on(stopped);
        })?;
        self.0.push((stop, thread));
        Ok(handle)
    }
}

impl Workers {
    pub fn start(count: usize, main: usize) -> io::Result<(Workers, Threads)> {
        let (mut runtimes, mut threads) = (Vec::new(), Threads(Vec::new()));
        for index in 0..count {
            let mut runtime = Builder::new_current_thread();
            runtimes.push(threads.add(
                "calls",
                runtime.on_thread_park(pause_if_refusing).global_queue_interval(TURNS_PER_WOKEN),
                move || {
                    INDEX.set(Some(index));
                    MAIN_INDEX.set(index % main);
                },
            )?);
        }
        Ok((Workers { main, ..Workers::of(runtimes) }, threads))
    }

    /// One thread for the control listener. Each poll of the kernel can report all its `connections`.
    pub fn start_for_control(connections: usize) -> io::Result<(Workers, Threads)> {
        let (mut runtime, mut threads) = (Builder::new_current_thread(), Threads(Vec::new()));
        let runtime =
            threads.add("control-edge", runtime.max_io_events_per_tick(connections), || {})?;
        runtime.spawn(torpor_cell::Heap::keep_tidy());
        Ok((Workers::of([runtime]), threads))
    }

    pub fn of(runtimes: impl IntoIterator<Item = Handle>) -> Workers {
        let worker = |runtime| Worker { runtime, connections: Default::default() };
        let all: Arc<[Worker]> = runtimes.into_iter().map(worker).collect();
        Workers { main: all.len(), all }
    }

    pub fn main_threads(&self) -> usize {
        self.main
    }

    /// Returns once each main thread has polled the kernel, and has served what was ready.
    pub async fn await_pass(&self) {
        let pass = || async {
            // One poll can be cut short.
            tokio::task::yield_now().await;
            tokio::task::yield_now().await;
        };
        let passes = self.all[..self.main].iter().map(|worker| worker.runtime.spawn(pass()));
        futures_util::future::join_all(passes).await;
    }

    pub fn without_spares(&self) -> Workers {
        Workers::of(self.all[..self.main].iter().map(|worker| worker.runtime.clone()))
    }

    /// Any number names a thread.
    pub fn runtime(&self, number: usize) -> &Handle {
        &self.all[number % self.all.len()].runtime
    }

    /// For a new connection, the threads that have the fewest.
    pub fn place(&self) -> Placement {
        let idlest = |among: usize, time: usize| {
            let connections =
                |index: &usize| Arc::strong_count(&self.all[*index].connections[time]);
            (0..among).min_by_key(connections).expect("there is a thread")
        };
        let in_flood = idlest(self.all.len(), 1);
        let is_spare = in_flood >= self.main;
        let home = &self.all[if is_spare { idlest(self.main, 0) } else { in_flood }];
        let in_flood = &self.all[in_flood];
        Placement {
            home: home.runtime.clone(),
            spare: is_spare.then(|| in_flood.runtime.clone()),
            _counted: [home.connections[0].clone(), in_flood.connections[1].clone()],
        }
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        for (stop, thread) in self.0.drain(..) {
            drop(stop);
            thread.join().expect("a panic ends the process");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_spread_over_the_main_threads_and_in_a_flood_over_all() {
        let (workers, _threads) = Workers::start(3, 2).unwrap();
        let placed = [(); 12].map(|()| workers.place());
        let counts = |time: usize| {
            Vec::from_iter(
                workers.all.iter().map(|it| Arc::strong_count(&it.connections[time]) - 1),
            )
        };
        assert_eq!((counts(0), counts(1)), (vec![6, 6, 0], vec![4, 4, 4]));
        assert_eq!(placed.iter().filter(|it| it.spare.is_some()).count(), 4);
    }

    #[test]
    fn tasks_that_other_threads_wake_get_as_many_turns_as_a_threads_own() {
        const WOKEN: u64 = 1000;
        static OWN_TURNS: AtomicU64 = AtomicU64::new(0);
        let (workers, _threads) = Workers::start(1, 1).unwrap();
        let (runtime, (free, freed)) = (workers.runtime(0), std::sync::mpsc::channel::<()>());
        runtime.spawn(std::future::poll_fn(move |context| {
            let _all_are_woken = freed.recv();
            OWN_TURNS.fetch_add(1, Relaxed);
            context.waker().wake_by_ref();
            std::task::Poll::<()>::Pending
        }));
        (0..WOKEN).for_each(|_| drop(runtime.spawn(async {})));
        let last = runtime.spawn(async { OWN_TURNS.load(Relaxed) });
        drop(free);
        let own_turns = runtime.block_on(last).unwrap();
        assert!(own_turns < 2 * WOKEN, "{own_turns}");
    }
}
