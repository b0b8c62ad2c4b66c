//! What keeps old credentials from outliving a rotation on the links between members.
//!
//! Each end of a session sends a *proof* before its first envelope, and another whenever its
//! credentials change. A proof shows the sender's present certificate, and its record of the
//! operator's token. So a node has a peer's token before it hears anything else from it. And a session
//! lasts only while its peer can show a trusted certificate, without being dialled again for that.
//! That certificate must also fit each later map, which may give the peer's number another name.
//!
//! A proof also shows the sender's notices of recoveries, and a session lasts only while no notice
//! puts its ends in different histories.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, watch};
use torpor_core::config::LEASE;
use torpor_model::recovery::SignedNotice;
use torpor_state::map::{NodeId, RecoveryEpoch};

use super::handshake::{HANDSHAKE_TIME_MAX, REFUSED};
use super::inquiry::ALL_NOTICES_BYTES_MAX;
use super::outbox::Queue;
use super::{Links, Stream};
use crate::net::within;
use crate::setup::keyring::{Keys, is_signed_by};
use crate::setup::notices::{Known, ShownBy};
use crate::setup::operator::OperatorToken;

const EXPORTER_LABEL: &[u8] = b"EXPERIMENTAL torpor session proof";
const PROOF_BYTES_MAX: u64 = (64 << 10) + ALL_NOTICES_BYTES_MAX;

#[derive(Serialize, Deserialize)]
struct Proof {
    certificate: Vec<u8>,
    /// By that certificate's key, of the sender's challenge.
    signature: Vec<u8>,
    token: OperatorToken,
    /// Of the sender's map.
    recovery_epoch: RecoveryEpoch,
    notices: Vec<SignedNotice>,
}

/// One end's part in a session.
pub(super) struct Prover<'a> {
    links: &'a Links,
    peer: NodeId,
    keys: watch::Receiver<Arc<Keys>>,
    notices: watch::Receiver<Arc<Known>>,
    /// What this end has last shown of its map, and what the peer has.
    recovery_epochs: [RecoveryEpoch; 2],
    /// What this end signs, and what the peer does. Neither is of use in any other session.
    challenges: [[u8; 32]; 2],
    /// The last certificate whose key the peer has proved to hold.
    certificate: Option<CertificateDer<'static>>,
}

pub(super) async fn write(writer: &mut (impl AsyncWrite + Unpin), proof: &[u8]) -> io::Result<()> {
    writer.write_u32_le(proof.len().try_into().map_err(io::Error::other)?).await?;
    writer.write_all(proof).await?;
    writer.flush().await
}

pub(super) async fn read(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let bytes = u64::from(reader.read_u32_le().await?);
    if bytes > PROOF_BYTES_MAX {
        return Err(io::Error::other("its proof is too long"));
    }
    let mut proof = vec![0; bytes as usize];
    reader.read_exact(&mut proof).await?;
    Ok(proof)
}

pub(super) fn challenge(stream: &Stream, signer: NodeId) -> io::Result<[u8; 32]> {
    let signer = signer.0.to_be_bytes();
    let (output, context) = ([0; 32], Some(&signer[..]));
    match stream {
        Stream::Client(it) => {
            it.get_ref().1.export_keying_material(output, EXPORTER_LABEL, context)
        }
        Stream::Server(it) => {
            it.get_ref().1.export_keying_material(output, EXPORTER_LABEL, context)
        }
    }
    .map_err(io::Error::other)
}

pub(super) fn make(
    keys: &Keys,
    challenge: &[u8],
    recovery_epoch: RecoveryEpoch,
    notices: Vec<SignedNotice>,
) -> io::Result<Vec<u8>> {
    let (certificate, signature) = keys.sign(challenge).map_err(io::Error::other)?;
    let token = keys.operator.clone();
    Ok(serde_json::to_vec(&Proof { certificate, signature, token, recovery_epoch, notices })?)
}

