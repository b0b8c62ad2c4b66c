//! This machine's TCP sockets and their counts of segments, from the kernel's `sock_diag`.
//!
//! `/proc` counts segments only for a whole machine. The offsets are those of `linux/netlink.h`,
//! `linux/inet_diag.h` and `linux/tcp.h`.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result, bail};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const NLMSG_HEADER_BYTES: usize = 16;
const NLMSG_ERROR: u16 = 2;
const NLMSG_DONE: u16 = 3;
const NLM_F_REQUEST_DUMP: u16 = 0x301;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const REQUEST_BYTES: usize = 72;
const INET_DIAG_MSG_BYTES: usize = 72;
const INET_DIAG_INFO: u16 = 2;
const IPPROTO_TCP: u8 = 6;
const TCP_TIME_WAIT: u8 = 6;
const TCP_LISTEN: u8 = 10;
const TCPI_SEGS_OUT: usize = 136;
const TCPI_SEGS_IN: usize = 140;
/// The kernel sends at most 32 KiB at once.
const BUFFER_BYTES: usize = 64 << 10;

pub struct Socket {
    pub inode: u64,
    local: SocketAddr,
    is_listening: bool,
    /// Sent and received since it was opened. It wraps around.
    pub segments: u32,
}

impl Socket {
    pub fn listens_at(&self, address: SocketAddr) -> bool {
        let is_reached = self.local.ip().is_unspecified() || self.local.ip() == address.ip();
        self.is_listening && self.local.port() == address.port() && is_reached
    }
}

pub fn all() -> Result<Vec<Socket>> {
    let (kind, flags) = (SocketType::DGRAM, SocketFlags::CLOEXEC);
    let kernel = net::socket_with(AddressFamily::NETLINK, kind, flags, Some(netlink::SOCK_DIAG))?;
    let (mut sockets, mut buffer) = (Vec::new(), vec![0; BUFFER_BYTES]);
    for family in [AddressFamily::INET, AddressFamily::INET6] {
        net::send(&kernel, &request(family), SendFlags::empty())?;
        loop {
            let receive = || net::recv(&kernel, &mut buffer[..], RecvFlags::empty());
            let (length, _) = rustix::io::retry_on_intr(receive)?;
            if parse(&buffer[..length], &mut sockets)? {
                break;
            }
        }
    }
    Ok(sockets)
}

fn request(family: AddressFamily) -> Vec<u8> {
    let mut request = (REQUEST_BYTES as u32).to_ne_bytes().to_vec();
    request.extend([SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST_DUMP].map(u16::to_ne_bytes).concat());
    request.resize(NLMSG_HEADER_BYTES, 0);
    request.extend([family.as_raw() as u8, IPPROTO_TCP, 1 << (INET_DIAG_INFO - 1), 0]);
    request.extend((!(1_u32 << TCP_TIME_WAIT)).to_ne_bytes());
    request.resize(REQUEST_BYTES, 0);
    request
}

/// Returns whether the list has ended.
fn parse(mut messages: &[u8], sockets: &mut Vec<Socket>) -> Result<bool> {
    while !messages.is_empty() {
        let length = u32::from_ne_bytes(field(messages, 0)?) as usize;
        let body = messages.get(NLMSG_HEADER_BYTES..length).context("a message is cut short")?;
        match u16::from_ne_bytes(field(messages, 4)?) {
            NLMSG_DONE => return Ok(true),
            NLMSG_ERROR => {
                let code = -i32::from_ne_bytes(field(body, 0)?);
                bail!("the kernel lists no sockets: {}", std::io::Error::from_raw_os_error(code));
            }
            _ => sockets.push(socket(body)?),
        }
        messages = messages.get(length.next_multiple_of(4)..).unwrap_or_default();
    }
    Ok(false)
}

fn socket(message: &[u8]) -> Result<Socket> {
    let [family, state] = field(message, 0)?;
    let ip = match AddressFamily::from_raw(family.into()) {
        AddressFamily::INET => IpAddr::from(field::<4>(message, 8)?),
        _ => IpAddr::from(field::<16>(message, 8)?),
    };
    let mut socket = Socket {
        inode: u32::from_ne_bytes(field(message, 68)?).into(),
        local: SocketAddr::new(ip, u16::from_be_bytes(field(message, 4)?)),
        is_listening: state == TCP_LISTEN,
        segments: 0,
    };
    let mut attributes = &message[INET_DIAG_MSG_BYTES..];
    while !attributes.is_empty() {
        let length = usize::from(u16::from_ne_bytes(field(attributes, 0)?));
        let value = attributes.get(4..length).context("an attribute is cut short")?;
        if u16::from_ne_bytes(field(attributes, 2)?) == INET_DIAG_INFO {
            let count = |at| field(value, at).map(u32::from_ne_bytes);
            socket.segments = count(TCPI_SEGS_OUT)?.wrapping_add(count(TCPI_SEGS_IN)?);
        }
        attributes = attributes.get(length.next_multiple_of(4)..).unwrap_or_default();
    }
    Ok(socket)
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> Result<[u8; N]> {
    bytes.get(at..).and_then(<[u8]>::first_chunk).copied().context("a field is cut short")
}
