//! Static files. The real code packs, lists and serves them, and only the disk under it is modelled.
//!
//! A site belongs to one version of the component. So a call for a file enters the history as a run of that
//! version, and every checker judges it.

mod host;
mod sites;

pub use self::host::FileCalls;
pub use self::sites::{LARGE_FILE, PAGE, SMALL_FILES, Sites, is_for_a_file};
