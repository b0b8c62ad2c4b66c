//! Where the logs ended when the node last stopped. It lies outside their folder, so that it shows what that has lost.

use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::durable::sync_folder;

const FILE: &str = "logs.closed";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Ends {
    pub lines: Option<u64>,
    pub calls: Option<u64>,
}

impl Ends {
    pub const FIRST: Ends = Ends { lines: Some(0), calls: Some(0) };
}

/// Not synced, as the logs are not either. If it is lost, the next start notes a gap.
pub(super) fn note(data: &Path, ends: Ends) -> io::Result<()> {
    let mut options = fs::File::options();
    let file = options.create(true).write(true).truncate(true).mode(0o600).open(data.join(FILE))?;
    Ok(serde_json::to_writer(file, &ends)?)
}

pub(crate) fn note_first_start(data: &Path) -> io::Result<()> {
    note(data, Ends::FIRST)
}

/// Removes it, so that the next start does not take it for this process's.
pub(super) fn take(data: &Path) -> Option<Ends> {
    let ends = serde_json::from_slice(&fs::read(data.join(FILE)).ok()?).ok();
    fs::remove_file(data.join(FILE)).and_then(|()| sync_folder(data)).ok().and(ends)
}
