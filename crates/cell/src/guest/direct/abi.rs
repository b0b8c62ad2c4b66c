//! The component model's canonical ABI, for the kinds of values that WASI passes.
//!
//! Every access goes through a checked slice of the guest's memory, and whatever the ABI forbids is a
//! trap. Arguments borrow their bytes from that memory, so a function copies only what it keeps.

use bytes::Bytes;
use torpor_model::call::SmolStr;
use wasmtime::error::Context;
use wasmtime::{Caller, Func, Memory, Result, ValRaw, ensure};

use super::table::Table;
use crate::guest::State;
use crate::guest::memory::{COPY_BYTES_MIN, Holding};

/// Beyond this many, the ABI would pass arguments in memory. No import of ours has as many.
pub(super) const SLOTS_MAX: usize = 16;
pub(super) type Slots = [u64; SLOTS_MAX];

/// What an item of a list counts as, since a function works on each in a step that nothing interrupts.
const ITEM_BYTES_MIN: usize = 32;

const OUT_OF_BOUNDS: &str = "a pointer is misaligned, or out of the memory's bounds";

/// The room that a type takes in memory, and among a core function's arguments.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub bytes: usize,
    pub align: usize,
    pub slots: usize,
    /// A bit for each slot that has 64 bits.
    pub wide: u32,
}

impl Shape {
    const NOTHING: Shape = Shape { bytes: 0, align: 1, slots: 0, wide: 0 };

    const fn number(bytes: usize) -> Shape {
        Shape { bytes, align: bytes, slots: 1, wide: (bytes == 8) as u32 }
    }

    pub const fn record(fields: &[Shape]) -> Shape {
        let [rest @ .., last] = fields else { return Shape::NOTHING };
        let (mut end, mut index) = (0_usize, 0);
        while index < fields.len() {
            end = end.next_multiple_of(fields[index].align) + fields[index].bytes;
            index += 1;
        }
        let rest = Shape::record(rest);
        let (align, slots) = (larger(rest.align, last.align), rest.slots + last.slots);
        let wide = rest.wide | last.wide << rest.slots;
        Shape { bytes: end.next_multiple_of(align), align, slots, wide }
    }

    /// The payload of a variant, in which the cases lie over each other.
    pub const fn overlay(cases: &[Shape]) -> Shape {
        let [rest @ .., last] = cases else { return Shape::NOTHING };
        let rest = Shape::overlay(rest);
        Shape {
            bytes: larger(rest.bytes, last.bytes),
            align: larger(rest.align, last.align),
            slots: larger(rest.slots, last.slots),
            wide: rest.wide | last.wide,
        }
    }
}

const fn larger(one: usize, other: usize) -> usize {
    if one > other { one } else { other }
}

#[derive(Clone, Copy)]
pub(super) enum Place {
    Slot(usize),
    Address(usize),
}

impl Place {
    /// Where the next field lies. `self` moves past it.
    pub fn field(&mut self, shape: Shape) -> Place {
        match self {
            Place::Slot(slot) => Place::Slot(std::mem::replace(slot, *slot + shape.slots)),
            Place::Address(address) => {
                let start = address.next_multiple_of(shape.align);
                *address = start + shape.bytes;
                Place::Address(start)
            }
        }
    }
}

pub(super) type Span = std::ops::Range<usize>;

/// Where `count` values lie in a memory of `memory_bytes`.
pub(super) fn span(memory_bytes: usize, start: u32, count: usize, shape: Shape) -> Result<Span> {
    let (start, end) = (start as usize, start as usize + count * shape.bytes);
    ensure!(start.is_multiple_of(shape.align) && end <= memory_bytes, OUT_OF_BOUNDS);
    Ok(start..end)
}

pub(super) struct Reader<'a, 'm> {
    pub memory: &'m [u8],
    pub table: &'a mut Table,
    pub holding: &'a Holding,
    pub slots: &'a Slots,
    /// Of the lists so far, each of which its function may copy.
    pub list_bytes: usize,
}

impl Reader<'_, '_> {
    fn list(&mut self, at: Place, item: Shape, host_bytes: usize) -> Result<Span> {
        let (start, count) = <(u32, u32)>::lift(self, at)?;
        let span = span(self.memory.len(), start, count as usize, item)?;
        self.list_bytes += count as usize * host_bytes;
        ensure!(
            self.list_bytes <= COPY_BYTES_MIN || self.list_bytes <= self.holding.copy_bytes_max(),
            "the guest passed too much data in one call of the host"
        );
        Ok(span)
    }
}

/// What the host needs of a running instance, to pass it values.
#[derive(Clone, Copy)]
pub(super) struct Exports {
    pub memory: Memory,
    /// It takes four `i32` and returns one.
    pub allocate: Func,
}

