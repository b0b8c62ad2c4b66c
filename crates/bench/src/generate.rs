//! Writes a trace. The same options always give the same bytes.
//!
//! Tenants own services by Zipf's law. A few services are active and share the traffic by Zipf's
//! law too; the others are dormant, and get a thin, even share. Arrivals are Poisson, at a rate
//! that changes every 100 ms.

use std::collections::BTreeMap;
use std::io::{BufWriter, Write};

use anyhow::{Result, ensure};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, LogNormal, Zipf};
use torpor_model::Name;

use crate::trace::{CallLine, ChangeLine, FaultAction, Kind, Line};

const SECOND_US: u64 = 1_000_000;
const SLICE_US: u64 = 100_000;
/// The spread of the logarithm of a slice's rate.
const UNEVENNESS: f64 = 0.25;
const BENIGN_KINDS: [(Kind, u32); 5] =
    [(Kind::Echo, 55), (Kind::Json, 30), (Kind::Cpu, 7), (Kind::Sleep, 7), (Kind::Big, 1)];
const BIG_FACTOR: f64 = 8.0;
const DUPLICATED_SHARE: f64 = 0.2;
const ROLLED_BACK_SHARE: f64 = 0.25;
const DEPLOY_SHARE: f64 = 0.15;
const LIFE_US: std::ops::Range<u64> = 2 * SECOND_US..60 * SECOND_US;
/// Each fault outlasts a route lease, and the cluster then has as long again to recover.
const FAULT_US: std::ops::Range<u64> = 3 * SECOND_US..5 * SECOND_US;
const EPISODES: [(FaultAction, FaultAction); 5] = [
    (FaultAction::Kill, FaultAction::Restart),
    (FaultAction::Freeze, FaultAction::Thaw),
    (FaultAction::Cut, FaultAction::Heal),
    (FaultAction::Kill, FaultAction::Wipe),
    (FaultAction::Kill, FaultAction::Stale),
];

#[derive(clap::Parser)]
pub struct Options {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=50_000_000))]
    services: u32,
    /// The most tenants [default: one per 50 services]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    tenants: Option<u32>,
    /// What tenants' names start with. Traces that share a cluster must differ in it
    #[arg(long, default_value = "t", value_parser = prefix)]
    prefix: Name,
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Mean calls per second
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Mean rollouts and deploys per second. A quarter of the rollouts are rolled back
    #[arg(long, default_value_t = 2)]
    changes: u32,
    /// The median size of a component
    #[arg(long, default_value_t = 90, value_parser = clap::value_parser!(u32).range(1..=4000))]
    size_kb: u32,
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    deadline_ms: u32,
    /// The share of services that are active
    #[arg(long, default_value_t = 0.05, value_parser = share)]
    active: f64,
    /// The share of calls that go to any service, and so mostly to dormant ones
    #[arg(long, default_value_t = 0.05, value_parser = share)]
    dormant_calls: f64,
    /// The share of calls with a key. A fifth of them are sent twice
    #[arg(long, default_value_t = 0.02, value_parser = share)]
    keyed: f64,
    /// The share of services that trap, spin or hog memory
    #[arg(long, default_value_t = 0.0, value_parser = share)]
    hostile: f64,
    /// The share of changes that deploy a service, and delete it within a minute
    #[arg(long, default_value_t = 0.0, value_parser = share)]
    deletes: f64,
    /// Keep this many of the services dormant until the storm, and then call all within a second
    #[arg(long, value_name = "SERVICES", default_value_t = 0)]
    storm: u32,
    /// The second of the storm
    #[arg(long, value_name = "SECOND", default_value_t = 10)]
    storm_at: u32,
    /// Add faults that a cluster of this many nodes must survive, one at a time
    #[arg(long, value_name = "NODES", value_parser = clap::value_parser!(u16).range(3..))]
    faults: Option<u16>,
}

fn share(text: &str) -> Result<f64> {
    let share = text.parse()?;
    ensure!((0.0..=1.0).contains(&share), "a share is from 0 to 1");
    Ok(share)
}

fn prefix(text: &str) -> Result<Name> {
    format!("{text}{}", u32::MAX).parse::<Name>()?;
    Ok(text.parse()?)
}

pub fn run(options: &Options) -> Result<()> {
    let mut out = BufWriter::new(std::io::stdout().lock());
    write(options, &mut out)?;
    Ok(out.flush()?)
}

fn write(options: &Options, out: &mut impl Write) -> Result<()> {
    ensure!(options.storm < options.services, "--storm must be below --services");
    let mut emit = |line: &Line| -> Result<()> {
        serde_json::to_writer(&mut *out, line)?;
        Ok(out.write_all(b"\n")?)
    };
    let mut maker = Maker {
        options,
        random: ChaCha8Rng::seed_from_u64(options.seed),
        services: Vec::new(),
        pending: BTreeMap::new(),
        serial: 0,
    };
    for _ in 0..options.services {
        emit(&maker.service())?;
    }
    maker.storm();
    maker.faults();
    for start_us in (0..options.seconds * SECOND_US).step_by(SLICE_US as usize) {
        maker.slice(start_us);
        let later = maker.pending.split_off(&(start_us + SLICE_US, 0));
        std::mem::replace(&mut maker.pending, later).values().try_for_each(&mut emit)?;
    }
    Ok(())
}

