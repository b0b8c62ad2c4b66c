//! The node's cell hosts: which are alive, how busy each is, and which one gets a call.
//!
//! A short call costs the front about as much as its host. So half of the hosts are *spare*: they sleep,
//! and leave their cores to the call threads, for as long as the others keep up. That also keeps the
//! others' caches warm, which saves a fifth of their CPU when calls are sparse.
//!
//! A host shares its CPU fairly, but one that never sleeps waits for a core like any busy process. So
//! while modest tenants are about, a few hosts are kept *quiet*: crowding tenants go there last.

use std::time::Duration;

use torpor_model::activation::HostId;
use torpor_model::api::CellCounts;
use torpor_model::{Digest, Instant, Name};

use crate::config::Bounds;
use crate::event::Effect;
use crate::io::Io;
use crate::telemetry::note::Note;

/// Counted in ticks, so that a node that was itself frozen does not blame its hosts.
const AVOID_AFTER_TICKS: u32 = 3;
const KILL_AFTER_TICKS: u32 = 50;
/// A component stays on its own host, where it is loaded, until that is this much busier than
/// another, and half as busy again. Among busy hosts, a small difference is not worth a wake.
const SPILL_CELLS: u32 = 2;
/// A host may be busy with thousands of calls that only wait.
const SPILL_CELLS_MAX: u32 = 128;
/// In place of [`SPILL_CELLS`], for one that is rarely called. It is not why its host is busy, and would have to be
/// woken anywhere else. Hot ones move aside for it.
const RARE_SPILL_CELLS: u32 = 8;
/// A component is hot if it is still remembered, in this many places for each host.
const RECENT_PER_HOST: usize = 64;
/// One in this many is quiet, which is about what the rule of shares leaves of anything.
const HOSTS_PER_QUIET: usize = 8;
/// For this long after a modest tenant's call.
const QUIET_FOR: Duration = Duration::from_millis(100);
/// A call that takes more of its host's CPU gains from a spare host more than the front loses.
const SHORT_CALL: Duration = Duration::from_micros(100);
/// A host that has finished so long a call is awake for some time. A component then goes to it if it is its own,
/// even if it is spare, or the component would be loaded on two hosts.
const LONG_CALL: Duration = Duration::from_millis(1);
const AWAKE_FOR: Duration = Duration::from_millis(100);
/// A host keeps up while it has no more calls than it has finished short ones in this long.
const PACE_PERIOD: Duration = Duration::from_millis(4);
/// Calls that only wait are left out of that, up to this many, for a period after their host was seen at rest.
const RESTING_CALLS_MAX: u32 = 32;

pub(in crate::call) struct Hosts {
    hosts: Vec<Host>,
    /// Every call asks for these two several times, so they are kept in step with `hosts`.
    any_responsive: bool,
    free_cells: usize,
    /// Prefixes of digests. Each call overwrites the place that its own leads to.
    recent: Vec<u64>,
    /// The last tenant that came with no more calls than there are hosts, and when.
    modest: Option<(Name, Instant)>,
}

#[derive(Clone, Default)]
struct Host {
    cells: u32,
    up: bool,
    busy: u32,
    silent_ticks: u32,
    pace: Pace,
    /// The calls that it had when it was last seen at rest, and until when that counts.
    rest: (u32, Instant),
    awake_until: Instant,
}

/// The short calls that a host finished in one period, and in the one before.
#[derive(Clone, Copy, Default)]
struct Pace {
    period: u64,
    calls: u32,
    earlier_calls: u32,
}

impl Pace {
    fn at(self, now: Instant) -> Pace {
        let period = now.0 / PACE_PERIOD.as_nanos() as u64;
        match period.wrapping_sub(self.period) {
            0 => self,
            1 => Pace { period, calls: 0, earlier_calls: self.calls },
            _ => Pace { period, ..Pace::default() },
        }
    }
}

impl Host {
    /// Calls that compute or fill memory add to `busy` alone, so they spread over all hosts.
    fn keeps_up(&self, now: Instant) -> bool {
        let (pace, (resting, until)) = (self.pace.at(now), self.rest);
        self.busy <= pace.calls.max(pace.earlier_calls)
            || (now < until && self.busy <= resting + SPILL_CELLS)
    }

