//! One outbound request over HTTP/1.1, or one TCP connection, within its tenant's share of sockets and bytes.
//!
//! A request is sent at most once, and redirects are the guest's to follow. The core ends every wait here at
//! the guest's deadline, by aborting the request.

use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures_util::FutureExt;
use http::header::{CONTENT_LENGTH, HOST, TRAILER, TRANSFER_ENCODING};
use http::{HeaderName, HeaderValue, Method};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::ext::ReasonPhrase;
use tokio::task::JoinSet;
use tokio::time::Instant as Deadline;
use torpor_cell::now;
use torpor_core::event::{Event, Port};
use torpor_fair::{Budget, Limit, Permit};
use torpor_http::reply::REASON;
use torpor_http::trailers::{self, Trailers};
use torpor_http::{headers, redirects};
use torpor_model::call::{Request, Response};
use torpor_model::grants::{Host, Origin};
use torpor_model::host_call::socket::SocketCall;
use torpor_model::host_call::{HostCallId, HostFailure, HostReply, NetworkFailure, Outbound};
use torpor_model::limits::{BODY_BYTES_MAX, HEADERS_MAX};
use torpor_model::stream::{Reader, Streams, WHOLE_BYTES_MAX};
use torpor_model::tenant::Owner;
use torpor_model::{Code, Executed, Instant, Name, Problem};

use super::closing::{Closer, Closing, GentleClose};
use super::dial::{Connection, Dialer};
use super::fence::Fence;
use super::half_close::HalfClose;
use super::idle::{Idle, Place, reusable_for};
use super::socket;
use super::stream::{Coupling, Download, Upload, both_ways};
use crate::budget::{no_room_for, tie};
use crate::driver::Inputs;

pub(super) struct Client {
    pub dialer: Dialer,
    idle: Mutex<Idle<Connection>>,
    closing: Closing,
    /// For open and closing connections together.
    sockets_max: usize,
    pub requests: Budget,
    pub bytes: Budget,
}

type Failed<T> = Result<T, HostFailure>;

impl Client {
    pub fn new(dialer: Dialer, connections_max: usize, bytes_max: usize) -> Client {
        let pooled_max = connections_max / 4;
        Client {
            dialer,
            idle: Mutex::new(Idle::new(pooled_max / 2)),
            closing: Closing::default(),
            sockets_max: connections_max - pooled_max / 2,
            requests: Budget::new(connections_max - pooled_max),
            bytes: Budget::new(bytes_max),
        }
    }

