//! The one CPU of a modelled cell host. The real [`Scheduler`] decides who has it, and who is refused.
//!
//! A call takes turns to load its code and to compute, and needs none while it waits for the disk or
//! sleeps. All times in here are on the machine's own clock.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::activation::{Activation, ActivationId, Ending, Finished, HostId, Responded};
use torpor_model::stream::Streams;
use torpor_model::{Code, Instant};
use torpor_sched::{Decision, Scheduler};
use torpor_state::map::NodeId;

use crate::dice::{ms, us};
use crate::guests;
use crate::hosts::Cell;
use crate::rare::Rare;
use crate::world::World;

const SLICE: Duration = ms(1);
/// The part of a wake that is not spent waiting for the disk.
const WAKE_COST: Duration = us(200);
/// The cost of a turn in which a call only ends.
const LAST_TURN_COST: Duration = us(5);

#[derive(Default)]
pub struct Cpu {
    scheduler: Scheduler,
    calls: BTreeMap<ActivationId, Call>,
    in_turn: bool,
}

struct Call {
    activation: Activation,
    arrived: Instant,
    first_turn: Option<Instant>,
    wake: Option<Duration>,
    cpu: Duration,
    guest: Option<Guest>,
    cancelled: bool,
}

/// What a guest that has started still has to do, in this order.
struct Guest {
    /// Of its run in the history.
    place: usize,
    work: Duration,
    sleep: Duration,
    ending: Ending,
    /// Its call's deadline, and after a response the end of its service's `timeout`.
    stops_at: Instant,
}

/// What follows a turn.
enum Next {
    Pause(Duration),
    End(Ending),
}

impl World {
    fn cpu(&mut self, node: NodeId, host: HostId) -> &mut Cpu {
        &mut self.host(node, host).cpu
    }

    pub fn arrive_on_cpu(&mut self, node: NodeId, host: HostId, activation: Activation) {
        let (arrived, id) = (self.clock(node), activation.lease.id);
        let cold = !self.host(node, host).loaded.contains(&activation.code().name);
        let cpu = self.cpu(node, host);
        cpu.scheduler.arrive(arrived, &activation.service, &activation.lease, cold);
        let (first_turn, wake, used, guest, cancelled) = Default::default();
        cpu.calls.insert(
            id,
            Call { activation, arrived, first_turn, wake, cpu: used, guest, cancelled },
        );
        self.give_turn(node, host);
    }

    /// A call that has had no turn ends at once, and any other in its next turn.
    pub fn cancel_on_cpu(&mut self, cell @ (node, host, id): Cell) {
        let Some(call) = self.cpu(node, host).calls.get_mut(&id) else { return };
        call.cancelled = true;
        match call.first_turn {
            None => self.leave_cpu(cell, Ending::Cancelled),
            Some(_) => self.want_turn(cell),
        }
        self.reach(Rare::RunCancelled);
    }

    pub fn want_turn(&mut self, (node, host, id): Cell) {
        self.cpu(node, host).scheduler.wake(id);
        self.give_turn(node, host);
    }

    fn give_turn(&mut self, node: NodeId, host: HostId) {
        let now = self.clock(node);
        while !self.cpu(node, host).in_turn {
            match self.cpu(node, host).scheduler.decide(now) {
                None => return,
                Some(Decision::Refuse(id, problem)) => {
                    self.reach(Rare::RefusedByHost);
                    self.report_end((node, host, id), Ending::Failed(problem));
                }
                Some(Decision::Run(id)) => self.begin_turn((node, host, id)),
            }
        }
    }

    fn begin_turn(&mut self, cell @ (node, host, id): Cell) {
        let mut call = self.cpu(node, host).calls.remove(&id).expect("it has arrived");
        let (cost, next) = self.take_turn(node, host, &mut call);
        call.cpu += cost;
        let cpu = self.cpu(node, host);
        cpu.calls.insert(id, call);
        cpu.in_turn = true;
        self.on_host(node, host, cost, move |world| world.end_turn(cell, cost, next));
    }

    fn end_turn(&mut self, cell @ (node, host, id): Cell, cost: Duration, next: Next) {
        let cpu = self.cpu(node, host);
        cpu.in_turn = false;
        cpu.scheduler.ran(id, cost);
        match next {
            Next::Pause(Duration::ZERO) => cpu.scheduler.wake(id),
            Next::Pause(span) => self.on_host(node, host, span, move |it| it.want_turn(cell)),
            Next::End(ending) => self.leave_cpu(cell, ending),
        }
        self.give_turn(node, host);
    }

