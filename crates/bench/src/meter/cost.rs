//! Turns meters' readings into what each second of a trace cost, and that into a cost for each call.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, Mul, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::Instant;

use super::{Reading, seconds};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_s: f64,
    /// Sent and received, so one between two nodes counts at both.
    pub segments: f64,
}

impl Add for Usage {
    type Output = Usage;

    fn add(self, other: Usage) -> Usage {
        Usage { cpu_s: self.cpu_s + other.cpu_s, segments: self.segments + other.segments }
    }
}

impl Sub for Usage {
    type Output = Usage;

    fn sub(self, other: Usage) -> Usage {
        Usage { cpu_s: self.cpu_s - other.cpu_s, segments: self.segments - other.segments }
    }
}

impl Mul<f64> for Usage {
    type Output = Usage;

    fn mul(self, factor: f64) -> Usage {
        Usage { cpu_s: self.cpu_s * factor, segments: self.segments * factor }
    }
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Usage>>(usages: I) -> Usage {
        usages.fold(Usage::default(), Add::add)
    }
}

/// What a whole cluster used in some time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cost {
    /// The time, multiplied by the number of nodes.
    node_seconds: f64,
    processes: Usage,
    /// Each node's whole machine. None if the load tool is on it too.
    machines: Option<Usage>,
}

impl Add for Cost {
    type Output = Cost;

    fn add(self, other: Cost) -> Cost {
        Cost {
            node_seconds: self.node_seconds + other.node_seconds,
            processes: self.processes + other.processes,
            machines: self.machines.zip(other.machines).map(|(one, other)| one + other),
        }
    }
}

/// The readings of a cluster's meters, on our clock.
#[derive(Default)]
pub struct Metered {
    pub nodes: usize,
    /// Whether one meter here reads all the nodes. If not, each node has its own.
    pub is_local: bool,
    pub meters: Vec<Vec<Reading>>,
}

impl Metered {
    /// One for each second, or none if no meter covers the time. A node whose meter does not is
    /// taken to have used the mean of the others.
    pub fn costs(&self, start: Instant, span: Duration, of: fn(&Reading) -> Usage) -> Vec<Cost> {
        let (start, end) = (seconds(start), seconds(start + span));
        let covers = |readings: &&Vec<Reading>| readings.first().is_some_and(|it| it.at_s <= start);
        let meters: Vec<_> = self.meters.iter().filter(covers).collect();
        let scale = if self.is_local { 1.0 } else { self.nodes as f64 / meters.len() as f64 };
        let cost = |second: u64| {
            let from = start + second as f64;
            let until = end.min(from + 1.0);
            let used = |of| {
                let total = |readings: &[Reading], at_s| total(readings, at_s, (start, end), of);
                meters.iter().map(|it| total(it, until) - total(it, from)).sum::<Usage>() * scale
            };
            Cost {
                node_seconds: (until - from) * self.nodes as f64,
                processes: used(of),
                machines: (!self.is_local).then(|| used(|it| it.machine)),
            }
        };
        (0..=span.as_secs()).filter(|_| !meters.is_empty()).map(cost).collect()
    }
}

/// The total at a time. At a trace's ends it is that of the nearest reading outside, so that none
/// of the trace's work is lost.
fn total(
    readings: &[Reading],
    at_s: f64,
    (start, end): (f64, f64),
    of: fn(&Reading) -> Usage,
) -> Usage {
    let next = readings.partition_point(|it| it.at_s <= at_s);
    let before = &readings[next - 1];
    match readings.get(next) {
        Some(after) if at_s >= end => of(after),
        Some(after) if at_s > start => {
            let share = (at_s - before.at_s) / (after.at_s - before.at_s);
            of(before) + (of(after) - of(before)) * share
        }
        _ => of(before),
    }
}

/// A cost, divided by the calls that were offered and by the nodes.
#[derive(Serialize)]
pub struct Rates {
    processes: Rate,
    #[serde(skip_serializing_if = "Option::is_none")]
    machines: Option<Rate>,
}