struct Maker<'a> {
    options: &'a Options,
    random: ChaCha8Rng,
    /// Tenants and kinds, from the most popular service down.
    services: Vec<(Name, Kind)>,
    /// By time, then by order of making. What is due after the trace's end is dropped.
    pending: BTreeMap<(u64, u64), Line>,
    serial: u64,
}

fn name(prefix: impl std::fmt::Display, number: impl std::fmt::Display) -> Name {
    format!("{prefix}{number}").parse().expect("a prefix and digits are a name")
}

impl Maker<'_> {
    fn push(&mut self, at_us: u64, line: Line) {
        self.serial += 1;
        self.pending.insert((at_us, self.serial), line);
    }

    /// From 0 to below `count`.
    fn zipf(&mut self, count: f64) -> usize {
        let zipf = Zipf::new(count.ceil().max(1.0), 1.0).expect("the count is positive");
        self.random.sample(zipf) as usize - 1
    }

    fn around(&mut self, median: f64, spread: f64) -> f64 {
        let factor = self.random.sample(LogNormal::new(0.0, spread).expect("the spread is finite"));
        median * f64::min(factor, (3.0 * spread).exp())
    }

    fn tenant(&mut self) -> Name {
        let Options { prefix, tenants, services, .. } = self.options;
        name(prefix, self.zipf(tenants.unwrap_or(services.div_ceil(50)).into()))
    }

    fn service(&mut self) -> Line {
        let kind = if self.random.random_bool(self.options.hostile) {
            [Kind::Trap, Kind::Spin, Kind::Hog][self.random.random_range(0..3)]
        } else {
            BENIGN_KINDS.choose_weighted(&mut self.random, |it| it.1).expect("there are kinds").0
        };
        let factor = if kind == Kind::Big { BIG_FACTOR } else { 1.0 };
        let size_kb = self.around(f64::from(self.options.size_kb) * factor, 0.3) as u32;
        let (tenant, service) = (self.tenant(), name('s', self.services.len()));
        self.services.push((tenant.clone(), kind));
        Line::Service { tenant, service, kind, size_kb }
    }

    fn pick(&mut self) -> (Name, Name, Kind) {
        let index = if self.random.random_bool(self.options.dormant_calls) {
            self.random.random_range(0..self.services.len())
        } else {
            self.zipf(self.services.len() as f64 * self.options.active)
        };
        let (tenant, kind) = self.services[index].clone();
        (tenant, name('s', index), kind)
    }

    /// Takes its services out of those that other calls pick from.
    fn storm(&mut self) {
        let first = self.services.len() - self.options.storm as usize;
        for (index, (tenant, kind)) in (first..).zip(self.services.split_off(first)) {
            let at_us = u64::from(self.options.storm_at) * SECOND_US;
            let at_us = at_us + self.random.random_range(0..SECOND_US);
            self.call(at_us, (tenant, name('s', index), kind));
        }
    }

    fn slice(&mut self, start_us: u64) {
        let median = f64::from(self.options.rate) / (UNEVENNESS * UNEVENNESS / 2.0).exp();
        let rate = self.around(median, UNEVENNESS);
        self.arrivals(start_us, rate, |maker, at_us| {
            let service = maker.pick();
            maker.call(at_us, service);
        });
        self.arrivals(start_us, self.options.changes.into(), Self::change);
    }

    fn arrivals(&mut self, start_us: u64, per_second: f64, each: impl Fn(&mut Self, u64)) {
        let mut offset_us = 0.0;
        loop {
            offset_us += self.random.sample::<f64, _>(Exp1) * SECOND_US as f64 / per_second;
            if offset_us >= SLICE_US as f64 {
                return;
            }
            each(self, start_us + offset_us as u64);
        }
    }

    fn call(&mut self, at_us: u64, (tenant, service, kind): (Name, Name, Kind)) {
        let body_bytes = self.around(if kind == Kind::Big { 4000.0 } else { 200.0 }, 0.8) as u32;
        let work_us = match kind {
            Kind::Cpu => self.around(200.0, 0.7) as u32,
            Kind::Sleep => self.around(10_000.0, 0.7) as u32,
            _ => 0,
        };
        let keyed = self.random.random_bool(self.options.keyed);
        let call_id = keyed.then(|| format!("k{}", self.serial).parse().expect("this is a key"));
        let deadline_ms = self.options.deadline_ms;
        let call = CallLine { at_us, tenant, service, body_bytes, work_us, deadline_ms, call_id };
        if keyed && self.random.random_bool(DUPLICATED_SHARE) {
            // Half race with the original, and half come as a client's retry would.
            let within_us = if self.random.random() { 500 } else { 3 * SECOND_US };
            let at_us = at_us + self.random.random_range(0..within_us);
            self.push(at_us, Line::Call(CallLine { at_us, ..call.clone() }));
        }
        self.push(at_us, Line::Call(call));
    }

    fn change(&mut self, at_us: u64) {
        let deletes = self.options.deletes;
        if deletes > 0.0 && self.random.random_bool(deletes) {
            return self.short_life(at_us);
        }
        let deploys = self.random.random_bool(DEPLOY_SHARE);
        let (tenant, service, kind) =
            if deploys { (self.tenant(), name('d', self.serial), Kind::Echo) } else { self.pick() };
        let line = |at_us| ChangeLine {
            at_us,
            tenant: tenant.clone(),
            service: service.clone(),
            size_kb: None,
        };
        self.push(
            at_us,
            if deploys { Line::Deploy(line(at_us)) } else { Line::Rollout(line(at_us)) },
        );
        let later_us = at_us + self.random.random_range(SECOND_US..3 * SECOND_US);
        if !deploys && self.random.random_bool(ROLLED_BACK_SHARE) {
            self.push(later_us, Line::Rollback(line(later_us)));
        }
        self.call(later_us, (tenant, service, kind));
    }

    /// A service that is deployed, called, deleted and called again.
    fn short_life(&mut self, at_us: u64) {
        let (tenant, service) = (self.tenant(), name('d', self.serial));
        let end_us = at_us + self.random.random_range(LIFE_US);
        let line = |at_us| ChangeLine {
            at_us,
            tenant: tenant.clone(),
            service: service.clone(),
            size_kb: None,
        };
        self.push(at_us, Line::Deploy(line(at_us)));
        self.push(end_us, Line::Delete(line(end_us)));
        for at_us in [at_us.midpoint(end_us), end_us + SECOND_US] {
            self.call(at_us, (tenant.clone(), service.clone(), Kind::Echo));
        }
    }

    /// Only a minority of any shard's replicas ever lose their disks, however slow repair is.
    fn faults(&mut self) {
        let Some(count) = self.options.faults.map(usize::from) else { return };
        let mut nodes: Vec<_> = (0..count).collect();
        nodes.shuffle(&mut self.random);
        let expendable = &nodes[..((count - 1) / 2).min(2)];
        let mut episodes = EPISODES;
        episodes.shuffle(&mut self.random);
        let mut at_us = SECOND_US;
        for (begin, end) in episodes.into_iter().cycle() {
            let length_us = self.random.random_range(FAULT_US);
            if at_us + length_us >= self.options.seconds * SECOND_US {
                return;
            }
            let destroys = matches!(end, FaultAction::Wipe | FaultAction::Stale);
            let candidates = if destroys { expendable } else { &nodes };
            let node = candidates[self.random.random_range(0..candidates.len())];
            for action in [begin, end] {
                self.push(at_us, Line::Fault { at_us, action, nodes: vec![node] });
                at_us += length_us;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::plan::tests::plan;

    fn trace(arguments: &str) -> String {
        let mut out = Vec::new();
        write(&Options::parse_from(format!("x {arguments}").split(' ')), &mut out).unwrap();
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn the_seed_decides_the_trace() {
        assert_eq!(trace("--seconds 2"), trace("--seconds 2"));
        assert_ne!(trace("--seconds 2"), trace("--seconds 2 --seed 2"));
    }

    #[test]
    fn a_trace_is_valid_skewed_and_at_its_rate() {
        let text = trace("--services 20000 --seconds 20");
        let calls = plan(&text, 1).unwrap().calls as usize;
        assert!((18_000..22_000).contains(&calls), "{calls}");
        let mut counts = BTreeMap::new();
        for line in text.lines() {
            if let Line::Call(call) = serde_json::from_str(line).unwrap() {
                *counts.entry(call.service).or_insert(0) += 1;
            }
        }
        assert!(counts.len() < 2500, "most services stay dormant");
        assert!(counts[&name('s', 0)] > calls / 10);
        assert!(["rollout", "rollback", "deploy", "call_id"].iter().all(|it| text.contains(it)));
    }

    #[test]
    fn a_storm_is_the_only_call_to_each_of_its_services() {
        let text = trace("--services 100 --storm 40 --storm-at 2 --seconds 4 --keyed 0 --prefix x");
        let mut stormed = Vec::new();
        for line in text.lines() {
            if let Line::Call(call) = serde_json::from_str(line).unwrap()
                && (60..100).any(|index| call.service == name('s', index))
            {
                assert!(call.at_us / SECOND_US == 2 && call.tenant.as_str().starts_with('x'));
                stormed.push(call.service);
            }
        }
        stormed.sort();
        assert!(stormed.len() == 40 && stormed.windows(2).all(|pair| pair[0] != pair[1]));
    }

    #[test]
    fn faults_destroy_only_a_minority_of_disks() {
        for (nodes, minority) in [(3, 1), (4, 1), (5, 2), (30, 2)] {
            let text = trace(&format!("--services 1 --rate 1 --seconds 900 --faults {nodes}"));
            let plan = plan(text, nodes).unwrap();
            let destroyed = |node: &usize| {
                plan.has_fault(*node, FaultAction::Wipe)
                    || plan.has_fault(*node, FaultAction::Stale)
            };
            assert_eq!((0..nodes).filter(destroyed).count(), minority);
        }
    }
}