    pub fn idle(&self) -> MutexGuard<'_, Idle<Connection>> {
        self.idle.lock().expect("a panic ends the process")
    }

    /// A connection's frames go to the core on the way.
    pub async fn use_socket(
        &self,
        guest: (HostCallId, &Inputs),
        owner: Owner,
        call: SocketCall,
        (valid_until, timeout): (Instant, Duration),
    ) -> Failed<HostReply> {
        let tenant = owner.tenant.clone();
        let _permit = self.admit(&tenant)?;
        let end = guest.1.open_end(Port::Server(guest.0));
        end.0.reader(|it| it.begin_outbound(Default::default(), None, valid_until));
        let fence = Fence(end.0.clone());
        Ok(match call {
            SocketCall::Lookup(name) => {
                let host = Host::parse(&name).ok_or(NetworkFailure::NameUnknown)?;
                HostReply::Addresses(self.dialer.open_addresses((&owner, &fence), &host).await?)
            }
            SocketCall::Connect(to) => {
                let host = Host::Address(to.ip());
                let (transport, _) =
                    self.dialer.connect((&owner, &fence), &host, to.port()).await?;
                let closer = Closer { pool: &self.closing, tenant: tenant.clone(), timeout };
                let connection = (transport, &closer);
                let relayed = socket::relay(connection, guest, (&tenant, &self.bytes), &end.0);
                relayed.await.map_err(|error| NetworkFailure::RequestCut.because(&error))?;
                HostReply::Closed
            }
        })
    }

    fn admit(&self, tenant: &Name) -> Result<Permit, Problem> {
        let claim = self.requests.try_acquire(Some(tenant.clone()), 1);
        let permit = claim.ok_or_else(|| no_room_for("outbound requests"))?;
        self.closing.shrink_to(self.sockets_max.saturating_sub(self.requests.used()));
        Ok(permit)
    }

    /// The head of a stream and its frames go to the core on the way.
    pub async fn send(
        &self,
        (id, inputs): (HostCallId, &Inputs),
        owner: Owner,
        outbound: Outbound,
        (valid_until, timeout): (Instant, Duration),
    ) -> Failed<HostReply> {
        let tenant = owner.tenant.clone();
        let _permit = self.admit(&tenant)?;
        let closer = Closer { pool: &self.closing, tenant: tenant.clone(), timeout };
        let malformed = || Code::InvalidRequest.because("the outbound request is malformed");
        let origin = Origin::new(outbound.request.scheme, &outbound.request.authority);
        let place = (owner, origin.ok_or_else(malformed)?);
        let (mut request, mut sent) = (outbound.request, self.bytes.open(Some(tenant.clone())));
        let body = std::mem::take(&mut request.body);
        let (streams, declared) = (request.streams, headers::declared_length(&request.headers));
        let trailers = trailers::detach(&mut request.headers).map(|Trailers(it)| it);
        // Only chunks can have trailers, and hyper sends only those that the head names.
        if let Some(trailers) = &trailers {
            let names = Vec::from_iter(trailers.keys().map(HeaderName::as_str));
            request.headers.push(TRAILER.as_str(), names.join(", "));
        }
        let whole_length = trailers.is_none().then_some(body.len() as u64);
        let length = if streams == Streams::Both { declared } else { whole_length };
        let head = to_head(request, length).ok_or_else(malformed)?;
        let bytes = size(&head) + body.len() + trailers.as_ref().map_or(0, headers::size);
        if !sent.try_grow_to(bytes, Limit::Share) {
            return Err(no_room_for("outbound bodies").into());
        }
        // The claim ends once the body is written, which leaves its memory to the answer.
        let end = inputs.open_end(Port::Server(id));
        let (fence, upload) =
            (Fence(end.0.clone()), Some(&end.0).filter(|_| streams == Streams::Both));
        let (first, rest) = match upload {
            None => (Default::default(), Upload::whole(tie(body, sent), trailers)),
            Some(end) => (body, Upload::streamed(end.clone(), sent, declared)),
        };
        end.0.reader(|it| it.begin_outbound(first, declared, valid_until));
        let (mut request, mut _watch) = (head.map(|()| rest), JoinSet::new());

        let (mut connection, transport, head, whole_at, first_byte_by) = loop {
            let connecting = self.connection(&place, &fence);
            let connected_by = after(outbound.connect_timeout);
            let mut connection =
                by(connected_by, NetworkFailure::ConnectTimeout, connecting).await??;
            let (transport, whole_at) = connection.begin_request(&fence);
            request.body_mut().has_ended = Some(connection.written.has_ended.clone());
            let mut progress = request.body().progress.subscribe();
            if let (Some(end), Some(transport)) = (upload.cloned(), transport.clone()) {
                let progress = request.body().progress.clone();
                let tell = move || {
                    end.greet();
                    progress.send_replace(());
                };
                _watch = JoinSet::new();
                _watch.spawn(async move { transport.watch_progress(tell).await });
            }
            let mut head = pin!(connection.sender.try_send_request(request));
            // The wait starts again as the upload moves.
            let (head, first_byte_by) = loop {
                let limit = after(outbound.first_byte_timeout);
                tokio::select! {
                    biased;
                    Ok(()) = progress.changed(), if limit.is_some() => {}
                    head = by(limit, NetworkFailure::ResponseTimeout, &mut head) => break (head, limit),
                }
            };
            let is_whole = *connection.written.requests.borrow() == whole_at;
            let failure = match head {
                Ok(Ok(head)) => break (connection, transport, head, whole_at, first_byte_by),
                // Hyper gives a request back only if it has written none of it.
                Ok(Err(mut error)) => match error.take_message() {
                    Some(unsent) if connection.has_answered => {
                        request = unsent;
                        continue;
                    }
                    Some(_) => NetworkFailure::ClosedAtOnce,
                    None if !is_whole => NetworkFailure::RequestCut,
                    None if error.error().is_parse_too_large() => {
                        NetworkFailure::ResponseHeadTooLarge
                    }
                    None => NetworkFailure::ResponseIncomplete,
                }
                .because(error.error()),
                Err(_) if !is_whole => NetworkFailure::RequestTimeout.into(),
                Err(timeout) => timeout.into(),
            };
            return Err(failure);
        };
        connection.has_answered = true;
        connection.expiry = now() + reusable_for(head.headers(), connection.round_trip);
        let (is_success, pause_max) = (head.status().is_success(), outbound.between_bytes_timeout);
        let is_small =
            head.body().size_hint().exact().is_some_and(|it| it <= WHOLE_BYTES_MAX as u64);
        let (written, mut close) = (connection.written.requests.clone(), None);
        let is_half_closed = connection.written.is_half_closed.clone();
        // A server may accept a request by its head, and read the body afterwards. Any other answer ends the upload.
        let rest = async {
            let delivered = async {
                connection.written.requests.wait_for(|it| *it == whole_at).await.ok()?;
                let transport = transport.clone()?;
                transport.delivered(false).await.ok().and(Some(transport))
            };
            // A stream goes at its guest's pace.
            let limit = first_byte_by.filter(|_| upload.is_none());
            let mut delivered = pin!(by(limit, NetworkFailure::RequestTimeout, delivered));
            let (delivered, is_early) = match delivered.as_mut().now_or_never() {
                Some(delivered) => (delivered, false),
                None => (delivered.await, true),
            };
            // Otherwise the kernel would send the rest of a request that is told as sent in part.
            let reset = |_: &_| _ = transport.as_ref().map(|it| it.reset_at_close(true));
            let delivered = delivered.inspect_err(reset)?;
            let transport = delivered.ok_or(NetworkFailure::RequestCut)?;
            if let Some(end) = upload {
                close = is_early.then(|| closer.gently(transport));
                end.reader(Reader::confirm_end);
            }
            Failed::Ok(())
        };
        let cut = |failure| match *written.borrow() == whole_at {
            true => failure,
            false => HostFailure::from(NetworkFailure::RequestCut),
        };
        let (head, body) = split(head).map_err(cut)?;
        let mut half_close = HalfClose::new(is_half_closed, &end.0, &head);
        let response = match Some(&*end.0).filter(|_| streams >= Streams::Response && !is_small) {
            None => {
                let claim = self.bytes.open(Some(tenant));
                let response =
                    collect((head, body), &mut half_close, claim, first_byte_by, pause_max).await;
                let response = response.map_err(cut)?;
                if is_success {
                    half_close.await_upload(rest).await?;
                } else {
                    drop(rest);
                }
                response
            }
            Some(end) => {
                inputs.post(Event::Outbound { id, result: Ok(HostReply::Head(head.clone())) });
                let download = Download {
                    end,
                    tenant: &tenant,
                    budget: &self.bytes,
                    first_byte_by,
                    pause_max,
                    half_close: half_close.clone(),
                };
                let coupling = if is_success {
                    Coupling::AwaitsUpload(half_close)
                } else {
                    Coupling::EndsUpload
                };
                both_ways(end, rest, download.run(body), coupling).await?;
                head
            }
        };
        // The answer is over, so the server has no more to say.
        close.into_iter().for_each(GentleClose::forgo);
        if *written.borrow() < whole_at {
            return Ok(HostReply::Early(response));
        }
        self.keep(place, connection);
        Ok(HostReply::Outbound(response))
    }

    fn keep(&self, place: Place, connection: Connection) {
        let expiry = connection.expiry;
        self.idle().put(place, connection, expiry, now());
    }

    async fn connection(&self, place: &Place, fence: &Fence) -> Failed<Connection> {
        const READY_WAIT: Duration = Duration::from_millis(5);
        loop {
            let Some(mut kept) = self.idle().take(place, now()) else { break };
            if let Ok(Ok(())) = tokio::time::timeout(READY_WAIT, kept.sender.ready()).await {
                return Ok(kept);
            }
        }
        self.dialer.dial((&place.0, fence), &place.1).await
    }
}

