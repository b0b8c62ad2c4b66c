//! How a socket becomes one channel to a known member.
//!
//! After mutual TLS, the dialer sends its version, the channel and its number, and the other end
//! answers with its own version. The number counts only if the dialer's certificate bears it out.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use torpor_core::map::{ClusterMap, NodeId};
use torpor_core::wire::Lane;
use torpor_model::Name;

use crate::net::within;
use crate::setup::credentials::Credentials;

/// Covers the greeting, the framing of lanes, and the requests for code.
const VERSION: u8 = torpor_core::wire::VERSION;
/// When many nodes start on few cores, giving up sooner only adds to the handshakes that they owe.
pub(super) const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);

/// The other end proved who it is, and then hung up.
pub(super) const REFUSED: io::ErrorKind = io::ErrorKind::PermissionDenied;

pub(crate) type Stream = tokio_rustls::TlsStream<TcpStream>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Channel {
    Lane(Lane),
    /// HTTP/2 takes requests one way only, so code has a connection for each way.
    CodeFromDialer,
    CodeToDialer,
}

/// Sorted. A channel is sent as its place here.
pub(super) const CHANNELS: [Channel; 6] = [
    Channel::Lane(Lane::Control),
    Channel::Lane(Lane::Calls),
    Channel::Lane(Lane::Log),
    Channel::Lane(Lane::Bodies),
    Channel::CodeFromDialer,
    Channel::CodeToDialer,
];

/// The dialer's side. Fails unless the other end proves to be `peer`.
pub(super) async fn offer(
    credentials: &Credentials,
    socket: TcpStream,
    peer: &Name,
    channel: Channel,
) -> io::Result<Stream> {
    let place = CHANNELS.binary_search(&channel).expect("every channel is listed") as u8;
    within(HANDSHAKE_TIME_MAX, async {
        let name = credentials.charter.tls_name(peer);
        let mut stream = credentials.keyring.keys().connector.connect(name, socket).await?;
        let [high, low] = credentials.node.0.to_be_bytes();
        stream.write_all(&[VERSION, place, high, low]).await?;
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
) -> io::Result<(NodeId, Channel, Stream)> {
    within(HANDSHAKE_TIME_MAX, async {
        let mut stream = Stream::from(credentials.keyring.keys().acceptor.accept(socket).await?);
        if let Err(mismatch) = check_version(stream.read_u8().await?) {
            // The dialer logs the mismatch, once it knows our version.
            welcome(&mut stream).await?;
            return Err(mismatch);
        }
        let channel = CHANNELS.get(usize::from(stream.read_u8().await?));
        let peer = NodeId(stream.read_u16().await?);
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        if peer <= credentials.node
            || !certificate.is_some_and(|it| credentials.charter.proves(it, peer, map))
        {
            return Err(io::Error::other("its certificate names no member that dials this one"));
        }
        Ok((peer, *channel.ok_or_else(|| io::Error::other("an unknown channel"))?, stream))
    })
    .await
}

pub(super) async fn welcome(stream: &mut Stream) -> io::Result<()> {
    within(HANDSHAKE_TIME_MAX, async {
        stream.write_u8(VERSION).await?;
        stream.flush().await
    })
    .await
}

fn check_version(theirs: u8) -> io::Result<()> {
    if theirs == VERSION {
        return Ok(());
    }
    Err(io::Error::other(format!("it speaks link format {theirs}, and this node {VERSION}")))
}
