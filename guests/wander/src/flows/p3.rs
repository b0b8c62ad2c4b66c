//! In `wasi:http` 0.3.

use std::cell::Cell;
use std::rc::Rc;

use wasip3::clocks::monotonic_clock;
use wasip3::http::client;
use wasip3::http::types::*;
use wasip3::{spawn_local, wit_future, wit_stream};

use super::{STEPS_MAX, summed};
use crate::Dice;
use crate::p3::{Body, no_trailers, read, verdict};
use crate::shared::sorted;

/// The latest message that has come to the guest.
enum Source {
    Request(Request),
    Response(Response),
    Body(Body),
}

/// While it is set, a body of the guest's own is not written.
type Hold = Rc<Cell<bool>>;

pub async fn walk(request: Request, is_streaming: bool, dice: &mut Dice) -> Response {
    let source = &mut Some(Source::Request(request));
    for _ in 0..dice.below(STEPS_MAX) {
        one_of! { dice;
            fetch(source, is_streaming, dice).await,
            fetch(source, is_streaming, dice).await,
            read_some(source, dice).await,
            read_some(source, dice).await,
        }
    }
    match source.take().filter(|_| dice.once_in(2)) {
        Some(Source::Response(response)) if dice.once_in(2) => response,
        passed => {
            let (headers, (contents, trailers)) = message(passed, &Hold::default(), dice);
            Response::new(headers, Some(contents), trailers).0
        }
    }
}

impl Source {
    fn into_body(self) -> Body {
        match self {
            Source::Request(it) => Request::consume_body(it, verdict()),
            Source::Response(it) => Response::consume_body(it, verdict()),
            Source::Body(it) => it,
        }
    }
}

async fn read_some(source: &mut Option<Source>, dice: &mut Dice) {
    let Some((mut contents, trailers)) = source.take().map(Source::into_body) else { return };
    let count = dice.count().min(1 << 20);
    if note!(summed(&read(&mut contents, count).await)).0 == count && !dice.once_in(3) {
        return *source = Some(Source::Body((contents, trailers)));
    }
    drop(contents);
    note!(trailers.await.map(|it| it.map(|it| sorted(it.copy_all())))).ok();
}

async fn fetch(source: &mut Option<Source>, is_streaming: bool, dice: &mut Dice) {
    let peer = dice.peer(is_streaming);
    let hold = Rc::new(Cell::new(peer.is_early));
    let (request, transmission) = match source.take_if(|_| !peer.is_early && dice.once_in(2)) {
        _ if peer.refuses => (Request::new(Fields::new(), None, no_trailers(), None).0, None),
        Some(Source::Request(request)) if dice.once_in(2) => (request, None),
        passed => {
            let (headers, (contents, trailers)) = message(passed, &hold, dice);
            let (request, transmission) = Request::new(headers, Some(contents), trailers, None);
            (request, Some(transmission))
        }
    };
    request.set_method(&Method::Post).unwrap();
    request.set_authority(Some(note!(&peer.authority))).unwrap();
    request.set_path_with_query(Some(&peer.target)).unwrap();
    let response = note!(client::send(request).await.map_err(unmeasured)).ok();
    note!(response.as_ref().map(|it| (it.get_status_code(), sorted(it.get_headers().copy_all()))));
    *source = response.filter(|_| !dice.once_in(5)).map(Source::Response);
    hold.set(false);
    if let Some(transmission) = transmission {
        note!(transmission.await.map_err(unmeasured)).ok();
    }
}

/// How far a body that is too long had come depends on its pieces.
fn unmeasured(code: ErrorCode) -> ErrorCode {
    let ErrorCode::HttpRequestBodySize(_) = code else { return code };
    ErrorCode::HttpRequestBodySize(None)
}

/// With a body that is passed on, or one of its own. Either may end as the guest says.
fn message(passed: Option<Source>, hold: &Hold, dice: &mut Dice) -> (Fields, Body) {
    let ending = match dice.below(8) {
        0 => Err(ErrorCode::ConfigurationError),
        1..3 => Ok(Some(Fields::from_list(&[("own".into(), "1".into())]).unwrap())),
        _ => Ok(None),
    };
    let (end, trailers) = wit_future::new(|| Ok(None));
    if let Some((contents, theirs)) = passed.map(Source::into_body) {
        spawn_local(async move { drop(end.write(ending).await) });
        return (Fields::new(), (contents, if dice.once_in(2) { theirs } else { trailers }));
    }
    let ((mut writer, contents), bytes, hold) = (wit_stream::new(), dice.contents(), hold.clone());
    let headers = Fields::from_list(&dice.length((!hold.get()).then_some(bytes.len()))).unwrap();
    spawn_local(async move {
        while hold.get() {
            monotonic_clock::wait_for(1_000_000).await;
        }
        writer.write_all(bytes).await;
        drop(writer);
        drop(end.write(ending).await);
    });
    (headers, (contents, trailers))
}
