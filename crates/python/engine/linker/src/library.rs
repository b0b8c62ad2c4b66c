//! One shared library, as the dynamic linking convention of WebAssembly lays it out.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use wasmparser::{
    ConstExpr, CustomSectionReader, DataKind, Dylink0Subsection, ElementItems, ElementKind,
    ExternalKind, FuncType, FunctionBody, Import, KnownCustom, Name, Operator, OperatorsReader,
    Parser, Payload, TypeRef,
};

pub const RELOCATE: &str = "__wasm_apply_data_relocs";

#[derive(Default)]
pub struct Library<'a> {
    pub memory_bytes: u32,
    /// As a power of two.
    pub memory_alignment: u32,
    pub table_slots: u32,
    pub types: Vec<FuncType>,
    /// With their types.
    pub imported_functions: Vec<(Import<'a>, u32)>,
    pub imported_globals: Vec<Import<'a>>,
    /// Their types.
    pub functions: Vec<u32>,
    pub bodies: Vec<FunctionBody<'a>>,
    pub globals: Vec<ConstExpr<'a>>,
    pub exported_functions: BTreeMap<&'a str, u32>,
    pub exported_globals: BTreeMap<&'a str, u32>,
    pub elements: Vec<(ConstExpr<'a>, Vec<u32>)>,
    pub data: Vec<(ConstExpr<'a>, &'a [u8])>,
    pub start: Option<u32>,
    pub names: BTreeMap<u32, &'a str>,
    /// The types of its imports and exports in the component model.
    pub worlds: Vec<CustomSectionReader<'a>>,
}

impl<'a> Library<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Library<'a>> {
        let mut library = Library::default();
        for payload in Parser::new(0).parse_all(bytes) {
            library.add(payload?)?;
        }
        Ok(library)
    }

    /// Its place among the functions that this library defines.
    pub fn defined(&self, function: u32) -> Option<usize> {
        (function as usize).checked_sub(self.imported_functions.len())
    }

    pub fn code_of(&self, function: u32) -> Result<OperatorsReader<'a>> {
        Ok(self.bodies[self.defined(function).context("it is imported")?].get_operators_reader()?)
    }

    /// The functions that run as it is loaded. The linker runs them itself.
    pub fn loaders(&self) -> Result<Vec<u32>> {
        let mut all = Vec::from_iter(self.exported_functions.get(RELOCATE).copied());
        if let Some(start) = self.start {
            all.push(start);
            for operator in self.code_of(start)? {
                if let Operator::Call { function_index } = operator? {
                    all.push(function_index);
                }
            }
        }
        Ok(all)
    }

    fn add(&mut self, payload: Payload<'a>) -> Result<()> {
        match payload {
            Payload::TypeSection(all) => {
                self.types = all.into_iter_err_on_gc_types().collect::<Result<_, _>>()?;
            }
            Payload::ImportSection(all) => {
                for import in all.into_imports() {
                    let import = import?;
                    match import.ty {
                        TypeRef::Func(ty) => self.imported_functions.push((import, ty)),
                        TypeRef::Global(_) => self.imported_globals.push(import),
                        _ => {}
                    }
                }
            }
            Payload::FunctionSection(all) => {
                self.functions = all.into_iter().collect::<Result<_, _>>()?;
            }
            Payload::GlobalSection(all) => {
                for global in all {
                    self.globals.push(global?.init_expr);
                }
            }
            Payload::ExportSection(all) => {
                for export in all {
                    let export = export?;
                    match export.kind {
                        ExternalKind::Func => &mut self.exported_functions,
                        _ => &mut self.exported_globals,
                    }
                    .insert(export.name, export.index);
                }
            }
            Payload::ElementSection(all) => {
                for element in all {
                    let element = element?;
                    let (ElementKind::Active { offset_expr, .. }, ElementItems::Functions(items)) =
                        (element.kind, element.items)
                    else {
                        bail!("an element segment is no list of functions for the table")
                    };
                    self.elements.push((offset_expr, items.into_iter().collect::<Result<_, _>>()?));
                }
            }
            Payload::DataSection(all) => {
                for segment in all {
                    let segment = segment?;
                    let DataKind::Active { offset_expr, .. } = segment.kind else {
                        bail!("a data segment is passive")
                    };
                    self.data.push((offset_expr, segment.data));
                }
            }
            Payload::StartSection { func, .. } => self.start = Some(func),
            Payload::CodeSectionEntry(body) => self.bodies.push(body),
            Payload::CustomSection(section) => self.add_custom(section)?,
            _ => {}
        }
        Ok(())
    }

    fn add_custom(&mut self, section: CustomSectionReader<'a>) -> Result<()> {
        match section.as_known() {
            KnownCustom::Dylink0(parts) => {
                for part in parts {
                    if let Dylink0Subsection::MemInfo(needs) = part? {
                        (self.memory_bytes, self.table_slots) =
                            (needs.memory_size, needs.table_size);
                        self.memory_alignment = needs.memory_alignment;
                    }
                }
            }
            KnownCustom::Name(parts) => {
                for part in parts {
                    let Name::Function(names) = part? else { continue };
                    self.names.extend(names.into_iter().flatten().map(|it| (it.index, it.name)));
                }
            }
            _ if section.name().starts_with("component-type") => self.worlds.push(section),
            _ => {}
        }
        Ok(())
    }
}
