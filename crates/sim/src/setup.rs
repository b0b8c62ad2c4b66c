//! What the seed decides before a run starts.
//!
//! Each seed switches most things off and a few to extremes, because a run with a little of
//! everything never piles up enough of anything.

use std::time::Duration;

use torpor_core::config::Bounds;
use torpor_model::limits::KEY_MARGIN;

use crate::capacity::Capacity;
use crate::churn::Churn;
use torpor_model::Size;
use torpor_model::limits::OUTCOME_MAX;

use crate::dice::{Dice, ms, secs, us};
use crate::faults::{Fault, SPAN_MAX};
use crate::scenarios::code::hasty;
use crate::topology::Topology;

/// The seeds in which members come and go.
const CHURN_PERCENT: u32 = 20;

#[derive(Clone, Debug)]
pub struct Setup {
    /// One for each node.
    pub bounds: Vec<Bounds>,
    /// Replaces that of each node's bounds. With the real one, no key expires within a short run.
    pub key_margin: Option<Duration>,
    pub drifts: bool,
    pub topology: Topology,
    pub weather: Weather,
    pub capacity: Capacity,
    /// The usual time of a synced commit.
    pub sync_time: Duration,
    /// What its size adds to each transfer of a component.
    pub code_time: Duration,
    /// What its size adds to reading a whole disk before a move.
    pub read_back_time: Duration,
    pub real_guests: bool,
    pub workload: Workload,
    /// How many storms, floods and crowds of spinners or sleepers come on top of the workload.
    pub noises: u32,
    /// The chance that a call finds its code evicted from its host.
    pub evicted_percent: u32,
    pub churn: Option<Churn>,
    pub faults: Vec<Fault>,
    /// It has no faults but sicknesses, so what nodes say of their health can be judged.
    pub judges_health: bool,
    /// The mean time from one fault to the next.
    pub fault_gap: Duration,
    /// Short faults leave room for many rounds of harm and recovery.
    pub fault_span_max: Duration,
    /// How long the workload and the faults go on.
    pub duration: Duration,
}

/// What the network does to every envelope.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    pub delay_max: Duration,
    pub loss_percent: u32,
    pub duplicate_percent: u32,
    /// Envelopes that are held up for as long as seconds, and overtaken.
    pub straggler_percent: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub services: usize,
    /// Mean times from one request of a kind to the next.
    pub call_gap: Duration,
    pub change_gap: Duration,
    pub read_gap: Duration,
    pub keyed_percent: u32,
    /// Calls whose guests take up to seconds.
    pub slow_percent: u32,
    /// Calls whose guests trap or break a limit.
    pub unruly_percent: u32,
    pub hang_up_percent: u32,
    pub delete_percent: u32,
    /// Calls that come with several others at the same moment.
    pub burst_percent: u32,
    /// The chance that a revision has each of a few schedules.
    pub scheduled_percent: u32,
    /// The chance that a revision has a route with files.
    pub site_percent: u32,
    /// The chance that a revision streams.
    pub streaming_percent: u32,
    /// Calls whose responses are too large to travel whole.
    pub large_percent: u32,
    /// Large requests that leave ahead of their bodies, as all do but those of HTTP/1.0.
    pub ahead_percent: u32,
    /// A custom domain moves between the services.
    pub has_domain: bool,
    /// A tenant is suspended, resumed and deleted, and its name is given out again.
    pub has_turnover: bool,
    /// Some components read the secret in their top-level code.
    pub prepares: bool,
    /// The operator switches to another program.
    pub switches: bool,
    /// The limits of every revision.
    pub timeout: Duration,
    pub key_retention: Duration,
    pub outcome: Size,
}

impl Weather {
    pub const FAIR: Weather =
        Weather { delay_max: ms(1), loss_percent: 0, duplicate_percent: 0, straggler_percent: 0 };

    fn draw(dice: &mut Dice) -> Weather {
        Weather {
            delay_max: dice.pick(&[us(200), ms(1), ms(1), ms(10), ms(40)]),
            loss_percent: dice.pick(&[0, 0, 0, 0, 1, 3, 10]),
            duplicate_percent: dice.pick(&[0, 0, 0, 2, 20]),
            straggler_percent: dice.pick(&[0, 0, 0, 1, 10]),
        }
    }
}

impl Workload {
    const STEADY: Workload = Workload {
        services: 4,
        call_gap: ms(20),
        change_gap: ms(500),
        read_gap: ms(500),
        keyed_percent: 25,
        slow_percent: 0,
        unruly_percent: 0,
        hang_up_percent: 0,
        delete_percent: 0,
        burst_percent: 0,
        scheduled_percent: 0,
        site_percent: 0,
        streaming_percent: 0,
        large_percent: 0,
        ahead_percent: 80,
        has_domain: false,
        has_turnover: false,
        prepares: false,
        switches: false,
        timeout: secs(30),
        key_retention: secs(3600),
        outcome: OUTCOME_MAX,
    };

