//! Finds how many calls a second a cluster answers, by offering ever more.

use std::ops::Range;

use anyhow::Result;

use super::Summary;
use super::stage::{Played, Stage};
use super::traffic::{Phase, Stream};

const STEP_S: f64 = 1.5;
/// The search ends once the best second is below this share of the rate, so one stall cannot end it.
const SATURATED_SHARE: f64 = 0.62;

/// The good calls in the best second. `stream` makes traffic of a rate and a time.
pub async fn search<'a>(
    stage: &mut Stage<'_>,
    name: &str,
    first_per_s: u32,
    stream: impl Fn(u32, Range<f64>) -> Stream<'a>,
    summary: &mut Summary,
) -> Result<u32> {
    let (mut offered, mut capacity) = (first_per_s.max(2), 1);
    loop {
        let step = Phase { streams: vec![stream(offered, 0.0..STEP_S)], ..Phase::default() };
        let played = stage.play(&format!("{name} at {offered}"), &step, summary).await?;
        capacity = successes(&played, STEP_S - 1.0).max(capacity);
        if f64::from(capacity) < SATURATED_SHARE * f64::from(offered) {
            return Ok(capacity);
        }
        offered += offered / 2;
    }
}

/// The good calls that ended in the second from `start_s`.
pub fn successes(played: &Played, start_s: f64) -> u32 {
    played.tally(|it| (start_s..start_s + 1.0).contains(&it.end.as_secs_f64())).good() as u32
}
