//! The [images](torpor_model::preparation) that a generation needs, and their code rows.
//!
//! Only the shard knows what a change makes of a service's components and settings. So it names each image as it
//! applies the change, and rejects the change if one has no row. The node that has the change then asks for the
//! recipe, makes the image, uploads it, and sends the change again.
//!
//! Invariant: no generation runs a snapshot that has missed one of its settings, and none is made before its images are
//! as durable as uploads are. An image's row keeps its recipe, so that a lost one can be made again.

use torpor_model::activation::ComponentFacts;
use torpor_model::preparation::Recipe;
use torpor_model::{Code, GenerationRecord, Problem, Release, ServiceId, Size};

use super::catalog::code_key;
use super::files::Ties;
use super::rows::{self, DiskError, Rows, Stop};
use crate::planted::{Bug, Planted};

/// The rejection of a change that needs an image. No client sees it.
pub fn unprepared() -> Problem {
    Code::Conflict.because("the revision has yet to be prepared")
}

/// The recipe in the value of a code row, if that is an image's.
pub fn recipe_in(value: &[u8]) -> Result<Option<Recipe>, DiskError> {
    Ok(match rows::decode_extended::<ComponentFacts, Ties>(value)? {
        (_, Some(Ties::Image(recipe))) => Some(*recipe),
        _ => None,
    })
}

/// Gives each revision the names of the images for its present settings.
pub(super) fn name_all(
    rows: &impl Rows,
    service: &ServiceId,
    release: &mut Release,
    planted: Planted,
) -> Result<(), DiskError> {
    for revision in release.revisions_mut() {
        if planted.has(Bug::ImageKeepsOldSecret) && !revision.images.is_empty() {
            continue;
        }
        let earlier = std::mem::take(&mut revision.images);
        for component in Vec::from_iter(revision.routes.iter().map(|route| route.component)) {
            let is_needed = match code_key(service, component).get_extended(rows)? {
                Some((ComponentFacts { .. }, Some(Ties::Preparable(when)))) => {
                    when.applies_to(revision)
                }
                Some(_) => false,
                // A recovery has lost it. If it is uploaded again, its own snapshot must not answer.
                None => earlier.contains_key(&component),
            };
            if is_needed {
                revision.images.insert(component, Recipe::of(service, component, revision).name());
            }
        }
    }
    Ok(())
}

/// The first of the generation's images that has no row, and can be made.
pub(super) fn missing(
    rows: &impl Rows,
    service: &ServiceId,
    made: &GenerationRecord,
) -> Result<Option<Recipe>, Stop> {
    for revision in made.release.iter().flat_map(Release::revisions) {
        for (&component, &image) in &revision.images {
            let facts: Option<ComponentFacts> = code_key(service, image).get(rows)?;
            let (needed, limit) =
                (facts.map(|it| Size(it.memory_bytes_min)), revision.limits.memory);
            match needed {
                Some(needed) if needed > limit => {
                    return Err(Code::InvalidComponent
                        .because(format_args!(
                            "with these settings {component} needs {needed} to start, but \
                             limits.memory is {limit}"
                        ))
                        .into());
                }
                None if rows.get(&code_key(service, component).0)?.is_some() => {
                    return Ok(Some(Recipe::of(service, component, revision)));
                }
                _ => {}
            }
        }
    }
    Ok(None)
}
