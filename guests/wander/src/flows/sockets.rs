//! A lookup or a connection, in `wasi:sockets` 0.2.

use wasip2::sockets::instance_network::instance_network;
use wasip2::sockets::ip_name_lookup::resolve_addresses;
use wasip2::sockets::network::{IpAddressFamily, IpSocketAddress, Ipv4SocketAddress};
use wasip2::sockets::tcp::{ShutdownType, TcpSocket};
use wasip2::sockets::tcp_create_socket::create_tcp_socket;
use wasip2::sockets::udp_create_socket::create_udp_socket;

use super::p2::{read, write};
use crate::Dice;

pub fn walk(dice: &mut Dice) {
    match dice.below(10) {
        0 => look_up(dice),
        1..3 => converse(dice),
        _ => {}
    }
}

fn look_up(dice: &mut Dice) {
    let name = dice.word("db.test DB.test. unknown.test denied.test 192.0.2.1 ::1 ");
    let Ok(found) = note!(resolve_addresses(&instance_network(), &name)) else { return };
    found.subscribe().block();
    while let Ok(Some(_)) = note!(found.resolve_next_address()) {}
}

/// Steps that need no connection.
fn fiddle(it: &TcpSocket, to: IpSocketAddress, dice: &mut Dice) {
    let value = dice.pick(&[0, 1, 200]);
    one_of! { dice;
        note!((it.local_address(), it.remote_address(), it.address_family())),
        note!((it.start_bind(&instance_network(), to), it.finish_bind())),
        note!((it.start_listen(), it.finish_listen(), it.is_listening(), it.accept())),
        note!(it.set_listen_backlog_size(value)),
        note!((it.set_keep_alive_enabled(value > 0), it.keep_alive_enabled())),
        note!((it.set_keep_alive_idle_time(value), it.keep_alive_idle_time())),
        note!((it.set_keep_alive_interval(value), it.keep_alive_interval())),
        note!((it.set_keep_alive_count(value as u32), it.keep_alive_count())),
        note!((it.set_hop_limit(value as u8), it.hop_limit())),
        note!((it.set_receive_buffer_size(value), it.receive_buffer_size())),
        note!((it.set_send_buffer_size(value), it.send_buffer_size())),
        note!(create_udp_socket(it.address_family())),
    }
}

/// The server greets with a KiB for each unit of its address's last byte. It ends once the guest has.
fn converse(dice: &mut Dice) {
    let (port, kibibytes) = (dice.pick(&[0, 1, 1, 1, 2, 2, 3, 4]), dice.pick(&[0, 1, 200]));
    let to = IpSocketAddress::Ipv4(Ipv4SocketAddress { port, address: (192, 0, 2, kibibytes) });
    let family = if dice.once_in(12) { IpAddressFamily::Ipv6 } else { IpAddressFamily::Ipv4 };
    let socket = create_tcp_socket(family).unwrap();
    dice.several(|dice| fiddle(&socket, to, dice));
    note!((socket.shutdown(ShutdownType::Both), socket.start_connect(&instance_network(), to)))
        .1
        .ok();
    note!(socket.start_connect(&instance_network(), to)).ok();
    socket.subscribe().block();
    let Ok((input, output)) = note!(socket.finish_connect()) else { return };
    dice.several(|dice| fiddle(&socket, to, dice));
    let greeting = dice.count().min(usize::from(kibibytes) << 10);
    note!(read(&input, greeting, dice.once_in(2)));
    note!(write(&output, &dice.contents(), dice.once_in(2))).ok();
    if let Some(how) = dice.maybe(|it| it.pick(&[ShutdownType::Send, ShutdownType::Both])) {
        note!((socket.shutdown(how), write(&output, b"late", dice.once_in(2)))).1.ok();
        note!(read(&input, dice.count(), dice.once_in(2)));
    }
}
