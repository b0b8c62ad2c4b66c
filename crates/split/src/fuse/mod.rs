//! Links all the core modules of a component into one, which can then [run by itself](crate::rewire).
//!
//! CPython comes as 14 modules with 2,400 imports between them, and each instance would resolve them
//! all. Here calls between them become direct, globals that nothing sets become constants, and only what
//! the handler can reach is kept. It expects valid modules with no data, and gives None for any that
//! has references, or does more with a table than to call through it.

mod survey;

use std::collections::BTreeMap;

use wasm_encoder::reencode::{Error, Reencode, utils};
use wasm_encoder::{
    BlockType, CodeSection, ConstExpr, ElementSection, Elements, EntityType, ExportSection,
    Function, FunctionSection, GlobalSection, GlobalType, ImportSection, Instruction,
    MemorySection, Module, TableSection, TypeSection, ValType,
};
use wasmparser::{Operator, ValType::I32};

use self::survey::{Body, Signature, Survey};

/// An instance, and an index in its module.
pub type Item = (usize, u32);

/// What an import leads to.
#[derive(Clone, Copy)]
pub enum Source {
    /// Of an earlier instance.
    Export(Item),
    /// The fused module's import of this number.
    Host(u32),
}

/// One of a component's core instances.
pub struct Instance<'a> {
    /// A slice of the component.
    pub module: &'a [u8],
    /// In order.
    pub imports: Vec<Source>,
}

/// How the host enters the instances.
pub struct Entries {
    /// It has no results.
    pub handler: Item,
    pub after_handler: Option<Item>,
    /// For each of the host's functions, what allocates its results.
    pub allocators: Vec<Option<Item>>,
}

pub struct Fused {
    /// It has no exports.
    pub module: Vec<u8>,
    /// For each of the host's functions, whether any code may call it.
    pub is_called: Vec<bool>,
    pub handler: u32,
    /// It stands for the allocator of whichever import is running.
    pub allocator: u32,
}

pub fn fuse(instances: &[Instance], entries: &Entries) -> Option<Fused> {
    let survey = &Survey::of(instances, entries.allocators.len())?;
    let function = |(instance, index): Item| survey.scopes[instance].functions[index as usize];
    let (types, functions, tables, globals, variables) = Default::default();
    let mut fusion = Fusion { survey, instance: 0, types, functions, tables, globals, variables };
    let mut allocators = Numbering::default();
    let chosen = entries.allocators.iter().map(|it| it.map(|it| allocators.of(function(it))));
    let chosen = Vec::from_iter(chosen);

    let mut imports = ImportSection::new();
    for signature in &survey.host {
        imports.import("", "", EntityType::Function(fusion.types.of(signature.clone()?)));
    }
    let (mut declarations, mut code) = (FunctionSection::new(), CodeSection::new());
    let handler = function(entries.handler);
    declarations.function(fusion.types.of(survey.functions[handler].0.clone()));
    code.function(&fusion.handling(handler, entries.after_handler.map(function)));
    declarations.function(fusion.types.of((vec![I32; 4], vec![I32]).into()));
    code.function(&fusion.allocating(&allocators.all));
    let mut is_called = vec![false; survey.host.len()];
    // Each body may name more functions.
    while let Some(next) = fusion.functions.all.get((code.len() - ENTRIES) as usize) {
        let (signature, body) = &survey.functions[*next];
        declarations.function(fusion.types.of(signature.clone()));
        match body {
            Body::Host(import) => {
                is_called[*import as usize] = true;
                code.function(&importing(*import, signature, chosen[*import as usize]));
            }
            Body::Own(instance, body) => {
                fusion.instance = *instance;
                fusion.parse_function_body(&mut code, body.clone()).ok()?;
            }
        }
    }

    let ((tables, elements), globals) = (fusion.table_sections()?, fusion.global_section()?);
    let mut module = Module::new();
    module.section(&fusion.type_section()?).section(&imports).section(&declarations);
    module.section(&tables).section(MemorySection::new().memory(survey.memory?)).section(&globals);
    module.section(&ExportSection::new()).section(&elements).section(&code);
    Some(Fused {
        module: module.finish(),
        is_called,
        handler: imports.len(),
        allocator: imports.len() + 1,
    })
}

/// The handler and the allocator come before all other functions.
const ENTRIES: u32 = 2;
/// The global that says which allocator is due. It comes before all others.
const CHOICE: u32 = 0;

/// Numbers things in the order in which they are first named.
struct Numbering<T> {
    numbers: BTreeMap<T, u32>,
    all: Vec<T>,
}

impl<T> Default for Numbering<T> {
    fn default() -> Self {
        Numbering { numbers: BTreeMap::new(), all: Vec::new() }
    }
}

impl<T: Clone + Ord> Numbering<T> {
    fn of(&mut self, thing: T) -> u32 {
        *self.numbers.entry(thing).or_insert_with_key(|thing| {
            self.all.push(thing.clone());
            self.all.len() as u32 - 1
        })
    }
}

