//! Who runs the core. It has no thread of its own: whichever thread has news for it takes a turn.
//!
//! One turn runs at a time, and nobody waits for one: news that finds a turn under way is left for
//! the next. So a lone call crosses threads only to its cell host and back, and under load each turn
//! serves many threads' calls. What can be done after a turn is: encoding, and waking other threads.
//!
//! One more thread keeps the core's time, and takes over from a thread that has done its share. On a large
//! node it then keeps the core for as long as that is busy (`keeper.rs`).

mod keeper;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use tokio::sync::{Notify, mpsc};
use torpor_cell::{CombiningLock, HostChannels, HostEvent};
use torpor_core::event::{FencedReply, RequestId};

use self::keeper::Kept;
use super::alarm::AlarmListener;
use super::call_thread::{CallThread, call_thread_of};
use super::{Driver, Inbox, Input};
use crate::links::Wakes;
use crate::metrics::Level;
use crate::workers;

/// In a row, for a thread that has other things to do.
const TURNS_MAX: usize = 3;
/// A millisecond or two of the core's work. Beyond it, new calls wait on their threads, in fair queues.
const POSTED_INPUTS_FULL: usize = 1024;
/// New calls in a turn while the `Inbox` has more than a turn takes: what is under way goes first.
const POSTED_CALLS_BEHIND: usize = 64;

pub(super) struct Executor {
    driver: CombiningLock<Option<Driver>>,
    /// New calls, and what calls that the core has taken lead to, so its bounds are theirs.
    posted: Mutex<Vec<Input>>,
    /// A bit for each queue of the `Inbox` that may hold something.
    inbox_filled: AtomicU8,
    /// The last turn left something in them.
    inbox_behind: AtomicBool,
    keeper: Notify,
    kept: Kept,
    channels: OnceLock<Arc<HostChannels>>,
    pub call_threads: Box<[CallThread]>,
}

/// What a turn leaves for its thread to do once the next turn can begin.
#[derive(Default)]
pub(super) struct DeferredWork {
    pub replies: Vec<(RequestId, FencedReply)>,
    pub wakes: Wakes,
    /// Of streams that have had frames, and of the store's threads that have jobs.
    pub tasks: Vec<std::task::Waker>,
}

impl Executor {
    pub fn new(call_threads: Box<[CallThread]>) -> Executor {
        let (posted, inbox_filled, inbox_behind, keeper, kept, channels) = Default::default();
        let driver = CombiningLock::new(None);
        Executor {
            driver,
            posted,
            inbox_filled,
            inbox_behind,
            keeper,
            kept,
            channels,
            call_threads,
        }
    }

    /// News that came earlier waits for the keeper's first turn.
    pub fn open(&self, driver: Driver) {
        assert!(self.channels.set(driver.outputs.hosts.channels()).is_ok(), "there is one core");
        *self.driver.wait() = Some(driver);
    }

    pub fn close(&self) -> Option<Driver> {
        self.driver.wait().take()
    }

    pub fn channels(&self) -> &HostChannels {
        self.channels.get().expect("the core has started")
    }

    /// How many new calls the next turn can take.
    pub fn capacity(&self) -> usize {
        let posted = self.posted();
        let capacity = POSTED_INPUTS_FULL.saturating_sub(posted.len());
        if !self.inbox_behind.load(SeqCst) {
            return capacity;
        }
        let calls = posted.iter().filter(|input| matches!(input, Input::Call { .. })).count();
        capacity.min(POSTED_CALLS_BEHIND.saturating_sub(calls))
    }

    /// Follow it with `work`.
    pub fn post(&self, inputs: impl Iterator<Item = Input>) {
        self.posted().extend(inputs);
        self.driver.want();
    }

    /// For whoever has put something in a queue of the `Inbox`.
    pub fn nudge(&self) {
        self.nudge_for(u8::MAX);
    }

