//! The nouns that every part of Torpor shares. Nothing here does I/O or knows a protocol.
//!
//! Most of these types are stored and sent in a positional encoding, so a change to their fields,
//! or to the order of their variants, is a change of the disk and wire formats.

pub mod activation;
pub mod activity;
pub mod api;
pub mod call;
pub mod certificate;
pub mod channel;
pub mod cluster_file;
pub mod cron;
mod digest;
pub mod domain;
pub mod files;
pub mod fingerprint;
mod generation;
pub mod grants;
mod headers;
pub mod host_call;
pub mod key_value;
pub mod limits;
pub mod logs;
mod name;
mod outcome;
pub mod overload;
pub mod preparation;
pub mod recovery;
pub mod removed_headers;
pub mod restore;
mod revision_format;
pub mod routing;
pub mod schedule;
pub mod secret;
pub mod stream;
pub mod tenant;
mod text;
pub mod text_file;
mod time;
pub mod top;
pub mod upgrade;

pub use cron::Cron;
pub use digest::Digest;
pub use generation::{
    Canary, Capabilities, Cause, Generation, GenerationRecord, Release, Revision, Route,
};
pub use limits::{Limits, Size, Span};
pub use name::{CallKey, Name, ServiceId};
pub use outcome::{Code, Executed, Outcome, OutcomeKind, Problem};
pub use schedule::Schedule;
pub use text::Invalid;
pub use time::{Instant, MachineTime, WallInterval};
