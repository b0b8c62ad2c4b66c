//! The node's handle on its cell hosts: a fixed set of processes, each replaced when it dies.
//!
//! Orders go over a [`Link`], which leads to one process and never to its replacement. The node
//! attaches a new link only when it handles `Up`, and by then it has handled the `Down` before it.
//! So whatever it sent while it still believed in the old process is dropped.

mod bell;
mod calls;
mod channel;
mod channels;
mod code_cache;
mod code_file;
mod code_pages;
mod images;
mod machine;
mod process;
mod reporter;
mod router;
mod streams;
mod turns;

use std::io;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc};
use torpor_model::activation::{Activation, ActivationId, Ending, Finished, HostId, Responded};
use torpor_model::host_call::{FromGuest, HostCallId, HostResult};
use torpor_model::stream::{Frame, GuestEnd};
use torpor_model::{Digest, Name};

pub use self::channels::HostChannels;
pub use self::code_file::Missed;
use self::process::Settings;
pub use self::process::cell_host_main;
use self::router::Answer;
pub(crate) use self::router::HostCallRouter;
pub(crate) use self::turns::end_turn;
use crate::child::{ChildCommand, Place, Supervisor};
use crate::engine::{CELLS_MAX, NARROW_CELLS_PER_WIDE};
use crate::now;
use crate::wire::{Message, Record};

pub const BEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A cell needs a run, a cancel and its answers. The rest is for those that crossed a `Finished`.
const ORDERS_PER_CELL_MAX: usize = 64;
const MISSED_REPORTS_MAX: usize = 512;

#[derive(Clone, Debug)]
pub struct HostsConfig {
    pub command: ChildCommand,
    pub hosts: u16,
    /// For each host. Together they may be as large as [`CELLS_MAX`] wide ones.
    pub cells: u32,
    /// So many of them take only guests with one memory and one stack.
    pub narrow_cells: u32,
    pub code_dir: PathBuf,
    /// The loaded native code that each host keeps.
    pub cache_bytes_max: u64,
    /// Loaded code ages this often, and is let go after a few rounds without a call.
    pub cache_round: Duration,
    /// What the calls on each host may hold together: memories, tables, handles and bodies.
    pub memory_bytes_max: u64,
    /// Whether hosts [keep nothing freed](crate::Heap::keep_nothing_freed).
    pub is_frugal: bool,
    /// The threads that poll the [`HostChannels`], and so get all events but `Up` and `Down`. With none,
    /// the hosts' own thread does, at the price of two more crossings for each call.
    pub polling_threads: usize,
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
            narrow_cells: 0,
            code_dir: code_dir.into(),
            cache_bytes_max: 256 << 20,
            cache_round: Duration::from_secs(60),
            memory_bytes_max: 2 << 30,
            is_frugal: false,
            polling_threads: 0,
        }
    }
}

/// For each host these come in order: `Up`, any number of the others, `Down`, and again.
#[derive(Debug)]
pub enum HostEvent {
    /// Ready for work, once the link is given to [`Hosts::attach`].
    Up(HostId, Link),
    /// The host's event loop is turning.
    Beat(HostId),
    Responded(HostId, Responded),
    Finished(HostId, Finished),
    /// Comes before the `Finished` of its activation.
    Guest(HostId, FromGuest),
    Frame(HostId, GuestEnd, Frame),
    /// The process is dead and reaped, and its unfinished calls will never finish.
    Down(HostId),
}

/// The way to one host process.
#[derive(Debug)]
pub struct Link {
    host: HostId,
    pid: u32,
    kill: Arc<Notify>,
}

impl Link {
    pub fn pid(&self) -> u32 {
        self.pid
    }
}

