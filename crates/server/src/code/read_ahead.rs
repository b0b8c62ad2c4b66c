//! Has the kernel read native code into its page cache, before the calls that will load it.

use std::io;
use std::path::Path;

use crossbeam_channel::Sender;
use torpor_model::Digest;
use torpor_packs::{Reader, Wait};

/// A page of the index that is not cached waits for the disk, so several are looked up at once.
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
                // A reader that outlived a burst would keep deleted packs open.
                while let Ok(first) = waiting.recv() {
                    let reader = Reader::new(&dir);
                    for component in std::iter::once(first).chain(waiting.try_iter()) {
                        let _left_to_its_call =
                            reader.find(component, Wait::Yes).map(|it| it.read_ahead());
                    }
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
