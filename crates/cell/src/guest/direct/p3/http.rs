//! The messages of `wasi:http` 0.3.

use http::uri;
use torpor_model::call::SmolStr;
use torpor_model::call::{self, Headers};
use wasmtime::Result;
use wasmtime::error::Context;

use super::names::TASK;
use super::pipes::{HostEnd, Kind};
use super::task::{Feed, Job, Sending};
use crate::guest::collector::error_code;
use crate::guest::direct::Wasi;
use crate::guest::direct::body::{End, Recipient, Sink};
use crate::guest::direct::fields::{self, Fields};
use crate::guest::direct::imports::{Import, imports};
use crate::guest::direct::outbound::{self, Attempt, Head, Options, Outcome, Reply};
use crate::guest::direct::table::{Handle, Own};
use crate::guest::direct::types::{ErrorCode, Method, Scheme};
use crate::guest::outgoing::{DROPPED_UNSENT, Sent};

pub(in crate::guest::direct) struct Request {
    head: Head,
    options: Option<Box<Options>>,
    body: Body,
}

pub(in crate::guest::direct) struct Response {
    status: u16,
    headers: Headers,
    body: Body,
}

/// One that came to the guest has only a feed.
#[derive(Default)]
struct Body {
    /// Empty if there are contents.
    feed: Feed,
    contents: Option<HostEnd>,
    trailers: Option<HostEnd>,
    /// Tells its maker what has become of it.
    delivery: Option<HostEnd>,
}

impl Request {
    pub(super) fn of(request: call::Request, wasi: &Wasi) -> Request {
        let (head, source) = Head::of(request, wasi);
        Request {
            head,
            options: None,
            body: Body { feed: Feed { source, trailers: None }, ..Body::default() },
        }
    }
}

impl Response {
    pub(super) fn of(Reply { status, headers, body }: Reply) -> Response {
        Response {
            status,
            headers,
            body: Body { feed: Feed { source: body, trailers: None }, ..Body::default() },
        }
    }
}

impl Wasi {
    /// With the reader of its delivery.
    fn new_body(&mut self, contents: Option<u32>, trailers: u32) -> Result<(Body, u32)> {
        let contents = contents.map(|it| self.task.take_stream(it)).transpose()?;
        let (feed, contents) = contents.unwrap_or_default();
        let trailers = Some(self.task.pipes.take_reader(Kind::Trailers, trailers)?);
        let (reader, delivery) = self.task.pipes.create_for_guest(Kind::Verdict);
        Ok((Body { feed, contents, trailers, delivery: Some(delivery) }, reader))
    }

    /// The readers of its contents and of its trailers. A body that came whole has those at once.
    fn consume(&mut self, body: Body, verdict: u32, memory: &mut [u8]) -> Result<(u32, u32)> {
        let task = &mut self.task;
        let verdict = task.pipes.take_reader(Kind::Verdict, verdict)?;
        task.begin(Job::Verdict(verdict, body.delivery));
        let mut feed = body.feed;
        let trailers = body.trailers.map(|it| task.pipes.give_reader(it)).unwrap_or_else(|| {
            let (reader, writer) = task.pipes.create_for_guest(Kind::Trailers);
            match feed.source.stream {
                Some(_) => feed.trailers = Some(writer),
                None => task.pipes.fulfil(writer, Ok(()), memory),
            }
            reader
        });
        let contents = match body.contents {
            Some(contents) => task.pipes.give_reader(contents),
            None => task.feed(feed),
        };
        Ok((contents, trailers))
    }

    fn discard(&mut self, body: Body, verdict: End, memory: &mut [u8]) -> Result<()> {
        let ends = [body.contents, body.trailers].into_iter().flatten();
        ends.for_each(|end| self.task.pipes.release(end));
        self.task.discard(body.feed);
        self.deliver(body.delivery, verdict, memory);
        Ok(())
    }

    fn respond(&mut self, response: Response, memory: &mut [u8]) -> Result<()> {
        let collector = self.collector.take().context("the task returned twice")?;
        let collecting = collector.begin(response.status, response.headers)?;
        let (sending, delivery) = response.body.send(Recipient::Client(collecting), None);
        self.deliver(delivery, Ok(()), memory);
        self.task.response = Some(sending);
        Ok(())
    }

    /// Gives the status of its subtask.
    fn fetch(&mut self, request: Request, address: u32, memory: &mut [u8]) -> Result<u32> {
        let Request { head, options, body } = request;
        let declared = fields::declared_length(&head.headers);
        let (status, subtask) = self.task.pipes.create_subtask();
        let (attempt, recipient) = match Attempt::start(self, head, options) {
            Ok((attempt, recipient)) => (Ok(attempt), recipient),
            Err(code) => (Err(code), Recipient::Nobody),
        };
        let (sending, delivery) = body.send(recipient, declared);
        self.task.begin(Job::Upload(sending));
        match attempt {
            Ok(attempt) => self.task.begin(Job::Fetch { attempt, subtask, address, delivery }),
            Err(code) => {
                self.end_fetch(
                    Outcome { reply: Err(code), sent: Sent::Whole },
                    address,
                    delivery,
                    memory,
                );
                self.task.pipes.end_subtask(subtask);
            }
        }
        Ok(status)
    }
}

impl Body {
    /// With its delivery.
    fn send(self, to: Recipient, declared: Option<u64>) -> (Box<Sending>, Option<HostEnd>) {
        let Body { feed, contents, trailers, delivery } = self;
        let (sink, end) = (Sink::new(to, declared), Ok(Headers::default()));
        (Sending { sink, feed: Some(feed), contents, trailers, end }.into(), delivery)
    }
}

