//! A guest's TCP connections, and the lookups that lead to them.
//!
//! A guest connects to an address, and a grant usually has a name. So the node remembers what it has
//! answered to the call's lookups, and an address counts as each name for which it was given.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::grants::Host;

/// A lookup gives no more.
pub const ADDRESSES_MAX: usize = 16;
/// Of one call's lookups. Beyond it, the oldest are forgotten.
const RESOLVED_MAX: usize = 8 * ADDRESSES_MAX;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SocketCall {
    Lookup(String),
    /// Once it is answered, the bytes of both directions follow as [streams](crate::stream).
    Connect(SocketAddr),
}

#[derive(Clone, Debug, Default)]
pub struct Resolved(Vec<(Host, IpAddr)>);

impl Resolved {
    pub fn add(&mut self, name: &str, addresses: &[IpAddr]) {
        let Some(host) = Host::parse(name) else { return };
        self.0.retain(|(known, address)| *known != host || !addresses.contains(address));
        self.0.extend(addresses.iter().map(|address| (host.clone(), *address)));
        self.0.drain(..self.0.len().saturating_sub(RESOLVED_MAX));
    }

    /// Its names, from the latest on, and then itself.
    pub(crate) fn hosts_of(&self, address: IpAddr) -> impl Iterator<Item = Host> {
        let address = address.to_canonical();
        let names = self.0.iter().rev().filter(move |it| it.1.to_canonical() == address);
        names.map(|it| it.0.clone()).chain([Host::Address(address)])
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::Capabilities;
    use crate::host_call::HostCall;

    fn check(grant: &str, call: SocketCall, resolved: &Resolved) -> Result<(), String> {
        let allowed_outbound_hosts = vec![grant.into()];
        let capabilities = Capabilities { allowed_outbound_hosts, ..Capabilities::default() };
        assert_eq!(capabilities.validate(), Ok(()));
        capabilities.check(&HostCall::Socket(call), resolved)
    }

    fn connect(to: &str) -> SocketCall {
        SocketCall::Connect(to.parse().unwrap())
    }

    #[test]
    fn a_lookup_needs_a_grant_of_tcp_for_its_name() {
        for (grant, name, is_granted) in [
            ("postgres://db.test", "DB.test.", true),
            ("tcp://*.db.test:1", "a.db.test", true),
            ("tcp://*:*", "any.test", true),
            ("postgres://db.test", "a.db.test", false),
            ("tcp://192.0.2.0/24:*", "db.test", false),
            ("https://db.test", "db.test", false),
            ("*://*:*", "db.test", false),
            ("tcp://*:*", "0x7f.1", false),
        ] {
            let verdict = check(grant, SocketCall::Lookup(name.into()), &Resolved::default());
            assert_eq!(verdict.is_ok(), is_granted, "{grant} and {name}");
        }
    }

    #[test]
    fn a_connection_needs_a_grant_for_its_address_or_for_a_name_that_gave_it() {
        let mut resolved = Resolved::default();
        resolved.add("db.test", &[[192, 0, 2, 1].into()]);
        for (grant, to, is_granted) in [
            ("postgres://db.test", "192.0.2.1:5432", true),
            ("mysql://db.test", "[::ffff:192.0.2.1]:3306", true),
            ("redis://192.0.2.0/24", "192.0.2.9:6379", true),
            ("postgres://db.test:6432", "192.0.2.1:6432", true),
            ("tcp://[2001:db8::1]:1..3", "[2001:db8::1]:2", true),
            ("postgres://db.test", "192.0.2.1:5433", false),
            ("postgres://db.test", "192.0.2.2:5432", false),
            ("postgres://other.test", "192.0.2.1:5432", false),
            ("*://*:*", "192.0.2.1:80", false),
        ] {
            let verdict = check(grant, connect(to), &resolved);
            assert_eq!(verdict.is_ok(), is_granted, "{grant} and {to}");
        }
        let denial = check("redis://db.test", connect("192.0.2.1:7"), &resolved).unwrap_err();
        assert_eq!(denial, r#""tcp://db.test:7" is not in the service's allowed_outbound_hosts"#);
    }

    #[test]
    fn a_call_remembers_its_latest_addresses_once_each() {
        let mut resolved = Resolved::default();
        for number in 0..1000 {
            resolved.add("db.test", &[Ipv4Addr::from_bits(number / 2).into()]);
        }
        let has_name = |number| resolved.hosts_of(Ipv4Addr::from_bits(number).into()).count() == 2;
        assert!((0..500).filter(|it| has_name(*it)).eq(500 - RESOLVED_MAX as u32..500));
    }
}
