//! The peak of a large cluster, on a few machines that pay for each packet and lose their cores now and then.

mod network;
mod rig;
mod theft;

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::LogNormal;
use torpor_model::routing::{RoutingMap, position};

pub use self::network::isolate;
use self::rig::{MEMORY, Rig};
use self::theft::Theft;
use super::stage::{Stage, Way};
use super::tally::Seen;
use super::traffic::{Fleet, Phase, Stream};
use super::{Setting, Summary, stalls};
use crate::by_map::Router;
use crate::entries::Entries;
use crate::pool::Protocol;
use crate::replay;
use crate::trace::Kind;

/// For each machine.
const ACTIVE_SERVICES: u32 = 500;
const BUSY_SERVICES: u32 = 20;
const DORMANT_SERVICES: u32 = 1800;
const TENANTS: u32 = 30;
const OWN_CODE_EVERY: u32 = 40;

/// Of all calls.
const WAKES: f64 = 0.1;
const KEYED: f64 = 0.1;
const BUSY: f64 = 0.015;
const WORK: Duration = Duration::from_millis(6);
/// In the first seconds connections are opened, and a balancer learns which machines are slow.
const COUNTED_S: Range<f64> = 3.0..11.0;
const WARMING_S: f64 = 2.0;
/// The rate changes this often, with this spread of its logarithm.
const SLICE_S: f64 = 0.1;
const UNEVENNESS: f64 = 0.25;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Machines {
    /// They lose 10% of their cores' time in bursts of 8 ms, and every third loses 25%
    Busy,
    /// They lose 5% in bursts of 25 ms, and every third loses 50%
    Weak,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Route {
    /// Bare forwarders, with no hop and with one
    Floor,
    /// Over HTTP/1.1 through HAProxy, as `torpor cluster balancer` configures it
    Haproxy,
    /// As `replay --by-map` does
    Map,
    /// Each call enters at a node that must forward it
    Hop,
    /// The same, with twice the calls
    DoubleHop,
}

fn label(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("none is skipped").get_name().into()
}

struct Fleets {
    active: Fleet,
    busy: Fleet,
    dormant: Fleet,
}

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    let (options, folder) = (setting.options, setting.folder.join("busy-machines"));
    let torpor = replay::torpor_path(options.torpor.as_deref())?;
    let (mut rig, cluster, described) = Rig::open(torpor, options.nodes.into(), folder)?;
    let mut stage = Stage::on(options, cluster, described, rig.load_cores).await?;
    stage.changer.own_code_every = options.own_code_every.max(OWN_CODE_EVERY);
    stage.memory = Some(options.memory.unwrap_or(MEMORY));
    let router = Router::follow(stage.control.clone()).await?;
    rig.place(&router.map(), &mut stage.cluster.nodes)?;

    let for_all = |count| setting.scaled(count * u32::from(options.nodes));
    let fleet = |name, kind, count| {
        at_fronts(name, kind, for_all(count), &router.map(), &stage.entries, &rig)
    };
    let fleets = Fleets {
        active: fleet("active", Kind::Echo, ACTIVE_SERVICES),
        busy: fleet("busy", Kind::Cpu, BUSY_SERVICES),
        dormant: fleet("dormant", Kind::Echo, DORMANT_SERVICES),
    };
    stage.deploy(&[&fleets.active, &fleets.busy, &fleets.dormant]).await?;

    let routes = options.routes.as_deref().unwrap_or(Route::value_variants());
    for &machines in options.machines.as_deref().unwrap_or(Machines::value_variants()) {
        // A weak machine has no room for twice the calls.
        for &route in
            routes.iter().filter(|it| (machines, **it) != (Machines::Weak, Route::DoubleHop))
        {
            let name = format!("{}, {}", label(machines), label(route));
            let rate = for_all(options.rate) * if route == Route::DoubleHop { 2 } else { 1 };
            let (phase, is_wake) = fleets.phase(rate, options.seed);
            let counts = |it: &Seen| COUNTED_S.contains(&it.at.as_secs_f64());
            if route == Route::Floor {
                rig.charge_fronts(true);
                let (floor, _theft) =
                    (rig.start_floor().await?, machines.steal(&rig, options.seed)?);
                for way in floor.routes() {
                    let hops = if way.hops { "one hop" } else { "no hop" };
                    let (p50, p99) = stage.play_floor(&phase, way, COUNTED_S.start).await?;
                    summary.note(format_args!("{name} with {hops}: p50 {p50:.1} p99 {p99:.0} ms"));
                }
                rig.stop_helpers()?;
                continue;
            }
            rig.charge_fronts(false);
            stage.restart_cold().await?;
            let (entries, protocol) = (stage.entries.clone(), options.protocol);
            stage.way = match route {
                Route::Haproxy => {
                    let entries = Entries::at([rig.start_balancer().await?]);
                    Way { entries, protocol: Protocol::Http1, router: None }
                }
                Route::Map => Way { entries, protocol, router: Some(router.clone()) },
                _ => Way { entries, protocol, router: Some(router.through(&rig.fronts)) },
            };
            stage.play("warming", &fleets.warming(), summary).await?;
            let earlier = stalls::causes(&stage).await?;
            rig.charge_fronts(true);
            let theft = machines.steal(&rig, options.seed)?;
            let played = stage.play(&name, &phase, summary).await?;
            drop(theft);
            rig.stop_helpers()?;
            let (all, wakes) =
                (played.tally(counts), played.tally(|it| counts(it) && is_wake[it.stream]));
            let (failed, calls) = (all.0.len() - all.good(), all.0.len());
            let (p50, p99) = wakes.spread(|it| Some(it.overhead));
            let cpu_us = played.cpu.as_micros() / played.tally(|_| true).0.len() as u128;
            summary.target(
                all.succeeded(),
                format_args!(
                    "{name}: {failed} of {calls} failed; wakes p50 {p50:.1} p99 {p99:.0} ms; \
                     all p99 {:.0} ms; {cpu_us} µs a call",
                    all.p99()
                ),
            );
            stalls::note_causes(&stage, &earlier, summary).await?;
        }
    }
    Ok(())
}

