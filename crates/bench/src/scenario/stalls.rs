//! Steady calls, while each node in turn is stopped again and again, with all its processes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::Summary;
use super::stage::Stage;
use super::traffic::{Phase, Stream};
use crate::trace::FaultAction;

const TURN_S: f64 = 4.0;
const STALL_S: f64 = 0.2;
/// So a stall begins once a second, on average.
const GAP_S: Range<f64> = 0.4..1.2;
const OVERLOADS: &str = "torpor_overloads_total{cause=\"";

pub async fn play<'a>(
    stage: &mut Stage<'_>,
    name: &str,
    stream: impl Fn(Range<f64>) -> Stream<'a>,
    summary: &mut Summary,
) -> Result<()> {
    let (mut calls, mut refused, mut good, mut stalls) = (0, 0, 0, 0);
    let earlier = causes(stage).await?;
    for node in 0..stage.cluster.nodes.len() {
        let phase = Phase { streams: vec![stream(0.0..TURN_S)], ..Phase::default() };
        let (title, faults) = (format!("{name}, stalls of node {node}"), faults(node));
        let played = stage.play_with_faults(&title, &phase, (node, &faults), summary).await?;
        let all = played.tally(|_| true);
        (calls, good, stalls) = (calls + all.0.len(), good + all.good(), stalls + faults.len() / 2);
        refused += all.count(|it| it.refused);
    }
    let others = calls - good - refused;
    let text = format_args!(
        "{name}, {stalls} stalls: {refused} of {calls} refused; {others} failed otherwise"
    );
    summary.target(refused == 0, text);
    note_causes(stage, &earlier, summary).await
}

/// Those of the refusals since the `earlier` counts.
pub async fn note_causes(
    stage: &Stage<'_>,
    earlier: &BTreeMap<String, u64>,
    summary: &mut Summary,
) -> Result<()> {
    for (cause, total) in causes(stage).await? {
        if let count @ 1.. = total - earlier.get(&cause).unwrap_or(&0) {
            summary.note(format_args!("         {count} for {cause}"));
        }
    }
    Ok(())
}

/// How many calls all nodes have refused so far, for each cause.
pub async fn causes(stage: &Stage<'_>) -> Result<BTreeMap<String, u64>> {
    let mut causes = BTreeMap::new();
    for node in 0..stage.cluster.nodes.len() {
        let text = stage.metrics(node).await?;
        let counts = text.lines().filter_map(|it| it.strip_prefix(OVERLOADS)?.split_once("\"} "));
        for (cause, count) in counts {
            *causes.entry(cause.to_owned()).or_default() += count.parse::<u64>()?;
        }
    }
    Ok(causes)
}

fn faults(node: usize) -> Vec<(Duration, FaultAction)> {
    let (mut random, mut faults) = (SmallRng::seed_from_u64(node as u64), Vec::new());
    let mut at = random.random_range(GAP_S);
    while at + STALL_S < TURN_S {
        faults.push((Duration::from_secs_f64(at), FaultAction::Freeze));
        faults.push((Duration::from_secs_f64(at + STALL_S), FaultAction::Thaw));
        at += STALL_S + random.random_range(GAP_S);
    }
    faults
}
