//! How a WebSocket's events travel as ordinary calls.
//!
//! An entry does not know whether a service takes WebSockets. So it passes a handshake on as the `GET` that it is,
//! as a call of its own [kind](crate::call::Kind). The holder knows the revision, and makes of that what the guest is to see.
//! It also marks the response, and the entry holds a connection only for one that is marked.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::call::{Request, Response, header};
use crate::removed_headers::is_of_grip;
use crate::stream::Streams;
use crate::{Code, Generation, Problem};

/// No client can set it, so a guest can rely on it.
pub const HEADER: &str = "torpor-socket";
pub const EVENTS: &str = "application/websocket-events";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SocketCall {
    /// It lacks a key, or has another version than 13.
    Malformed,
    /// With the connection's random ID.
    Handshake(u64),
    /// With the generation that took the handshake.
    Events(u64, Generation),
}

impl SocketCall {
    /// It also keeps the connection on one side of a canary.
    pub fn id(self) -> Option<u64> {
        match self {
            SocketCall::Malformed => None,
            SocketCall::Handshake(id) | SocketCall::Events(id, _) => Some(id),
        }
    }
}

/// Makes a pinned call's request what its guest is to see.
pub fn present(
    request: &mut Request,
    call: Option<SocketCall>,
    takes_websockets: bool,
    floor: Generation,
) -> Result<(), Problem> {
    match call {
        Some(SocketCall::Events(_, opened)) if opened <= floor => {
            return Err(Code::ServiceNotFound.because("the connection's service was deleted"));
        }
        Some(SocketCall::Events(..)) if !takes_websockets => {
            return Err(Code::InvalidRequest.because("the service no longer takes WebSockets"));
        }
        _ if !takes_websockets => {}
        Some(SocketCall::Malformed) => {
            let detail = "a WebSocket needs a Sec-WebSocket-Key, and Sec-WebSocket-Version: 13";
            return Err(Code::InvalidRequest.because(detail));
        }
        None => {
            remove_forged(request);
            request.headers.push("grip-sig", SIGNATURE);
        }
        Some(SocketCall::Handshake(id)) => {
            remove_forged(request);
            request.body = Bytes::from_static(b"OPEN\r\n");
            request.headers.push(HEADER, format!("{id:016x}"));
            carry_events(request, id);
        }
        Some(SocketCall::Events(id, opened)) => {
            request.headers.push(HEADER, format!("{id:016x} {opened}"));
            carry_events(request, id);
        }
    }
    Ok(())
}

/// The mark is the holder's word, whatever the guest has set or passed on.
pub fn mark_response(response: &mut Response, takes_websockets: bool) {
    match (takes_websockets, may_hold(response)) {
        (true, false) => response.headers.push(HEADER, "1"),
        (false, true) => response.headers.retain(|name| name != HEADER),
        _ => {}
    }
}

/// Whether its revision has asked for the protocols. To any other, their headers mean nothing.
pub fn may_hold(response: &Response) -> bool {
    response.headers.get(HEADER).is_some()
}

/// Libraries look for the header. It needs no signature, as nothing reaches a guest but through its node.
const SIGNATURE: &str = "torpor";

/// Removes from a client's request whatever could pass for the node's word.
pub fn remove_forged(request: &mut Request) {
    let is_forged = |(name, value): (&str, &[u8])| is_of_grip(name, value);
    if request.headers.iter().any(is_forged) {
        request.headers = request.headers.iter().filter(|it| !is_forged(*it)).collect();
    }
}

fn carry_events(request: &mut Request, id: u64) {
    let (id, length) = (format!("{id:016x}"), request.body.len().to_string());
    let own = [
        ("content-type", EVENTS),
        ("content-length", &length),
        ("accept", EVENTS),
        // The node reads the answer, whatever its client could.
        ("accept-encoding", "identity"),
        ("connection-id", &id),
        ("sec-websocket-extensions", "grip"),
        ("grip-sig", SIGNATURE),
    ];
    let is_kept = |name: &str| name != header::DELAY_MS && own.iter().all(|it| it.0 != name);
    let others = request.headers.iter().filter(|(name, _)| is_kept(name));
    request.headers = others.chain(own.map(|(name, value)| (name, value.as_bytes()))).collect();
    (request.method, request.streams) = ("POST".into(), Streams::Neither);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn presented(call: Option<SocketCall>, takes_websockets: bool) -> Result<Request, Problem> {
        let forged = [
            ("content_type", "Application/WebSocket-Events; x"),
            ("connection-id", "1"),
            ("meta_user", "root"),
            ("grip-sig", "mine"),
            ("x-kept", "1"),
        ];
        let mut request =
            Request { method: "GET".into(), headers: forged.into(), ..Request::default() };
        present(&mut request, call, takes_websockets, Generation(4)).map(|()| request)
    }

    #[test]
    fn only_a_service_that_takes_websockets_sees_the_protocol_and_no_client_forges_it() {
        let plain = presented(None, true).unwrap();
        assert_eq!(plain.headers, [("x-kept", "1"), ("grip-sig", "torpor")].into());
        let untouched = presented(None, false).unwrap();
        assert_eq!(presented(Some(SocketCall::Handshake(7)), false).unwrap(), untouched);

        let open = presented(Some(SocketCall::Handshake(7)), true).unwrap();
        assert_eq!((&*open.method, &open.body[..]), ("POST", &b"OPEN\r\n"[..]));
        assert_eq!(open.header("connection-id"), Some(&b"0000000000000007"[..]));
        assert_eq!(open.header("meta_user"), None);
    }

    #[test]
    fn a_guest_cannot_mark_its_own_response() {
        let mut response =
            Response { status: 200, headers: [(HEADER, "1")].into(), body: Bytes::new() };
        for takes_websockets in [false, true] {
            mark_response(&mut response, takes_websockets);
            assert_eq!(may_hold(&response), takes_websockets);
        }
    }

    #[test]
    fn a_connection_never_reaches_the_next_owner_of_its_name() {
        let events = |opened| presented(Some(SocketCall::Events(7, Generation(opened))), true);
        assert_eq!(events(4).unwrap_err().code, Code::ServiceNotFound);
        assert!(events(5).is_ok());
    }
}
