//! The custom section with which a node can run a component's top-level code again.
//!
//! Only a component whose code has looked for a setting has it. Components outlive releases, so another layout needs another name.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use torpor_model::preparation::PrepareWhen;
use wasm_encoder::{ComponentSection, CustomSection};
use wasmparser::BinaryReader;

use crate::WarmUp;
use crate::memory::sections;
use crate::origin::Origin;

const SECTION: &str = "torpor:preparation";
const CUSTOM: u8 = 0;
const DAMAGED: &str = "its section for preparing is damaged: build it again";

/// What an engine runs before its snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Program {
    /// Only the engine knows what it means: a script, or the name of an app.
    pub input: Vec<u8>,
    pub warm_ups: Vec<WarmUp>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Preparation {
    /// It comes first, so that an upload need read no more.
    pub when: PrepareWhen,
    pub program: Program,
    pub origin: Origin,
}

impl Preparation {
    pub fn add_to(&self, component: &mut Vec<u8>) {
        let data = postcard::to_stdvec(self).expect("it has no map of unknown size").into();
        CustomSection { name: SECTION.into(), data }.append_to_component(component);
    }

    pub fn of(component: &[u8]) -> Result<Preparation> {
        let content = content(component).context("it has no section for preparing")?;
        postcard::from_bytes(content).ok().context(DAMAGED)
    }
}

/// None if the component's own snapshot serves every revision.
pub fn prepare_when(component: &[u8]) -> Result<Option<PrepareWhen>> {
    let read = |content| postcard::from_bytes(content).ok().context(DAMAGED);
    Ok(content(component).map(read).transpose()?.map(PrepareWhen::bounded))
}

fn content(component: &[u8]) -> Option<&[u8]> {
    let custom = sections(component).ok()?.into_iter().filter(|(id, _)| *id == CUSTOM);
    custom.into_iter().find_map(|(_, content)| {
        let mut reader = BinaryReader::new(content, 0);
        (reader.read_string().ok()? == SECTION).then(|| &content[reader.current_position()..])
    })
}
