//! The one task of a 0.3 call, and the host's part in it: the bodies of the request and the response.

use bytes::{Buf, Bytes};
use http::StatusCode;
use wasmtime::Result;
use wasmtime::component::{Resource, ResourceTable};
use wasmtime::error::Context;
use wasmtime_wasi_http::FieldMap;
use wasmtime_wasi_http::p3::bindings::http::types::ErrorCode;

use super::names;
use super::pipes::{HostEnd, Kind, Pipes};
use crate::guest::collector::{Collecting, Collector};
use crate::guest::direct::abi::{self, Value};
use crate::guest::outgoing::BODY_CHUNK_BYTES;

type Trailers = Result<Option<Resource<FieldMap>>, ErrorCode>;
type Verdict = Result<(), ErrorCode>;

pub(super) const BYTES: Kind = Kind { name: names::BYTES, is_future: false, value: u8::SHAPE };
pub(super) const SIGNALS: Kind = Kind { name: names::SIGNALS, value: <()>::SHAPE, ..BYTES };
pub(super) const TRAILERS: Kind =
    Kind { name: names::TRAILERS, is_future: true, value: Trailers::SHAPE };
pub(super) const VERDICT: Kind = Kind { name: names::VERDICT, value: Verdict::SHAPE, ..TRAILERS };

pub(in crate::guest) struct Task {
    pub(super) pipes: Pipes,
    /// The guest's own word, which is all that it keeps between callbacks.
    pub(super) context: u32,
    /// What is unread of the request's body.
    request: Bytes,
    /// The writer of that body, while the guest reads it.
    feeding: Option<HostEnd>,
    /// The reader of the guest's verdict on the request, which changes nothing.
    verdict: Option<HostEnd>,
    /// None once the task has returned.
    collector: Option<Collector>,
    /// From then until the response is complete.
    sending: Option<Sending>,
}

pub(super) struct Response {
    pub status: StatusCode,
    pub headers: FieldMap,
    /// The request's body, if the guest has passed it on. There are then no contents.
    passed_on: Bytes,
    contents: Option<HostEnd>,
    trailers: Option<HostEnd>,
    delivery: HostEnd,
}

struct Sending {
    body: Collecting,
    contents: Option<HostEnd>,
    trailers: Option<HostEnd>,
    is_abandoned: bool,
}

impl Task {
    pub fn new(request: Bytes, collector: Collector) -> Task {
        let (pipes, context, feeding, verdict, sending) = Default::default();
        Task { pipes, context, request, feeding, verdict, collector: Some(collector), sending }
    }

    pub(super) fn has_returned(&self) -> bool {
        self.collector.is_none()
    }

    pub(super) fn has_answered(&self) -> bool {
        self.has_returned() && self.sending.is_none()
    }

    /// The readers of the body and of its trailers. Those are there at once: a whole component gets them
    /// as soon as its host has read ahead to the body's end.
    pub(super) fn consume_request(
        &mut self,
        verdict: u32,
        memory: &mut [u8],
    ) -> Result<(u32, u32)> {
        self.verdict = Some(self.pipes.take_reader(VERDICT, verdict)?);
        let contents = self.pipes.create_for_guest(BYTES);
        let trailers = self.pipes.create_for_guest(TRAILERS);
        self.feeding = Some(contents.1);
        self.pipes.fulfil(trailers.1, memory);
        Ok((contents.0, trailers.0))
    }

    /// With the reader of its delivery.
    pub(super) fn new_response(
        &mut self,
        (headers, contents, trailers): (FieldMap, Option<u32>, u32),
    ) -> Result<(Response, u32)> {
        let mut contents = contents.map(|it| self.pipes.take_reader(BYTES, it)).transpose()?;
        let trailers = Some(self.pipes.take_reader(TRAILERS, trailers)?);
        let mut passed_on = Bytes::new();
        if contents.iter().zip(&self.feeding).any(|(it, fed)| it.is_opposite(fed)) {
            passed_on = std::mem::take(&mut self.request);
            self.end_request();
            self.release([contents.take(), None]);
        }
        let ((reader, delivery), status) = (self.pipes.create_for_guest(VERDICT), StatusCode::OK);
        Ok((Response { status, headers, passed_on, contents, trailers, delivery }, reader))
    }

