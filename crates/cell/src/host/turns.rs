//! Cuts long work of a call into turns, so that its tenant pays for it and others need not wait.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use torpor_model::Instant;

use crate::now;

const TURN: Duration = Duration::from_micros(300);

/// When the present turn began.
pub(super) struct Turns(Instant);

impl Turns {
    pub fn start() -> Turns {
        Turns(now())
    }

    /// Ends the turn, if it has been long enough.
    pub async fn give_way(&mut self) {
        if now() - self.0 < TURN {
            return;
        }
        end_turn().await;
        self.0 = now();
    }
}

/// The call asks for its next turn at once.
pub(crate) fn end_turn() -> impl Future<Output = ()> {
    let mut has_waited = false;
    poll_fn(move |context| match std::mem::replace(&mut has_waited, true) {
        true => Poll::Ready(()),
        false => {
            context.waker().wake_by_ref();
            Poll::Pending
        }
    })
}
