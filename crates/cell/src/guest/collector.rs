//! Takes a guest's response piece by piece, and holds it to its limits and to its own headers.

mod gave_error;

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;

use http::header::CONTENT_LENGTH;
use http::{HeaderMap, StatusCode};
use http_body::Body as _;
use http_body_util::BodyExt;
use torpor_http::reply::has_no_body;
use torpor_http::{headers, trailers};
use torpor_model::call::job::DETAIL_BYTES_MAX;
use torpor_model::call::{Headers, Request, Response};
use torpor_model::limits::{HEADER_BYTES_MAX, HEADERS_MAX};
use torpor_model::stream::Streams;
use torpor_model::{Code, Problem, Size};
use wasmtime::error::Context;
use wasmtime::{Result, bail, ensure};

pub(super) use self::gave_error::{GaveError, error_code};
use super::Stream;
use super::exchange::Outflow;
use super::host_link::HostLink;
use super::memory::host_is_short;
use super::state::Body;
use crate::heap;

/// What [`headers::size`] adds to each name and value.
const LINE_FRAMING_BYTES: usize = ": \r\n".len();

pub(super) struct Collector {
    pub link: Arc<HostLink>,
    pub body_bytes_max: usize,
    pub head_only: bool,
    /// No client waits for the body, so all but its start is dropped as it comes.
    pub is_unread: bool,
    /// None if the response must be whole.
    pub outflow: Option<Arc<Outflow>>,
}

/// A response whose head is known.
pub(super) struct Collecting {
    collector: Collector,
    status: u16,
    headers: Headers,
    declared: Option<u64>,
    written_bytes: u64,
    /// Unless it has an outflow.
    body: Vec<u8>,
    trailers: Headers,
}

impl Collector {
    /// Where the rest of the call's request comes from, if there is any.
    pub fn stream_of(&self, request: &mut Request) -> Option<Arc<Stream>> {
        if let Some(trailers) = trailers::detach(&mut request.headers) {
            return Some(Stream::of_trailers(&self.link, &trailers));
        }
        Some(self.outflow.as_ref().filter(|_| request.streams == Streams::Both)?.stream.clone())
    }

    pub fn begin(mut self, status: u16, mut headers: Headers) -> Result<Collecting> {
        ensure!(status >= 200, "the guest answered with the interim status {status}");
        check_fields(&headers)?;
        let _forged = trailers::detach(&mut headers);
        let parse = |value| str::from_utf8(value).ok()?.parse().ok();
        let parse = |value| parse(value).context("the guest's content-length is not a number");
        let declared = headers.get(CONTENT_LENGTH.as_str()).map(parse).transpose()?;
        if has_no_body(status) || declared == Some(0) {
            self.outflow = None;
        }
        if let Some(outflow) = &self.outflow {
            outflow.begin(Response { status, headers: headers.clone(), body: Default::default() });
        }
        let (written_bytes, body, trailers) = Default::default();
        Ok(Collecting { collector: self, status, headers, declared, written_bytes, body, trailers })
    }

    /// The start of a failure's body, which is kept and shown. So it has no secret, nor the start of one.
    fn cause(&self, start: &[u8], written_bytes: u64) -> String {
        let text = String::from_iter(start.utf8_chunks().map(|it| it.valid()));
        self.link.mask().line(&text, start.len() as u64 == written_bytes)
    }

    fn sends_body(&self, status: u16) -> bool {
        !self.head_only && !has_no_body(status)
    }

    pub fn begin_with_map(self, status: StatusCode, headers: &HeaderMap) -> Result<Collecting> {
        // Before they are copied.
        check_size(headers.len(), headers::size(headers))?;
        self.begin(status.as_u16(), headers::flatten(headers))
    }

    /// For a 0.2 response.
    pub async fn collect(
        self,
        response: http::Response<Body>,
        has_returned: &AtomicBool,
    ) -> Result<()> {
        let (head, mut frames) = response.into_parts();
        let mut collecting = self.begin_with_map(head.status, &head.headers)?;
        if frames.is_end_stream() {
            return collecting.end_with_no_body();
        }
        while let Some(frame) = frames.frame().await {
            let Ok(frame) = frame else { return collecting.end(true) };
            frame.trailers_ref().map(|it| collecting.set_trailer_map(it)).transpose()?;
            frame.data_ref().map(|it| collecting.push(it)).transpose()?;
            // What a guest has written before it returned is in memory anyway.
            let has_returned = || has_returned.load(Relaxed);
            poll_fn(|it| if has_returned() { Poll::Ready(()) } else { collecting.poll_room(it) })
                .await;
        }
        collecting.end(false)
    }
}

