//! Times the first calls to dormant services, beside a load's traffic at a fixed rate.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use tokio::task::JoinSet;

use super::catalog::Service;
use super::server::{Server, place};
use super::traffic::Traffic;
use crate::clock::{self, PreciseTimer};
use crate::figures::{Ms, Percentiles};

/// From when each call was due to its last byte. A refused call is sent again until it is answered,
/// so that two builds which both refuse 1% still differ in their p99.
pub struct Times {
    pub wakes: Percentiles,
    pub others: Option<Percentiles>,
    /// Of all calls, those that were refused at least once.
    pub refused_percent: f64,
}

struct Timed {
    is_wake: bool,
    took: Ms,
    was_refused: bool,
}

/// Every call is sent at its random time, whether or not earlier ones have been answered.
pub async fn time(
    server: &Server<'_>,
    traffic: &Traffic,
    rate: f64,
    dormant: &[Service],
    lasting: Duration,
) -> Result<Times> {
    let random = &mut SmallRng::seed_from_u64(u64::MAX);
    let mut plan = Vec::new();
    for service in dormant {
        plan.push((lasting.mul_f64(random.random()), (service, service.number as usize), true));
    }
    let mut at_s = 0.0;
    while at_s < lasting.as_secs_f64() {
        plan.push((Duration::from_secs_f64(at_s), traffic.draw(random), false));
        at_s += random.sample::<f64, _>(Exp1) / rate;
    }
    plan.sort_by_key(|it| it.0);

    let (timer, start, mut calls) = (PreciseTimer::new()?, clock::now(), JoinSet::new());
    for (at, (service, call), is_wake) in plan {
        let pool = server.pools[place(service, server.pools.len(), random)].clone();
        let (due, service) = (start + at, service.clone());
        timer.sleep_until(due).await?;
        calls.spawn(async move {
            let (_, refusals) = service.insist(&pool, call).await?;
            Ok(Timed { is_wake, took: (clock::now() - due).into(), was_refused: refusals > 0 })
        });
    }
    let all: Vec<_> = calls.join_all().await.into_iter().collect::<Result<_>>()?;
    let of = |wakes| Percentiles::of(all.iter().filter(|it| it.is_wake == wakes).map(|it| it.took));
    let refused = all.iter().filter(|it| it.was_refused).count();
    Ok(Times {
        wakes: of(true).context("there is no dormant service")?,
        others: of(false),
        refused_percent: 100.0 * refused as f64 / all.len() as f64,
    })
}

impl fmt::Display for Times {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("p50/p99 in ms:")?;
        for (name, times) in [("wakes", Some(&self.wakes)), ("others", self.others.as_ref())] {
            let Some(Percentiles { count, p50, p99, .. }) = times else { continue };
            write!(f, " {count} {name} {:.1}/{:.1},", p50.0, p99.0)?;
        }
        write!(f, " {:.2}% refused", self.refused_percent)
    }
}
