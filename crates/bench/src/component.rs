//! Makes synthetic components from the committed template, with no toolchain.
//!
//! A component is the template, its identity, and enough code and data of its own to reach its
//! size, half of each. The code is a binary tree of functions that read the data. Every call walks
//! one path down it, chosen by the body, so all of it is reachable and a call stays short.
//! The same identity and size always give the same bytes.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, LazyLock, Mutex};

use anyhow::Result;
use memchr::memmem::find;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use torpor_model::ServiceId;
use wasm_encoder::{BlockType, ConstExpr, Encode, Function, MemArg};
use wasmparser::BinaryReader;
use xxhash_rust::xxh64::xxh64;

use crate::marked::Marked;
use crate::marks;
use crate::trace::Kind;

const PAGE_BYTES: usize = 64 * 1024;
const HEADER_BYTES: usize = 8;
const STEPS_PER_FUNCTION: usize = 24;
/// About what one function takes. The data makes up for the error.
const FUNCTION_BYTES: usize = 720;
/// Even a component that is asked to be smaller than the template has something of its own.
const OWN_BYTES_MIN: usize = 4 * FUNCTION_BYTES;

const CUSTOM: u8 = 0;
const CORE_MODULE: u8 = 1;
const IMPORTS: u8 = 2;
const FUNCTIONS: u8 = 3;
const MEMORIES: u8 = 5;
const CODE: u8 = 10;
const DATA: u8 = 11;

const WASM: &[u8] = include_bytes!("../guest/template.wasm");
static TEMPLATE: LazyLock<Template> =
    LazyLock::new(|| Template::read().expect("the committed template is well formed"));

