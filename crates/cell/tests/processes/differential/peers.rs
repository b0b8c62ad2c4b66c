//! The far ends of the streams of `guests/wander/src/flows`: its client, servers, callees and TCP servers.
//!
//! What each sends depends only on what it was asked, and it records only the bodies that it got complete.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::task::Poll::Ready;

use bytes::Bytes;
use torpor_cell::Hosts;
use torpor_http::trailers;
use torpor_model::activation::{Activation, ActivationId, Ending, Responded};
use torpor_model::call::{Headers, LedgerStatus, Reply, Request, Response};
use torpor_model::host_call::socket::SocketCall;
use torpor_model::host_call::{
    HostCall, HostCallId, HostFailure, HostReply, HostResult, NetworkFailure,
};
use torpor_model::stream::{Duplex, Frame, GuestEnd, Piece, Streams};
use torpor_model::{Code, Digest, Instant, MachineTime, Outcome};

use crate::fixture::HOST;

/// By the port of a connection. The guest is greeted on the first two.
const CLOSES: u16 = 1;
const RESETS: u16 = 2;
const REFUSES: u16 = 3;

#[derive(Default)]
pub struct Peers {
    peers: BTreeMap<GuestEnd, Peer>,
    answers: Vec<(HostCallId, HostResult)>,
}

#[derive(Default)]
struct Peer {
    duplex: Duplex,
    /// The first label of its name, and whether it is a service.
    name: String,
    is_callee: bool,
    /// Until it is answered.
    request: Option<Request>,
    /// It ends its own body only after the guest's.
    waits: bool,
    /// Its body's end, until that is due.
    end: Option<Result<Headers, ()>>,
    /// The frame that follows once both bodies are taken.
    success: Option<Frame>,
    got: Vec<u8>,
    /// The guest's trailers, or that its body is broken.
    got_end: Option<Result<Headers, ()>>,
}

fn contents(bytes: usize) -> Bytes {
    (0..bytes).map(|it| (it + it / 241) as u8).collect()
}

fn own_trailers() -> Headers {
    [("theirs", "1")].into()
}

impl Peers {
    /// Gives the call a body, which may follow it.
    pub fn begin(&mut self, call: &mut Activation, seed: u64) {
        let pick = |divisor: u64, count: u64| (seed / divisor % count) as usize;
        call.streaming = pick(1, 4) > 0;
        let (kind, request) =
            (["whole", "streaming"][usize::from(call.streaming)], &mut call.request);
        call.variables.insert("flows".into(), kind.into());
        let (body, mut client) = (contents([0, 10, 70_000, 400_000][pick(4, 4)]), Peer::default());
        request.method = "POST".into();
        request.streams =
            [Streams::Announced, Streams::Response, Streams::Both, Streams::Both][pick(1, 4)];
        if request.streams == Streams::Both {
            client.duplex.writer.push(body);
            client.end =
                [Ok(Headers::default()), Ok(own_trailers()), Err(())].into_iter().nth(pick(16, 3));
        } else {
            request.body = body;
        }
        self.peers.insert(call.lease.id.into(), client);
    }

    pub fn ask(&mut self, id: HostCallId, call: HostCall) {
        let (mut request, name, is_callee) = match call {
            HostCall::Outbound(it) => {
                (it.request.clone(), it.request.authority.replace(".test", ""), false)
            }
            HostCall::Service(it) => (it.request, it.service.to_string(), true),
            HostCall::Socket(call) => {
                let result = self.serve_socket(id, call);
                return self.answers.push((id, result));
            }
            HostCall::KeyValue(_) | HostCall::Publish(_) => {
                unreachable!("these walks keep no data")
            }
        };
        let mut peer = Peer { name, is_callee, ..Peer::default() };
        let is_declined = is_callee && peer.name == "whole" && request.streams == Streams::Both;
        if is_declined || peer.name == "refused" {
            let code = if is_declined { Code::BodyTooLarge } else { Code::Overloaded };
            let refusal = reply(code.because("no").into(), LedgerStatus::Unkeyed);
            let result =
                is_callee.then_some(refusal).ok_or(NetworkFailure::ConnectionRefused.into());
            return self.answers.push((id, result));
        }
        if request.streams != Streams::Both {
            let trailers = trailers::detach(&mut request.headers);
            let trailers = trailers.map(|it| torpor_http::headers::flatten(&it.0));
            (peer.got, peer.got_end) =
                (request.body.to_vec(), Some(Ok(trailers.unwrap_or_default())));
        }
        self.peers.insert(id.into(), Peer { request: Some(request), ..peer });
    }

