//! The custom section with which a node can run a component's top-level code again.
//!
//! Only a component whose code has looked for a setting has it. Components outlive releases, so another layout needs another name.
//!
//! Tools strip custom sections, and without this one a snapshot would miss its settings. So that also has a [`MARK`] in its memory.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use torpor_model::preparation::PrepareWhen;
use wasm_encoder::{ComponentSection, CustomSection};
use wasmparser::{Parser, Payload};

use crate::WarmUp;
use crate::origin::Origin;

const SECTION: &str = "torpor:preparation";
/// It is no text, so that no app has it by chance.
pub(crate) const MARK: &[u8] = b"\xff\xfeneeds torpor:preparation\xfd\xfc";
/// A build writes a shorter list of names.
const HEAD_BYTES_MAX: usize = 32 << 10;
const PARTS_MAX: usize = 64;
const SECTIONS_MAX: usize = 20_000;
const DAMAGED: &str = "its section for preparing is damaged: build it again";
const STRIPPED: &str = "its custom sections were stripped, so its top-level code would miss its \
                        variables and secrets: deploy it as `torpor build` wrote it";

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
        postcard::from_bytes(own_content(component)?).ok().context(DAMAGED)
    }
}

/// None if the component's own snapshot serves every revision. Its nested components count too.
/// It reads a tenant's bytes in little memory.
pub fn prepare_when(component: &[u8]) -> Result<Option<PrepareWhen>> {
    let mut all = None::<PrepareWhen>;
    for (_, content) in contents(component)?.0 {
        let head = &content[..content.len().min(HEAD_BYTES_MAX)];
        let when: PrepareWhen = postcard::from_bytes(head).ok().context(DAMAGED)?;
        all = Some(all.into_iter().fold(when, PrepareWhen::or).bounded());
    }
    Ok(all)
}

/// What can be told with no compile, and in as little memory. Its module can be taken out if this passes.
pub fn check_preparable(component: &[u8]) -> Result<()> {
    own_content(component).map(drop)
}

fn own_content(component: &[u8]) -> Result<&[u8]> {
    let (found, sections) = contents(component)?;
    ensure!(sections <= SECTIONS_MAX, "it has too many sections to be prepared");
    let [(true, content)] = found[..] else {
        bail!(
            "a part of this composed component reads settings in its top-level code, which cannot \
             run again: read them inside the handler"
        )
    };
    Ok(content)
}

/// A section's content, with whether it is the outermost component's own.
type Found<'a> = (bool, &'a [u8]);

/// And the number of all sections.
fn contents(component: &[u8]) -> Result<(Vec<Found<'_>>, usize)> {
    let (mut depth, mut found, mut sections) = (0, Vec::new(), 0);
    let (mark, mut marks) = (memchr::memmem::Finder::new(MARK), 0);
    for payload in Parser::new(0).parse_all(component).map_while(Result::ok) {
        sections += usize::from(payload.as_section().is_some());
        match payload {
            Payload::Version { .. } => depth += 1,
            Payload::End(_) => depth -= 1,
            Payload::CustomSection(it) if it.name() == SECTION => {
                ensure!(found.len() < PARTS_MAX, DAMAGED);
                found.push((depth == 1, it.data()));
            }
            Payload::DataSection(it) => {
                marks +=
                    usize::from(component.get(it.range()).and_then(|it| mark.find(it)).is_some())
            }
            _ => {}
        }
    }
    ensure!(marks <= found.len(), STRIPPED);
    Ok((found, sections))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a component with these sections, each of which begins with its `when`.
    fn with(whens: &[PrepareWhen]) -> Vec<u8> {
        let mut component = wasm_encoder::Component::new();
        for when in whens {
            let data = postcard::to_stdvec(when).unwrap().into();
            component.section(&CustomSection { name: SECTION.into(), data });
        }
        component.finish()
    }

    fn names(names: impl IntoIterator<Item = impl ToString>) -> PrepareWhen {
        PrepareWhen::OneIsSet(names.into_iter().map(|it| it.to_string()).collect())
    }

    #[test]
    fn the_parts_of_a_composed_component_count_and_cannot_be_prepared() {
        let mut composed = with(&[names(["A"])]);
        assert!(check_preparable(&composed).is_ok());
        composed.push(wasm_encoder::ComponentSectionId::Component as u8);
        wasm_encoder::Encode::encode(&with(&[names(["B"])])[..], &mut composed);
        assert_eq!(prepare_when(&composed).unwrap(), Some(names(["A", "B"])));
        assert!(check_preparable(&composed).unwrap_err().to_string().contains("composed"));
    }

    #[test]
    fn a_section_of_any_size_takes_little_to_read() {
        assert_eq!(prepare_when(&with(&[names(0..4000)])).unwrap(), Some(PrepareWhen::AnyIsSet));
        assert!(prepare_when(&with(&[names(0..100_000)])).is_err());
        assert!(prepare_when(&with(&vec![PrepareWhen::Always; PARTS_MAX + 1])).is_err());
    }
}
