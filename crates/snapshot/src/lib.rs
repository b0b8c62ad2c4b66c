//! Snapshots: a component runs its top-level code and answers its warm-up requests, and then starts with the memory
//! that they have left. A build does that with no settings, and a node again with those of a revision.
//!
//! Nothing here knows a language. `instance.rs` has what an engine must export, and `host.rs` what it may import.

mod host;
mod instance;
mod memory;
mod origin;
mod preparation;
mod preparer;
mod request;
mod run;

pub use crate::memory::{main_module, with_memory};
pub use crate::preparation::{Program, check_preparable, prepare_when};
pub use crate::preparer::{Built, Prepared, Preparer};
pub use crate::request::WarmUp;
