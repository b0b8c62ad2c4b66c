//! Schedules: which ones clients deploy, what is recorded of their firings, and their audit.

use std::ops::Range;
use std::time::Duration;

use torpor_check::history::{FiringRun, Record};
use torpor_core::config::{LEASE, TICK};
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_core::event::Event;
use torpor_model::activation::Activation;
use torpor_model::api::Change;
use torpor_model::call::header;
use torpor_model::schedule::{Firing, ScheduleEvent, ScheduleStatus};
use torpor_model::{Code, Executed, Instant, Problem, Revision, Schedule, ServiceId, Span};
use torpor_state::map::NodeId;

use crate::audit::RECOVERY;
use crate::clock::{longest, true_unix_ms};
use crate::dice::{ms, secs};
use crate::rare::Rare;
use crate::world::{Script, World, failure};

/// The variable in which a revision repeats the names of its schedules.
const SCHEDULES_VARIABLE: &str = "schedules";

/// Few enough that a new revision often keeps some. The first always succeeds.
const SCHEDULES: [(&str, &str); 6] = [
    ("* * * * * *", "/echo"),
    ("*/2 * * * * *", "/sleep/700"),
    ("*/3 * * * * *", "/trap"),
    ("* * * * * *", "/sleep/1300"),
    ("*/3 * * * * *", "/sleep/2800/data"),
    ("*/2 * * * * *", "/sleep/900/after/data"),
];

/// The least grace that a deploy can give, less the most by which a leap of the leader's clock goes too far.
const SURE_GRACE_MS: u64 = 1000 - 350;

const READ_GAP: Duration = ms(400);

/// Schedules wait for a clock that was set back by up to a minute, and then pass over what had
/// fired by the wrong one.
const CLOCK_RECOVERY: Duration = secs(150);

fn name(cron: &str, path: &str) -> String {
    format!("[{cron} {path}]")
}

impl World {
    pub fn tell_wall_clock(&mut self, node: NodeId) {
        // A driver reads the clock itself, so readings do not pile up while it is frozen.
        if self.machines[node].is_awake() {
            let unix = ms(self.machines[node].clock.unix_ms(self.now));
            self.tell(node, Event::WallClock(unix));
        }
        self.after_in(node, TICK, move |world| world.tell_wall_clock(node));
    }

    pub fn draft_schedules(&mut self, revision: &mut Revision) {
        let percent = self.setup.workload.scheduled_percent;
        for (cron, path) in SCHEDULES {
            if percent > 0 && self.dice.percent(percent) {
                let mut schedule = Schedule::new(cron.parse().expect("it is valid"), path);
                schedule.jitter = Span(self.dice.pick(&[ms(0), ms(300), secs(5)]));
                schedule.grace = Span(self.dice.pick(&[secs(1), secs(3), secs(60)]));
                add_schedule(schedule, revision);
            }
        }
    }

    pub fn watch_schedules(&mut self, end: Instant) {
        if self.setup.workload.scheduled_percent > 0 {
            self.recur(READ_GAP, end, |world| {
                let service = world.dice.pick(&world.clients.services);
                if let Some(entry) = world.any_entry() {
                    world.control(
                        entry,
                        ControlRequest::Schedules { service },
                        Box::new(|_, _| {}),
                    );
                }
            });
        }
    }

    pub fn record_schedules(&mut self, service: ServiceId, start: Instant, all: &[ScheduleStatus]) {
        for event in all.iter().filter_map(|status| status.recent.first()) {
            match event {
                ScheduleEvent::Fired(it) if it.timing.is_none() => self.reach(Rare::FiringLost),
                ScheduleEvent::Fired(it) if self.is_given_up_early(it) => {
                    self.fail("TickDropped", format_args!("{service} already has {it:?}"));
                }
                ScheduleEvent::Missed(_) => self.reach(Rare::TickMissed),
                _ => {}
            }
        }
        all.iter().for_each(|it| self.observer.effects.schedule_read(&service, it, self.now));
        let schedules = all.to_vec();
        self.history.push(torpor_check::history::ScheduleRead { service, start, schedules }.into());
    }

