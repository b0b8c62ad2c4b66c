//! Which compiles run, and with how much memory. It has no clock and starts nothing.
//!
//! One compiler and some memory are the *reserve*, for a job that finds no room elsewhere. A job
//! there gives way to a tenant that has had far less time, and starts again later. So a small job
//! never waits for a slow one. Elsewhere tenants take turns and nothing gives way, so a slow job ends too.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tokio::sync::oneshot;
use torpor_cell::Allowance;
use torpor_fair::Tenant;
use torpor_model::Instant;

use crate::metrics::Level;

/// A job keeps the reserve for at least this long, in which most small ones end.
const SLICE: Duration = Duration::from_millis(250);
/// What each thread after the first adds to the compile of an interpreter.
const THREAD_BYTES: usize = 24 << 20;

/// What a node has for its compiles.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Capacity {
    /// One of them is the reserve's.
    pub processes: usize,
    pub cores: usize,
    pub reserve_bytes: usize,
    /// The part of that which is set aside. On a small node the rest is borrowed.
    pub own_reserve_bytes: usize,
    /// For all jobs outside the reserve.
    pub common_bytes: usize,
    /// The part of that which is set aside. The rest is borrowed while the node does not use it.
    pub own_bytes: usize,
    /// Of the whole node.
    pub node_bytes: usize,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Turn {
    pub allowance: Allowance,
    pub is_reserve: bool,
    pub borrows: bool,
    since: Instant,
}

pub(super) struct CompileQueue {
    capacity: Capacity,
    /// For one job.
    threads_max: usize,
    /// In the order in which they came. Control seats and the core's repairs bound them.
    jobs: BTreeMap<u64, Job>,
    next_id: u64,
}

struct Job {
    tenant: Tenant,
    /// In its earlier turns.
    spent: Duration,
    /// Its tenant's, in the line for compilers outside the reserve.
    place: u64,
    stage: Stage,
}

enum Stage {
    Waiting { bytes: usize, since: Instant, granted: oneshot::Sender<Turn> },
    Running(Turn),
    Between,
}

/// The time that a tenant's present jobs have had, and their number. The lightest gets the reserve.
type Weight = (Duration, usize);

impl CompileQueue {
    pub fn new(capacity: Capacity) -> CompileQueue {
        assert!(capacity.processes >= 2, "one is the reserve");
        CompileQueue {
            capacity,
            threads_max: Allowance::most().threads,
            jobs: BTreeMap::new(),
            next_id: 0,
        }
    }

    pub fn join(&mut self, tenant: Tenant) -> u64 {
        self.next_id += 1;
        let place =
            self.jobs.values().find(|it| it.tenant == tenant).map_or(self.next_id, |it| it.place);
        self.jobs.insert(
            self.next_id,
            Job { tenant, spent: Duration::ZERO, place, stage: Stage::Between },
        );
        self.next_id
    }

    /// Ends the job's turn, if it has one, and asks for one with `bytes` or more.
    pub fn wait(&mut self, id: u64, bytes: usize, now: Instant) -> oneshot::Receiver<Turn> {
        assert!(bytes <= self.capacity.common_bytes);
        let (granted, turn) = oneshot::channel();
        self.go_last_if_common(id);
        let job = self.jobs.get_mut(&id).expect("it has joined");
        (job.spent, job.stage) = (job.spent(now), Stage::Waiting { bytes, since: now, granted });
        self.serve(now);
        turn
    }

    pub fn leave(&mut self, id: u64, now: Instant) {
        self.go_last_if_common(id);
        self.jobs.remove(&id);
        self.serve(now);
    }

    /// A tenant goes to the end of the line as its turn outside the reserve begins, and as that ends.
    fn go_last_if_common(&mut self, id: u64) {
        if self.jobs[&id].turn().is_some_and(|turn| !turn.is_reserve) {
            self.next_id += 1;
            let tenant = self.jobs[&id].tenant.clone();
            self.jobs
                .values_mut()
                .filter(|it| it.tenant == tenant)
                .for_each(|it| it.place = self.next_id);
        }
    }

    /// It takes twice the time, so that two slow jobs that trade the reserve get ever longer turns.
    pub fn must_give_way(&self, id: u64, now: Instant) -> bool {
        let job = &self.jobs[&id];
        if !job.turn().is_some_and(|turn| turn.is_reserve && now - turn.since >= SLICE) {
            return false;
        }
        let weights = self.weights(now);
        let mut small = self.waiting().filter(|(.., bytes)| *bytes <= self.capacity.reserve_bytes);
        small.any(|(_, other, _)| 2 * weights[other].0 < weights[&job.tenant].0)
    }

