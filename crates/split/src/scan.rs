//! Takes an upload apart, reading section headers and data segments but no code.
//!
//! The skeleton is the upload without custom sections or data, with the smallest memory that its
//! modules accept, and with its own globals at zero. Whatever is left out is checked here. So an
//! upload that splits is valid if its skeleton is, and a known skeleton needs no second validation.

use std::ops::Range;

use wasm_encoder::{ConstExpr, GlobalSection, MemorySection, MemoryType, Section as _};
use wasmparser::{DataKind, Parser, TypeRef};

use crate::blocks::{Blocks, STEP_BYTES};
use crate::sections::{
    CUSTOM, PREAMBLE_BYTES, Section, component, constant, module, only_memory, own_globals,
    sections,
};
use crate::{BaseMemory, IMAGE_BYTES_MAX, PAGE_BYTES, Whole, glue};

const DEPTH_MAX: u32 = 8;
const SECTIONS_MAX: u32 = 20_000;
/// The limit of Wasmtime's validator.
const SEGMENTS_MAX: u32 = 100_000;
const BASE_FACTOR_MAX: usize = 4;
const GLOBALS_MAX: usize = 64;
const PAGES_MAX: u64 = 1 << 16;
/// A size in a skeleton is padded to this, so that it can be filled in afterwards.
const SIZE_BYTES: usize = 5;

/// Of an upload's bytes, while it is packed and read back.
const COPIES: usize = 3;
/// For a section or a segment meanwhile: its stretches, its steps and the copies of its block.
const PIECE_BYTES: usize = 640;

/// Up to this, a host copies an image faster than it maps one.
const SMALL_IMAGE_BYTES_MAX: usize = 512 << 10;
/// A custom section, and the only one that a skeleton can have. It keeps the bases of large images apart.
const LARGE_IMAGES: &[u8] = b"\x00\x06\x05large";

/// About the most memory that packing an upload takes: copies of its bytes, and much more for each section
/// and segment, however short. It reads only the headers of sections.
pub fn packing_bytes(upload: &[u8]) -> usize {
    let sections = |binary| sections(binary).map_while(Result::ok).take(SECTIONS_MAX as usize);
    let modules = sections(upload).filter(|it| it.id == component::MODULE);
    let inner = modules.flat_map(|it| sections(it.content)).take(SECTIONS_MAX as usize);
    let pieces = inner.chain(sections(upload)).map(|section| match section.id {
        module::DATA => section.reader().read_var_u32().unwrap_or(0).min(SEGMENTS_MAX) as usize,
        _ => 1,
    });
    COPIES * upload.len() + PIECE_BYTES * pieces.sum::<usize>()
}

pub struct Split<'a> {
    pub skeleton: Vec<u8>,
    /// The memory's size at the start.
    pub pages: u32,
    pub(crate) pages_max: Option<u64>,
    pub(crate) globals: Vec<u32>,
    pub(crate) table_elements: u64,
    pub(crate) memory: Blocks,
    /// In order, they are the upload.
    pub(crate) stretches: Vec<Stretch<'a>>,
}