/// It numbers what the survey has numbered, as far as that is used.
struct Fusion<'a> {
    survey: &'a Survey<'a>,
    /// Whose code is being written.
    instance: usize,
    types: Numbering<Signature>,
    functions: Numbering<usize>,
    tables: Numbering<usize>,
    globals: Numbering<usize>,
    /// The globals that some code sets.
    variables: Numbering<usize>,
}

impl Fusion<'_> {
    fn function(&mut self, function: usize) -> u32 {
        self.survey.host.len() as u32 + ENTRIES + self.functions.of(self.survey.target(function))
    }

    fn handling(&mut self, handler: usize, after: Option<usize>) -> Function {
        let mut function = Function::new([]);
        let code = &mut function.instructions();
        (0..self.survey.functions[handler].0.0.len()).for_each(|it| _ = code.local_get(it as u32));
        for step in [self.survey.start, Some(handler), after].into_iter().flatten() {
            code.call(self.function(step));
        }
        code.end();
        function
    }

    fn allocating(&mut self, allocators: &[usize]) -> Function {
        let mut function = Function::new([]);
        let code = &mut function.instructions();
        for (choice, allocator) in (0..).zip(allocators) {
            code.global_get(CHOICE).i32_const(choice).i32_eq().if_(BlockType::Empty);
            (0..4).for_each(|it| _ = code.local_get(it));
            code.call(self.function(*allocator)).return_().end();
        }
        code.unreachable().end();
        function
    }

    fn type_section(&mut self) -> Option<TypeSection> {
        let mut types = TypeSection::new();
        for signature in self.types.all.clone() {
            let (parameters, results) = signature.as_ref().clone();
            types.ty().function(self.val_types(parameters).ok()?, self.val_types(results).ok()?);
        }
        Some(types)
    }

    fn table_sections(&mut self) -> Option<(TableSection, ElementSection)> {
        let (mut tables, mut segments) = (TableSection::new(), ElementSection::new());
        for (number, table) in (0..).zip(self.tables.all.clone()) {
            let (ty, elements) = &self.survey.tables[table];
            tables.table(self.table_type(*ty).ok()?);
            for run in Vec::from_iter(elements).chunk_by(|a, b| a.0 + 1 == *b.0) {
                let functions = run.iter().map(|(_, it)| self.function(**it)).collect();
                let start = ConstExpr::i32_const(*run[0].0 as i32);
                segments.active(Some(number), &start, Elements::Functions(functions));
            }
        }
        Some((tables, segments))
    }

    fn global_section(&mut self) -> Option<GlobalSection> {
        let ty = |val_type, mutable| GlobalType { val_type, mutable, shared: false };
        let mut globals = GlobalSection::new();
        globals.global(ty(ValType::I32, true), &ConstExpr::i32_const(0));
        for global in self.globals.all.clone() {
            let (kind, value) = self.survey.globals[global].clone();
            let ty = ty(self.val_type(kind).ok()?, self.variables.numbers.contains_key(&global));
            globals.global(ty, &ConstExpr::extended([self.instruction(value).ok()?]));
        }
        Some(globals)
    }
}

fn importing(import: u32, signature: &Signature, allocator: Option<u32>) -> Function {
    let mut function = Function::new([]);
    let code = &mut function.instructions();
    if let Some(choice) = allocator {
        code.i32_const(choice as i32).global_set(CHOICE);
    }
    (0..signature.0.len()).for_each(|it| _ = code.local_get(it as u32));
    code.call(import).end();
    function
}

struct Unusual;

type Reencoded<T> = Result<T, Error<Unusual>>;

impl Reencode for Fusion<'_> {
    type Error = Unusual;

    fn type_index(&mut self, index: u32) -> Reencoded<u32> {
        Ok(self.types.of(self.survey.scopes[self.instance].types[index as usize].clone()))
    }

    fn function_index(&mut self, index: u32) -> Reencoded<u32> {
        Ok(self.function(self.survey.scopes[self.instance].functions[index as usize]))
    }

    fn global_index(&mut self, index: u32) -> Reencoded<u32> {
        Ok(CHOICE + 1 + self.globals.of(self.survey.scopes[self.instance].globals[index as usize]))
    }

    fn table_index(&mut self, index: u32) -> Reencoded<u32> {
        let table = self.survey.scopes[self.instance].tables[index as usize];
        if !self.tables.numbers.contains_key(&table) {
            self.survey.tables[table].1.values().for_each(|it| _ = self.function(*it));
        }
        Ok(self.tables.of(table))
    }

    fn element_index(&mut self, _: u32) -> Reencoded<u32> {
        Err(Error::UserError(Unusual))
    }

    fn data_index(&mut self, _: u32) -> Reencoded<u32> {
        Err(Error::UserError(Unusual))
    }

    fn instruction<'a>(&mut self, operator: Operator<'a>) -> Reencoded<Instruction<'a>> {
        use Operator::*;
        match operator {
            RefFunc { .. }
            | TableGet { .. }
            | TableSet { .. }
            | TableGrow { .. }
            | TableFill { .. }
            | TableCopy { .. } => return Err(Error::UserError(Unusual)),
            GlobalSet { global_index } => {
                self.variables.of(self.survey.scopes[self.instance].globals[global_index as usize]);
            }
            _ => {}
        }
        utils::instruction(self, operator)
    }
}