impl<'a> Prover<'a> {
    /// Exchanges the first proofs, on the session's first connection.
    pub async fn begin(links: &'a Links, peer: NodeId, stream: &mut Stream) -> io::Result<Self> {
        let challenges = [challenge(stream, links.credentials.node)?, challenge(stream, peer)?];
        let (keys, notices) = (links.credentials.keyring.watch(), links.notices.watch());
        let recovery_epochs = Default::default();
        let mut prover =
            Prover { links, peer, keys, notices, recovery_epochs, challenges, certificate: None };
        write(stream, &prover.prove()?).await?;
        prover.check(&within(HANDSHAKE_TIME_MAX, read(stream)).await?).await?;
        prover.share_history().map_err(|error| io::Error::new(REFUSED, error))?;
        Ok(prover)
    }

    /// Ends once the peer has no certificate that this node trusts, its number is another's, or a recovery parts the two.
    pub async fn keep(
        mut self,
        first: &Queue,
        mut proofs: mpsc::Receiver<Vec<u8>>,
    ) -> io::Result<Infallible> {
        let mut maps = self.links.map.subscribe();
        loop {
            let (charter, map) =
                (&self.links.credentials.charter, maps.borrow_and_update().clone());
            if !self.certificate.as_ref().is_some_and(|it| charter.proves(it, self.peer, &map)) {
                return Err(io::Error::other("its number belongs to another member"));
            }
            self.share_history()?;
            if map.recovery_epoch() != self.recovery_epochs[0] {
                self.prove_again(first)?;
            }
            let keys = self.links.credentials.keyring.keys();
            let is_trusted = self.certificate.as_ref().is_some_and(|it| keys.trust(it).is_ok());
            tokio::select! {
                Ok(()) = self.keys.changed() => self.prove_again(first)?,
                Ok(()) = self.notices.changed() => self.prove_again(first)?,
                Ok(()) = maps.changed() => {}
                Some(proof) = proofs.recv() => self.check(&proof).await?,
                // A newer proof may be on its way.
                () = tokio::time::sleep(LEASE), if !is_trusted => {
                    return Err(io::Error::other("its certificate is no longer trusted"));
                }
            }
        }
    }

    fn prove(&mut self) -> io::Result<Vec<u8>> {
        let keys = self.keys.borrow_and_update().clone();
        let notices = self.notices.borrow_and_update().all();
        self.recovery_epochs[0] = self.links.map().recovery_epoch();
        make(&keys, &self.challenges[0], self.recovery_epochs[0], notices)
    }

    fn prove_again(&mut self, first: &Queue) -> io::Result<()> {
        self.prove().map(|proof| first.signal(|it| it.proof = Some(proof)))
    }

    fn share_history(&self) -> io::Result<()> {
        let notices = &self.links.notices.known().notices;
        let theirs = notices.history(self.peer, self.recovery_epochs[1]);
        match notices.divide(self.links.history(), theirs) {
            true => Err(io::Error::other("a recovery has shut one of the two out")),
            false => Ok(()),
        }
    }

    async fn check(&mut self, proof: &[u8]) -> io::Result<()> {
        let Proof { certificate, signature, token, recovery_epoch, notices } =
            serde_json::from_slice(proof)?;
        let (Links { credentials, files, inputs, .. }, map) = (self.links, self.links.map());
        let (certificate, keyring) = (certificate.into(), credentials.keyring.clone());
        let is_sound = credentials.charter.proves(&certificate, self.peer, &map)
            && is_signed_by(&certificate, &self.challenges[1], &signature)
            && keyring.keys().trust(&certificate).is_ok();
        if !is_sound {
            return Err(io::Error::other("it did not prove that its certificate is good"));
        }
        (self.certificate, self.recovery_epochs[1]) = (Some(certificate), recovery_epoch);
        self.links.learn(notices, ShownBy::Member { own: map.recovery_epoch() }).await;
        files.run(move || keyring.learn(token)).await;
        credentials.keyring.tell(inputs).await;
        Ok(())
    }
}
