//! Reads the memory with which a component starts, and writes one that starts with another.

use std::ops::Range;

use anyhow::{Context, bail};
use wasm_encoder::{ConstExpr, DataSection, Encode, MemorySection, MemoryType, Section, SectionId};
use wasmparser::{BinaryReader, DataKind, Operator, Parser, Payload};

const PREAMBLE_BYTES: usize = 8;
pub(crate) const PAGE_BYTES: usize = 64 << 10;
/// Blocks of zeros are left out.
pub(crate) const BLOCK_BYTES: usize = 1 << 10;
/// The most that a service may start with.
pub(crate) const MEMORY_BYTES_MAX: usize = 1 << 30;
const MODULE: u8 = wasm_encoder::ComponentSectionId::CoreModule as u8;

/// Each one's ID and content.
pub(crate) fn sections(binary: &[u8]) -> anyhow::Result<Vec<(u8, &[u8])>> {
    let mut reader = BinaryReader::new(binary, 0);
    reader.read_bytes(PREAMBLE_BYTES)?;
    let mut sections = Vec::new();
    while !reader.eof() {
        let (id, length) = (reader.read_u8()?, reader.read_var_u32()?);
        sections.push((id, reader.read_bytes(length as usize)?));
    }
    Ok(sections)
}

/// Toolchains put it before the modules that only wire its imports.
pub fn main_module(component: &[u8]) -> anyhow::Result<&[u8]> {
    let first = sections(component)?.into_iter().find(|(id, _)| *id == MODULE);
    Ok(first.context("the component has no module")?.1)
}

/// That is a whole snapshot only for a component like the templates': its first module has its one memory,
/// its tables never change, and its globals are back at their first values between calls.
pub fn with_memory(component: &[u8], memory: &[u8]) -> anyhow::Result<Vec<u8>> {
    let main = main_module(component)?;
    let module = module_with(main, memory)?;
    let mut out = component[..PREAMBLE_BYTES].to_vec();
    for (id, content) in sections(component)? {
        out.push(id);
        if std::ptr::eq(content, main) { &module } else { content }.encode(&mut out);
    }
    Ok(out)
}

pub(crate) fn module_with(main: &[u8], memory: &[u8]) -> anyhow::Result<Vec<u8>> {
    let sections = sections(main)?;
    let mut module = main[..PREAMBLE_BYTES].to_vec();
    for (id, content) in sections {
        if id == SectionId::Memory as u8 {
            MemorySection::new().memory(type_of(memory)).append_to(&mut module);
        } else if id == SectionId::Data as u8 {
            data_of(memory).append_to(&mut module);
        } else if id != SectionId::DataCount as u8 {
            module.push(id);
            content.encode(&mut module);
        }
    }
    Ok(module)
}

/// What an instance of the main module starts with.
pub(crate) fn memory_of(component: &[u8]) -> anyhow::Result<Vec<u8>> {
    let mut memory = Vec::new();
    for payload in Parser::new(0).parse_all(main_module(component)?) {
        match payload? {
            Payload::MemorySection(types) => {
                let pages = types.into_iter().next().context("it has no memory")??.initial;
                anyhow::ensure!(
                    pages <= (MEMORY_BYTES_MAX / PAGE_BYTES) as u64,
                    "its memory is too large"
                );
                memory = vec![0; pages as usize * PAGE_BYTES];
            }
            Payload::DataSection(segments) => {
                for segment in segments {
                    let segment = segment?;
                    let DataKind::Active { offset_expr, .. } = segment.kind else {
                        bail!("it has passive data")
                    };
                    let Operator::I32Const { value } = offset_expr.get_operators_reader().read()?
                    else {
                        bail!("it has data at a computed address")
                    };
                    let start = value as u32 as usize;
                    let place = memory.get_mut(start..start + segment.data.len());
                    place.context("it has data outside its memory")?.copy_from_slice(segment.data);
                }
            }
            _ => {}
        }
    }
    Ok(memory)
}

fn type_of(memory: &[u8]) -> MemoryType {
    let minimum = memory.len().div_ceil(PAGE_BYTES) as u64;
    MemoryType { minimum, maximum: None, memory64: false, shared: false, page_size_log2: None }
}

/// The runs of blocks that are not all zero.
pub(crate) fn stretches(memory: &[u8]) -> Vec<Range<usize>> {
    let mut runs: Vec<Range<usize>> = Vec::new();
    let blocks = (0..).step_by(BLOCK_BYTES).zip(memory.chunks(BLOCK_BYTES));
    for (start, block) in blocks.filter(|(_, block)| **block != [0; BLOCK_BYTES]) {
        match runs.last_mut() {
            Some(run) if run.end == start => run.end += block.len(),
            _ => runs.push(start..start + block.len()),
        }
    }
    runs
}

fn data_of(memory: &[u8]) -> DataSection {
    let mut data = DataSection::new();
    for run in stretches(memory) {
        data.active(0, &ConstExpr::i32_const(run.start as i32), memory[run].iter().copied());
    }
    data
}

#[cfg(test)]
mod tests {
    use wasmtime::{Engine, Instance, Module, Store};

    use super::*;

    #[test]
    fn an_instance_starts_with_exactly_that_memory() {
        let module = r#"(core module (memory (export "m") 1) (data (i32.const 5000) "old"))"#;
        let component = wat::parse_str(format!("(component {module} (core module))")).unwrap();
        let mut memory = vec![0; 3 * PAGE_BYTES];
        for at in [0, BLOCK_BYTES - 1, BLOCK_BYTES, PAGE_BYTES + 7, 3 * PAGE_BYTES - 1] {
            memory[at] = 1;
        }
        let component = with_memory(&component, &memory).unwrap();
        assert!(component.len() < 5 * BLOCK_BYTES);
        assert!(memory_of(&component).unwrap() == memory);
        let mut store = Store::new(&Engine::default(), ());
        let module = Module::from_binary(store.engine(), main_module(&component).unwrap()).unwrap();
        let instance = Instance::new(&mut store, &module, &[]).unwrap();
        assert!(instance.get_memory(&mut store, "m").unwrap().data(&store) == memory);
    }
}
