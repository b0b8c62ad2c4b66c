//! Which of a host's engines runs a component.
//!
//! Wasmtime settles for a whole engine how a memory gets its data, and whether calls can be
//! concurrent. Much data needs mapped images and 0.3 needs concurrency, but each of the two makes
//! every other guest slower. The compiler chooses, and the native code says what it chose.

use wasmtime::{Config, Engine};
use wasmtime_environ::wasmparser::{ComponentTypeRef, Parser, Payload, Validator, WasmFeatures};

use super::native_config;

/// Copying and clearing this much takes about as long as a call on a mapped image.
const COPIED_BYTES_MAX: usize = 512 << 10;
/// Each is copied by code of its own.
const COPIED_SEGMENTS_MAX: u32 = 256;
/// Wasmtime's own bounds: for a guest's code, and for that together with the host's functions.
pub(super) const STACK_BYTES: usize = 512 << 10;
pub(super) const FIBER_BYTES: usize = 2 << 20;
/// What [`Profile::Deep`] adds to both.
const DEEP_BYTES: usize = 2560 << 10;
/// An engine asks for that by an export with this name.
const DEEP_STACK: &[u8] = b"torpor-deep-stack";
/// The last byte of padding in an ELF header's identification, which is otherwise zero.
const STAMP_OFFSET: usize = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Profile {
    /// Images are mapped copy-on-write into Wasmtime's pool. It can run any component.
    Mapped,
    /// Data is copied into memories that keep their pages.
    Copied,
    /// As `Copied`, and without the bookkeeping for concurrent calls.
    Plain,
    /// As `Plain`, and with no epoch checks. It is for the modules of shared engines, which signals
    /// [preempt](crate::guest::preemption).
    Unchecked,
    /// As `Unchecked`, with a deep stack, which each of its calls takes from the host's budget.
    Deep,
}

impl Profile {
    /// In the order of their stamps.
    pub const ALL: [Profile; 5] =
        [Profile::Mapped, Profile::Copied, Profile::Plain, Profile::Unchecked, Profile::Deep];

    /// The fastest that can run it. For bytes that are no valid component, any.
    pub fn for_component(bytes: &[u8]) -> Profile {
        let mut synchronous = Some(Validator::new_with_features(WasmFeatures::all() - ASYNC));
        let (mut data_bytes, mut segments) = (0, 0);
        for payload in Parser::new(0).parse_all(bytes).map_while(Result::ok) {
            synchronous.take_if(|validator| validator.payload(&payload).is_err());
            match payload {
                Payload::DataSection(data) => {
                    data_bytes += data.range().len();
                    segments = data.count().saturating_add(segments);
                }
                Payload::ComponentImportSection(imports) => {
                    for import in imports.into_iter().map_while(Result::ok) {
                        if matches!(import.ty, ComponentTypeRef::Module(_)) {
                            return Profile::Mapped;
                        }
                        synchronous.take_if(|_| import.name.name.contains("@0.3"));
                    }
                }
                _ => {}
            }
            if data_bytes > COPIED_BYTES_MAX || segments > COPIED_SEGMENTS_MAX {
                return Profile::Mapped;
            }
        }
        if synchronous.is_some() { Profile::Plain } else { Profile::Copied }
    }

    /// An engine's memory is never in the pool, because the host gives it its contents.
    pub fn for_engine(skeleton: &[u8]) -> Profile {
        match Profile::for_component(skeleton) {
            Profile::Mapped => Profile::Copied,
            other => other,
        }
    }

    /// For the module of an engine, which runs directly.
    pub fn for_module_of_engine(skeleton: &[u8]) -> Profile {
        memchr::memmem::find(skeleton, DEEP_STACK).map_or(Profile::Unchecked, |_| Profile::Deep)
    }

    pub fn checks_epochs(self) -> bool {
        !matches!(self, Profile::Unchecked | Profile::Deep)
    }

    /// What the stack of this engine's guests has beyond the usual.
    pub fn deep_stack_bytes(engine: &Engine) -> usize {
        engine.get_max_wasm_stack() - STACK_BYTES
    }

    /// Everything that its native code depends on.
    pub fn config(self) -> Config {
        let mut config = native_config();
        if self != Profile::Mapped {
            config.memory_init_cow(false);
        }
        config.epoch_interruption(self.checks_epochs());
        let more = if self == Profile::Deep { DEEP_BYTES } else { 0 };
        config.max_wasm_stack(STACK_BYTES + more).async_stack_size(FIBER_BYTES + more);
        if matches!(self, Profile::Plain | Profile::Unchecked | Profile::Deep) {
            config.wasm_features(ASYNC, false).concurrency_support(false);
        }
        config
    }

    pub fn stamp(self, code: &mut [u8]) {
        code[STAMP_OFFSET] = self as u8;
    }

    pub fn of_code(code: &[u8]) -> Option<Profile> {
        Profile::ALL.get(usize::from(*code.get(STAMP_OFFSET)?)).copied()
    }
}

const ASYNC: WasmFeatures = WasmFeatures::CM_ASYNC
    .union(WasmFeatures::CM_MORE_ASYNC_BUILTINS)
    .union(WasmFeatures::CM_ASYNC_STACKFUL)
    .union(WasmFeatures::CM_THREADING)
    .union(WasmFeatures::CM_ERROR_CONTEXT);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_guest_gets_the_leanest_engine_that_suits_it() {
        let with_data = |bytes| {
            let data = "x".repeat(bytes);
            let text =
                format!(r#"(component (core module (memory 9) (data (i32.const 0) "{data}")))"#);
            Profile::for_component(&wat::parse_str(text).unwrap())
        };
        assert_eq!([with_data(1), with_data(COPIED_BYTES_MAX)], [Profile::Plain, Profile::Mapped]);
        let hello = include_bytes!("../../../../examples/hello/hello.wasm");
        let hello_p3 = include_bytes!("../../../../examples/hello-p3/hello.wasm");
        assert_eq!(Profile::for_component(hello), Profile::Plain);
        assert_eq!(Profile::for_component(hello_p3), Profile::Copied);
    }
}