/// A cell host has parsed all of this already. One that lies must still not reach past its grant.
fn to_head(request: Request, length: Option<u64>) -> Option<http::Request<()>> {
    let method = request.method.parse().ok().filter(|method| method != Method::CONNECT)?;
    let target: http::uri::PathAndQuery = request.target.parse().ok()?;
    let mut builder = http::Request::builder().uri(target).header(HOST, &*request.authority);
    builder = match length {
        Some(0) if ![Method::POST, Method::PUT, Method::PATCH].contains(&method) => builder,
        Some(bytes) => builder.header(CONTENT_LENGTH, bytes),
        None => {
            let names = request.headers.get_all(TRAILER.as_str()).take(HEADERS_MAX);
            names.fold(builder.header(TRANSFER_ENCODING, "chunked"), |it, names| {
                it.header(TRAILER, names)
            })
        }
    };
    if headers::passed(&request.headers).count() > HEADERS_MAX {
        return None;
    }
    for (name, value) in headers::passed(&request.headers) {
        let lower = HeaderName::from_lowercase(name.as_bytes()).ok()?;
        builder = builder.header(lower, HeaderValue::from_bytes(value).ok()?);
    }
    builder.method::<Method>(method).body(()).ok()
}

/// As it is sent.
fn size(head: &http::Request<()>) -> usize {
    let line = format!("{} {} HTTP/1.1\r\n", head.method(), head.uri());
    line.len() + headers::size(head.headers()) + "\r\n".len()
}

