//! Turns a skeleton into an engine: the same code, which imports its own globals.
//!
//! No function body changes. A module's new imports come last, so they take the very indices that
//! its definitions had. The component gains a prelude, which shifts its own indices by constants.

use std::collections::BTreeMap;

use wasm_encoder::reencode::{Error, Reencode, ReencodeComponent, component_utils};
use wasm_encoder::{
    Component, ComponentBuilder, ComponentTypeRef, ComponentValType, Encode, EntityType,
    ExportKind, InstanceSection, ModuleArg, PrimitiveValType, RawSection,
};
use wasmparser::{CanonicalFunction, Instance, Parser, Validator, WasmFeatures};

use crate::Whole;
use crate::glue::{self, GLOBAL, NAMESPACE};
use crate::sections::{PREAMBLE_BYTES, Section, component, module, own_globals, sections};

/// What the prelude adds to each index space. The filler's instance is its last.
const MODULES: u32 = 1;
const CORE_INSTANCES: u32 = 2;
const CORE_FUNCTIONS: u32 = 1;
const TYPES: u32 = 1;
const FUNCTIONS: u32 = 1;

/// The engine of a skeleton from [`crate::Split`]. It validates the skeleton first, so that no
/// stray index in it can reach the prelude.
pub fn engine(skeleton: &[u8], features: WasmFeatures) -> Result<Vec<u8>, Whole> {
    Validator::new_with_features(features).validate_all(skeleton)?;
    let (mut rewrite, mut body) = (Rewrite::default(), Component::new());
    rewrite.parse_component(&mut body, Parser::new(0), skeleton).map_err(|error| match error {
        Error::UserError(whole) => whole,
        _ => Whole::Invalid,
    })?;
    if rewrite.passed_on || rewrite.instances.values().any(|count| *count != 1) {
        return Err(Whole::Instances);
    }
    if rewrite.globals == 0 {
        return Ok(skeleton.to_vec());
    }
    let mut engine = prelude(rewrite.globals);
    engine.extend_from_slice(&body.as_slice()[PREAMBLE_BYTES..]);
    Ok(engine)
}

fn prelude(globals: u32) -> Vec<u8> {
    let mut builder = ComponentBuilder::default();
    let number = ComponentValType::Primitive(PrimitiveValType::U32);
    let (function_type, mut encoder) = builder.type_function(None);
    encoder.params([("index", number)]).result(Some(number));
    let function = builder.import(GLOBAL, ComponentTypeRef::Func(function_type));
    let lowered = builder.lower_func(None, function, []);
    let host = builder.core_instantiate_exports(None, [(GLOBAL, ExportKind::Func, lowered)]);
    let filler = builder.core_module(None, &glue::filler(globals));
    let last = builder.core_instantiate(None, filler, [(NAMESPACE, ModuleArg::Instance(host))]);
    assert_eq!((filler + 1, last + 1), (MODULES, CORE_INSTANCES));
    builder.finish()
}

#[derive(Default)]
struct Rewrite {
    /// Of components and types. Only the outermost scope has a prelude.
    depth: u32,
    modules: u32,
    /// How often each module with state is instantiated, by its index in the skeleton.
    instances: BTreeMap<u32, u32>,
    /// Whether the outermost scope has a module that is not defined there, or gives one away.
    passed_on: bool,
    globals: u32,
}

type Reencoded<T> = Result<T, Error<Whole>>;

impl Rewrite {
    /// For an index into the scope that is `levels` above this one.
    fn shift(&self, levels: u32, index: u32, added: u32) -> u32 {
        if levels == self.depth { index + added } else { index }
    }

    /// None if the module has no state.
    fn module(&mut self, binary: &[u8]) -> Result<Option<Vec<u8>>, Whole> {
        let mut sections = sections(binary).collect::<Result<Vec<_>, _>>()?;
        let find = |id| sections.iter().find(|section| section.id == id);
        if find(module::MEMORIES).is_some() {
            return Ok(Some(binary.to_vec()));
        }
        let Some(Some(values)) = find(module::GLOBALS).map(own_globals).transpose()? else {
            return Ok(None);
        };
        let numbers = self.globals..self.globals + values.len() as u32;
        self.globals = numbers.end;
        let imports = numbers.map(|number| (number.to_string(), glue::VARIABLE.into()));
        let imports = extended(find(module::IMPORTS), &Vec::from_iter(imports))?;
        sections.retain(|it| !matches!(it.id, module::IMPORTS | module::GLOBALS));
        let (types, rest) =
            sections.split_at(sections.partition_point(|it| it.id == module::TYPES));
        let mut rewritten = binary[..PREAMBLE_BYTES].to_vec();
        types.iter().for_each(|section| rewritten.extend_from_slice(section.bytes));
        rewritten.push(module::IMPORTS);
        imports.as_slice().encode(&mut rewritten);
        rest.iter().for_each(|section| rewritten.extend_from_slice(section.bytes));
        Ok(Some(rewritten))
    }
}

