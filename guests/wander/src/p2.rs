//! Each step does something with one of the resources that the guest holds.

use std::mem::ManuallyDrop;

use wasip2::cli::{stderr, stdin};
use wasip2::clocks::monotonic_clock;
use wasip2::http::outgoing_handler;
use wasip2::http::types::*;
use wasip2::io::poll::poll;
use wasip2::io::streams::StreamError;

use crate::shared::{sorted, use_system};
use crate::{Dice, STEPS_MAX, flows};

http_dice!();

struct Wander;
wasip2::http::proxy::export!(Wander);

macro_rules! things {
    ($($type:ident),*) => {
        #[derive(Debug)]
        enum Thing { $($type($type)),* }

        $(impl From<$type> for Thing {
            fn from(it: $type) -> Thing {
                Thing::$type(it)
            }
        })*

        impl Thing {
            /// Drops it as a resource of any type, which is a trap unless that is its own.
            fn drop_as_any(self, dice: &mut Dice) {
                let handle = match self { $(Thing::$type(it) => it.take_handle()),* };
                // SAFETY: it is not safe, and the host must trap before any harm is done.
                one_of!(dice; $(drop(unsafe { $type::from_handle(handle) })),*)
            }
        }
    };
}

things! {
    Fields, RequestOptions, IncomingRequest, IncomingResponse, IncomingBody, OutgoingRequest,
    OutgoingResponse, OutgoingBody, ResponseOutparam, FutureIncomingResponse, FutureTrailers,
    InputStream, OutputStream, Pollable
}

/// By their places, each with its parent's.
struct Held {
    things: Vec<Option<(Thing, Option<usize>)>>,
    is_reckless: bool,
}

impl wasip2::exports::http::incoming_handler::Guest for Wander {
    fn handle(request: IncomingRequest, out: ResponseOutparam) {
        let dice = &mut Dice::new(request.path_with_query());
        if let Some(is_streaming) = flows::is_streaming() {
            return flows::p2::walk(request, out, is_streaming, dice);
        }
        let things = vec![Some((request.into(), None)), Some((out.into(), None))];
        let held = &mut ManuallyDrop::new(Held { things, is_reckless: dice.once_in(5) });
        for _ in 0..dice.below(STEPS_MAX) {
            // Mostly a recent one, so that long chains of steps are likely.
            let places =
                Vec::from_iter((0..held.things.len()).filter(|it| held.things[*it].is_some()));
            let recent = if dice.once_in(3) { places.len() } else { places.len().min(3) };
            match dice.below(8) {
                _ if places.is_empty() => held.make(dice),
                0 => held.make(dice),
                1 => held.give_up(dice.pick(&places), dice),
                _ => held.work(dice.pick(&places[places.len() - recent..]), dice),
            }
        }
        held.answer(dice);
    }
}

/// Waits for a request of its own, whose task runs after all that the host had left to do.
fn settled<T>(value: T) -> T {
    let request = OutgoingRequest::new(Fields::new());
    request.set_authority(Some("a.test")).unwrap();
    outgoing_handler::handle(request, None).unwrap().subscribe().block();
    value
}

pub fn streamed<T>(moved: Result<T, StreamError>) -> Result<T, String> {
    moved.map_err(|error| match error {
        StreamError::LastOperationFailed(it) => format!("{:?}", http_error_code(&it)),
        StreamError::Closed => "closed".into(),
    })
}

impl Held {
    fn keep<T: Into<Thing>>(&mut self, made: impl IntoIterator<Item = T>, parent: Option<usize>) {
        self.things.extend(made.into_iter().map(|it| Some((it.into(), parent))));
    }

    fn find<T>(&self, wanted: impl Fn(&Thing) -> Option<&T>) -> Option<&T> {
        self.things.iter().rev().flatten().find_map(|(it, _)| wanted(it))
    }

