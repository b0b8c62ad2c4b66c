//! In `wasi:http` 0.2.

use wasip2::http::outgoing_handler;
use wasip2::http::types::*;
use wasip2::io::streams::StreamError;

use super::{STEPS_MAX, summed};
use crate::Dice;
use crate::p2::streamed;
use crate::shared::sorted;

/// The latest body that has come to the guest.
type Source = Option<(InputStream, IncomingBody)>;

enum Contents {
    Own(Vec<u8>),
    Passed(InputStream, IncomingBody),
}

pub fn walk(request: IncomingRequest, out: ResponseOutparam, is_streaming: bool, dice: &mut Dice) {
    let source = &mut open(request.consume());
    for _ in 0..dice.below(STEPS_MAX) {
        one_of! { dice;
            fetch(source, is_streaming, dice),
            fetch(source, is_streaming, dice),
            read_some(source, dice),
            read_some(source, dice),
        }
        #[cfg(feature = "sockets")]
        super::sockets::walk(dice);
    }
    let contents = Contents::choose(source, dice);
    let response = OutgoingResponse::new(contents.headers(dice));
    let body = response.body().unwrap();
    ResponseOutparam::set(out, Ok(response));
    _ = contents.send(body, dice);
}

fn open(body: Result<IncomingBody, ()>) -> Source {
    body.ok().map(|it| (it.stream().unwrap(), it))
}

fn read_some(source: &mut Source, dice: &mut Dice) {
    let Some((stream, _)) = source else { return };
    let (bytes, error) = read(stream, dice.count(), dice.once_in(2));
    let end = note!((bytes, streamed(error.map_or(Ok(()), Err)))).1.err();
    if let Some((stream, body)) = source.take_if(|_| end.is_some() || dice.once_in(3)) {
        if end.is_some() {
            note!(streamed(stream.read(1))).ok();
        }
        drop(stream);
        let trailers = IncomingBody::finish(body);
        trailers.subscribe().block();
        let ending = trailers.get().unwrap().unwrap();
        note!(ending.map(|it| it.map(|it| sorted(it.entries())))).ok();
    }
}

fn fetch(source: &mut Source, is_streaming: bool, dice: &mut Dice) {
    let (peer, contents) = (dice.peer(is_streaming), Contents::choose(source, dice));
    let headers = if peer.is_early { Fields::new() } else { contents.headers(dice) };
    let request = OutgoingRequest::new(headers);
    request.set_method(&Method::Post).unwrap();
    request.set_authority(Some(note!(&peer.authority))).unwrap();
    request.set_path_with_query(Some(&peer.target)).unwrap();
    let mut unsent = (!peer.refuses).then(|| (contents, request.body().unwrap()));
    let mut send = |dice: &mut Dice| {
        unsent.take().map(|(contents, body)| note!(contents.send(body, dice)));
    };
    if !peer.is_early && dice.once_in(3) {
        send(dice);
    }
    let answer = outgoing_handler::handle(request, None).unwrap();
    if !peer.is_early {
        send(dice);
    }
    answer.subscribe().block();
    let response = note!(answer.get().unwrap().unwrap()).ok();
    note!(response.as_ref().map(|it| (it.status(), sorted(it.headers().entries()))));
    *source = response.filter(|_| !dice.once_in(5)).and_then(|it| open(it.consume()));
    send(dice);
}

impl Contents {
    fn choose(source: &mut Source, dice: &mut Dice) -> Contents {
        match source.take_if(|_| dice.once_in(2)) {
            Some((stream, body)) => Contents::Passed(stream, body),
            None => Contents::Own(dice.contents()),
        }
    }

    fn headers(&self, dice: &mut Dice) -> Fields {
        let bytes = if let Contents::Own(it) = self { Some(it.len()) } else { None };
        Fields::from_list(&dice.length(bytes)).unwrap()
    }

    /// Says whether the body is complete. It takes as many dice whatever becomes of it.
    fn send(self, body: OutgoingBody, dice: &mut Dice) -> bool {
        let (polls, is_abandoned, has_trailers) =
            (dice.once_in(2), dice.once_in(8), dice.once_in(3));
        let stream = body.write().unwrap();
        let is_written = match self {
            Contents::Own(bytes) => write(&stream, &bytes, polls).is_ok(),
            Contents::Passed(from, _body) => {
                let error = std::iter::repeat_with(|| stream.blocking_splice(&from, u64::MAX));
                let error = error.filter_map(Result::err).next().unwrap();
                drop(from);
                streamed::<()>(Err(error)).is_err_and(|it| it == "closed")
            }
        };
        drop(stream);
        let trailers =
            has_trailers.then(|| Fields::from_list(&[("own".into(), "1".into())]).unwrap());
        is_written && !is_abandoned && OutgoingBody::finish(body, trailers).is_ok()
    }
}

/// Reads `count` bytes, or up to the stream's end.
pub fn read(from: &InputStream, count: usize, polls: bool) -> ((usize, u32), Option<StreamError>) {
    let mut bytes = Vec::new();
    while bytes.len() < count {
        let wanted = (count - bytes.len()) as u64;
        polls.then(|| from.subscribe().block());
        match if polls { from.read(wanted) } else { from.blocking_read(wanted) } {
            Ok(piece) => bytes.extend(piece),
            Err(error) => return (summed(&bytes), Some(error)),
        }
    }
    (summed(&bytes), None)
}

pub fn write(to: &OutputStream, mut bytes: &[u8], polls: bool) -> Result<(), StreamError> {
    if !polls {
        return bytes.chunks(4096).try_for_each(|it| to.blocking_write_and_flush(it));
    }
    while !bytes.is_empty() {
        to.subscribe().block();
        let piece;
        (piece, bytes) = bytes.split_at(bytes.len().min(to.check_write()? as usize));
        to.write(piece)?;
    }
    Ok(())
}