impl Collecting {
    pub fn has_room(&self) -> bool {
        self.collector.outflow.as_ref().is_none_or(|it| it.stream.has_room() != Some(false))
    }

    pub fn poll_room(&self, context: &std::task::Context) -> Poll<()> {
        self.collector
            .outflow
            .as_ref()
            .map_or(Poll::Ready(()), |it| it.stream.poll_room(context).map(drop))
    }

    pub fn set_trailers(&mut self, trailers: Headers) -> Result<(), Problem> {
        check_fields(&trailers).map(|()| self.trailers = trailers)
    }

    pub fn set_trailer_map(&mut self, trailers: &HeaderMap) -> Result<(), Problem> {
        // Before they are copied.
        check_size(trailers.len(), headers::size(trailers))?;
        self.set_trailers(headers::flatten(trailers))
    }

    pub fn push(&mut self, data: &[u8]) -> Result<(), Problem> {
        let Collector { link, body_bytes_max, is_unread, outflow, .. } = &self.collector;
        self.written_bytes += data.len() as u64;
        if !self.collector.sends_body(self.status) {
            return Ok(());
        }
        if let Some(outflow) = outflow {
            let passed = self.declared.filter(|declared| self.written_bytes > *declared);
            return passed.map_or_else(|| outflow.stream.write(data), |it| Err(wrong_length(it)));
        }
        let wanted = if *is_unread { DETAIL_BYTES_MAX - self.body.len() } else { data.len() };
        let data = &data[..data.len().min(wanted)];
        if self.body.len() + data.len() > *body_bytes_max {
            let limit = Size(*body_bytes_max as u64);
            let detail = format!("the guest's body is over the limit of {limit}");
            return Err(Code::ResponseTooLarge.because(detail));
        }
        if !link.holding.take(data.len() as u64) {
            return Err(host_is_short());
        }
        // The body has a limit of its own, so it is left out of what the host holds for the guest.
        heap::weigh(|| self.body.extend_from_slice(data));
        Ok(())
    }

    /// For a 0.2 guest that has opened none, so any length is left over from another response.
    pub fn end_with_no_body(self) -> Result<()> {
        Collecting { declared: None, ..self }.end(false)
    }

    /// Gives the answer, unless the body is broken.
    pub fn end(self, is_abandoned: bool) -> Result<()> {
        let Collecting { collector, status, mut headers, declared, written_bytes, body, trailers } =
            self;
        let is_sent = collector.sends_body(status);
        if !is_sent {
            collector.outflow.iter().for_each(|it| _ = it.withdraw_head());
            if collector.link.answer.is_given() {
                return Ok(());
            }
        }
        match declared.filter(|declared| *declared != written_bytes) {
            // The length is that of a body which some other request would get.
            Some(_) if !is_sent => {}
            // An empty redirect or error may keep the length of the response that it replaced.
            Some(declared) if written_bytes > 0 || status < 300 => {
                bail!("{}", wrong_length(declared).detail)
            }
            _ => ensure!(!is_abandoned, "the guest abandoned its response in mid-body"),
        }
        if !is_sent && declared.is_none() && written_bytes > 0 {
            headers.push(CONTENT_LENGTH.as_str(), written_bytes.to_string());
        }
        let response = match collector.outflow.as_ref().filter(|_| is_sent) {
            Some(outflow) => outflow.end(status, trailers),
            None => {
                trailers::attach(&mut headers, &trailers).map_err(|_| headers_too_large())?;
                let body = match collector.is_unread && status >= 400 {
                    true => collector.cause(&body, written_bytes).into(),
                    false => body.into(),
                };
                Response { status, headers, body }
            }
        };
        Ok(collector.link.answer.give(response)?)
    }
}

fn wrong_length(declared: u64) -> Problem {
    Code::GuestTrapped
        .because(format!("the guest's body does not match its content-length of {declared}"))
}

pub(super) fn headers_too_large() -> Problem {
    let limit = Size(HEADER_BYTES_MAX as u64);
    Code::ResponseTooLarge.because(format!(
        "the guest's headers are over the limit of {limit}, or there are over {HEADERS_MAX}"
    ))
}

pub(super) fn check_fields(fields: &Headers) -> Result<(), Problem> {
    check_size(fields.len(), fields.text_bytes() + fields.len() * LINE_FRAMING_BYTES)
}

fn check_size(count: usize, bytes: usize) -> Result<(), Problem> {
    (count <= HEADERS_MAX && bytes <= HEADER_BYTES_MAX).then_some(()).ok_or_else(headers_too_large)
}
