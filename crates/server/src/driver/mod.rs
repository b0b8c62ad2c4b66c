//! The thread that owns the core: it feeds it events, and carries out its effects.
//!
//! Nothing on this thread blocks or waits for room. The clock is read after an event is taken, and
//! anew for each one, because the process may have been frozen since the last.

pub(crate) mod disk;
mod inputs;
mod lines;
mod seat;

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::SystemTime;

use rustix::process::{Pid, getpriority_process, setpriority_process};
use tokio::sync::oneshot;
use torpor_cell::{HostEvent, Hosts, now};
use torpor_core::Node;
use torpor_core::config::{Bounds, Config, TICK};
use torpor_core::disk::Recovered;
use torpor_core::event::{Effect, Event, RequestId};
use torpor_core::map::{GroupId, NodeId};
use torpor_core::note::Note;

use self::disk::DiskThreads;
use self::inputs::{Client, ControlClient};
pub(crate) use self::inputs::{Inbox, Input, Inputs, Inspection, LaneInput, inputs};
pub(crate) use self::seat::ControlSeat;
use crate::code::{CodeService, ReadAhead};
use crate::links::Links;
use crate::metrics::Metrics;
use crate::outbound::Outbound;
use crate::responses::Room;

/// Leaves the front three quarters of a contested core, for heartbeats and refusals.
const HOST_NICENESS: i32 = 5;

/// Where effects go.
pub(crate) struct Outputs {
    pub links: Arc<Links>,
    pub disk: DiskThreads,
    pub hosts: Hosts,
    pub outbound: Outbound,
    pub code: Arc<CodeService>,
    pub read_ahead: ReadAhead,
    pub metrics: Arc<Metrics>,
    pub room: Room,
}

pub(crate) struct CoreThread {
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl CoreThread {
    /// Returns once the cell hosts are reaped.
    pub fn stop(self) {
        drop(self.stop);
        self.thread.join().expect("a panic ends the process");
    }
}

struct Driver {
    node: Node,
    bounds: Bounds,
    inputs: Inputs,
    outputs: Outputs,
    /// These two hold what the core has yet to answer, so its bounds are theirs.
    calls: HashMap<RequestId, Client>,
    controls: HashMap<RequestId, ControlClient>,
    /// Peers for which an envelope was dropped in the last turn.
    dropped: BTreeSet<NodeId>,
}

pub(crate) fn start(
    config: Config,
    recovered: Recovered,
    inputs: Inputs,
    inbox: Inbox,
    outputs: Outputs,
) -> io::Result<CoreThread> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let (stop, stopped) = oneshot::channel();
    let thread = std::thread::Builder::new().name("core".into()).spawn(move || {
        let (bounds, node) = (config.bounds, Node::new(config, recovered, now()));
        let (calls, controls, dropped) = Default::default();
        let mut driver = Driver { node, bounds, inputs, outputs, calls, controls, dropped };
        runtime.block_on(driver.run(inbox, stopped));
    })?;
    Ok(CoreThread { stop, thread })
}

impl Driver {
    async fn run(&mut self, mut inbox: Inbox, mut stopped: oneshot::Receiver<()>) {
        let (mut batch, mut effects) = (Vec::new(), Vec::new());
        let mut wall_clock_due = now();
        loop {
            if now() >= wall_clock_due {
                wall_clock_due = now() + TICK;
                let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                self.node.handle(now(), Event::WallClock(unix));
            }
            self.node.poll(now(), &mut effects);
            effects.drain(..).for_each(|effect| self.carry_out(effect));
            tokio::select! {
                biased;
                _ = &mut stopped => return,
                () = inbox.take(&mut batch) => {}
                () = tokio::time::sleep(self.node.next_wakeup() - now()) => {}
            }
            // Only after the wait, so that sending again in answer to this cannot spin.
            while let Some(peer) = self.dropped.pop_first() {
                self.node.handle(now(), Event::LinkBroke { peer });
            }
            for input in batch.drain(..) {
                if let Some(event) = self.accept(input) {
                    self.node.handle(now(), event);
                }
            }
        }
    }

