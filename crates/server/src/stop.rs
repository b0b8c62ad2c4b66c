//! From the first SIGTERM or SIGINT until the process may end.
//!
//! The core decides when nothing depends on the node any more (`core/node/stop.rs`). The control
//! listener closes last, so that the node can be watched for as long as it works.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::task::JoinHandle;
use torpor_core::event::{Event, Stop};
use torpor_model::Span;

use crate::driver::Inputs;
use crate::edge::ConnectionTable;
use crate::setup::config::NodeConfig;

/// Two failed health checks of a load balancer that makes one every two seconds.
const NOTICE_DEFAULT: Duration = Duration::from_secs(5);
const TIMEOUT_DEFAULT: Duration = Duration::from_secs(30);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Signals {
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    pub fn listen() -> io::Result<Signals> {
        let (terminate, interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        Ok(Signals { terminate, interrupt })
    }

    pub async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }

    /// For when all runtimes have ended. A signal is noticed only while one waits.
    pub fn has_any_come(mut self) -> io::Result<bool> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async { tokio::time::sleep(Duration::from_millis(1)).await });
        Ok(self.next().now_or_never().is_some())
    }
}

/// A listener, and its task.
pub(crate) struct Serving(pub Arc<ConnectionTable>, pub JoinHandle<()>);

impl Serving {
    async fn close(self) {
        self.0.close();
        self.1.await.expect("a panic ends the process");
    }
}

/// After the first signal.
pub(crate) async fn gently(
    mut signals: Signals,
    config: &NodeConfig,
    inputs: &Inputs,
    [calls, control]: [Serving; 2],
) {
    let notice = config.stop_notice.unwrap_or(Span(NOTICE_DEFAULT));
    let timeout = config.stop_timeout.unwrap_or(Span(TIMEOUT_DEFAULT));
    tracing::info!(event = "Stopping", %notice, %timeout, "stopping; a second signal stops it at once");
    let leave = async {
        inputs.complete(Event::Stop(Stop::Announced)).await;
        tokio::time::sleep(notice.0).await;
        calls.close().await;
        inputs.complete(Event::Stop(Stop::Closed)).await;
        while !inputs.inspect().await.has_left {
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
        control.close().await;
    };
    tokio::select! {
        () = leave => tracing::info!(event = "Stopped", "stopped, with all its work done"),
        () = signals.next() => tracing::info!(event = "StoppedAtOnce", "stopped at once"),
        () = tokio::time::sleep(notice.0 + timeout.0) => {
            tracing::warn!(event = "StopTimedOut", "stopped with work in flight, because stop_timeout is over");
        }
    }
}
