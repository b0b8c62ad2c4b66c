//! How many calls of the whole mix a server answers, and what each takes.
//!
//! Each app has its share of the calls. Its copies share those by Zipf's law, and its routes evenly.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rustix::thread::CpuSet;

use super::catalog::Service;
use super::costs::Server;
use crate::clock;
use crate::interpreter::calls::{self, WARM_UP};

impl Server<'_> {
    pub async fn steady(
        &self,
        apps: Arc<[Vec<Service>]>,
        callers: usize,
        lasting: Duration,
        cores: CpuSet,
    ) -> Result<String> {
        let call = move |pool| {
            let (service, route) = draw(&apps, &mut SmallRng::seed_from_u64(clock::now().0));
            async move { service.call(&pool, route).await }
        };
        let cpu = async {
            tokio::time::sleep(WARM_UP).await;
            let before = self.process.running_time()?;
            tokio::time::sleep(lasting).await;
            Ok(self.process.running_time()?.saturating_sub(before))
        };
        let (rate, cpu) =
            tokio::try_join!(calls::saturate(self.address, callers, lasting, cores, call), cpu)?;
        let cpu_ms = cpu.div_duration_f64(lasting) * 1e3 / rate;
        Ok(format!("{rate:.0}/s, {cpu_ms:.2} ms of CPU each"))
    }
}

fn draw(apps: &[Vec<Service>], random: &mut SmallRng) -> (Service, usize) {
    let copies = apps.choose_weighted(random, |it| it[0].app.percent).expect("each has a share");
    let rank = random.sample(Zipf::new(copies.len() as f64, 1.0).expect("it has a copy"));
    let service = copies[rank as usize - 1].clone();
    let route = random.random_range(0..service.app.calls.len());
    (service, route)
}
