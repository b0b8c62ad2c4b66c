//! Reading a request's body whole, within a size, a time and its tenant's share of the room.
//!
//! Room is claimed as bytes come, so announcing a large body and sending nothing holds none.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use torpor_model::{Code, Executed, Problem, Size, Span};

use super::invalid;
use super::linger::LINGER_MAX;
use crate::budget::tie;
use crate::shares::{Claim, no_room_for};

pub(crate) struct Body {
    incoming: Incoming,
    read: bool,
}

impl Body {
    pub(super) fn new(incoming: Incoming) -> Body {
        Body { read: incoming.is_end_stream(), incoming }
    }

    pub(super) fn is_read(&self) -> bool {
        self.read
    }

    /// Discards the rest for a while. Dropping it would reset an HTTP/2 stream, and some clients
    /// then throw away the answer.
    pub(super) fn linger(mut self) {
        if !self.read {
            let discard = async move { while let Some(Ok(_)) = self.incoming.frame().await {} };
            tokio::spawn(tokio::time::timeout(LINGER_MAX, discard));
        }
    }

    /// The bytes raise `claim`, and hold it for as long as they live.
    pub(super) async fn read(
        &mut self,
        bytes_max: usize,
        time_max: Duration,
        claim: Claim,
    ) -> Result<Bytes, Problem> {
        if self.read {
            return Ok(Bytes::new());
        }
        let late = |_| {
            let detail = format!("the body was not complete after {}", Span(time_max));
            Problem { executed: Executed::No, ..Code::DeadlineExceeded.because(detail) }
        };
        tokio::time::timeout(time_max, self.collect(bytes_max, claim)).await.map_err(late)?
    }

    async fn collect(&mut self, bytes_max: usize, mut claim: Claim) -> Result<Bytes, Problem> {
        let too_large = || {
            let limit = Size(bytes_max as u64);
            Code::BodyTooLarge.because(format!("the body is over the limit of {limit}"))
        };
        if self.incoming.size_hint().lower() > bytes_max as u64 {
            return Err(too_large());
        }
        let mut bytes = Vec::new();
        while let Some(frame) = self.incoming.frame().await {
            let frame = frame.map_err(|error| {
                invalid(format!("the body is cut short or malformed: {:#}", anyhow::anyhow!(error)))
            })?;
            let Some(data) = frame.data_ref() else { continue };
            let length = bytes.len() + data.len();
            if length > bytes_max {
                return Err(too_large());
            }
            if !claim.try_raise(length) {
                return Err(no_room_for("bodies"));
            }
            bytes.extend_from_slice(data);
        }
        self.read = true;
        Ok(tie(bytes, claim))
    }
}
