//! The rare states that a large sweep must reach: the nodes' notes, and the simulator's own.

use torpor_core::note::Note;

pub(crate) fn declared() -> impl Iterator<Item = String> {
    Note::ALL.iter().map(|note| format!("{note:?}"))
}
