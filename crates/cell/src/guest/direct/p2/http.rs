//! The messages and bodies of `wasi:http` 0.2.

use std::mem;
use std::task::Poll;

use torpor_model::call::Headers;
use torpor_model::call::SmolStr;
use wasmtime::{Result, format_err};

use super::poll::Pollable;
use super::streams::{Input, IoError, Output};
use crate::guest::collector::error_code;
use crate::guest::direct::Wasi;
use crate::guest::direct::body::{End, Ending, Outlet, Recipient, Sink, Source};
use crate::guest::direct::fields::{self, Fields};
use crate::guest::direct::imports::{Import, imports};
use crate::guest::direct::outbound::{self, Attempt, Head, Options, Reply};
use crate::guest::direct::table::{Handle, Own};
use crate::guest::direct::types::{ErrorCode, Method, Scheme};
use crate::guest::exchange::NO_RESPONSE;
use crate::guest::memory::Uncollected;

pub(in crate::guest::direct) struct IncomingRequest {
    pub head: Head,
    pub body: Option<Source>,
}

pub(in crate::guest::direct) struct IncomingResponse {
    status: u16,
    headers: Headers,
    body: Option<Source>,
}

pub(in crate::guest::direct) struct IncomingBody {
    source: Source,
    has_stream: bool,
}

pub(in crate::guest::direct) struct OutgoingRequest {
    head: Head,
    body: Option<Outlet>,
}

pub(in crate::guest::direct) struct OutgoingResponse {
    status: u16,
    headers: Headers,
    body: Option<Outlet>,
}

pub(in crate::guest::direct) struct OutgoingBody {
    sink: Sink,
    has_stream: bool,
}

pub(in crate::guest::direct) struct Outparam;

pub(in crate::guest::direct) enum FutureResponse {
    Awaited(Attempt),
    Ready(Box<Result<Reply, ErrorCode>>),
    Taken,
}

/// What is left of their body, which is discarded. None once they are taken.
pub(in crate::guest::direct) struct FutureTrailers(Option<Source>);

/// None while it is awaited, and an error once it is taken.
type Future<T> = Option<Result<Result<T, ErrorCode>, ()>>;

impl FutureResponse {
    pub(super) fn is_ready(&mut self) -> bool {
        let FutureResponse::Awaited(attempt) = self else { return true };
        attempt.outcome().map(|it| *self = FutureResponse::Ready(it.reply.into())).is_some()
    }

    fn take(&mut self) -> Future<Own<Box<IncomingResponse>>> {
        self.is_ready().then(|| {
            let FutureResponse::Ready(reply) = mem::replace(self, FutureResponse::Taken) else {
                return Err(());
            };
            Ok(reply.map(|Reply { status, headers, body }| {
                Own(IncomingResponse { status, headers, body: Some(body) }.into())
            }))
        })
    }
}

impl FutureTrailers {
    pub(super) fn is_ready(&mut self) -> bool {
        self.0.as_mut().is_none_or(|rest| rest.read_to_end(|_| ()).is_ready())
    }

    fn take(&mut self) -> Future<Option<Own<Fields>>> {
        let Some(rest) = &mut self.0 else { return Some(Err(())) };
        let Poll::Ready(ending) = rest.read_to_end(|_| ()) else { return None };
        self.0 = None;
        Some(Ok(ending.map(fields::trailers)))
    }
}

fn consume(body: &mut Option<Source>) -> Result<Own<IncomingBody>, ()> {
    body.take().map(|source| Own(IncomingBody { source, has_stream: true })).ok_or(())
}

fn open(
    body: &mut Option<Outlet>,
    declared: Option<u64>,
    uncollected: Option<Uncollected>,
) -> Result<Own<OutgoingBody>, ()> {
    body.is_none().then_some(()).ok_or(())?;
    let (sink, outlet) = Sink::undecided(declared, uncollected);
    *body = Some(outlet);
    Ok(Own(OutgoingBody { sink, has_stream: true }))
}

impl Wasi {
    fn set_response(&mut self, response: Result<OutgoingResponse, ErrorCode>) -> Result<()> {
        let OutgoingResponse { status, headers, body } = response.map_err(error_code)?;
        let collector = self.collector.take().expect("there is one outparam");
        let collecting = collector.begin(status, headers)?;
        match body {
            Some(body) => body.open(Recipient::Client(collecting)),
            None => collecting.end_with_no_body(),
        }
    }

    fn end_body(&mut self, body: OutgoingBody, end: Ending) {
        self.link.answer.unless_failed(body.sink.end(end));
    }

