//! How the notices of recoveries, and the order of an upgrade, reach nodes that have no link.
//!
//! No member links to a node that is shut out, and after a rotation neither trusts the other's certificate.
//! So an inquiry goes to the peer port in the clear: a notice proves itself, and holds no secret. The dialer
//! shows its latest notice and the one that shut the other end out, which may trust no other's authority. The
//! answer has all notices.
//!
//! A recovery by a release that had no notices has only a member's word, which that member signs. So has
//! an order. A node that has missed a switch speaks another protocol, so an inquiry is the same in all.
//! A node with an old map may ask nobody, so one that answers with an earlier order is then told the latest.
//!
//! A node asks the members that it has no link to. The root's replicas also ask the machines that a recovery
//! has removed, as those may have been recovered too, and have removed this side.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use torpor_core::event::Event;
use torpor_model::api::Membership;
use torpor_model::recovery::SignedNotice;
use torpor_model::upgrade::Order;
use torpor_state::map::{ClusterMap, Member, NodeId, RecoveryEpoch};

use super::Links;
use crate::net;
use crate::setup::keyring::is_signed_by;
use crate::setup::notices::{Known, ShownBy};

/// The first byte of an inquiry. That of TLS is 0x16.
pub(super) const INQUIRY: u8 = b'N';
pub(super) const ORDER: u8 = b'O';
const PAUSE: Duration = Duration::from_secs(2);
const STORE_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Members are asked in turns, so that a large cluster that has lost many does little more.
const ASKED_AT_ONCE: usize = 2;
const INQUIRY_TIME_MAX: Duration = Duration::from_secs(2);
const ASKED_AT_START: usize = 8;
/// What a member that does not answer adds to a start.
const START_WAIT: Duration = Duration::from_millis(500);
/// A notice of the largest cluster has under 8 KiB.
const NOTICE_BYTES_MAX: u64 = 16 << 10;
const SHOWN_MAX: usize = 2;
pub(super) const ALL_NOTICES_BYTES_MAX: u64 = 1024 * NOTICE_BYTES_MAX;

#[derive(Serialize, Deserialize)]
struct Answer {
    notices: Vec<SignedNotice>,
    unannounced: Option<Word>,
    #[serde(default)]
    order: Option<SignedOrder>,
    /// The members that the cluster has never heard.
    #[serde(default)]
    joining: Vec<NodeId>,
}

