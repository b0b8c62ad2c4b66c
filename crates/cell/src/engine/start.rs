//! How an instance of a shared engine gets one service's memory.
//!
//! The engine declares an empty memory of the least size. Wasmtime asks for it with no word of the
//! call, so the call leaves what it wants on its thread for as long as it is polled.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;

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

pub(super) fn take_wanted() -> Option<Arc<dyn Start>> {
    WANTED.take()
}