pub(crate) enum Stretch<'a> {
    Skeleton(Range<usize>),
    Segment { address: u32, bytes: &'a [u8] },
    Custom(&'a [u8]),
    Other(&'a [u8]),
}

impl<'a> Split<'a> {
    pub fn of(upload: &'a [u8]) -> Result<Split<'a>, Whole> {
        let mut scan = Scan { skeleton: Vec::with_capacity(upload.len()), ..Scan::default() };
        scan.component(upload, 0)?;
        let (memory, place) = scan.memory.ok_or(Whole::Memories)?;
        if !(scan.pages_min..=memory.maximum.unwrap_or(PAGES_MAX).min(PAGES_MAX))
            .contains(&memory.minimum)
        {
            return Err(Whole::Invalid);
        }
        scan.skeleton[place..][..SIZE_BYTES].copy_from_slice(&padded(scan.pages_min as usize));
        let segments = scan.stretches.iter().filter_map(|stretch| match stretch {
            Stretch::Segment { address, bytes } => Some((*address, *bytes)),
            _ => None,
        });
        let blocks = Blocks::of(segments.collect())?;
        if blocks.pages_touched() * STEP_BYTES > SMALL_IMAGE_BYTES_MAX {
            scan.skeleton.extend_from_slice(LARGE_IMAGES);
        }
        Ok(Split {
            memory: blocks,
            skeleton: scan.skeleton,
            pages: memory.minimum as u32,
            pages_max: memory.maximum,
            globals: scan.globals,
            table_elements: scan.table_elements,
            stretches: scan.stretches,
        })
    }

    /// Whether an image on this base is in proportion to the upload. It holds zeros for all that only the
    /// base has.
    pub fn is_like(&self, base: &BaseMemory) -> bool {
        base.blocks.bytes() <= BASE_FACTOR_MAX * self.memory.bytes() + SMALL_IMAGE_BYTES_MAX
    }

    pub(crate) fn notes(&self) -> impl Iterator<Item = &'a [u8]> {
        self.stretches.iter().filter_map(|stretch| match stretch {
            Stretch::Custom(bytes) => Some(*bytes),
            _ => None,
        })
    }
}

#[derive(Default)]
struct Scan<'a> {
    skeleton: Vec<u8>,
    stretches: Vec<Stretch<'a>>,
    sections: u32,
    /// With the place of its size in the skeleton.
    memory: Option<(MemoryType, usize)>,
    /// The most that any module demands of the memory it imports.
    pages_min: u64,
    globals: Vec<u32>,
    table_elements: u64,
    /// The limit on segments is for one section, and no valid module has two.
    has_data: bool,
}

/// What is known of a module from the sections so far.
#[derive(Default)]
struct Module {
    imports_memory: bool,
    /// If it defines the memory.
    pages: Option<u64>,
    /// As its data count section promises.
    segments: Option<u32>,
}

impl<'a> Scan<'a> {
    fn component(&mut self, binary: &'a [u8], depth: u32) -> Result<(), Whole> {
        self.preamble(binary, Parser::is_component)?;
        for section in sections(binary) {
            let section = self.count(section?, depth)?;
            match section.id {
                CUSTOM => self.custom(&section)?,
                component::MODULE => self.nest(&section, depth, Self::module)?,
                component::COMPONENT => self.nest(&section, depth + 1, Self::component)?,
                _ => self.keep(section.bytes),
            }
        }
        Ok(())
    }

    fn module(&mut self, binary: &'a [u8], depth: u32) -> Result<(), Whole> {
        self.preamble(binary, Parser::is_core_wasm)?;
        let mut known = Module::default();
        for section in sections(binary) {
            let section = self.count(section?, depth)?;
            match (section.id, known.pages) {
                (CUSTOM, _) => self.custom(&section)?,
                (module::IMPORTS, _) => known.imports_memory = self.imports(&section)?,
                (module::TABLES, _) => self.tables(&section)?,
                (module::MEMORIES, _) if depth > 0 => return Err(Whole::Nested),
                (module::MEMORIES, _) if known.imports_memory => return Err(Whole::Memories),
                (module::MEMORIES, _) => known.pages = Some(self.memory(&section)?),
                (module::GLOBALS, None) if depth == 0 => self.globals(&section)?,
                (module::DATA_COUNT, Some(_)) => known.segments = Some(self.data_count(&section)?),
                (module::DATA, Some(_)) if self.has_data => return Err(Whole::Invalid),
                (module::DATA, Some(pages)) => self.data(&section, pages, known.segments.take())?,
                _ => self.keep(section.bytes),
            }
        }
        if known.segments.unwrap_or(0) == 0 { Ok(()) } else { Err(Whole::Invalid) }
    }

    fn preamble(&mut self, binary: &[u8], is_right: fn(&[u8]) -> bool) -> Result<(), Whole> {
        let preamble = binary.get(..PREAMBLE_BYTES).filter(|it| is_right(it));
        self.keep(preamble.ok_or(Whole::Invalid)?);
        Ok(())
    }

    fn count(&mut self, section: Section<'a>, depth: u32) -> Result<Section<'a>, Whole> {
        self.sections += 1;
        let modest = self.sections <= SECTIONS_MAX && depth <= DEPTH_MAX;
        modest.then_some(section).ok_or(Whole::Intricate)
    }

    fn keep(&mut self, bytes: &[u8]) {
        let range = self.skeleton.len()..self.skeleton.len() + bytes.len();
        self.skeleton.extend_from_slice(bytes);
        match self.stretches.last_mut() {
            Some(Stretch::Skeleton(last)) if last.end == range.start => last.end = range.end,
            _ => self.stretches.push(Stretch::Skeleton(range)),
        }
    }

    fn nest(
        &mut self,
        section: &Section<'a>,
        depth: u32,
        scan: fn(&mut Self, &'a [u8], u32) -> Result<(), Whole>,
    ) -> Result<(), Whole> {
        self.stretches.push(Stretch::Other(section.header()));
        self.skeleton.push(section.id);
        self.skeleton.extend([0; SIZE_BYTES]);
        let start = self.skeleton.len();
        scan(self, section.content, depth)?;
        let size = padded(self.skeleton.len() - start);
        self.skeleton[start - SIZE_BYTES..start].copy_from_slice(&size);
        Ok(())
    }

    fn custom(&mut self, section: &Section<'a>) -> Result<(), Whole> {
        section.reader().read_string()?;
        self.stretches.push(Stretch::Custom(section.bytes));
        Ok(())
    }

    /// Whether they include a memory.
    fn imports(&mut self, section: &Section) -> Result<bool, Whole> {
        self.keep(section.bytes);
        let mut found = false;
        for import in wasmparser::ImportSectionReader::new(section.reader())?.into_imports() {
            if let TypeRef::Memory(memory) = import?.ty {
                (found, self.pages_min) = (true, self.pages_min.max(memory.initial));
            }
        }
        Ok(found)
    }

    fn tables(&mut self, section: &Section) -> Result<(), Whole> {
        self.keep(section.bytes);
        for table in wasmparser::TableSectionReader::new(section.reader())? {
            self.table_elements = self.table_elements.saturating_add(table?.ty.initial);
        }
        Ok(())
    }

    fn memory(&mut self, section: &Section<'a>) -> Result<u64, Whole> {
        /// The id, the size, the count and the flags.
        const MINIMUM_OFFSET: usize = 4;
        /// It takes `SIZE_BYTES` to encode.
        const PLACEHOLDER: u64 = u32::MAX as u64;
        let memory = only_memory(section)?;
        if self.memory.replace((memory, self.skeleton.len() + MINIMUM_OFFSET)).is_some() {
            return Err(Whole::Memories);
        }
        let blank = MemoryType { minimum: PLACEHOLDER, ..memory };
        MemorySection::new().memory(blank).append_to(&mut self.skeleton);
        self.stretches.push(Stretch::Other(section.bytes));
        Ok(memory.minimum)
    }

    fn globals(&mut self, section: &Section<'a>) -> Result<(), Whole> {
        let Some(values) = own_globals(section)? else {
            self.keep(section.bytes);
            return Ok(());
        };
        let mut blank = GlobalSection::new();
        for value in values {
            blank.global(glue::VARIABLE, &ConstExpr::i32_const(0));
            self.globals.push(value);
        }
        blank.append_to(&mut self.skeleton);
        self.stretches.push(Stretch::Other(section.bytes));
        if self.globals.len() <= GLOBALS_MAX { Ok(()) } else { Err(Whole::Intricate) }
    }

    /// An empty section stays, so that a misplaced one still fails validation.
    fn empty(&mut self, id: u8) {
        self.skeleton.extend([id, 1, 0]);
    }

    fn data_count(&mut self, section: &Section<'a>) -> Result<u32, Whole> {
        self.empty(section.id);
        self.stretches.push(Stretch::Other(section.bytes));
        let mut reader = section.reader();
        Some(reader.read_var_u32()?).filter(|_| reader.eof()).ok_or(Whole::Invalid)
    }

    fn data(&mut self, section: &Section<'a>, pages: u64, count: Option<u32>) -> Result<(), Whole> {
        self.has_data = true;
        self.empty(section.id);
        let offset = section.header().len();
        let reader = wasmparser::BinaryReader::new(section.content, offset);
        let segments = wasmparser::DataSectionReader::new(reader)?;
        if segments.count() > SEGMENTS_MAX || count.is_some_and(|count| count != segments.count()) {
            return Err(Whole::Invalid);
        }
        let mut done = 0;
        for segment in segments {
            let wasmparser::Data { kind, data: bytes, range } = segment?;
            // Snapshots leave these in place of their module's own segments.
            if matches!(kind, DataKind::Passive) && bytes.is_empty() {
                continue;
            }
            let DataKind::Active { memory_index: 0, offset_expr } = kind else {
                return Err(Whole::UnusualSegment);
            };
            let address = constant(&offset_expr).ok_or(Whole::UnusualSegment)?;
            let end = u64::from(address) + bytes.len() as u64;
            if end > pages.saturating_mul(PAGE_BYTES).min(IMAGE_BYTES_MAX) {
                return Err(Whole::OutOfBounds);
            }
            self.stretches.push(Stretch::Other(&section.bytes[done..range.end - bytes.len()]));
            self.stretches.push(Stretch::Segment { address, bytes });
            done = range.end;
        }
        self.stretches.push(Stretch::Other(&section.bytes[done..]));
        Ok(())
    }
}

fn padded(size: usize) -> [u8; SIZE_BYTES] {
    let more = |index| if index + 1 < SIZE_BYTES { 0x80 } else { 0 };
    std::array::from_fn(|index| (size >> (7 * index)) as u8 & 0x7f | more(index))
}
