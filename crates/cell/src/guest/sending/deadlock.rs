//! Ends an upload whose guest waits for its answer, while that answer's end waits for the upload.
//!
//! A server that has [half-closed](torpor_model::stream::Frame::HalfClosed) may still read, or may be gone. Only a write
//! tells. So its upload goes on for as long as anything can wake the guest, however long that takes.

use std::sync::{Arc, Weak};
use std::time::Duration;

use torpor_model::activation::ActivationId;
use wasmtime_wasi::runtime::{AbortOnDropJoinHandle, spawn};
use wasmtime_wasi_http::p2::bindings::http::types::ErrorCode;

use super::Sending;
use crate::guest::Stream;
use crate::guest::host_link::HostLink;

/// Between two looks at the guest. They decide only how soon a deadlock is found.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// What a stream can still do for a guest that waits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::guest) enum Prospect {
    Nothing,
    MayWake,
    /// Nothing until the guest writes on. With no head yet, it is also an unanswered host call.
    AwaitsGuest {
        has_head: bool,
    },
}

pub(in crate::guest) fn watch(
    link: Arc<HostLink>,
    activation: ActivationId,
    upload: Weak<Stream>,
) -> AbortOnDropJoinHandle<()> {
    spawn(async move {
        let (mut pause, mut before) = (FIRST_PAUSE, None);
        loop {
            link.sleep(pause).await;
            pause = PAUSE_MAX.min(2 * pause);
            let Some(upload) = upload.upgrade() else { return };
            let is_held = matches!(upload.prospect(), Prospect::AwaitsGuest { .. });
            let turn = is_held.then(|| stuck_since(&link, activation)).flatten();
            // Between the two looks, the call's other tasks pass on what that turn has left them.
            if turn.is_some() && turn == before {
                link.remark(
                    "cut an upload: its server has closed, and the guest waits only for the answer",
                );
                return upload.end(Err(ErrorCode::HttpProtocolError));
            }
            before = turn;
        }
    })
}

/// The guest's last turn, if nothing can give it another.
fn stuck_since(link: &HostLink, activation: ActivationId) -> Option<u64> {
    let turn = Sending::idleness(link)?.idle_since().filter(|_| !link.holding.may_wait())?;
    let (router, mut held_calls) = (link.router()?, 0);
    for stream in router.streams.of(activation) {
        match stream.prospect() {
            Prospect::MayWake => return None,
            Prospect::AwaitsGuest { has_head: false } => held_calls += 1,
            _ => {}
        }
    }
    (router.unanswered(activation) == held_calls).then_some(turn)
}