    pub(super) fn drop_response(&mut self, response: Response, memory: &mut [u8]) {
        self.release([response.contents, response.trailers]);
        self.pipes.fulfil(response.delivery, memory);
    }

    pub(super) fn send(&mut self, response: Response, memory: &mut [u8]) -> Result<()> {
        let collector = self.collector.take().context("the task returned twice")?;
        let Response { status, headers, passed_on, contents, trailers, delivery } = response;
        let mut body = collector.begin(status, &headers)?;
        body.push(&passed_on)?;
        self.pipes.fulfil(delivery, memory);
        self.sending = Some(Sending { body, contents, trailers, is_abandoned: false });
        Ok(())
    }

    /// Meets whatever the guest waits for at the host's ends.
    pub(super) fn advance(&mut self, memory: &mut [u8], table: &mut ResourceTable) -> Result<()> {
        self.feed(memory);
        take_value::<Verdict>(&mut self.pipes, &mut self.verdict, memory, table)?;
        let Some(sending) = &mut self.sending else { return Ok(()) };
        sending.take_contents(&mut self.pipes, memory)?;
        if sending.take_trailers(&mut self.pipes, memory, table)? {
            self.end_if_over()?;
        }
        Ok(())
    }

    /// After the trailers and between callbacks, as for a whole component.
    pub(super) fn end_if_over(&mut self) -> Result<()> {
        let over = self.sending.take_if(|it| it.contents.is_none() && it.trailers.is_none());
        over.map_or(Ok(()), |it| it.body.end(it.is_abandoned))
    }

    fn feed(&mut self, memory: &mut [u8]) {
        let Some(contents) = &self.feeding else { return };
        match self.pipes.buffer_opposite(contents) {
            Some(buffer) if !self.request.is_empty() => {
                let chunk = &mut memory[buffer.bytes(self.request.len())];
                self.request.copy_to_slice(chunk);
                self.pipes.complete(contents, chunk.len());
            }
            None if !self.pipes.is_alone(contents) => {}
            _ => self.end_request(),
        }
    }

    fn end_request(&mut self) {
        if let Some(contents) = self.feeding.take() {
            self.pipes.release(contents);
        }
    }

    fn release(&mut self, ends: [Option<HostEnd>; 2]) {
        ends.into_iter().flatten().for_each(|end| self.pipes.release(end));
    }
}

impl Sending {
    fn take_contents(&mut self, pipes: &mut Pipes, memory: &[u8]) -> Result<()> {
        if let Some(contents) = self.contents.take_if(|it| pipes.is_alone(it)) {
            pipes.release(contents);
        } else if let Some(contents) = &self.contents
            && let Some(buffer) = pipes.buffer_opposite(contents)
        {
            let chunk = &memory[buffer.bytes(BODY_CHUNK_BYTES)];
            self.body.push(chunk)?;
            pipes.complete(contents, chunk.len());
        }
        Ok(())
    }

    /// Says whether they came just now.
    fn take_trailers(
        &mut self,
        pipes: &mut Pipes,
        memory: &[u8],
        table: &mut ResourceTable,
    ) -> Result<bool> {
        let were_awaited = self.trailers.is_some();
        match take_value::<Trailers>(pipes, &mut self.trailers, memory, table)? {
            Some(Ok(Some(fields))) => self.body.drop_trailers(&*table.delete(fields)?),
            Some(Err(_)) => self.is_abandoned = true,
            Some(Ok(None)) | None => {}
        }
        Ok(were_awaited && self.trailers.is_none())
    }
}

/// Reads a future, and gives up its reader once there is a value. One that the host wrote gives None.
fn take_value<T: Value>(
    pipes: &mut Pipes,
    slot: &mut Option<HostEnd>,
    memory: &[u8],
    table: &ResourceTable,
) -> Result<Option<T>> {
    let has_value = |it: &mut HostEnd| pipes.is_alone(it) || pipes.buffer_opposite(it).is_some();
    let Some(reader) = slot.take_if(has_value) else { return Ok(None) };
    let buffer = pipes.buffer_opposite(&reader).inspect(|_| pipes.complete(&reader, 1));
    pipes.release(reader);
    buffer.map(|buffer| abi::take(memory, table, buffer.address)).transpose()
}
