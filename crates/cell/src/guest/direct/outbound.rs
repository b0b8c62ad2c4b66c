//! A request's head, and how a guest sends one, in both versions of `wasi:http`.

use std::time::Duration;

use http::header::HOST;
use http::uri::{self, Authority, PathAndQuery, Uri};
use tokio::sync::oneshot;
use torpor_http::headers;
use torpor_http::reply::{REASON, Reason};
use torpor_model::call::SmolStr;
use torpor_model::call::{self, Headers, Request};
use wasmtime_wasi::runtime::{AbortOnDropJoinHandle, spawn};
use wasmtime_wasi_http::RequestOptions;

use super::abi::variant;
use super::body::{Recipient, Source};
use super::imports::{Import, imports};
use super::table::{Handle, Own};
use super::types::{ErrorCode, Method, Scheme};
use super::{Wasi, fields};
use crate::guest::inflow::Inflow;
use crate::guest::memory::Counted;
use crate::guest::upload::Upload;
use crate::guest::{Stream, outgoing};

/// Each part has been checked as it was set.
pub(super) struct Head {
    pub method: Method,
    pub scheme: Option<Scheme>,
    pub authority: Option<SmolStr>,
    pub target: Option<SmolStr>,
    pub headers: Headers,
}

impl Head {
    pub fn new(headers: Headers) -> Head {
        Head { method: Method::Get, scheme: None, authority: None, target: None, headers }
    }

    /// Of the call's own request, with its body.
    pub fn of(mut request: Request, wasi: &Wasi) -> (Head, Source) {
        let stream = wasi.collector.as_ref().and_then(|it| it.stream_of(&mut request));
        let head = Head {
            method: method(&request.method),
            scheme: Some(match request.scheme {
                call::Scheme::Http => Scheme::Http,
                call::Scheme::Https => Scheme::Https,
            }),
            authority: Some(request.authority),
            target: Some(request.target),
            headers: fields::visible(request.headers),
        };
        (head, Source { bytes: request.body, stream: stream.map(Inflow::shared) })
    }

    fn parts(self) -> Result<http::request::Parts, ErrorCode> {
        let scheme = match self.scheme {
            Some(Scheme::Http) => Some(uri::Scheme::HTTP),
            Some(Scheme::Https) | None => Some(uri::Scheme::HTTPS),
            Some(Scheme::Other(text)) => text.parse().ok(),
        };
        let scheme = scheme.filter(|it| [uri::Scheme::HTTP, uri::Scheme::HTTPS].contains(it));
        let authority = self.authority.as_deref().unwrap_or_default();
        let uri = Uri::builder().scheme(scheme.ok_or(ErrorCode::HttpProtocolError)?);
        let uri = uri.authority(authority).path_and_query(self.target.as_deref().unwrap_or("/"));
        let uri = uri.build().map_err(|_| ErrorCode::HttpRequestUriInvalid)?;
        let method = TryInto::<http::Method>::try_into(self.method);
        let method = method.map_err(|_| ErrorCode::HttpRequestMethodInvalid)?;
        let request = http::Request::builder().method(method).uri(uri).header(HOST, authority);
        let request = self.headers.iter().fold(request, |to, (name, value)| to.header(name, value));
        let request = request.body(()).map_err(|it| ErrorCode::InternalError(Some(it.to_string())));
        Ok(request?.into_parts().0)
    }
}

pub(super) fn method(name: &str) -> Method {
    match name {
        "GET" => Method::Get,
        "HEAD" => Method::Head,
        "POST" => Method::Post,
        "PUT" => Method::Put,
        "DELETE" => Method::Delete,
        "CONNECT" => Method::Connect,
        "OPTIONS" => Method::Options,
        "TRACE" => Method::Trace,
        "PATCH" => Method::Patch,
        other => Method::Other(other.into()),
    }
}

pub(super) fn check_method(method: &Method) -> Result<(), ()> {
    let Method::Other(name) = method else { return Ok(()) };
    name.parse::<http::Method>().map(drop).map_err(drop)
}

pub(super) fn parse_scheme(text: &str) -> Result<uri::Scheme, ()> {
    text.parse().map_err(drop)
}

pub(super) fn parse_authority(text: &str) -> Result<Authority, ()> {
    text.parse().map_err(drop)
}

pub(super) fn parse_target(text: &str) -> Result<PathAndQuery, ()> {
    let starts_well = text.is_empty() || text.starts_with(['/', '?']);
    let uri = Uri::builder().path_and_query(text).build().ok().filter(|_| starts_well);
    uri.and_then(|it| it.path_and_query().cloned()).ok_or(())
}

/// A server's response.
pub(super) struct Reply {
    pub status: u16,
    pub headers: Headers,
    pub body: Source,
}

pub(super) struct Outcome {
    pub reply: Result<Reply, ErrorCode>,
    pub sent: outgoing::Sent,
}

/// A request under way. It goes on while its guest computes or blocks, and ends if this is dropped.
pub(super) struct Attempt {
    _task: AbortOnDropJoinHandle<()>,
    outcome: oneshot::Receiver<Outcome>,
}

