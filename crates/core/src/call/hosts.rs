//! The node's cell hosts: which are alive, how busy each is, and which one gets a call.

use torpor_model::Digest;
use torpor_model::activation::HostId;
use torpor_model::api::CellCounts;

use crate::config::Bounds;
use crate::event::Effect;
use crate::io::Io;
use crate::note::Note;

/// Counted in ticks, so that a node that was itself frozen does not blame its hosts.
const AVOID_AFTER_TICKS: u32 = 3;
const KILL_AFTER_TICKS: u32 = 50;
/// A component stays on its own host, where it is loaded, until that is this much busier than
/// another, and half as busy again. Among busy hosts, a small difference is not worth a wake.
const SPILL_CELLS: u32 = 2;
/// The same for one that is rarely called. It is not why its host is busy, and would have to be
/// woken anywhere else. Hot ones move aside for it.
const RARE_SPILL_CELLS: u32 = 8;
/// A component is hot if it is still remembered, in this many places for each host.
const RECENT_PER_HOST: usize = 64;

pub(super) struct Hosts {
    hosts: Vec<Host>,
    /// Every call asks for these two several times, so they are kept in step with `hosts`.
    any_responsive: bool,
    free_cells: usize,
    /// Prefixes of digests. Each call overwrites the place that its own leads to.
    recent: Vec<u64>,
}

#[derive(Clone, Default)]
struct Host {
    cells: u32,
    up: bool,
    busy: u32,
    silent_ticks: u32,
}

impl Host {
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
        Hosts { hosts, any_responsive: false, free_cells: 0, recent }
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

    pub fn beat(&mut self, id: HostId) {
        if std::mem::take(&mut self.host(id).silent_ticks) >= AVOID_AFTER_TICKS {
            self.recount();
        }
    }

    pub fn tick(&mut self, io: &mut Io) {
        for (id, host) in (0..).zip(&mut self.hosts).filter(|(_, host)| host.up) {
            host.silent_ticks += 1;
            if host.silent_ticks >= KILL_AFTER_TICKS {
                host.up = false;
                io.note(Note::HostKilled, None);
                io.effects.push(Effect::KillHost(HostId(id)));
            }
        }
        self.recount();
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

    /// The host that should run `component`. There must be a free cell.
    pub fn choose(&mut self, component: Digest) -> HostId {
        let count = self.hosts.len();
        let own = (component.prefix() % count as u64) as usize;
        let place = (component.prefix() % self.recent.len() as u64) as usize;
        let is_hot =
            std::mem::replace(&mut self.recent[place], component.prefix()) == component.prefix();
        let toll = if is_hot { SPILL_CELLS } else { RARE_SPILL_CELLS };
        let has_room = |host: &Host| self.is_usable(host) && host.busy < host.cells;
        if self.hosts[own].busy <= toll && has_room(&self.hosts[own]) {
            return HostId(own as u16);
        }
        let cost = |index: &usize| match self.hosts[*index].busy {
            busy if *index == own => busy,
            busy => busy + toll + busy / 2,
        };
        let free = (own..count).chain(0..own).filter(|index| has_room(&self.hosts[*index]));
        HostId(free.min_by_key(cost).expect("a cell is free") as u16)
    }

    /// `id` is a usable host.
    pub fn occupy(&mut self, id: HostId) {
        self.host(id).busy += 1;
        self.free_cells -= 1;
    }

    pub fn vacate(&mut self, id: HostId) {
        self.host(id).busy -= 1;
        self.free_cells += usize::from(self.is_usable(&self.hosts[usize::from(id.0)]));
        self.beat(id);
    }
}
