//! Each step makes a message, sends one, or waits for something.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use wasip3::cli::{stdin, stdout};
use wasip3::clocks::monotonic_clock;
use wasip3::http::client;
use wasip3::http::types::*;
use wasip3::wit_bindgen::{FutureReader, StreamReader, StreamResult, block_on, yield_async};
use wasip3::{spawn_local, wit_future, wit_stream};

use crate::shared::{sorted, use_system};
use crate::{Dice, STEPS_MAX, flows};

http_dice!();

struct Wander;
wasip3::http::service::export!(Wander);

type Trailers = FutureReader<Result<Option<Fields>, ErrorCode>>;
type Verdict = FutureReader<Result<(), ErrorCode>>;
pub type Body = (StreamReader<u8>, Trailers);

/// What has come to the guest, and may be passed on.
#[derive(Default)]
struct Held {
    request: Option<Request>,
    response: Option<Response>,
    body: Option<Body>,
    fields: Option<Fields>,
}

impl wasip3::exports::http::handler::Guest for Wander {
    async fn handle(request: Request) -> Result<Response, ErrorCode> {
        let dice = &mut Dice::new(request.get_path_with_query());
        if let Some(is_streaming) = flows::is_streaming() {
            return Ok(flows::p3::walk(request, is_streaming, dice).await);
        }
        let held = &mut Held { request: Some(request), ..Held::default() };
        for _ in 0..dice.below(STEPS_MAX / 6) {
            one_of! { dice;
                held.change_fields(dice),
                held.fetch(dice).await,
                held.fetch(dice).await,
                held.consume(dice),
                held.read(dice).await,
                wait(dice).await,
                use_system(dice),
            }
        }
        held.answer(dice)
    }
}

/// Another task writes it, in pieces.
fn stream(dice: &mut Dice) -> StreamReader<u8> {
    let ((mut writer, reader), pieces) = (wit_stream::new(), dice.several(Dice::bytes));
    let pauses = dice.once_in(4);
    spawn_local(async move {
        for piece in pieces {
            if pauses {
                monotonic_clock::wait_for(1000).await;
            }
            // One that is left over shows that the reader has gone.
            if !writer.write_all(piece).await.is_empty() {
                break;
            }
        }
    });
    reader
}

fn trailers(dice: &mut Dice) -> Trailers {
    let (writer, reader) = wit_future::new(|| Ok(None));
    let value =
        if dice.once_in(8) { Err(dice.error()) } else { Ok(dice.once_in(4).then(Fields::new)) };
    spawn_local(async move { drop(writer.write(value).await) });
    reader
}

pub fn verdict() -> Verdict {
    wit_future::new(|| Ok(())).1
}

pub async fn read(stream: &mut StreamReader<u8>, count: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    while bytes.len() < count {
        let (result, piece) = stream.read(Vec::with_capacity(count - bytes.len())).await;
        bytes.extend(piece);
        if result == StreamResult::Dropped {
            break;
        }
    }
    bytes
}

/// Starts it, and then cancels it.
async fn call_off(work: impl Future) {
    let mut work = pin!(work);
    assert!(poll_fn(|context| Poll::Ready(work.as_mut().poll(context).is_pending())).await);
}

async fn wait(dice: &mut Dice) {
    let start = monotonic_clock::now();
    match dice.below(8) {
        0 => yield_async().await,
        1 => call_off(monotonic_clock::wait_for(u64::MAX)).await,
        2 => {
            _ = note!((
                monotonic_clock::wait_until(start + 99).await,
                monotonic_clock::now() >= start + 99
            ))
        }
        3 => note!(block_on(monotonic_clock::wait_for(dice.pick(&[0, 1000])))),
        4 => _ = note!(stdout::write_via_stream(stream(dice)).await),
        5 => {
            let (input, closure) = stdin::read_via_stream();
            note!((input.collect().await, closure.await)).1.ok();
        }
        6 => _ = note!(stream(dice).collect().await),
        _ => {
            let (request, transmission) = Request::new(Fields::new(), None, no_trailers(), None);
            request.set_authority(Some("never.test")).unwrap();
            call_off(client::send(request)).await;
            note!(transmission.await).ok();
        }
    }
}

pub fn no_trailers() -> Trailers {
    wit_future::new(|| Ok(None)).1
}

