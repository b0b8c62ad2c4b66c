//! Has a library put each of its functions into a shared table when that is first called.
//!
//! Wasmtime is lazy only about a module's own table. CPython imports its table, so each instance would
//! fill in thousands of elements. Here the largest such segment becomes a function in the table's first
//! place, and every indirect call first calls that for an element that is still null.
//!
//! No guest can tell: it does nothing with the table but call through it, no segment overlaps that one
//! or the first place, and no call has the function's type.

use std::ops::Range;

use wasm_encoder::{
    BlockType, ElementSection, Elements, Encode, Function, InstructionSink, Section as _,
};
use wasmparser::ValType::{F32, F64, I32};
use wasmparser::{
    CodeSectionReader, ConstExpr, ElementItems, ElementKind, Operator, Parser, Payload, TableInit,
    TypeRef, Validator, WasmFeatures,
};

use crate::append::with_functions;
use crate::peel::rebuild;
use crate::sections::{component, constant, module, sections};

/// Fewer are filled in faster than all calls can be checked.
const ELEMENTS_MIN: usize = 1000;
/// `(func (param f64 f32 i32))`, of which only the index counts.
const FILL_TYPE: &[u8] = b"\x60\x03\x7c\x7d\x7f\x00";
/// `(func (param i32) (result i32))`.
const CHECK_TYPE: &[u8] = b"\x60\x01\x7f\x01\x7f";

/// An instance, and an index in its module.
pub type Item = (usize, u32);

/// One of a component's core instances.
pub struct Instance<'a> {
    /// A slice of the component.
    pub module: &'a [u8],
    /// In order. None for what no earlier instance exports.
    pub imports: Vec<Option<Item>>,
}

#[derive(Default)]
struct Known {
    /// Where each was defined, and its size there. None unless it began as null references to any function.
    tables: Vec<Option<(Item, u64)>>,
    constants: Vec<Option<u32>>,
    segments: u32,
}

struct Segment {
    instance: usize,
    table: (Item, u64),
    places: Range<u64>,
    functions: Vec<u32>,
}

/// None if the component has no such segment, or is at all unusual.
pub fn with_lazy_table(
    binary: &[u8],
    instances: &[Instance],
    features: WasmFeatures,
) -> Option<Vec<u8>> {
    let (known, mut segments) = survey(instances)?;
    let largest = (0..segments.len()).max_by_key(|it| segments[*it].functions.len())?;
    let lazy = segments.swap_remove(largest);
    let Range { start, end } = lazy.places;
    let mut others = segments.iter().filter(|it| it.table == lazy.table && !it.places.is_empty());
    let is_usual = lazy.functions.len() >= ELEMENTS_MIN
        && lazy.table.0.0 != lazy.instance
        && known[lazy.instance].segments == 1
        && (start > 0 && end <= lazy.table.1)
        && others
            .all(|it| it.places.start > 0 && (it.places.end <= start || end <= it.places.start));
    is_usual.then_some(())?;

    let table_in =
        |instance: usize| known[instance].tables.iter().position(|it| *it == Some(lazy.table));
    let mut left =
        known.iter().flat_map(|it| &it.tables).filter(|it| **it == Some(lazy.table)).count();
    let rewritten = rebuild(binary, |section, out| {
        let is_of_it = |it: &usize| std::ptr::eq(instances[*it].module, section.content);
        match Vec::from_iter((0..instances.len()).filter(is_of_it))[..] {
            [instance] if let Some(table) = table_in(instance) => {
                let own = Some(&lazy).filter(|it| it.instance == instance);
                out.push(component::MODULE);
                rewrite(section.content, table as u32, own, features)?.encode(out);
                left -= 1;
            }
            _ => out.extend(section.bytes),
        }
        Some(())
    });
    rewritten.filter(|_| left == 0)
}

/// Also gives all active segments.
fn survey(instances: &[Instance]) -> Option<(Vec<Known>, Vec<Segment>)> {
    let (mut all, mut segments) = (Vec::<Known>::new(), Vec::new());
    for (instance, Instance { module, imports: sources }) in instances.iter().enumerate() {
        let mut known = Known::default();
        for payload in Parser::new(0).parse_all(module) {
            match payload.ok()? {
                Payload::ImportSection(imports) => {
                    for (import, source) in imports.into_imports().zip(sources) {
                        let source = source.map(|(from, index)| (&all[from], index as usize));
                        match import.ok()?.ty {
                            TypeRef::Table(_) => known.tables.push(source?.0.tables[source?.1]),
                            TypeRef::Global(_) => {
                                known.constants.push(source.and_then(|it| it.0.constants[it.1]))
                            }
                            _ => {}
                        }
                    }
                }
                Payload::TableSection(tables) => {
                    for table in tables {
                        let (table, item) = (table.ok()?, (instance, known.tables.len() as u32));
                        let is_plain = matches!(table.init, TableInit::RefNull)
                            && table.ty.element_type == wasmparser::RefType::FUNCREF
                            && !table.ty.table64;
                        known.tables.push(is_plain.then_some((item, table.ty.initial)));
                    }
                }
                Payload::GlobalSection(globals) => {
                    for global in globals {
                        let global = Some(global.ok()?).filter(|it| !it.ty.mutable);
                        known.constants.push(global.and_then(|it| constant(&it.init_expr)));
                    }
                }
                Payload::ElementSection(elements) => {
                    known.segments = elements.count();
                    for element in elements {
                        let element = element.ok()?;
                        let ElementKind::Active { table_index, offset_expr } = element.kind else {
                            continue;
                        };
                        let ElementItems::Functions(functions) = element.items else { return None };
                        let functions: Vec<_> =
                            functions.into_iter().collect::<Result<_, _>>().ok()?;
                        let table = known.tables[table_index.unwrap_or(0) as usize]?;
                        let start = u64::from(known.value(&offset_expr)?);
                        let places = start..start + functions.len() as u64;
                        segments.push(Segment { instance, table, places, functions });
                    }
                }
                _ => {}
            }
        }
        all.push(known);
    }
    Some((all, segments))
}

