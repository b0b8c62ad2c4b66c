//! A lookup of a name. The node does it, if a grant has the name.

use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::vec::IntoIter;

use torpor_model::grants::Host;
use torpor_model::host_call::HostReply;
use torpor_model::host_call::socket::SocketCall;
use wasmtime_wasi::runtime::{AbortOnDropJoinHandle, spawn};

use super::{Awaited, ErrorCode, Failable, IpAddress, ask};
use crate::guest::host_link::HostLink;
use crate::guest::memory::Counted;

pub(in crate::guest) struct Lookup {
    addresses: Awaited<IntoIter<IpAddr>>,
    _task: Option<AbortOnDropJoinHandle<()>>,
}

impl Lookup {
    /// An address stands for itself, and needs no grant.
    pub fn start(link: &Arc<HostLink>, text: &str) -> Failable<Lookup> {
        let host = text.parse().ok().map(Host::Address).or_else(|| Host::parse(text));
        let name = match host.ok_or(ErrorCode::InvalidArgument)? {
            Host::Name(name) => name,
            Host::Address(address) => {
                let addresses = Awaited::Ready(Ok(vec![address.to_canonical()].into_iter()));
                return Ok(Lookup { addresses, _task: None });
            }
        };
        let ((addresses, settle), link) = (Awaited::new(), link.clone());
        let task = spawn(Counted::new(link.holding.clone(), async move {
            let reply = ask(&link, (SocketCall::Lookup(name.clone()), name), None).await;
            let found = |reply| match reply {
                HostReply::Addresses(addresses) => Vec::into_iter(addresses),
                _ => unreachable!("a reply has the variant of its call"),
            };
            settle(&link, reply.map(found));
        }));
        Ok(Lookup { addresses, _task: Some(task) })
    }

    pub fn poll(&mut self, waker: &Waker) -> Poll<()> {
        self.addresses.poll(waker)
    }

    pub fn next_address(&mut self) -> Failable<Option<IpAddress>> {
        Ok(self.addresses.get()?.next().map(IpAddress::from))
    }
}
