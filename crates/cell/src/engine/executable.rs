//! Native code once it is loaded: a whole component, or the module that was peeled out of one.
//!
//! A component's code may be followed by its [wiring](crate::guest::direct::p3::Wiring) and
//! that one's length. Wasmtime ignores both.

use std::ptr::NonNull;

use wasmtime::component::Component;
use wasmtime::{Engine, Module, Precompiled, Result};

/// A byte of padding in an ELF header's identification, which is 1 if there is a wiring.
const WIRED_OFFSET: usize = 14;

pub(crate) enum Executable {
    Component(Component),
    Wired(Component, Vec<u8>),
    Module(Module),
}

impl Executable {
    /// # Safety
    ///
    /// A compiler with this engine must have made the code. It must stay as it is until it is dropped.
    pub unsafe fn in_place(engine: &Engine, code: NonNull<[u8]>) -> Result<Executable> {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            if is_module(code.as_ref()) {
                return Module::deserialize_raw(engine, code).map(Executable::Module);
            }
            let component = Component::deserialize_raw(engine, code)?;
            Ok(match wiring(code.as_ref()) {
                Some(wiring) => Executable::Wired(component, wiring),
                None => Executable::Component(component),
            })
        }
    }

    /// As it is stored.
    pub fn serialize(&self) -> Result<Vec<u8>> {
        match self {
            Executable::Component(component) => component.serialize(),
            Executable::Module(module) => module.serialize(),
            Executable::Wired(component, wiring) => {
                let mut code = component.serialize()?;
                code[WIRED_OFFSET] = 1;
                code.extend(wiring.iter().chain(&(wiring.len() as u32).to_le_bytes()));
                Ok(code)
            }
        }
    }

    pub fn has_instructions(&self) -> bool {
        match self {
            Executable::Component(component) => !component.text().is_empty(),
            // It has a handler, at least.
            Executable::Wired(..) | Executable::Module(_) => true,
        }
    }

    /// Does now what the first instance would otherwise wait for.
    pub fn map_images(&self) -> Result<()> {
        match self {
            Executable::Component(component) | Executable::Wired(component, _) => {
                component.initialize_copy_on_write_image()
            }
            Executable::Module(module) => module.initialize_copy_on_write_image(),
        }
    }
}

fn wiring(code: &[u8]) -> Option<Vec<u8>> {
    let (rest, length) = code.split_last_chunk().filter(|_| code[WIRED_OFFSET] == 1)?;
    let start = rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?;
    Some(rest[start..].into())
}

fn is_module(code: &[u8]) -> bool {
    Engine::detect_precompiled(code) == Some(Precompiled::Module)
}