    fn draw(dice: &mut Dice) -> Workload {
        Workload {
            services: dice.pick(&[1, 1, 2, 3, 6]),
            call_gap: dice.pick(&[ms(30), ms(80), ms(200)]),
            change_gap: dice.pick(&[ms(200), ms(600), secs(2)]),
            read_gap: dice.pick(&[ms(150), secs(1)]),
            keyed_percent: dice.pick(&[0, 20, 50, 90]),
            slow_percent: dice.pick(&[0, 5, 30]),
            unruly_percent: dice.pick(&[0, 3, 20]),
            hang_up_percent: dice.pick(&[0, 0, 5, 25]),
            delete_percent: dice.pick(&[0, 3, 10]),
            burst_percent: dice.pick(&[0, 2, 8]),
            scheduled_percent: dice.pick(&[0, 0, 30, 80]),
            site_percent: dice.pick(&[0, 0, 0, 70]),
            streaming_percent: dice.pick(&[0, 0, 0, 50, 100]),
            large_percent: dice.pick(&[0, 5, 30]),
            ahead_percent: Workload::STEADY.ahead_percent,
            has_domain: dice.percent(30),
            has_turnover: dice.percent(15),
            switches: dice.percent(15),
            prepares: dice.percent(40),
            timeout: dice.pick(&[secs(3), secs(8), secs(30)]),
            key_retention: dice.pick(&[secs(1), secs(3), secs(3600), secs(3600)]),
            outcome: dice.pick(&[Size(32 << 10), OUTCOME_MAX, OUTCOME_MAX]),
        }
    }
}

impl Setup {
    /// The least time for which a key's record is kept.
    pub fn keys_are_kept(&self) -> Duration {
        let least = self.key_margin.map_or(Duration::ZERO, |it| self.workload.timeout + it);
        self.workload.key_retention.max(least)
    }

    /// Default bounds, a fair network, and no faults: where scripted scenarios start.
    pub fn calm(nodes: u16) -> Setup {
        Setup {
            bounds: vec![Bounds::new(2, 64); nodes.into()],
            key_margin: None,
            drifts: true,
            topology: Topology::RACK,
            weather: Weather::FAIR,
            capacity: Capacity::UNLIMITED,
            sync_time: ms(1),
            code_time: Duration::ZERO,
            read_back_time: Duration::ZERO,
            real_guests: false,
            workload: Workload::STEADY,
            noises: 0,
            evicted_percent: 10,
            churn: None,
            faults: Vec::new(),
            judges_health: false,
            fault_gap: secs(1),
            fault_span_max: SPAN_MAX,
            duration: secs(10),
        }
    }

    pub fn draw(dice: &mut Dice, nodes: Option<u16>) -> Setup {
        let nodes = nodes.unwrap_or_else(|| draw_size(dice));
        let (shared, alike) = (draw_bounds(dice), dice.percent(70));
        let fault_percent = dice.pick(&[10, 20, 40, 100]);
        let (fault_gap, fault_span_max) = dice.pick(&[
            (ms(100), ms(400)),
            (ms(250), ms(1500)),
            (ms(300), SPAN_MAX),
            (ms(700), SPAN_MAX),
            (ms(700), SPAN_MAX),
            (ms(1500), SPAN_MAX),
        ]);
        let workload = Workload::draw(dice);
        // A deletion alone takes five seconds.
        let durations = [secs(4), secs(6), secs(6), secs(9), secs(18)];
        let duration = if workload.has_turnover { secs(18) } else { dice.pick(&durations) };
        Setup {
            bounds: (0..nodes).map(|_| if alike { shared } else { draw_bounds(dice) }).collect(),
            drifts: dice.percent(70),
            topology: Topology::RACK,
            weather: Weather::draw(dice),
            capacity: Capacity::draw(dice),
            sync_time: dice.pick(&[us(200), ms(2), ms(10), ms(30)]),
            code_time: dice.pick(&[ms(0), ms(0), ms(30), ms(400)]),
            read_back_time: Duration::ZERO,
            real_guests: false,
            workload,
            noises: dice.weighted(&[(6, 0), (2, 1), (1, 2), (1, 5)]),
            evicted_percent: 10,
            churn: dice.percent(CHURN_PERCENT).then(|| Churn::draw(dice)),
            faults: Fault::ALL.iter().copied().filter(|_| dice.percent(fault_percent)).collect(),
            judges_health: false,
            fault_gap,
            fault_span_max,
            duration,
            key_margin: dice.percent(25).then_some(KEY_MARGIN),
        }
    }
}

/// Calls cross the network to a node that is not a replica only from ten nodes on.
fn draw_size(dice: &mut Dice) -> u16 {
    let large = dice.number(13..=30) as u16;
    let small = [(20, 1), (20, 2), (200, 3), (10, 4), (110, 5), (6, 7), (3, 9)];
    dice.weighted(&[&small[..], &[(24, 10), (3, 11), (3, 12), (1, large)]].concat())
}

fn draw_bounds(dice: &mut Dice) -> Bounds {
    let usual = Bounds::new(dice.pick(&[1, 1, 2, 3]), dice.pick(&[1, 2, 4, 32]));
    let collection = if dice.percent(30) { hasty(dice) } else { usual.collection };
    let usual = Bounds { collection, ..usual };
    let tiny_percent = dice.pick(&[0, 25, 25, 70]);
    macro_rules! either {
        ($($bound:ident: $tiny:expr,)*) => {
            Bounds {
                $($bound: if dice.percent(tiny_percent) { dice.pick(&$tiny) } else { usual.$bound },)*
                ..usual
            }
        };
    }
    either! {
        calls: [1, 3, 8],
        queue_calls: [1, 2, 4],
        queue_wait: [ms(20), ms(500), secs(3)],
        unsent_body_bytes: [30_000, 60_000],
        route_cache_bytes: [1, 1000],
        control_requests: [1, 2, 4],
        leader_requests: [1, 2, 8],
        log_entries: [2, 4, 16],
        log_bytes: [200, 2000],
        chunk_bytes: [1, 300, 2000],
        history_generations: [1, 3],
        hot_services: [1, 2],
        hot_calls: [1, 2],
    }
}