    /// Returns the turn's cost.
    fn take_turn(&mut self, node: NodeId, host: HostId, call: &mut Call) -> (Duration, Next) {
        let now = self.clock(node);
        if call.cancelled {
            return (LAST_TURN_COST, Next::End(Ending::Cancelled));
        }
        if call.first_turn.is_none() {
            call.first_turn = Some(now);
            call.wake = self.draw_wake(node, host, call.activation.code().name);
            if let Some(wake) = call.wake {
                return (WAKE_COST, Next::Pause(wake - WAKE_COST));
            }
        }
        let guest = match call.guest.take().map_or_else(|| self.start_guest(node, host, call), Ok) {
            Ok(guest) => call.guest.insert(guest),
            Err(ending) => return (LAST_TURN_COST, Next::End(ending)),
        };
        let Activation { lease, limits, request, .. } = &call.activation;
        if guests::goes_on(request)
            && guest.work.is_zero()
            && now < guest.stops_at
            && let Ending::Answered(response) = guest.ending.clone()
        {
            (guest.ending, guest.stops_at) = (Ending::AfterResponse, now + limits.timeout.0);
            self.observe_run_end(guest.place);
            let (waited, run) = (Duration::ZERO, call.cpu);
            self.respond(
                node,
                host,
                Responded { id: lease.id, response, is_head: false, waited, wake: call.wake, run },
            );
        }
        guest.take_turn(now, guests::goes_on(request))
    }

    fn start_guest(&mut self, node: NodeId, host: HostId, call: &Call) -> Result<Guest, Ending> {
        let Activation { lease, request, .. } = &call.activation;
        if call.wake.is_some() && !self.load(node, host, call.activation.code().name) {
            self.reach(Rare::CodeUnusable);
            return Err(Ending::CodeUnusable);
        }
        if self.clock(node) >= lease.start_by.0 {
            self.reach(Rare::StartedTooLate);
            return Err(Ending::TooLate);
        }
        let (place, ending, took) =
            self.run_guest(node, &call.activation, call.wake.unwrap_or_default());
        let sleep = guests::sleep_of(request).min(took);
        let stops_at = lease.host_deadline(self.clock(node), &call.activation.limits);
        Ok(Guest { place, work: took - sleep, sleep, ending, stops_at })
    }

    fn leave_cpu(&mut self, cell @ (node, host, id): Cell, ending: Ending) {
        let now = self.clock(node);
        self.cpu(node, host).scheduler.leave(now, id);
        self.report_end(cell, ending);
    }

    fn report_end(&mut self, (node, host, id): Cell, ending: Ending) {
        let now = self.clock(node);
        let call = self.cpu(node, host).calls.remove(&id).expect("a call ends once");
        let (cpu, memory_bytes) = (call.cpu, call.guest.as_ref().map_or(0, |_| 1 << 16));
        let (since, wake) = (call.first_turn.unwrap_or(now), call.wake);
        let (waited, run) = (since - call.arrived, now - (since + wake.unwrap_or_default()));
        let finished = Finished { id, ending, waited, wake, run, cpu, memory_bytes };
        // A run's result is what the checkers judge, so it ends with its response.
        if let Some(guest) = call.guest.filter(|guest| guest.ending != Ending::AfterResponse) {
            if call.activation.request.streams != Streams::Neither {
                self.begin_delivery((node, host, id), call.activation, guest.place, finished);
                if call.cancelled {
                    self.cancel_delivery((node, host, id));
                }
                return;
            }
            self.observe_run_end(guest.place);
        }
        self.finish(node, host, finished);
    }
}

impl Guest {
    /// One that `goes_on` takes a turn to respond, between its work and its sleep.
    fn take_turn(&mut self, now: Instant, goes_on: bool) -> (Duration, Next) {
        if now >= self.stops_at {
            let ending = match self.ending {
                Ending::AfterResponse => Ending::AfterResponse,
                _ => Ending::Failed(Code::DeadlineExceeded.because("the guest ran out of time")),
            };
            return (LAST_TURN_COST, Next::End(ending));
        }
        let slice = self.work.min(SLICE);
        self.work -= slice;
        let next = match (self.work.is_zero(), self.sleep.is_zero()) {
            (false, _) => Next::Pause(Duration::ZERO),
            _ if goes_on && matches!(self.ending, Ending::Answered(_)) => {
                Next::Pause(Duration::ZERO)
            }
            (true, false) => Next::Pause(std::mem::take(&mut self.sleep)),
            (true, true) => Next::End(self.ending.clone()),
        };
        (slice.max(LAST_TURN_COST), next)
    }
}
