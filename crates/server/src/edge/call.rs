//! The call listener: an HTTP request becomes a `Call`, and its reply an HTTP response.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::request::Parts;
use http::{HeaderName, Method};
use torpor_cell::now;
use torpor_model::call::{Call, Reply, Request, Standing, Timing, header, never_started};
use torpor_model::limits::BODY_BYTES_MAX;
use torpor_model::{Code, Executed, Limits, Name, Outcome, OutcomeKind, Problem, ServiceId};

use super::activity::request_weight;
use super::arrival::Date;
use super::{Answer, Body, Client, Edge, Occupant, Withheld, headers, invalid, reply};
use crate::budget::tie;
use crate::driver::Inputs;
use crate::metrics::Metrics;
use crate::responses::{Place, Room, UNCOUNTED_BYTES_MAX};
use crate::shares::{Claim, no_room_for};
use crate::traffic::Tallies;

/// Whatever deadline a client asks for, its unfinished body holds room no longer than this.
const UPLOAD_TIME_MAX: Duration = Duration::from_secs(120);
/// A head is held as hyper parsed it, and as the core got it.
const HEAD_COPIES: usize = 2;
const SEATED_HEAD_BYTES_MAX: usize = 3 << 10;
/// The most memory that an open call holds without a claim.
pub(crate) const SEAT_BYTES: usize =
    CallEdge::TASK_BYTES + HEAD_COPIES * SEATED_HEAD_BYTES_MAX + UNCOUNTED_BYTES_MAX;

pub(crate) struct CallEdge {
    pub cluster: Name,
    pub domain: String,
    pub inputs: Inputs,
    pub room: Room,
    pub metrics: Arc<Metrics>,
    pub tallies: Tallies,
}

impl Edge for CallEdge {
    const TASK_BYTES: usize = 4 << 10;
    const CLAIMS_REQUESTS: bool = true;
    const UNCLAIMED_BYTES_MAX: usize = UNCOUNTED_BYTES_MAX;

    async fn answer(&self, head: &Parts, body: &mut Body, occupant: &Occupant) -> Answer {
        let Date { earliest: arrived, doubt, .. } = body.date;
        let addressed = self.is_meant(head).and_then(|()| address(head, &self.domain));
        let (reply, timeout, tenant) = match addressed {
            Ok(call) => {
                // For `account`, which must not call a refusal late that may be in time.
                let timeout = call.timeout.map(|timeout| timeout + doubt);
                let tenant = Some(call.service.tenant.clone());
                (
                    self.call(Call { doubt, ..call }.into(), head, body, occupant).await,
                    timeout,
                    tenant,
                )
            }
            Err(problem) => (Err(problem), None, None),
        };
        let unrun =
            |problem| Ended { reply: rejection(head, problem), redirects: 0, is_withheld: false };
        let Ended { reply, redirects, is_withheld } = reply.unwrap_or_else(unrun);
        let mut answer = self.render(head, tenant, account(reply, now() - arrived, timeout));
        if redirects > 0 {
            answer.headers_mut().insert(headers::REDIRECTS, u16::from(redirects).into());
        }
        if is_withheld {
            answer.extensions_mut().insert(Withheld);
        }
        answer
    }

    fn refuse(&self, head: &Parts, problem: Problem) -> Answer {
        let tenant = address(head, &self.domain).ok().map(|call| call.service.tenant);
        self.render(head, tenant, rejection(head, problem))
    }
}

struct Ended {
    reply: Reply,
    /// How often the call was sent back by a holder.
    redirects: u8,
    /// Its success is lost, and its guest goes on. A failure would say that nothing more happens.
    is_withheld: bool,
}

impl CallEdge {
    /// A client that has guessed this address says which cluster it expects here.
    fn is_meant(&self, head: &Parts) -> Result<(), Problem> {
        const CLUSTER: HeaderName = HeaderName::from_static(header::CLUSTER);
        match head.headers.get(CLUSTER) {
            Some(meant) if meant != self.cluster.as_str() => Err(invalid(
                "this call is for another cluster: is only the control port forwarded to that one?",
            )),
            _ => Ok(()),
        }
    }

