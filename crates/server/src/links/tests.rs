//! Real links over loopback, with the test in the place of the core.

mod channels;
mod orders;

use std::collections::VecDeque;
use std::path::Path;

use bytes::Bytes;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use torpor_cell::{ChildCommand, Compiler, CompilerConfig};
use torpor_core::config::{Bounds, LEASE};
use torpor_core::wire::{GroupMessage, Message, PieceRequest, SnapshotMessage, Stamp};
use torpor_model::{Digest, Instant};
use torpor_state::Incarnation;
use torpor_state::map::{GroupId, Member};

use super::*;
use crate::code::queue::tests::capacity;
use crate::code::{CodeFiles, Compiles, seal_whole};
use crate::driver::{self, Inbox, Input};
use crate::responses::Room;
use crate::setup::credentials::{Authority, Charter};

const PEER_BYTES: usize = 64 << 20;
const WAIT_MAX: Duration = Duration::from_secs(60);
const FIRST: Purpose = Purpose { channel: CHANNELS[0], session: 0 };
const DIALER: NodeId = NodeId(2);
const ANSWERER: NodeId = NodeId(1);

fn name(node: NodeId) -> Name {
    format!("n{}", node.0).parse().unwrap()
}

fn charter_of(count: u16) -> Charter {
    let member = |id| Member { id, name: name(id), zone: String::new(), peer: String::new() };
    Charter::new(ClusterMap::found((1..=count).map(NodeId).map(member).collect()), Digest::of(b""))
}

/// Credentials for every member, under a new authority.
fn issue(charter: &Charter) -> TempDir {
    let (dir, authority) = (tempfile::tempdir().unwrap(), Authority::new(charter).unwrap());
    for Member { name, .. } in &charter.map.members {
        authority.issue(charter, name, &dir.path().join(name.as_str())).unwrap();
    }
    dir
}

fn credentials(dir: &Path, node: NodeId) -> Credentials {
    Credentials::load(&dir.join(name(node).as_str()), &name(node)).unwrap()
}

async fn listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// Who `acceptor` takes `dialer` for, when that means to reach `wanted`.
async fn meet(dialer: &Credentials, wanted: NodeId, acceptor: &Credentials) -> io::Result<NodeId> {
    let (listener, address) = listener().await;
    let (socket, wanted) = (TcpStream::connect(address).await?, name(wanted));
    let accept = async {
        let (peer, _, mut stream) =
            handshake::receive(acceptor, &acceptor.charter.map, listener.accept().await?.0).await?;
        handshake::welcome(&mut stream).await.map(|()| peer)
    };
    let (dialled, accepted) =
        tokio::join!(handshake::offer(dialer, socket, &wanted, FIRST), accept);
    assert_eq!(dialled.is_ok(), accepted.is_ok());
    accepted
}

#[tokio::test]
async fn a_strangers_certificate_is_refused() {
    let charter = charter_of(2);
    let (ours, theirs) = (issue(&charter), issue(&charter));
    let (dialer, answerer) = (credentials(ours.path(), DIALER), credentials(ours.path(), ANSWERER));
    assert_eq!(meet(&dialer, ANSWERER, &answerer).await.unwrap(), DIALER);
    assert!(meet(&dialer, ANSWERER, &credentials(theirs.path(), ANSWERER)).await.is_err());

    // This stranger has the right name and trusts us, so only our own check can stop it.
    std::fs::copy(ours.path().join("n2/ca.pem"), theirs.path().join("n2/ca.pem")).unwrap();
    let error = meet(&credentials(theirs.path(), DIALER), ANSWERER, &answerer).await.unwrap_err();
    assert!(error.to_string().contains("invalid peer certificate"), "{error}");
}