    /// The same, with a bit for each of those queues. The turn then looks into no other.
    pub fn nudge_for(&self, queues: u8) {
        self.inbox_filled.fetch_or(queues, SeqCst);
        self.driver.want();
        self.work();
    }

    /// Takes the turns that are wanted, unless another thread is at it.
    pub fn work(&self) {
        let mut deferred = DeferredWork::default();
        for _ in 0..TURNS_MAX {
            if self.kept.is_kept() {
                return self.kept.take_left().iter_mut().for_each(|it| self.run_deferred(it));
            }
            let Some(mut guard) = self.driver.take_if_wanted() else { return };
            let Some(driver) = &mut *guard else { return };
            self.take_inputs(&mut driver.inbox, &mut driver.batch);
            if self.wants_keeper(driver.batch.len()) {
                self.kept.asked.notify_one();
            }
            driver.turn(&mut deferred);
            drop(guard);
            self.run_deferred(&mut deferred);
        }
        if self.driver.is_wanted() {
            self.keeper.notify_one();
        }
    }

    /// Fills the empty `batch` for one turn. What renews leases comes before new calls.
    pub fn take_inputs(&self, inbox: &mut Inbox, batch: &mut Vec<Input>) {
        std::mem::swap(&mut *self.posted(), batch);
        if self.inbox_filled.load(SeqCst) == 0 {
            return;
        }
        let posted = batch.len();
        let first_call = batch.iter().position(|input| matches!(input, Input::Call { .. }));
        let left = inbox.take(self.inbox_filled.swap(0, SeqCst), batch);
        self.inbox_behind.store(left != 0, SeqCst);
        if left != 0 {
            self.inbox_filled.fetch_or(left, SeqCst);
            self.driver.want();
        }
        let taken = batch.len() - posted;
        batch[first_call.unwrap_or(posted)..].rotate_right(taken);
    }

    fn run_deferred(&self, DeferredWork { replies, wakes, tasks }: &mut DeferredWork) {
        let (channels, here) = (self.channels(), workers::index());
        let mut to_signal = 0_u64;
        for (id, reply) in replies.drain(..) {
            let call_thread = call_thread_of(id);
            if Some(call_thread) == here {
                self.call_threads[call_thread].answer(id, reply);
            } else if self.call_threads[call_thread].mail(id, reply) {
                to_signal |= 1 << call_thread;
            }
        }
        channels.send(here);
        tasks.drain(..).for_each(|task| task.wake());
        wakes.drain(..).for_each(|lane| lane.send());
        (0..self.call_threads.len())
            .filter(|it| to_signal >> it & 1 == 1)
            .for_each(|it| channels.signal(it));
    }

    /// The keeper's work. `lives` tells of hosts that come and go.
    pub async fn keep(&self, alarm: AlarmListener, mut lives: mpsc::Receiver<HostEvent>) {
        let mut reports = Vec::new();
        self.nudge();
        loop {
            tokio::select! {
                biased;
                () = alarm.wait() => {
                    // Or a call thread that is behind would make the hosts seem silent.
                    let post = |it: &mut Vec<_>| self.post(it.drain(..).map(Input::Host));
                    self.channels().receive(&mut reports, post);
                    self.post([Input::AlarmRang].into_iter());
                }
                // Behind all that a host reported, which is posted before it is said to be down.
                Some(event) = lives.recv() => self.post([Input::Host(event)].into_iter()),
                // A thread that is always wanted must still hear the alarm.
                () = self.keeper.notified() => tokio::task::yield_now().await,
                () = self.kept.asked.notified() => {
                    self.keep_for_a_while();
                    tokio::task::yield_now().await;
                }
            }
            self.work();
        }
    }

    pub fn level(&self) -> Level {
        Level::new("core_posted", self.posted().len(), POSTED_INPUTS_FULL)
    }

    fn posted(&self) -> MutexGuard<'_, Vec<Input>> {
        self.posted.lock().expect("a panic ends the process")
    }
}
