//! Who has a host's CPU next, and who is refused.
//!
//! The CPU is shared between tenants, and a tenant's part between its services. A service finishes
//! its short calls before it starts more, and divides the rest of its time evenly between new calls
//! and CPU-bound ones. Only a call that has had no turn is ever refused.
//!
//! A tenant or a service is in its queue exactly when one of its calls is in one of the lanes, and it
//! is not held.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use torpor_fair::{Backlog, HURRIED_WAIT, Pace, SHORT_WAIT};
use torpor_model::activation::{ActivationId, ActivationLease};
use torpor_model::{Code, Instant, Name, Problem, ServiceId};

use crate::cpu_estimate::{CPU_BOUND_AFTER, CpuEstimate, Rivals};
use crate::fair::{Fair, Seat, Want};

const TENANTS_REMEMBERED: usize = 1024;
const SERVICES_REMEMBERED_PER_TENANT: usize = 64;
/// With more calls than this waking, a host is in a storm.
const CALM_COLD_CALLS_MAX: u32 = 3;
/// So that one dear call at the start of a burst does not set its tenant's pace.
const CREDITED_CALLS: u32 = 4;
/// With fewer tenants ready, a call that waits too long has its own tenant to blame.
const CROWD_TENANTS_MIN: usize = 8;
/// A host that is off its core for longer is stalled, which says nothing of its pace.
const GAP_MAX: Duration = Duration::from_millis(2);
/// How far either of a service's new and CPU-bound calls may get ahead of the other.
const LEAD_NS_MAX: i64 = CPU_BOUND_AFTER.as_nanos() as i64;

#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    /// Run the call for one slice at most, and then report with [`Scheduler::ran`].
    Run(ActivationId),
    /// The call has had no turn, and is forgotten.
    Refuse(ActivationId, Problem),
}

/// Holds an entry for each call between `arrive` and `leave`, so the host's cells bound it.
pub struct Scheduler {
    calls: BTreeMap<ActivationId, Call>,
    tenants: Fair<Tenant>,
    /// The calls that have had no turn, by when they are refused.
    due: BTreeSet<(Instant, ActivationId)>,
    clock: LineClock,
    /// Of the tenants that have too few calls waiting to be judged by a line of their own.
    crowd: Backlog,
    last_turn_at: Instant,
    /// The tenants that get no turn for now.
    held: BTreeMap<Name, Seat>,
    cpu_bound_tenants: u32,
    cold_calls: u32,
    /// Of tenants that there was no guess for.
    strangers: CpuEstimate,
}

/// Lines move by this clock. It has the turns and the short gaps between them, but no stall.
#[derive(Default)]
struct LineClock {
    time: Duration,
    read_at: Instant,
    /// How far it may go on: the cost of the turns since then, and a gap after each.
    credit: Duration,
}

impl LineClock {
    fn read(&mut self, now: Instant) -> Duration {
        let passed = now - std::mem::replace(&mut self.read_at, now);
        let counted = passed.min(self.credit);
        (self.time, self.credit) = (self.time + counted, GAP_MAX.min(self.credit - counted));
        self.time
    }
}

struct Tenant {
    services: Fair<Service>,
    /// Its calls that have had no turn.
    new_calls: usize,
    pace: Pace,
    backlog: Backlog,
    calls_ahead: u32,
    cpu_bound_calls: u32,
    cpu_bound_services: u32,
    /// Of its services that there was no guess for.
    strangers: CpuEstimate,
}

