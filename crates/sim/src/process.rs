//! The driver of one node, shaped like the server's: a batch of events, a poll, and the effects.
//!
//! A fault can strike between any two of these, so a step may be finished seconds after it began.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use torpor_core::Node;
use torpor_core::config::Bounds;
use torpor_core::event::{Effect, Event, Port};
use torpor_core::telemetry::stored::Task;
use torpor_model::Instant;
use torpor_model::activation::{ActivationId, HostId};
use torpor_model::stream::{Frame, GuestEnd};
use torpor_state::disk::Track;
use torpor_state::map::NodeId;
use torpor_store::Store;

use crate::dice::{ms, us};
use crate::faults::Moment;
use crate::files::FileCalls;
use crate::hosts::Host;
use crate::observer::Heard;
use crate::rare::{Rare, State};
use crate::recorder::Recorder;
use crate::trace::trace;
use crate::world::{Happening, World};

/// The most that passes from an event or a timer to its step. Events in between form a batch.
pub const STEP_DELAY_MAX: Duration = us(200);

#[expect(clippy::large_enum_variant, reason = "nearly all are events")]
pub enum Input {
    /// For an envelope, with what its sender had heard.
    Event(Event, Option<Rc<Heard>>),
    Frame(Port, Frame),
    GuestFrame(HostId, GuestEnd, Frame),
}

pub struct Process {
    pub node: Node,
    pub store: Store,
    pub hosts: Vec<Host>,
    pub file_calls: FileCalls,
    pub recorder: Recorder,
    pub heard: Rc<Heard>,
    pub inbox: VecDeque<Input>,
    /// Set while it is frozen.
    pub thaw_at: Option<Instant>,
    /// The tasks of its driver that became due meanwhile.
    pub after_thaw: Vec<Happening>,
    /// What waits for its clock to go on, and until which time. Whoever carries it out takes it.
    pub put_off: Vec<(Instant, Rc<Cell<Option<Happening>>>)>,
    /// Set from the signal on. The node itself knows later, and not at all while it is frozen.
    pub is_asked_to_stop: bool,
    /// For each track.
    pub writing: [bool; Track::ALL.len()],
    /// When the last read of a snapshot is done, because those keep their order.
    pub snapshots_idle_at: Instant,
    outbox: VecDeque<Effect>,
    /// Whether a step is on the agenda.
    roused: bool,
    must_poll: bool,
    timer: Instant,
}

impl Process {
    pub fn new(
        node: Node,
        store: Store,
        bounds: Bounds,
        nodes: usize,
        recorder: Recorder,
    ) -> Process {
        Process {
            node,
            store,
            recorder,
            hosts: (0..bounds.hosts).map(|_| Host::new(bounds.cells_per_host)).collect(),
            file_calls: FileCalls::new(),
            heard: Rc::new(Heard::new(nodes)),
            inbox: VecDeque::new(),
            thaw_at: None,
            after_thaw: Vec::new(),
            put_off: Vec::new(),
            is_asked_to_stop: false,
            writing: Default::default(),
            snapshots_idle_at: Instant(0),
            outbox: VecDeque::new(),
            roused: false,
            must_poll: false,
            timer: Instant::NEVER,
        }
    }

    /// Whether its last step has ordered that run stopped, and the order has yet to leave.
    pub fn is_cancelling(&self, run: ActivationId) -> bool {
        self.outbox.iter().any(|it| matches!(it, Effect::Cancel { id, .. } if *id == run))
    }

    /// What it would do next.
    fn moment(&self) -> Option<Moment> {
        let effect = self.outbox.front().map(Moment::of_effect);
        let event = || {
            self.inbox.front().map(|input| match input {
                Input::Event(event, _) => Moment::of_event(event),
                _ => Moment::Other,
            })
        };
        effect.or_else(event).or(self.must_poll.then_some(Moment::Other))
    }
}

impl World {
    /// Gives the node an event, if it is up.
    pub fn tell(&mut self, node: NodeId, event: Event) {
        self.give(node, Input::Event(event, None));
    }

    /// The same after `delay`, unless the present process has ended by then.
    pub fn tell_after(&mut self, node: NodeId, delay: Duration, event: Event) {
        self.after_in(node, delay, move |world| world.tell(node, event));
    }