    /// Nothing may wait between its end and the write to the client.
    async fn call(
        &self,
        mut call: Box<Call>,
        head: &Parts,
        body: &mut Body,
        occupant: &Occupant,
    ) -> Result<Ended, Problem> {
        // Most refusals happen here, before anything is copied or read.
        let (tenant, arrived, read) = (&call.service.tenant, body.date.earliest, now());
        occupant.serve(Some(tenant))?;
        let reclaim = |wanted| occupant.occupancy.reclaim(wanted);
        self.room.admit(&call, reclaim)?;
        let seat = self.inputs.seat(&call, read)?;
        body.count_for(tenant);
        // The service's own timeout is not known here.
        let time_max = call.timeout.unwrap_or(Limits::default().timeout.0).min(UPLOAD_TIME_MAX);
        let claim = self.claim(tenant, head, body)?;
        let bytes = body.read_with(BODY_BYTES_MAX, time_max, claim).await?;
        // Not before the body is read, or its connection would have to close.
        call.timeout.map_or(Ok(()), |timeout| call.check_date(read - arrived, timeout))?;
        let answer_by = torpor_core::refuse_by(&call, arrived);
        body.await_reset(head.version, answer_by).await?;
        if !bytes.is_empty() {
            // The room may have filled while the body came.
            self.room.admit(&call, reclaim)?;
        }
        call.request = request(head, bytes, &occupant.client)?;
        let tenant = call.service.tenant.clone();
        let (fenced, place) = seat.call(call, arrived).await?;
        place.wanted(tenant, fenced.body_bytes()).into_iter().for_each(reclaim);
        let is_lost = fenced.is_confirmed && matches!(place, Place::Nowhere);
        let (redirects, reply) = (fenced.redirects, keep(fenced.release(now()), place));
        Ok(Ended { is_withheld: is_lost && reply.kind() == OutcomeKind::Failure, reply, redirects })
    }

    /// Room for the head, to which the body will be added. None if the call's seat covers both.
    fn claim(&self, tenant: &Name, head: &Parts, body: &Body) -> Result<Option<Claim>, Problem> {
        let bytes = HEAD_COPIES * request_weight(head).saturating_sub(SEATED_HEAD_BYTES_MAX);
        if bytes == 0 && body.is_small() {
            return Ok(None);
        }
        let claim = self.room.bodies.try_claim(Some(tenant.clone()), bytes);
        claim.map(Some).ok_or_else(|| no_room_for("headers"))
    }

    fn render(&self, head: &Parts, tenant: Option<Name>, reply: Reply) -> Answer {
        self.tallies.count(tenant, &reply);
        self.metrics.count_reply(&reply);
        reply::render(reply, &head.method)
    }
}

fn rejection(head: &Parts, problem: Problem) -> Reply {
    Reply::unrecorded(problem, head.headers.contains_key(headers::IDEMPOTENCY_KEY))
}

/// A response holds its room until its client has taken it, and is lost without any.
fn keep(mut reply: Reply, place: Place) -> Reply {
    let Outcome::Success(response) = &mut reply.outcome else { return reply };
    match place {
        Place::Anywhere => return reply,
        Place::Held(lodging) => {
            response.body = tie(std::mem::take(&mut response.body), lodging);
            return reply;
        }
        Place::Nowhere => {}
    }
    let detail = "this node has no room for the response, beside others that are not yet taken";
    let keyed = reply.standing != Standing::Unkeyed;
    let failed = Reply::unrecorded(Code::ResponseTooLarge.because(detail), keyed);
    Reply { generation: reply.generation, timing: reply.timing, ..failed }
}

/// Adds what only the edge knows: how long the call took in all, hops and ledger included.
fn account(mut reply: Reply, took: Duration, timeout: Option<Duration>) -> Reply {
    let Timing { queue, wake, run } = reply.timing;
    let never_ran = matches!(&reply.outcome, Outcome::Problem(it) if it.executed == Executed::No);
    // A replay has the times of another request, and a lost holder never said how long it ran.
    if reply.standing != Standing::Replayed && (never_ran || run > Duration::ZERO) {
        reply.timing.queue = queue.max(took.saturating_sub(run + wake.unwrap_or_default()));
    }
    // A refusal promises that there was time to try elsewhere.
    let refused = reply.standing == Standing::Unkeyed && reply.kind() == OutcomeKind::Refusal;
    if refused && reply.invites_retry() && timeout.is_some_and(|timeout| took >= timeout) {
        reply.outcome = never_started().into();
    }
    reply
}

/// All of a call but its request: enough to refuse it.
fn address(head: &Parts, domain: &str) -> Result<Call, Problem> {
    let authority = headers::authority(head)?;
    let host = match authority.rsplit_once(':') {
        Some((host, port)) if port.is_empty() || is_port(port) => host,
        _ => authority,
    };
    let service = ServiceId::from_host(host, domain).map_err(invalid)?;
    if head.method == Method::CONNECT || !head.uri.path().starts_with('/') {
        return Err(invalid("a call needs a path, and cannot be a CONNECT"));
    }
    let request = Request::default();
    Ok(Call {
        service,
        key: headers::key(&head.headers)?,
        timeout: headers::timeout(&head.headers)?,
        doubt: Duration::ZERO,
        request,
    })
}

fn request(head: &Parts, body: Bytes, client: &Client) -> Result<Request, Problem> {
    let mut headers = headers::end_to_end(&head.headers, body.len());
    let scheme = client.introduce(&head.headers, &mut headers);
    Ok(Request {
        method: head.method.as_str().into(),
        scheme,
        authority: headers::authority(head)?.into(),
        target: match head.uri.query() {
            Some(query) => [head.uri.path(), "?", query].concat(),
            None => head.uri.path().into(),
        },
        headers,
        body,
    })
}

