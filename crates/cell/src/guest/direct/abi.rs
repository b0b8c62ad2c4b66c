//! The component model's canonical ABI, for the kinds of values that WASI passes.
//!
//! Every access goes through a checked slice of the guest's memory, and whatever the ABI forbids is a
//! trap. A handle is its resource's place in the call's own table, and its type is checked as it is
//! lifted. Wasmtime's WASI relies on that: it would panic over a pollable of the wrong kind of resource.

use wasmtime::component::{Resource, ResourceTable};
use wasmtime::error::Context;
use wasmtime::{Caller, Result, ensure};

use super::Exports;
use crate::guest::State;
use crate::guest::memory::COPY_BYTES_MIN;

/// Beyond this many, the ABI would pass arguments in memory. No import of ours has as many.
pub(super) const SLOTS_MAX: usize = 16;
pub(super) type Slots = [u64; SLOTS_MAX];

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

/// Where `count` values lie in a memory of `memory_bytes`.
pub(super) fn span(
    memory_bytes: usize,
    start: u32,
    count: usize,
    shape: Shape,
) -> Result<std::ops::Range<usize>> {
    let (start, end) = (start as usize, start as usize + count * shape.bytes);
    ensure!(start.is_multiple_of(shape.align) && end <= memory_bytes, OUT_OF_BOUNDS);
    Ok(start..end)
}

pub(super) struct Reader<'a> {
    pub memory: &'a [u8],
    pub table: &'a ResourceTable,
    pub slots: &'a Slots,
    /// What this call of the host may still copy out of the guest.
    pub bytes_left: usize,
    /// Whether the function takes over its handles, or borrows them. None of ours does both.
    pub consumes: bool,
}

/// Lifts a value that lies in memory, and takes over its handles.
pub(super) fn take<T: Value>(memory: &[u8], table: &ResourceTable, address: usize) -> Result<T> {
    let (slots, bytes_left) = (&Slots::default(), COPY_BYTES_MIN);
    T::lift(
        &mut Reader { memory, table, slots, bytes_left, consumes: true },
        Place::Address(address),
    )
}

pub(super) struct Writer<'a, 'b> {
    pub caller: &'a mut Caller<'b, State>,
    pub exports: Exports,
    /// A result has one slot at most. Anything larger goes to an address.
    pub slot: u64,
}

impl Writer<'_, '_> {
    fn write(&mut self, address: usize, bytes: &[u8]) -> Result<()> {
        let memory = self.exports.memory.data_mut(&mut *self.caller);
        let place = memory.get_mut(address..address + bytes.len());
        place.context(OUT_OF_BOUNDS)?.copy_from_slice(bytes);
        Ok(())
    }
}

pub(super) trait Value: Sized + Send + 'static {
    const SHAPE: Shape;

    fn lift(from: &mut Reader, at: Place) -> Result<Self>;

    fn lower(self, to: &mut Writer, at: Place) -> Result<()>;

    fn lift_all(from: &mut Reader, span: std::ops::Range<usize>) -> Result<Vec<Self>> {
        span.step_by(Self::SHAPE.bytes).map(|at| Self::lift(from, Place::Address(at))).collect()
    }

    fn lower_all(items: Vec<Self>, to: &mut Writer, start: usize) -> Result<()> {
        let mut at = Place::Address(start);
        items.into_iter().try_for_each(|item| item.lower(to, at.field(Self::SHAPE)))
    }
}

macro_rules! number {
    ($type:ty $(, $more:item)*) => {
        impl Value for $type {
            const SHAPE: Shape = Shape::number(size_of::<$type>());

            fn lift(from: &mut Reader, at: Place) -> Result<Self> {
                Ok(match at {
                    Place::Slot(slot) => from.slots[slot] as $type,
                    Place::Address(address) => {
                        let bytes = from.memory.get(address..).and_then(<[u8]>::first_chunk);
                        <$type>::from_le_bytes(*bytes.context(OUT_OF_BOUNDS)?)
                    }
                })
            }

            fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
                match at {
                    Place::Slot(_) => to.slot = self.into(),
                    Place::Address(address) => to.write(address, &self.to_le_bytes())?,
                }
                Ok(())
            }

            $($more)*
        }
    };
}

number!(u16);
number!(u32);
number!(u64);
number!(
    u8,
    fn lift_all(from: &mut Reader, span: std::ops::Range<usize>) -> Result<Vec<u8>> {
        Ok(from.memory[span].to_vec())
    },
    fn lower_all(bytes: Vec<u8>, to: &mut Writer, start: usize) -> Result<()> {
        to.write(start, &bytes)
    }
);

macro_rules! tuple {
    ($($type:ident $index:tt),*) => {
        #[allow(unused, clippy::unused_unit, reason = "the empty tuple has nothing to pass")]
        impl<$($type: Value),*> Value for ($($type,)*) {
            const SHAPE: Shape = Shape::record(&[$($type::SHAPE),*]);

            fn lift(from: &mut Reader, mut at: Place) -> Result<Self> {
                Ok(($($type::lift(from, at.field($type::SHAPE))?,)*))
            }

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

impl<T: Value> Value for Vec<T> {
    const SHAPE: Shape = <(u32, u32)>::SHAPE;

    fn lift(from: &mut Reader, at: Place) -> Result<Self> {
        let (start, count) = <(u32, u32)>::lift(from, at)?;
        let span = span(from.memory.len(), start, count as usize, T::SHAPE)?;
        let left = from.bytes_left.checked_sub(count as usize * size_of::<T>());
        from.bytes_left = left.context("the guest passed too much data in one call of the host")?;
        T::lift_all(from, span)
    }

    fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
        let (start, count) = (to.exports.allocate(to.caller, self.len(), T::SHAPE)?, self.len());
        T::lower_all(self, to, start as usize)?;
        (start, count as u32).lower(to, at)
    }
}

/// A type that passes as another.
macro_rules! passes_as {
    ($type:ty, $plain:ty, $lift:expr, $lower:expr) => {
        impl Value for $type {
            const SHAPE: Shape = <$plain>::SHAPE;

            fn lift(from: &mut Reader, at: Place) -> Result<Self> {
                <$plain>::lift(from, at).and_then($lift)
            }

            fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
                <$plain>::lower(($lower)(self), to, at)
            }
        }
    };
}
pub(super) use passes_as;

passes_as!(bool, u8, |it| Ok(it != 0), u8::from);
passes_as!(String, Vec<u8>, |it| Ok(String::from_utf8(it)?), String::into_bytes);

impl<T: Send + 'static> Value for Resource<T> {
    const SHAPE: Shape = u32::SHAPE;

    fn lift(from: &mut Reader, at: Place) -> Result<Self> {
        let place = u32::lift(from, at)?.checked_sub(1).context("0 is no handle")?;
        let resource =
            if from.consumes { Resource::new_own(place) } else { Resource::new_borrow(place) };
        from.table.get(&resource)?;
        Ok(resource)
    }

    fn lower(self, to: &mut Writer, at: Place) -> Result<()> {
        handle(self).lower(to, at)
    }
}

/// Guests' bindings take 0 for no handle.
pub(in crate::guest) fn handle<T>(resource: Resource<T>) -> u32 {
    resource.rep() + 1
}
