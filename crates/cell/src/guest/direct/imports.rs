//! How an import is declared, found and called.
//!
//! No import waits. One that cannot finish yet says so, and the module then calls [`Wasi::wait`] and
//! tries again, in a loop that the compiler has added. So all run on the guest's own stack, and may
//! have it allocate.
//!
//! Stored native code depends on each import's name and on whether it may wait. A change of either
//! needs a new version of [artifacts](crate::artifact).

use std::mem::MaybeUninit;
use std::task::Poll;

use torpor_split::rewire;
use wasmtime::error::Context;
use wasmtime::{Caller, Engine, FuncType, Linker, Result, ValRaw, ValType};

use super::abi::{
    Exports, Lift, Lower, Parcel, Place, Reader, SLOTS_MAX, Shape, Slots, Value, Writer,
};
use super::{Wasi, fields, key_value, outbound, p2, p3, sockets, system};
use crate::guest::State;

/// Resources that no import gives a guest, so that any use of one is a trap.
const UNOBTAINABLE: [&str; 7] = [
    "wasi:cli/terminal-input.terminal-input",
    "wasi:cli/terminal-output.terminal-output",
    "wasi:filesystem/types.descriptor",
    "wasi:filesystem/types.directory-entry-stream",
    "wasi:sockets/udp.udp-socket",
    "wasi:sockets/udp.incoming-datagram-stream",
    "wasi:sockets/udp.outgoing-datagram-stream",
];

pub(super) struct Import {
    /// An interface, with as much of its version as matters, and any resource after a dot.
    pub module: &'static str,
    pub name: &'static str,
    pub arguments: Shape,
    pub result: Shape,
    pub may_wait: bool,
    pub run: fn(&mut Call) -> Result<Poll<()>>,
}

fn all() -> impl Iterator<Item = &'static Import> {
    let common =
        [system::IMPORTS, fields::IMPORTS, outbound::IMPORTS, key_value::IMPORTS, sockets::IMPORTS];
    common.into_iter().chain(p2::IMPORTS).chain(p3::IMPORTS).flatten()
}

/// What becomes of a module's import with this name, if it can run directly.
pub(crate) fn find(module: &str, name: &str) -> Option<rewire::Import> {
    if UNOBTAINABLE.contains(&module) {
        return Some(rewire::Import::Trap);
    }
    let Import { module, name, may_wait, .. } =
        *all().find(|it| it.name == name && it.module == module)?;
    Some(rewire::Import::Host(rewire::Host { module, name, may_wait }))
}

pub(in crate::guest) fn linker(engine: &Engine) -> Result<Linker<State>> {
    let mut linker = Linker::new(engine);
    linker.func_wrap_async(rewire::HOST, rewire::WAIT, |mut caller: Caller<State>, ()| {
        Box::new(async move { caller.data_mut().direct.wait().await })
    })?;
    for import in all() {
        let types = |Shape { slots, wide, .. }| {
            (0..slots).map(move |it| if wide >> it & 1 == 1 { ValType::I64 } else { ValType::I32 })
        };
        let results = types(import.result).chain(import.may_wait.then_some(ValType::I32));
        let ty = FuncType::new(engine, types(import.arguments), results);
        let call = move |caller: Caller<State>, values: &mut [_]| import.call(caller, values);
        // SAFETY: it reads and writes the numbers that the type declares, and no references.
        unsafe { linker.func_new_unchecked(import.module, import.name, ty, call) }?;
    }
    Ok(linker)
}

impl Import {
    /// A result of more than one slot goes to an address, which the guest passes last.
    pub const fn signature<A: Value, R: Value>() -> (Shape, Shape) {
        assert!(A::SHAPE.slots < SLOTS_MAX);
        match R::SHAPE.slots {
            0 | 1 => (A::SHAPE, R::SHAPE),
            _ => (<(A, u32)>::SHAPE, <()>::SHAPE),
        }
    }

    fn call(&self, caller: Caller<State>, values: &mut [MaybeUninit<ValRaw>]) -> Result<()> {
        let mut call = Call { caller, slots: Slots::default(), address: 0, result: 0 };
        for (index, value) in values[..self.arguments.slots].iter().enumerate() {
            // SAFETY: Wasmtime has set every argument that the type declares.
            let value = unsafe { value.assume_init_ref() };
            let is_wide = self.arguments.wide >> index & 1 == 1;
            call.slots[index] = if is_wide { value.get_u64() } else { value.get_u32().into() };
            call.address = value.get_u32();
        }
        let progress = (self.run)(&mut call)?;
        if !call.wasi().parcels.is_empty() {
            call.deliver_parcels()?;
        }
        call.wasi().has_waited = false;
        call.caller.data().check_memory(call.caller.engine())?;
        if self.result.slots == 1 {
            values[0].write(ValRaw::u64(call.result));
        }
        if self.may_wait {
            values[self.result.slots].write(ValRaw::u32(progress.is_pending().into()));
        }
        Ok(())
    }
}

pub(super) struct Call<'a> {
    caller: Caller<'a, State>,
    pub slots: Slots,
    /// The last argument.
    address: u32,
    pub result: u64,
}

impl<'a> Call<'a> {
    pub fn wasi(&mut self) -> &mut Wasi {
        &mut self.caller.data_mut().direct
    }

    /// They are missing while the guest allocates for the host, when the ABI lets it call no import.
    fn exports(&mut self) -> Result<Exports> {
        self.wasi().exports.context("the guest called an import while it was allocating")
    }

