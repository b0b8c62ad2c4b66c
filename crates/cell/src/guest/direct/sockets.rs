//! `wasi:sockets` 0.2, on the [sockets](crate::guest::sockets) that whole components use too.

use wasmtime::Result;

use super::Wasi;
use super::abi::{Lift, Lower, Place, Reader, Shape, Value, Writer, variant};
use super::imports::{Import, imports};
use super::p2::{Input, Output, Pollable};
use super::table::{Handle, Own};
use super::types::record;
use crate::guest::sockets::{
    ErrorCode, Failable, IpAddress, IpAddressFamily, IpSocketAddress, Ipv4SocketAddress,
    Ipv6SocketAddress, Lookup, Setting, ShutdownType, Socket, deny_udp,
};

type Ipv4 = (u8, u8, u8, u8);
type Ipv6 = (u16, u16, u16, u16, u16, u16, u16, u16);

record!(Ipv4SocketAddress: port: u16, address: Ipv4);
record!(Ipv6SocketAddress: port: u16, flow_info: u32, address: Ipv6, scope_id: u32);
variant!(both IpSocketAddress: Ipv4(it: Ipv4SocketAddress), Ipv6(it: Ipv6SocketAddress));
variant!(to IpAddress: Ipv4(it: Ipv4), Ipv6(it: Ipv6));
variant!(both IpAddressFamily: Ipv4, Ipv6);
variant!(both ShutdownType: Receive, Send, Both);
variant!(
    to ErrorCode: Unknown, AccessDenied, NotSupported, InvalidArgument, OutOfMemory, Timeout,
    ConcurrencyConflict, NotInProgress, WouldBlock, InvalidState, NewSocketLimit, AddressNotBindable,
    AddressInUse, RemoteUnreachable, ConnectionRefused, ConnectionReset, ConnectionAborted,
    DatagramTooLarge, NameUnresolvable, TemporaryResolverFailure, PermanentResolverFailure
);

pub(super) struct Network;

type This = Handle<Box<Socket>>;
type Streams = (Handle<Input>, Handle<Output>);

impl Wasi {
    fn finish_connect(&mut self, this: This) -> Result<Failable<Streams>> {
        let stream = match self.table.get(this)?.finish_connect() {
            Ok(stream) => stream,
            Err(code) => return Ok(Err(code)),
        };
        let input = self.table.insert_child(Input(stream.clone().into()), this)?;
        Ok(Ok((input, self.table.insert_child(Output::Socket(stream), this)?)))
    }

    fn get<T>(&mut self, this: This, it: Setting, narrow: fn(u64) -> T) -> Result<Failable<T>> {
        Ok(Ok(narrow(self.table.get(this)?.get(it))))
    }

    fn set(&mut self, this: This, it: Setting, value: impl Into<u64>) -> Result<Failable> {
        Ok(self.table.get(this)?.set(it, value))
    }
}

