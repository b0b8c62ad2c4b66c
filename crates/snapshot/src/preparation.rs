//! The custom section with which a node can run a component's top-level code again.
//!
//! Only a component whose code has looked for a setting has it. Components outlive releases, so another layout needs another name.

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use torpor_model::preparation::PrepareWhen;
use wasm_encoder::{ComponentSection, CustomSection};
use wasmparser::{Parser, Payload};

use crate::WarmUp;
use crate::origin::Origin;

const SECTION: &str = "torpor:preparation";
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
        let [(true, content)] = contents(component)[..] else {
            bail!(
                "a part of this composed component reads settings in its top-level code, which \
                 cannot run again: read them inside the handler"
            )
        };
        postcard::from_bytes(content).ok().context(DAMAGED)
    }
}

/// None if the component's own snapshot serves every revision. Its nested components count too.
pub fn prepare_when(component: &[u8]) -> Result<Option<PrepareWhen>> {
    let read = |(_, content)| postcard::from_bytes(content).ok().context(DAMAGED);
    let all = contents(component).into_iter().map(read);
    let all: Vec<_> = all.map(|it| it.map(PrepareWhen::bounded)).collect::<Result<_>>()?;
    Ok(all.into_iter().reduce(|one, other| one.or(other).bounded()))
}

/// What can be told with no compile.
pub fn check_preparable(component: &[u8]) -> Result<()> {
    Preparation::of(component).map(drop)
}

/// Of each such section, with whether it is the outermost component's own.
fn contents(component: &[u8]) -> Vec<(bool, &[u8])> {
    let (mut depth, mut found) = (0, Vec::new());
    for payload in Parser::new(0).parse_all(component).map_while(Result::ok) {
        match payload {
            Payload::Version { .. } => depth += 1,
            Payload::End(_) => depth -= 1,
            Payload::CustomSection(it) if it.name() == SECTION => {
                found.push((depth == 1, it.data()))
            }
            _ => {}
        }
    }
    found
}
