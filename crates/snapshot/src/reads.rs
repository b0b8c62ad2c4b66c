//! Notes in a component which variables its [top-level code has read](torpor_model::top_level).

use torpor_model::top_level::SECTION;
use wasm_encoder::{ComponentSection, CustomSection};

/// `names` has one on each line.
pub fn add_top_level_reads(component: &mut Vec<u8>, names: &str) {
    if !names.is_empty() {
        CustomSection { name: SECTION.into(), data: names.as_bytes().into() }
            .append_to_component(component);
    }
}
