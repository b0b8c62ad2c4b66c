//! Many gates, on modelled machines that have one queue for all packets and often lose their cores.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::*;

const MACHINES: usize = 60;
/// Calls a second for each machine. With their clients' packets and all others, they take three quarters of it.
const STEADY: u64 = 750;
const PACKET_US: u64 = 135;
const CLIENT_US: u64 = 250;
const OTHER_US_PER_MS: u64 = 100;
const STALL_MS_MAX: u64 = 100;
const FLOOD_MS: std::ops::Range<u64> = 6000..10_000;
const END_MS: u64 = 13_000;

/// When it leaves a queue, how many it has passed, its entry, its holder, and when it was sent. Times are in µs.
type Packet = Reverse<(u64, u8, usize, usize, u64)>;

#[derive(Default)]
struct Machine {
    gate: Forwarding<()>,
    busy_until: u64,
    stalled_until: u64,
    /// Those that the gate has yet to hear of.
    calls: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Second {
    refused: u64,
    served: u64,
    /// Served after so long that peers would have begun to doubt each other.
    slow: u64,
}

struct Cluster {
    machines: Vec<Machine>,
    packets: BinaryHeap<Packet>,
    seconds: [Second; END_MS as usize / 1000],
}

fn time(us: u64) -> Instant {
    Instant(1000 * us)
}

impl Machine {
    fn occupy(&mut self, cost: u64, now: u64) -> u64 {
        self.busy_until = self.busy_until.max(now) + cost;
        self.busy_until
    }
}

impl Cluster {
    fn deliver(&mut self, until: u64) {
        while let Some(&Reverse((now, passed, entry, holder, sent))) = self.packets.peek()
            && now <= until
        {
            self.packets.pop();
            if passed < 4 {
                let next = &mut self.machines[if passed < 3 { holder } else { entry }];
                self.packets.push(Reverse((
                    next.occupy(PACKET_US, now),
                    passed + 1,
                    entry,
                    holder,
                    sent,
                )));
                continue;
            }
            let (transit, second) =
                (time(now) - time(sent), &mut self.seconds[sent as usize / 1_000_000]);
            self.machines[entry].gate.observe(
                NodeId(holder as u16),
                (time(sent), true),
                Transit::Exact(transit),
                time(now),
            );
            *if transit < ms(400) { &mut second.served } else { &mut second.slow } += 1;
        }
    }

    fn judge(&mut self, entry: usize, now: u64) {
        let machine = &mut self.machines[entry];
        let draw = |number| Hash(Hash(now).mix(entry as u64)).mix(number);
        let calls = (0..std::mem::take(&mut machine.calls)).map(|number| {
            // Of 40,000, by Zipf's law.
            let rank = 40_000_f64.powf(Hash(draw(number)).mix(0) as f64 / u64::MAX as f64);
            ((), format!("t{}", rank as u32).parse().unwrap())
        });
        for (((), admits), number) in
            machine.gate.judge(calls.collect(), time(now)).into_iter().zip(0..)
        {
            if admits {
                let (left, holder) =
                    (machine.occupy(PACKET_US, now), draw(number) as usize % MACHINES);
                self.packets.push(Reverse((left, 1, entry, holder, now)));
            } else {
                self.seconds[now as usize / 1_000_000].refused += 1;
            }
        }
    }
}

/// In the flood, clients send three times as much. The gate hears of `seen_percent` of the steady calls.
fn flood(seen_percent: u64) -> [Second; END_MS as usize / 1000] {
    let machines = Vec::from_iter((0..MACHINES).map(|_| Machine::default()));
    let mut cluster = Cluster { machines, packets: BinaryHeap::new(), seconds: Default::default() };
    for (at, entry) in (0..END_MS + 9000).flat_map(|at| (0..MACHINES).map(move |it| (at, it))) {
        let (now, draw) = (1000 * at, |salt| Hash(Hash(at).mix(entry as u64)).mix(salt));
        cluster.deliver(now);
        let machine = &mut cluster.machines[entry];
        let sent = if FLOOD_MS.contains(&at) { 300 } else { 100 };
        // An edge that is behind refuses all calls until it has caught up.
        let is_behind = sent > 100 && Hash(at / 70).mix(entry as u64) % sent >= seen_percent;
        let seen = if is_behind { 0 } else { sent };
        let calls = |percent| (0..8).filter(|it| draw(*it) % 800_000 < STEADY * percent).count();
        // Stalls take about a twentieth of the time.
        let stall =
            if draw(8) % (10 * STALL_MS_MAX) == 0 { draw(9) % (1000 * STALL_MS_MAX) } else { 0 };
        machine.stalled_until = machine.stalled_until.max(now) + stall;
        machine.occupy(stall + OTHER_US_PER_MS + CLIENT_US * calls(sent) as u64, now);
        machine.calls += calls(seen) as u64;
        if let unread @ 1.. = calls(sent) - calls(seen) {
            machine.gate.count_unread(unread as u32, time(now));
        }
        if machine.stalled_until <= now && at < END_MS {
            if at % 100 == entry as u64 {
                machine.gate.tick(time(now));
            }
            cluster.judge(entry, now);
        }
    }
    cluster.seconds
}

#[test]
fn a_flood_of_many_tenants_fills_no_queue_though_edges_pass_it_on_in_fits() {
    let steady = STEADY * MACHINES as u64;
    for seen_percent in [130, 300] {
        let seconds = flood(seen_percent);
        let (before, during, after) = (&seconds[..6], &seconds[6..10], &seconds[11..]);
        let sum =
            |seconds: &[Second], count: fn(&Second) -> u64| seconds.iter().map(count).sum::<u64>();
        assert!(sum(before, |it| it.refused) < 6 * steady / 1000, "{seconds:?}");
        assert!(sum(during, |it| it.slow) < 4 * steady / 25, "{seconds:?}");
        assert!(during.iter().all(|it| it.served > steady / 4), "{seconds:?}");
        assert!(sum(after, |it| it.refused + it.slow) < 2 * steady / 100, "{seconds:?}");
    }
}
