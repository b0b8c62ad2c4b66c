//! The ordinary calls that carry a WebSocket's events.

use std::sync::Arc;
use std::time::Duration;

use torpor_cell::now;
use torpor_core::telemetry::calls::Begun;
use torpor_model::call::requests::Origin;
use torpor_model::call::{Call, Reply};
use torpor_model::{Executed, Instant, MachineTime, Outcome, Problem};

use crate::driver::Inputs;
use crate::edge::call::cookies::Author;
use crate::edge::call::response::{account, keep};
use crate::edge::call::underway::new_ids;
use crate::metrics::Metrics;
use crate::names::Names;
use crate::recorder::Recorder;
use crate::responses::Room;

/// A call that certainly has not run is made again for so long.
const REPEAT_FOR: Duration = Duration::from_secs(5);

/// Before a refused call is made again.
pub(super) struct Pause(Duration);

pub(crate) struct Caller {
    pub domain: String,
    pub names: Names,
    pub inputs: Inputs,
    pub room: Room,
    pub metrics: Arc<Metrics>,
    pub recorder: Recorder,
}

impl Pause {
    pub const FIRST: Duration = Duration::from_millis(25);
    const MAX: Duration = Duration::from_secs(1);

    pub fn next(&mut self) -> Duration {
        let pause = self.0.mul_f32(0.5 + fastrand::f32());
        self.0 = (2 * self.0).min(Pause::MAX);
        pause
    }
}

impl Default for Pause {
    fn default() -> Pause {
        Pause(Pause::FIRST)
    }
}

/// It has certainly not run, and may succeed later.
pub(super) fn is_refusal(reply: &Reply) -> bool {
    matches!(&reply.outcome, Outcome::Problem(it) if it.executed == Executed::No)
        && reply.invites_retry()
}

impl Caller {
    pub(super) async fn call(&self, call: Call) -> (Reply, Author) {
        let (began, mut pause) = (now(), Pause::default());
        loop {
            let (reply, author) = self.call_once(call.clone()).await;
            if !is_refusal(&reply) || now() - began >= REPEAT_FOR {
                return (reply, author);
            }
            tokio::time::sleep(pause.next()).await;
        }
    }

    pub(super) async fn call_once(&self, call: Call) -> (Reply, Author) {
        let (ids, arrived) = (new_ids(), now());
        let call = Box::new(Call { ids, ..call });
        let opened = (Some(call.service.clone()), Begun::of(&call, Origin::Client, arrived));
        let reply = self.ask(call, arrived).await.unwrap_or_else(|it| Reply::unrecorded(it, false));
        let ended = now();
        let reply = Reply { call: Some(ids.own), ..account(reply, ended - arrived, None) };
        let author = Author::of(&opened, &reply).expect("it has a service");
        self.recorder.add(opened.0, opened.1.answered(&reply, ended));
        self.metrics.count_reply(&reply);
        (reply, author)
    }

    async fn ask(&self, call: Box<Call>, arrived: Instant) -> Result<Reply, Problem> {
        self.room.admit(&call, |_| {})?;
        let seat = self.inputs.seat(&call, arrived)?;
        let (fenced, place) = seat.call(call, arrived, |_| {}).await?;
        Ok(keep(fenced.release(MachineTime(now())), place))
    }
}