    fn send(
        &mut self,
        OutgoingRequest { mut head, body }: OutgoingRequest,
        options: Option<Box<Options>>,
    ) -> Result<Result<Own<FutureResponse>, ErrorCode>> {
        if body.is_none() {
            // It is left over from another request.
            fields::forget_length(&mut head.headers);
        }
        let (attempt, mut recipient) = match Attempt::start(self, head, options) {
            Ok(started) => started,
            Err(code) => return Ok(Err(code)),
        };
        match body {
            Some(body) => body.open(recipient)?,
            None => recipient.end(Ok(Headers::default()))?,
        }
        Ok(Ok(Own(FutureResponse::Awaited(attempt))))
    }
}

type Asked = Handle<Box<IncomingRequest>>;
type Asking = Handle<Box<OutgoingRequest>>;
type Answered = Handle<Box<IncomingResponse>>;
type Answering = Handle<OutgoingResponse>;

pub(super) const IMPORTS: &[Import] = imports! {
    "wasi:http/types@0.2" => {
        fn http_error_code(wasi, error: Handle<IoError>) -> Option<ErrorCode> {
            Ok(Some(wasi.table.get(error)?.code()))
        }
    }
    "wasi:http/types@0.2.incoming-request" => {
        fn method(wasi, this: Asked) -> Method { Ok(wasi.table.get(this)?.head.method.clone()) }
        fn scheme(wasi, this: Asked) -> Option<Scheme> {
            Ok(wasi.table.get(this)?.head.scheme.clone())
        }
        fn authority(wasi, this: Asked) -> Option<SmolStr> {
            Ok(wasi.table.get(this)?.head.authority.clone())
        }
        fn path_with_query(wasi, this: Asked) -> Option<SmolStr> {
            Ok(wasi.table.get(this)?.head.target.clone())
        }
        fn headers(wasi, this: Asked) -> Own<Fields> {
            Ok(Fields::of(&wasi.table.get(this)?.head.headers))
        }
        fn consume(wasi, this: Asked) -> Result<Own<IncomingBody>, ()> {
            Ok(consume(&mut wasi.table.get(this)?.body))
        }
        fn drop(_, _this: Own<Box<IncomingRequest>>) -> () { Ok(()) }
    }
    "wasi:http/types@0.2.incoming-response" => {
        fn status(wasi, this: Answered) -> u16 { Ok(wasi.table.get(this)?.status) }
        fn headers(wasi, this: Answered) -> Own<Fields> {
            Ok(Fields::of(&wasi.table.get(this)?.headers))
        }
        fn consume(wasi, this: Answered) -> Result<Own<IncomingBody>, ()> {
            Ok(consume(&mut wasi.table.get(this)?.body))
        }
        fn drop(_, _this: Own<Box<IncomingResponse>>) -> () { Ok(()) }
    }
    "wasi:http/types@0.2.incoming-body" => {
        fn stream(wasi, this: Handle<IncomingBody>) -> Result<Handle<Input>, ()> {
            let IncomingBody { source, has_stream } = wasi.table.get(this)?;
            match mem::take(has_stream).then(|| mem::replace(source, source.rest())) {
                Some(source) => wasi.table.insert_child(Input(source), this).map(Ok),
                None => Ok(Err(())),
            }
        }
        fn finish(_, this: Own<IncomingBody>) -> Own<FutureTrailers> {
            Ok(Own(FutureTrailers(Some(this.0.source))))
        }
        fn drop(_, _this: Own<IncomingBody>) -> () { Ok(()) }
    }
    "wasi:http/types@0.2.future-trailers" => {
        fn subscribe(wasi, this: Handle<FutureTrailers>) -> Handle<Pollable> {
            wasi.table.insert_child(Pollable::Trailers(this), this)
        }
        fn get(wasi, this: Handle<FutureTrailers>) -> Future<Option<Own<Fields>>> {
            Ok(wasi.table.get(this)?.take())
        }
        fn drop(_, _this: Own<FutureTrailers>) -> () { Ok(()) }
    }
    "wasi:http/types@0.2.outgoing-request" => {
        fn new(_, fields: Own<Fields>) -> Own<Box<OutgoingRequest>> {
            Ok(Own(OutgoingRequest { head: Head::new(fields.0.headers), body: None }.into()))
        }
        fn method(wasi, this: Asking) -> Method { Ok(wasi.table.get(this)?.head.method.clone()) }
        fn scheme(wasi, this: Asking) -> Option<Scheme> {
            Ok(wasi.table.get(this)?.head.scheme.clone())
        }
        fn authority(wasi, this: Asking) -> Option<SmolStr> {
            Ok(wasi.table.get(this)?.head.authority.clone())
        }
        fn path_with_query(wasi, this: Asking) -> Option<SmolStr> {
            Ok(wasi.table.get(this)?.head.target.clone())
        }
        fn headers(wasi, this: Asking) -> Own<Fields> {
            Ok(Fields::of(&wasi.table.get(this)?.head.headers))
        }
        fn set_method(wasi, this: Asking, method: Method) -> Result<(), ()> {
            let head = &mut wasi.table.get(this)?.head;
            Ok(outbound::check_method(&method).map(|()| head.method = method))
        }
        fn set_scheme(wasi, this: Asking, scheme: Option<Scheme>) -> Result<(), ()> {
            let head = &mut wasi.table.get(this)?.head;
            let text = if let Some(Scheme::Other(text)) = &scheme { Some(&**text) } else { None };
            Ok(text.map(outbound::parse_scheme).transpose().map(|_| head.scheme = scheme))
        }
        fn set_authority(wasi, this: Asking, text: Option<&str>) -> Result<(), ()> {
            let head = &mut wasi.table.get(this)?.head;
            let checked = text.map(outbound::parse_authority).transpose();
            Ok(checked.map(|_| head.authority = text.map(SmolStr::new)))
        }
        fn set_path_with_query(wasi, this: Asking, text: Option<&str>) -> Result<(), ()> {
            let head = &mut wasi.table.get(this)?.head;
            let checked = text.map(outbound::parse_target).transpose();
            Ok(checked.map(|_| head.target = text.map(SmolStr::new)))
        }
        fn body(wasi, this: Asking) -> Result<Own<OutgoingBody>, ()> {
            let OutgoingRequest { head, body } = &mut **wasi.table.get(this)?;
            Ok(open(body, fields::declared_length(&head.headers), None))
        }
        fn drop(_, _this: Own<Box<OutgoingRequest>>) -> () { Ok(()) }
    }
    "wasi:http/types@0.2.outgoing-response" => {
        fn new(_, fields: Own<Fields>) -> Own<OutgoingResponse> {
            Ok(Own(OutgoingResponse { status: 200, headers: fields.0.headers, body: None }))
        }
        fn status_code(wasi, this: Answering) -> u16 { Ok(wasi.table.get(this)?.status) }
        fn set_status_code(wasi, this: Answering, status: u16) -> Result<(), ()> {
            let response = wasi.table.get(this)?;
            Ok((100..1000).contains(&status).then(|| response.status = status).ok_or(()))
        }
        fn headers(wasi, this: Answering) -> Own<Fields> {
            Ok(Fields::of(&wasi.table.get(this)?.headers))
        }
        fn body(wasi, this: Answering) -> Result<Own<OutgoingBody>, ()> {
            wasi.link.answer.open();
            let uncollected = Uncollected::new(&wasi.link.holding);
            Ok(open(&mut wasi.table.get(this)?.body, None, Some(uncollected)))
        }
        fn drop(_, _this: Own<OutgoingResponse>) -> () { Ok(()) }
    }
    "wasi:http/types@0.2.outgoing-body" => {
        fn write(wasi, this: Handle<OutgoingBody>) -> Result<Handle<Output>, ()> {
            let OutgoingBody { sink, has_stream } = wasi.table.get(this)?;
            match mem::take(has_stream).then(|| Output::Body(sink.clone())) {
                Some(stream) => wasi.table.insert_child(stream, this).map(Ok),
                None => Ok(Err(())),
            }
        }
        fn finish(wasi, this: Own<OutgoingBody>, trailers: Option<Own<Fields>>) -> End {
            let checked = this.0.sink.check_length();
            let trailers = trailers.map(|it| it.0.headers).unwrap_or_default();
            let ending = checked.is_ok().then_some(trailers).ok_or(ErrorCode::HttpProtocolError);
            wasi.end_body(this.0, ending);
            Ok(checked)
        }
        fn drop(wasi, this: Own<OutgoingBody>) -> () {
            wasi.end_body(this.0, Err(ErrorCode::HttpProtocolError));
            Ok(())
        }
    }
    "wasi:http/types@0.2.response-outparam" => {
        fn set(wasi, _this: Own<Outparam>, response: Result<Own<OutgoingResponse>, ErrorCode>) -> () {
            let responded = wasi.set_response(response.map(|it| it.0));
            wasi.link.answer.unless_failed(responded);
            Ok(())
        }
        fn drop(wasi, _this: Own<Outparam>) -> () {
            wasi.link.answer.unless_failed::<()>(Err(format_err!(NO_RESPONSE)));
            Ok(())
        }
    }
    "wasi:http/types@0.2.future-incoming-response" => {
        fn subscribe(wasi, this: Handle<FutureResponse>) -> Handle<Pollable> {
            wasi.table.insert_child(Pollable::Response(this), this)
        }
        fn get(wasi, this: Handle<FutureResponse>) -> Future<Own<Box<IncomingResponse>>> {
            Ok(wasi.table.get(this)?.take())
        }
        fn drop(_, _this: Own<FutureResponse>) -> () { Ok(()) }
    }
    "wasi:http/outgoing-handler@0.2" => {
        fn handle(wasi, request: Own<Box<OutgoingRequest>>, options: Option<Own<Box<Options>>>)
            -> Result<Own<FutureResponse>, ErrorCode>
        {
            wasi.send(*request.0, options.map(|it| it.0))
        }
    }
};
