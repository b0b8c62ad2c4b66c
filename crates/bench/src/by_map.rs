//! `replay --by-map`: picks each call's node as the balancer of `torpor cluster balancer` does, from
//! the cluster's map, its nodes' checks and the calls that came before it.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use http::{Method, Response};
use tokio::sync::watch;
use torpor_model::ServiceId;
use torpor_model::routing::{DELAY_HEADER, RoutingMap, position, prefers_second, spread};
use xxhash_rust::xxh3::xxh3_64;

use crate::control::{Ask, Control};
use crate::entries::Entries;

const WINDOW_US: u64 = 1_000_000;
const REFRESH_EVERY: Duration = Duration::from_secs(2);
/// As in the balancer's configuration: how often a node is checked, and how many checks in a row change its state.
const CHECK_EVERY: Duration = Duration::from_secs(1);
const CHECKS_IN_A_ROW: u32 = 2;

/// What a node's checks have shown.
#[derive(Default)]
struct Checked {
    is_unready: AtomicBool,
    delay_ms: AtomicU64,
}

/// The map, as last read.
#[derive(Clone)]
pub struct Router {
    map: watch::Receiver<RoutingMap>,
    nodes: Arc<[Checked]>,
    /// If there are any, each call goes to one of these nodes that is no holder.
    detours: Vec<usize>,
}

impl Router {
    /// Reads the map again and again, until the last copy of the router is dropped.
    pub async fn follow(control: Arc<Control>) -> Result<Router> {
        let nodes = Arc::from_iter((0..control.nodes()).map(|_| Checked::default()));
        for node in 0..control.nodes() {
            tokio::spawn(keep_checking(control.clone(), Arc::downgrade(&nodes), node));
        }
        let read = async move || {
            let ask = Ask::new(Method::GET, "/v1/map".into());
            control.insist(&ask, |_| ()).await?.json::<RoutingMap>()
        };
        let (latest, router) = watch::channel(read().await.context("--by-map needs GET /v1/map")?);
        tokio::spawn(async move {
            while tokio::time::timeout(REFRESH_EVERY, latest.closed()).await.is_err() {
                // As a balancer does, it goes on with the old map if it gets no new one.
                if let Ok(map) = read().await {
                    latest.send_replace(map);
                }
            }
        });
        Ok(Router { map: router, nodes, detours: Vec::new() })
    }

    /// A router that makes each call take the hop, from one of these nodes.
    pub fn through(&self, detours: &[usize]) -> Router {
        Router { detours: detours.into(), ..self.clone() }
    }

    pub fn map(&self) -> RoutingMap {
        self.map.borrow().clone()
    }

    /// The position's home or its second, or else another holder, or else any node. Each is one that is not killed.
    pub fn pick(&self, position: u32, entries: &Entries) -> usize {
        let map = self.map.borrow();
        let range = map.range_at(position);
        let holds = |node: &usize| range.holders.iter().any(|it| entries.if_up(it) == Some(*node));
        let detours = Vec::from_iter(self.detours.iter().filter(|it| !holds(it)));
        if let Some(turn) = (position as usize).checked_rem(detours.len()) {
            return *detours[turn];
        }
        let if_ready =
            |name| entries.if_up(name).filter(|it| !self.nodes[*it].is_unready.load(Relaxed));
        let delay_ms =
            |name| entries.if_up(name).map_or(0, |it| self.nodes[it].delay_ms.load(Relaxed));
        let second = range.second(position);
        let second =
            second.filter(|it| prefers_second(position, delay_ms(&range.home), delay_ms(it)));
        let others = || {
            let ready: Vec<_> = range.holders.iter().filter_map(if_ready).collect();
            Some(ready[(position as usize).checked_rem(ready.len())?])
        };
        let holder = second.and_then(if_ready).or_else(|| if_ready(&range.home)).or_else(others);
        holder.unwrap_or_else(|| entries.pick(position.into()))
    }
}

async fn keep_checking(control: Arc<Control>, nodes: Weak<[Checked]>, node: usize) {
    let (ask, mut contrary) = (Ask::new(Method::GET, "/readyz".into()), 0);
    while let Some(nodes) = nodes.upgrade() {
        let attempt = tokio::time::timeout(CHECK_EVERY, control.attempt(node, &ask)).await;
        let answer = attempt.ok().and_then(|it| it.response.ok());
        let answer = answer.filter(|it| it.status().is_success());
        let Checked { is_unready, delay_ms } = &nodes[node];
        contrary = if is_unready.load(Relaxed) == answer.is_none() { 0 } else { contrary + 1 };
        if contrary == CHECKS_IN_A_ROW {
            is_unready.store(answer.is_none(), Relaxed);
            contrary = 0;
        }
        let delay = |it: Response<_>| it.headers().get(DELAY_HEADER)?.to_str().ok()?.parse().ok();
        answer.and_then(delay).into_iter().for_each(|it| delay_ms.store(it, Relaxed));
        drop(nodes);
        tokio::time::sleep(CHECK_EVERY).await;
    }
}

/// The calls of the last second, by service.
#[derive(Default)]
pub struct Rates {
    recent: VecDeque<(u64, u32)>,
    counts: HashMap<u32, u64>,
}

impl Rates {
    /// Counts call `id`, and returns the position by which it is routed.
    pub fn position(&mut self, service: &ServiceId, id: u64, at_us: u64, members: usize) -> u32 {
        while let Some((_, old)) = self.recent.pop_front_if(|(at, _)| *at + WINDOW_US <= at_us) {
            self.counts.entry(old).and_modify(|count| *count -= 1);
        }
        let position = position(service);
        self.recent.push_back((at_us, position));
        let calls = self.counts.entry(position).and_modify(|count| *count += 1).or_insert(1);
        let spread = spread(*calls, self.recent.len() as u64, members as u64);
        let offset = xxh3_64(&id.to_le_bytes()).checked_rem(spread).unwrap_or(0);
        position.wrapping_add(offset as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_service_with_15_percent_of_the_calls_overloads_no_node_and_the_others_stay_at_home() {
        const NODES: usize = 60;
        const CALLS: u64 = 90_000;
        let service = |n: u64| ServiceId::from_host(&format!("s{n}.t.d"), "d").unwrap();
        let (mut rates, mut loads, mut homes) = (Rates::default(), [0; NODES], HashMap::new());
        for id in 0..CALLS {
            let number = if id % 20 < 3 { 0 } else { 1 + id % 19_997 };
            let position = rates.position(&service(number), id, id * 22, NODES);
            loads[(position as usize * NODES) >> u32::BITS] += 1;
            assert!(number == 0 || *homes.entry(number).or_insert(position) == position);
        }
        assert!(loads.iter().all(|load| *load * 4 < CALLS / NODES as u64 * 5), "{loads:?}");
    }
}
