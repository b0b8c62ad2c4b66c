//! A call whose request follows it, or whose response does.

use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use http::header::EXPECT;
use http::request::Parts;
use http::{HeaderMap, Version};
use tokio::sync::watch;
use torpor_cell::now;
use torpor_core::event::{Event, FencedReply, Port, RequestId};
use torpor_fair::{Limit, Permit};
use torpor_model::call::{Call, Headers, LedgerStatus, Reply};
use torpor_model::stream::{Piece, Reader, Streams};
use torpor_model::{Code, Instant, Problem, ServiceId};

use super::addressing::request;
use super::cookies::Author;
use super::response::Rest;
use super::underway::Opened;
use super::{CallEdge, SEAT_BYTES};
use crate::budget::tie;
use crate::driver::{End, Inputs, OpenEnd, Seat};
use crate::edge::backlog::Backlog;
use crate::edge::upload::{Invitation, Upload};
use crate::edge::{Answer, Body, Client, ConnectionSlot, reply};
use crate::metrics::Metrics;
use crate::recorder::Recorder;
use crate::responses::Place;

/// The core's reply, with the call's end if its request has needed one.
pub(super) type Replied = (RequestId, FencedReply, Place, Option<OpenEnd>);

/// A call that has had its head. Dropping it hangs up, unless the call has succeeded.
struct Line {
    id: RequestId,
    end: OpenEnd,
    inputs: Inputs,
}

/// The same until there is a [`Line`].
struct HangUp<'a>(&'a Inputs, RequestId);

/// A response that is under way. Dropping it counts the call as it has ended.
pub(in crate::edge) struct Download {
    line: Line,
    /// Its seat, or spare room for bodies in place of that.
    _seat: Permit,
    /// For its credit.
    permit: Mutex<Permit>,
    head: Reply,
    since: Instant,
    metrics: Arc<Metrics>,
    recorder: Recorder,
    opened: Opened,
    /// The cluster's.
    domain: String,
}

impl CallEdge {
    /// Makes the call ahead of its body. None if its service takes only whole ones, and nothing has run.
    pub(super) async fn call_ahead(
        &self,
        seat: &Seat<'_>,
        mut call: Box<Call>,
        (head, client): (&Parts, &Client),
        body: &mut Body,
    ) -> Result<Option<Replied>, Problem> {
        call.request = request(head, body.declared_length().unwrap_or(0) as usize, client)?;
        call.request.streams = Streams::Both;
        let (tenant, budget) = (call.service.tenant.clone(), self.room.bodies.clone());
        let (mut opened, is_http2) = (None, head.version == Version::HTTP_2);
        let reserve = || Backlog::reserve(body.declared_length(), body.tenant(), &budget);
        let backlog = is_http2.then(reserve).transpose()?;
        let arrived = body.arrival.earliest;
        let is_expecting = head.headers.contains_key(EXPECT);
        let (invitation, invited) = is_expecting.then(|| watch::channel(())).unzip();
        let open = |id| {
            let end = opened.insert((id, self.inputs.open_end(Port::Client(id)))).1.0.clone();
            body.lend(Upload { end, tenant, budget, backlog, invited });
        };
        let (reply, place) = seat.call(call, arrived, open).await?;
        let (id, end) = opened.expect("the core has had it");
        if reply.stream_fence().is_some() {
            if let Some(invitation) = invitation.map(Invitation) {
                let leaving = HangUp(&self.inputs, id);
                invitation.give().await;
                std::mem::forget(leaving);
            }
            return Ok(Some((id, reply, place, Some(end))));
        }
        drop(end);
        let taken_back = body.take_back().await;
        if reply.wants_whole() {
            taken_back.map(|()| None)
        } else {
            Ok(Some((id, reply, place, None)))
        }
    }

    /// Waits for room for an announced response, and collects it. Ends directly after the last check.
    pub(super) async fn collect(
        &self,
        reply: Reply,
        service: ServiceId,
        (id, end): (RequestId, OpenEnd),
        slot: &ConnectionSlot,
    ) -> Reply {
        let (length, line) =
            (reply.announced_bytes().unwrap_or(0), Line { id, end, inputs: self.inputs.clone() });
        let failed = async {
            line.end.0.greet();
            line.end.0.outcome().await;
            // Only a cell host that is at fault ends a response that nobody has read.
            let unread = || Code::GuestTrapped.because("the response ended before its body");
            line.failure().flatten().unwrap_or_else(unread)
        };
        let lodging = tokio::select! {
            biased;
            lodging = self.room.await_place(&service, length, |it| slot.table.reclaim(it)) => lodging,
            problem = failed => return reply.completed(Err(problem)),
        };
        let mut body = line.end.0.reader(|it| it.begin_collecting(length));
        let collected =
            poll_fn(|context| line.poll(context, |it| it.collect(&mut body, now()))).await;
        reply.completed(collected.map(|()| tie(body, lodging)))
    }