pub(super) struct Writer<'a, 'b> {
    pub caller: &'a mut Caller<'b, State>,
    pub exports: Exports,
    /// A result has one slot at most. Anything larger goes to an address.
    pub slot: u64,
}

impl Writer<'_, '_> {
    /// Where `count` values lie, from an address that the guest has chosen.
    pub fn place(&self, address: u32, count: usize, shape: Shape) -> Result<Place> {
        let span = span(self.exports.memory.data_size(&*self.caller), address, count, shape)?;
        Ok(Place::Address(span.start))
    }

    /// Has the guest allocate a list, which goes to `at`, and gives the place of its first item.
    pub fn list(&mut self, at: Place, count: usize, item: Shape) -> Result<Place> {
        let mut values = [0, 0, item.align, count * item.bytes].map(|it| ValRaw::u32(it as u32));
        self.caller.data_mut().direct.exports = None;
        // SAFETY: `Linked::new` has checked the function's type, and it is of this store.
        unsafe { self.exports.allocate.call_unchecked(&mut *self.caller, &mut values[..]) }?;
        self.caller.data_mut().direct.exports = Some(self.exports);
        let (start, first) = (values[0].get_u32(), self.place(values[0].get_u32(), count, item)?);
        (start, count as u32).lower(self, at).map(|()| first)
    }

    #[inline(never)]
    fn write(&mut self, address: usize, bytes: &[u8]) -> Result<()> {
        let memory = self.exports.memory.data_mut(&mut *self.caller);
        let place = memory.get_mut(address..address + bytes.len());
        place.context(OUT_OF_BOUNDS)?.copy_from_slice(bytes);
        Ok(())
    }
}

pub(super) trait Value {
    const SHAPE: Shape;
}

/// A value that comes from the guest, whose memory lives for `'m`.
pub(super) trait Lift<'m>: Value + Sized {
    fn lift(from: &mut Reader<'_, 'm>, at: Place) -> Result<Self>;
}

/// A value that goes to the guest.
pub(super) trait Lower: Value {
    fn lower(self, to: &mut Writer, at: Place) -> Result<()>;
}

macro_rules! number {
    ($($type:ty),*) => {$(
        impl Value for $type {
            const SHAPE: Shape = Shape::number(size_of::<$type>());
        }

        impl Lift<'_> for $type {
            fn lift(from: &mut Reader, at: Place) -> Result<Self> {
                Ok(match at {
                    Place::Slot(slot) => from.slots[slot] as $type,
                    Place::Address(address) => {
                        let bytes = from.memory.get(address..).and_then(<[u8]>::first_chunk);
                        <$type>::from_le_bytes(*bytes.context(OUT_OF_BOUNDS)?)
                    }
                })
            }
        }

        impl Lower for $type {
            fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
                match at {
                    Place::Slot(_) => to.slot = self as u64,
                    Place::Address(address) => to.write(address, &self.to_le_bytes())?,
                }
                Ok(())
            }
        }
    )*};
}

number!(u8, u16, u32, u64, i64);

macro_rules! tuple {
    ($($type:ident $index:tt),*) => {
        impl<$($type: Value),*> Value for ($($type,)*) {
            const SHAPE: Shape = Shape::record(&[$($type::SHAPE),*]);
        }

        #[allow(unused, reason = "the empty tuple has nothing to pass")]
        impl<'m, $($type: Lift<'m>),*> Lift<'m> for ($($type,)*) {
            fn lift(from: &mut Reader<'_, 'm>, mut at: Place) -> Result<Self> {
                Ok(($($type::lift(from, at.field($type::SHAPE))?,)*))
            }
        }

        #[allow(unused, reason = "the empty tuple has nothing to pass")]
        impl<$($type: Lower),*> Lower for ($($type,)*) {
            fn lower(self, to: &mut Writer, mut at: Place) -> Result<()> {
                $(self.$index.lower(to, at.field($type::SHAPE))?;)*
                Ok(())
            }
        }
    };
}

tuple!();
tuple!(A 0);
tuple!(A 0, B 1);
tuple!(A 0, B 1, C 2);
tuple!(A 0, B 1, C 2, D 3);
tuple!(A 0, B 1, C 2, D 3, E 4, F 5, G 6, H 7);

pub(super) const LIST: Shape = <(u32, u32)>::SHAPE;

impl<T> Value for Vec<T> {
    const SHAPE: Shape = LIST;
}

impl<'m, T: Lift<'m>> Lift<'m> for Vec<T> {
    fn lift(from: &mut Reader<'_, 'm>, at: Place) -> Result<Self> {
        let places =
            from.list(at, T::SHAPE, size_of::<T>().max(ITEM_BYTES_MIN))?.step_by(T::SHAPE.bytes);
        places.map(|at| T::lift(from, Place::Address(at))).collect()
    }
}