    fn serve_socket(&mut self, id: HostCallId, call: SocketCall) -> HostResult {
        let denial = HostFailure::Denied("no grant".into());
        let to = match call {
            SocketCall::Lookup(name) if name == "db.test" => {
                return Ok(HostReply::Addresses(vec![[192, 0, 2, 1].into(), [1_u16; 8].into()]));
            }
            SocketCall::Lookup(name) if name == "denied.test" => return Err(denial),
            SocketCall::Lookup(_) => return Err(NetworkFailure::NameUnknown.into()),
            SocketCall::Connect(to) => to,
        };
        let end = match to.port() {
            CLOSES => Ok(Headers::default()),
            RESETS => Err(()),
            REFUSES => return Err(NetworkFailure::ConnectionRefused.into()),
            _ => return Err(denial),
        };
        let success = Some(Frame::Success(MachineTime::NEVER));
        let mut peer =
            Peer { name: to.to_string(), waits: true, end: Some(end), success, ..Peer::default() };
        peer.duplex.writer.push(contents(greeting_bytes(to)));
        self.peers.insert(id.into(), peer);
        Ok(HostReply::Connected)
    }

    pub fn take_frame(&mut self, end: GuestEnd, frame: Frame) {
        self.peers.entry(end).and_modify(|it| it.duplex.receive(frame));
    }

    pub fn take_head(&mut self, Responded { id, response, .. }: Responded) {
        let client = self.peers.get_mut(&id.into()).expect("each call has a client");
        client.got = response.body.to_vec();
        client.duplex.reader.open(Instant(0), |_| true);
        client.request = Some(Request { headers: response.headers, ..Request::default() });
    }

    pub fn transmit(&mut self, hosts: &Hosts) {
        let tenant = || "t".parse().unwrap();
        for (GuestEnd { activation, host_call }, peer) in &mut self.peers {
            if host_call.is_some() || peer.request.is_some() {
                peer.read();
            }
            if let Some(number) = *host_call {
                let id = HostCallId { activation: *activation, number };
                self.answers.extend(peer.answer().map(|result| (id, result)));
            }
        }
        self.answers.drain(..).for_each(|(id, result)| hosts.answer(HOST, id, tenant(), result));
        for (end, peer) in &mut self.peers {
            while let Some(frame) = peer.transmit() {
                hosts.pass_frame(HOST, *end, tenant(), frame);
            }
        }
    }

    /// Adds to the log what its peers got, and gives the ending as its client sees it.
    pub fn conclude(&mut self, id: ActivationId, log: &mut Vec<String>, ending: Ending) -> Ending {
        let client = self.peers.remove(&id.into()).expect("each call has a client");
        let others = Vec::from_iter(self.peers.extract_if(.., |end, _| end.activation == id));
        // A failure cuts what is still on its way.
        let Ending::Answered(mut response) = ending else { return ending };
        for (_, Peer { name, got, got_end, .. }) in others {
            // A call does not wait for the end of a body with no bytes.
            if let Some(Ok(trailers)) = got_end.filter(|_| !got.is_empty()) {
                log.push(format!(
                    "{name} got {} bytes, {} {trailers:?}",
                    got.len(),
                    Digest::of(&got)
                ));
            }
        }
        if let Some(Request { headers, .. }) = client.request {
            (response.headers, response.body) = (headers, client.got.into());
            let trailers = client.got_end.expect("a response is complete once it is taken");
            trailers::attach(&mut response.headers, &trailers.unwrap()).unwrap();
        }
        // Only a body that is complete when its head leaves is sure to have one.
        response.headers.retain(|name| name != "content-length");
        Ending::Answered(Response {
            body: Digest::of(&response.body).to_string().into(),
            ..response
        })
    }
}

