//! As many calls as possible wait inside their guests at once.
//!
//! Calls in flight are a rate times a wait, so the target needs both the cells and 300,000 calls a
//! second. A last phase with a longer wait asks for the cells alone.

use std::time::Duration;

use anyhow::Result;
use torpor_model::Instant;

use super::stage::{Shape, Stage};
use super::traffic::{Fleet, Phase, Stream};
use super::{Setting, Summary};
use crate::trace::Kind;

const CALLS_IN_FLIGHT: u32 = 30_000;
/// Calls do not spread exactly evenly, and a cell is held a little longer than its guest waits.
const CELLS: u32 = 42_000;
/// Makes the cells of a node divide among its hosts.
const CELLS_MULTIPLE: u32 = 1024;
const SERVICES: u32 = 200;
const TENANTS: u32 = 20;
const WAIT: Duration = Duration::from_millis(100);
const LONG_WAIT: Duration = Duration::from_secs(1);
const PHASE_S: f64 = 2.0;
/// The rate rises in steps of a sixth of the target's.
const STEPS: u32 = 6;

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    let cells = setting.scaled(CELLS).div_ceil(setting.options.nodes.into());
    let cells = cells.next_multiple_of(setting.scaled(CELLS_MULTIPLE));
    let shape = Shape { cells_per_node: Some(cells), ..Shape::default() };
    let mut stage = Stage::open(setting, "in-flight", shape).await?;
    let fleet = Fleet::new("waiter", Kind::Sleep, setting.scaled(SERVICES), TENANTS);
    stage.deploy(&[&fleet]).await?;
    let wanted = setting.scaled(CALLS_IN_FLIGHT);
    let mut hold = async |calls: u32, work: Duration, summary: &mut Summary| -> Result<_> {
        let rate = (f64::from(calls) / work.as_secs_f64()) as u32;
        let stream = Stream::new(&fleet, rate, 0.0..PHASE_S);
        let deadline_ms = stream.deadline_ms + work.as_millis() as u32;
        let streams = vec![Stream { work, deadline_ms, ..stream }];
        let name = format!("{rate}/s waiting {work:?}");
        let played = stage.play(&name, &Phase { streams, ..Phase::default() }, summary).await?;
        let all = played.stream(0);
        let most = most_at_once(all.0.iter().filter_map(|it| Some(it.guest?.due)).collect(), work);
        Ok((all.succeeded(), most, format!("{name}: {most} at once, {all}")))
    };

    // The first round loads the code and touches each cell's memory, and is not reported.
    hold(wanted, LONG_WAIT, summary).await?;
    let (_, _, long) = hold(wanted + wanted / 50, LONG_WAIT, summary).await?;
    summary.note(format_args!("in-flight: {cells} cells per node\n       {long}"));
    let mut reached = 0;
    for step in 1..=STEPS {
        let (succeeded, most, line) = hold(wanted * step / STEPS, WAIT, summary).await?;
        summary.note(format_args!("       {line}"));
        if !succeeded {
            break;
        }
        reached = most.max(reached);
    }
    let text = format_args!("{reached} of {wanted} calls waited 100 ms at once with 99.9% success");
    summary.target(reached >= wanted as usize, text);
    Ok(())
}

/// The most guests that were inside a wait of this length at once, given when each was due to end.
fn most_at_once(mut ends: Vec<Instant>, wait: Duration) -> usize {
    ends.sort_unstable();
    let overlapping = |(first, end)| ends[first..].partition_point(|other| *other - end < wait);
    ends.iter().copied().enumerate().map(overlapping).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_waits_that_overlap_are_in_flight_at_once() {
        let ends = [500, 100, 150, 199, 200, 420].map(Instant).to_vec();
        assert_eq!(most_at_once(ends, Duration::from_nanos(100)), 3);
    }
}