    #[inline(never)]
    pub fn scope(&mut self) -> Result<(&mut Wasi, &mut [u8])> {
        let (memory, state) = self.exports()?.memory.data_and_store_mut(&mut self.caller);
        Ok((&mut state.direct, memory))
    }

    pub fn arguments<'m, A: Lift<'m>>(&'m mut self) -> Result<(&'m mut Wasi, A)> {
        let slots = &self.slots.clone();
        let (wasi, memory) = self.scope()?;
        let (table, holding) = (&mut wasi.table, &wasi.link.holding);
        let from = &mut Reader { memory, table, holding, slots, list_bytes: 0 };
        A::lift(from, Place::Slot(0)).map(|arguments| (wasi, arguments))
    }

    pub fn finish<R: Lower>(&mut self, result: R) -> Result<Poll<()>> {
        let (address, to) = (self.address, &mut self.writer()?);
        let at = if R::SHAPE.slots > 1 { to.place(address, 1, R::SHAPE)? } else { Place::Slot(0) };
        result.lower(to, at)?;
        self.result = to.slot;
        Ok(Poll::Ready(()))
    }

    /// The module's wait runs it, and its result is then a parcel.
    pub fn start<R: Lower + Send + 'static>(
        &mut self,
        errand: impl Future<Output = R> + Send + 'static,
    ) -> Result<Poll<()>> {
        const { assert!(R::SHAPE.slots > 1) };
        let address = self.address;
        let errand = async move { (address, Box::new(errand.await) as Box<dyn Parcel>) };
        self.wasi().errand = Some(Box::pin(errand));
        Ok(Poll::Pending)
    }

    fn writer(&mut self) -> Result<Writer<'_, 'a>> {
        Ok(Writer { exports: self.exports()?, caller: &mut self.caller, slot: 0 })
    }

    #[cold]
    fn deliver_parcels(&mut self) -> Result<()> {
        let (parcels, to) = (std::mem::take(&mut self.wasi().parcels), &mut self.writer()?);
        parcels.into_iter().try_for_each(|(address, parcel)| parcel.deliver(to, address))
    }
}

/// Declares imports. An error of a body is a trap.
///
/// | Kind | Its body gives | Its first argument |
/// |---|---|---|
/// | `fn` | The result | The [`Wasi`] |
/// | `poll` | A `Poll` of the result. It must change nothing until it is ready. | The same |
/// | `async` | A future of the result | The same |
/// | `task` | The result. The [task](p3::Task) advances after it. | That, and the guest's memory |
/// | `task_poll` | A `Poll` of the result. The task advances before it. | The same |
macro_rules! imports {
    ($($module:expr => {
        $($kind:tt $name:ident($scope:pat_param $(, $argument:ident: $type:ty)*) -> $result:ty $body:block)*
    })*) => {
        &[$($({
            use std::task::Poll;
            use $crate::guest::direct::imports::Import;
            let (arguments, result) = Import::signature::<($($type,)*), $result>();
            Import {
                module: $module,
                name: stringify!($name),
                arguments,
                result,
                may_wait: imports!(@may_wait $kind),
                run: |call| -> wasmtime::Result<Poll<()>> {
                    imports!(@$kind call, $scope, ($($argument,)*): ($($type,)*), $result, $body)
                },
            }
        },)*)*]
    };
    (@may_wait fn) => { false };
    (@may_wait task) => { false };
    (@may_wait $other:tt) => { true };
    (@fn $call:ident, $scope:pat, $names:tt: $types:ty, $result:ty, $body:block) => {{
        let ($scope, $names) = $call.arguments::<$types>()?;
        let result: wasmtime::Result<$result> = $body;
        $call.finish(result?)
    }};
    (@poll $call:ident, $scope:pat, $names:tt: $types:ty, $result:ty, $body:block) => {{
        let ($scope, $names) = $call.arguments::<$types>()?;
        let result: wasmtime::Result<Poll<$result>> = $body;
        let Poll::Ready(result) = result? else { return Ok(Poll::Pending) };
        $call.finish(result)
    }};
    (@async $call:ident, $scope:pat, $names:tt: $types:ty, $result:ty, $body:block) => {{
        if $call.wasi().has_waited {
            return Ok(Poll::Ready(()));
        }
        let ($scope, $names) = $call.arguments::<$types>()?;
        let errand = $body;
        $call.start::<$result>(errand)
    }};
    (@task $call:ident, $scope:pat, $names:tt: $types:ty, $result:ty, $body:block) => {{
        let (_, $names) = $call.arguments::<$types>()?;
        let $scope = $call.scope()?;
        let result: wasmtime::Result<$result> = $body;
        let (result, (wasi, memory)) = (result?, $call.scope()?);
        wasi.advance(memory)?;
        $call.finish(result)
    }};
    (@task_poll $call:ident, $scope:pat, $names:tt: $types:ty, $result:ty, $body:block) => {{
        let (_, $names) = $call.arguments::<$types>()?;
        let (wasi, memory) = $call.scope()?;
        wasi.advance(memory)?;
        let $scope = (wasi, memory);
        let result: wasmtime::Result<Poll<$result>> = $body;
        let Poll::Ready(result) = result? else { return Ok(Poll::Pending) };
        $call.finish(result)
    }};
}
pub(super) use imports;