    pub fn give(&mut self, node: NodeId, input: Input) {
        if let Some(process) = &mut self.machines[node].process {
            process.inbox.push_back(input);
            self.rouse(node);
        }
    }

    pub fn rouse(&mut self, node: NodeId) {
        let process = self.process(node);
        process.must_poll = true;
        if process.thaw_at.is_none() && !process.roused {
            process.roused = true;
            let delay = self.dice.between(STEP_DELAY_MAX / 20, STEP_DELAY_MAX);
            self.after_in(node, delay, move |world| world.step(node));
        }
    }

    fn step(&mut self, node: NodeId) {
        self.process(node).roused = false;
        while self.machines[node].is_awake() {
            let Some(moment) = self.process(node).moment() else { return };
            match self.faults.spring(node, moment, &mut self.dice) {
                None => self.advance(node),
                Some(ambush) => {
                    if ambush.after {
                        self.advance(node);
                    }
                    let effects_wait = !self.process(node).outbox.is_empty();
                    self.strike(ambush.fault, node, ambush.span);
                    let process = self.machines[node].process.as_ref();
                    if effects_wait && process.is_some_and(|it| it.thaw_at.is_some()) {
                        self.reach(Rare::FrozenBeforeEffect);
                    }
                }
            }
        }
    }

    fn advance(&mut self, node: NodeId) {
        let process = self.process(node);
        if let Some(effect) = process.outbox.pop_front() {
            self.perform(node, effect);
        } else if let Some(input) = process.inbox.pop_front() {
            self.handle(node, input);
        } else {
            self.poll(node);
        }
    }

    fn handle(&mut self, node: NodeId, input: Input) {
        let (now, unix) = (self.clock(node), ms(self.machines[node].clock.unix_ms(self.now)));
        self.process(node).node.note_wall_clock(now, unix);
        match input {
            Input::Event(event, heard) => return self.handle_event(node, event, heard),
            Input::Frame(from, frame) => {
                trace!(self, "n{} < {from:?} {frame:?}", node.0);
                self.process(node).node.handle_frame(now, from, frame);
            }
            Input::GuestFrame(host, from, frame) => {
                trace!(self, "n{} < {from:?} {frame:?}", node.0);
                self.process(node).node.handle_guests_frame(now, host, from, frame);
            }
        }
        self.observe_hearing(node, None);
    }

    fn handle_event(&mut self, node: NodeId, event: Event, heard: Option<Rc<Heard>>) {
        match &event {
            Event::Envelope { from, envelope } => {
                trace!(
                    self,
                    "n{} < n{} #{} sent at {}",
                    node.0,
                    from.0,
                    envelope.sequence,
                    envelope.sent.at.0
                );
            }
            event => trace!(self, "n{} < {event:?}", node.0),
        }
        self.observe_hearing(node, heard.as_deref());
        self.observe_event(node, &event);
        if let Event::Notices(notices) = &event {
            self.observe_notices(node, notices);
        }
        self.pay_for_event(node);
        let now = self.clock(node);
        let process = self.process(node);
        if let Event::HostUp(host) = event {
            process.hosts[usize::from(host.0)].attach();
        }
        process.node.handle(now, event);
    }

    fn poll(&mut self, node: NodeId) {
        self.observe_hearing(node, None);
        let (true_now, clock) = (self.now, self.machines[node].clock);
        let process = self.process(node);
        let mut effects = Vec::from(std::mem::take(&mut process.outbox));
        process.node.poll(clock.read(true_now), &mut effects);
        (process.outbox, process.must_poll) = (effects.into(), false);
        if let Some(steps) = process.node.take_usage() {
            let journal = &mut self.machines[node].usage_journal;
            journal.truncate(if steps.replaces { 0 } else { journal.len() });
            journal.extend(steps.bytes);
        }
        let process = self.process(node);
        let timer = clock.when(process.node.next_wakeup()).max(true_now);
        if timer < process.timer {
            process.timer = timer;
            self.after_in(node, timer - true_now, move |world| {
                if world.process(node).timer == timer {
                    world.process(node).timer = Instant::NEVER;
                    world.rouse(node);
                }
            });
        }
    }

