//! Native code once it is loaded: a whole component, or the module that was peeled out of one.

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::ptr::NonNull;

use wasmtime::component::Component;
use wasmtime::{Engine, Module, Precompiled, Result};
use wasmtime_environ::component::ComponentArtifacts;
use wasmtime_environ::obj::{ELF_WASM_DATA, ELF_WASMTIME_INFO, ELF_WASMTIME_TRAPS};
use wasmtime_environ::object::read::elf::ElfFile64;
use wasmtime_environ::object::{Endianness, Object, ObjectSection};
use wasmtime_environ::{FuncKey, iterate_traps};

#[derive(Clone)]
pub(crate) enum Executable {
    Component(Component),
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
            Component::deserialize_raw(engine, code).map(Executable::Component)
        }
    }

    /// # Safety
    ///
    /// As for [`Executable::in_place`].
    pub unsafe fn in_file(engine: &Engine, file: &File) -> Result<Executable> {
        // Wasmtime takes a component's file only by its path.
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        // SAFETY: the caller's promises are passed on.
        unsafe {
            if Engine::detect_precompiled_file(&path)? == Some(Precompiled::Module) {
                return Module::deserialize_file(engine, path).map(Executable::Module);
            }
            Component::deserialize_file(engine, path).map(Executable::Component)
        }
    }

    /// All of it, where it is loaded. Instructions may change while this is borrowed.
    pub fn image(&self) -> &[u8] {
        let Range { start, end } = match self {
            Executable::Component(component) => component.image_range(),
            Executable::Module(module) => module.image_range(),
        };
        // SAFETY: it is readable for as long as the code lives.
        unsafe { std::slice::from_raw_parts(start, end.addr() - start.addr()) }
    }

    /// Of some instruction that can trap.
    pub fn trap_address(&self) -> Option<usize> {
        let (offset, _) = iterate_traps(section(self.image(), ELF_WASMTIME_TRAPS)?)?.next()?;
        Some(section(self.image(), ".text")?.as_ptr().addr() + offset as usize)
    }

    /// Where the guest's functions lie in the image, each up to the next. Trampolines come after them all.
    pub fn functions(&self) -> Option<Vec<Range<usize>>> {
        let mut functions = Vec::new();
        match self {
            Executable::Module(module) => {
                functions.extend(module.functions().map(|it| (it.offset, it.len)));
            }
            Executable::Component(_) => {
                let ComponentArtifacts { table, static_modules, .. } =
                    postcard::from_bytes(section(self.image(), ELF_WASMTIME_INFO)?).ok()?;
                for (index, info) in &static_modules {
                    for function in info.module.defined_func_indices() {
                        let place =
                            table.func_loc(FuncKey::DefinedWasmFunction(index, function))?;
                        functions.push((place.start as usize, place.length as usize));
                    }
                }
            }
        }
        functions.sort_unstable();
        let text = section(self.image(), ".text")?.as_ptr().addr() - self.image().as_ptr().addr();
        let ends =
            functions.iter().skip(1).map(|it| it.0).chain(functions.last().map(|it| it.0 + it.1));
        Some(functions.iter().zip(ends).map(|((start, _), end)| text + start..text + end).collect())
    }

    /// Where it has its data, from which its memory images are cut.
    pub fn data(code: &[u8]) -> Range<usize> {
        let data = section(code, ELF_WASM_DATA).filter(|it| !it.is_empty()).unwrap_or(&code[..0]);
        let start = data.as_ptr().addr() - code.as_ptr().addr();
        start..start + data.len()
    }

    /// As it is stored.
    pub fn serialize(&self) -> Result<Vec<u8>> {
        match self {
            Executable::Component(component) => component.serialize(),
            Executable::Module(module) => module.serialize(),
        }
    }

    pub fn has_instructions(&self) -> bool {
        match self {
            Executable::Component(component) => !component.text().is_empty(),
            // It has a handler, at least.
            Executable::Module(_) => true,
        }
    }

    /// Does now what the first instance would otherwise wait for.
    pub fn map_images(&self) -> Result<()> {
        match self {
            Executable::Component(component) => component.initialize_copy_on_write_image(),
            Executable::Module(module) => module.initialize_copy_on_write_image(),
        }
    }
}

fn section<'a>(code: &'a [u8], name: &str) -> Option<&'a [u8]> {
    ElfFile64::<Endianness>::parse(code).ok()?.section_by_name(name)?.data().ok()
}

fn is_module(code: &[u8]) -> bool {
    Engine::detect_precompiled(code) == Some(Precompiled::Module)
}
