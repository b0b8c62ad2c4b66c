//! `wasi:io/poll`, and the timers that are made for it.

use std::task::Poll::{Pending, Ready};
use std::task::Waker;

use torpor_model::Instant;
use wasmtime::{Result, ensure};

use super::{FutureResponse, FutureTrailers, Input, Output};
use crate::guest::direct::Wasi;
use crate::guest::direct::imports::{Import, imports};
use crate::guest::direct::table::{Handle, Own};
use crate::guest::sockets::{Lookup, Socket};

#[derive(Clone, Copy)]
pub(in crate::guest::direct) enum Pollable {
    Input(Handle<Input>),
    Trailers(Handle<FutureTrailers>),
    Output(Handle<Output>),
    Response(Handle<FutureResponse>),
    Socket(Handle<Box<Socket>>),
    Lookup(Handle<Box<Lookup>>),
    Timer(Instant),
}

type This = Handle<Pollable>;

impl Wasi {
    fn is_ready(&mut self, pollable: This) -> Result<bool> {
        Ok(match *self.table.get(pollable)? {
            Pollable::Input(stream) => self.table.get(stream)?.0.read(0).is_ready(),
            Pollable::Trailers(trailers) => self.table.get(trailers)?.is_ready(),
            Pollable::Output(stream) => self.room(stream)? != Some(0),
            Pollable::Response(response) => self.table.get(response)?.is_ready(),
            Pollable::Socket(socket) => self.table.get(socket)?.poll(Waker::noop()).is_ready(),
            Pollable::Lookup(lookup) => self.table.get(lookup)?.poll(Waker::noop()).is_ready(),
            Pollable::Timer(at) => at <= self.link.now(),
        })
    }

    /// For a guest that waits unless one is ready. `found` gets the place of each that is.
    fn ends_wait(&mut self, pollables: &[This], mut found: impl FnMut(u32)) -> Result<bool> {
        let (mut has_timer, mut has_other) = (false, false);
        for (place, &pollable) in (0..).zip(pollables) {
            let is_ready = self.is_ready(pollable)?;
            match *self.table.get(pollable)? {
                Pollable::Timer(at) if !is_ready => self.set_alarm(at),
                Pollable::Timer(_) => has_timer = true,
                _ => has_other |= is_ready,
            }
            if is_ready {
                found(place);
            }
        }
        Ok(has_other || (has_timer && !self.gives_way()))
    }
}

pub(super) const IMPORTS: &[Import] = imports! {
    "wasi:io/poll@0.2" => {
        poll poll(wasi, pollables: Vec<This>) -> Vec<u32> {
            ensure!(!pollables.is_empty(), "the guest polled an empty list");
            let mut ready = Vec::new();
            let has_ended = wasi.ends_wait(&pollables, |place| ready.push(place))?;
            Ok(if has_ended { Ready(ready) } else { Pending })
        }
    }
    "wasi:io/poll@0.2.pollable" => {
        fn ready(wasi, this: This) -> bool { wasi.is_ready(this) }
        poll block(wasi, this: This) -> () {
            Ok(if wasi.ends_wait(&[this], drop)? { Ready(()) } else { Pending })
        }
        fn drop(_, _this: Own<Pollable>) -> () { Ok(()) }
    }
    "wasi:clocks/monotonic-clock@0.2" => {
        fn subscribe_instant(wasi, mark_ns: u64) -> Own<Pollable> {
            Ok(Own(Pollable::Timer(wasi.clocks.at(mark_ns))))
        }
        fn subscribe_duration(wasi, duration_ns: u64) -> Own<Pollable> {
            Ok(Own(Pollable::Timer(wasi.clocks.after(duration_ns))))
        }
    }
};
