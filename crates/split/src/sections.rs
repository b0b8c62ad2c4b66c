//! The sections of a module or a component, as ranges of its bytes.

use wasmparser::{BinaryReader, GlobalType, Operator, ValType};

use crate::Whole;

pub(crate) const PREAMBLE_BYTES: usize = 8;
/// An adapter has two or three: its stack pointer, and what it has allocated.
const OWN_GLOBALS_MAX: u32 = 4;

pub(crate) const CUSTOM: u8 = 0;

pub(crate) mod component {
    pub const MODULE: u8 = 1;
    pub const COMPONENT: u8 = 4;
}

pub(crate) mod module {
    pub const TYPES: u8 = 1;
    pub const IMPORTS: u8 = 2;
    pub const FUNCTIONS: u8 = 3;
    pub const TABLES: u8 = 4;
    pub const MEMORIES: u8 = 5;
    pub const GLOBALS: u8 = 6;
    pub const EXPORTS: u8 = 7;
    pub const START: u8 = 8;
    pub const ELEMENTS: u8 = 9;
    pub const CODE: u8 = 10;
    pub const DATA: u8 = 11;
    pub const DATA_COUNT: u8 = 12;
}

#[derive(Clone, Copy)]
pub(crate) struct Section<'a> {
    pub id: u8,
    /// With the header.
    pub bytes: &'a [u8],
    pub content: &'a [u8],
}

impl<'a> Section<'a> {
    pub fn header(&self) -> &'a [u8] {
        &self.bytes[..self.bytes.len() - self.content.len()]
    }

    pub fn reader(&self) -> BinaryReader<'a> {
        BinaryReader::new(self.content, 0)
    }
}

/// Stop at the first error.
pub(crate) fn sections(binary: &[u8]) -> impl Iterator<Item = Result<Section<'_>, Whole>> {
    let body = binary.get(PREAMBLE_BYTES..).unwrap_or_default();
    let mut reader = BinaryReader::new(body, 0);
    std::iter::from_fn(move || (!reader.eof()).then(|| read_section(body, &mut reader)))
}

pub(crate) fn read_section<'a>(
    body: &'a [u8],
    reader: &mut BinaryReader<'a>,
) -> Result<Section<'a>, Whole> {
    let start = reader.current_position();
    let (id, length) = (reader.read_u8()?, reader.read_var_u32()?);
    let content = reader.read_bytes(length as usize)?;
    Ok(Section { id, bytes: &body[start..reader.current_position()], content })
}

/// The value of an expression that is one `i32.const`.
pub(crate) fn constant(expression: &wasmparser::ConstExpr) -> Option<u32> {
    let mut operators = expression.get_operators_reader();
    match (operators.read().ok()?, operators.read().ok()?) {
        (Operator::I32Const { value }, Operator::End) => Some(value as u32),
        _ => None,
    }
}

/// The values in a section of globals, if a snapshot is likely to have set them: they are few, and
/// all are mutable numbers.
pub(crate) fn own_globals(section: &Section) -> Result<Option<Vec<u32>>, Whole> {
    const VARIABLE: GlobalType =
        GlobalType { content_type: ValType::I32, mutable: true, shared: false };
    let globals = wasmparser::GlobalSectionReader::new(section.reader())?;
    if !(1..=OWN_GLOBALS_MAX).contains(&globals.count()) {
        return Ok(None);
    }
    let globals = globals.into_iter().collect::<Result<Vec<_>, _>>()?;
    Ok(globals.iter().map(|it| constant(&it.init_expr).filter(|_| it.ty == VARIABLE)).collect())
}

/// The memory that a section of memories defines.
pub(crate) fn only_memory(section: &Section) -> Result<wasm_encoder::MemoryType, Whole> {
    let mut memories = wasmparser::MemorySectionReader::new(section.reader())?.into_iter();
    let (Some(memory), None) = (memories.next().transpose()?, memories.next()) else {
        return Err(Whole::Memories);
    };
    if memory.memory64 || memory.shared || memory.page_size_log2.is_some() {
        return Err(Whole::UnusualMemory);
    }
    Ok(memory.into())
}

/// None unless the section, with its header, is a custom one of that name.
pub(crate) fn custom_content<'a>(section: &'a [u8], name: &str) -> Option<&'a [u8]> {
    let section = read_section(section, &mut wasmparser::BinaryReader::new(section, 0)).ok()?;
    let mut reader = section.reader();
    (section.id == CUSTOM && reader.read_string().ok()? == name)
        .then(|| &section.content[reader.current_position()..])
}