    fn accept(&mut self, input: Input) -> Option<Event> {
        Some(match input {
            Input::Event { event, .. } => event,
            Input::Call { id, call, arrived, client } => {
                self.calls.insert(id, client);
                Event::Call { id, call, arrived }
            }
            Input::HungUp { id, .. } => self.calls.remove(&id).map(|_| Event::HungUp { id })?,
            Input::Control { id, request, client } => {
                self.controls.insert(id, client);
                Event::Control { id, request }
            }
            Input::Inspect(reply) => {
                let _client_left = reply.send(Inspection {
                    status: self.node.status(now()),
                    tables: self.node.gauges().into(),
                    levels: self.outputs.disk.levels(&self.bounds).into(),
                });
                return None;
            }
            Input::Host(HostEvent::Up(host, link)) => {
                lower_priority(link.pid());
                self.outputs.hosts.attach(link);
                Event::HostUp(host)
            }
            Input::Host(HostEvent::Beat(host)) => Event::HostBeat(host),
            Input::Host(HostEvent::Finished(host, finished)) => Event::Finished(host, finished),
            Input::Host(HostEvent::Guest(message)) => Event::Guest(message),
            Input::Host(HostEvent::Down(host)) => Event::HostDown(host),
        })
    }

    fn carry_out(&mut self, effect: Effect) {
        let Outputs { links, disk, hosts, code, room, .. } = &self.outputs;
        match effect {
            Effect::Reply { id, reply } => {
                // The client may have hung up in the very turn that made its reply.
                if let Some(Client { tenant, answer }) = self.calls.remove(&id) {
                    let place = room.place(Some(tenant), reply.body_bytes());
                    let _client_left = answer.send((reply, place));
                }
            }
            Effect::ControlReply { id, reply } => {
                let client = self.controls.remove(&id).expect("a request gets one reply");
                let _client_left = client.answer.send(reply);
            }
            Effect::Send { to, lane, envelope } => {
                if !links.send(to, lane, envelope) {
                    self.dropped.insert(to);
                }
            }
            Effect::Write(write) => disk.write(write),
            Effect::Read { id, read } => disk.read(id, read),
            Effect::ReleaseSnapshot { group, reader } => disk.release_snapshot(group, reader),
            Effect::PushCode { upload, to } => {
                let bundle = self.controls.get(&upload).and_then(|client| client.bundle.clone());
                let push = code.clone().push(to, bundle.expect("an upload holds its code"));
                self.report(async move { Event::CodePushed { upload, to, synced: push.await } });
            }
            Effect::FetchCode { component, from } => {
                let fetch = code.clone().fetch(from, component);
                self.report(async move { Event::CodeFetched { component, synced: fetch.await } });
            }
            Effect::ReadCodeAhead(components) => self.outputs.read_ahead.ask(components),
            Effect::Run { host, activation } => hosts.run(host, activation),
            Effect::Cancel { host, id } => hosts.cancel(host, id),
            Effect::KillHost(host) => hosts.kill(host),
            Effect::Answer { host, id, result } => hosts.answer(host, id, result),
            Effect::SendOutbound { id, tenant, outbound } => {
                self.outputs.outbound.send(id, tenant, *outbound);
            }
            Effect::AbortOutbound(id) => self.outputs.outbound.abort(id),
            Effect::Note { note, group } => self.note(note, group),
        }
    }

    /// Runs work on code elsewhere, and gives its result to the core.
    fn report(&self, work: impl Future<Output = Event> + Send + 'static) {
        let inputs = self.inputs.clone();
        self.outputs.code.runtime.spawn(async move { inputs.complete(work.await).await });
    }

    fn note(&self, note: Note, group: Option<GroupId>) {
        self.outputs.metrics.count_note(note);
        match group {
            _ if note.is_per_call() => {}
            Some(group) => tracing::info!("{group}: {}", note.text()),
            None => tracing::info!("{}", note.text()),
        }
    }
}

/// Reaches the thread that runs guests, and leaves the one that interrupts them as prompt as it was.
fn lower_priority(host: u32) {
    let host = Pid::from_raw(host as i32).expect("a child has a pid");
    let lower = |ours| setpriority_process(Some(host), ours + HOST_NICENESS);
    let _host_died = getpriority_process(None).and_then(lower);
}
