//! `wasi:sockets`, which gives a guest no socket and looks up no name.

use super::imports::{Import, imports};
use super::table::{Handle, Own};

/// Cases of `error-code`.
const ACCESS_DENIED: u8 = 1;
const PERMANENT_RESOLVER_FAILURE: u8 = 20;

pub(super) struct Network;

pub(super) const IMPORTS: &[Import] = imports! {
    "wasi:sockets/instance-network@0.2" => {
        fn instance_network(_) -> Own<Network> { Ok(Own(Network)) }
    }
    "wasi:sockets/network@0.2.network" => { fn drop(_, _this: Own<Network>) -> () { Ok(()) } }
    "wasi:sockets/tcp-create-socket@0.2" => {
        fn create_tcp_socket(_, _family: u8) -> Result<u32, u8> { Ok(Err(ACCESS_DENIED)) }
    }
    "wasi:sockets/udp-create-socket@0.2" => {
        fn create_udp_socket(_, _family: u8) -> Result<u32, u8> { Ok(Err(ACCESS_DENIED)) }
    }
    "wasi:sockets/ip-name-lookup@0.2" => {
        fn resolve_addresses(_, _network: Handle<Network>, _name: &str) -> Result<u32, u8> {
            Ok(Err(PERMANENT_RESOLVER_FAILURE))
        }
    }
};