/// Unlike 0.2, it keeps each part as it was parsed.
fn parse_scheme(scheme: Scheme) -> Result<Scheme, ()> {
    let Scheme::Other(text) = scheme else { return Ok(scheme) };
    Ok(match outbound::parse_scheme(&text)? {
        scheme if scheme == uri::Scheme::HTTP => Scheme::Http,
        scheme if scheme == uri::Scheme::HTTPS => Scheme::Https,
        _ => Scheme::Other(text),
    })
}

fn parse_authority(text: &str) -> Result<SmolStr, ()> {
    let has_port = text[text.rfind(']').unwrap_or(0)..].contains(':');
    let is_sound = outbound::parse_authority(text)?.port_u16().is_some() || !has_port;
    is_sound.then(|| text.into()).ok_or(())
}

type Asking = Handle<Box<Request>>;
type Answering = Handle<Box<Response>>;

pub(super) const IMPORTS: &[Import] = imports! {
    TASK => {
        task respond((wasi, memory), response: Result<Own<Box<Response>>, ErrorCode>) -> () {
            wasi.respond(*response.map_err(error_code)?.0, memory)
        }
    }
    "wasi:http/client@0.3" => {
        task start_send((wasi, memory), request: Own<Box<Request>>, address: u32) -> u32 {
            wasi.fetch(*request.0, address, memory)
        }
    }
    "wasi:http/types@0.3.request" => {
        fn new(
            wasi, fields: Own<Fields>, contents: Option<u32>, trailers: u32,
            options: Option<Own<Box<Options>>>
        ) -> (Own<Box<Request>>, u32) {
            let (head, (body, delivery)) =
                (Head::new(fields.0.headers), wasi.new_body(contents, trailers)?);
            Ok((Own(Request { head, options: options.map(|it| it.0), body }.into()), delivery))
        }
        fn get_method(wasi, this: Asking) -> Method { Ok(wasi.table.get(this)?.head.method.clone()) }
        fn get_scheme(wasi, this: Asking) -> Option<Scheme> {
            Ok(wasi.table.get(this)?.head.scheme.clone())
        }
        fn get_authority(wasi, this: Asking) -> Option<SmolStr> {
            Ok(wasi.table.get(this)?.head.authority.clone())
        }
        fn get_path_with_query(wasi, this: Asking) -> Option<SmolStr> {
            Ok(wasi.table.get(this)?.head.target.clone())
        }
        fn get_headers(wasi, this: Asking) -> Own<Fields> {
            Ok(Fields::of(&wasi.table.get(this)?.head.headers))
        }
        fn get_options(wasi, this: Asking) -> Option<Own<Box<Options>>> {
            Ok(wasi.table.get(this)?.options.as_ref().map(|it| it.copy(false)))
        }
        fn set_method(wasi, this: Asking, method: Method) -> Result<(), ()> {
            let head = &mut wasi.table.get(this)?.head;
            let method = if let Method::Other(it) = &method { outbound::method(it) } else { method };
            Ok(outbound::check_method(&method).map(|()| head.method = method))
        }
        fn set_scheme(wasi, this: Asking, scheme: Option<Scheme>) -> Result<(), ()> {
            let head = &mut wasi.table.get(this)?.head;
            Ok(scheme.map(parse_scheme).transpose().map(|it| head.scheme = it))
        }
        fn set_authority(wasi, this: Asking, text: Option<&str>) -> Result<(), ()> {
            let head = &mut wasi.table.get(this)?.head;
            Ok(text.map(parse_authority).transpose().map(|it| head.authority = it))
        }
        fn set_path_with_query(wasi, this: Asking, text: Option<&str>) -> Result<(), ()> {
            let head = &mut wasi.table.get(this)?.head;
            let target = text.map(outbound::parse_target).transpose();
            Ok(target.map(|it| head.target = it.map(|it| it.as_str().into())))
        }
        task consume_body((wasi, memory), this: Own<Box<Request>>, verdict: u32) -> (u32, u32) {
            wasi.consume(this.0.body, verdict, memory)
        }
        task drop((wasi, memory), this: Own<Box<Request>>) -> () {
            let unsent = ErrorCode::InternalError(Some(DROPPED_UNSENT.into()));
            wasi.discard(this.0.body, Err(unsent), memory)
        }
    }
    "wasi:http/types@0.3.response" => {
        fn new(wasi, fields: Own<Fields>, contents: Option<u32>, trailers: u32)
            -> (Own<Box<Response>>, u32)
        {
            let (body, delivery) = wasi.new_body(contents, trailers)?;
            Ok((Own(Response { status: 200, headers: fields.0.headers, body }.into()), delivery))
        }
        fn get_status_code(wasi, this: Answering) -> u16 { Ok(wasi.table.get(this)?.status) }
        fn set_status_code(wasi, this: Answering, status: u16) -> Result<(), ()> {
            let response = wasi.table.get(this)?;
            Ok((100..600).contains(&status).then(|| response.status = status).ok_or(()))
        }
        fn get_headers(wasi, this: Answering) -> Own<Fields> {
            Ok(Fields::of(&wasi.table.get(this)?.headers))
        }
        task consume_body((wasi, memory), this: Own<Box<Response>>, verdict: u32) -> (u32, u32) {
            wasi.consume(this.0.body, verdict, memory)
        }
        task drop((wasi, memory), this: Own<Box<Response>>) -> () {
            wasi.discard(this.0.body, Ok(()), memory)
        }
    }
};
