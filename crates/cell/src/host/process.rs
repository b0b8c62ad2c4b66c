//! A cell host process: one event loop, with a task for each call in flight.
//!
//! A task returns its `Finished` only after its store is dropped, so the cell is free by the time
//! the node hears of it. The loop runs between any few tasks, however many guests are busy.

use std::collections::HashMap;
use std::ffi::OsString;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use torpor_model::activation::{Activation, Ending, Finished};

use super::code_cache::CodeCache;
use super::machine::RealMachine;
use super::{BEAT_INTERVAL, Order, Report};
use crate::guest::{self, Linker};
use crate::wire::Wire;
use crate::{child, engine, now};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Settings {
    pub cells: u32,
    /// Not a `PathBuf`, which serializes only if it is UTF-8.
    pub code_dir: OsString,
    pub cache_bytes_max: u64,
}

/// Serves the node that started this process, until it hangs up. Call it from `main`.
pub fn cell_host_main() -> anyhow::Result<()> {
    child::run(serve)
}

async fn serve(mut wire: Wire, settings: Settings) -> anyhow::Result<()> {
    let engine = engine::pooled(engine::native_config(), settings.cells)
        .map_err(|error| error.context(format!("cannot reserve {} cells", settings.cells)))?;
    let code = Arc::new(CodeCache::new(Linker::new(&engine)?, &settings)?);
    let machine = RealMachine::start(engine)?;
    wire.queue(&());

    let mut calls = JoinSet::<Finished>::new();
    let mut cancels = HashMap::new();
    let mut beats = tokio::time::interval(BEAT_INTERVAL);
    beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            _ = beats.tick() => wire.queue(&Report::Beat),
            Some(finished) = calls.join_next() => {
                let finished = finished?;
                cancels.remove(&finished.id);
                wire.queue(&Report::Finished(finished));
            }
            order = wire.next() => match order? {
                Order::Run(activation) => {
                    assert!(calls.len() < settings.cells as usize, "the node overfilled a host");
                    let (cancel, cancelled) = oneshot::channel();
                    let reused = cancels.insert(activation.lease.id, cancel);
                    assert!(reused.is_none(), "the node reused an activation's ID");
                    calls.spawn(call(code.clone(), machine.clone(), *activation, cancelled));
                }
                Order::Cancel(id) => drop(cancels.remove(&id)),
            },
        }
    }
}

/// Dropping the other end of `cancelled` stops the guest.
async fn call(
    code: Arc<CodeCache>,
    machine: Arc<RealMachine>,
    activation: Activation,
    cancelled: oneshot::Receiver<()>,
) -> Finished {
    let id = activation.lease.id;
    // A load is never abandoned, or calls with short deadlines could keep large code cold for ever.
    let (handler, wake) = code.get(activation.component).await;
    let Some(handler) = handler else {
        return Finished { id, ending: Ending::CodeUnusable, wake, run: Duration::ZERO };
    };
    let start = now();
    let ending = tokio::select! {
        biased;
        _ = cancelled => Ending::Cancelled,
        ending = Box::pin(guest::run(machine, &handler, activation)) => ending,
    };
    Finished { id, ending, wake, run: now() - start }
}
