//! Requests about certificates, from the control API, from handshakes and from the driver that orders them.
//!
//! A node orders for the shards that it leads. It knows their first due times from applying their logs, so its
//! driver can ask for work as often as it likes, and no message is sent until there is some.

use std::collections::BTreeMap;

use torpor_model::CallKey;
use torpor_state::certificates::{
    CertificateChange, CertificateOutlook, CertificateQuery, CertificateReply, Edit, OrderStep,
};
use torpor_state::map::{ClusterMap, GroupId, Hash};
use torpor_state::{Command, Query, Token};

use super::{Control, ControlReply, ControlRequest, reply};
use crate::event::RequestId;
use crate::io::Io;
use crate::schedule::WallTime;
use crate::wire::{Guard, Op};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CertificateRequest {
    Read(CertificateQuery),
    Change(Box<CertificateChange>, Option<CallKey>),
    /// `Outlook`.
    Outlook,
    /// `Claimed`, or `Nothing`.
    Claim,
}

impl From<CertificateChange> for CertificateRequest {
    fn from(change: CertificateChange) -> CertificateRequest {
        CertificateRequest::Change(change.into(), None)
    }
}

impl CertificateRequest {
    /// Whether its answer says that every node's handshakes go by it.
    pub(super) fn outwaits_names(&self) -> bool {
        matches!(self, CertificateRequest::Change(change, _) if matches!(
            **change,
            CertificateChange::Edit { edit: Edit::Put(_) | Edit::Delete, .. }
                | CertificateChange::Order(_, OrderStep::Challenge(_))
        ))
    }

    pub(super) fn op(self, own_token: Token) -> (Hash, Op) {
        match self {
            CertificateRequest::Read(query) => {
                (query.hash(), Op::Query(Query::Certificates(query)))
            }
            CertificateRequest::Change(change, key) => {
                let token = key.map_or(own_token, |key| match &*change {
                    // A repeat has another time.
                    CertificateChange::Edit { name, by, edit, .. } => {
                        Token::of_client(&key, &(name, by, edit))
                    }
                    // The node has added the account's key and its address.
                    CertificateChange::Account(Some(it)) => Token::of_client(&key, &it.authority),
                    change => Token::of_client(&key, change),
                });
                (change.hash(), Op::Command(Command::Certificates(change, token), Guard::None))
            }
            CertificateRequest::Outlook | CertificateRequest::Claim => {
                unreachable!("taken earlier")
            }
        }
    }
}

/// Of the shards that this node replicates, as of the last entry that changed them or began a term.
#[derive(Default)]
pub(crate) struct CertificateOutlooks(BTreeMap<GroupId, CertificateOutlook>);

impl CertificateOutlooks {
    pub fn set(&mut self, group: GroupId, outlook: CertificateOutlook, map: &ClusterMap) {
        self.0.insert(group, outlook);
        self.0.retain(|group, it| *it != Default::default() && map.group(*group).is_some());
    }
}

fn led(io: &Io) -> impl Iterator<Item = (&GroupId, &CertificateOutlook)> {
    let leads = |group| io.leader(group).is_some_and(|(leader, _)| leader == io.config.node);
    io.certificates.0.iter().filter(move |(group, _)| leads(**group))
}

/// In the shard whose order has been due for longest. No single wall clock can make one due.
fn next_claim(io: &Io) -> Option<CertificateChange> {
    let due = led(io).filter_map(|(group, outlook)| {
        let unix_ms = WallTime::of(*group, io)?.unix_ms();
        Some((outlook.due_since(unix_ms)?, io.config.map.group(*group)?.start, unix_ms))
    });
    let (_, shard, unix_ms) = due.min().filter(|_| io.stopping.since.is_none())?;
    Some(CertificateChange::Claim { shard, unix_ms })
}

pub(super) fn outlook(io: &Io) -> ControlReply {
    let first_expiry = led(io).filter_map(|(_, it)| it.first_expiry.as_ref()).min().cloned();
    let outlook = CertificateReply::Outlook { is_due: next_claim(io).is_some(), first_expiry };
    ControlReply::Certificates(outlook.into())
}

impl Control {
    pub(super) fn claim_order(&mut self, id: RequestId, io: &mut Io) {
        match next_claim(io) {
            Some(claim) => self.start(id, ControlRequest::Certificates(claim.into()), io),
            None => reply(id, Ok(ControlReply::Certificates(CertificateReply::Nothing.into())), io),
        }
    }
}
