//! A component's *archives*: custom sections that its guest reads bit by bit, through its host.
//!
//! What they hold is the guest's business. Python has its files there.

use wasm_encoder::{ComponentSection, CustomSection};

use crate::sections::{custom_content, sections};

/// A guest can read this many, and a base holds no more.
pub const ARCHIVES_MAX: usize = 8;

const NAME: &str = "torpor-archive";

/// The contents of those that can be read, in order.
pub fn archives(component: &[u8]) -> impl Iterator<Item = &[u8]> {
    let all = sections(component).map_while(Result::ok);
    all.filter_map(|section| content(section.bytes)).take(ARCHIVES_MAX)
}

/// Adds one after those that the component has.
pub fn add_archive(component: &mut Vec<u8>, content: &[u8]) {
    CustomSection { name: NAME.into(), data: content.into() }.append_to_component(component);
}

/// None unless the section, with its header, is an archive.
pub(crate) fn content(section: &[u8]) -> Option<&[u8]> {
    custom_content(section, NAME)
}