    /// Ends directly after the head has passed its fence. The answer's extensions have the [`Download`].
    pub(super) async fn begin_download(
        &self,
        (head, opened): (&Parts, Opened),
        reply: Reply,
        Rest { id, end, fence, seat }: Rest,
    ) -> Answer {
        let mut answer = reply::render(reply.clone(), &head.method);
        end.0.reader(|it| reply::begin_reading(&mut answer, Some(fence), it));
        let mut permit = self.room.bodies.open(opened.0.as_ref().map(|it| it.tenant.clone()));
        let room = permit.try_grow_to(SEAT_BYTES, Limit::Spare).then(|| permit.split(SEAT_BYTES));
        let (inputs, metrics, recorder) =
            (self.inputs.clone(), self.metrics.clone(), self.recorder.clone());
        let (permit, since) = (permit.into(), now());
        let download = Download {
            line: Line { id, end, inputs },
            _seat: room.unwrap_or(seat),
            permit,
            head: reply,
            since,
            metrics,
            recorder,
            opened,
            domain: self.domain.clone(),
        };
        download.line.end.0.reader(|it| it.open(now(), download.reserve()));
        let fenced =
            poll_fn(|context| download.line.poll(context, |it| it.check_fence(now()))).await;
        if fenced.is_err() {
            return reply::render(download.ending().expect("it has failed"), &head.method);
        }
        answer.extensions_mut().insert(Arc::new(download));
        answer
    }
}

impl Download {
    pub fn poll_read(&self, context: &Context) -> Poll<Result<Piece, Problem>> {
        self.line.poll(context, |it| it.read(now(), self.reserve()))
    }

    /// None if none of them may pass.
    pub fn trailers(&self, trailers: &Headers) -> Option<HeaderMap> {
        let mut passed = reply::trailers(trailers)?;
        Author::of(&self.opened, &self.head)?.confine(&mut passed, &self.domain, &self.line.inputs);
        (!passed.is_empty()).then_some(passed)
    }

    pub fn end(&self) -> Arc<End> {
        self.line.end.0.clone()
    }

    fn reserve(&self) -> impl Fn(usize) -> bool {
        |bytes| self.permit().try_grow_to(bytes, Limit::Spare)
    }

    fn permit(&self) -> std::sync::MutexGuard<'_, Permit> {
        self.permit.lock().expect("a panic ends the process")
    }

    /// The call's real reply, once there is one.
    fn ending(&self) -> Option<Reply> {
        let failure = self.line.failure()?;
        let mut reply = Reply { ledger_status: LedgerStatus::Unkeyed, ..self.head.clone() };
        reply.timing.run += now() - self.since;
        Some(Reply { outcome: failure.map_or(reply.outcome, Into::into), ..reply })
    }
}

impl Line {
    fn poll<T>(&self, context: &Context, work: impl FnOnce(&mut Reader) -> Poll<T>) -> Poll<T> {
        self.end.0.poll_reader(context, work).map(|it| it.expect("only its drop closes it"))
    }

    /// None while the call is open.
    fn failure(&self) -> Option<Option<Problem>> {
        self.end.0.reader(|it| it.outcome().map(|it| it.err().cloned()))
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        // A failure may be the reader's own, of which the core knows nothing.
        if self.failure() != Some(None) {
            drop(HangUp(&self.inputs, self.id));
        }
    }
}

impl Drop for HangUp<'_> {
    fn drop(&mut self) {
        self.0.post(Event::HungUp { id: self.1 });
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        let (service, begun) = self.opened.clone();
        let Some(reply) = self.ending() else {
            return self.recorder.add(service, begun.hung_up(Some(&self.head), now()));
        };
        self.recorder.add(service, begun.answered(&reply, now()));
        self.metrics.count_reply(&reply);
    }
}