#[derive(Debug, Serialize, Deserialize)]
enum Order {
    Run(Box<Activation>),
    /// Takes the place of a `Run` whose wait ended before its body could be sent.
    Refuse(ActivationId),
    Cancel(ActivationId),
    Answer(HostCallId, Box<Answer>, #[serde(skip)] Option<Name>),
    Frame(GuestEnd, Frame, #[serde(skip)] Option<Name>),
    /// No later call may use what is loaded of these components.
    Forget(Vec<Digest>),
}

impl Order {
    /// With its tenant, for an order that can be large.
    fn activation(&self) -> Option<(ActivationId, Option<&Name>)> {
        Some(match self {
            Order::Run(activation) => (activation.lease.id, Some(&activation.service.tenant)),
            Order::Refuse(id) | Order::Cancel(id) => (*id, None),
            Order::Answer(id, _, tenant) => (id.activation, tenant.as_ref()),
            Order::Frame(end, _, tenant) => (end.activation, tenant.as_ref()),
            Order::Forget(_) => return None,
        })
    }
}

impl Message for Order {
    fn body(&mut self) -> Option<&mut Bytes> {
        match self {
            Order::Run(activation) => Some(&mut activation.request.body),
            Order::Frame(_, frame, _) => frame.data_mut(),
            _ => None,
        }
    }
}

/// For an order that has waited in its tenant's queue.
impl From<Order> for Record {
    fn from(order: Order) -> Record {
        Record::of(&mut match order {
            Order::Run(it) if now() >= it.lease.turn_by.0 => Order::Refuse(it.lease.id),
            order => order,
        })
    }
}

#[derive(Serialize, Deserialize)]
enum Report {
    Beat,
    Responded(Responded),
    Finished(Finished),
    Guest(FromGuest),
    Missed(Missed),
    Frame(GuestEnd, Frame),
}

impl Message for Report {
    fn body(&mut self) -> Option<&mut Bytes> {
        match self {
            Report::Responded(Responded { response, .. })
            | Report::Finished(Finished { ending: Ending::Answered(response), .. }) => {
                Some(&mut response.body)
            }
            Report::Frame(_, frame) => frame.data_mut(),
            _ => None,
        }
    }
}

impl Report {
    fn activation(&self) -> Option<ActivationId> {
        match self {
            Report::Beat | Report::Missed(_) => None,
            Report::Responded(Responded { id, .. }) | Report::Finished(Finished { id, .. }) => {
                Some(*id)
            }
            Report::Guest(FromGuest::Call(id, _) | FromGuest::Abandoned(id)) => Some(id.activation),
            Report::Frame(end, _) => Some(end.activation),
            Report::Guest(FromGuest::Output(output)) => Some(output.activation),
        }
    }
}

/// No method blocks or needs a runtime. Dropping it kills and reaps the processes.
pub struct Hosts {
    channels: Arc<HostChannels>,
    relayed: bool,
    missed: Mutex<Option<Receiver<Missed>>>,
    _supervisor: Supervisor,
}

impl Hosts {
    /// For a host's work, above the node's own. It leaves the front three quarters of a contested
    /// core, for heartbeats and refusals.
    pub const NICENESS: i32 = 5;

    pub fn start(config: HostsConfig, events: mpsc::Sender<HostEvent>) -> io::Result<Hosts> {
        let HostsConfig {
            hosts, cells, cache_bytes_max, memory_bytes_max, polling_threads, ..
        } = config;
        let wide_cells = cells.saturating_sub(config.narrow_cells);
        if wide_cells == 0 || wide_cells + config.narrow_cells / NARROW_CELLS_PER_WIDE > CELLS_MAX {
            let message = format!("a cell host has from 1 to {CELLS_MAX} cells, not {cells}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let (code_dir, cache_round, is_frugal) =
            (config.code_dir.into(), config.cache_round, config.is_frugal);
        let settings = Settings {
            cells,
            wide_cells,
            code_dir,
            cache_bytes_max,
            cache_round,
            memory_bytes_max,
            is_frugal,
        };
        let (orders_max, relayed) = (cells as usize * ORDERS_PER_CELL_MAX, polling_threads == 0);
        let event_fds = if relayed { hosts.into() } else { polling_threads };
        let (misses, missed) = sync_channel(MISSED_REPORTS_MAX);
        let channels = Arc::new(HostChannels::new(hosts, orders_max, event_fds, &misses)?);
        let keep = |index, place| {
            let (host, channels, events) = (HostId(index as u16), channels.clone(), events.clone());
            Keeper { host, channels, relayed, events }.keep(place, settings.clone())
        };
        let _supervisor = Supervisor::start("cell-hosts", &config.command, hosts.into(), keep)?;
        Ok(Hosts { channels, relayed, missed: Some(missed).into(), _supervisor })
    }

    /// Only once. Reports that find it full are dropped.
    pub fn take_missed(&self) -> Receiver<Missed> {
        self.missed.lock().ok().and_then(|mut it| it.take()).expect("it is taken once")
    }

    pub fn channels(&self) -> Arc<HostChannels> {
        self.channels.clone()
    }

    /// Call this where `Up` is handled, in order with the calls of [`Hosts::run`].
    pub fn attach(&self, link: Link) {
        let event_fd = if self.relayed { link.host.0.into() } else { 0 };
        self.channels.channel(link.host).attach(link);
        // The host may have signalled before anybody listened.
        self.channels.signal(event_fd);
    }

    /// The host must have a free cell. It answers with one `Finished`, unless it goes `Down`.
    pub fn run(&self, host: HostId, activation: impl Into<Box<Activation>>) {
        self.order(host, Order::Run(activation.into()));
    }

    /// Does nothing if the activation has finished.
    pub fn cancel(&self, host: HostId, id: ActivationId) {
        self.order(host, Order::Cancel(id));
    }

    pub fn answer(&self, host: HostId, id: HostCallId, tenant: Name, result: HostResult) {
        self.order(host, Order::Answer(id, Box::new(Answer(result, 0)), Some(tenant)));
    }

    pub fn pass_frame(&self, host: HostId, end: GuestEnd, tenant: Name, frame: Frame) {
        self.order(host, Order::Frame(end, frame, Some(tenant)));
    }

    pub fn kill(&self, host: HostId) {
        self.channels.channel(host).kill();
    }

    fn order(&self, host: HostId, order: Order) {
        self.channels.push(host, order);
        if self.relayed {
            self.channels.send(Some(host.0.into()));
        }
    }
}

/// Looks after one place.
struct Keeper {
    host: HostId,
    channels: Arc<HostChannels>,
    relayed: bool,
    events: mpsc::Sender<HostEvent>,
}

impl Keeper {
    async fn keep(self, mut place: Place, settings: Settings) {
        let (host, channel) = (self.host, self.channels.channel(self.host));
        while let Some(mut child) = place.fill(&settings, &self.channels.files(host)).await {
            let (link, kill) = channel.open(child.process.id().expect("it has not been reaped"));
            let life = async {
                self.events.send(HostEvent::Up(host, link)).await.ok()?;
                tokio::select! {
                    () = kill.notified() => None,
                    _ = child.wire.next::<()>() => None,
                    ended = self.relay(), if self.relayed => ended,
                }
            };
            place.unless_closed(life).await;
            let status = child.end().await;
            channel.close();
            match place.unless_closed(self.events.send(HostEvent::Down(host))).await {
                Some(Ok(())) => {
                    tracing::warn!(event = "HostEnded", host = host.0, %status, "a cell host ended")
                }
                _ => return,
            }
        }
    }

    /// Runs until the reader of the events is gone.
    async fn relay(&self) -> Option<()> {
        let (channel, mut events) = (self.channels.channel(self.host), Vec::new());
        let listener = self.channels.listen(self.host.0.into()).ok()?;
        loop {
            channel.send(Some(self.host.0.into()));
            channel.receive(&mut events, &|_| ());
            for event in events.drain(..) {
                self.events.send(event).await.ok()?;
            }
            listener.wait().await;
        }
    }
}
