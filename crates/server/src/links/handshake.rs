//! How a socket becomes one channel to a known member.
//!
//! After mutual TLS, the dialer sends its version, the channel, its number and the session's, and the other end
//! answers with its own version. The dialer's number counts only if its certificate bears it out.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use torpor_core::wire::Lane;
use torpor_model::Name;
use torpor_state::map::{ClusterMap, NodeId};

use crate::log::Throttle;
use crate::net::within;
use crate::setup::credentials::Credentials;

/// Covers the greeting, the framing of lanes, and the requests for code.
fn version() -> u8 {
    crate::upgrade::this_program().protocol
}
/// When many nodes start on few cores, giving up sooner only adds to the handshakes that they owe.
pub(super) const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);

/// The other end proved who it is, and then hung up.
pub(super) const REFUSED: io::ErrorKind = io::ErrorKind::PermissionDenied;

pub(crate) type Stream = tokio_rustls::TlsStream<TcpStream>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Channel {
    Lane(Lane),
    /// HTTP/2 takes requests one way only, so code has a connection for each way.
    CodeFromDialer,
    CodeToDialer,
}

/// A channel is sent as its place here. The first begins a session.
pub(super) const CHANNELS: [Channel; 6] = [
    Channel::Lane(Lane::Calls),
    Channel::Lane(Lane::Control),
    Channel::Lane(Lane::Log),
    Channel::Lane(Lane::Bodies),
    Channel::CodeFromDialer,
    Channel::CodeToDialer,
];

impl Channel {
    pub fn place(self) -> usize {
        CHANNELS.iter().position(|it| *it == self).expect("every channel is listed")
    }

    pub fn at(place: u8) -> io::Result<Channel> {
        let channel = CHANNELS.get(usize::from(place)).copied();
        channel.ok_or_else(|| io::Error::other("an unknown channel"))
    }
}

/// What a connection is for.
#[derive(Clone, Copy)]
pub(super) struct Purpose {
    pub channel: Channel,
    /// Of the dialer's choice, so that a connection which comes late joins no other session.
    pub session: u64,
}

/// The dialer's side. Fails unless the other end proves to be `peer`.
pub(super) async fn offer(
    credentials: &Credentials,
    socket: TcpStream,
    peer: &Name,
    Purpose { channel, session }: Purpose,
) -> io::Result<Stream> {
    within(HANDSHAKE_TIME_MAX, async {
        let name = credentials.charter.tls_name(peer);
        let mut stream = credentials.keyring.keys().connector.connect(name, socket).await?;
        let [high, low] = credentials.node.0.to_be_bytes();
        let start = [version(), channel.place() as u8, high, low];
        stream.write_all(&[&start[..], &session.to_be_bytes()].concat()).await?;
        stream.flush().await?;
        let refused = |error| {
            io::Error::new(
                REFUSED,
                format!("it does not admit this node, which may be removed: {error}"),
            )
        };
        check_version(stream.read_u8().await.map_err(refused)?)?;
        Ok(stream.into())
    })
    .await
}

/// The other side, up to its [`welcome`]. Fails unless the dialer is a member that dials this one.
pub(super) async fn receive(
    credentials: &Credentials,
    map: &ClusterMap,
    socket: TcpStream,
) -> io::Result<(NodeId, Purpose, Stream)> {
    within(HANDSHAKE_TIME_MAX, async {
        let mut stream = Stream::from(credentials.keyring.keys().acceptor.accept(socket).await?);
        if let Err(mismatch) = check_version(stream.read_u8().await?) {
            // So that the dialer can log both versions too.
            welcome(&mut stream).await?;
            return Err(mismatch);
        }
        let (place, peer) = (stream.read_u8().await?, NodeId(stream.read_u16().await?));
        let session = stream.read_u64().await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        if peer <= credentials.node
            || !certificate.is_some_and(|it| credentials.charter.proves(it, peer, map))
        {
            return Err(io::Error::other("its certificate names no member that dials this one"));
        }
        Ok((peer, Purpose { channel: Channel::at(place)?, session }, stream))
    })
    .await
}

pub(super) async fn welcome(stream: &mut Stream) -> io::Result<()> {
    within(HANDSHAKE_TIME_MAX, async {
        stream.write_u8(version()).await?;
        stream.flush().await
    })
    .await
}

fn check_version(theirs: u8) -> io::Result<()> {
    if theirs == version() {
        return Ok(());
    }
    let cause = format!("it speaks link format {theirs}, and this node {}", version());
    static WARNINGS: Throttle = Throttle::new();
    if WARNINGS.passes() {
        tracing::warn!(
            event = "PeerMismatched",
            cause,
            "stays apart from a member of another release"
        );
    }
    Err(io::Error::other(cause))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tracing::span::{Attributes, Id, Record};
    use tracing::{Event, Metadata, Subscriber};

    use super::*;

    struct Heard(mpsc::SyncSender<String>);

    impl Subscriber for Heard {
        fn event(&self, event: &Event) {
            self.0.send(format!("{event:?}")).unwrap();
        }

        fn enabled(&self, metadata: &Metadata) -> bool {
            *metadata.level() == tracing::Level::WARN
        }

        fn new_span(&self, _: &Attributes) -> Id {
            Id::from_u64(1)
        }

        fn record(&self, _: &Id, _: &Record) {}
        fn record_follows_from(&self, _: &Id, _: &Id) {}
        fn enter(&self, _: &Id) {}
        fn exit(&self, _: &Id) {}
    }

    #[test]
    fn whichever_end_meets_another_version_logs_both() {
        let (sender, warnings) = mpsc::sync_channel(1);
        tracing::subscriber::with_default(Heard(sender), || check_version(0).unwrap_err());
        assert!(
            warnings.recv().unwrap().contains(&format!("format 0, and this node {}", version()))
        );
    }
}
