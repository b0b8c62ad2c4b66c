//! Frees large instances on a thread of their own.
//!
//! Giving 128 MiB of touched pages back to the kernel takes tens of milliseconds and cannot be
//! sliced, so on the host's thread it would stall every other tenant. Freeing a page is quicker than
//! faulting one in, so the thread keeps up, and what it holds is not counted in the memory budget.

use std::io;
use std::sync::mpsc::{SyncSender, sync_channel};

use wasmtime::Store;

use crate::engine::spare_cells;
use crate::guest::State;

pub(super) struct Reaper(SyncSender<Store<State>>);

impl Reaper {
    pub fn start(cells: u32) -> io::Result<Reaper> {
        // One more is in the thread's hands.
        let (sender, stores) = sync_channel(spare_cells(cells) as usize - 1);
        let reap = move || stores.into_iter().for_each(drop);
        std::thread::Builder::new().name("reaper".into()).spawn(reap)?;
        Ok(Reaper(sender))
    }

    /// When the thread is too far behind, the store is freed here.
    pub fn reap(&self, store: Store<State>) {
        drop(self.0.try_send(store));
    }
}
