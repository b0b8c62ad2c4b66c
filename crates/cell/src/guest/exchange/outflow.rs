//! The response of a call that may stream.
//!
//! Its head stays here while the guest keeps running, so a small response still leaves as one report.
//! Once the guest waits, or has had a few slices, the head leaves and the body follows in frames.

use std::sync::{Arc, Mutex, MutexGuard};

use http::header::CONTENT_LENGTH;
use torpor_model::activation::ActivationId;
use torpor_model::call::{Headers, Request, Response};
use torpor_model::stream::{FREE_BYTES, Streams, WHOLE_BYTES_MAX, Writer};

use crate::guest::host_link::HostLink;
use crate::guest::stream::{Stream, Waiter};

/// A turn ends alike whether its guest waits, yields or is preempted. So it is given this many more at once.
const TURNS_HELD: u8 = 8;

pub(in crate::guest) struct Outflow {
    pub stream: Arc<Stream>,
    activation: ActivationId,
    head: Mutex<Head>,
}

enum Head {
    /// There is none yet, or the response is whole.
    Absent,
    Held(Response, u8),
    Sent,
}

impl Outflow {
    /// Its stream also brings the request's body, if that follows.
    pub fn of(
        link: &Arc<HostLink>,
        activation: ActivationId,
        request: &Request,
    ) -> Option<Arc<Outflow>> {
        if request.streams < Streams::Response || link.router().is_none() {
            return None;
        }
        let stream = Stream::new(link);
        if request.streams == Streams::Both {
            stream.begin_request(torpor_http::headers::declared_length(&request.headers));
            stream.connect(activation.into());
        }
        Some(Arc::new(Outflow { stream, activation, head: Mutex::new(Head::Absent) }))
    }

    /// Takes a whole response that is too large for one report. Also returns its head.
    pub fn announce(
        link: &Arc<HostLink>,
        activation: ActivationId,
        whole: &mut Response,
    ) -> (Arc<Outflow>, Response) {
        let (stream, mut headers) = (Stream::new(link), std::mem::take(&mut whole.headers));
        headers.retain(|name| name != CONTENT_LENGTH);
        headers.push(CONTENT_LENGTH.as_str(), whole.body.len().to_string());
        stream.writer(|it| it.push(std::mem::take(&mut whole.body)));
        stream.end(Ok(Headers::default()));
        stream.connect(activation.into());
        let head = Response { headers, ..whole.clone() };
        (Arc::new(Outflow { stream, activation, head: Mutex::new(Head::Sent) }), head)
    }

    pub fn begin(&self, head: Response) {
        *self.head() = Head::Held(head, 0);
    }

    /// Returns what the host is to report: the whole response, or of a stream only its status.
    pub fn end(&self, status: u16, trailers: Headers) -> Response {
        let bytes = self.stream.writer(|it| it.unsent_bytes());
        let head = &mut *self.head();
        match head {
            Head::Held(Response { headers, .. }, _) if trailers.is_empty() => {
                if bytes <= WHOLE_BYTES_MAX {
                    let headers = std::mem::take(headers);
                    *head = Head::Absent;
                    return Response {
                        status,
                        headers,
                        body: self.stream.writer(Writer::take_all),
                    };
                }
                if headers.get(CONTENT_LENGTH.as_str()).is_none() {
                    headers.push(CONTENT_LENGTH.as_str(), bytes.to_string());
                }
            }
            Head::Held(Response { headers, .. }, _) if bytes == 0 => {
                headers.retain(|name| name != CONTENT_LENGTH)
            }
            _ => {}
        }
        self.stream.end(Ok(trailers));
        Response { status, headers: Headers::default(), body: Default::default() }
    }

    /// After each turn. Says whether a head stays for another one.
    pub fn holds_head(&self) -> bool {
        let Head::Held(_, turns) = &mut *self.head() else { return false };
        *turns += 1;
        *turns <= TURNS_HELD
    }

    /// For a response to `HEAD`, which is whole.
    pub fn withdraw_head(&self) -> Option<Response> {
        let Head::Held(response, _) = std::mem::replace(&mut *self.head(), Head::Absent) else {
            return None;
        };
        Some(response)
    }

    /// Returns the head, if it has yet to leave.
    pub fn release(&self) -> Option<Response> {
        let head = &mut *self.head();
        let Head::Held(response, _) = head else { return None };
        // A redirect or an error may still end empty, whatever length it has declared.
        if response.status >= 300
            && torpor_http::headers::declared_length(&response.headers) > Some(0)
            && self.stream.writer(|it| it.unsent_bytes()) == 0
        {
            return None;
        }
        let body = self.stream.writer(|it| it.take(FREE_BYTES));
        let response = Response { body, ..response.clone() };
        *head = Head::Sent;
        self.stream.connect(self.activation.into());
        Some(response)
    }

    /// Whether a response that is complete may be reported as such. If not, `waker` learns of a change.
    pub fn is_delivered(&self, waker: &std::task::Waker) -> bool {
        self.stream.watch(Waiter::Owner, waker);
        matches!(*self.head(), Head::Absent) || self.stream.writer(|it| it.is_taken())
    }

    fn head(&self) -> MutexGuard<'_, Head> {
        self.head.lock().expect("a panic ends the host")
    }
}