    fn is_responsive(&self) -> bool {
        self.up && self.silent_ticks < AVOID_AFTER_TICKS
    }
}

impl Hosts {
    pub fn new(bounds: &Bounds) -> Hosts {
        let cells = |host| bounds.cells_per_host - u32::from(host < bounds.hosts_short);
        assert!(bounds.hosts > 0 && cells(0) > 0, "a node has a host, and each host a cell");
        let hosts: Vec<_> =
            (0..bounds.hosts).map(|it| Host { cells: cells(it), ..Host::default() }).collect();
        let recent = vec![0; hosts.len() * RECENT_PER_HOST];
        Hosts { hosts, any_responsive: false, free_cells: 0, recent, modest: None }
    }

    fn host(&mut self, id: HostId) -> &mut Host {
        &mut self.hosts[usize::from(id.0)]
    }

    pub fn counts(&self) -> CellCounts {
        CellCounts {
            total: self.hosts.iter().map(|host| u64::from(host.cells)).sum(),
            busy: self.hosts.iter().map(|host| u64::from(host.busy)).sum(),
        }
    }

    pub fn all_up(&self) -> bool {
        self.hosts.iter().all(|host| host.up)
    }

    pub fn any_responsive(&self) -> bool {
        self.any_responsive
    }

    pub fn set_up(&mut self, id: HostId, up: bool) {
        *self.host(id) = Host { up, cells: self.host(id).cells, ..Host::default() };
        self.recount();
    }

    /// A host `rests` if it sleeps, and has ample room.
    pub fn note_rests(&mut self, rests: impl Fn(HostId) -> bool, now: Instant) {
        let main = self.hosts.len().div_ceil(2);
        for (id, host) in (0..).map(HostId).zip(&mut self.hosts[..main]) {
            if host.busy <= RESTING_CALLS_MAX && rests(id) {
                host.rest = (host.busy, now + PACE_PERIOD);
            }
        }
    }

    pub fn beat(&mut self, id: HostId) {
        if std::mem::take(&mut self.host(id).silent_ticks) >= AVOID_AFTER_TICKS {
            self.recount();
        }
    }

    pub fn tick(&mut self, io: &mut Io) {
        for id in (0..self.hosts.len() as u16).map(HostId) {
            let host = self.host(id);
            host.silent_ticks += u32::from(host.up);
            if host.up && host.silent_ticks >= KILL_AFTER_TICKS {
                io.note(Note::HostKilled, None);
                self.kill(id, io);
            }
        }
        self.recount();
    }

    /// The host takes no more calls. Those that it has end with its death.
    pub fn kill(&mut self, id: HostId, io: &mut Io) {
        if std::mem::take(&mut self.host(id).up) {
            io.effects.push(Effect::KillHost(id));
            self.recount();
        }
    }

    fn is_usable(&self, host: &Host) -> bool {
        // When every host is late, the machine is more likely slow than all of them stuck.
        host.up && (host.is_responsive() || !self.any_responsive)
    }

    fn recount(&mut self) {
        self.any_responsive = self.hosts.iter().any(Host::is_responsive);
        let usable = self.hosts.iter().filter(|host| self.is_usable(host));
        self.free_cells = usable.map(|host| (host.cells - host.busy) as usize).sum();
    }

    pub fn free_cells(&self) -> usize {
        self.free_cells
    }

    /// How many hosts, from the first, a tenant that holds so many `cells` may use for one more call.
    fn open_to(&mut self, tenant: &Name, cells: usize, now: Instant) -> usize {
        let (all, quiet) = (self.hosts.len(), self.hosts.len() / HOSTS_PER_QUIET);
        if cells <= all {
            self.modest = Some((tenant.clone(), now));
            return all;
        }
        let is_wanted = |(other, at): &(Name, Instant)| other != tenant && now - *at < QUIET_FOR;
        let fits = || self.hosts[..all - quiet].iter().any(|host| self.has_room(host));
        if self.modest.as_ref().is_some_and(is_wanted) && fits() { all - quiet } else { all }
    }

