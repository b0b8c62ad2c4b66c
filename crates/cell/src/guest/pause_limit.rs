//! The between-bytes timeout of a call to a service. It runs from a read that finds nothing.

use std::sync::{Arc, Weak};
use std::time::Duration;

use torpor_model::limits::TIMEOUT_MAX;
use wasmtime_wasi::runtime::{AbortOnDropJoinHandle, spawn};

use super::Stream;
use super::host_link::HostLink;

pub(super) struct PauseLimit {
    stream: Weak<Stream>,
    span: Duration,
    timer: Option<AbortOnDropJoinHandle<()>>,
}

impl PauseLimit {
    pub fn new(stream: &Arc<Stream>, span: Duration) -> PauseLimit {
        PauseLimit { stream: Arc::downgrade(stream), span: span.min(TIMEOUT_MAX.0), timer: None }
    }

    pub fn set_waiting(&mut self, link: &Arc<HostLink>, is_waiting: bool) {
        if !is_waiting {
            self.timer = None;
        } else if self.timer.is_none() {
            let (link, stream, span) = (link.clone(), self.stream.clone(), self.span);
            self.timer = Some(spawn(async move {
                link.sleep(span).await;
                stream.upgrade().inspect(|it| it.time_out());
            }));
        }
    }
}
