//! Places each library's data and table, and applies its relocations. All globals but the stack pointer are
//! then constants.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use wasmparser::{Import, Operator, OperatorsReader};

use crate::functions::Functions;
use crate::library::{Library, RELOCATE};

/// The stack lies first, so that to overflow it traps. [`crate::code::TOLL_BYTES`] depends on its size.
pub const STACK_BYTES: u32 = 1 << 20;
pub const PAGE_BYTES: u32 = 64 << 10;

pub struct Layout {
    pub memory: Vec<u8>,
    /// From slot 1 on.
    pub table: Vec<u32>,
    /// For each library. None is the stack pointer.
    pub globals: Vec<Vec<Option<u32>>>,
}

impl Layout {
    pub fn of(libraries: &[Library], functions: &Functions) -> Result<Layout> {
        let (mut memory_end, mut table_end, mut bases) = (STACK_BYTES, 1, Vec::new());
        let mut symbols = BTreeMap::new();
        for library in libraries {
            let base = memory_end.next_multiple_of(1 << library.memory_alignment);
            bases.push((base, table_end));
            memory_end = base + library.memory_bytes;
            table_end += library.table_slots;
            for (name, index) in &library.exported_globals {
                let offset = &library.globals[*index as usize - library.imported_globals.len()];
                let offset = run(library, offset.get_operators_reader(), &mut [], &mut [])?;
                symbols.entry(*name).or_insert(base + offset);
            }
        }
        let heap_end = (memory_end + PAGE_BYTES).next_multiple_of(PAGE_BYTES);
        symbols.extend([
            ("__stack_low", 0),
            ("__stack_high", STACK_BYTES),
            ("__heap_base", memory_end.next_multiple_of(16)),
            ("__heap_end", heap_end),
        ]);
        let mut layout = Layout {
            memory: vec![0; heap_end as usize],
            table: vec![0; table_end as usize - 1],
            globals: Vec::new(),
        };
        for ((library, bases), numbers) in libraries.iter().zip(bases).zip(&functions.numbers) {
            let mut globals = Vec::new();
            for import in &library.imported_globals {
                globals.push(layout.value_of(import, bases, &symbols, functions)?);
            }
            for global in &library.globals {
                let value = run(library, global.get_operators_reader(), &mut globals, &mut [])?;
                globals.push(Some(value));
            }
            layout.load(library, numbers, &mut globals)?;
            layout.globals.push(globals);
        }
        Ok(layout)
    }

    fn value_of(
        &mut self,
        import: &Import,
        (memory_base, table_base): (u32, u32),
        symbols: &BTreeMap<&str, u32>,
        functions: &Functions,
    ) -> Result<Option<u32>> {
        let missing = || format!("no library defines {}", import.name);
        Ok(Some(match (import.module, import.name) {
            ("env", "__stack_pointer") => return Ok(None),
            ("env", "__memory_base") => memory_base,
            ("env", "__table_base") => table_base,
            ("GOT.mem", name) => *symbols.get(name).with_context(missing)?,
            ("GOT.func", name) => self.slot_of(*functions.exports.get(name).with_context(missing)?),
            _ => bail!(missing()),
        }))
    }

    /// All libraries must get the same pointer to a function.
    fn slot_of(&mut self, function: u32) -> u32 {
        let known = self.table.iter().rposition(|it| *it == function);
        1 + known.unwrap_or_else(|| {
            self.table.push(function);
            self.table.len() - 1
        }) as u32
    }

    fn load(
        &mut self,
        library: &Library,
        numbers: &[u32],
        globals: &mut [Option<u32>],
    ) -> Result<()> {
        for (offset, items) in &library.elements {
            let first = run(library, offset.get_operators_reader(), globals, &mut [])? as usize - 1;
            for (slot, item) in self.table[first..].iter_mut().zip(items) {
                *slot = numbers[*item as usize];
            }
        }
        for (offset, bytes) in &library.data {
            let start = run(library, offset.get_operators_reader(), globals, &mut [])? as usize;
            self.memory[start..][..bytes.len()].copy_from_slice(bytes);
        }
        for function in library.start.iter().chain(library.exported_functions.get(RELOCATE)) {
            run(library, library.code_of(*function)?, globals, &mut self.memory)?;
        }
        Ok(())
    }
}

/// Runs the straight code of a constant or of relocations.
fn run(
    library: &Library,
    code: OperatorsReader,
    globals: &mut [Option<u32>],
    memory: &mut [u8],
) -> Result<u32> {
    let mut stack = Vec::new();
    for operator in code {
        let mut pop = || stack.pop().context("an operand is missing");
        match operator? {
            Operator::I32Const { value } => stack.push(value as u32),
            Operator::GlobalGet { global_index } => {
                stack.push(globals[global_index as usize].context("it uses the stack")?);
            }
            Operator::GlobalSet { global_index } => globals[global_index as usize] = Some(pop()?),
            Operator::I32Add => {
                let sum = pop()?.wrapping_add(pop()?);
                stack.push(sum);
            }
            Operator::I32Store { memarg } => {
                let (value, address) = (pop()?, pop()? as usize + memarg.offset as usize);
                memory[address..][..4].copy_from_slice(&value.to_le_bytes());
            }
            Operator::MemoryFill { .. } => {
                let (length, value, start) = (pop()? as usize, pop()? as u8, pop()? as usize);
                memory[start..][..length].fill(value);
            }
            Operator::Call { function_index } => {
                run(library, library.code_of(function_index)?, globals, memory)?;
            }
            Operator::End => {}
            other => bail!("a relocation has {other:?}"),
        }
    }
    Ok(stack.pop().unwrap_or_default())
}