    fn has_room(&self, host: &Host) -> bool {
        self.is_usable(host) && host.busy < host.cells
    }

    /// The host that should run `component` for a tenant that holds `cells`. There must be a free cell.
    pub fn choose(
        &mut self,
        component: Digest,
        tenant: &Name,
        cells: usize,
        now: Instant,
    ) -> HostId {
        let count = self.open_to(tenant, cells, now);
        let place = (component.prefix() % self.recent.len() as u64) as usize;
        let is_hot =
            std::mem::replace(&mut self.recent[place], component.prefix()) == component.prefix();
        let toll = if is_hot { SPILL_CELLS } else { RARE_SPILL_CELLS };
        let own = &self.hosts[(component.prefix() % self.hosts.len() as u64) as usize];
        let host = (now >= own.awake_until)
            .then(|| self.best_of(self.hosts.len().div_ceil(2), component, toll))
            .flatten()
            .filter(|host| self.hosts[*host].keeps_up(now))
            .or_else(|| self.best_of(count, component, toll));
        HostId(host.expect("a cell is free") as u16)
    }

    /// Among the first `count` hosts, if any of them has room.
    fn best_of(&self, count: usize, component: Digest, toll: u32) -> Option<usize> {
        let among = |count: usize| (component.prefix() % count as u64) as usize;
        let own = Some(among(self.hosts.len())).filter(|own| *own < count).unwrap_or(among(count));
        if self.hosts[own].busy <= toll && self.has_room(&self.hosts[own]) {
            return Some(own);
        }
        let cost = |index: &usize| match self.hosts[*index].busy {
            busy if *index == own => busy,
            busy => busy + toll + (busy / 2).min(SPILL_CELLS_MAX),
        };
        let free = (own..count).chain(0..own).filter(|index| self.has_room(&self.hosts[*index]));
        free.min_by_key(cost)
    }

    /// `id` is a usable host.
    pub fn occupy(&mut self, id: HostId) {
        self.host(id).busy += 1;
        self.free_cells -= 1;
    }