/// The content of an import section, with `added` at its end.
fn extended(section: Option<&Section>, added: &[(String, EntityType)]) -> Result<Vec<u8>, Whole> {
    let mut reader = wasmparser::BinaryReader::new(section.map_or(&[0], |it| it.content), 0);
    let mut content = Vec::new();
    (reader.read_var_u32()? as usize + added.len()).encode(&mut content);
    content.extend_from_slice(reader.read_bytes(reader.bytes_remaining())?);
    for (name, entity) in added {
        [NAMESPACE, name].iter().for_each(|name| name.encode(&mut content));
        entity.encode(&mut content);
    }
    Ok(content)
}

impl Reencode for Rewrite {
    type Error = Whole;

    fn function_index(&mut self, index: u32) -> Reencoded<u32> {
        Ok(self.shift(0, index, CORE_FUNCTIONS))
    }
}

impl ReencodeComponent for Rewrite {
    fn push_depth(&mut self) {
        self.depth += 1;
    }

    fn pop_depth(&mut self) {
        self.depth -= 1;
    }

    fn component_type_index(&mut self, index: u32) -> u32 {
        self.shift(0, index, TYPES)
    }

    fn outer_component_type_index(&mut self, levels: u32, index: u32) -> u32 {
        self.shift(levels, index, TYPES)
    }

    fn component_func_index(&mut self, index: u32) -> u32 {
        self.shift(0, index, FUNCTIONS)
    }

    fn instance_index(&mut self, index: u32) -> u32 {
        self.shift(0, index, CORE_INSTANCES)
    }

    /// Instantiations in the outermost scope do not come here.
    fn module_index(&mut self, index: u32) -> u32 {
        self.outer_module_index(0, index)
    }

    fn outer_module_index(&mut self, levels: u32, index: u32) -> u32 {
        self.passed_on |= levels == self.depth;
        index
    }

    fn parse_component_import_section(
        &mut self,
        imports: &mut wasm_encoder::ComponentImportSection,
        section: wasmparser::ComponentImportSectionReader,
    ) -> Reencoded<()> {
        for import in section {
            let import = import?;
            let is_module = matches!(import.ty, wasmparser::ComponentTypeRef::Module(_));
            self.passed_on |= is_module && self.depth == 0;
            imports.import(import.name, self.component_type_ref(import.ty)?);
        }
        Ok(())
    }

    fn component_alias<'a>(
        &mut self,
        alias: wasmparser::ComponentAlias<'a>,
    ) -> Reencoded<wasm_encoder::Alias<'a>> {
        use wasmparser::{ComponentAlias::InstanceExport, ComponentExternalKind::Module};
        self.passed_on |= self.depth == 0 && matches!(alias, InstanceExport { kind: Module, .. });
        component_utils::component_alias(self, alias)
    }

    /// The library leaves the types of these four as they are.
    fn parse_component_canonical(
        &mut self,
        section: &mut wasm_encoder::CanonicalFunctionSection,
        mut function: CanonicalFunction,
    ) -> Reencoded<()> {
        if let CanonicalFunction::StreamCancelRead { ty, .. }
        | CanonicalFunction::StreamCancelWrite { ty, .. }
        | CanonicalFunction::FutureCancelRead { ty, .. }
        | CanonicalFunction::FutureCancelWrite { ty, .. } = &mut function
        {
            *ty = self.component_type_index(*ty);
        }
        component_utils::parse_component_canonical(self, section, function)
    }

    fn parse_component_submodule(
        &mut self,
        component: &mut Component,
        _: Parser,
        binary: &[u8],
    ) -> Reencoded<()> {
        let mut rewritten = None;
        if self.depth == 0 {
            rewritten = self.module(binary).map_err(Error::UserError)?;
            self.instances.extend(rewritten.is_some().then_some((self.modules, 0)));
            self.modules += 1;
        }
        let data = rewritten.as_deref().unwrap_or(binary);
        component.section(&RawSection { id: component::MODULE, data });
        Ok(())
    }

    fn parse_instance(
        &mut self,
        section: &mut InstanceSection,
        instance: Instance,
    ) -> Reencoded<()> {
        let (0, Instance::Instantiate { module_index, args }) = (self.depth, &instance) else {
            return component_utils::parse_instance(self, section, instance);
        };
        let mut arguments: Vec<_> =
            args.iter().map(|it| (it.name, it.index + CORE_INSTANCES)).collect();
        if let Some(count) = self.instances.get_mut(module_index) {
            *count += 1;
            arguments.push((NAMESPACE, CORE_INSTANCES - 1));
        }
        let arguments = arguments.into_iter().map(|(name, it)| (name, ModuleArg::Instance(it)));
        section.instantiate(module_index + MODULES, arguments);
        Ok(())
    }
}