#[derive(Default)]
struct Service {
    lanes: [VecDeque<ActivationId>; 3],
    /// The CPU that CPU-bound calls have had, less what the others have had.
    cpu_bound_lead_ns: i64,
    cpu_estimate: CpuEstimate,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    New,
    Short,
    CpuBound,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Line {
    Tenants,
    Crowd,
}

struct Call {
    tenant: Seat,
    service: Seat,
    /// None while it runs or waits for something other than the CPU.
    lane: Option<Lane>,
    /// Its code had to be loaded.
    cold: bool,
    /// It gives its tenant a head start: it is short and has begun, or in a storm, it is warm.
    ahead: bool,
    /// Where it counts until its first turn, if anywhere.
    line: Option<Line>,
    used: Duration,
    due: Instant,
    deadline: Instant,
}

impl Default for Scheduler {
    fn default() -> Scheduler {
        let (
            calls,
            due,
            clock,
            crowd,
            last_turn_at,
            held,
            cpu_bound_tenants,
            cold_calls,
            strangers,
        ) = Default::default();
        let tenants = Fair::new(TENANTS_REMEMBERED);
        Scheduler {
            calls,
            tenants,
            due,
            clock,
            crowd,
            last_turn_at,
            held,
            cpu_bound_tenants,
            cold_calls,
            strangers,
        }
    }
}

impl Default for Tenant {
    fn default() -> Tenant {
        let (new_calls, pace, backlog) = Default::default();
        let (calls_ahead, cpu_bound_calls, cpu_bound_services, strangers) = Default::default();
        let services = Fair::new(SERVICES_REMEMBERED_PER_TENANT);
        Tenant {
            services,
            new_calls,
            pace,
            backlog,
            calls_ahead,
            cpu_bound_calls,
            cpu_bound_services,
            strangers,
        }
    }
}

impl Scheduler {
    /// A call is `cold` if its code is not loaded. Returns when its wait is over.
    pub fn arrive(
        &mut self,
        now: Instant,
        service: &ServiceId,
        lease: &ActivationLease,
        cold: bool,
    ) -> Instant {
        // A host with time to spare is not overloaded, whatever its short waits have refused.
        if !self.tenants.any_ready() && now - self.last_turn_at > SHORT_WAIT {
            self.crowd = Backlog::default();
        }
        let (tenant, time) = (self.tenants.join(&service.tenant), self.clock.read(now));
        let Tenant { services, new_calls, pace, backlog, .. } = &mut self.tenants[tenant];
        let service = services.join(&service.service);
        if *new_calls == 0 {
            pace.restart(CREDITED_CALLS, time);
        }
        // Services take turns, so a call does not wait for all of a busier one's.
        let rounds = services[service].lanes[Lane::New as usize].len() + 1;
        let expected = pace.wait_behind((*new_calls).min(rounds * services.ready()), time);
        let mut turn_by = lease.turn_by_after_read(now);
        if self.crowd.is_overloaded(now) {
            turn_by = turn_by.min(now + HURRIED_WAIT);
        }
        let line = if *new_calls < CREDITED_CALLS as usize { Line::Crowd } else { Line::Tenants };
        let line = backlog.admits(expected, turn_by - now, now).then_some(line);
        let due = if line.is_some() { turn_by } else { now };
        // The refusal of a call that can hardly wait says nothing of the host.
        let line = line.filter(|it| *it == Line::Tenants || turn_by - now > SHORT_WAIT);
        let (lane, ahead, used) = Default::default();
        self.cold_calls += u32::from(cold);
        let call = Call {
            tenant,
            service,
            lane,
            cold,
            ahead,
            line,
            used,
            due,
            deadline: lease.deadline.0,
        };
        assert!(self.calls.insert(lease.id, call).is_none(), "an activation's ID was reused");
        self.due.insert((due, lease.id));
        self.shift(lease.id, Some(Lane::New));
        due
    }

    /// A call that has had a turn wants another. Does nothing if it is queued, or has left.
    pub fn wake(&mut self, id: ActivationId) {
        if let Some(Call { lane: None, used, .. }) = self.calls.get(&id) {
            self.shift(
                id,
                Some(if *used < CPU_BOUND_AFTER { Lane::Short } else { Lane::CpuBound }),
            );
        }
    }