    fn perform(&mut self, node: NodeId, effect: Effect) {
        match &effect {
            Effect::Send { to, lane, envelope } => {
                let (sequence, messages) = (envelope.sequence, &envelope.messages);
                let (from, to, at) = (node.0, to.0, envelope.sent.at.0);
                trace!(self, "n{from} > n{to} #{sequence} sent at {at}: {lane:?} {messages:?}");
            }
            effect => trace!(self, "n{} > {effect:?}", node.0),
        }
        self.observe_effect(node, &effect);
        match effect {
            Effect::Reply { id, reply } if self.is_stream(id) => self.answer_stream(id, reply),
            Effect::Answer { host, id, result, .. }
                if self.is_streaming_guest(node, id.activation) =>
            {
                self.answer_streaming_guest((node, host, id.activation), result)
            }
            Effect::Frame(Port::Client(id), frame) if self.is_stream(id) => {
                self.pass_to_client(id, frame)
            }
            Effect::Frame(Port::Client(id), frame) => self.pass_to_edge(id, frame),
            Effect::Frame(Port::Server(id), frame) => self.pass_to_server(node, id, frame),
            Effect::Channel(effect) => self.channel_effect(node, effect),
            Effect::ServeFiles(order) => self.serve_files(node, *order),
            Effect::FilesRepaired { id, whole } => self.report_repair(node, id, whole),
            Effect::Cancel { host: HostId::FILES, id } => self.cancel_file_call(node, id),
            Effect::GuestFrame { host: HostId::FILES, end, frame, .. } => {
                self.pass_to_file_call(node, end.activation, frame)
            }
            Effect::GuestFrame { host, end, frame, .. } => {
                self.pass_to_guest(node, host, end, frame)
            }
            Effect::Reply { id, reply } => self.answer_call(node, id, reply),
            Effect::ControlReply { id, reply } => self.answer_control(node, id, reply),
            Effect::Send { to, lane, envelope } => self.send(node, to, lane, &envelope),
            Effect::Write(write) => self.write(node, write),
            Effect::Read { id, read } => self.read(node, id, read),
            Effect::ReleaseSnapshot { group, reader } => self.release_snapshot(node, group, reader),
            Effect::PushCode { upload, to } => self.push_code(node, upload, to),
            Effect::FetchCode { component, from } => self.fetch_code(node, component, from),
            Effect::ReadCodeAhead(_) => {}
            Effect::Code(effect) => self.code_effect(node, effect),
            Effect::Run { host, activation } => self.run_on_host(node, host, *activation),
            Effect::Cancel { host, id } => self.cancel_on_host(node, host, id),
            // Every peer is told of a process that ends.
            Effect::AskIfGone(_) => {}
            Effect::KillHost(host) => self.kill_attached_host(node, host),
            Effect::Answer { host, id, result, .. } => self.answer_guest(node, host, id, result),
            Effect::SendOutbound { id, outbound, valid_until, .. } => {
                self.send_outbound(node, id, *outbound, valid_until.0);
            }
            Effect::AbortOutbound(id) => {
                self.set_connecting(node, id, false);
                self.disconnect_server(node, id);
            }
            Effect::Map(_) => {}
            Effect::Present(present) => self.note_present(node, present),
            Effect::Printed(output) => self.record_output(node, &output),
            Effect::ReadLines(read) => self.use_logs(node, Task::ReadLines(read)),
            Effect::Upgrade(effect) => self.upgrade_effect(node, effect),
            Effect::Called(service, record) => self.record_call(node, service, *record),
            Effect::Ran(ran) => self.record_cpu(node, ran),
            Effect::Survey(survey) => self.survey_calls(node, survey),
            Effect::ForgetCalls { tenant, up_to } => self.forget_calls(node, tenant, up_to),
            Effect::ClockDoubted(span) => self.doubt_calls(node, span),
            Effect::FindOldestBody => {
                let event = Event::OldestBody(self.clients.edge.oldest_body(node));
                self.tell_after(node, Duration::ZERO, event);
            }
            // Each simulated call has a connection of its own.
            Effect::DismissClients => {}
            Effect::Announce(notice) => self.announce(node, &notice),
            Effect::Note { note, .. } => self.count(State::Note(note)),
        }
    }
}
