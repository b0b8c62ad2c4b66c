//! HAProxy's PROXY protocol, by which a proxy that passes TCP on names its client.
//!
//! The header is optional, and in either version. It must come in one piece, as the protocol asks.

use std::io;
use std::net::IpAddr;

use ppp::{HeaderResult, v1, v2};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use super::Origin;
use super::arrival::Arrivals;
use super::client::Proxies;
use crate::log::Throttle;

const HEADER_BYTES_MAX: usize = 1536;
/// How its versions begin. No HTTP request does.
const SIGNATURES: [&[u8]; 2] = [b"PROXY ", v2::PROTOCOL_PREFIX];
/// In the first byte of the field about TLS.
const CLIENT_USED_TLS: u8 = 0x01;

/// Takes the header off, if there is one, and believes it if `peer` is among the `proxies`.
pub(super) async fn open(
    socket: &mut TcpStream,
    peer: IpAddr,
    proxies: &Proxies,
    arrivals: &mut Arrivals,
) -> io::Result<Origin> {
    static IGNORED: Throttle = Throttle::new();
    let mut buffer = [0; HEADER_BYTES_MAX];
    let start = peek(socket, &mut buffer).await?;
    let mut origin = Origin { address: peer, was_secure: false };
    if !SIGNATURES.iter().any(|signature| start.starts_with(signature)) {
        return Ok(origin);
    }
    let (length, address, was_secure) = parse(start).ok_or(io::ErrorKind::InvalidData)?;
    if proxies.include(peer) {
        origin = Origin { address: address.unwrap_or(peer), was_secure };
    } else if IGNORED.passes() {
        tracing::warn!(event = "ProxyUntrusted", %peer, "a PROXY header is ignored, as trusted_proxies lacks its sender");
    }
    socket.read_exact(&mut buffer[..length]).await?;
    arrivals.await_if_empty(socket);
    Ok(origin)
}

/// Of the header at the `start` of a connection. Zero if there is none.
pub(super) fn length(start: &[u8]) -> usize {
    parse(start).map_or(0, |(length, ..)| length)
}

/// What follows any header. It stays unread.
pub(super) async fn first_byte(socket: &TcpStream) -> io::Result<u8> {
    Ok(peek(socket, &mut [0]).await?[0])
}

async fn peek<'a>(socket: &TcpStream, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
    match socket.peek(buffer).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        length => Ok(&buffer[..length]),
    }
}

/// The header's length, its client unless the proxy speaks for itself, and whether that used TLS.
fn parse(start: &[u8]) -> Option<(usize, Option<IpAddr>, bool)> {
    Some(match HeaderResult::parse(start) {
        HeaderResult::V1(header) => {
            let header = header.ok()?;
            let address = match header.addresses {
                v1::Addresses::Tcp4(it) => Some(it.source_address.into()),
                v1::Addresses::Tcp6(it) => Some(it.source_address.into()),
                v1::Addresses::Unknown => None,
            };
            (header.header.len(), address, false)
        }
        HeaderResult::V2(header) => {
            let header = header.ok()?;
            let address = match (header.command, header.addresses) {
                (v2::Command::Proxy, v2::Addresses::IPv4(it)) => Some(it.source_address.into()),
                (v2::Command::Proxy, v2::Addresses::IPv6(it)) => Some(it.source_address.into()),
                _ => None,
            };
            let tls = header.tlvs().map_while(Result::ok).find(|it| it.kind == v2::Type::SSL as u8);
            let flags = tls.and_then(|field| field.value.first().copied()).unwrap_or(0);
            (header.len(), address, flags & CLIENT_USED_TLS != 0)
        }
    })
}