    /// From now on exactly these tenants get no turn. Their calls are refused as ever when their waits
    /// end. Says whether that is a change.
    pub fn hold(&mut self, tenants: Vec<Name>) -> bool {
        let released = self.held.extract_if(.., |name, _| !tenants.contains(name));
        let mut changed = Vec::from_iter(released.map(|(_, seat)| seat));
        changed.iter().for_each(|seat| self.tenants.leave(*seat));
        changed.iter().for_each(|seat| self.set_want(*seat));
        for name in tenants {
            if !self.held.contains_key(&name) {
                let seat = self.tenants.join(&name);
                self.held.insert(name, seat);
                self.set_want(seat);
                changed.push(seat);
            }
        }
        !changed.is_empty()
    }

    /// Nothing means that no call wants the CPU, so there is no timer to set unless a tenant is held.
    pub fn decide(&mut self, now: Instant) -> Option<Decision> {
        if let Some(refusal) = self.overdue(now) {
            return Some(refusal);
        }
        let (time, tenant) = (self.clock.read(now), self.tenants.pick()?);
        let seat = self.tenants[tenant].services.pick().expect("the tenant is queued");
        let service = &self.tenants[tenant].services[seat];
        let [new, short, cpu_bound] = service.lanes.each_ref().map(|lane| lane.front().copied());
        let id = match (short, new, cpu_bound) {
            (Some(short), ..) => short,
            (None, Some(new), None) if !self.has_room(now, new) => {
                return Some(self.refuse(
                    now,
                    new,
                    "the host has too many busy calls to finish more",
                ));
            }
            (None, Some(new), None) => new,
            (None, Some(new), _) if service.cpu_bound_lead_ns >= 0 && self.has_room(now, new) => {
                new
            }
            (None, _, cpu_bound) => cpu_bound.expect("the service is queued"),
        };
        if Some(id) == new {
            self.tenants[tenant].pace.count(time);
            if self.calls[&id].line == Some(Line::Crowd) {
                self.crowd.count_admitted(now);
            }
        }
        self.shift(id, None);
        self.last_turn_at = now;
        Some(Decision::Run(id))
    }

    /// Refuses a call that has waited too long, for a host that cannot give turns just now.
    pub fn overdue(&mut self, now: Instant) -> Option<Decision> {
        let &(_, id) = self.due.first().filter(|(due, _)| *due <= now)?;
        let Call { tenant, line, .. } = self.calls[&id];
        match line {
            Some(Line::Crowd)
                if !self.is_held(tenant) && self.tenants.ready() < CROWD_TENANTS_MIN => {}
            Some(Line::Crowd) if !self.is_held(tenant) => self.crowd.count_refused(1, now),
            Some(_) => self.tenants[tenant].backlog.count_refused(1, now),
            None => {}
        }
        Some(self.refuse(now, id, "the tenant's share of the host's CPU is used up"))
    }

    fn is_held(&self, tenant: Seat) -> bool {
        self.held.values().any(|seat| *seat == tenant)
    }

    /// Ends a turn. The call gets no other until it is woken.
    pub fn ran(&mut self, id: ActivationId, cost: Duration) {
        let call = self.calls.get_mut(&id).expect("it has just had a turn");
        let sign = if call.used < CPU_BOUND_AFTER { -1 } else { 1 };
        call.used += cost;
        self.clock.credit += cost + GAP_MAX;
        let (tenant, service) = (call.tenant, call.service);
        self.tenants.charge(tenant, cost);
        let services = &mut self.tenants[tenant].services;
        services.charge(service, cost);
        let lead = &mut services[service].cpu_bound_lead_ns;
        *lead = (*lead + sign * cost.as_nanos() as i64).clamp(-LEAD_NS_MAX, LEAD_NS_MAX);
        self.requeue(tenant, service);
    }

    /// The call has ended, or is no longer wanted.
    pub fn leave(&mut self, now: Instant, id: ActivationId) {
        self.shift(id, None);
        let call = self.calls.remove(&id).expect("a call leaves once");
        self.cold_calls -= u32::from(call.cold);
        let Tenant { services, strangers, .. } = &mut self.tenants[call.tenant];
        // A call that ran out of time wanted more than it got.
        let wanted = if now < call.deadline { call.used } else { call.used * 2 };
        if !wanted.is_zero()
            && services[call.service].cpu_estimate.learn(now, wanted)
            && strangers.learn(now, wanted)
        {
            self.strangers.learn(now, wanted);
        }
        services.leave(call.service);
        self.tenants.leave(call.tenant);
    }

