//! A node's writes and reads. Each takes time, and happens at one moment of it.

use std::time::Duration;

use torpor_core::config::TICK;
use torpor_core::event::Event;
use torpor_state::DiskError;
use torpor_state::disk::{Read, ReadId, Write};
use torpor_state::map::{GroupId, NodeId};

use crate::dice::{ms, secs, us};
use crate::disk::Trouble;
use crate::faults::Fault;
use crate::rare::Rare;
use crate::trace::trace;
use crate::world::World;

/// The usual time of a read, or of a write without a sync.
const CACHED_TIME: Duration = us(200);

/// After the faults. A round trip for each of thousands of rows would take longer than the audit waits.
const TINY_PIECES_LAST: Duration = secs(5);
/// From then on. A snapshot still has many pieces.
const PIECE_BYTES_MIN: usize = 2000;

/// The replicas of a group use both of the store's ways, so a difference between those shows.
fn works_at_once(node: NodeId) -> bool {
    node.0 % 2 == 1
}

impl World {
    /// Half of what an operation takes: the time before it happens, or the time after.
    pub fn disk_delay(&mut self, node: NodeId, synced: bool) -> Duration {
        let lag = self.machines[node].disk_lag.at(self.now);
        let usual = match synced {
            true => self.setup.sync_time + lag,
            false => CACHED_TIME + lag * self.dice.pick(&[0, 1]),
        };
        let idle_at = &mut self.machines[node].disk_idle_at;
        *idle_at = (self.now + usual * 3 / 2).max(*idle_at);
        self.dice.between(usual / 4, usual * 3 / 4)
    }

    pub fn write(&mut self, node: NodeId, write: Write) {
        let track = write.track() as usize;
        let overlaps = std::mem::replace(&mut self.process(node).writing[track], true);
        assert!(!overlaps, "a node has one write at a time on each track");
        let [before, after] = [(); 2].map(|()| self.disk_delay(node, write.must_sync()));
        self.after_in(node, before, move |world| world.try_write(node, write, after));
    }

    fn try_write(&mut self, node: NodeId, write: Write, after: Duration) {
        let store = &self.process(node).store;
        let at_once = works_at_once(node).then(|| store.write_at_once(&write)).flatten();
        match at_once.map_or_else(|| store.write(&write), Ok) {
            Ok(written) => self.after_in(node, after, move |world| {
                world.process(node).writing[written.track as usize] = false;
                if world.process(node).store.needs_upkeep() {
                    world.rouse_upkeep(node);
                }
                world.tell(node, Event::Written(written));
            }),
            Err(DiskError::Full) => {
                self.reach(Rare::DiskFull);
                self.after_in(node, TICK, move |world| world.try_write(node, write, after));
            }
            Err(error) => self.disk_failed(node, &error),
        }
    }

    pub fn read(&mut self, node: NodeId, id: ReadId, mut read: Read) {
        let [mut before, mut after] = [(); 2].map(|()| self.disk_delay(node, false));
        let machine = &mut self.machines[node];
        machine.reads_done_at = machine.reads_done_at.max(self.now) + machine.read_cost;
        before += machine.reads_done_at - self.now;
        // A reader's thread can stall with its result in hand, while writes go on.
        if self.setup.faults.contains(&Fault::SlowDisk) && self.dice.percent(20) {
            after += self.dice.between(ms(1), ms(400));
        }
        if let Read::Changes { bytes_max, .. } = &mut read
            && self.winding_down
            && self.faults.ended.is_some_and(|ended| self.now > ended + TINY_PIECES_LAST)
        {
            *bytes_max = PIECE_BYTES_MIN.max(*bytes_max);
        }
        if let Read::Snapshot { .. } | Read::Changes { .. } = read {
            before = self.queue_for_snapshots(node, before);
        }
        self.after_in(node, before, move |world| {
            let store = &world.process(node).store;
            let at_once = works_at_once(node).then(|| store.read_at_once(&read)).flatten();
            match at_once.map_or_else(|| store.read(&read), Ok) {
                Ok(result) => world.tell_after(node, after, Event::Read { id, result }),
                Err(error) => world.disk_failed(node, &error),
            }
        });
    }

    pub fn release_snapshot(&mut self, node: NodeId, group: GroupId, reader: NodeId) {
        let delay = self.queue_for_snapshots(node, Duration::ZERO);
        self.after_in(node, delay, move |world| {
            world.process(node).store.release_snapshot(group, reader);
        });
    }

    fn queue_for_snapshots(&mut self, node: NodeId, takes: Duration) -> Duration {
        let now = self.now;
        let idle_at = &mut self.process(node).snapshots_idle_at;
        *idle_at = now.max(*idle_at) + takes;
        *idle_at - now
    }

    /// The node stops, as it must, and is started again later.
    pub fn disk_failed(&mut self, node: NodeId, error: &DiskError) {
        trace!(self, "n{} must stop: {error}", node.0);
        let downtime = self.dice.scale(ms(100), secs(3));
        let trouble = self.machines[node].disk.contents().trouble;
        match trouble {
            Some((Trouble::PowerFails, 0)) => {
                self.reach(Rare::PowerLostInCommit);
                self.machines[node].disk.contents().trouble = None;
                return self.cut_power(node, downtime);
            }
            Some((Trouble::SyncFails, 0)) => {
                self.machines[node].disk.contents().trouble = None;
                self.drop_page_cache(node);
            }
            Some((Trouble::Full, 0)) => self.reach(Rare::WriteFailed),
            _ if matches!(error, DiskError::Full) => self.reach(Rare::DiskFull),
            _ if self.faults.has_harmed(node) => {}
            _ => self.fail("DiskLost", format_args!("n{} kept its disk, but {error}", node.0)),
        }
        self.stop(node, downtime);
    }
}