fn split(response: http::Response<Incoming>) -> Failed<(Response, Incoming)> {
    let (head, body) = response.into_parts();
    if head.status.is_informational() {
        return Err(NetworkFailure::ResponseIncomplete.into());
    }
    if !body.is_end_stream() && headers::has_other_coding(&head.headers) {
        return Err(NetworkFailure::ResponseCoded.into());
    }
    if redirects::leads_inside(head.status, &head.headers) {
        return Err(NetworkFailure::RedirectProhibited.into());
    }
    let (status, mut headers) = (head.status.into(), headers::flatten(&head.headers));
    let _forged = trailers::detach(&mut headers);
    headers.retain(|name| name != REASON);
    if let Some(reason) = head.extensions.get::<ReasonPhrase>() {
        headers.push(REASON, reason);
    }
    Ok((Response { status, headers, body: Default::default() }, body))
}

/// Its trailers go among its headers.
async fn collect(
    (mut head, mut frames): (Response, Incoming),
    half_close: &mut HalfClose<'_>,
    mut claim: Permit,
    first_byte_by: Option<Deadline>,
    pause_max: Option<Duration>,
) -> Failed<Response> {
    let mut body = Vec::new();
    loop {
        // With what is declared and still to come.
        if frames.size_hint().lower().saturating_add(body.len() as u64) > BODY_BYTES_MAX as u64 {
            return Err(NetworkFailure::ResponseTooLarge.into());
        }
        if !claim.try_grow_to(head.headers.text_bytes() + body.len(), Limit::Share) {
            return Err(
                Problem { executed: Executed::Yes, ..no_room_for("outbound bodies") }.into()
            );
        }
        let frame_by = if body.is_empty() { first_byte_by } else { after(pause_max) };
        let frame = by(frame_by, NetworkFailure::ResponseTimeout, half_close.read(frames.frame()))
            .await??;
        let Some(frame) = frame else { break };
        let frame = frame.map_err(|error| NetworkFailure::ResponseIncomplete.because(&error))?;
        if let Some(fields) = frame.trailers_ref() {
            let attached = trailers::attach(&mut head.headers, &headers::flatten(fields));
            attached.or(Err(NetworkFailure::ResponseHeadTooLarge))?;
        }
        body.extend_from_slice(&frame.into_data().unwrap_or_default());
    }
    // The bytes count until the last copy of them is gone, on their way to the guest.
    Ok(Response { body: tie(body, claim), ..head })
}

pub(super) fn after(limit: Option<Duration>) -> Option<Deadline> {
    Deadline::now().checked_add(limit?)
}

pub(super) async fn by<T>(
    limit: Option<Deadline>,
    failure: NetworkFailure,
    work: impl Future<Output = T>,
) -> Result<T, NetworkFailure> {
    match limit {
        Some(limit) => tokio::time::timeout_at(limit, work).await.or(Err(failure)),
        None => Ok(work.await),
    }
}