/// So many services whose homes are fronts.
fn at_fronts(
    name: &str,
    kind: Kind,
    count: u32,
    map: &RoutingMap,
    entries: &Entries,
    rig: &Rig,
) -> Fleet {
    // A fifth of all names have such a home.
    let mut fleet = Fleet::new(name, kind, 10 * count + 100, TENANTS);
    let home = |service: &_| entries.if_up(&map.range_at(position(service)).home);
    fleet.services.retain(|it| home(it).is_some_and(|home| rig.fronts.contains(&home)));
    fleet.services.truncate(count as usize);
    fleet
}

impl Machines {
    fn steal(self, rig: &Rig, seed: u64) -> Result<Theft> {
        let (shares, mean_ms) = match self {
            Machines::Busy => ([0.25, 0.1, 0.1], 8),
            Machines::Weak => ([0.5, 0.05, 0.05], 25),
        };
        let theft = Theft::default();
        for (cores, share) in rig.machines.iter().zip(shares.into_iter().cycle()) {
            for &core in cores {
                theft.take(
                    core,
                    share,
                    Duration::from_millis(mean_ms),
                    seed << 16 | core as u64,
                )?;
            }
        }
        Ok(theft)
    }
}

impl Fleets {
    /// Calls each service once that is not dormant.
    fn warming(&self) -> Phase<'_> {
        let once = |fleet| {
            let stream = Stream::new(fleet, 0, 0.0..WARMING_S);
            Stream { calls: stream.services.len(), ..stream }
        };
        Phase { streams: [&self.active, &self.busy].map(once).into(), ..Phase::default() }
    }

    /// Also says of each stream whether its calls are wakes without a key.
    fn phase(&self, rate: u32, seed: u64) -> (Phase<'_>, Vec<bool>) {
        let (mut phase, mut is_wake) = (Phase::default(), Vec::new());
        let mut random = SmallRng::seed_from_u64(seed);
        let factors =
            LogNormal::new(-UNEVENNESS * UNEVENNESS / 2.0, UNEVENNESS).expect("it is positive");
        let fleets = [&self.active, &self.busy, &self.dormant];
        let mut called = [0; 3];
        for start in (0..(COUNTED_S.end / SLICE_S) as u32).map(|it| f64::from(it) * SLICE_S) {
            let rate = f64::from(rate) * random.sample(factors);
            for (fleet, share, keyed) in [
                (0, 1.0 - WAKES - KEYED - BUSY, false),
                (0, KEYED, true),
                (1, BUSY, false),
                (2, WAKES, false),
            ] {
                let mut stream =
                    Stream::new(fleets[fleet], (rate * share) as u32, start..start + SLICE_S);
                // It goes on where the last stream of its fleet has stopped.
                let rest = &stream.services[called[fleet] % stream.services.len()..];
                stream.services = if rest.len() < stream.calls { stream.services } else { rest };
                called[fleet] += stream.calls;
                is_wake.push(fleet == 2 && called[fleet] <= self.dormant.services.len());
                phase.streams.push(Stream { keyed, work: WORK, ..stream });
            }
        }
        (phase, is_wake)
    }
}
