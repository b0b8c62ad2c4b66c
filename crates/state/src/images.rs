//! The [images](torpor_model::preparation) that a generation needs, and their code rows.
//!
//! Only the shard knows what a change makes of a service's components and settings. So it names each image as it
//! applies the change, and rejects the change if one has no row. The node that has the change then asks for the
//! recipe, makes the image, uploads it, and sends the change again.
//!
//! Invariant: no generation runs a snapshot that has missed one of its settings, and none is made before its images are
//! as durable as uploads are. An image's row keeps its recipe, so that a lost one can be made again.
//!
//! Several nodes may prepare one revision, each with its own time and random numbers. Generations name only the image
//! that was recorded first, for as long as that has its row.

use torpor_model::activation::ComponentFacts;
use torpor_model::preparation::Recipe;
use torpor_model::{Code, Digest, GenerationRecord, Problem, Release, ServiceId, Size};

use super::catalog::code_key;
use super::files::Ties;
use super::rows::{self, DiskError, Key, Rows, RowsMut, Space, Stop};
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

fn name_key(recipe: &Recipe) -> Key {
    Key::of_service(Space::ImageName, &recipe.service).bytes(&recipe.revision_digest().0)
}

/// Follows the making of an image's code row.
pub(super) fn recorded(rows: &mut impl RowsMut, recipe: &Recipe) -> Result<(), DiskError> {
    let key = name_key(recipe);
    if rows.get(&key.0)?.is_none() { key.put(rows, &recipe.name()) } else { Ok(()) }
}

/// Follows its deletion.
pub(super) fn forgotten(rows: &mut impl RowsMut, recipe: &Recipe) -> Result<(), DiskError> {
    let key = name_key(recipe);
    if key.get::<Digest>(rows)? == Some(recipe.name()) { rows.delete(&key.0) } else { Ok(()) }
}

/// Gives each revision the names of the images for its present settings. One that is yet to be made gets a name
/// that has no row.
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
                let recipe = Recipe::of(service, component, revision);
                let name = name_key(&recipe).get(rows)?.unwrap_or_else(|| recipe.name());
                revision.images.insert(component, name);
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
