//! Turns functions on WASI's own types into imports for a core module.

use std::collections::BTreeSet;
use std::pin::Pin;

use wasmtime::{
    Caller, Engine, FuncType, InstancePre, IntoFunc, Linker, Module, Result, Val, ValRaw, ValType,
};

use super::abi::{self, Place, Reader, SLOTS_MAX, Shape, Slots, Value, Writer};
use super::{Exports, imports, p3};
use crate::guest::State;

pub(super) type Waiting<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

/// What a host function returns: a value for the guest, or a trap.
pub(super) trait Outcome: Send + 'static {
    type Value: Value;

    fn settle(self, state: &mut State) -> Result<Self::Value>;
}

#[derive(Clone)]
pub(in crate::guest) struct Provider {
    linker: Linker<State>,
    names: BTreeSet<(&'static str, &'static str)>,
}

impl Provider {
    pub fn new(engine: &Engine) -> Result<Provider> {
        let mut provider = Provider { linker: Linker::new(engine), names: BTreeSet::new() };
        imports::provide_p2(&mut provider)?;
        if engine.get_concurrency_support() {
            p3::provide_p3(&mut provider)?;
        }
        Ok(provider)
    }

    pub fn has(&self, module: &str, name: &str) -> bool {
        self.names.iter().any(|it| *it == (module, name))
    }

    pub fn link(&self, module: &Module) -> Result<InstancePre<State>> {
        self.linker.instantiate_pre(module)
    }

    /// For a module that has its own names for these imports.
    pub(super) fn link_as(
        &self,
        module: &Module,
        ours: &[(String, String)],
    ) -> Result<InstancePre<State>> {
        let mut linker = self.linker.clone();
        for (import, (from, name)) in module.imports().zip(ours) {
            linker.alias(from, name, import.module(), import.name())?;
        }
        linker.instantiate_pre(module)
    }

    /// For a function on plain numbers, which a guest may call at any time.
    pub(super) fn plain<A, R>(
        &mut self,
        (module, name): (&'static str, &'static str),
        function: impl IntoFunc<State, A, R>,
    ) -> Result<()> {
        self.names.insert((module, name));
        self.linker.func_wrap(module, name, function).map(drop)
    }

    pub(super) fn prompt<A: Value, O: Outcome>(
        &mut self,
        name: (&'static str, &'static str),
        function: impl Fn(&mut State, A) -> O + Send + Sync + 'static,
    ) -> Result<()> {
        self.define(name, move |caller, arguments| Ok(function(caller.data_mut(), arguments)))
    }

    pub(super) fn with_memory<A: Value, O: Outcome>(
        &mut self,
        name: (&'static str, &'static str),
        function: impl Fn(&mut [u8], &mut State, A) -> O + Send + Sync + 'static,
    ) -> Result<()> {
        self.define(name, move |caller, arguments| {
            let (memory, state) = Exports::of(caller)?.memory.data_and_store_mut(caller);
            Ok(function(memory, state, arguments))
        })
    }

    fn define<A: Value, O: Outcome>(
        &mut self,
        (module, name): (&'static str, &'static str),
        function: impl Fn(&mut Caller<State>, A) -> Result<O> + Send + Sync + 'static,
    ) -> Result<()> {
        let (ty, consumes) = (self.declare::<A, O>(module, name), imports::consumes(module, name));
        let call = move |mut caller: Caller<State>,
                         values: &mut [std::mem::MaybeUninit<ValRaw>]| {
            let (arguments, result) = const { signature::<A, O>() };
            let mut slots = Slots::default();
            for index in 0..arguments.slots {
                // SAFETY: Wasmtime has set every argument that the type declares.
                let value = unsafe { values[index].assume_init_ref() };
                let is_wide = arguments.wide >> index & 1 == 1;
                slots[index] = if is_wide { value.get_u64() } else { value.get_u32().into() };
            }
            let arguments = lift(&caller, &slots, consumes)?;
            let outcome = function(&mut caller, arguments)?;
            let slot = lower::<A, O>(&mut caller, &slots, outcome)?;
            if result.slots == 1 {
                values[0].write(ValRaw::u64(slot));
            }
            Ok(())
        };
        // SAFETY: it reads and writes the numbers that the type declares, and no references.
        unsafe { self.linker.func_new_unchecked(module, name, ty, call) }.map(drop)
    }

    /// The result must hold no list but those from [`Exports::give`].
    pub(super) fn waiting<A: Value, O: Outcome>(
        &mut self,
        (module, name): (&'static str, &'static str),
        function: for<'a> fn(&'a mut Caller<'_, State>, A) -> Waiting<'a, O>,
    ) -> Result<()> {
        let (ty, consumes) = (self.declare::<A, O>(module, name), imports::consumes(module, name));
        self.linker.func_new_async(module, name, ty, move |mut caller, values, results| {
            Box::new(async move {
                let mut slots = Slots::default();
                for (slot, value) in slots.iter_mut().zip(values) {
                    *slot = value
                        .i64()
                        .map_or_else(|| (value.unwrap_i32() as u32).into(), |it| it as u64);
                }
                let arguments = lift(&caller, &slots, consumes)?;
                let outcome = function(&mut caller, arguments).await;
                let slot = lower::<A, O>(&mut caller, &slots, outcome)?;
                let is_wide = O::Value::SHAPE.wide == 1;
                results.fill(if is_wide { Val::I64(slot as i64) } else { Val::I32(slot as i32) });
                Ok(())
            })
        })?;
        Ok(())
    }

    fn declare<A: Value, O: Outcome>(
        &mut self,
        module: &'static str,
        name: &'static str,
    ) -> FuncType {
        let types = |Shape { slots, wide, .. }| {
            (0..slots).map(move |it| if wide >> it & 1 == 1 { ValType::I64 } else { ValType::I32 })
        };
        let (arguments, result) = signature::<A, O>();
        self.names.insert((module, name));
        FuncType::new(self.linker.engine(), types(arguments), types(result))
    }
}

/// A result of more than one slot goes to an address, which the guest passes last.
const fn signature<A: Value, O: Outcome>() -> (Shape, Shape) {
    assert!(A::SHAPE.slots < SLOTS_MAX);
    match O::Value::SHAPE.slots {
        0 | 1 => (A::SHAPE, O::Value::SHAPE),
        _ => (<(A, u32)>::SHAPE, <()>::SHAPE),
    }
}

fn lift<A: Value>(caller: &Caller<State>, slots: &Slots, consumes: bool) -> Result<A> {
    let (memory, table) = (Exports::of(caller)?.memory.data(caller), &caller.data().table);
    let bytes_left = caller.data().limiter.0.copy_bytes_max();
    A::lift(&mut Reader { memory, table, slots, bytes_left, consumes }, Place::Slot(0))
}

/// Returns the result's one slot, if it has one.
fn lower<A: Value, O: Outcome>(
    caller: &mut Caller<State>,
    slots: &Slots,
    outcome: O,
) -> Result<u64> {
    let (value, exports) = (outcome.settle(caller.data_mut())?, Exports::of(caller)?);
    let place = match O::Value::SHAPE.slots {
        0 | 1 => Place::Slot(0),
        _ => {
            let (bytes, address) = (exports.memory.data(&*caller).len(), slots[A::SHAPE.slots]);
            Place::Address(abi::span(bytes, address as u32, 1, O::Value::SHAPE)?.start)
        }
    };
    let mut writer = Writer { caller, exports, slot: 0 };
    value.lower(&mut writer, place)?;
    Ok(writer.slot)
}
