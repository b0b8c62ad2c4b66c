//! How an instance of a shared engine gets one service's memory.
//!
//! The engine declares an empty memory of the least size. Wasmtime asks for it with no word of the
//! call, so the call leaves what it wants on its thread for as long as it is polled.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use wasmtime::Result;

use super::ImageFile;

/// The state in which a service's instances start.
pub(crate) trait Start: Send + Sync {
    /// The size of the memory.
    fn bytes(&self) -> usize;

    /// What lies under the memory, if not zeros. It must hold only zeros beyond the memory's size.
    fn file(&self) -> Option<&ImageFile>;

    /// Writes all that the file lacks.
    fn write(&self, memory: &mut [u8]) -> Result<()>;

    fn globals(&self) -> &[u32];
}

thread_local! {
    static WANTED: Cell<Option<Arc<dyn Start>>> = const { Cell::new(None) };
}

/// The first memory that `work` makes starts so. An engine has no other.
pub(crate) fn starting<T>(
    mut start: Option<Arc<dyn Start>>,
    mut work: Pin<&mut impl Future<Output = T>>,
) -> impl Future<Output = T> {
    poll_fn(move |context| {
        WANTED.set(start.take());
        let progress = work.as_mut().poll(context);
        start = WANTED.take();
        progress
    })
}

/// Only the thread that runs guests sets it.
static IS_STARTING: AtomicBool = AtomicBool::new(false);

pub(super) fn with_wanted<T>(make: impl FnOnce(Option<Arc<dyn Start>>) -> T) -> T {
    let Some(start) = WANTED.take() else { return make(None) };
    IS_STARTING.store(true, SeqCst);
    let made = make(Some(start));
    IS_STARTING.store(false, SeqCst);
    made
}

/// Whether a memory is being given its image, which happens once in a call. Safe in a signal handler.
pub(crate) fn is_starting() -> bool {
    IS_STARTING.load(SeqCst)
}