#[tokio::test]
async fn a_member_cannot_pose_as_another() {
    let dir = issue(&charter_of(3));
    let (n1, n3) = (credentials(dir.path(), ANSWERER), credentials(dir.path(), NodeId(3)));
    let posing = Credentials { node: NodeId(3), ..credentials(dir.path(), DIALER) };
    assert!(meet(&posing, ANSWERER, &n1).await.is_err());
    assert!(meet(&n3, DIALER, &n1).await.is_err());
    let error = Credentials::load(&dir.path().join("n2"), &name(ANSWERER)).err().unwrap();
    assert!(error.to_string().contains("is not that of n1"), "{error}");
}

#[tokio::test]
async fn a_member_that_is_newer_than_the_map_gets_in_and_a_removed_one_does_not() {
    let dir = issue(&charter_of(3));
    let (mut n1, n3) = (credentials(dir.path(), ANSWERER), credentials(dir.path(), NodeId(3)));
    let removed = Arc::make_mut(&mut n1.charter.map).members.pop();
    assert_eq!(meet(&n3, ANSWERER, &n1).await.unwrap(), NodeId(3));
    let posing = Credentials { node: NodeId(4), ..credentials(dir.path(), NodeId(3)) };
    assert!(meet(&posing, ANSWERER, &n1).await.is_err());

    Arc::make_mut(&mut n1.charter.map).removed.extend(removed);
    assert!(meet(&n3, ANSWERER, &n1).await.is_err());
}

async fn prove(sender: &Credentials, control: &mut Stream) {
    let challenge = proof::challenge(control, sender.node).unwrap();
    let made = proof::make(&sender.keyring.keys(), &challenge, Default::default(), vec![]).unwrap();
    proof::write(control, &made).await.unwrap();
}

/// Begins a session as the end that is dialled, and takes all the connections of pool mates.
async fn accept_session(listener: &TcpListener, own: &Credentials) -> Vec<Stream> {
    let mut open = Vec::new();
    while open.len() < CHANNELS.len() {
        let socket = listener.accept().await.unwrap().0;
        // An inquiry comes there too.
        if let Ok((_, _, mut stream)) = handshake::receive(own, &own.charter.map, socket).await {
            handshake::welcome(&mut stream).await.unwrap();
            if open.is_empty() {
                prove(own, &mut stream).await;
            }
            open.push(stream);
        }
    }
    open
}

struct End {
    links: Arc<Links>,
    inbox: Inbox,
    taken: VecDeque<Input>,
}

impl End {
    /// One of two members. Only the first dials, and it dials `address`.
    fn start(dir: &Path, node: NodeId, listener: TcpListener, address: &str) -> End {
        let (inputs, inbox) = driver::inputs(&Bounds::new(1, 1), 1, &Room::new(1, 1), PEER_BYTES);
        let files = Arc::new(CodeFiles::new(&dir.join(format!("data{}", node.0))));
        files.open().unwrap();
        let idle = CompilerConfig::new(ChildCommand::new("/bin/sleep", ["60"]), 1);
        let code = CodeService::new(
            node,
            files,
            Compiles::new(Compiler::start(idle).unwrap(), capacity(1), PEER_BYTES),
            PEER_BYTES,
            &Handle::current(),
        );
        let addresses = BTreeMap::from([(name(ANSWERER), address.to_owned())]);
        let credentials = credentials(dir, node);
        let notices = NoticeBoard::open(credentials.keyring.clone(), &[]);
        let map = credentials.charter.map.clone();
        let links = Links::start(
            (credentials, notices, map),
            &addresses,
            listener,
            inputs,
            code.unwrap().into(),
            (Handle::current(), Workers::of([Handle::current()])),
            PEER_BYTES,
        );
        End { links: links.unwrap(), inbox, taken: VecDeque::new() }
    }

    fn send(&self, to: NodeId, lane: Lane, envelope: Envelope) -> bool {
        self.queue(to, lane, envelope) != Sent::Dropped
    }

    fn queue(&self, to: NodeId, lane: Lane, envelope: Envelope) -> Sent {
        let mut wakes = Wakes::new();
        let queued = self.links.send(to, lane, envelope, &mut wakes);
        wakes.iter().for_each(|lane| lane.send());
        queued
    }

