//! What the modest tenants do beside each noise, and whether they notice it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use torpor_model::Instant;

use super::{PHASE_S, crowds};
use crate::clock;
use crate::control::{Ask, Control};
use crate::figures::{Ms, Percentiles};
use crate::scenario::Summary;
use crate::scenario::stage::{Played, Stage};
use crate::scenario::tally::is_enough;

const DEPLOYS_PER_S: f64 = 50.0;
const DEPLOY_TIMEOUT: Duration = Duration::from_secs(1);
/// Beyond the same figure with no noise.
const P99_MS_MORE_MAX: f64 = 10.0;

/// The request that deploys the bystander's service once more.
pub async fn redeploy(stage: &Stage<'_>) -> Result<Ask> {
    let (services, digests) = crowds::deploy(stage, "bystander", 1, crowds::small).await?;
    Ok(Ask { timeout: DEPLOY_TIMEOUT, ..crowds::change(&services[0], digests[0], <_>::default()) })
}

/// Sends it at a steady rate for a phase, and repeats none. One that fails has taken for ever.
pub async fn deploys(
    control: Arc<Control>,
    nodes: usize,
    ask: Arc<Ask>,
    start: Instant,
) -> Vec<Ms> {
    let (control, ask) = (&control, &ask);
    let deploy = |number: usize| async move {
        let due = start + Duration::from_secs_f64(number as f64 / DEPLOYS_PER_S);
        clock::sleep_until(due).await;
        let attempt = control.attempt(number % nodes, ask).await;
        let is_good = attempt.status().is_some_and(|status| status.is_success());
        if is_good { (attempt.end - due).into() } else { Ms(f64::INFINITY) }
    };
    join_all((0..(DEPLOYS_PER_S * PHASE_S.end) as usize).map(deploy)).await
}

/// For plain calls, calls with keys and deploys.
#[derive(Clone, Copy)]
pub struct Figures([Figure; 3]);

#[derive(Clone, Copy)]
struct Figure {
    good: usize,
    count: usize,
    p50: f64,
    p99: f64,
}

impl Figures {
    /// The first two streams are the bystander's.
    pub fn of(played: &Played, deploys: Vec<Ms>) -> Figures {
        let calls = |stream| played.stream(stream).0.iter().map(|it| it.overhead).collect();
        Figures([calls(0), calls(1), deploys].map(|times| {
            let (good, count) = (times.iter().filter(|it| it.0.is_finite()).count(), times.len());
            let spread = Percentiles::of(times.into_iter()).expect("each rate is at least one");
            Figure { good, count, p50: spread.p50.0, p99: spread.p99.0 }
        }))
    }

    pub fn judge(self, alone: Figures, name: &str, noise: &str, summary: &mut Summary) -> bool {
        let is_met = self.0.iter().zip(alone.0).all(|(it, alone)| {
            is_enough(it.good, it.count) && it.p99 <= alone.p99 + P99_MS_MORE_MAX
        });
        let [calls, keyed, deploys] = self.0.map(|Figure { good, count, p50, p99 }| {
            format!("{}% {p50:.1}/{p99:.1}", (good * 10_000 / count) as f64 / 100.0)
        });
        let text = format!("{name}: calls {calls}, keyed {keyed}, deploys {deploys} [{noise}]");
        summary.target(is_met, text);
        is_met
    }
}
