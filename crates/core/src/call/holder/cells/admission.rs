//! Admission: a call starts at once, waits for a bounded time, or is refused.
//!
//! Cells are shared between tenants here. Each host shares its own CPU and memory, and may still refuse.

use std::time::Duration;

use torpor_fair::may_take;
use torpor_model::activation::{Activation, ActivationId, ActivationLease};
use torpor_model::limits::{Limits, TIMEOUT_MAX};
use torpor_model::overload::Overload;
use torpor_model::{Code, Instant, Name};
use torpor_state::planted::Bug;

use super::{Admitted, Cells, LAPSED, Stage, refuse, too_late};
use crate::call::{CallId, PinnedCall};
use crate::config::TICK;
use crate::event::Effect;
use crate::io::Io;
use crate::shard::lease::RouteLeases;
use crate::shares::OfTenant;
use crate::telemetry::note::Note;

/// Cells come free in bunches, as after a stall, so a line that has not moved yet may soon.
const CREDITED_CALLS: u32 = 16;
/// Copying a body to its host is no waiting. Into memory never used before, it can be this slow.
const BODY_PASSAGE_PER_KIB: Duration = Duration::from_micros(30);

impl Cells {
    /// Whether a new call would start at once, when this node's entry has `given` it calls already.
    pub fn has_cell_for(&self, tenant: &Name, given: u32) -> bool {
        // Some of those may still be on their way here, through a read or a claim.
        let coming = (given as usize).saturating_sub(self.jobs.len());
        let free_cells = self.hosts.free_cells().saturating_sub(coming);
        may_take(self.queue.held_by(tenant), free_cells) && self.next_in_line(free_cells).is_none()
    }

    fn may_start(&self, pinned: &PinnedCall) -> bool {
        self.has_cell_for(pinned.accepted.tenant(), 0)
            && !self.open_streams.hold_up(&pinned.accepted.call)
    }

    /// The call whose turn it is, and since when it has waited, if its tenant may have one of the free cells.
    pub(super) fn next_in_line(&self, free_cells: usize) -> Option<(CallId, Instant)> {
        let is_held_up = |id| {
            self.jobs.get(id).is_some_and(|it| self.open_streams.hold_up(&it.pinned.accepted.call))
        };
        let head = self.queue.heads().find(|it| !is_held_up(*it.item))?;
        may_take(head.held, free_cells).then_some((*head.item, head.since))
    }

    /// The calls of a tenant that have a cell, wait for one, or read files.
    pub(super) fn calls_of(&self, tenant: &Name) -> usize {
        self.queue.held_by(tenant) + self.queue.len_of(tenant) + self.files.tenants.held(tenant)
    }

    /// Whether a call that cannot start may wait for a cell until then.
    fn may_wait(&mut self, tenant: &Name, until: Instant, io: &Io) -> bool {
        let clock = io.now - Instant(0);
        if self.queue.is_empty() {
            self.pace.restart(CREDITED_CALLS, clock);
        }
        // Tenants take turns, so a call does not wait for all of a busier one's.
        let ahead = self.queue.len().min(self.queue.len_of(tenant) * self.queue.waiting_tenants());
        self.queue.has_room(tenant, io.config.bounds.queue_calls)
            && self.backlog.admits(self.pace.wait_behind(ahead, clock), until - io.now, io.now)
    }

    pub(super) fn enter(
        &mut self,
        pinned: Box<PinnedCall>,
        repairs: u8,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        if pinned.files().is_some() || self.may_start(&pinned) {
            return self.start(pinned, repairs, io.now, leases, io);
        }
        let id = pinned.accepted.id;
        // Cells run out for guests that take long, so this line leaves them most of their time.
        let latest = pinned.accepted.deadline.first_quarter_ends().max(io.now + TICK);
        let due = pinned.waits_until(io.now, io.config.bounds.queue_wait).min(latest);
        if !self.may_wait(pinned.accepted.tenant(), due, io) {
            io.note(Note::QueueFull, None);
            self.pressure.observe_refusal();
            return refuse(pinned, Overload::CellQueue.into(), io);
        }
        let ticket = self.queue.push(pinned.accepted.tenant(), id, 0, io.now);
        self.jobs.insert(id, due, Admitted::new(pinned, Stage::Queued { ticket }, repairs));
    }

