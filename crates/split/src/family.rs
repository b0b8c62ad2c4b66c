//! An upload's *family*: a name that its build gives to what it has in common with some of its engine's other uploads,
//! such as one version of a framework. It only helps to choose a base, so a false one does no more than enlarge images.

use wasm_encoder::{ComponentSection, CustomSection};

use crate::Split;
use crate::sections::custom_content;

const NAME: &str = "torpor-family";

pub fn add_family(component: &mut Vec<u8>, family: &[u8]) {
    CustomSection { name: NAME.into(), data: family.into() }.append_to_component(component);
}

impl<'a> Split<'a> {
    pub fn family(&self) -> Option<&'a [u8]> {
        self.notes().find_map(|section| custom_content(section, NAME))
    }
}