impl Known {
    fn value(&self, expression: &ConstExpr) -> Option<u32> {
        let mut operators = expression.get_operators_reader();
        match (operators.read().ok()?, operators.read().ok()?) {
            (Operator::GlobalGet { global_index }, Operator::End) => {
                self.constants[global_index as usize]
            }
            _ => constant(expression),
        }
    }
}

/// For a module that has the table, and perhaps the segment as its `own`.
fn rewrite(
    binary: &[u8],
    table: u32,
    own: Option<&Segment>,
    features: WasmFeatures,
) -> Option<Vec<u8>> {
    let known = Validator::new_with_features(features).validate_all(binary).ok()?;
    let known = known.as_ref();
    let (types, check) = (known.core_type_count_in_module(), known.function_count() + 1);
    let Some(code) = sections(binary).map_while(Result::ok).find(|it| it.id == module::CODE) else {
        return own.is_none().then(|| binary.to_vec());
    };
    let (mut bodies, mut has_calls) = (Vec::new(), false);
    for body in CodeSectionReader::new(code.reader()).ok()? {
        let body = body.ok()?;
        let (mut new, mut kept_from) = (Vec::new(), body.range().start);
        for operator in body.get_operators_reader().ok()?.into_iter_with_offsets() {
            use Operator::*;
            let (operator, start) = operator.ok()?;
            match operator {
                CallIndirect { type_index, table_index }
                | ReturnCallIndirect { type_index, table_index }
                    if table_index == table =>
                {
                    let ty = known[known.core_type_at_in_module(type_index)].unwrap_func();
                    (ty.params() != [F64, F32, I32]).then_some(())?;
                    new.extend(&code.content[std::mem::replace(&mut kept_from, start)..start]);
                    InstructionSink::new(&mut new).call(check);
                    has_calls = true;
                }
                TableGet { .. }
                | TableSet { .. }
                | TableFill { .. }
                | TableCopy { .. }
                | TableInit { .. } => return None,
                _ => {}
            }
        }
        new.extend(&code.content[kept_from..body.range().end]);
        new.encode(&mut bodies);
    }
    if !has_calls && own.is_none() {
        return Some(binary.to_vec());
    }
    let declared = rebuild(binary, |section, out| {
        match own.filter(|_| section.id == module::ELEMENTS) {
            Some(own) => {
                let (first, fill) = (wasm_encoder::ConstExpr::i32_const(0), vec![check - 1].into());
                let mut elements = ElementSection::new();
                elements.declared(Elements::Functions((&own.functions).into()));
                elements.active(Some(table), &first, Elements::Functions(fill)).append_to(out);
            }
            None => out.extend(section.bytes),
        }
        Some(())
    })?;
    let added = [(FILL_TYPE, filling(table, own)), (CHECK_TYPE, checking(table, types))];
    with_functions(&declared, types, bodies, &added)
}

/// Gives its index back, once the element there is filled in.
fn checking(table: u32, fill_type: u32) -> Function {
    let mut function = Function::new([]);
    let code = &mut function.instructions();
    code.local_get(0).table_get(table).ref_is_null().if_(BlockType::Empty);
    code.f64_const(0.0.into()).f32_const(0.0.into()).local_get(0);
    code.i32_const(0).call_indirect(table, fill_type).end().local_get(0).end();
    function
}

/// It does nothing for an index outside the segment.
fn filling(table: u32, own: Option<&Segment>) -> Function {
    let (mut function, index) = (Function::new([]), 2);
    let code = &mut function.instructions();
    if let Some(Segment { places, functions, .. }) = own {
        let count = functions.len() as u32;
        code.local_get(index).block(BlockType::Result(wasm_encoder::ValType::FUNCREF));
        (0..count).for_each(|_| _ = code.block(BlockType::Empty));
        code.local_get(index)
            .i32_const(places.start as i32)
            .i32_sub()
            .br_table(0..count, count + 1);
        for (depth, function) in (0..count).rev().zip(functions) {
            code.end().ref_func(*function).br(depth);
        }
        code.end().table_set(table);
    }
    code.end();
    function
}
