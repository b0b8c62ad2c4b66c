//! The node's handle on its cell hosts: a fixed set of processes, each replaced when it dies.
//!
//! Orders go over a [`Link`], which leads to one process and never to its replacement. The node
//! attaches a new link only when it handles `Up`, and by then it has handled the `Down` before it.
//! So whatever it sent while it still believed in the old process is dropped.

mod calls;
mod code_cache;
mod code_file;
mod code_pages;
mod machine;
mod process;
mod switchboard;

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{Notify, mpsc};
use torpor_model::activation::{Activation, ActivationId, Finished, HostId};
use torpor_model::host_call::{FromGuest, HostCallId, HostResult};

use self::process::Settings;
pub use self::process::cell_host_main;
pub(crate) use self::switchboard::Switchboard;
use crate::child::{ChildCommand, Place, Supervisor};
use crate::engine::CELLS_MAX;
use crate::now;
use crate::wire::Wire;

pub const BEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A cell needs a run, a cancel and its answers. The rest is for those that crossed a `Finished`.
const ORDERS_PER_CELL_MAX: usize = 64;

#[derive(Clone, Debug)]
pub struct HostsConfig {
    pub command: ChildCommand,
    pub hosts: u16,
    /// For each host, from 1 to [`CELLS_MAX`].
    pub cells: u32,
    pub code_dir: PathBuf,
    /// The loaded native code that each host keeps.
    pub cache_bytes_max: u64,
    /// What the calls on each host may hold together: memories, tables and bodies.
    pub memory_bytes_max: u64,
}

impl HostsConfig {
    pub fn new(
        command: ChildCommand,
        hosts: u16,
        cells: u32,
        code_dir: impl Into<PathBuf>,
    ) -> HostsConfig {
        HostsConfig {
            command,
            hosts,
            cells,
            code_dir: code_dir.into(),
            cache_bytes_max: 256 << 20,
            memory_bytes_max: 2 << 30,
        }
    }
}

/// For each host these come in order: `Up`, any number of `Beat` and `Finished`, `Down`, and again.
#[derive(Debug)]
pub enum HostEvent {
    /// Ready for work, once the link is given to [`Hosts::attach`].
    Up(HostId, Link),
    /// The host's event loop is turning.
    Beat(HostId),
    Finished(HostId, Finished),
    Guest(FromGuest),
    /// The process is dead and reaped, and its unfinished calls will never finish.
    Down(HostId),
}

/// The way to one host process. Dropping it kills that process.
#[derive(Debug)]
pub struct Link {
    host: HostId,
    pid: u32,
    orders: mpsc::Sender<Order>,
    kill: Arc<Notify>,
}

impl Link {
    pub fn pid(&self) -> u32 {
        self.pid
    }

    fn send(&self, order: Order) {
        // An order must not be lost while its host lives.
        if let Err(TrySendError::Full(_)) = self.orders.try_send(order) {
            self.kill.notify_one();
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
enum Order {
    Run(Box<Activation>),
    Cancel(ActivationId),
    Answer(HostCallId, Box<HostResult>),
}

#[derive(Serialize, Deserialize)]
enum Report {
    Beat,
    Finished(Finished),
    Guest(FromGuest),
}

/// No method blocks or needs a runtime. Dropping it kills and reaps the processes.
pub struct Hosts {
    links: Vec<Mutex<Option<Link>>>,
    _supervisor: Supervisor,
}

impl Hosts {
    pub fn start(config: HostsConfig, events: mpsc::Sender<HostEvent>) -> io::Result<Hosts> {
        let HostsConfig { command, hosts, cells, code_dir, cache_bytes_max, memory_bytes_max } =
            config;
        if !(1..=CELLS_MAX).contains(&cells) {
            let message = format!("a cell host has from 1 to {CELLS_MAX} cells, not {cells}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let settings =
            Settings { cells, code_dir: code_dir.into(), cache_bytes_max, memory_bytes_max };
        let keep =
            |index, place| keep(HostId(index as u16), place, settings.clone(), events.clone());
        let _supervisor = Supervisor::start("cell-hosts", &command, hosts.into(), keep)?;
        Ok(Hosts { links: (0..hosts).map(|_| Mutex::default()).collect(), _supervisor })
    }

    /// Call this where `Up` is handled, in order with the calls of [`Hosts::run`].
    pub fn attach(&self, link: Link) {
        self.link(link.host).replace(link);
    }

    /// The host must have a free cell. It answers with one `Finished`, unless it goes `Down`.
    pub fn run(&self, host: HostId, activation: Activation) {
        if let Some(link) = &*self.link(host) {
            link.send(Order::Run(Box::new(activation)));
        }
    }

    /// Does nothing if the activation has finished.
    pub fn cancel(&self, host: HostId, id: ActivationId) {
        if let Some(link) = &*self.link(host) {
            link.send(Order::Cancel(id));
        }
    }

    pub fn answer(&self, host: HostId, id: HostCallId, result: HostResult) {
        if let Some(link) = &*self.link(host) {
            link.send(Order::Answer(id, Box::new(result)));
        }
    }

    pub fn kill(&self, host: HostId) {
        if let Some(link) = &*self.link(host) {
            link.kill.notify_one();
        }
    }

    fn link(&self, host: HostId) -> std::sync::MutexGuard<'_, Option<Link>> {
        self.links[usize::from(host.0)].lock().expect("nothing panics under this lock")
    }
}

async fn keep(host: HostId, mut place: Place, settings: Settings, events: mpsc::Sender<HostEvent>) {
    while let Some(mut child) = place.fill(&settings).await {
        let (sender, orders) = mpsc::channel(settings.cells as usize * ORDERS_PER_CELL_MAX);
        let kill = Arc::new(Notify::new());
        let pid = child.process.id().expect("the child has not been reaped");
        let link = Link { host, pid, orders: sender, kill: kill.clone() };
        let life = async {
            events.send(HostEvent::Up(host, link)).await.ok()?;
            tokio::select! {
                biased;
                () = kill.notified() => None,
                ended = relay(host, &mut child.wire, orders, &events) => ended,
            }
        };
        place.unless_closed(life).await;
        let status = child.end().await;
        match place.unless_closed(events.send(HostEvent::Down(host))).await {
            Some(Ok(())) => tracing::warn!("cell host {} ended with {status}", host.0),
            _ => return,
        }
    }
}

/// Runs until the process, its link or the reader of the events is gone.
async fn relay(
    host: HostId,
    wire: &mut Wire,
    mut orders: mpsc::Receiver<Order>,
    events: &mpsc::Sender<HostEvent>,
) -> Option<()> {
    let mut last_beat = now();
    loop {
        let report = tokio::select! {
            biased;
            order = orders.recv() => {
                wire.queue(&order?);
                continue;
            }
            report = wire.next() => report.ok()?,
        };
        // A beat may be stuck behind large responses, which show just as well that the loop turns.
        if matches!(report, Report::Beat) || now() - last_beat > BEAT_INTERVAL * 3 / 2 {
            last_beat = now();
            events.send(HostEvent::Beat(host)).await.ok()?;
        }
        match report {
            Report::Beat => {}
            Report::Finished(it) => events.send(HostEvent::Finished(host, it)).await.ok()?,
            Report::Guest(it) => events.send(HostEvent::Guest(it)).await.ok()?,
        }
    }
}