    /// Only a reckless guest gives up a parent.
    fn take(&mut self, place: usize) -> Option<Thing> {
        let is_parent = self.things.iter().flatten().any(|(_, parent)| *parent == Some(place));
        self.things[place].take_if(|_| self.is_reckless || !is_parent).map(|(it, _)| it)
    }

    fn take_last(&mut self, wanted: impl Fn(&Thing) -> bool) -> Option<Thing> {
        self.take(self.things.iter().rposition(|it| it.as_ref().is_some_and(|it| wanted(&it.0)))?)
    }

    fn fields(&mut self, dice: &mut Dice) -> Fields {
        match self.take_last(|it| matches!(it, Thing::Fields(_))) {
            Some(Thing::Fields(it)) => it,
            _ => dice.fields(),
        }
    }

    fn make(&mut self, dice: &mut Dice) {
        let thing = match dice.below(10) {
            0 => dice.fields().into(),
            1 => RequestOptions::new().into(),
            2 => OutgoingResponse::new(self.fields(dice)).into(),
            3 => stdin::get_stdin().into(),
            4 => stderr::get_stderr().into(),
            5 => monotonic_clock::subscribe_duration(dice.pick(&[0, 1000])).into(),
            6 => return use_system(dice),
            _ => {
                let request = OutgoingRequest::new(self.fields(dice));
                aim!(dice, request);
                request.into()
            }
        };
        self.things.push(Some((thing, None)));
    }

    fn give_up(&mut self, place: usize, dice: &mut Dice) {
        if place == 1 && !self.is_reckless {
            return;
        }
        match self.take(place) {
            Some(thing) if self.is_reckless && dice.once_in(8) => thing.drop_as_any(dice),
            thing => drop(note!(thing)),
        }
        settled(());
    }

    fn work(&mut self, place: usize, dice: &mut Dice) {
        let Some((thing, _)) = &self.things[place] else { return };
        let (here, count) = (Some(place), dice.pick(&[0, 1, 3, 4096, u64::MAX]));
        match thing {
            Thing::Fields(it) => match dice.below(4) {
                0 => _ = note!(sorted(it.entries())),
                1 => self.keep([it.clone()], None),
                _ => dice.use_fields(it),
            },
            Thing::RequestOptions(it) => one_of! { dice;
                note!((it.connect_timeout(), it.first_byte_timeout(), it.between_bytes_timeout())),
                note!(it.set_connect_timeout(dice.timeout())),
                note!(it.set_first_byte_timeout(dice.timeout())),
                note!(it.set_between_bytes_timeout(dice.timeout())),
            },
            Thing::IncomingRequest(it) => match dice.below(3) {
                0 => _ = note!((it.method(), it.scheme(), it.authority(), it.path_with_query())),
                1 => self.keep([it.headers()], None),
                _ => self.keep(note!(it.consume()), None),
            },
            Thing::IncomingResponse(it) => match dice.below(3) {
                0 => _ = note!((it.status(), sorted(it.headers().entries()))),
                1 => self.keep([it.headers()], None),
                _ => self.keep(note!(it.consume()), None),
            },
            Thing::IncomingBody(it) if !dice.once_in(4) => self.keep(note!(it.stream()), here),
            Thing::OutgoingRequest(it) if dice.once_in(2) => match dice.below(5) {
                0 => aim!(dice, it),
                1 => _ = note!((it.method(), it.scheme(), it.authority(), it.path_with_query())),
                2 => self.keep([it.headers()], None),
                _ => self.keep(note!(it.body()), None),
            },
            Thing::OutgoingResponse(it) if !dice.once_in(4) => match dice.below(4) {
                0 => _ = note!((it.set_status_code(dice.status()), it.status_code())),
                1 => self.keep([it.headers()], None),
                _ => self.keep(note!(it.body()), None),
            },
            Thing::OutgoingBody(it) if dice.once_in(2) => self.keep(note!(it.write()), here),
            Thing::FutureIncomingResponse(it) => {
                // It would wait for ever for a body that is still open.
                if self.find(|it| matches!(it, Thing::OutgoingBody(_)).then_some(&())).is_none() {
                    it.subscribe().block();
                    self.keep(note!(it.get()).and_then(|it| it.ok()?.ok()), None);
                }
            }
            Thing::FutureTrailers(it) => _ = note!((it.subscribe().block(), it.get())),
            Thing::InputStream(it) if dice.once_in(8) => self.keep([it.subscribe()], here),
            Thing::InputStream(it) => one_of! { dice;
                note!(streamed(it.read(count))),
                note!(streamed(it.blocking_read(count))),
                note!(streamed(it.skip(count))),
                note!(streamed(it.blocking_skip(count))),
            },
            Thing::OutputStream(it) if dice.once_in(8) => self.keep([it.subscribe()], here),
            Thing::OutputStream(it) => self.write(it, count, dice),
            Thing::Pollable(it) => {
                let never = monotonic_clock::subscribe_instant(u64::MAX);
                note!((poll(&[&never, it]), it.block(), it.ready(), never.ready()));
            }
            _ => self.pass_on(place, dice),
        }
    }