    /// Whether a refusal is on record although its tick would still be within any grace.
    fn is_given_up_early(&self, firing: &Firing) -> bool {
        let is_refusal =
            |it: &Problem| it.executed == Executed::No && it.code != Code::TenantSuspended;
        firing.problem.as_ref().is_some_and(is_refusal)
            && true_unix_ms(self.now) < firing.due_unix_ms + SURE_GRACE_MS
            && !self.machines.0.iter().any(|machine| machine.clock.has_jumped())
    }

    /// The record of a guest that starts now, if a schedule called it.
    pub fn firing_run(&mut self, node: NodeId, activation: &Activation) -> Option<Record> {
        let Activation { kind, service, request, lease, variables, .. } = activation;
        let cron =
            String::from_utf8_lossy(request.header(header::SCHEDULE).filter(|_| kind.is_firing())?)
                .into_owned();
        let path = request.target.to_string();
        if !variables.get(SCHEDULES_VARIABLE).is_some_and(|all| all.contains(&name(&cron, &path))) {
            self.fail("ScheduleGone", format_args!("no schedule explains {activation:?}"));
        }
        let tick = request.header(header::TICK)?;
        let tick = humantime::parse_rfc3339(str::from_utf8(tick).ok()?).ok()?;
        let tick_unix_ms = tick.duration_since(std::time::UNIX_EPOCH).ok()?.as_millis() as u64;
        let (service, generation, start) = (service.clone(), lease.generation, self.now);
        let pauses = self.machines[node].pauses.iter();
        let paused = pauses.rfold(Duration::ZERO, |paused, it| {
            if start - it.end < longest(LEASE) + paused {
                paused + (it.end - it.start)
            } else {
                paused
            }
        });
        let paused_ms = paused.as_millis() as u64;
        Some(FiringRun { service, cron, path, tick_unix_ms, generation, start, paused_ms }.into())
    }

    pub fn read_schedules(&mut self, service: &ServiceId) -> Script<Vec<ScheduleStatus>> {
        match self.ask(None, &ControlRequest::Schedules { service: service.clone() })? {
            Ok(ControlReply::Schedules(statuses)) => Ok(statuses),
            _ => Ok(Vec::new()),
        }
    }

    /// Schedules are load, and can fill a tiny cluster for good. So all but one end with the clients'
    /// work. With the clocks put right, that one must keep its place, and run its guest again.
    pub fn audit_schedules(&mut self) -> Script {
        if std::mem::take(&mut self.setup.workload.scheduled_percent) == 0 {
            return Ok(());
        }
        self.machines.0.iter_mut().for_each(|machine| machine.clock.put_right());
        let mut kept = None;
        for service in self.clients.services.clone() {
            let statuses = self.read_schedules(&service)?;
            let Some(status) = statuses.last() else { continue };
            let (upload, mut change) = self.draft_deploy(&service, 100);
            if let (None, Change::Deploy { revision, .. }) = (&kept, &mut change) {
                add_schedule(status.schedule.clone(), revision);
                kept = Some((service.clone(), status.since));
            }
            self.deploy_draft(&service, None, (upload, change))?;
        }
        let Some((service, since)) = kept else { return Ok(()) };
        let jumped = self.machines.0.iter().any(|machine| machine.clock.has_jumped());
        let (healed_ms, end) =
            (true_unix_ms(self.now), self.now + if jumped { CLOCK_RECOVERY } else { RECOVERY });
        loop {
            let statuses = self.read_schedules(&service)?;
            let mut events =
                statuses.iter().filter(|it| it.since == since).flat_map(|it| &it.recent);
            if events.any(|event| ran_within(event, healed_ms..true_unix_ms(self.now) + 1000)) {
                return self.deploy(&service, None);
            }
            if self.now > end {
                return Err(failure("NoProgress", format_args!("{service} has {statuses:?}")));
            }
            self.run_for(READ_GAP);
        }
    }
}

pub fn add_schedule(schedule: Schedule, revision: &mut Revision) {
    let names = revision.variables.entry(SCHEDULES_VARIABLE.into()).or_default();
    *names += &name(schedule.cron.as_str(), &schedule.path);
    revision.schedules.push(schedule);
}

fn ran_within(event: &ScheduleEvent, unix_ms: Range<u64>) -> bool {
    let ScheduleEvent::Fired(firing @ Firing { timing: Some(timing), .. }) = event else {
        return false;
    };
    firing.problem.as_ref().is_none_or(|problem| problem.executed == Executed::Yes)
        && unix_ms.contains(&(firing.due_unix_ms + timing.late_us / 1000))
}
