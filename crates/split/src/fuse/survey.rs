//! All that a component's core instances define, each under one number, as they are once instantiated.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use wasmparser::{
    ConstExpr, ElementItems, ElementKind, FunctionBody, Operator, Parser, Payload, RefType,
    TableInit, TableType, TypeRef, ValType,
};

use super::{Instance, Source};
use crate::peel::forwarded;

/// A stub may lead to a shim, and that to another stub.
const FORWARDS_MAX: usize = 4;

/// Parameters and results.
pub(super) type Signature = Rc<(Vec<ValType>, Vec<ValType>)>;

pub(super) enum Body<'a> {
    Host(u32),
    /// With its instance.
    Own(usize, FunctionBody<'a>),
}

#[derive(Default)]
pub(super) struct Survey<'a> {
    pub scopes: Vec<Scope>,
    /// The types of the host's functions.
    pub host: Vec<Option<Signature>>,
    pub functions: Vec<(Signature, Body<'a>)>,
    pub tables: Vec<(TableType, BTreeMap<u32, usize>)>,
    /// With the instruction that gives the first value.
    pub globals: Vec<(ValType, Operator<'a>)>,
    pub memory: Option<wasm_encoder::MemoryType>,
    pub start: Option<usize>,
    /// The functions that only pass their arguments on to another.
    forwards: BTreeMap<usize, usize>,
}

/// What the indices of one instance's module stand for.
#[derive(Default)]
pub(super) struct Scope {
    pub types: Vec<Signature>,
    pub functions: Vec<usize>,
    pub tables: Vec<usize>,
    pub globals: Vec<usize>,
}

fn add<T>(all: &mut Vec<T>, one: T) -> usize {
    all.push(one);
    all.len() - 1
}

impl<'a> Survey<'a> {
    pub fn of(instances: &[Instance<'a>], host_functions: usize) -> Option<Survey<'a>> {
        let mut survey = Survey { host: vec![None; host_functions], ..Survey::default() };
        let mut modules = BTreeSet::new();
        for instance in instances {
            // Its code would be written once for each instance.
            modules.insert(instance.module.as_ptr()).then_some(())?;
            let scope = survey.instantiate(instance)?;
            // It will run once all are instantiated, and must not be able to tell.
            let has_start = survey.start.is_some() && survey.scopes.is_empty();
            (!has_start || scope.tables.is_empty()).then_some(())?;
            survey.scopes.push(scope);
        }
        let forward = |function| Some((function, survey.forward(function)?));
        survey.forwards = (0..survey.functions.len()).filter_map(forward).collect();
        Some(survey)
    }

    /// A function that does the same, with fewer calls on the way.
    pub fn target(&self, function: usize) -> usize {
        (0..FORWARDS_MAX).fold(function, |it, _| *self.forwards.get(&it).unwrap_or(&it))
    }

    fn forward(&self, function: usize) -> Option<usize> {
        let (signature, Body::Own(instance, body)) = &self.functions[function] else { return None };
        let (scope, call) = (&self.scopes[*instance], forwarded(body)?);
        let target = *self.tables[scope.tables[call.table as usize]].1.get(&call.element)?;
        let types = [&scope.types[call.ty as usize], &self.functions[target].0];
        (types == [signature; 2]).then_some(target)
    }

    fn instantiate(&mut self, instance: &Instance<'a>) -> Option<Scope> {
        let (mut scope, mut declared) = (Scope::default(), None);
        for payload in Parser::new(0).parse_all(instance.module) {
            match payload.ok()? {
                Payload::TypeSection(types) => {
                    for ty in types.into_iter_err_on_gc_types() {
                        let ty = ty.ok()?;
                        let mut all = ty.params().iter().chain(ty.results());
                        all.all(|it| !it.is_reference_type()).then_some(())?;
                        scope.types.push(Rc::new((ty.params().into(), ty.results().into())));
                    }
                }
                Payload::ImportSection(imports) => {
                    for (import, source) in imports.into_imports().zip(&instance.imports) {
                        self.import(&mut scope, import.ok()?.ty, *source)?;
                    }
                }
                Payload::FunctionSection(types) => declared = Some(types.into_iter()),
                Payload::TableSection(tables) => {
                    for table in tables {
                        let wasmparser::Table { ty, init: TableInit::RefNull } = table.ok()? else {
                            return None;
                        };
                        (ty.element_type == RefType::FUNCREF && !ty.table64).then_some(())?;
                        scope.tables.push(add(&mut self.tables, (ty, BTreeMap::new())));
                    }
                }
                Payload::MemorySection(memories) => {
                    for memory in memories {
                        self.memory.replace(memory.ok()?.into()).is_none().then_some(())?;
                    }
                }
                Payload::GlobalSection(globals) => {
                    for global in globals {
                        let global = global.ok()?;
                        let value = self.value(&scope, &global.init_expr)?;
                        scope.globals.push(add(&mut self.globals, (global.ty.content_type, value)));
                    }
                }
                Payload::CodeSectionEntry(body) => {
                    let ty = scope.types[declared.as_mut()?.next()?.ok()? as usize].clone();
                    let body = Body::Own(self.scopes.len(), body);
                    scope.functions.push(add(&mut self.functions, (ty, body)));
                }
                Payload::DataSection(data) if data.count() > 0 => return None,
                Payload::TagSection(_) => return None,
                _ => {}
            }
        }
        self.initialize(&scope, instance.module).map(|()| scope)
    }

    fn import(&mut self, scope: &mut Scope, ty: TypeRef, source: Source) -> Option<()> {
        match (ty, source) {
            (TypeRef::Func(ty), Source::Host(import)) => {
                let ty = self.host[import as usize].insert(scope.types[ty as usize].clone());
                scope.functions.push(add(&mut self.functions, (ty.clone(), Body::Host(import))));
            }
            (_, Source::Export((instance, index))) => {
                let (from, index) = (&self.scopes[instance], index as usize);
                match ty {
                    TypeRef::Func(_) => scope.functions.push(from.functions[index]),
                    TypeRef::Table(_) => scope.tables.push(from.tables[index]),
                    TypeRef::Global(_) => scope.globals.push(from.globals[index]),
                    TypeRef::Memory(_) => {}
                    _ => return None,
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn initialize(&mut self, scope: &Scope, module: &'a [u8]) -> Option<()> {
        for payload in Parser::new(0).parse_all(module) {
            match payload.ok()? {
                Payload::StartSection { func, .. } => {
                    self.scopes.is_empty().then_some(())?;
                    self.start = Some(scope.functions[func as usize]);
                }
                Payload::ElementSection(segments) => {
                    for segment in segments {
                        self.fill(scope, segment.ok()?)?;
                    }
                }
                _ => {}
            }
        }
        Some(())
    }

    fn fill(&mut self, scope: &Scope, segment: wasmparser::Element<'a>) -> Option<()> {
        let (ElementKind::Active { table_index, offset_expr }, ElementItems::Functions(functions)) =
            (segment.kind, segment.items)
        else {
            return None;
        };
        let Operator::I32Const { value } = self.value(scope, &offset_expr)? else { return None };
        let (ty, elements) = &mut self.tables[scope.tables[table_index.unwrap_or(0) as usize]];
        let end = (value as u32).checked_add(functions.count());
        let places = value as u32..end.filter(|it| u64::from(*it) <= ty.initial)?;
        for (place, function) in places.zip(functions) {
            elements.insert(place, scope.functions[function.ok()? as usize]);
        }
        Some(())
    }

    fn value(&self, scope: &Scope, expression: &ConstExpr<'a>) -> Option<Operator<'a>> {
        use Operator::*;
        let mut stack = Vec::new();
        for operator in expression.get_operators_reader() {
            let value = match operator.ok()? {
                GlobalGet { global_index } => {
                    self.globals[scope.globals[global_index as usize]].1.clone()
                }
                it @ (I32Const { .. } | I64Const { .. } | F32Const { .. } | F64Const { .. }) => it,
                I32Add => match (stack.pop()?, stack.pop()?) {
                    (I32Const { value: a }, I32Const { value: b }) => {
                        I32Const { value: a.wrapping_add(b) }
                    }
                    _ => return None,
                },
                End => break,
                _ => return None,
            };
            stack.push(value);
        }
        stack.pop()
    }
}
