//! A turn of the core: it is fed events, and its effects are carried out.
//!
//! Nothing in a turn blocks or waits for room, and any thread may take one (`executor.rs`). The clock is
//! read after a turn's events are taken, and again before they are acted on, because the process may have been frozen.

mod alarm;
mod call_thread;
pub(crate) mod disk;
mod executor;
mod files;
mod inputs;
mod lines;
mod ports;
mod reads;
mod seat;
mod usage;

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::SystemTime;

use rustix::process::{Pid, getpriority_process, setpriority_process};
use tokio::sync::{Notify, mpsc, oneshot};
use torpor_cell::{Heap, HostEvent, Hosts, now};
use torpor_core::Node;
use torpor_core::config::{Bounds, Config, TICK};
use torpor_core::event::{Effect, Event, RequestId};
use torpor_core::telemetry::stored;
use torpor_model::activation::HostId;
use torpor_model::logs::CallOutput;
use torpor_model::{Digest, Instant};
use torpor_state::disk::Recovered;
use torpor_state::map::NodeId;
use torpor_store::UsageJournal;

use self::alarm::Alarm;
use self::call_thread::CallThread;
use self::disk::DiskThreads;
use self::executor::DeferredWork;
use self::files::FileHost;
use self::inputs::ControlClient;
pub(crate) use self::inputs::{Inbox, Input, Inputs, Inspection, LaneInput, inputs};
pub(crate) use self::ports::{End, Gathered, OpenEnd, poll_gather};
pub(crate) use self::seat::{ControlSeat, Seat, Steps};
use self::usage::UsageWriter;
use crate::code::{CodeService, ReadAhead};
use crate::edge::{AwaitedBodies, Debts};
use crate::links::{Links, Sent};
use crate::metrics::Metrics;
use crate::outbound::Outbound;
use crate::recorder::{Recorder, Task};
use crate::responses::Room;
use crate::sockets::HeldSockets;
use crate::workers::Workers;

/// Where effects go.
pub(crate) struct Outputs {
    pub links: Arc<Links>,
    pub disk: DiskThreads,
    pub hosts: Hosts,
    pub outbound: Outbound,
    pub room: Room,
    pub awaited: Arc<AwaitedBodies>,
    pub debts: Arc<Debts>,
    pub removal: Arc<Notify>,
    pub sockets: HeldSockets,
    pub code: Arc<CodeService>,
    pub read_ahead: ReadAhead,
    pub metrics: Arc<Metrics>,
    pub recorder: Recorder,
}

pub(crate) struct CoreThread {
    stop: oneshot::Sender<()>,
    thread: JoinHandle<Vec<CallOutput>>,
}

impl CoreThread {
    /// Returns once the cell hosts are reaped, with the node's last lines.
    pub fn stop(self) -> Vec<CallOutput> {
        drop(self.stop);
        self.thread.join().expect("a panic ends the process")
    }
}

struct Driver {
    node: Node,
    bounds: Bounds,
    inputs: Inputs,
    outputs: Outputs,
    files: FileHost,
    inbox: Inbox,
    alarm: Alarm,
    usage: UsageWriter,
    /// The inputs of this turn, and a buffer for its effects.
    batch: Vec<Input>,
    effects: Vec<Effect>,
    wall_clock_due: Instant,
    /// What the core has yet to answer, so its bound is theirs.
    controls: HashMap<RequestId, Box<ControlClient>>,
    /// Peers for which an envelope was dropped in the last turn.
    dropped: BTreeSet<NodeId>,
    /// The peers whose lanes for calls were filled when they were last looked at.
    filled: BTreeSet<NodeId>,
}

/// `host_lives` tells of hosts that come and go.
pub(crate) fn start(
    (config, recovered): (Config, Recovered),
    (inputs, inbox): (Inputs, Inbox),
    host_lives: mpsc::Receiver<HostEvent>,
    outputs: Outputs,
    workers: &Workers,
) -> io::Result<CoreThread> {
    let (executor, wall_clock_due) = (inputs.executor.clone(), Instant(0));
    let cluster = Digest::of(outputs.links.credentials.charter.cluster_id.as_str().as_bytes());
    let (usage, usage_left) = UsageJournal::open(cluster, config.node);
    let (bounds, mut node) = (config.bounds, Node::new(config, recovered, now()));
    node.resume_usage(&usage_left);
    node.share_body_budget(outputs.room.bodies.clone());
    node.handle(now(), Event::Notices(outputs.links.notices.known().notices.clone()));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .on_thread_park(Heap::tidy_now_and_then)
        .enable_io()
        .build()?;
    let (alarm, alarm_listener) = {
        let _context = runtime.enter();
        Alarm::new()?
    };
    let (batch, effects, controls, dropped, filled) = Default::default();
    let files =
        FileHost::start(outputs.code.reader.clone(), inputs.clone(), workers.without_spares())?;
    executor.open(Driver {
        node,
        bounds,
        inputs,
        outputs,
        files,
        inbox,
        alarm,
        usage: UsageWriter::new(usage),
        batch,
        effects,
        wall_clock_due,
        controls,
        dropped,
        filled,
    });
    for call_thread in 0..executor.call_threads.len() {
        let _context = workers.runtime(call_thread).enter();
        tokio::spawn(CallThread::run(
            executor.clone(),
            call_thread,
            executor.channels().listen(call_thread)?,
        ));
    }
    let (stop, stopped) = oneshot::channel();
    let thread = std::thread::Builder::new().name("core".into()).spawn(move || {
        Heap::enable_thread_cache();
        runtime.block_on(async {
            tokio::select! {
                _ = stopped => {}
                () = executor.keep(alarm_listener, host_lives) => {}
            }
        });
        executor.close().map(|driver| driver.node.end(now())).unwrap_or_default()
    })?;
    Ok(CoreThread { stop, thread })
}