    async fn linked(&self) {
        let linked = async {
            while self.links.peers_linked() == 0 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(WAIT_MAX, linked).await.unwrap();
    }

    /// The sequence number of the next envelope, or None for a `LinkBroke`.
    async fn next(&mut self, peer: NodeId) -> Option<u64> {
        self.next_envelope(peer).await.map(|envelope| envelope.sequence)
    }

    async fn next_envelope(&mut self, peer: NodeId) -> Option<Envelope> {
        match self.next_event().await {
            Event::Envelope { from, envelope } if from == peer => Some(envelope),
            Event::LinkBroke { peer: broken } if broken == peer => None,
            other => panic!("{other:?}"),
        }
    }

    async fn next_event(&mut self) -> Event {
        if self.taken.is_empty() {
            let mut batch = Vec::new();
            let filled = async {
                while self.inbox.take(u8::MAX, &mut batch) == 0 && batch.is_empty() {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            };
            tokio::time::timeout(WAIT_MAX, filled).await.unwrap();
            self.taken.extend(batch);
        }
        let Some(Input::Event { event, .. }) = self.taken.pop_front() else { panic!("no event") };
        *event
    }
}

async fn pair(dir: &Path) -> (End, End) {
    let (second, address) = listener().await;
    let dialer = End::start(dir, DIALER, listener().await.0, &address);
    let answerer = End::start(dir, ANSWERER, second, &address);
    tokio::join!(dialer.linked(), answerer.linked());
    (dialer, answerer)
}

fn envelope(sequence: u64, padding_bytes: usize) -> Envelope {
    let after = Some(Bytes::from(vec![0; padding_bytes]));
    let request = PieceRequest { number: 1, since: None, after };
    let padding = GroupMessage::Snapshot(SnapshotMessage::Pull(request));
    let messages = vec![Message::Group(padding, GroupId::ROOT)];
    let sent = Stamp { incarnation: Incarnation(1), at: Instant(0) };
    Envelope {
        recovery_epoch: Default::default(),
        sent,
        echo: None,
        to: None,
        bound: None,
        lane: Lane::Log,
        sequence,
        hails: false,
        load: Default::default(),
        messages,
    }
}

#[tokio::test]
async fn every_lane_carries_envelopes_both_ways_in_order() {
    let dir = issue(&charter_of(2));
    let (mut dialer, mut answerer) = pair(dir.path()).await;
    for lane in Lane::ALL {
        for (sequence, padding_bytes) in [(1, 1 << 20), (2, 0)] {
            assert!(dialer.send(ANSWERER, lane, envelope(sequence, padding_bytes)));
            assert!(answerer.send(DIALER, lane, envelope(sequence, padding_bytes)));
        }
        for sequence in [1, 2] {
            assert_eq!(
                (dialer.next(ANSWERER).await, answerer.next(DIALER).await),
                (Some(sequence), Some(sequence))
            );
        }
    }
}

#[tokio::test]
async fn a_link_ends_when_the_map_gives_its_peers_number_to_another_member() {
    let dir = issue(&charter_of(2));
    let (_dialer, mut answerer) = pair(dir.path()).await;
    let mut map = ClusterMap::clone(&answerer.links.map());
    map.members[1].name = "other".parse().unwrap();
    answerer.links.follow(Arc::new(map));
    assert_eq!(answerer.next(DIALER).await, None);
}

#[tokio::test]
async fn the_member_that_the_map_gives_a_peers_number_is_dialled_in_its_place() {
    let dir = issue(&charter_of(3));
    let (dialer, _answerer) = pair(dir.path()).await;
    let (listener, peer) = listener().await;
    let mut map = ClusterMap::clone(&dialer.links.map());
    map.members[0] = Member { id: ANSWERER, peer, ..map.members.pop().unwrap() };
    dialer.links.follow(Arc::new(map.clone()));
    let other = Credentials { node: ANSWERER, ..credentials(dir.path(), NodeId(3)) };
    // An inquiry comes there too, and opens no link.
    let offered = async {
        loop {
            let socket = listener.accept().await.unwrap().0;
            if let Ok((from, ..)) = handshake::receive(&other, &map, socket).await {
                return from;
            }
        }
    };
    assert_eq!(tokio::time::timeout(WAIT_MAX, offered).await.unwrap(), DIALER);
}

#[tokio::test]
async fn an_overflow_is_reported_at_both_ends() {
    let dir = issue(&charter_of(2));
    let (dialer, mut answerer) = pair(dir.path()).await;
    let large = envelope(1, PEER_BYTES / 16);
    // Nothing drains the queue until this task waits.
    let queued = (0..).take_while(|_| dialer.send(ANSWERER, Lane::Log, large.clone())).count();
    assert_eq!(queued, 14);
    assert!(dialer.send(ANSWERER, Lane::Bodies, envelope(1, PEER_BYTES / 8)), "it has credit");
    assert!(!dialer.send(ANSWERER, Lane::Calls, envelope(1, PEER_BYTES / 8)), "lanes share it");
    assert!(dialer.send(ANSWERER, Lane::Control, envelope(1, 0)));
    for _lane in [Lane::Log, Lane::Calls] {
        while answerer.next(DIALER).await.is_some() {}
    }
    assert!(dialer.send(ANSWERER, Lane::Calls, envelope(1, PEER_BYTES / 4)), "it is free again");
}

#[tokio::test]
async fn an_envelope_that_is_too_large_is_a_gap_and_the_link_goes_on() {
    let dir = issue(&charter_of(2));
    let (dialer, mut answerer) = pair(dir.path()).await;
    for (sequence, bytes) in [(1, torpor_core::wire::ENVELOPE_BYTES_MAX), (2, 0)] {
        assert!(dialer.send(ANSWERER, Lane::Bodies, envelope(sequence, bytes)));
    }
    let heard = [answerer.next(DIALER).await, answerer.next(DIALER).await];
    assert!(heard.contains(&None) && heard.contains(&Some(2)), "{heard:?}");
}

#[tokio::test]
async fn a_burst_of_calls_fills_a_link_long_before_it_would_break() {
    let dir = issue(&charter_of(2));
    let (dialer, mut answerer) = pair(dir.path()).await;
    let dispatches = envelope(1, PEER_BYTES / 16);
    // Nothing drains the queue until this task waits.
    let sent = [(); 14].map(|()| dialer.queue(ANSWERER, Lane::Calls, dispatches.clone()));
    assert_eq!((&sent[..3], &sent[3..]), (&[Sent::Queued; 3][..], &[Sent::Filled; 11][..]));
    assert!(dialer.links.is_filled(ANSWERER));
    for _ in sent {
        assert_eq!(answerer.next(DIALER).await, Some(1));
    }
    assert!(!dialer.links.is_filled(ANSWERER));
}

#[tokio::test]
async fn a_silent_peer_is_dropped_and_dialled_again() {
    let dir = issue(&charter_of(2));
    let (second, address) = listener().await;
    let mut dialer = End::start(dir.path(), DIALER, listener().await.0, &address);
    assert!(!dialer.send(ANSWERER, Lane::Control, envelope(1, 0)));

    let _mute = accept_session(&second, &credentials(dir.path(), ANSWERER)).await;
    dialer.linked().await;
    assert!(dialer.send(ANSWERER, Lane::Control, Envelope { hails: true, ..envelope(1, 0) }));
    assert_eq!(dialer.next(ANSWERER).await, None);

    let mut answerer = End::start(dir.path(), ANSWERER, second, &address);
    dialer.linked().await;
    assert!(dialer.send(ANSWERER, Lane::Control, envelope(2, 0)));
    assert_eq!(answerer.next(DIALER).await, Some(2), "nothing was saved up");
}

#[tokio::test]
async fn a_peer_whose_sockets_all_close_is_reported_as_gone() {
    let dir = issue(&charter_of(2));
    let (second, address) = listener().await;
    let mut dialer = End::start(dir.path(), DIALER, listener().await.0, &address);
    let open = accept_session(&second, &credentials(dir.path(), ANSWERER)).await;
    dialer.linked().await;
    drop((second, open));
    assert_eq!(dialer.next(ANSWERER).await, None);
    assert!(matches!(dialer.next_event().await, Event::PeerGone { peer: ANSWERER }));
}

#[tokio::test]
async fn a_link_outlives_a_hail_that_its_core_ignores() {
    let dir = issue(&charter_of(2));
    let (mut dialer, answerer) = pair(dir.path()).await;
    assert!(dialer.send(ANSWERER, Lane::Control, Envelope { hails: true, ..envelope(1, 0) }));
    tokio::time::sleep(LEASE * 3 / 2).await;
    assert!(answerer.send(DIALER, Lane::Control, envelope(2, 0)));
    assert_eq!(dialer.next(ANSWERER).await, Some(2));
}

#[tokio::test]
async fn an_idle_session_is_silent_until_a_peer_that_has_lost_it_knocks() {
    let dir = issue(&charter_of(2));
    let ((first, dialer_address), (second, address)) = (listener().await, listener().await);
    let mut dialer = End::start(dir.path(), DIALER, first, &address);
    let mut open = accept_session(&second, &credentials(dir.path(), ANSWERER)).await;
    proof::read(&mut open[0]).await.unwrap();
    assert!(tokio::time::timeout(LEASE * 3 / 2, open[0].read_u8()).await.is_err());

    let answerer = End::start(dir.path(), ANSWERER, second, &address);
    let mut map = ClusterMap::clone(&answerer.links.map());
    map.members[1].peer = dialer_address;
    answerer.links.follow(Arc::new(map));
    assert_eq!(dialer.next(ANSWERER).await, None);
    answerer.linked().await;
}

#[tokio::test]
async fn a_new_session_replaces_the_old_and_a_bad_frame_ends_it() {
    let dir = issue(&charter_of(2));
    let (second, address) = listener().await;
    let mut answerer = End::start(dir.path(), ANSWERER, second, &address);
    let (dialer, mut sessions) = (credentials(dir.path(), DIALER), Vec::new());
    for _ in 0..2 {
        let socket = TcpStream::connect(&address).await.unwrap();
        sessions.push(handshake::offer(&dialer, socket, &name(ANSWERER), FIRST).await.unwrap());
    }
    assert_eq!(answerer.next(DIALER).await, None);

    let (control, frame) = (&mut sessions[1], torpor_core::wire::encode(&envelope(7, 0)));
    prove(&dialer, control).await;
    control.write_u32_le(frame.len() as u32).await.unwrap();
    control.write_all(&frame).await.unwrap();
    assert_eq!(answerer.next(DIALER).await, Some(7));
    control.write_u32_le(torpor_core::wire::ENVELOPE_BYTES_MAX as u32 + 1).await.unwrap();
    assert_eq!(answerer.next(DIALER).await, None);
}

#[tokio::test]
async fn a_peer_stores_no_unusable_code_and_serves_none_that_it_lacks() {
    let dir = issue(&charter_of(2));
    let (dialer, answerer) = pair(dir.path()).await;
    let digest = Digest::of(b"component");
    let bundle = seal_whole(digest, b"component", b"for another engine", 0);
    for (end, peer) in [(&dialer, ANSWERER), (&answerer, DIALER)] {
        assert!(!end.links.code.clone().push(peer, bundle.clone()).await);
        assert!(!end.links.code.clone().fetch(peer, digest).await);
    }
    assert!(dialer.send(ANSWERER, Lane::Control, envelope(1, 0)), "the session goes on");
}
