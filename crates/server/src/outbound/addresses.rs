//! Which addresses guests may reach: those of the public internet, and what the operator opens.
//!
//! The rule judges the address that is dialled, after any name is resolved, so no name or redirect
//! gets around it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::{IpNet, Ipv4Net, Ipv6Net};

const fn v4(octets: [u8; 4], bits: u8) -> Ipv4Net {
    Ipv4Net::new_assert(Ipv4Addr::from_octets(octets), bits)
}

const fn v6(first: u16, second: u16, bits: u8) -> Ipv6Net {
    Ipv6Net::new_assert(Ipv6Addr::new(first, second, 0, 0, 0, 0, 0, 0), bits)
}

const CLOSED_V4: [Ipv4Net; 15] = [
    // This host, and loopback.
    v4([0, 0, 0, 0], 8),
    v4([127, 0, 0, 0], 8),
    // Private and shared networks.
    v4([10, 0, 0, 0], 8),
    v4([100, 64, 0, 0], 10),
    v4([172, 16, 0, 0], 12),
    v4([192, 168, 0, 0], 16),
    // Link-local, where clouds serve credentials, and the one such server that lies outside it.
    v4([169, 254, 0, 0], 16),
    v4([168, 63, 129, 16], 32),
    // Protocol assignments, relays and benchmarks.
    v4([192, 0, 0, 0], 24),
    v4([192, 88, 99, 0], 24),
    v4([198, 18, 0, 0], 15),
    // Documentation.
    v4([192, 0, 2, 0], 24),
    v4([198, 51, 100, 0], 24),
    v4([203, 0, 113, 0], 24),
    // Multicast, reserved and broadcast.
    v4([224, 0, 0, 0], 3),
];

const GLOBAL_V6: Ipv6Net = v6(0x2000, 0, 3);
/// Within the global range: protocol assignments, tunnels to any IPv4 address, and documentation.
const CLOSED_V6: [Ipv6Net; 4] =
    [v6(0x2001, 0, 23), v6(0x2002, 0, 16), v6(0x2001, 0xdb8, 32), v6(0x3fff, 0, 20)];
/// A gateway passes these on to the IPv4 address in their last bits.
const NAT64: Ipv6Net = v6(0x64, 0xff9b, 96);

/// An IPv4 address inside an IPv6 one is judged as itself.
pub(super) fn destination(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(it) if NAT64.contains(&it) => Ipv4Addr::from_bits(it.to_bits() as u32).into(),
        address => address,
    }
}

pub(super) fn is_open(address: IpAddr, opened: &[IpNet]) -> bool {
    let address = destination(address);
    let public = match address {
        IpAddr::V4(it) => !CLOSED_V4.iter().any(|closed| closed.contains(&it)),
        IpAddr::V6(it) => {
            GLOBAL_V6.contains(&it) && !CLOSED_V6.iter().any(|closed| closed.contains(&it))
        }
    };
    public || opened.iter().any(|network| network.contains(&address))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_among(addresses: &str, opened: &[IpNet]) -> Vec<String> {
        let open = addresses.split_whitespace().filter(|it| is_open(it.parse().unwrap(), opened));
        open.map(String::from).collect()
    }

    #[test]
    fn only_public_addresses_are_open() {
        let closed = "0.0.0.0 127.0.0.1 127.255.0.9 10.1.2.3 100.64.0.1 172.16.0.1 172.31.255.255 \
            192.168.1.1 169.254.169.254 168.63.129.16 198.19.0.1 224.0.0.1 255.255.255.255 \
            :: ::1 fe80::1 fd00::1 fec0::1 ff02::1 ::ffff:127.0.0.1 ::10.0.0.1 64:ff9b::10.0.0.1 \
            64:ff9b:1::1 2002:7f00:1:: 2001::1 2001:db8::1";
        assert_eq!(open_among(closed, &[]), [""; 0]);
        let public = "9.255.255.255 11.0.0.0 100.128.0.0 172.32.0.0 223.255.255.255 \
            ::ffff:11.0.0.0 64:ff9b::11.0.0.0 2001:200::1 2a00::1";
        assert_eq!(open_among(public, &[]).len(), public.split_whitespace().count());
    }

    #[test]
    fn the_operator_opens_exactly_the_networks_named() {
        let opened = ["10.1.0.0/16".parse().unwrap(), "fd00::/8".parse().unwrap()];
        let open = open_among("10.1.2.3 ::ffff:10.1.2.3 10.2.0.1 fd12::1 127.0.0.1", &opened);
        assert_eq!(open, ["10.1.2.3", "::ffff:10.1.2.3", "fd12::1"]);
    }
}