impl Driver {
    fn turn(&mut self, deferred: &mut DeferredWork) {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let taken = now();
        self.node.note_wall_clock(taken, unix);
        if taken >= self.wall_clock_due {
            self.wall_clock_due = taken + TICK;
            self.node.handle(taken, Event::WallClock(unix));
        }
        // Not in the turn that dropped it, so that sending again in answer to this cannot spin.
        while let Some(peer) = self.dropped.pop_first() {
            self.node.handle(taken, Event::LinkBroke { peer });
        }
        self.filled.retain(|peer| self.outputs.links.is_filled(*peer));
        self.node.note_filled_links(&self.filled);
        self.node.pause_large_outcomes(self.outputs.room.lagging_tenants());
        self.node.note_rests(taken, |host| self.inputs.executor.channels().rests(host));
        let mut batch = std::mem::take(&mut self.batch);
        let mut effects = std::mem::take(&mut self.effects);
        for input in batch.drain(..) {
            if let Some(event) = self.accept(input, taken) {
                self.node.handle(taken, event);
            }
        }
        self.node.poll(now(), &mut effects);
        self.node.take_usage().into_iter().for_each(|steps| self.usage.write(steps));
        effects.drain(..).for_each(|effect| self.carry_out(effect, deferred));
        (self.batch, self.effects) = (batch, effects);
        self.alarm.set(self.node.next_wakeup(), now());
    }

    fn accept(&mut self, input: Input, now: Instant) -> Option<Event> {
        Some(match input {
            Input::Event { event, .. } => *event,
            Input::Call { id, call, arrived } => Event::Call { id, call: *call, arrived },
            Input::HungUp { id } => Event::HungUp { id },
            Input::Control { id, request, client } => {
                self.controls.insert(id, client);
                Event::Control { id, request: *request }
            }
            Input::Frame(from, frame) => {
                self.node.handle_frame(now, from, frame);
                return None;
            }
            Input::Host(HostEvent::Frame(host, from, frame)) => {
                self.node.handle_guests_frame(now, host, from, frame);
                return None;
            }
            Input::AlarmRang => {
                self.alarm.clear();
                return None;
            }
            Input::Inspect(reply) => {
                let _client_left = reply.send(Inspection {
                    status: self.node.status(now),
                    cluster: self.node.cluster_status(),
                    has_left: self.node.has_left(),
                    tables: self.node.gauges().into(),
                    job_backlog: self.node.job_backlog(),
                    levels: self.outputs.disk.levels(&self.bounds).into(),
                });
                return None;
            }
            Input::Greet(reply) => {
                let _client_left = reply.send(self.node.greet_members(now));
                return None;
            }
            Input::Host(HostEvent::Up(host, link)) => {
                lower_priority(link.pid());
                self.outputs.hosts.attach(link);
                Event::HostUp(host)
            }
            Input::Host(HostEvent::Beat(host)) => Event::HostBeat(host),
            Input::Host(HostEvent::Responded(host, responded)) => Event::Responded(host, responded),
            Input::Host(HostEvent::Finished(host, finished)) => Event::Finished(host, finished),
            Input::Host(HostEvent::Guest(host, message)) => Event::Guest(host, message),
            Input::Host(HostEvent::Down(host)) => Event::HostDown(host),
        })
    }

