//! Has the kernel read native code into its page cache, before the calls that will load it.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use crossbeam_channel::Sender;
use rustix::fs::{Advice, fadvise};
use torpor_cell::artifact_path;
use torpor_model::Digest;

/// Opening a file that is not cached waits for the disk, so several are opened at once.
const THREADS: usize = 4;
/// Beyond it, code is not read ahead, and its call waits for the disk.
const WAITING_COMPONENTS_MAX: usize = 1 << 16;

pub(crate) struct ReadAhead(Sender<Digest>);

impl ReadAhead {
    pub fn start(code_dir: &Path) -> io::Result<ReadAhead> {
        let (sender, waiting) = crossbeam_channel::bounded(WAITING_COMPONENTS_MAX);
        for _ in 0..THREADS {
            let (waiting, dir) = (waiting.clone(), code_dir.to_owned());
            let work = move || {
                for component in waiting {
                    let _left_to_its_call = advise(artifact_path(&dir, component));
                }
            };
            std::thread::Builder::new().name("read-ahead".into()).spawn(work)?;
        }
        Ok(ReadAhead(sender))
    }

    pub fn ask(&self, components: Vec<Digest>) {
        let _full = components.into_iter().try_for_each(|component| self.0.try_send(component));
    }
}

fn advise(path: PathBuf) -> io::Result<()> {
    Ok(fadvise(File::open(path)?, 0, None, Advice::WillNeed)?)
}
