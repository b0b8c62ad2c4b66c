//! What reads and applies the rows and entries that earlier releases stored. Nothing here writes an earlier format.
//!
//! | Store format | Written by |
//! |---|---|
//! | 1 to 4 | Releases up to 0.3.0 |
//! | 5 | 0.4.0, and 0.5.0 until its upgrade was confirmed. A deletion or a revocation left no trace. |
//! | 6 | 0.5.0. Entries have [`Terms`](crate::Terms). The trace of a token lasted for 90 days. |
//!
//! An old entry must apply as it did, since a replica may apply it late. So rows change their meaning only at the
//! entries of the [migration], and [`Rules`] tells the code of each kind of row which release logged an entry.

pub(crate) mod changes;
mod commands;
pub(crate) mod countersign;
pub(crate) mod deletions;
pub(crate) mod firings;
pub(crate) mod migration;
mod receipts;
mod rules;
pub(crate) mod tokens;

pub(crate) use self::commands::apply;
pub use self::commands::{AnonymousChange, AnonymousPrune};
pub use self::deletions::UnsealedDeletion;
pub use self::migration::{MigrationCommand, MigrationStage};
pub(crate) use self::rules::Rules;
