//! The `close` that a node owes each WebSocket's guest from when that has accepted.
//!
//! A debt keeps its connection's place, which bounds their number, and holds a stop up as the connection did.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use foldhash::HashMap;
use tokio::time::{Instant, sleep};
use torpor_model::{MachineTime, ServiceId};

use super::calls::Pause;
use super::storms::Storms;

/// No client waits for it, and a quota may let a node's sockets through only slowly.
const OWED_FOR: Duration = Duration::from_secs(60 * 60);

/// The debts of one service that were refused take turns, and pause together.
type Line = Arc<tokio::sync::Mutex<Pause>>;

#[derive(Default)]
pub(crate) struct Debts(Mutex<Books>);

#[derive(Default)]
struct Books {
    count: usize,
    /// Since when there has been any.
    since: Option<MachineTime>,
    lines: HashMap<ServiceId, Line>,
}

pub(super) struct Debt(Arc<Debts>);

impl Debts {
    pub(super) fn incur(self: &Arc<Self>) -> Debt {
        let mut books = self.books();
        books.count += 1;
        books.since.get_or_insert_with(|| MachineTime(torpor_cell::now()));
        Debt(self.clone())
    }

    /// None is older. A removal waits for them.
    pub fn oldest(&self) -> Option<MachineTime> {
        self.books().since
    }

    fn books(&self) -> MutexGuard<'_, Books> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Debt {
    /// Makes a `call` that says whether it was refused, until it is not. Its caller has a turn for the first.
    pub async fn pay<F: Future<Output = bool>>(
        self,
        service: &ServiceId,
        storms: &Storms,
        call: impl Fn() -> F,
    ) {
        if !call().await {
            return;
        }
        let (line, began) =
            (self.0.books().lines.entry(service.clone()).or_default().clone(), Instant::now());
        while began.elapsed() < OWED_FOR {
            let mut pause = line.lock().await;
            let mut attempt = Box::pin(storms.end(&service.tenant, call()));
            // A refusal is quick. A call that takes longer is running, and others need not wait for its end.
            let was_refused = match tokio::time::timeout(Pause::FIRST, &mut attempt).await {
                Ok(true) => {
                    sleep(pause.next()).await;
                    continue;
                }
                Ok(false) => {
                    *pause = Pause::default();
                    false
                }
                Err(_) => {
                    drop(pause);
                    attempt.await
                }
            };
            if !was_refused {
                break;
            }
        }
        let mut books = self.0.books();
        drop(line);
        if books.lines.get(service).is_some_and(|it| Arc::strong_count(it) == 1) {
            books.lines.remove(service);
        }
    }
}

impl Drop for Debt {
    fn drop(&mut self) {
        let mut books = self.0.books();
        books.count -= 1;
        books.since = books.since.filter(|_| books.count > 0);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn refused_closes_all_run_at_the_pace_of_their_quota_with_few_refusals() {
        const PER_SECOND: u64 = 50;
        let (debts, storms, began) = (Arc::<Debts>::default(), Storms::new(1), Instant::now());
        let service = ServiceId::from_host("s.t.d", "d").unwrap();
        let (ran, refused) = (Cell::new(0), Cell::new(0));
        let call = || async {
            let is_refused = ran.get() >= began.elapsed().as_secs() * PER_SECOND;
            if is_refused { &refused } else { &ran }.update(|it| it + 1);
            is_refused
        };
        join_all((0..3000).map(|_| debts.incur().pay(&service, &storms, call))).await;
        assert_eq!((ran.get(), debts.oldest(), debts.books().lines.len()), (3000, None, 0));
        assert!(began.elapsed().as_secs() <= 62 && refused.get() < 4000, "{refused:?}");
    }
}