    pub fn levels(&self) -> [Level; 2] {
        let Capacity { processes, reserve_bytes, common_bytes, .. } = self.capacity;
        let waits = self.jobs.values().filter_map(|job| match job.stage {
            Stage::Waiting { since, .. } => Some(since),
            _ => None,
        });
        let bytes = self.turns().map(|turn| turn.allowance.memory_bytes).sum();
        [
            Level::new("compiles", self.turns().count(), processes).waiting_since(waits.min()),
            Level::new("compile_bytes", bytes, reserve_bytes + common_bytes),
        ]
    }

    fn serve(&mut self, now: Instant) {
        while let Some((id, turn)) = self.next_turn(now) {
            let stage = &mut self.jobs.get_mut(&id).expect("it waits").stage;
            if let Stage::Waiting { granted, .. } = std::mem::replace(stage, Stage::Running(turn)) {
                let _it_is_about_to_leave = granted.send(turn);
            }
            self.go_last_if_common(id);
        }
    }

    /// Outside the reserve nobody passes the first that waits, or a large job might never find memory.
    fn next_turn(&self, now: Instant) -> Option<(u64, Turn)> {
        let Capacity { processes, cores, common_bytes, own_bytes, .. } = self.capacity;
        let Capacity { reserve_bytes, own_reserve_bytes, .. } = self.capacity;
        let common = || self.turns().filter(|turn| !turn.is_reserve);
        let held: usize = common().map(|turn| turn.allowance.memory_bytes).sum();
        let threads = |spare_bytes: usize| {
            let share = cores / (self.turns().count() + 1);
            share.clamp(1, self.threads_max).min(1 + spare_bytes / THREAD_BYTES)
        };
        let in_common = |ceiling: usize| {
            let (id, _, bytes) =
                self.waiting().min_by_key(|(id, ..)| (self.jobs[id].place, *id))?;
            let threads = threads(ceiling.checked_sub(held + bytes)?);
            let memory_bytes = bytes + (threads - 1) * THREAD_BYTES;
            let (allowance, borrows) = (Allowance { memory_bytes, threads }, ceiling > own_bytes);
            let turn = Turn { allowance, is_reserve: false, borrows, since: now };
            (common().count() < processes - 1).then_some((id, turn))
        };
        let in_reserve = |ceiling: usize| {
            let weights = self.weights(now);
            let small = self.waiting().filter(|(.., bytes)| *bytes <= reserve_bytes);
            let (id, _, bytes) = small.min_by_key(|(id, tenant, _)| (weights[tenant], *id))?;
            let threads = threads(ceiling.checked_sub(bytes)?);
            let allowance = Allowance { memory_bytes: ceiling, threads };
            let borrows = ceiling > own_reserve_bytes;
            let turn = Turn { allowance, is_reserve: true, borrows, since: now };
            self.turns().all(|turn| !turn.is_reserve).then_some((id, turn))
        };
        in_common(own_bytes)
            .or_else(|| in_reserve(own_reserve_bytes))
            .or_else(|| in_common(common_bytes))
            .or_else(|| in_reserve(reserve_bytes))
    }

    fn turns(&self) -> impl Iterator<Item = &Turn> {
        self.jobs.values().filter_map(Job::turn)
    }

    fn waiting(&self) -> impl Iterator<Item = (u64, &Tenant, usize)> {
        self.jobs.iter().filter_map(|(id, job)| match job.stage {
            Stage::Waiting { bytes, .. } => Some((*id, &job.tenant, bytes)),
            _ => None,
        })
    }

    fn weights(&self, now: Instant) -> HashMap<&Tenant, Weight> {
        let mut weights = HashMap::<_, Weight>::new();
        for job in self.jobs.values() {
            let (spent, jobs) = weights.entry(&job.tenant).or_default();
            *spent += job.spent(now);
            *jobs += 1;
        }
        weights
    }
}

impl Job {
    fn turn(&self) -> Option<&Turn> {
        match &self.stage {
            Stage::Running(turn) => Some(turn),
            _ => None,
        }
    }

