//! What a guest's handles stand for.
//!
//! A handle's type is checked as it is passed, and again at each use. An object cannot go while
//! another depends on it, so a pollable's place always holds what it was made from.

use std::marker::PhantomData;

use slab::Slab;
use wasmtime::error::Context;
use wasmtime::{Result, ensure};

use super::abi::{Lift, Lower, Place, Reader, Shape, Value, Writer};
use super::fields::Fields;
use super::outbound::Options;
use super::sockets::Network;
use super::{p2, p3};
use crate::guest::key_value::{Bucket, Cas};
use crate::guest::sockets::{Lookup, Socket};

/// These low bits of a handle are zero here, and never in one of a stream, a future or a set.
pub(super) const TAG_BITS: u32 = 2;
/// A plain call has no more at once.
const USUAL_OBJECTS: usize = 10;

pub(super) trait Kind: Sized {
    fn wrap(self) -> Object;

    fn unwrap(object: Object) -> Option<Self>;

    fn of(object: &mut Object) -> Option<&mut Self>;
}

macro_rules! objects {
    ($($case:ident($type:ty)),* $(,)?) => {
        pub(super) enum Object { $($case($type)),* }

        $(impl Kind for $type {
            fn wrap(self) -> Object {
                Object::$case(self)
            }

            fn unwrap(object: Object) -> Option<Self> {
                if let Object::$case(it) = object { Some(it) } else { None }
            }

            fn of(object: &mut Object) -> Option<&mut Self> {
                if let Object::$case(it) = object { Some(it) } else { None }
            }
        })*
    };
}

objects! {
    Fields(Fields),
    Options(Box<Options>),
    Network(Network),
    Socket(Box<Socket>),
    Lookup(Box<Lookup>),
    Bucket(Bucket),
    Cas(Box<Cas>),
    Input(p2::Input),
    Output(p2::Output),
    IoError(p2::IoError),
    Pollable(p2::Pollable),
    IncomingRequest(Box<p2::IncomingRequest>),
    IncomingResponse(Box<p2::IncomingResponse>),
    IncomingBody(p2::IncomingBody),
    OutgoingRequest(Box<p2::OutgoingRequest>),
    OutgoingResponse(p2::OutgoingResponse),
    OutgoingBody(p2::OutgoingBody),
    Outparam(p2::Outparam),
    FutureResponse(p2::FutureResponse),
    FutureTrailers(p2::FutureTrailers),
    Request(Box<p3::Request>),
    Response(Box<p3::Response>),
}

struct Entry {
    object: Object,
    parent: Option<u32>,
    children: u32,
}

#[derive(Default)]
pub(super) struct Table(Slab<Entry>);

/// A handle that the guest keeps.
pub(super) struct Handle<T>(u32, PhantomData<T>);

/// An object that the guest gives up, or gets a handle for.
pub(super) struct Own<T>(pub T);

impl Table {
    pub fn insert<T: Kind>(&mut self, object: T) -> Handle<T> {
        Handle(self.add(object.wrap(), None), PhantomData)
    }

    pub fn insert_child<T: Kind, P>(&mut self, object: T, parent: Handle<P>) -> Result<Handle<T>> {
        self.entry(parent.0)?.children += 1;
        Ok(Handle(self.add(object.wrap(), Some(parent.0)), PhantomData))
    }

    pub fn get<T: Kind>(&mut self, Handle(handle, _): Handle<T>) -> Result<&mut T> {
        T::of(&mut self.entry(handle)?.object).ok_or_else(|| mistyped(handle))
    }

    fn add(&mut self, object: Object, parent: Option<u32>) -> u32 {
        if self.0.capacity() == 0 {
            self.0.reserve_exact(USUAL_OBJECTS);
        }
        // The memory limit ends a guest long before the numbers do.
        (self.0.insert(Entry { object, parent, children: 0 }) as u32 + 1) << TAG_BITS
    }

    fn entry(&mut self, handle: u32) -> Result<&mut Entry> {
        let entry = self.0.get_mut(place(handle)).filter(|_| handle.trailing_zeros() >= TAG_BITS);
        entry.with_context(|| format!("{handle} is no handle"))
    }

    fn remove(&mut self, handle: u32) -> Result<Object> {
        ensure!(self.entry(handle)?.children == 0, "a resource was given up before its children");
        let Entry { object, parent, .. } = self.0.remove(place(handle));
        if let Some(parent) = parent {
            self.entry(parent)?.children -= 1;
        }
        Ok(object)
    }
}

/// Guests' bindings take 0 for no handle, and it has no place.
fn place(handle: u32) -> usize {
    ((handle >> TAG_BITS) as usize).wrapping_sub(1)
}

#[cold]
fn mistyped(handle: u32) -> wasmtime::Error {
    wasmtime::format_err!("{handle} is a handle of another type")
}

impl<T> Handle<T> {
    pub fn number(self) -> u32 {
        self.0
    }
}

impl<T> Clone for Handle<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Handle<T> {}

impl<T> Value for Handle<T> {
    const SHAPE: Shape = u32::SHAPE;
}

impl<T: Kind> Lift<'_> for Handle<T> {
    fn lift(from: &mut Reader, at: Place) -> Result<Self> {
        let handle = Handle(u32::lift(from, at)?, PhantomData);
        from.table.get(handle).map(|_| handle)
    }
}

impl<T> Lower for Handle<T> {
    fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
        self.0.lower(to, at)
    }
}

impl<T> Value for Own<T> {
    const SHAPE: Shape = u32::SHAPE;
}

impl<T: Kind> Lift<'_> for Own<T> {
    fn lift(from: &mut Reader, at: Place) -> Result<Self> {
        let handle = u32::lift(from, at)?;
        T::unwrap(from.table.remove(handle)?).map(Own).ok_or_else(|| mistyped(handle))
    }
}

impl<T: Kind> Lower for Own<T> {
    fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
        to.caller.data_mut().direct.table.insert(self.0).lower(to, at)
    }
}