impl Answer {
    fn order_number(&self) -> u64 {
        let order = self.order.as_ref().and_then(|it| serde_json::from_str(&it.order).ok());
        order.map_or(0, |it: Order| it.number)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct SignedOrder {
    /// JSON, so that a release which knows fewer of its fields can check the signature.
    order: String,
    certificate: Vec<u8>,
    signature: Vec<u8>,
}

fn order_message(order: &str) -> Vec<u8> {
    format!("torpor upgrade order 1 {order}").into()
}

/// That its signer's map is of this epoch.
#[derive(Serialize, Deserialize)]
struct Word {
    epoch: RecoveryEpoch,
    certificate: Vec<u8>,
    signature: Vec<u8>,
}

/// Nothing else that a member's key signs begins like this.
fn message(epoch: RecoveryEpoch) -> Vec<u8> {
    postcard::to_stdvec(&("torpor recovery epoch 1", epoch)).expect("our types encode")
}

async fn show(socket: &mut TcpStream, kind: u8, shown: impl Serialize) -> io::Result<()> {
    socket.write_all(&[&[kind], &serde_json::to_vec(&shown)?[..]].concat()).await?;
    socket.shutdown().await
}

async fn read<T: DeserializeOwned>(socket: &mut TcpStream, bytes_max: u64) -> io::Result<T> {
    let mut bytes = Vec::new();
    socket.read_u8().await?;
    socket.take(bytes_max).read_to_end(&mut bytes).await?;
    Ok(serde_json::from_slice(&bytes)?)
}

impl Links {
    /// Comes before the core starts, so that a node which is shut out within reach of a member never serves.
    /// Returns whether all that answer say that this node has never run.
    pub async fn inquire_at_start(&self) -> bool {
        let asked = self.unlinked(&self.map());
        let asked = asked.iter().step_by(asked.len().div_ceil(ASKED_AT_START).max(1));
        let answers = asked.map(|member| net::within(START_WAIT, self.inquire(member)));
        let answers = join_all(answers).await;
        let words =
            answers.iter().flatten().map(|(_, it)| it.joining.contains(&self.credentials.node));
        let is_new = words.min().unwrap_or(false);
        self.learn_from(answers).await;
        is_new
    }

    pub(super) async fn keep_inquiring(self: Arc<Self>) {
        for turn in (0..).step_by(ASKED_AT_ONCE) {
            tokio::time::sleep(PAUSE).await;
            let unlinked = self.unlinked(&self.map());
            let asked = unlinked.iter().cycle().skip(turn % unlinked.len().max(1));
            let asked = asked.take(ASKED_AT_ONCE.min(unlinked.len()));
            let answers = asked.map(|member| net::within(INQUIRY_TIME_MAX, self.inquire(member)));
            let answers = join_all(answers).await;
            let numbers = answers.iter().flatten().map(|(peer, it)| (*peer, it.order_number()));
            let numbers = Vec::from_iter(numbers);
            self.learn_from(answers).await;
            let tell =
                |(peer, number)| net::within(INQUIRY_TIME_MAX, self.tell_order(peer, number));
            join_all(numbers.into_iter().map(tell)).await;
        }
    }

    async fn tell_order(&self, peer: NodeId, its_number: u64) -> io::Result<()> {
        let (map, order) = (self.map(), self.orders.latest().filter(|it| it.number > its_number));
        let (Some(member), Some(order)) = (map.member(peer), order) else { return Ok(()) };
        if self.is_shut_out() {
            return Ok(());
        }
        let mut socket = self.connect(self.address_of(member)).await?;
        show(&mut socket, ORDER, (self.credentials.node, self.sign_order(order)?)).await
    }

    pub(super) async fn hear_order(&self, mut socket: TcpStream) -> io::Result<()> {
        let told = net::within(INQUIRY_TIME_MAX, read(&mut socket, NOTICE_BYTES_MAX));
        let (peer, order) = told.await?;
        self.take_order(peer, order);
        Ok(())
    }

    pub(super) fn take_order(
        &self,
        peer: NodeId,
        SignedOrder { order, certificate, signature }: SignedOrder,
    ) {
        if self.notices.known().without(peer).is_none()
            && self.is_from(peer, &certificate, &order_message(&order), &signature)
            && let Ok(order) = serde_json::from_str(&order)
        {
            self.orders.learn(order);
        }
    }

    fn unlinked(&self, map: &ClusterMap) -> Vec<Member> {
        let (me, known) = (self.credentials.node, self.notices.known());
        let was_shut_out = |member: &&Member| {
            map.root.replicas.contains(&me)
                && known.without(member.id).is_some()
                && map.members.iter().all(|it| it.peer != member.peer)
        };
        let lacks_link = |member: &&Member| member.id != me && !self.is_linked(member.id);
        let members = map.members.iter().filter(lacks_link);
        members.chain(map.removed.iter().filter(was_shut_out)).cloned().collect()
    }

    async fn inquire(&self, member: &Member) -> io::Result<(NodeId, Answer)> {
        let mut socket = self.connect(self.address_of(member)).await?;
        let known = self.notices.known();
        let shown = known.without(member.id).into_iter().chain(known.latest());
        show(&mut socket, INQUIRY, Vec::from_iter(shown)).await?;
        Ok((member.id, read(&mut socket, ALL_NOTICES_BYTES_MAX).await?))
    }

    pub(super) async fn answer_inquiry(&self, mut socket: TcpStream) -> io::Result<()> {
        let exchange = async {
            let shown: Vec<SignedNotice> =
                read(&mut socket, SHOWN_MAX as u64 * NOTICE_BYTES_MAX).await?;
            show(&mut socket, INQUIRY, self.own_answer()?).await?;
            Ok(shown)
        };
        let shown = net::within(INQUIRY_TIME_MAX, exchange).await?;
        self.learn(shown.into_iter().take(SHOWN_MAX).collect(), ShownBy::Anybody).await;
        Ok(())
    }

    fn own_answer(&self) -> io::Result<Answer> {
        let (known, epoch) = (self.notices.known(), self.map().recovery_epoch());
        let mut unannounced = None;
        if epoch > RecoveryEpoch::default() && !known.notices.announce(epoch) {
            let signed = self.credentials.keyring.keys().sign(&message(epoch));
            let (certificate, signature) = signed.map_err(io::Error::other)?;
            unannounced = Some(Word { epoch, certificate, signature });
        }
        let order = self.orders.latest().map(|order| self.sign_order(order)).transpose()?;
        let map = self.map();
        let joining = map.seats.iter().filter(|(_, seat)| seat.membership == Membership::Joining);
        let joining = joining.map(|(node, _)| *node).collect();
        Ok(Answer { notices: known.all(), unannounced, order, joining })
    }

    pub(super) fn sign_order(&self, order: Order) -> io::Result<SignedOrder> {
        let order = serde_json::to_string(&order)?;
        let signed = self.credentials.keyring.keys().sign(&order_message(&order));
        let (certificate, signature) = signed.map_err(io::Error::other)?;
        Ok(SignedOrder { order, certificate, signature })
    }

    async fn learn_from(&self, answers: Vec<io::Result<(NodeId, Answer)>>) {
        for (peer, Answer { notices, unannounced, order, .. }) in answers.into_iter().flatten() {
            self.learn(notices, ShownBy::Anybody).await;
            order.into_iter().for_each(|order| self.take_order(peer, order));
            if let Some(Word { epoch, .. }) = unannounced.filter(|it| self.is_news_from(peer, it)) {
                // The core may not have started yet.
                let inputs = self.inputs.clone();
                self.runtime
                    .spawn(async move { inputs.complete(Event::Outrun { peer, epoch }).await });
            }
        }
    }

    fn is_news_from(&self, peer: NodeId, Word { epoch, certificate, signature }: &Word) -> bool {
        *epoch > self.history() && self.is_from(peer, certificate, &message(*epoch), signature)
    }

    fn is_from(&self, peer: NodeId, certificate: &[u8], message: &[u8], signature: &[u8]) -> bool {
        let certificate = certificate.into();
        self.credentials.charter.proves(&certificate, peer, &self.map())
            && self.credentials.keyring.keys().trust(&certificate).is_ok()
            && is_signed_by(&certificate, message, signature)
    }

    /// Returns once those that are new and genuine are on disk.
    pub(super) async fn learn(&self, mut shown: Vec<SignedNotice>, shown_by: ShownBy) {
        shown.retain(|signed| self.notices.is_news(signed));
        if !shown.is_empty() {
            let notices = self.notices.clone();
            self.files.run(move || notices.learn(shown, shown_by)).await;
        }
    }

    pub(super) fn history(&self) -> RecoveryEpoch {
        self.notices.known().notices.history(self.credentials.node, self.map().recovery_epoch())
    }

    /// Whether it has a notice that leaves it out. It takes no turn of the core.
    pub fn is_shut_out(&self) -> bool {
        self.notices.known().signed.keys().next_back() > Some(&self.history())
    }

    /// Never blocks. Each session then shows it to its peer.
    pub fn announce(self: &Arc<Self>, notice: SignedNotice) {
        let links = self.clone();
        self.runtime.spawn(async move { links.learn(vec![notice], ShownBy::Anybody).await });
    }

    pub(super) async fn pass_notices_on(self: Arc<Self>, mut known: watch::Receiver<Arc<Known>>) {
        loop {
            tokio::select! {
                Ok(()) = known.changed() => {
                    let notices = known.borrow_and_update().notices.clone();
                    self.inputs.complete(Event::Notices(notices)).await;
                }
                () = tokio::time::sleep(STORE_AGAIN_AFTER), if !self.notices.is_stored() => {
                    let notices = self.notices.clone();
                    self.files.run(move || notices.store_again()).await;
                }
                else => return,
            }
        }
    }
}
