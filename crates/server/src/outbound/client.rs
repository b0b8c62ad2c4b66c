//! One outbound request, over HTTP/1.1, within its tenant's share of sockets and bytes.
//!
//! It is sent at most once, and redirects are the guest's to follow. The core ends every wait here at
//! the guest's deadline, by aborting the request.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, HOST};
use http::{HeaderValue, Method};
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use torpor_cell::now;
use torpor_messages::headers;
use torpor_model::call::{Request, Response};
use torpor_model::grants::Origin;
use torpor_model::host_call::{HostFailure, NetworkFailure, Outbound};
use torpor_model::limits::{BODY_BYTES_MAX, HEADERS_MAX};
use torpor_model::{Code, Executed, Instant, Name, Problem};

use super::dial::{Connection, Dialer};
use super::idle::{Idle, Place, reusable_for};
use crate::budget::tie;
use crate::shares::{Claim, Shares, no_room_for};

pub(super) struct Client {
    dialer: Dialer,
    idle: Mutex<Idle<Connection>>,
    requests: Shares,
    bytes: Shares,
}

type Failed<T> = Result<T, HostFailure>;

impl Client {
    pub fn new(dialer: Dialer, connections_max: usize, bytes_max: usize) -> Client {
        let idle_max = connections_max / 4;
        Client {
            dialer,
            idle: Mutex::new(Idle::new(idle_max)),
            requests: Shares::new(connections_max - idle_max),
            bytes: Shares::new(bytes_max),
        }
    }

    pub fn idle(&self) -> MutexGuard<'_, Idle<Connection>> {
        self.idle.lock().expect("a panic ends the process")
    }

    /// None if the connection was ready only after `valid_until`. It is then kept for the next try.
    pub async fn send(
        &self,
        tenant: Name,
        outbound: Outbound,
        valid_until: Instant,
    ) -> Failed<Option<Response>> {
        let claim = |shares: &Shares, units, what| {
            shares.try_claim(Some(tenant.clone()), units).ok_or_else(|| no_room_for(what))
        };
        let _request = claim(&self.requests, 1, "outbound requests")?;
        let malformed = || Code::InvalidRequest.because("the outbound request is malformed");
        let origin = Origin::new(outbound.request.scheme, &outbound.request.authority);
        let place = (tenant.clone(), origin.ok_or_else(malformed)?);
        let bytes = outbound.request.target.len() + outbound.request.body.len();
        let mut request = to_http(outbound.request).ok_or_else(malformed)?;
        let _sent =
            claim(&self.bytes, bytes + headers::size(request.headers()), "outbound bodies")?;

        let (mut connection, head) = loop {
            let connecting = self.connection(&place);
            let mut connection =
                within(outbound.connect_timeout, NetworkFailure::ConnectTimeout, connecting)
                    .await??;
            if now() >= valid_until {
                self.keep(place, connection);
                return Ok(None);
            }
            let head = connection.sender.try_send_request(request);
            match within(outbound.first_byte_timeout, NetworkFailure::ResponseTimeout, head).await?
            {
                Ok(head) => break (connection, head),
                // Hyper gives a request back only if it has written none of it.
                Err(mut error) => match error.take_message() {
                    Some(unsent) if connection.has_answered => request = unsent,
                    Some(_) => return Err(NetworkFailure::ClosedAtOnce.into()),
                    None if error.error().is_parse_too_large() => {
                        return Err(NetworkFailure::ResponseHeadTooLarge.into());
                    }
                    None => return Err(NetworkFailure::ResponseIncomplete.into()),
                },
            }
        };
        connection.has_answered = true;
        connection.expiry = now() + reusable_for(head.headers(), connection.round_trip);
        let received = self.bytes.open(Some(tenant));
        let response = collect(head, received, outbound.between_bytes_timeout).await?;
        self.keep(place, connection);
        Ok(Some(response))
    }

    fn keep(&self, place: Place, connection: Connection) {
        let expiry = connection.expiry;
        self.idle().put(place, connection, expiry, now());
    }

    async fn connection(&self, place: &Place) -> Result<Connection, NetworkFailure> {
        /// A server that answered before it had read a request's body may never read the rest.
        const READY_WAIT: Duration = Duration::from_millis(5);
        loop {
            let Some(mut kept) = self.idle().take(place, now()) else { break };
            if let Ok(Ok(())) = tokio::time::timeout(READY_WAIT, kept.sender.ready()).await {
                return Ok(kept);
            }
        }
        self.dialer.dial(&place.0, &place.1).await
    }
}

/// A cell host has parsed all of this already. One that lies must still not reach past its grant.
fn to_http(mut request: Request) -> Option<http::Request<Full<Bytes>>> {
    let method = request.method.parse().ok().filter(|method| method != Method::CONNECT)?;
    let target: http::uri::PathAndQuery = request.target.parse().ok()?;
    let mut builder = http::Request::builder().uri(target).header(HOST, &request.authority);
    if [Method::POST, Method::PUT, Method::PATCH].contains(&method) || !request.body.is_empty() {
        builder = builder.header(CONTENT_LENGTH, request.body.len());
    }
    headers::strip(&mut request.headers);
    if request.headers.len() > HEADERS_MAX {
        return None;
    }
    for (name, value) in request.headers {
        let lower = http::HeaderName::from_lowercase(name.as_bytes()).ok()?;
        builder = builder.header(lower, HeaderValue::from_maybe_shared(value).ok()?);
    }
    builder.method::<Method>(method).body(Full::new(request.body)).ok()
}

/// Trailers are dropped.
async fn collect(
    response: http::Response<Incoming>,
    mut claim: Claim,
    pause_max: Option<Duration>,
) -> Failed<Response> {
    let (head, mut frames) = response.into_parts();
    if head.status.is_informational() {
        return Err(NetworkFailure::ResponseIncomplete.into());
    }
    if !frames.is_end_stream() && headers::has_other_coding(&head.headers) {
        return Err(NetworkFailure::ResponseCoded.into());
    }
    let (head_bytes, mut body) = (headers::size(&head.headers), Vec::new());
    loop {
        // With what is declared and still to come.
        if frames.size_hint().lower().saturating_add(body.len() as u64) > BODY_BYTES_MAX as u64 {
            return Err(NetworkFailure::ResponseTooLarge.into());
        }
        if !claim.try_raise(head_bytes + body.len()) {
            return Err(
                Problem { executed: Executed::Yes, ..no_room_for("outbound bodies") }.into()
            );
        }
        let frame = within(pause_max, NetworkFailure::ResponseTimeout, frames.frame()).await?;
        let Some(frame) = frame else { break };
        let frame = frame.or(Err(NetworkFailure::ResponseIncomplete))?;
        body.extend_from_slice(&frame.into_data().unwrap_or_default());
    }
    let headers = headers::flatten(&head.headers);
    // The bytes count until the last copy of them is gone, on their way to the guest.
    Ok(Response { status: head.status.into(), headers, body: tie(body, claim) })
}

async fn within<T>(
    limit: Option<Duration>,
    failure: NetworkFailure,
    work: impl Future<Output = T>,
) -> Result<T, NetworkFailure> {
    match limit {
        Some(limit) => tokio::time::timeout(limit, work).await.or(Err(failure)),
        None => Ok(work.await),
    }
}