fn is_port(text: &str) -> bool {
    headers::whole_number(text).is_some_and(|port| port <= u16::MAX.into())
}

#[cfg(test)]
mod tests {
    use http::Version;
    use torpor_model::limits::TIMEOUT_MAX;

    use super::*;

    const HOST: (&str, &str) = ("host", "hello.acme.localhost");

    fn parsed(version: Version, uri: &str, headers: &[(&str, &str)]) -> Result<Call, Problem> {
        let request = http::Request::builder().version(version).uri(uri);
        let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
        let head = request.body(()).unwrap().into_parts().0;
        let call = address(&head, "localhost")?;
        Ok(Call { request: super::request(&head, Bytes::new(), &Client::default())?, ..call })
    }

    fn with(headers: &[(&str, &str)]) -> Result<Call, Problem> {
        parsed(Version::HTTP_11, "/", headers)
    }

    #[test]
    fn a_host_is_found_in_every_form() {
        for call in [
            with(&[("host", "Hello.ACME.LocalHost.:3000")]),
            parsed(Version::HTTP_2, "http://hello.acme.localhost:80/", &[]),
            parsed(Version::HTTP_2, "http://hello.acme.localhost/", &[HOST]),
            parsed(Version::HTTP_11, "http://hello.acme.localhost", &[("host", "proxy")]),
        ] {
            let call = call.unwrap();
            assert_eq!((&*call.service.to_string(), &*call.request.target), ("acme/hello", "/"));
        }
    }

    #[test]
    fn a_malformed_call_is_told_its_fault() {
        for (call, cause) in [
            (with(&[]), "host is missing"),
            (with(&[HOST, HOST]), "only once"),
            (with(&[("host", "127.0.0.1:3000")]), "is not of the form"),
            (with(&[("host", "hello.acme.localhost:x")]), "is not of the form"),
            (with(&[("host", "user@hello.acme.localhost")]), "only letters"),
            (parsed(Version::HTTP_2, "http://a.b.localhost/", &[HOST]), "differs from :authority"),
            (parsed(Version::HTTP_11, "*", &[HOST]), "needs a path"),
            (with(&[HOST, ("idempotency-key", "")]), "bad Idempotency-Key"),
        ] {
            let problem = call.unwrap_err();
            assert_eq!(problem.code, Code::InvalidRequest);
            assert!(problem.detail.contains(cause), "{problem}");
        }
    }

    #[test]
    fn a_timeout_is_a_positive_integer() {
        let timeout = |text| with(&[HOST, ("torpor-timeout-ms", text)]).map(|call| call.timeout);
        assert_eq!(timeout("250"), Ok(Some(Duration::from_millis(250))));
        assert_eq!(timeout("99999999999999999999999"), Ok(Some(TIMEOUT_MAX.0)));
        for bad in ["", "0", "-1", "+1", "1.5", "1s"] {
            assert!(timeout(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn all_time_outside_the_guest_is_queue_and_no_refusal_is_late() {
        let ms = Duration::from_millis;
        let refusal = Reply::unrecorded(Code::Overloaded.because("full"), false);
        let timely = account(refusal.clone(), ms(9), Some(ms(10)));
        assert_eq!((timely.kind(), timely.timing.queue), (OutcomeKind::Refusal, ms(9)));
        assert_eq!(account(refusal, ms(10), Some(ms(10))).kind(), OutcomeKind::Failure);

        let timing = Timing { queue: ms(1), wake: Some(ms(2)), run: ms(3) };
        let ran = Reply { timing, ..Reply::unrecorded(Code::GuestTrapped.because(""), false) };
        assert_eq!(account(ran.clone(), ms(20), None).timing, Timing { queue: ms(15), ..timing });
        let replayed = Reply { standing: Standing::Replayed, ..ran };
        assert_eq!(account(replayed, ms(20), None).timing, timing);
    }

    #[test]
    fn a_guest_gets_only_end_to_end_headers() {
        let call = with(&[
            HOST,
            ("connection", "keep-alive, X-Hop"),
            ("x-hop", "1"),
            ("te", "trailers"),
            ("torpor-outcome", "success"),
            ("torpor_caller", "billing"),
            ("torpor.caller", "billing"),
            ("cookie", "a=1"),
            ("accept", "*/*"),
            ("cookie", "b=2"),
        ]);
        let expected = [("cookie".into(), "a=1; b=2".into()), ("accept".into(), "*/*".into())];
        let mut headers = call.unwrap().request.headers;
        headers.retain(|(name, _)| !name.starts_with("x-forwarded-"));
        assert_eq!(headers, expected);
    }
}
