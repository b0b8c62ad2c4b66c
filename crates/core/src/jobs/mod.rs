//! Running the [jobs](torpor_state::jobs) that a shard has stored.
//!
//! ```text
//! index ──► dispatcher ──► one entry: record and claim ──► attempts (ordinary calls) ──┐
//!               ▲──────────────────────────────────────────────────────────────────────┘
//! ```
//!
//! A shard's leader has a [`Dispatcher`], which decides whose jobs are claimed. The calls belong to its node, and can
//! outlive its term ([`Attempts`]). A job that is not due is only rows: nothing here knows of it.

mod attempts;
mod dispatcher;
mod index;
mod service;
mod verdict;
mod window;

pub(crate) use self::attempts::{Attempts, Finished, Term};
pub(crate) use self::dispatcher::{Dispatcher, Remains, Start};
pub(crate) use self::verdict::verdict;