    fn carry_out(&mut self, effect: Effect, deferred: &mut DeferredWork) {
        let Outputs { links, disk, hosts, code, .. } = &self.outputs;
        let files = &self.files;
        match effect {
            Effect::Reply { id, reply } => deferred.replies.push((id, reply)),
            Effect::Frame(to, frame) => self.inputs.ports.deliver(to, frame, &mut deferred.tasks),
            Effect::Channel(effect) => self.outputs.sockets.carry_out(effect, &mut deferred.tasks),
            Effect::ServeFiles(order) => files.serve(order),
            Effect::FilesRepaired { id, whole } => deferred.tasks.extend(files.repaired(id, whole)),
            Effect::Cancel { host: HostId::FILES, id } => deferred.tasks.extend(files.cancel(id)),
            Effect::GuestFrame { host: HostId::FILES, end, frame, .. } => {
                deferred.tasks.extend(files.pass_frame(end.activation, frame))
            }
            Effect::GuestFrame { host, end, tenant, frame } => {
                hosts.pass_frame(host, end, tenant, frame)
            }
            Effect::ControlReply { id, reply } => {
                let client = self.controls.remove(&id).expect("a request gets one reply");
                let _client_left = client.answer.send(reply);
            }
            Effect::Send { to, lane, envelope } => {
                match links.send(to, lane, envelope, &mut deferred.wakes) {
                    Sent::Queued => {}
                    Sent::Filled => _ = self.filled.insert(to),
                    Sent::Dropped => _ = self.dropped.insert(to),
                }
            }
            Effect::Write(write) => deferred.tasks.extend(disk.write(write)),
            Effect::Read { id, read } => deferred.tasks.extend(disk.read(id, read)),
            Effect::ReleaseSnapshot { group, reader } => {
                deferred.tasks.extend(disk.release_snapshot(group, reader))
            }
            Effect::PushCode { upload, to } => {
                let bundle = self.controls.get(&upload).and_then(|client| client.bundle.clone());
                let push = bundle.expect("an upload holds its code").push(code.clone(), to);
                self.report(async move { Event::CodePushed { upload, to, synced: push.await } });
            }
            Effect::FetchCode { component, from } => {
                let fetch = code.clone().fetch(from, component);
                self.report(async move { Event::CodeFetched { component, synced: fetch.await } });
            }
            Effect::Code(effect) => {
                self.report(code.clone().carry_out(effect, disk.store.clone(), hosts.channels()))
            }
            Effect::ReadCodeAhead(components) => self.outputs.read_ahead.ask(components),
            Effect::Run { host, activation } => {
                self.outputs.metrics.activations.inc();
                hosts.run(host, activation);
            }
            Effect::Cancel { host, id } => hosts.cancel(host, id),
            Effect::AskIfGone(peer) => _ = code.runtime.spawn(links.clone().ask_if_gone(peer)),
            Effect::KillHost(host) => hosts.kill(host),
            Effect::Answer { host, id, tenant, result } => {
                let result = self.outputs.room.carry(&tenant, result);
                hosts.answer(host, id, tenant, result);
            }
            Effect::SendOutbound { id, owner, outbound, valid_until, timeout } => {
                self.outputs.outbound.send(id, owner, *outbound, valid_until, timeout);
            }
            Effect::AbortOutbound(id) => self.outputs.outbound.abort(id),
            Effect::ClockDoubted(span) => {
                self.inputs.name_copies.lock().end_all(*span.end());
                self.outputs.recorder.ask(Task::Doubt(span));
            }
            Effect::Present(present) => self.outputs.recorder.logs.set_present(present),
            Effect::Upgrade(effect) => self.outputs.links.orders.take(effect),
            Effect::Map(map) => {
                self.outputs.outbound.follow(&map);
                self.outputs.links.follow(map);
            }
            Effect::Announce(notice) => self.outputs.links.announce(notice),
            Effect::FindOldestBody => {
                // A WebSocket's close is a call that has yet to come too.
                let oldest = [self.outputs.awaited.oldest(), self.outputs.debts.oldest()];
                let event = Event::OldestBody(oldest.into_iter().flatten().min()).into();
                self.inputs.executor.post([Input::Event { event, _claim: None }].into_iter());
            }
            Effect::DismissClients => self.outputs.removal.notify_one(),
            Effect::Called(service, record) => self.outputs.recorder.add(Some(service), *record),
            Effect::Printed(output) => self.outputs.recorder.add_output(*output),
            Effect::ReadLines(read) => {
                self.outputs.recorder.logs.ask(stored::Task::ReadLines(read))
            }
            Effect::Ran(ran) => self.outputs.recorder.ask(Task::Ran(ran)),
            Effect::Survey(survey) => self.outputs.recorder.ask(Task::Survey(survey)),
            Effect::ForgetCalls { tenant, up_to } => {
                self.outputs.recorder.ask(Task::Forget(tenant, up_to))
            }
            Effect::Note { note, group } => self.outputs.metrics.note(note, group),
        }
    }

    /// Runs work on code elsewhere, and gives its result to the core.
    fn report(&self, work: impl Future<Output = Event> + Send + 'static) {
        let inputs = self.inputs.clone();
        self.outputs.code.runtime.spawn(async move { inputs.complete(work.await).await });
    }
}

/// Reaches the thread that runs guests, and leaves the one that interrupts them as prompt as it was.
fn lower_priority(host: u32) {
    let host = Pid::from_raw(host as i32).expect("a child has a pid");
    let lower = |ours| setpriority_process(Some(host), ours + Hosts::NICENESS);
    let _host_died = getpriority_process(None).and_then(lower);
}
