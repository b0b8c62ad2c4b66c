//! How long users wait, one request at a time, for services from all over the catalog.
//!
//! Every change is followed by a call that must show it, and is undone at the end.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http::Method;
use torpor_model::Generation;
use torpor_model::api::{ChangeBody, Page, ServiceSummary};

use super::Row;
use super::catalog::{Catalog, KIND};
use crate::call::{Dialect, Order};
use crate::cluster::Cluster;
use crate::control::{Ask, Control};
use crate::entries::Entries;
use crate::pool::{Pool, Protocol};
use crate::{clock, disk};

const WAKES: usize = 2000;
const RESTARTS: usize = 7;
const CHANGES: usize = 200;
const DEADLINE_MS: u32 = 5000;

struct Client<'a> {
    control: Arc<Control>,
    pools: Vec<Arc<Pool>>,
    catalog: &'a Catalog,
}

#[derive(Default)]
struct Waits(Vec<Duration>);

impl Waits {
    async fn time<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let began = clock::now();
        work.await.inspect(|_| self.0.push(clock::now() - began))
    }

    fn ms(&mut self, percent: usize) -> f64 {
        self.0.sort();
        self.0.get(self.0.len() * percent / 100).map_or(0.0, |wait| wait.as_secs_f64() * 1e3)
    }
}

/// Ends with a restart of all nodes.
pub async fn restarts(cluster: &mut Cluster, control: Arc<Control>) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for (count, names) in [
        (1, ["ms restart p50, one node", "ms restart max, one node"]),
        (cluster.nodes.len(), ["ms restart p50, all", "ms restart max, all"]),
    ] {
        let mut waits = Waits::default();
        for _ in 0..RESTARTS {
            waits.0.push(restart(cluster, count, &control).await?);
        }
        rows.extend([(names[0], waits.ms(50)), (names[1], waits.ms(99))]);
    }
    Ok(rows)
}

/// No service has been called since every node started with a cold page cache.
pub async fn requests(
    entries: &Entries,
    control: Arc<Control>,
    catalog: &Catalog,
    services: u32,
) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    let pools = entries.nodes.iter().map(|node| Pool::new(node.calls, Protocol::Http1)).collect();
    let client = Client { control, pools, catalog };
    let spread = |own_code, count: usize| {
        let numbers: Vec<_> =
            (0..services).filter(|it| catalog.has_own_code(*it) == own_code).collect();
        let step = numbers.len().div_ceil(count).max(1);
        numbers.into_iter().step_by(step)
    };
    for (own_code, names) in [
        (false, ["ms wake p50, template", "ms wake p99, template"]),
        (true, ["ms wake p50, own code", "ms wake p99, own code"]),
    ] {
        let mut wakes = Waits::default();
        for number in spread(own_code, WAKES) {
            wakes.time(client.expect(number, 1)).await?;
        }
        rows.extend([(names[0], wakes.ms(50)), (names[1], wakes.ms(99))]);
    }
    let mut waits: [Waits; 5] = Default::default();
    for number in spread(catalog.has_own_code(1), CHANGES) {
        client.change(number, &mut waits).await?;
    }
    let names = ["ms upload", "ms deploy", "ms rollout", "ms rollback", "ms list"];
    rows.extend(names.into_iter().zip(waits.map(|mut waits| waits.ms(50))));
    Ok(rows)
}

/// Kills the first `count` nodes, and times them from a cold page cache until they are ready.
pub async fn restart(cluster: &mut Cluster, count: usize, control: &Control) -> Result<Duration> {
    let nodes = &mut cluster.nodes[..count];
    nodes.iter_mut().try_for_each(|node| node.kill())?;
    nodes.iter().try_for_each(|node| disk::evict(&node.data))?;
    let began = clock::now();
    nodes.iter_mut().try_for_each(|node| node.start())?;
    control.settle().await?;
    Ok(clock::now() - began)
}

impl Client<'_> {
    async fn change(&self, number: u32, waits: &mut [Waits; 5]) -> Result<()> {
        let (catalog, control, none) = (self.catalog, &*self.control, ChangeBody::default);
        let [upload, deploy, rollout, rollback, list] = waits;
        let component = catalog.component(number, 2);
        upload.time(catalog.upload(control, number, &component)).await?;
        let canary = ChangeBody { component: Some(component.0), canary: Some(10), ..none() };
        deploy.time(catalog.change(control, number, canary)).await?;
        let promote = ChangeBody { rollout: Some(100), ..none() };
        rollout.time(catalog.change(control, number, promote)).await?;
        self.expect(number, 2).await?;
        let undo = ChangeBody { rollback_to: Some(Generation(1)), ..none() };
        rollback.time(catalog.change(control, number, undo)).await?;
        self.expect(number, 1).await?;

        let id = catalog.id(number);
        let ask = Ask::new(Method::GET, format!("/v1/tenants/{}/services", id.tenant));
        let page: Page<ServiceSummary> = list.time(control.insist(&ask, |_| ())).await?.json()?;
        let listed = page.next.is_some() || page.items.iter().any(|item| item.name == id.service);
        ensure!(listed, "{id} is not listed");
        Ok(())
    }

    /// Calls a service once, and fails unless this version of it answers.
    async fn expect(&self, number: u32, version: u64) -> Result<()> {
        let (service, dialect) = (self.catalog.id(number), Dialect::local(Protocol::Http1));
        let order = Order {
            id: number.into(),
            service: service.clone(),
            kind: Some(KIND),
            key: None,
            body_bytes: 100,
            work_us: 0,
            deadline_ms: DEADLINE_MS,
        };
        let (request, hash) = dialect.request(&order);
        let pool = &self.pools[hash as usize % self.pools.len()];
        let response = pool.connect().await?.send(request).await?;
        let answer = dialect.answer(&order, &response)?;
        let guest = answer.guest.with_context(|| format!("{service} gave {:?}", answer.code))?;
        let right = (&guest.service, guest.version, guest.request) == (&service, version, hash);
        ensure!(right, "version {version} of {service} was due, and {guest:?} answered");
        Ok(())
    }
}
