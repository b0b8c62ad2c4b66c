//! Taking a call in: the node's limits are checked before its body is read, and then the core gets it.

use std::time::Duration;

use http::Version;
use http::request::Parts;
use torpor_cell::now;
use torpor_core::event::Port;
use torpor_fair::Permit;
use torpor_model::call::Call;
use torpor_model::limits::BODY_BYTES_MAX;
use torpor_model::stream::{Streams, WHOLE_BYTES_MAX};
use torpor_model::{Limits, MachineTime, Name, Problem};

use super::CallEdge;
use super::addressing::request;
use super::response::{Ended, Rest, keep};
use super::stream::Replied;
use crate::budget::no_room_for;
use crate::driver::Seat;
use crate::edge::activity::request_weight;
use crate::edge::turns::Pace;
use crate::edge::{Body, ConnectionSlot, Edge};
use crate::responses::UNCOUNTED_BYTES_MAX;

/// Whatever deadline a client asks for, its unfinished body holds memory no longer than this.
const UPLOAD_TIME_MAX: Duration = Duration::from_secs(120);
/// About a twentieth of what a thread can read and hash.
const KEYED_PACE: Pace = Pace { bytes_per_second: 24 << 20, wait_max: Duration::from_millis(500) };
/// A body beyond that pace is refused at once, and then lies unread for this long, which holds its sender back.
const REST: Duration = Duration::from_millis(250);
/// Within what a call may wait at its entry. A body of [`DELAYED_FULLY_BYTES`] gets all of it, and a smaller one its part.
const REFUSAL_DELAY_MAX: Duration = Duration::from_millis(80);
const DELAYED_FULLY_BYTES: u32 = 1 << 20;
/// A head is held as hyper parsed it, and as the core got it.
const HEAD_COPIES: usize = 2;
const SEATED_HEAD_BYTES_MAX: usize = 3 << 10;
/// The most memory that an open call holds without a claim.
pub(crate) const SEAT_BYTES: usize =
    CallEdge::TASK_BYTES + HEAD_COPIES * SEATED_HEAD_BYTES_MAX + UNCOUNTED_BYTES_MAX;

impl CallEdge {
    /// Nothing may wait between its end and the write to the client.
    pub(super) async fn call(
        &self,
        mut call: Box<Call>,
        head: &Parts,
        body: &mut Body,
        slot: &ConnectionSlot,
    ) -> Result<Ended, Problem> {
        let _place = slot.table.catching_up.place(&call, body.arrival.earliest).await;
        // Most refusals happen here, before anything is copied or read.
        let (tenant, arrived, read) = (&call.service.tenant, body.arrival.earliest, now());
        let answer_by = torpor_core::refuse_by(&call, arrived);
        slot.serve(Some(tenant))?;
        let reclaim = |wanted| slot.table.reclaim(wanted);
        let seated = self.room.admit(&call, reclaim).and_then(|()| self.inputs.seat(&call, read));
        if seated.is_err()
            && let Some(delay) =
                refusal_delay(head.version, body.declared_length(), answer_by - read)
        {
            Box::pin(tokio::time::sleep(delay)).await;
        }
        let seat = seated?;
        body.count_for(tenant);
        // The service's own timeout is not known here.
        let time_max = call.timeout.unwrap_or(Limits::default().timeout.0).min(UPLOAD_TIME_MAX);
        let claim = self.claim(tenant, head, body)?;
        if call.key.is_some()
            && let Some(bytes) = body.declared_length().filter(|it| *it <= BODY_BYTES_MAX as u64)
        {
            KEYED_PACE.admit_now(tenant, bytes).inspect_err(|_| {
                slot.activity.lock().discard_from = Some(tokio::time::Instant::now() + REST);
            })?;
        }
        let dated =
            call.timeout.map_or(Ok(()), |timeout| call.check_arrival(read - arrived, timeout));
        let may_stream = call.key.is_none() && head.version >= Version::HTTP_11 && dated.is_ok();
        let leaves_ahead = may_stream && !body.travels_whole().await;
        if leaves_ahead {
            body.await_reset(head.version, answer_by, &self.room.bodies).await?;
            let ahead = self.call_ahead(&seat, call.clone(), (head, &slot.client), body);
            if let Some(replied) = Box::pin(ahead).await? {
                return Ok(self.end(call.service.tenant, replied, seat, slot));
            }
        }
        let (mut seat, mut awaited) = (Some(seat), self.awaited.open(&self.room.bodies));
        let waits = |upload: &_| {
            seat = None;
            awaited.waits(upload)
        };
        let bytes = body.read_with(BODY_BYTES_MAX, time_max, claim, waits).await?;
        drop(awaited);
        let seat = seat.map_or_else(|| self.inputs.seat_again(tenant), Ok)?;
        // Not before the body is read, or its connection would have to close.
        dated?;
        body.await_reset(head.version, answer_by, &self.room.bodies).await?;
        if !bytes.is_empty() {
            // The memory budget may have filled while the body came.
            self.room.admit(&call, reclaim)?;
        }
        call.request = request(head, bytes.len(), &slot.client)?;
        call.request.body = bytes;
        super::held::mark(&mut call, head, slot)?;
        let _trailers = self.add_trailers(&mut call, body)?;
        call.hash_ahead();
        if leaves_ahead {
            call.request.streams = Streams::Declined;
        }
        let (tenant, has_key) = (call.service.tenant.clone(), call.key.is_some());
        let mut id = None;
        let (fenced, place) = seat.call(call, arrived, |it| id = Some(it)).await?;
        if has_key && fenced.has_generation() {
            Pace::note_real(&tenant);
        }
        Ok(self.end(tenant, (id.expect("the core has had it"), fenced, place, None), seat, slot))
    }

