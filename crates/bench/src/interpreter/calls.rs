//! Calls to marked services: wakes on an open loop, and warm calls as fast as they are answered.

use std::fmt;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use http::Request;
use http::header::HOST;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rustix::thread::{CpuSet, sched_setaffinity};

use super::fleet::{id, mark};
use crate::call::ServerTiming;
use crate::clock::{self, PreciseTimer};
use crate::figures::{Ms, Percentiles};
use crate::pool::{Pool, Protocol};

const WARM_SENDERS: usize = 4;
const WARM_CALLERS: usize = 64;
/// For a service to spread to every cell host, and to be mapped there.
const WARM_UP: Duration = Duration::from_secs(2);

/// For each call, the time from when it was due to its last byte. None if it was refused.
pub struct Wakes(Vec<Option<(Ms, ServerTiming)>>);

impl fmt::Display for Wakes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let answered = || self.0.iter().flatten();
        let woken = answered().filter(|(_, timing)| timing.wake.is_some()).count();
        write!(f, "{} refused, {woken} woken; p50/p99 in ms:", self.0.len() - answered().count())?;
        let all = self.0.iter().map(|it| it.map_or(Ms(f64::INFINITY), |(took, _)| took));
        let part = |of: fn(&ServerTiming) -> Option<f32>| {
            Percentiles::of(answered().filter_map(|it| of(&it.1)).map(|ms| Ms(ms.into())))
        };
        let (queue, wake, run) = (part(|it| it.queue), part(|it| it.wake), part(|it| it.run));
        let parts =
            [("call", Percentiles::of(all)), ("queue", queue), ("wake", wake), ("run", run)];
        let mut parts = parts.into_iter().filter_map(|(name, it)| Some((name, it?)));
        parts.try_for_each(|(name, it)| write!(f, " {name} {:.1}/{:.1}", it.p50.0, it.p99.0))
    }
}

/// Calls each service once, in random order and at random times.
pub async fn wake(to: SocketAddr, services: Range<u32>, rate: u32, cores: CpuSet) -> Result<Wakes> {
    let send = async move {
        let (pool, timer) = (Pool::new(to, Protocol::Http1), PreciseTimer::new()?);
        let random = &mut SmallRng::seed_from_u64(clock::now().0);
        let (mut services, mut due, mut calls) =
            (Vec::from_iter(services), clock::now(), Vec::new());
        services.shuffle(random);
        for service in services {
            due = due
                + Duration::from_secs_f64(
                    random.sample::<f64, _>(rand_distr::Exp1) / f64::from(rate),
                );
            timer.sleep_until(due).await?;
            let pool = pool.clone();
            calls.push(tokio::spawn(async move {
                let timing = call(&pool, service).await?;
                Ok(timing.map(|timing| (Ms::from(clock::now() - due), timing)))
            }));
        }
        try_join_all(calls).await?.into_iter().collect::<Result<_>>().map(Wakes)
    };
    on_own_thread(cores, send).await
}

/// Right answers a second. Each caller sends again once it is answered.
pub async fn warm(to: SocketAddr, service: u32, lasting: Duration, cores: CpuSet) -> Result<f64> {
    let counted = clock::now() + WARM_UP..clock::now() + WARM_UP + lasting;
    let caller = |pool: Arc<Pool>| {
        let counted = counted.clone();
        async move {
            let mut answered = 0;
            while clock::now() < counted.end {
                let is_answered = call(&pool, service).await?.is_some();
                answered += u32::from(is_answered && counted.contains(&clock::now()));
            }
            anyhow::Ok(answered)
        }
    };
    let sender = |_| {
        let pool = Pool::new(to, Protocol::Http1);
        let own = (0..WARM_CALLERS / WARM_SENDERS).map(|_| caller(pool.clone()));
        on_own_thread(cores, try_join_all(own))
    };
    let answered: u32 = try_join_all((0..WARM_SENDERS).map(sender)).await?.iter().flatten().sum();
    Ok(f64::from(answered) / lasting.as_secs_f64())
}

/// None if it was refused. Any answer but the service's own is an error.
async fn call(pool: &Arc<Pool>, service: u32) -> Result<Option<ServerTiming>> {
    let id = id(service);
    let request =
        Request::get("/mark").header(HOST, format!("{}.{}.localhost", id.service, id.tenant));
    let response = pool.connect().await?.send(request.body(Bytes::new())?).await?;
    if response.status() == http::StatusCode::SERVICE_UNAVAILABLE {
        return Ok(None);
    }
    ensure!(*response.body() == mark(service), "{id} answered {response:?}");
    Ok(Some(ServerTiming::of(response.headers())))
}

async fn on_own_thread<T: Send + 'static>(
    cores: CpuSet,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let run = move || {
        sched_setaffinity(None, &cores)?;
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
    };
    tokio::task::spawn_blocking(run).await?
}