    fn write(&self, it: &OutputStream, count: u64, dice: &mut Dice) {
        let from = self.find(|it| if let Thing::InputStream(it) = it { Some(it) } else { None });
        let zeroes = if self.is_reckless { count } else { count.min(4) };
        one_of! { dice;
            note!(streamed(it.check_write())),
            note!(settled(streamed(it.write(&dice.bytes())))),
            note!(settled(streamed(it.blocking_write_and_flush(&dice.bytes())))),
            note!(settled(streamed(it.write_zeroes(zeroes)))),
            note!(settled(streamed(it.blocking_write_zeroes_and_flush(zeroes)))),
            note!((streamed(it.flush()), streamed(it.blocking_flush()))),
            note!(settled(from.map(|from| streamed(it.splice(from, count.min(5000)))))),
            note!(settled(from.map(|from| streamed(it.blocking_splice(from, count.min(5000)))))),
        }
    }

    /// Gives a resource to the function that consumes it.
    fn pass_on(&mut self, place: usize, dice: &mut Dice) {
        if place == 1 && !dice.once_in(20) {
            return;
        }
        match self.take(place) {
            Some(Thing::IncomingBody(it)) => self.keep([IncomingBody::finish(it)], None),
            Some(Thing::OutgoingBody(it)) => {
                let trailers = dice.once_in(3).then(|| dice.fields());
                note!(settled(OutgoingBody::finish(it, trailers))).ok();
            }
            Some(Thing::OutgoingRequest(it)) => {
                let options = self.take_last(|it| matches!(it, Thing::RequestOptions(_)));
                let options =
                    if let Some(Thing::RequestOptions(it)) = options { Some(it) } else { None };
                self.keep(note!(settled(outgoing_handler::handle(it, options))), None);
            }
            Some(Thing::OutgoingResponse(it)) => self.respond(Ok(it)),
            Some(Thing::ResponseOutparam(it)) => {
                ResponseOutparam::set(it, Err(dice.error()));
                settled(());
            }
            _ => {}
        }
    }

    fn respond(&mut self, response: Result<OutgoingResponse, ErrorCode>) {
        if let Some(Thing::ResponseOutparam(out)) = self.take(1) {
            ResponseOutparam::set(out, response);
            note!(settled("responded"));
        }
    }

    /// Mostly ends all that is open.
    fn answer(&mut self, dice: &mut Dice) {
        if dice.once_in(10) {
            return;
        }
        let response = OutgoingResponse::new(self.fields(dice));
        let body = response.body().unwrap();
        note!(streamed(body.write().unwrap().write(&dice.bytes()))).ok();
        self.keep([body], None);
        self.respond(Ok(response));
        for place in (0..self.things.len()).rev() {
            if let Some(Thing::OutgoingBody(it)) = self.take(place) {
                note!(settled(OutgoingBody::finish(it, None))).ok();
            }
        }
    }
}