#[derive(Debug, PartialEq, Serialize)]
struct Rate {
    cpu_us_per_call: f64,
    segments_per_call: f64,
    /// Of one core.
    cpu_percent_per_node: f64,
    segments_per_node_per_s: f64,
}

impl Rates {
    pub fn new(costs: impl Iterator<Item = Cost>, calls: u64) -> Option<Rates> {
        let cost = costs.reduce(Add::add).filter(|it| calls > 0 && it.node_seconds > 0.0)?;
        let rate = |usage: Usage| Rate {
            cpu_us_per_call: (usage.cpu_s * 1e6 / calls as f64).round(),
            segments_per_call: (usage.segments * 100.0 / calls as f64).round() / 100.0,
            cpu_percent_per_node: (usage.cpu_s * 1e3 / cost.node_seconds).round() / 10.0,
            segments_per_node_per_s: (usage.segments / cost.node_seconds).round(),
        };
        // A node that no meter could find has used nothing, which is no figure.
        let was_found = cost.processes != Usage::default();
        was_found
            .then(|| Rates { processes: rate(cost.processes), machines: cost.machines.map(rate) })
    }
}

impl fmt::Display for Rates {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "  cost         CPU µs/call  segments/call  CPU %/node  segments/s/node")?;
        let rows = [("processes", Some(&self.processes)), ("machines", self.machines.as_ref())];
        for (name, rate) in rows {
            let Some(rate) = rate else { continue };
            write!(f, "  {name:12}{:12}{:15.2}", rate.cpu_us_per_call, rate.segments_per_call)?;
            writeln!(f, "{:12.1}{:17}", rate.cpu_percent_per_node, rate.segments_per_node_per_s)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node's totals of segments, each with a millisecond of CPU. Its machine has twice as much.
    fn readings(totals: &[(f64, f64)]) -> Vec<Reading> {
        let reading = |&(at_s, segments): &(f64, f64)| {
            let nodes = Usage { cpu_s: segments / 1e3, segments };
            Reading { at_s, nodes, machine: nodes * 2.0, ..Reading::default() }
        };
        totals.iter().map(reading).collect()
    }

    /// Of a trace from second 10, on two nodes.
    fn costs(span_ms: u64, meters: Vec<Vec<Reading>>) -> Vec<Cost> {
        let metered = Metered { nodes: 2, is_local: false, meters };
        metered.costs(Instant(10_000_000_000), Duration::from_millis(span_ms), |it| it.nodes)
    }

    #[test]
    fn all_of_a_traces_work_is_spread_over_its_seconds() {
        let node =
            readings(&[(8.0, 0.0), (9.5, 50.0), (10.5, 100.0), (11.5, 200.0), (12.5, 250.0)]);
        for span_ms in [1800, 2000] {
            let costs = costs(span_ms, vec![node.clone(), node.clone()]);
            let segments: Vec<_> = costs.iter().map(|it| it.processes.segments).collect();
            assert_eq!(segments[..2], [200.0, 200.0]);
            assert_eq!(segments.iter().sum::<f64>(), 400.0);
        }
        let rates = Rates::new(costs(2000, vec![node.clone(), node]).into_iter(), 100).unwrap();
        let rate = |factor: f64| Rate {
            cpu_us_per_call: 4000.0 * factor,
            segments_per_call: 4.0 * factor,
            cpu_percent_per_node: 10.0 * factor,
            segments_per_node_per_s: 100.0 * factor,
        };
        assert_eq!((rates.processes, rates.machines), (rate(1.0), Some(rate(2.0))));
    }

    #[test]
    fn a_meter_that_began_late_is_replaced_by_the_mean() {
        let late = readings(&[(10.2, 0.0), (11.0, 5.0)]);
        let whole = readings(&[(9.0, 0.0), (11.0, 30.0)]);
        assert_eq!(costs(500, vec![whole, late.clone()])[0].processes.segments, 60.0);
        assert_eq!(costs(500, vec![late]), []);
    }
}