pub(super) const IMPORTS: &[Import] = imports! {
    "wasi:sockets/instance-network@0.2" => {
        fn instance_network(_) -> Own<Network> { Ok(Own(Network)) }
    }
    "wasi:sockets/network@0.2.network" => { fn drop(_, _this: Own<Network>) -> () { Ok(()) } }
    "wasi:sockets/udp-create-socket@0.2" => {
        fn create_udp_socket(wasi, _family: IpAddressFamily) -> Failable<u32> {
            Ok(Err(deny_udp(&wasi.link)))
        }
    }
    "wasi:sockets/ip-name-lookup@0.2" => {
        fn resolve_addresses(wasi, _in: Handle<Network>, name: &str) -> Failable<Own<Box<Lookup>>> {
            Ok(Lookup::start(&wasi.link, name).map(|it| Own(it.into())))
        }
    }
    "wasi:sockets/ip-name-lookup@0.2.resolve-address-stream" => {
        fn resolve_next_address(wasi, this: Handle<Box<Lookup>>) -> Failable<Option<IpAddress>> {
            Ok(wasi.table.get(this)?.next_address())
        }
        fn subscribe(wasi, this: Handle<Box<Lookup>>) -> Handle<Pollable> {
            wasi.table.insert_child(Pollable::Lookup(this), this)
        }
        fn drop(_, _this: Own<Box<Lookup>>) -> () { Ok(()) }
    }
    "wasi:sockets/tcp-create-socket@0.2" => {
        fn create_tcp_socket(wasi, family: IpAddressFamily) -> Failable<Own<Box<Socket>>> {
            Ok(Ok(Own(Socket::new(&wasi.link, family).into())))
        }
    }
    "wasi:sockets/tcp@0.2.tcp-socket" => {
        fn start_connect(wasi, this: This, _in: Handle<Network>, to: IpSocketAddress) -> Failable {
            Ok(wasi.table.get(this)?.start_connect(to))
        }
        fn finish_connect(wasi, this: This) -> Failable<Streams> { wasi.finish_connect(this) }
        fn shutdown(wasi, this: This, directions: ShutdownType) -> Failable {
            Ok(wasi.table.get(this)?.shutdown(directions))
        }
        fn local_address(wasi, this: This) -> Failable<IpSocketAddress> {
            Ok(wasi.table.get(this)?.local_address())
        }
        fn remote_address(wasi, this: This) -> Failable<IpSocketAddress> {
            Ok(wasi.table.get(this)?.remote_address())
        }
        fn address_family(wasi, this: This) -> IpAddressFamily { Ok(wasi.table.get(this)?.family) }
        fn subscribe(wasi, this: This) -> Handle<Pollable> {
            wasi.table.insert_child(Pollable::Socket(this), this)
        }
        fn drop(_, this: Own<Box<Socket>>) -> () {
            this.0.close();
            Ok(())
        }

        fn start_bind(wasi, this: This, _in: Handle<Network>, _to: IpSocketAddress) -> Failable {
            Ok(wasi.table.get(this)?.deny_serving())
        }
        fn start_listen(wasi, this: This) -> Failable { Ok(wasi.table.get(this)?.deny_serving()) }
        fn set_listen_backlog_size(wasi, this: This, _to: u64) -> Failable {
            Ok(wasi.table.get(this)?.deny_serving())
        }
        fn finish_bind(_, _this: This) -> Failable { Ok(Err(ErrorCode::NotInProgress)) }
        fn finish_listen(_, _this: This) -> Failable { Ok(Err(ErrorCode::NotInProgress)) }
        fn accept(_, _this: This) -> Failable<(u32, u32, u32)> { Ok(Err(ErrorCode::InvalidState)) }
        fn is_listening(_, _this: This) -> bool { Ok(false) }

        fn keep_alive_enabled(wasi, this: This) -> Failable<bool> {
            wasi.get(this, Setting::KeepAlive, |it| it != 0)
        }
        fn set_keep_alive_enabled(wasi, this: This, to: u32) -> Failable {
            wasi.set(this, Setting::KeepAlive, to != 0)
        }
        fn keep_alive_idle_time(wasi, this: This) -> Failable<u64> {
            wasi.get(this, Setting::IdleTime, |it| it)
        }
        fn set_keep_alive_idle_time(wasi, this: This, to: u64) -> Failable {
            wasi.set(this, Setting::IdleTime, to)
        }
        fn keep_alive_interval(wasi, this: This) -> Failable<u64> {
            wasi.get(this, Setting::Interval, |it| it)
        }
        fn set_keep_alive_interval(wasi, this: This, to: u64) -> Failable {
            wasi.set(this, Setting::Interval, to)
        }
        fn keep_alive_count(wasi, this: This) -> Failable<u32> {
            wasi.get(this, Setting::Count, |it| it as u32)
        }
        fn set_keep_alive_count(wasi, this: This, to: u32) -> Failable {
            wasi.set(this, Setting::Count, to)
        }
        fn hop_limit(wasi, this: This) -> Failable<u8> {
            wasi.get(this, Setting::HopLimit, |it| it as u8)
        }
        fn set_hop_limit(wasi, this: This, to: u8) -> Failable {
            wasi.set(this, Setting::HopLimit, to)
        }
        fn receive_buffer_size(wasi, this: This) -> Failable<u64> {
            wasi.get(this, Setting::ReceiveBuffer, |it| it)
        }
        fn set_receive_buffer_size(wasi, this: This, to: u64) -> Failable {
            wasi.set(this, Setting::ReceiveBuffer, to)
        }
        fn send_buffer_size(wasi, this: This) -> Failable<u64> {
            wasi.get(this, Setting::SendBuffer, |it| it)
        }
        fn set_send_buffer_size(wasi, this: This, to: u64) -> Failable {
            wasi.set(this, Setting::SendBuffer, to)
        }
    }
};
