//! A client's call gets one record: when it is answered, or when its client hangs up.

use http::request::Parts;
use torpor_cell::now;
use torpor_core::telemetry::calls::Begun;
use torpor_model::call::{CallIds, header};
use torpor_model::{Instant, ServiceId};

use crate::recorder::Recorder;

const TRACEPARENT: http::HeaderName = http::HeaderName::from_static(header::TRACEPARENT);

/// A call's service, if it names one, and what else is known at its arrival.
pub(super) type Opened = (Option<ServiceId>, Begun);

/// Dropping it records a hang-up.
pub(super) struct Underway<'a> {
    recorder: &'a Recorder,
    opened: Option<Opened>,
}

pub(super) fn new_ids() -> CallIds {
    CallIds::new(fastrand::u64(1..))
}

pub(super) fn begin(head: &Parts, arrived: Instant) -> Begun {
    let trace = head.headers.get(TRACEPARENT).map(|it| it.as_bytes());
    Begun::by_client(new_ids(), (head.method.as_str(), head.uri.path()), trace, arrived)
}

impl Underway<'_> {
    pub fn new(recorder: &Recorder, opened: Opened) -> Underway<'_> {
        Underway { recorder, opened: Some(opened) }
    }

    pub fn opened(&self) -> &Opened {
        self.opened.as_ref().expect("it has not ended")
    }

    pub fn end(mut self) -> Opened {
        self.opened.take().expect("it ends once")
    }
}

impl Drop for Underway<'_> {
    fn drop(&mut self) {
        if let Some((service, begun)) = self.opened.take() {
            self.recorder.add(service, begun.hung_up(None, now()));
        }
    }
}
