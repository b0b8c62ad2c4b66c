//! Tenants take turns at a thread, however many connections they have.
//!
//! Tokio serves all ready connections before it asks the kernel for more, so a *pass* grows with a flood. Here a
//! tenant begins only a few requests in each pass. Its others wait, and their connections send nothing more meanwhile.
//! So passes stay short. A thread that serves one tenant alone holds nothing back.
//!
//! An HTTP/2 connection can send without end, so there it is the read that waits.

mod pace;

use std::cell::RefCell;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::oneshot;
use torpor_cell::now;
use torpor_fair::{FairQueue, Tally, Tenant};
use torpor_model::{Instant, Name};

pub(super) use self::pace::Pace;
use crate::workers;

/// So many requests of a pass are not counted, and each tenant then begins as many.
const FREE_REQUESTS: usize = 4;
/// Of those that wait. It makes a batch that is worth a turn of the core.
const RELEASED_PER_PASS: usize = 32;
/// So many of HTTP/2 cost about as much as a request over HTTP/1.
const FRAMES_PER_REQUEST: usize = 8;
/// For a request that has been read. It is within the time by which an answer may follow its deadline.
const WAIT_MAX: Duration = Duration::from_millis(40);
/// A tenant is alone once it has had this many requests in a row.
const ALONE_AFTER_REQUESTS: usize = 1 << 16;

thread_local!(static TURNS: RefCell<Turns> = RefCell::default());

#[derive(Default)]
struct Turns {
    last_tenant: Option<Tenant>,
    requests_until_alone: usize,
    /// How often the thread had run out of work when this pass began.
    parks: u64,
    requests: usize,
    begun: Tally,
    /// Dropping a sender releases its request. While any waits, `release` runs.
    waiting: FairQueue<Name, oneshot::Sender<()>>,
}

/// Ends when the turn has come.
pub(super) type Turn = oneshot::Receiver<()>;

/// This thread serves a request of `tenant`, over any protocol.
pub(super) fn note(tenant: Option<&Name>) {
    TURNS.with_borrow_mut(|turns| {
        if turns.last_tenant.as_ref().is_none_or(|last| last.as_ref() != tenant)
            && turns.last_tenant.replace(tenant.cloned()).is_some()
        {
            turns.requests_until_alone = ALONE_AFTER_REQUESTS;
            pace::note_shared();
        }
    });
}

/// A request is taken to be for the same tenant as the last one on its connection.
pub(super) async fn wait(tenant: Name) {
    if let Some(turn) = TURNS.with_borrow_mut(|turns| turns.begin(tenant, 1, Some(WAIT_MAX))) {
        let _released = turn.await;
    }
}

/// For a read that is likely to take so many `frames`. None if it need not wait.
pub(super) fn of_read(tenant: Name, frames: usize) -> Option<Turn> {
    TURNS.with_borrow_mut(|turns| turns.begin(tenant, frames.div_ceil(FRAMES_PER_REQUEST), None))
}

impl Turns {
    fn begin(&mut self, tenant: Name, cost: usize, wait_max: Option<Duration>) -> Option<Turn> {
        self.requests_until_alone = self.requests_until_alone.checked_sub(1)?;
        let parks = Handle::current().metrics().worker_park_count(0);
        if std::mem::replace(&mut self.parks, parks) != parks {
            self.begin_pass();
        }
        self.requests += 1;
        if self.waiting.len_of(&tenant) == 0 && self.begun.held(&tenant) < FREE_REQUESTS {
            self.begun.hold(&tenant, usize::from(self.requests > FREE_REQUESTS));
            return None;
        }
        if self.waiting.is_empty() {
            tokio::spawn(release());
        }
        let ((sender, turn), now) = (oneshot::channel(), now());
        self.waiting.push_until(
            &tenant,
            sender,
            cost,
            now,
            wait_max.map_or(Instant::NEVER, |it| now + it),
        );
        Some(turn)
    }

    fn begin_pass(&mut self) {
        if std::mem::take(&mut self.requests) > FREE_REQUESTS {
            self.begun = Tally::default();
        }
    }

    /// Says whether any request still waits.
    fn release_some(&mut self) -> bool {
        self.begin_pass();
        let left = self.waiting.cost().saturating_sub(RELEASED_PER_PASS);
        while self.waiting.cost() > left {
            self.waiting.pop();
        }
        let now = now();
        while self.waiting.pop_due(now).is_some() {
            workers::note_late_read(now);
        }
        !self.waiting.is_empty()
    }
}

async fn release() {
    loop {
        // This returns once Tokio has asked the kernel again.
        tokio::task::yield_now().await;
        if !TURNS.with_borrow_mut(Turns::release_some) {
            return;
        }
    }
}