/// A body that is too long is noticed at the end of some piece. No length here is over 4.
fn uncut(code: ErrorCode) -> ErrorCode {
    let ErrorCode::HttpRequestBodySize(bytes) = code else { return code };
    ErrorCode::HttpRequestBodySize(bytes.map(|it| it.min(5)))
}

fn options(dice: &mut Dice) -> RequestOptions {
    let it = RequestOptions::new();
    one_of! { dice;
        note!(it.set_connect_timeout(dice.timeout())),
        note!(it.set_first_byte_timeout(dice.timeout())),
        note!(it.set_between_bytes_timeout(dice.timeout())),
    }
    if dice.once_in(2) { it.clone() } else { it }
}

fn show(it: &Request) {
    note!((it.get_method(), it.get_scheme(), it.get_authority(), it.get_path_with_query()));
    note!(it.get_options().map(|it| (
        (it.get_connect_timeout(), it.get_first_byte_timeout(), it.get_between_bytes_timeout()),
        it.set_connect_timeout(None)
    )));
}

impl Held {
    fn fields(&mut self, dice: &mut Dice) -> Fields {
        self.fields.take().unwrap_or_else(|| dice.fields())
    }

    fn change_fields(&mut self, dice: &mut Dice) {
        let theirs = self.request.as_ref().filter(|_| dice.once_in(3)).map(Request::get_headers);
        let it = theirs.unwrap_or_else(|| self.fields(dice));
        let it = if dice.once_in(2) { it.clone() } else { it };
        (0..4).for_each(|_| dice.use_fields(&it));
        note!((it.get_and_delete(&dice.name()), sorted(it.copy_all()))).0.ok();
        self.fields = Some(it);
    }

    /// One of its own, or one that came to it, or a mix.
    fn body(&mut self, dice: &mut Dice) -> (Option<StreamReader<u8>>, Trailers) {
        match self.body.take_if(|_| dice.once_in(2)) {
            Some((contents, theirs)) if dice.once_in(2) => (Some(contents), theirs),
            Some((contents, _)) => (Some(contents), trailers(dice)),
            None => (dice.maybe(stream), trailers(dice)),
        }
    }

    async fn fetch(&mut self, dice: &mut Dice) {
        let (request, transmission) = match self.request.take_if(|_| dice.once_in(5)) {
            Some(request) => (request, None),
            None => {
                let (fields, (contents, trailers)) = (self.fields(dice), self.body(dice));
                let (request, it) = Request::new(fields, contents, trailers, dice.maybe(options));
                (request, Some(it))
            }
        };
        aim!(dice, request);
        show(&request);
        if dice.once_in(8) {
            drop(request);
        } else {
            self.response = note!(client::send(request).await.map_err(uncut)).ok();
        }
        if let Some(transmission) = transmission.filter(|_| !dice.once_in(4)) {
            note!(transmission.await.map_err(uncut)).ok();
        }
    }

    fn consume(&mut self, dice: &mut Dice) {
        if let Some(it) = self.response.take() {
            note!((it.get_status_code(), sorted(it.get_headers().copy_all())));
            self.body = Some(Response::consume_body(it, verdict()));
        } else if let Some(it) = self.request.take_if(|_| dice.once_in(2)) {
            show(&it);
            self.body = Some(Request::consume_body(it, verdict()));
        }
    }

    async fn read(&mut self, dice: &mut Dice) {
        let count = dice.pick(&[1, 7, 1 << 17]);
        let Some((mut contents, trailers)) = self.body.take() else {
            // A body of its own, which it takes back.
            let (it, _) = Response::new(Fields::new(), dice.maybe(stream), no_trailers());
            let (contents, _) = Response::consume_body(it, verdict());
            return drop(note!(contents.collect().await));
        };
        if note!(read(&mut contents, count).await).len() == count {
            self.body = Some((contents, trailers));
        } else {
            note!(trailers.await).ok();
        }
    }

    fn answer(&mut self, dice: &mut Dice) -> Result<Response, ErrorCode> {
        if dice.once_in(12) {
            return Err(dice.error());
        }
        let response = self.response.take_if(|_| dice.once_in(3)).unwrap_or_else(|| {
            let (fields, (contents, trailers)) = (self.fields(dice), self.body(dice));
            Response::new(fields, contents, trailers).0
        });
        note!((response.set_status_code(dice.status()), response.get_status_code())).0.ok();
        Ok(response)
    }
}
