//! A local cluster's ports, which must still be free whenever one of its nodes starts again.
//!
//! Picked ports lie outside the kernel's ephemeral range, so no outgoing connection takes one. And
//! `torpor up` holds the UDP port of each number, which tells other `up`s that the TCP port is
//! spoken for even while its node is down.

use std::net::{TcpListener, UdpSocket};
use std::ops::RangeInclusive;

use anyhow::{Context, bail};

use crate::exit::Exit;

const EPHEMERAL_RANGE_FILE: &str = "/proc/sys/net/ipv4/ip_local_port_range";
/// Below it lie the ports that other programs expect to find free.
const PICKED_PORT_MIN: u16 = 10_000;
const PICKS_MAX: usize = 1000;

pub fn address(port: u16) -> String {
    format!("127.0.0.1:{port}")
}

pub struct Claim {
    _markers: Vec<UdpSocket>,
}

impl Claim {
    /// The ports of a cluster whose nodes may just have been killed.
    pub fn again(addresses: impl Iterator<Item = String>) -> anyhow::Result<Claim> {
        Claim::addresses(addresses, |address| torpor_server::patiently(|| mark(address)))
    }

    fn addresses(
        addresses: impl Iterator<Item = String>,
        claim: fn(&str) -> std::io::Result<UdpSocket>,
    ) -> anyhow::Result<Claim> {
        let markers =
            addresses.map(|it| claim(&it).with_context(|| format!("cannot listen on {it}")));
        Ok(Claim { _markers: markers.collect::<anyhow::Result<_>>()? })
    }

    pub fn range(first: u16, count: u16) -> anyhow::Result<Claim> {
        let Some(last) = first.checked_add(count - 1) else {
            bail!(Exit::Usage.because(format_args!("{count} ports from {first} go beyond 65535")));
        };
        Claim::addresses((first..=last).map(address), mark)
            .with_context(|| format!("the cluster needs the ports {first} to {last}"))
    }

    /// Claims `count` ports in a row, and returns the first.
    pub fn any(count: u16) -> anyhow::Result<(u16, Claim)> {
        let ephemeral = ephemeral_range().context(EPHEMERAL_RANGE_FILE)?;
        let starts = starts_outside(&ephemeral, count);
        let pick = |_| {
            let first = starts[rand::random_range(0..starts.len())];
            Some((first, Claim::range(first, count).ok()?))
        };
        (0..PICKS_MAX)
            .find_map(pick)
            .with_context(|| format!("found no {count} free ports in a row"))
    }
}

/// The marker comes first, so that the test never gets in the way of another cluster's node.
fn mark(address: &str) -> std::io::Result<UdpSocket> {
    let marker = UdpSocket::bind(address)?;
    TcpListener::bind(address).map(|_| marker)
}

fn ephemeral_range() -> anyhow::Result<RangeInclusive<u16>> {
    let text = std::fs::read_to_string(EPHEMERAL_RANGE_FILE)?;
    let (low, high) = text.split_once(char::is_whitespace).context("expected two numbers")?;
    Ok(low.parse()?..=high.trim().parse()?)
}

/// Where `count` ports can start. A machine tuned to leave no room outside the range gets any.
fn starts_outside(ephemeral: &RangeInclusive<u16>, count: u16) -> Vec<u16> {
    let all = PICKED_PORT_MIN..=u16::MAX - count;
    let clear = |first: &u16| first + count <= *ephemeral.start() || first > ephemeral.end();
    let outside: Vec<u16> = all.clone().filter(clear).collect();
    if outside.len() < PICKS_MAX { all.collect() } else { outside }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn picked_ports_avoid_the_ephemeral_range_wherever_there_is_room() {
        let ephemeral = 32_768..=60_999;
        for first in starts_outside(&ephemeral, 90) {
            assert!(!ephemeral.contains(&first) && !ephemeral.contains(&(first + 89)), "{first}");
        }
        assert!(!starts_outside(&(1024..=65_535), 90).is_empty());
    }

    #[test]
    fn claimed_ports_are_free_for_a_node_but_not_for_another_claim() {
        let (first, _claim) = Claim::any(3).unwrap();
        assert!(Claim::range(first + 2, 1).is_err());
        TcpListener::bind(address(first + 2)).unwrap();
    }
}
