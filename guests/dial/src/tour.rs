//! Takes a socket through all its states, without the C library. The server echoes.

use wasip2::io::streams::StreamError;
use wasip2::sockets::instance_network::instance_network;
use wasip2::sockets::ip_name_lookup::resolve_addresses;
use wasip2::sockets::network::ErrorCode::*;
use wasip2::sockets::network::IpAddressFamily::{Ipv4, Ipv6};
use wasip2::sockets::network::{IpAddress, IpSocketAddress, Ipv4SocketAddress, Ipv6SocketAddress};
use wasip2::sockets::tcp::{ShutdownType, TcpSocket};
use wasip2::sockets::tcp_create_socket::create_tcp_socket;

pub fn run(port: u16) -> String {
    let (network, socket) = (&instance_network(), create_tcp_socket(Ipv4).unwrap());
    let to = |port| IpSocketAddress::Ipv4(Ipv4SocketAddress { port, address: (127, 0, 0, 1) });
    let address = (0, 0, 0, 0, 0, 0xffff, 0x7f00, 1);
    let mapped =
        IpSocketAddress::Ipv6(Ipv6SocketAddress { port, address, flow_info: 0, scope_id: 0 });

    assert_eq!(resolve_addresses(network, "a b").err(), Some(InvalidArgument));
    let literal = resolve_addresses(network, "1::8").unwrap();
    let found = [(); 2].map(|()| literal.resolve_next_address().unwrap());
    assert!(matches!(found, [Some(IpAddress::Ipv6((1, 0, 0, 0, 0, 0, 0, 8))), None]));

    settings(&socket);
    assert_eq!(socket.start_bind(network, to(0)), Err(AccessDenied));
    assert_eq!([socket.start_listen(), socket.set_listen_backlog_size(1)], [Err(AccessDenied); 2]);
    assert_eq!([socket.finish_bind(), socket.finish_listen()], [Err(NotInProgress); 2]);
    assert_eq!((socket.accept().err(), socket.is_listening()), (Some(InvalidState), false));
    assert_eq!(socket.finish_connect().err(), Some(NotInProgress));
    assert_eq!(socket.remote_address().err(), Some(InvalidState));
    assert_eq!(socket.shutdown(ShutdownType::Both), Err(InvalidState));
    let other = create_tcp_socket(Ipv6).unwrap();
    assert_eq!([socket.address_family(), other.address_family()], [Ipv4, Ipv6]);
    for (socket, to) in [(&socket, to(0)), (&other, mapped), (&other, to(port))] {
        assert_eq!(socket.start_connect(network, to), Err(InvalidArgument));
    }

    socket.start_connect(network, to(port)).unwrap();
    assert_eq!(socket.start_connect(network, to(port)), Err(ConcurrencyConflict));
    socket.subscribe().block();
    let (input, output) = socket.finish_connect().unwrap();
    assert_eq!(socket.start_connect(network, to(port)), Err(InvalidState));
    assert!(matches!(socket.remote_address(), Ok(IpSocketAddress::Ipv4(it)) if it.port == port));
    assert!(matches!(socket.local_address(), Ok(IpSocketAddress::Ipv4(it)) if it.port == 0));
    assert_eq!(input.read(1).unwrap(), b"");
    output.blocking_write_and_flush(b"a").unwrap();
    assert_eq!(input.blocking_read(9).unwrap(), b"a");
    socket.shutdown(ShutdownType::Both).unwrap();
    assert!(matches!(input.blocking_read(1), Err(StreamError::Closed)));
    assert!(matches!(output.check_write(), Err(StreamError::Closed)));
    "toured".into()
}

/// Drops a socket before its pollable, which is a trap.
pub fn orphan() {
    std::mem::forget(create_tcp_socket(Ipv4).unwrap().subscribe());
}

fn settings(it: &TcpSocket) {
    assert_eq!(it.set_hop_limit(0), Err(InvalidArgument));
    let results = [
        it.set_keep_alive_enabled(true),
        it.set_keep_alive_idle_time(1 << 40),
        it.set_keep_alive_interval(2),
        it.set_keep_alive_count(3),
        it.set_hop_limit(4),
        it.set_receive_buffer_size(5),
        it.set_send_buffer_size(6),
    ];
    assert_eq!((results, it.keep_alive_enabled()), ([Ok(()); 7], Ok(true)));
    assert_eq!((it.keep_alive_idle_time(), it.keep_alive_interval()), (Ok(1 << 40), Ok(2)));
    assert_eq!((it.keep_alive_count(), it.hop_limit()), (Ok(3), Ok(4)));
    assert_eq!((it.receive_buffer_size(), it.send_buffer_size()), (Ok(5), Ok(6)));
}