    /// The call took this much `cpu`.
    pub fn vacate(&mut self, id: HostId, cpu: Duration, now: Instant) {
        let host = self.host(id);
        host.busy -= 1;
        host.pace = host.pace.at(now);
        // A call that its host refused took none, and shows the opposite.
        host.pace.calls += u32::from(!cpu.is_zero() && cpu < SHORT_CALL);
        if cpu >= LONG_CALL {
            host.awake_until = now + AWAKE_FOR;
        }
        self.free_cells += usize::from(self.is_usable(&self.hosts[usize::from(id.0)]));
        self.beat(id);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const CELLS: usize = 16;

    fn eight_hosts() -> Hosts {
        let mut hosts = Hosts::new(&Bounds::new(8, CELLS as u32));
        (0..8).for_each(|id| hosts.set_up(HostId(id), true));
        hosts
    }

    /// Starts a call of code of its own for each count of the tenant's `cells`.
    fn start(hosts: &mut Hosts, tenant: &str, cells: std::ops::Range<usize>, now: Instant) {
        for cells in cells {
            let component = Digest::of_parts(&[&cells.to_le_bytes()]);
            let host = hosts.choose(component, &tenant.parse().unwrap(), cells, now);
            hosts.occupy(host);
        }
    }

    #[test]
    fn a_crowding_tenant_takes_the_quiet_host_last_while_a_modest_one_is_about() {
        let (mut hosts, now) = (eight_hosts(), Instant(0));
        start(&mut hosts, "modest", 0..1, now);
        hosts.hosts.iter_mut().for_each(|host| host.busy = 0);
        hosts.recount();
        start(&mut hosts, "flood", 9..9 + 7 * CELLS, now);
        assert_eq!((hosts.hosts[7].busy, hosts.free_cells()), (0, CELLS));
        start(&mut hosts, "modest", 0..1, now);
        start(&mut hosts, "flood", 200..200 + CELLS - 1, now);
        assert_eq!(hosts.free_cells(), 0);
    }

    /// Keeps 40 calls under way, of which one ends every 20 µs. Says how many of the last thousand each host got.
    fn spread(hosts: &mut Hosts, cpu: Duration, now: &mut Instant) -> [usize; 8] {
        let (mut running, mut counts) = (VecDeque::new(), [0; 8]);
        for call in 0..2000_usize {
            *now = *now + Duration::from_micros(20);
            let component = Digest::of(&call.to_le_bytes());
            let host = hosts.choose(component, &"a".parse().unwrap(), running.len(), *now);
            hosts.occupy(host);
            running.push_back(host);
            counts[usize::from(host.0)] += call / 1000;
            if running.len() > 40 {
                hosts.vacate(running.pop_front().unwrap(), cpu, *now);
            }
        }
        running.into_iter().for_each(|host| hosts.vacate(host, cpu, *now));
        counts
    }

    #[test]
    fn spare_hosts_get_calls_only_while_the_others_do_not_keep_up_with_short_ones() {
        let (mut hosts, mut now) = (eight_hosts(), Instant(0));
        assert_eq!(spread(&mut hosts, SHORT_CALL / 2, &mut now)[4..], [0; 4]);
        for cpu in [SHORT_CALL, Duration::ZERO] {
            let counts = spread(&mut hosts, cpu, &mut now);
            assert!(counts.iter().all(|count| *count > 90), "{counts:?}");
        }
    }

    #[test]
    fn while_long_calls_keep_all_hosts_awake_each_component_has_one_host() {
        let (mut hosts, mut now) = (eight_hosts(), Instant(0));
        let choices = |hosts: &mut Hosts, now| {
            let components = (0..100_u8).map(|it| Digest::of(&[it]));
            let chosen = components.map(|it| (hosts.choose(it, &"a".parse().unwrap(), 0, now), it));
            chosen.filter(|(host, it)| u64::from(host.0) == it.prefix() % 8).count()
        };
        spread(&mut hosts, LONG_CALL, &mut now);
        assert_eq!(choices(&mut hosts, now), 100);
        assert!(choices(&mut hosts, now + AWAKE_FOR) < 70, "the spare hosts sleep again");
    }

    #[test]
    fn a_burst_of_unknown_calls_spreads_over_all_hosts() {
        let (mut hosts, mut now) = (eight_hosts(), Instant(0));
        spread(&mut hosts, SHORT_CALL / 2, &mut now);
        hosts.note_rests(|_| true, now + 2 * PACE_PERIOD);
        start(&mut hosts, "a", 0..48, now + 2 * PACE_PERIOD);
        assert!(hosts.hosts.iter().all(|host| host.busy > 0));
    }

    #[test]
    fn a_few_calls_that_only_wait_leave_the_spare_hosts_asleep() {
        let spare_calls = |calls: usize, rests: bool| {
            let (mut hosts, mut now) = (eight_hosts(), Instant(0));
            for call in 0..calls {
                now = now + PACE_PERIOD;
                hosts.note_rests(|_| rests || call == 0, now);
                start(&mut hosts, "a", call..call + 1, now);
            }
            hosts.hosts[4..].iter().map(|host| host.busy as usize).sum::<usize>()
        };
        assert_eq!(spare_calls(2 * CELLS, true), 0);
        assert!(spare_calls(2 * CELLS, false) > CELLS / 2);
        assert_eq!(spare_calls(5 * CELLS, true), CELLS);
    }

    #[test]
    fn a_tenant_that_is_alone_has_all_hosts() {
        let (mut hosts, name) = (eight_hosts(), |name: &str| name.parse::<Name>().unwrap());
        assert_eq!(hosts.open_to(&name("flood"), 0, Instant(0)), 8);
        assert_eq!(hosts.open_to(&name("flood"), 100, Instant(0)), 8);
        hosts.open_to(&name("modest"), 0, Instant(0));
        assert_eq!(hosts.open_to(&name("flood"), 100, Instant(0)), 7);
        assert_eq!(hosts.open_to(&name("flood"), 100, Instant(0) + QUIET_FOR), 8);
    }
}