impl Attempt {
    /// With the recipient of its body.
    pub fn start(
        wasi: &Wasi,
        head: Head,
        options: Option<Box<Options>>,
    ) -> Result<(Attempt, Recipient), ErrorCode> {
        let (head, options) = (head.parts()?, options.map(|it| it.timeouts).unwrap_or_default());
        let ((upload, uploaded), (tell, outcome)) = (oneshot::channel(), oneshot::channel());
        let body = async { uploaded.await.unwrap_or(Err(ErrorCode::HttpProtocolError)) };
        let link = wasi.link.clone();
        link.count_unanswered(1);
        let recipient = match link.is_streaming.then(|| Stream::new(&link)) {
            Some(stream) => {
                let _is_awaited = upload.send(Ok(Upload::Flowing(stream.clone())));
                Recipient::Stream(stream)
            }
            None => Recipient::Server(Default::default(), upload),
        };
        let task = spawn(Counted::new(link.holding.clone(), async move {
            let wants_reason = head.headers.contains_key(REASON);
            let (mut answer, sent) = outgoing::send(&link, head, body, options).await;
            if let Ok((answer, _)) = &mut answer
                && let Some(Reason(words)) =
                    answer.extensions_mut().remove().filter(|_| wants_reason)
            {
                answer.headers_mut().insert(REASON, words);
            }
            let reply = answer.map(|(answer, stream)| Reply {
                status: answer.status().as_u16(),
                headers: fields::visible(headers::flatten(answer.headers())),
                body: Source { bytes: answer.into_body(), stream: stream.map(Inflow::shared) },
            });
            let _guest_moved_on = tell.send(Outcome { reply, sent });
            link.answered.notify_one();
        }));
        Ok((Attempt { _task: task, outcome }, recipient))
    }

    /// It gives it only once.
    pub fn outcome(&mut self) -> Option<Outcome> {
        self.outcome.try_recv().ok()
    }
}

#[derive(Clone)]
pub(super) struct Options {
    timeouts: RequestOptions,
    is_mutable: bool,
}

enum OptionsError {
    #[expect(dead_code, reason = "it gives the next case its number")]
    NotSupported,
    Immutable,
    #[expect(dead_code, reason = "it gives the type its size")]
    Other(Option<String>),
}

variant!(to OptionsError: NotSupported, Immutable, Other(it: Option<String>));

type Timeout = fn(&mut RequestOptions) -> &mut Option<Duration>;
const CONNECT: Timeout = |it| &mut it.connect_timeout;
const FIRST_BYTE: Timeout = |it| &mut it.first_byte_timeout;
const BETWEEN_BYTES: Timeout = |it| &mut it.between_bytes_timeout;

impl Options {
    pub fn copy(&self, is_mutable: bool) -> Own<Box<Options>> {
        Own(Box::new(Options { is_mutable, ..*self }))
    }

    fn get(&mut self, timeout: Timeout) -> Option<u64> {
        timeout(&mut self.timeouts).map(|it| it.as_nanos() as u64)
    }

    fn set(&mut self, timeout: Timeout, nanoseconds: Option<u64>) -> Result<(), OptionsError> {
        self.is_mutable.then_some(()).ok_or(OptionsError::Immutable)?;
        *timeout(&mut self.timeouts) = nanoseconds.map(Duration::from_nanos);
        Ok(())
    }
}

type This = Handle<Box<Options>>;

pub(super) const IMPORTS: &[Import] = imports! {
    "wasi:http/types.request-options" => {
        fn new(_) -> Own<Box<Options>> {
            Ok(Own(Box::new(Options { timeouts: RequestOptions::default(), is_mutable: true })))
        }
        fn clone(wasi, this: This) -> Own<Box<Options>> { Ok(wasi.table.get(this)?.copy(true)) }
        fn drop(_, _this: Own<Box<Options>>) -> () { Ok(()) }
    }
    "wasi:http/types@0.2.request-options" => {
        fn connect_timeout(wasi, this: This) -> Option<u64> {
            Ok(wasi.table.get(this)?.get(CONNECT))
        }
        fn first_byte_timeout(wasi, this: This) -> Option<u64> {
            Ok(wasi.table.get(this)?.get(FIRST_BYTE))
        }
        fn between_bytes_timeout(wasi, this: This) -> Option<u64> {
            Ok(wasi.table.get(this)?.get(BETWEEN_BYTES))
        }
        fn set_connect_timeout(wasi, this: This, to: Option<u64>) -> Result<(), ()> {
            Ok(wasi.table.get(this)?.set(CONNECT, to).map_err(drop))
        }
        fn set_first_byte_timeout(wasi, this: This, to: Option<u64>) -> Result<(), ()> {
            Ok(wasi.table.get(this)?.set(FIRST_BYTE, to).map_err(drop))
        }
        fn set_between_bytes_timeout(wasi, this: This, to: Option<u64>) -> Result<(), ()> {
            Ok(wasi.table.get(this)?.set(BETWEEN_BYTES, to).map_err(drop))
        }
    }
    "wasi:http/types@0.3.request-options" => {
        fn get_connect_timeout(wasi, this: This) -> Option<u64> {
            Ok(wasi.table.get(this)?.get(CONNECT))
        }
        fn get_first_byte_timeout(wasi, this: This) -> Option<u64> {
            Ok(wasi.table.get(this)?.get(FIRST_BYTE))
        }
        fn get_between_bytes_timeout(wasi, this: This) -> Option<u64> {
            Ok(wasi.table.get(this)?.get(BETWEEN_BYTES))
        }
        fn set_connect_timeout(wasi, this: This, to: Option<u64>) -> Result<(), OptionsError> {
            Ok(wasi.table.get(this)?.set(CONNECT, to))
        }
        fn set_first_byte_timeout(wasi, this: This, to: Option<u64>) -> Result<(), OptionsError> {
            Ok(wasi.table.get(this)?.set(FIRST_BYTE, to))
        }
        fn set_between_bytes_timeout(wasi, this: This, to: Option<u64>) -> Result<(), OptionsError> {
            Ok(wasi.table.get(this)?.set(BETWEEN_BYTES, to))
        }
    }
};