impl<T: Lower> Lower for Vec<T> {
    fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
        let mut at = to.list(at, self.len(), T::SHAPE)?;
        self.into_iter().try_for_each(|item| item.lower(to, at.field(T::SHAPE)))
    }
}

impl Value for &[u8] {
    const SHAPE: Shape = LIST;
}

impl<'m> Lift<'m> for &'m [u8] {
    fn lift(from: &mut Reader<'_, 'm>, at: Place) -> Result<Self> {
        Ok(&from.memory[from.list(at, u8::SHAPE, 1)?])
    }
}

impl Lower for &[u8] {
    #[inline(never)]
    fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
        let Place::Address(start) = to.list(at, self.len(), u8::SHAPE)? else { unreachable!() };
        to.write(start, self)
    }
}

impl<'m> Lift<'m> for &'m str {
    fn lift(from: &mut Reader<'_, 'm>, at: Place) -> Result<Self> {
        Ok(str::from_utf8(Lift::lift(from, at)?)?)
    }
}

impl Lift<'_> for String {
    fn lift(from: &mut Reader, at: Place) -> Result<Self> {
        <&str>::lift(from, at).map(String::from)
    }
}

macro_rules! bytes {
    ($($type:ty),*) => {$(
        impl Value for $type {
            const SHAPE: Shape = LIST;
        }

        impl Lower for $type {
            fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
                AsRef::<[u8]>::as_ref(&self).lower(to, at)
            }
        }
    )*};
}

bytes!(&str, String, SmolStr, Bytes);

impl Value for bool {
    const SHAPE: Shape = u8::SHAPE;
}

impl Lower for bool {
    fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
        u8::from(self).lower(to, at)
    }
}

/// A result that is ready after its function has returned, and goes to an address.
pub(super) trait Parcel: Send {
    fn deliver(self: Box<Self>, to: &mut Writer, address: u32) -> Result<()>;
}

impl<T: Lower + Send> Parcel for T {
    fn deliver(self: Box<Self>, to: &mut Writer, address: u32) -> Result<()> {
        let at = to.place(address, 1, T::SHAPE)?;
        (*self).lower(to, at)
    }
}

/// A variant whose cases stand in the order of their definitions. It goes `to` the guest, or `both` ways.
macro_rules! variant {
    ($way:ident $type:ident $(<$($generic:ident),*>)?: $($case:ident $(($value:ident: $payload:ty))?),*) => {
        const _: () = {
            use $crate::guest::direct::abi::*;

            #[allow(clippy::enum_variant_names)]
            enum Case { $($case),* }

            const fn payload$(<$($generic: Value),*>)?() -> Shape {
                Shape::overlay(&[$($(<$payload>::SHAPE,)?)*])
            }

            impl$(<$($generic: Value),*>)? Value for $type$(<$($generic),*>)? {
                const SHAPE: Shape = Shape::record(&[u8::SHAPE, payload$(::<$($generic),*>)?()]);
            }

            impl$(<$($generic: Lower),*>)? Lower for $type$(<$($generic),*>)? {
                fn lower(self, to: &mut Writer, mut at: Place) -> wasmtime::Result<()> {
                    let case = at.field(u8::SHAPE);
                    let _at = at.field(const { payload$(::<$($generic),*>)?() });
                    let number = match self {
                        $($type::$case$(($value))? => {
                            $($value.lower(to, _at)?;)?
                            Case::$case
                        })*
                    };
                    (number as u8).lower(to, case)
                }
            }

            variant!(@$way $type $(<$($generic),*>)?: $($case $(($payload))?),*);
        };
    };
    (@to $($rest:tt)*) => {};
    (@both $type:ident $(<$($generic:ident),*>)?: $($case:ident $(($payload:ty))?),*) => {
        impl<'m, $($($generic: Lift<'m>),*)?> Lift<'m> for $type$(<$($generic),*>)? {
            fn lift(from: &mut Reader<'_, 'm>, mut at: Place) -> wasmtime::Result<Self> {
                let case = match at.field(u8::SHAPE) {
                    slot @ Place::Slot(_) => u32::lift(from, slot)?,
                    address => u8::lift(from, address)?.into(),
                };
                let _at = at.field(const { payload$(::<$($generic),*>)?() });
                $(if case == Case::$case as u32 {
                    return Ok($type::$case$((<$payload>::lift(from, _at)?))?);
                })*
                wasmtime::bail!("{case} is no case of {}", stringify!($type))
            }
        }
    };
}
pub(super) use variant;

use std::result::Result as Either;

variant!(both Option<T>: None, Some(it: T));
variant!(both Either<T, E>: Ok(it: T), Err(it: E));
