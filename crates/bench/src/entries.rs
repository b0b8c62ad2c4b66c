//! Where requests can go: each node's addresses, and whether it is killed.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use torpor_model::Name;
use torpor_tls::Authority;
use xxhash_rust::xxh64::xxh64;

pub struct Entries {
    pub nodes: Vec<Entry>,
    pub by_name: BTreeMap<String, usize>,
}

pub struct Entry {
    pub calls: SocketAddr,
    pub control: SocketAddr,
    pub calls_tls: Option<Authority>,
    pub control_tls: Option<Authority>,
    pub down: AtomicBool,
}

impl Entries {
    /// Listeners with no name and no TLS, such as a balancer.
    pub fn at(addresses: impl IntoIterator<Item = SocketAddr>) -> Arc<Entries> {
        let entry = |at| Entry {
            calls: at,
            control: at,
            calls_tls: None,
            control_tls: None,
            down: false.into(),
        };
        Arc::new(Entries {
            nodes: addresses.into_iter().map(entry).collect(),
            by_name: BTreeMap::new(),
        })
    }

    pub fn set_down(&self, node: usize, down: bool) {
        self.nodes[node].down.store(down, Ordering::Relaxed);
    }

    /// The node with that name, unless it is killed or the cluster file does not have it.
    pub fn if_up(&self, name: &Name) -> Option<usize> {
        let node = *self.by_name.get(name.as_str())?;
        (!self.nodes[node].down.load(Ordering::Relaxed)).then_some(node)
    }

    /// A random node that is not killed, or any if all are.
    pub fn pick(&self, seed: u64) -> usize {
        let (lot, all) = (xxh64(&seed.to_le_bytes(), 0) as usize, 0..self.nodes.len());
        let mut up = all.filter(|node| !self.nodes[*node].down.load(Ordering::Relaxed));
        let turn = lot.checked_rem(up.clone().count());
        turn.and_then(|turn| up.nth(turn)).unwrap_or(lot % self.nodes.len())
    }
}