    fn spent(&self, now: Instant) -> Duration {
        self.spent + self.turn().map_or(Duration::ZERO, |turn| now - turn.since)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::budget::tests::tenant;

    const MIB: usize = 1 << 20;
    const START: Instant = Instant(0);

    pub fn capacity(cores: usize) -> Capacity {
        Capacity {
            processes: cores + 1,
            cores,
            reserve_bytes: 50 * MIB,
            own_reserve_bytes: 50 * MIB,
            common_bytes: 500 * MIB,
            own_bytes: 100 * MIB,
            node_bytes: 1000 * MIB,
        }
    }

    fn ask(
        queue: &mut CompileQueue,
        name: &str,
        mib: usize,
        at: Instant,
    ) -> (u64, oneshot::Receiver<Turn>) {
        let id = queue.join(tenant(name));
        (id, queue.wait(id, mib * MIB, at))
    }

    #[test]
    fn slow_jobs_of_any_tenants_give_way_to_a_small_one_and_it_not_to_them() {
        for second in ["slow", "accomplice"] {
            let queue = &mut CompileQueue::new(capacity(1));
            let [first, second, _third] =
                ["slow", second, "slow"].map(|name| ask(queue, name, 50, START).0);
            let later = START + 10 * SLICE;
            assert!(!queue.must_give_way(second, later), "not to those who are as heavy");

            let (small, mut turn) = ask(queue, "modest", 50, later);
            assert!(queue.must_give_way(second, later) && !queue.must_give_way(first, later));
            let mut again = queue.wait(second, 50 * MIB, later);
            assert!(turn.try_recv().unwrap().is_reserve && again.try_recv().is_err());
            assert!(!queue.must_give_way(small, later + 10 * SLICE));
        }
    }

    #[test]
    fn the_reserve_borrows_only_for_a_job_that_finds_no_other_room() {
        let queue = &mut CompileQueue::new(Capacity { reserve_bytes: 200 * MIB, ..capacity(1) });
        let [(_, mut first), (second, mut turn)] = [(); 2].map(|()| ask(queue, "slow", 150, START));
        let turn = turn.try_recv().unwrap();
        assert!(!first.try_recv().unwrap().is_reserve && turn.is_reserve && turn.borrows);

        let later = START + 10 * SLICE;
        let (modest, mut turn) = ask(queue, "modest", 150, later);
        assert!(queue.must_give_way(second, later));
        let mut again = queue.wait(second, 50 * MIB, later);
        assert_eq!(turn.try_recv().unwrap().allowance.memory_bytes, 200 * MIB);
        assert!(again.try_recv().is_err(), "a smaller job of a heavier tenant does not pass it");
        queue.leave(modest, later);
        assert!(!again.try_recv().unwrap().borrows);
    }

    #[test]
    fn jobs_share_the_memory_and_small_ones_do_not_starve_a_large_one() {
        let queue = &mut CompileQueue::new(capacity(8));
        let (first, mut turn) = ask(queue, "a", 300, START);
        assert!(turn.try_recv().unwrap().borrows);
        let (_, mut large) = ask(queue, "b", 500, START);
        let [(_, mut small), (_, mut next)] = ["c", "d"].map(|name| ask(queue, name, 10, START));
        assert!(small.try_recv().unwrap().is_reserve);
        assert!(large.try_recv().is_err() && next.try_recv().is_err());
        queue.leave(first, START);
        assert_eq!(large.try_recv().unwrap().allowance.memory_bytes, 500 * MIB);
        assert!(next.try_recv().is_err());
    }

    #[test]
    fn a_job_that_has_given_way_is_not_passed_by_every_newcomer() {
        let (queue, later) = (&mut CompileQueue::new(capacity(1)), START + SLICE);
        let [first, slow] = ["first", "slow"].map(|name| ask(queue, name, 50, START).0);
        ask(queue, "quick", 50, later);
        let mut again = queue.wait(slow, 50 * MIB, later);
        ask(queue, "newcomer", 50, later);
        queue.leave(first, later);
        assert!(!again.try_recv().unwrap().is_reserve);
    }

    #[test]
    fn tenants_take_turns_with_jobs_that_are_too_large_for_the_reserve() {
        let queue = &mut CompileQueue::new(capacity(1));
        let mut jobs = ["a", "a", "a", "b", "b", "c"].map(|name| ask(queue, name, 60, START));
        for next in [0, 3, 5, 1, 4, 2] {
            assert!(jobs[next].1.try_recv().is_ok(), "{next}");
            queue.leave(jobs[next].0, START);
        }
    }
}