type Section = (u8, &'static [u8]);

struct Template {
    sections: Vec<Section>,
    /// Which of the sections is the module that Rust compiled.
    main: usize,
    main_sections: Vec<Section>,
    imported_functions: u32,
    types: Vec<u32>,
    bodies: Vec<&'static [u8]>,
    /// Which of the bodies leads into a component's own code.
    hook: usize,
    pages: usize,
    /// Without custom sections, which are neither code nor data.
    bytes: usize,
}

/// Components that have the same code, and differ only in the identity in their data.
pub struct Copies(Marked);

impl Copies {
    pub fn new(size_kb: u32) -> Copies {
        let bytes = build(str::from_utf8(&marks::IDENTITY).expect("it is ASCII"), size_kb);
        Copies(Marked::new(bytes, &marks::IDENTITY))
    }

    pub fn read(file: &Path) -> Result<Copies> {
        Marked::read(file, &marks::IDENTITY).map(Copies)
    }

    pub fn make(&self, service: &ServiceId, kind: Kind, version: u64) -> Vec<u8> {
        self.0.with(&identity(service, kind, version))
    }
}

/// Like [`synthesize`], but with the code of all others of about its size, which it may exceed by half.
pub fn copy(service: &ServiceId, kind: Kind, version: u64, size_kb: u32) -> Vec<u8> {
    static BY_SIZE: Mutex<BTreeMap<u32, Arc<Copies>>> = Mutex::new(BTreeMap::new());
    let size_kb = size_kb.next_multiple_of((size_kb.next_power_of_two() / 4).max(1));
    let new = || Arc::new(Copies::new(size_kb));
    let copies =
        BY_SIZE.lock().expect("no holder panics").entry(size_kb).or_insert_with(new).clone();
    copies.make(service, kind, version)
}

pub fn synthesize(service: &ServiceId, kind: Kind, version: u64, size_kb: u32) -> Vec<u8> {
    build(&identity(service, kind, version), size_kb)
}

/// An `echo` of any size that compiles quickly.
pub fn mostly_data(service: &ServiceId, size_kb: u32) -> Vec<u8> {
    build_within(&identity(service, Kind::Echo, 1), size_kb, 64)
}

/// Bytes that no compression shrinks.
pub fn noise(bytes: usize) -> Vec<u8> {
    SmallRng::seed_from_u64(0).random_iter().take(bytes).collect()
}

fn identity(service: &ServiceId, kind: Kind, version: u64) -> String {
    let (kind, tenant, name) = (kind.as_str(), &service.tenant, &service.service);
    let width = marks::IDENTITY.len();
    format!("{:width$}", format!("{kind} {tenant} {name} {version}"))
}

fn build(identity: &str, size_kb: u32) -> Vec<u8> {
    build_within(identity, size_kb, u32::MAX)
}

fn build_within(identity: &str, size_kb: u32, functions_max: u32) -> Vec<u8> {
    let template = &*TEMPLATE;
    let random = &mut SmallRng::seed_from_u64(xxh64(identity.as_bytes(), 0));

    let own_bytes = (size_kb as usize * 1024).saturating_sub(template.bytes).max(OWN_BYTES_MIN);
    let functions = functions_max.min((own_bytes / 2 / FUNCTION_BYTES) as u32);
    let code = template.code(functions, own_bytes / 2, random);
    let mut data = vec![0; own_bytes.saturating_sub(code.added_bytes).max(own_bytes / 2 + 8)];
    random.fill_bytes(&mut data);

    let mut module = wasm_encoder::Module::HEADER.to_vec();
    for &(id, content) in &template.main_sections {
        match id {
            FUNCTIONS => append(&mut module, id, &template.function_types(functions)),
            MEMORIES => append(&mut module, id, &template.memory(data.len())),
            CODE => append(&mut module, id, &code.section),
            DATA => append(&mut module, id, &template.data(content, identity, &data)),
            _ => append(&mut module, id, content),
        }
    }
    let mut component = WASM[..HEADER_BYTES].to_vec();
    for (index, &(id, content)) in template.sections.iter().enumerate() {
        append(&mut component, id, if index == template.main { &module } else { content });
    }
    component
}

fn append(binary: &mut Vec<u8>, id: u8, content: &[u8]) {
    binary.push(id);
    content.encode(binary);
}

fn encoded(value: impl Encode) -> Vec<u8> {
    let mut bytes = Vec::new();
    value.encode(&mut bytes);
    bytes
}

fn sections(binary: &'static [u8]) -> Option<Vec<Section>> {
    let mut reader = BinaryReader::new(&binary[HEADER_BYTES..], 0);
    let mut sections = Vec::new();
    while !reader.eof() {
        let (id, length) = (reader.read_u8().ok()?, reader.read_var_u32().ok()?);
        sections.push((id, reader.read_bytes(length as usize).ok()?));
    }
    sections.retain(|(id, _)| *id != CUSTOM);
    Some(sections)
}

struct Code {
    section: Vec<u8>,
    added_bytes: usize,
}

impl Template {
    fn read() -> Option<Template> {
        let sections = self::sections(WASM)?;
        let main = sections.iter().position(|(id, _)| *id == CORE_MODULE)?;
        let main_sections = self::sections(sections[main].1)?;
        let reader = |wanted| {
            let (_, content) = main_sections.iter().find(|(id, _)| *id == wanted)?;
            Some(BinaryReader::new(content, 0))
        };
        let imports = wasmparser::ImportSectionReader::new(reader(IMPORTS)?).ok()?;
        let types = wasmparser::FunctionSectionReader::new(reader(FUNCTIONS)?).ok()?;
        let memories = wasmparser::MemorySectionReader::new(reader(MEMORIES)?).ok()?;
        let bodies = wasmparser::CodeSectionReader::new(reader(CODE)?).ok()?;
        let bodies: Vec<_> = bodies.into_iter().flatten().map(|body| body.as_bytes()).collect();
        let mark = encoded(marks::OWN_CODE);
        let hook = bodies.iter().position(|body| find(body, &mark).is_some())?;
        let size = |sections: &[Section]| sections.iter().map(|it| it.1.len()).sum::<usize>();
        Some(Template {
            bytes: size(&sections) - sections[main].1.len() + size(&main_sections),
            imported_functions: imports.into_imports().count() as u32,
            types: types.into_iter().flatten().collect(),
            pages: memories.into_iter().next()?.ok()?.initial as usize,
            sections,
            main,
            main_sections,
            bodies,
            hook,
        })
    }

    fn function_types(&self, added: u32) -> Vec<u8> {
        let own = std::iter::repeat_n(self.types[self.hook], added as usize);
        encoded(self.types.iter().copied().chain(own).collect::<Vec<_>>().as_slice())
    }

    /// The template's allocator only ever grows the memory, so it leaves the added pages alone.
    fn memory(&self, data_bytes: usize) -> Vec<u8> {
        let (count, no_maximum) = (1, 0);
        [vec![count, no_maximum], encoded(self.pages + data_bytes.div_ceil(PAGE_BYTES))].concat()
    }

    fn data(&self, original: &[u8], identity: &str, own: &[u8]) -> Vec<u8> {
        let mut section = original.to_vec();
        let at = find(original, &marks::IDENTITY).expect("the template has an identity");
        section[at..][..identity.len()].copy_from_slice(identity.as_bytes());
        // The count of segments fits one byte, and the new one is active in memory 0.
        section[0] += 1;
        section.push(0);
        ConstExpr::i32_const((self.pages * PAGE_BYTES) as i32).encode(&mut section);
        own.encode(&mut section);
        section
    }

    /// The hook is the tree's root, node 0, and node `n` is the `n`th added function.
    fn code(&self, added: u32, data_bytes: usize, random: &mut SmallRng) -> Code {
        let last_of_template = self.imported_functions + self.bodies.len() as u32 - 1;
        let data = (self.pages * PAGE_BYTES) as u64..(self.pages * PAGE_BYTES + data_bytes) as u64;
        let mut node = |index: u32| {
            let children = [2 * index + 1, 2 * index + 2].into_iter().filter(|it| *it <= added);
            function(children.map(|child| last_of_template + child), &data, random)
        };
        let mut section = encoded(self.bodies.len() + added as usize);
        for (index, body) in self.bodies.iter().enumerate() {
            if index == self.hook {
                node(0).encode(&mut section)
            } else {
                body.encode(&mut section)
            }
        }
        let template_bytes = section.len();
        (1..=added).for_each(|index| node(index).encode(&mut section));
        Code { added_bytes: section.len() - template_bytes, section }
    }
}

/// A function from `i64` to `i64` that stirs data into its argument, and passes it to a child.
fn function(
    children: impl Iterator<Item = u32>,
    data: &std::ops::Range<u64>,
    random: &mut SmallRng,
) -> Function {
    let mut function = Function::new([]);
    let code = &mut function.instructions();
    for _ in 0..STEPS_PER_FUNCTION {
        let place = MemArg { offset: random.random_range(data.clone()), align: 0, memory_index: 0 };
        code.local_get(0).i64_const(random.random::<i64>() | 1).i64_mul();
        code.i32_const(0).i64_load(place);
        match random.random_range(0..3) {
            0 => code.i64_add(),
            1 => code.i64_sub(),
            _ => code.i64_xor(),
        };
        code.i64_const(random.random_range(1..64)).i64_rotl().local_set(0);
    }
    for (child, sign) in children.zip([0, 1]) {
        code.local_get(0).i64_const(63).i64_shr_u().i64_const(sign).i64_eq();
        code.if_(BlockType::Empty).local_get(0).call(child).return_().end();
    }
    code.local_get(0).end();
    function
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make(name: &str, version: u64, size_kb: u32) -> Vec<u8> {
        let service = ServiceId { tenant: name.parse().unwrap(), service: name.parse().unwrap() };
        synthesize(&service, Kind::Sleep, version, size_kb)
    }

    #[test]
    fn a_component_is_valid_and_reaches_its_size() {
        for size_kb in [0, 80, 120, 3000] {
            let component = make(&"n".repeat(63), u64::MAX, size_kb);
            wasmparser::Validator::new().validate_all(&component).unwrap();
            let wanted = (size_kb as usize * 1024).max(TEMPLATE.bytes);
            let most = wanted + wanted / 50 + 2 * OWN_BYTES_MIN;
            assert!((wanted..most).contains(&component.len()), "{size_kb}: {}", component.len());
        }
    }

    #[test]
    fn code_and_data_follow_from_the_identity() {
        let section = |component: Vec<u8>, wanted| {
            let module = sections(component.leak()).unwrap()[TEMPLATE.main].1;
            sections(module).unwrap().into_iter().find(|(id, _)| *id == wanted).unwrap().1
        };
        assert_eq!(make("a", 1, 100), make("a", 1, 100));
        for id in [CODE, DATA] {
            let tail = |component| section(component, id).last_chunk::<500>().unwrap();
            assert_ne!(tail(make("a", 1, 100)), tail(make("a", 2, 100)));
            assert_ne!(tail(make("a", 1, 100)), tail(make("b", 1, 100)));
        }
    }
}