    fn end(
        &self,
        tenant: Name,
        (id, fenced, place, end): Replied,
        seat: Seat,
        slot: &ConnectionSlot,
    ) -> Ended {
        let open = || self.inputs.open_end(Port::Client(id));
        let stream = fenced.stream_fence().map(|fence| Rest {
            id,
            end: end.unwrap_or_else(open),
            fence,
            seat: seat.keep(),
        });
        place.wanted(tenant, fenced.body_bytes()).into_iter().for_each(|it| slot.table.reclaim(it));
        let (redirects, reply) =
            (fenced.redirects, keep(fenced.release(MachineTime(now())), place));
        Ended { reply, redirects, stream }
    }

    /// Returns the memory for those of a whole body, if it has any.
    fn add_trailers(&self, call: &mut Call, body: &Body) -> Result<Option<Permit>, Problem> {
        if body.trailers.is_empty() {
            return Ok(None);
        }
        torpor_http::trailers::attach(&mut call.request.headers, &body.trailers)?;
        let bytes = HEAD_COPIES * call.request.headers.text_bytes();
        let claim = self.room.bodies.try_acquire(body.tenant(), bytes);
        claim.map(Some).ok_or_else(|| no_room_for("headers"))
    }

    /// Memory for the head, with its size. The body will be added to it. None if the call's seat covers both.
    fn claim(
        &self,
        tenant: &Name,
        head: &Parts,
        body: &Body,
    ) -> Result<Option<(Permit, usize)>, Problem> {
        let bytes = HEAD_COPIES * request_weight(head).saturating_sub(SEATED_HEAD_BYTES_MAX);
        if bytes == 0 && body.is_small() {
            return Ok(None);
        }
        let claim = self.room.bodies.try_acquire(Some(tenant.clone()), bytes);
        claim.map(|it| Some((it, bytes))).ok_or_else(|| no_room_for("headers"))
    }
}

/// A refused body is still read, to be discarded, so senders that repeat it at once would fill the thread.
/// Over HTTP/2 a body that lies unread would hold up its connection's other streams.
fn refusal_delay(version: Version, length: Option<u64>, time_left: Duration) -> Option<Duration> {
    let length = length.filter(|it| version != Version::HTTP_2 && *it > WHOLE_BYTES_MAX as u64)?;
    let bytes = length.min(DELAYED_FULLY_BYTES.into()) as u32;
    Some((REFUSAL_DELAY_MAX * bytes / DELAYED_FULLY_BYTES).min(time_left / 2))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_body_on_its_own_connection_delays_its_refusal_and_never_past_its_time() {
        let delay_ms = |version, length, left_ms| {
            refusal_delay(version, length, Duration::from_millis(left_ms)).map(|it| it.as_millis())
        };
        assert_eq!(delay_ms(Version::HTTP_11, Some(1 << 18), 1000), Some(20));
        assert_eq!(delay_ms(Version::HTTP_11, Some(u64::MAX), 1000), Some(80));
        assert_eq!(delay_ms(Version::HTTP_11, Some(1 << 20), 30), Some(15));
        assert_eq!(delay_ms(Version::HTTP_11, Some(WHOLE_BYTES_MAX as u64), 1000), None);
        assert_eq!(delay_ms(Version::HTTP_11, None, 1000), None);
        assert_eq!(delay_ms(Version::HTTP_2, Some(1 << 20), 1000), None);
    }
}