fn greeting_bytes(server: SocketAddr) -> usize {
    let IpAddr::V4(address) = server.ip() else { unreachable!("the guest dials no other") };
    usize::from(address.octets()[3]) << 10
}

fn reply(outcome: Outcome, ledger_status: LedgerStatus) -> HostReply {
    let (call, generation, side, timing) = Default::default();
    let reply = Reply { outcome, call, generation, side, ledger_status, timing };
    HostReply::Service { reply, valid_until: MachineTime::NEVER }
}

impl Peer {
    fn read(&mut self) {
        while self.got_end.is_none()
            && let Ready(piece) = self.duplex.reader.read(Instant(0), |_| true)
        {
            match piece {
                Ok(Piece::Data(bytes)) => self.got.extend(bytes),
                Ok(Piece::End(trailers)) => {
                    self.duplex.reader.confirm_end();
                    self.got_end = Some(Ok(trailers));
                }
                Err(_) => self.got_end = Some(Err(())),
            }
        }
    }

    /// The target has the size of the answer and its framing.
    fn answer(&mut self) -> Option<HostResult> {
        let request = self.request.take_if(|_| self.got_end.is_some() || self.name == "early")?;
        if self.got_end == Some(Err(())) {
            return Some(Err(NetworkFailure::RequestCut.into()));
        }
        let (bytes, framing) = request.target[1..].split_once('/').unwrap();
        let (body, mut headers) = (contents(bytes.parse().unwrap()), Headers::default());
        let (may_stream, is_cut) = (request.streams >= Streams::Response, self.name == "cut");
        let is_whole =
            self.name == "whole" || !(may_stream || (self.is_callee && !body.is_empty()));
        let trailers = (framing == "trailers").then(own_trailers).unwrap_or_default();
        if framing == "declared" || !may_stream {
            headers.push("content-length", bytes);
        }
        if is_whole {
            trailers::attach(&mut headers, &trailers).unwrap();
            let response = Response { status: 200, headers, body };
            return Some(match self.is_callee {
                _ if is_cut => Err(NetworkFailure::ResponseIncomplete.into()),
                false => Ok(HostReply::Outbound(response)),
                true => Ok(reply(Outcome::Success(response), LedgerStatus::Unkeyed)),
            });
        }
        self.duplex.writer.push(body);
        (self.end, self.waits) = (Some(if is_cut { Err(()) } else { Ok(trailers) }), true);
        self.success = self.is_callee.then_some(Frame::Success(MachineTime::NEVER));
        let head = Response { status: 200, headers, body: Bytes::new() };
        Some(Ok(match (self.is_callee, may_stream) {
            (false, _) => HostReply::Head(head),
            (true, true) => reply(Outcome::Success(head), LedgerStatus::Streaming),
            (true, false) => reply(Outcome::Success(head), LedgerStatus::Announced),
        }))
    }

    /// A body is cut only when all of it has left, so that the guest finds the same bytes.
    fn transmit(&mut self) -> Option<Frame> {
        let writer = &mut self.duplex.writer;
        let is_due = writer.unsent_bytes() == 0 && (!self.waits || self.got_end.is_some());
        if let Some(end) = self.end.take_if(|_| is_due) {
            let end = end.ok().filter(|_| !(self.waits && self.got_end == Some(Err(()))));
            writer.end(end.ok_or(Code::GuestTrapped.because("it is cut")));
        }
        let is_taken = writer.is_taken();
        self.duplex.transmit().or_else(|| self.success.take_if(|_| is_taken))
    }
}
