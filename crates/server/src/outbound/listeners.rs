//! The cluster's own listeners, which stay closed to guests at any address.
//!
//! They trust some clients by their addresses, and a guest's connection comes from its node's. The map
//! has only peer addresses, so other members are taken to use this node's ports, or those of `closed_ports`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::time::Duration;

use tokio::sync::watch;
use torpor_state::map::Member;

use super::addresses::destination;
use crate::pool::Pool;

const RESOLVE_AGAIN_AFTER: Duration = Duration::from_secs(60);

pub(super) struct Listeners {
    ports: BTreeSet<u16>,
    /// The members' peer addresses, as the map has them.
    peers: watch::Sender<Vec<String>>,
    /// What those stand for. None from a change of them until they are resolved.
    resolved: watch::Sender<Option<Vec<SocketAddr>>>,
}

impl Listeners {
    pub fn new(ports: BTreeSet<u16>) -> Listeners {
        Listeners { ports, peers: Default::default(), resolved: Default::default() }
    }

    pub fn follow(&self, members: &[Member]) {
        let peers = || members.iter().map(|it| &it.peer);
        if !self.peers.borrow().iter().eq(peers()) {
            self.peers.send_modify(|it| {
                self.resolved.send_replace(None);
                *it = peers().cloned().collect();
            });
        }
    }

    /// A name that fails keeps the addresses that it had.
    pub async fn keep_resolving(&self, resolvers: &Pool) {
        let (mut changes, mut known) = (self.peers.subscribe(), BTreeMap::new());
        loop {
            let peers = changes.borrow_and_update().clone();
            let resolve = move |peer: String| {
                let found = peer.to_socket_addrs().ok().map(Vec::from_iter);
                found.or(known.remove(&peer)).map(|addresses| (peer, addresses))
            };
            known = resolvers.run(|| peers.into_iter().filter_map(resolve).collect()).await;
            // The borrow keeps a change out meanwhile.
            if let latest = changes.borrow()
                && !latest.has_changed()
            {
                self.resolved.send_replace(Some(known.values().flatten().copied().collect()));
            }
            _ = tokio::time::timeout(RESOLVE_AGAIN_AFTER, changes.changed()).await;
        }
    }

    pub async fn include(&self, address: SocketAddr) -> bool {
        let (ip, port) = (destination(address.ip()), address.port());
        let is_closed = self.ports.contains(&port);
        let mut resolved = self.resolved.subscribe();
        let peers = resolved.wait_for(Option::is_some).await.expect("its sender is here");
        let may_listen = is_closed || peers.iter().flatten().any(|peer| peer.port() == port);
        let is_here = may_listen && is_local(ip);
        let is_member = |peer: &SocketAddr| peer.ip() == ip || is_here && peer.ip().is_loopback();
        let mut members = peers.iter().flatten().filter(|peer| is_member(peer));
        is_closed && is_here || members.any(|peer| is_closed || peer.port() == port)
    }
}

/// Whether this machine has the address. In doubt, it has.
fn is_local(ip: IpAddr) -> bool {
    // A trial `bind` would not do: with `ip_nonlocal_bind`, every address takes one.
    ip.is_loopback()
        || ip.is_unspecified()
        || if_addrs::get_if_addrs().ok().is_none_or(|own| own.iter().any(|it| it.ip() == ip))
}

#[cfg(test)]
mod tests {
    use torpor_state::map::NodeId;

    use super::*;

    #[tokio::test]
    async fn only_torpors_ports_on_its_members_machines_are_closed() {
        let member = |peer: &str| {
            let name = "n".parse().unwrap();
            Member { id: NodeId(1), name, zone: String::new(), peer: peer.into() }
        };
        let (listeners, pool) = (Listeners::new([443].into()), Pool::start("names", 1).unwrap());
        let judge = async {
            listeners.follow(&[member("127.0.0.1:7002")]);
            assert!(!listeners.include(([203, 0, 113, 1], 443).into()).await);
            listeners.follow(&["127.0.0.1:7002", "203.0.113.1:7001"].map(member));
            for (address, expected) in [
                ("203.0.113.1:443", true),
                ("203.0.113.1:7001", true),
                ("[::ffff:203.0.113.1]:443", true),
                ("127.0.0.9:443", true),
                ("[::1]:7002", true),
                ("0.0.0.0:7002", true),
                ("203.0.113.1:5432", false),
                ("203.0.113.2:443", false),
                ("127.0.0.1:5432", false),
            ] {
                let is_included = listeners.include(address.parse().unwrap()).await;
                assert_eq!(is_included, expected, "{address}");
            }
        };
        tokio::select! {
            () = listeners.keep_resolving(&pool) => unreachable!(),
            () = judge => {}
        }
    }
}