    /// Whether some turn to come is likely to take a whole slice.
    pub fn any_cpu_bound(&self) -> bool {
        self.cpu_bound_tenants > 0
    }

    fn refuse(&mut self, now: Instant, id: ActivationId, cause: &str) -> Decision {
        self.leave(now, id);
        Decision::Refuse(id, Code::Overloaded.because(cause))
    }

    fn has_room(&self, now: Instant, id: ActivationId) -> bool {
        let call = &self.calls[&id];
        let tenant = &self.tenants[call.tenant];
        let service = &tenant.services[call.service];
        let calls_of_service = service.lanes[Lane::CpuBound as usize].len() as u32;
        let rivals = Rivals {
            calls_of_service,
            calls_of_tenant: tenant.cpu_bound_calls,
            other_services: tenant.cpu_bound_services - calls_of_service.min(1),
            other_tenants: self.cpu_bound_tenants - tenant.cpu_bound_calls.min(1),
        };
        let estimates = [&service.cpu_estimate, &tenant.strangers, &self.strangers];
        rivals.leave_room(estimates.iter().find_map(|it| it.guess(now)), call.deadline - now)
    }

    /// Moves a call to the back of a lane, or out of all lanes.
    fn shift(&mut self, id: ActivationId, to: Option<Lane>) {
        let call = self.calls.get_mut(&id).expect("it has arrived");
        let from = std::mem::replace(&mut call.lane, to);
        if from == to {
            return;
        }
        let (tenant_seat, service_seat) = (call.tenant, call.service);
        let tenant = &mut self.tenants[tenant_seat];
        let lanes = &mut tenant.services[service_seat].lanes;
        let cpu_bound_before = lanes[Lane::CpuBound as usize].len() as u32;
        if let Some(lane) = from.map(|from| &mut lanes[from as usize]) {
            lane.remove(lane.iter().position(|other| *other == id).expect("it is in its lane"));
        }
        if let Some(to) = to {
            lanes[to as usize].push_back(id);
        }
        if from == Some(Lane::New) {
            self.due.remove(&(call.due, id));
            tenant.new_calls -= 1;
        }
        tenant.new_calls += usize::from(to == Some(Lane::New));
        tenant.calls_ahead -= u32::from(call.ahead);
        // In a storm, a warm call would wait behind hundreds of wakes, each dearer than itself.
        let is_storm = self.cold_calls > CALM_COLD_CALLS_MAX;
        call.ahead = match to {
            Some(Lane::New | Lane::Short) if is_storm => !call.cold,
            lane => lane == Some(Lane::Short),
        };
        tenant.calls_ahead += u32::from(call.ahead);
        let cpu_bound = lanes[Lane::CpuBound as usize].len() as u32;
        self.cpu_bound_tenants -= tenant.cpu_bound_calls.min(1);
        tenant.cpu_bound_calls = tenant.cpu_bound_calls + cpu_bound - cpu_bound_before;
        tenant.cpu_bound_services =
            tenant.cpu_bound_services + cpu_bound.min(1) - cpu_bound_before.min(1);
        self.cpu_bound_tenants += tenant.cpu_bound_calls.min(1);
        self.requeue(tenant_seat, service_seat);
    }

    fn requeue(&mut self, tenant: Seat, service: Seat) {
        let services = &mut self.tenants[tenant].services;
        let [new, short, cpu_bound] =
            services[service].lanes.each_ref().map(|lane| !lane.is_empty());
        services.set_want(service, Want::of(new || short || cpu_bound, short));
        self.set_want(tenant);
    }

    fn set_want(&mut self, tenant: Seat) {
        let Tenant { services, calls_ahead, .. } = &self.tenants[tenant];
        let want = Want::of(services.any_ready() && !self.is_held(tenant), *calls_ahead > 0);
        self.tenants.set_want(tenant, want);
    }
}
