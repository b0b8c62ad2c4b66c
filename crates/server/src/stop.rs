//! From the first SIGTERM or SIGINT until the process may end.
//!
//! The core decides when nothing depends on the node any more (`core/node/stop.rs`). The control
//! listener closes last, so that the node can be watched for as long as it works.
//!
//! A node that is being removed gives the same notice, but goes on listening.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe::Receiver;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use torpor_cell::stop_signals;
use torpor_core::event::{Event, Stop};
use torpor_model::Span;

use crate::driver::Inputs;
use crate::edge::ConnectionTable;
use crate::setup::config::NodeConfig;

/// Two failed health checks of a load balancer that makes one every two seconds.
const NOTICE_DEFAULT: Duration = Duration::from_secs(5);
const TIMEOUT_DEFAULT: Duration = Duration::from_secs(30);
/// An idle connection is closed after a second, and a request may be on its way then.
pub(crate) const CONNECTIONS_END_WITHIN: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

/// Every thread of a node [holds the signals back](stop_signals), so none is lost between two programs.
pub(crate) struct Signals(Receiver);

impl Signals {
    pub fn listen() -> io::Result<Signals> {
        Receiver::from_owned_fd_unchecked(stop_signals::reader()?).map(Signals)
    }

    pub async fn next(&mut self) {
        self.0.read_exact(&mut [0; stop_signals::RECORD_BYTES]).await.expect("records come whole");
    }
}

/// While it lives, a signal kills the process. That suits a start at which no client waits.
pub(crate) struct Killable(mpsc::SyncSender<()>, Option<std::thread::JoinHandle<()>>);

impl Killable {
    pub fn new() -> io::Result<Killable> {
        let (end, ended) = mpsc::sync_channel(1);
        let thread = std::thread::Builder::new().name("killable".into()).spawn(move || {
            stop_signals::hold_back(false);
            let _either_way = ended.recv();
        })?;
        Ok(Killable(end, Some(thread)))
    }
}

impl Drop for Killable {
    fn drop(&mut self) {
        let _it_waits = self.0.send(());
        self.1.take().map(std::thread::JoinHandle::join);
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

pub(crate) fn notice(config: &NodeConfig) -> Duration {
    config.stop_notice.map_or(NOTICE_DEFAULT, |it| it.0)
}

/// A connection that outlasted the removal would get only refusals.
pub(crate) async fn dismiss_clients(
    removal: Arc<Notify>,
    notice: Duration,
    calls: Arc<ConnectionTable>,
) {
    removal.notified().await;
    tokio::time::sleep(notice).await;
    calls.dismiss();
}

/// After the first signal.
pub(crate) async fn gently(
    mut signals: Signals,
    config: &NodeConfig,
    inputs: &Inputs,
    [calls, control]: [Serving; 2],
) {
    let notice = Span(notice(config));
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
