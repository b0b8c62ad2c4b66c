//! What one app's calls cost a server, from a copy's first call to a warm one.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;

use super::catalog::Service;
use crate::clock;
use crate::figures::{Ms, Percentiles};
use crate::pool::{Pool, Protocol};
use crate::process::Process;

pub const HEADING: &str = "cold call | its CPU | second call's CPU | other routes | warm CPU";
/// Enough to keep one core busy.
const WARM_CONNECTIONS: usize = 2;

pub struct Server<'a> {
    pub process: &'a Process,
    pub address: SocketAddr,
}

impl Server<'_> {
    /// The cells under [`HEADING`], in milliseconds. None of the copies has been called yet.
    pub async fn costs(&self, copies: &[Service], warm_for: Duration) -> Result<String> {
        let pool = &Pool::new(self.address, Protocol::Http1);
        let (cold, cold_cpu) = self.in_turn(pool, copies, 0..1).await?;
        let (_, second_cpu) = self.in_turn(pool, copies, 0..1).await?;
        let (others, _) = self.in_turn(pool, copies, 1..copies[0].app.calls.len()).await?;
        self.warm(pool, &copies[0], warm_for).await?;
        let warm_cpu = self.warm(pool, &copies[0], warm_for).await?;
        Ok([cold, cold_cpu, second_cpu, others, warm_cpu]
            .map(|it| format!("{:.2}", it.0))
            .join(" | "))
    }

    /// The median time and the mean CPU. A refused call counts as endless.
    async fn in_turn(
        &self,
        pool: &Arc<Pool>,
        copies: &[Service],
        calls: Range<usize>,
    ) -> Result<(Ms, Ms)> {
        let (before, mut times) = (self.process.running_time()?, Vec::new());
        for call in calls {
            for copy in copies {
                let began = clock::now();
                let answer = copy.call(pool, call).await?;
                times.push(answer.map_or(Ms(f64::INFINITY), |_| (clock::now() - began).into()));
            }
        }
        let cpu = self.cpu_each(before, times.len() as u32)?;
        Ok((Percentiles::of(times.into_iter()).context("the app has too few calls")?.p50, cpu))
    }

    async fn warm(&self, pool: &Arc<Pool>, copy: &Service, lasting: Duration) -> Result<Ms> {
        let (before, end) = (self.process.running_time()?, clock::now() + lasting);
        let caller = async |_| {
            let mut answered = 0;
            while answered == 0 || clock::now() < end {
                answered += u32::from(copy.call(pool, 0).await?.is_some());
            }
            anyhow::Ok(answered)
        };
        self.cpu_each(before, try_join_all((0..WARM_CONNECTIONS).map(caller)).await?.iter().sum())
    }

    fn cpu_each(&self, before: Duration, calls: u32) -> Result<Ms> {
        Ok((self.process.running_time()?.saturating_sub(before) / calls.max(1)).into())
    }
}
