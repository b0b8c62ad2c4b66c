//! Takes a guest's response piece by piece, and holds it to its limits and to its own headers.

use std::sync::Arc;

use bytes::Bytes;
use http::header::CONTENT_LENGTH;
use http::{HeaderMap, StatusCode};
use http_body_util::BodyExt;
use torpor_model::call::{Headers, Response};
use torpor_model::limits::HEADER_BYTES_MAX;
use torpor_model::{Code, Problem, Size};
use wasmtime::error::Context;
use wasmtime::{Result, bail, ensure, format_err};

use super::memory::{Holding, host_is_short};
use super::state::Body;
use crate::heap;

/// The `: ` and the line end of a header, as HTTP/1.1 sends it.
const HEADER_FRAMING_BYTES: usize = 4;

pub(super) struct Collector {
    pub holding: Arc<Holding>,
    pub body_bytes_max: usize,
    pub head_only: bool,
}

/// A response whose head is known.
pub(super) struct Collecting {
    collector: Collector,
    status: StatusCode,
    headers: Headers,
    declared: Option<u64>,
    body: Vec<u8>,
}

impl Collector {
    pub fn begin(self, status: StatusCode, headers: &HeaderMap) -> Result<Collecting> {
        let code = status.as_u16();
        ensure!(code >= 200, "the guest answered with the interim status {code}");
        let (headers, declared) = (flatten(headers)?, declared_length(headers)?);
        Ok(Collecting { collector: self, status, headers, declared, body: Vec::new() })
    }

    /// Trailers are dropped.
    pub async fn collect(self, response: http::Response<Body>) -> Result<Response> {
        let (head, mut frames) = response.into_parts();
        let mut collecting = self.begin(head.status, &head.headers)?;
        while let Some(frame) = frames.frame().await {
            let Ok(frame) = frame else { return collecting.end(true) };
            collecting.push(&frame.into_data().unwrap_or_default())?;
        }
        collecting.end(false)
    }
}

impl Collecting {
    /// What the body lacks of its declared length.
    pub fn bytes_owed(&self) -> Option<u64> {
        self.declared.map(|declared| declared.saturating_sub(self.body.len() as u64))
    }

    pub fn is_overrun_by(&self, data: &[u8]) -> bool {
        self.bytes_owed().is_some_and(|owed| data.len() as u64 > owed)
    }

    pub fn push(&mut self, data: &[u8]) -> Result<(), Problem> {
        let Collector { holding, body_bytes_max, .. } = &self.collector;
        if self.body.len() + data.len() > *body_bytes_max {
            let limit = Size(*body_bytes_max as u64);
            let detail = format!("the guest's body is over the limit of {limit}");
            return Err(Code::ResponseTooLarge.because(detail));
        }
        if !holding.take(data.len() as u64) {
            return Err(host_is_short());
        }
        // The body has a limit of its own, so it is left out of what the host holds for the guest.
        heap::weigh(|| self.body.extend_from_slice(data));
        Ok(())
    }

    pub fn end(self, is_abandoned: bool) -> Result<Response> {
        let Collecting { collector, status, headers, declared, body } = self;
        // These declare the length of a body that they need not send.
        let describes_only = collector.head_only || status == StatusCode::NOT_MODIFIED;
        match declared {
            Some(_) if describes_only && body.is_empty() => {}
            Some(declared) if declared != body.len() as u64 => {
                bail!("the guest's body does not match its content-length of {declared}")
            }
            _ => ensure!(!is_abandoned, "the guest abandoned its response in mid-body"),
        }
        Ok(Response { status: status.as_u16(), headers, body: body.into() })
    }
}

pub(super) fn error_code(code: impl std::fmt::Debug) -> wasmtime::Error {
    format_err!("the guest gave an error in place of a response: {code:?}")
}

pub(super) fn headers_too_large() -> Problem {
    let limit = Size(HEADER_BYTES_MAX as u64);
    Code::ResponseTooLarge.because(format!("the guest's headers are over the limit of {limit}"))
}

fn flatten(headers: &HeaderMap) -> Result<Headers, Problem> {
    let lines = || headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
    let sizes = lines().map(|(name, value)| name.len() + value.len() + HEADER_FRAMING_BYTES);
    if sizes.sum::<usize>() > HEADER_BYTES_MAX {
        return Err(headers_too_large());
    }
    Ok(lines().map(|(name, value)| (name.into(), Bytes::copy_from_slice(value))).collect())
}

fn declared_length(headers: &HeaderMap) -> Result<Option<u64>> {
    let parse = |value: &http::HeaderValue| value.to_str().ok()?.parse().ok();
    let parse = |value| parse(value).context("the guest's content-length is not a number");
    headers.get(CONTENT_LENGTH).map(parse).transpose()
}
