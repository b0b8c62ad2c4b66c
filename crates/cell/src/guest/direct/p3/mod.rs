//! What only WASI 0.3 has: one task, the streams, futures and subtasks that it waits for, and its kind
//! of HTTP.
//!
//! That takes no scheduler, where Wasmtime's has tasks, channels and a stack for each step. The module
//! drives its own callback, in a loop that the compiler has added, and the host looks at its ends of the
//! [pipes] whenever the guest has touched one.

mod built_ins;
mod http;
mod pipes;
mod task;

use torpor_model::call;
use wasmtime::{Func, Result, Store};

pub(super) use self::http::{Request, Response};
pub(super) use self::task::Task;
use super::imports::Import;
use crate::guest::State;

/// The modules from which a guest imports what is built into the component model.
pub(crate) mod names {
    pub const TASK: &str = "task";
    pub const BYTES: &str = "stream<u8>";
    /// A stream with no values, by which a guest's own tasks wake each other.
    pub const SIGNALS: &str = "stream";
    pub const TRAILERS: &str = "future<trailers>";
    pub const VERDICT: &str = "future<verdict>";
    /// How a standard stream has ended.
    pub const CLOSURE: &str = "future<closure>";
}

pub(super) const IMPORTS: [&[Import]; 9] = {
    let [a, b, c, d, e] = built_ins::PIPES;
    [http::IMPORTS, task::IMPORTS, built_ins::IMPORTS, built_ins::CONTEXT, a, b, c, d, e]
};

/// Ends once the task has answered and can do no more. One that never can answer is left to its
/// deadline.
pub(super) async fn run(
    store: &mut Store<State>,
    drive: Func,
    request: call::Request,
) -> Result<()> {
    let wasi = &mut store.data_mut().direct;
    let request = Box::new(Request::of(request, wasi));
    let request = wasi.table.insert(request);
    drive.typed(&*store)?.call_async(store, request.number()).await
}