    /// The call has waited for a cell since `entered`.
    pub(super) fn start(
        &mut self,
        pinned: Box<PinnedCall>,
        repairs: u8,
        entered: Instant,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let Some(lease_ends) = leases.ends(pinned.lease, io.now) else {
            return refuse(pinned, Code::RouteUnavailable.because(LAPSED), io);
        };
        let (id, deadline) = (pinned.accepted.id, pinned.accepted.deadline.at());
        let wanted_until = match io.planted(Bug::RunAbandoned) {
            false => {
                let accept_by = pinned.accepted.accept_by;
                pinned.start_by.min(io.peers.awaited_by_peer_until(id.entry, accept_by))
            }
            true => Instant::NEVER,
        };
        let start_by = lease_ends.min(wanted_until).min(deadline);
        if io.now >= start_by {
            return refuse(pinned, too_late(), io);
        }
        if pinned.files().is_some() {
            return self.serve_files(pinned, io);
        }
        if !self.open_streams.leave_room_for(&pinned.accepted.call.service) {
            return refuse(pinned, Overload::StreamCells.into(), io);
        }
        let key = io.config.secret_key.as_ref();
        let secrets = match pinned.revision().secrets.open(key, &pinned.accepted.call.service) {
            Ok(secrets) => secrets,
            Err(problem) => return refuse(pinned, problem, io),
        };
        let (activation, revision) = (ActivationId(io.number()), pinned.revision());
        if let Err(problem) = self.callers.admit(activation, &pinned, self.hosts.free_cells()) {
            return refuse(pinned, problem, io);
        }
        let (generation, tenant) = (pinned.record.generation, pinned.accepted.tenant());
        let host = self.hosts.choose(pinned.code(), tenant, self.queue.held_by(tenant), io.now);
        let passage = BODY_PASSAGE_PER_KIB * (pinned.accepted.call.request.body.len() >> 10) as u32;
        let turn_by = pinned.waits_until(io.now, io.config.bounds.queue_wait) + passage;
        let turn_by = turn_by.min(pinned.accepted.deadline.refuse_by());
        let may_be_extended = deadline < pinned.accepted.deadline.latest() || pinned.streams();
        // Only this node knows for how long a stream may last.
        let timeout = if pinned.streams() { TIMEOUT_MAX } else { revision.limits.timeout };
        let image = revision.images.get(&pinned.component);
        let image = image.map(|name| revision.secrets.image(*name, io.config.secret_key.as_ref()));
        let run = Activation {
            lease: ActivationLease {
                id: activation,
                generation,
                granted: io.on_machine(io.now),
                turn_by: io.on_machine(turn_by),
                start_by: io.on_machine(start_by),
                deadline: io.on_machine(deadline),
                may_be_extended,
            },
            kind: pinned.accepted.call.kind.clone(),
            service: pinned.accepted.call.service.clone(),
            component: pinned.component,
            image,
            limits: Limits { timeout, ..revision.limits },
            variables: revision.variables.clone(),
            secrets,
            response_bytes_max: pinned.response_bytes_max(),
            streaming: revision.streaming,
            request: pinned.accepted.call.request.clone(),
        };
        io.effects.push(Effect::Run { host, activation: Box::new(run) });
        self.hosts.occupy(host);
        self.queue.hold(pinned.accepted.tenant(), 1);
        let call = &pinned.accepted.call;
        self.open_streams.start(activation, call);
        let payer = (call.service.clone(), pinned.record.generation, pinned.record.ownership);
        self.activations.insert(activation, (host, id, payer, call.ids));
        let stage = Stage::Running { host, activation, entered, since: io.now };
        self.jobs.insert(id, deadline, Admitted::new(pinned, stage, repairs));
    }
}
