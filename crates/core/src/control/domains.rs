//! Requests about a service's custom domains.

use std::time::Duration;

use torpor_model::domain::Host;
use torpor_model::tenant::Author;
use torpor_model::{CallKey, Digest, Generation, Name, ServiceId};
use torpor_state::map::{GroupId, Hash};
use torpor_state::{Binding, Command, DomainCommand, Query, Token};

use crate::config::LEASE;
use crate::io::Io;
use crate::wire::{Guard, Op};

/// A leader takes a binding for only this long after its service was seen to exist.
pub(crate) const BIND_WITHIN: Duration = LEASE;

/// Each variant names the reply that it gets when it succeeds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DomainRequest {
    /// `Seed`: that of the tenant's challenges. If it has none yet, it gets this random one.
    Seed { tenant: Name, seed: Digest },
    /// `Stored`. The driver has checked the proof, if there is one.
    Bind { service: ServiceId, host: Host, is_proven: bool, key: Option<CallKey>, author: Author },
    /// `Stored`.
    Unbind { service: ServiceId, host: Host, key: Option<CallKey>, author: Author },
    /// `Domains`. `limit` is at least 1.
    List { service: ServiceId, after: Option<Host>, limit: usize },
}

fn to_shard(hash: Hash, command: DomainCommand, io: &Io) -> Vec<(GroupId, Op)> {
    vec![(io.config.map.shard_of(hash), Op::Command(Command::Domain(command.into()), Guard::None))]
}

fn token(key: Option<&CallKey>, asked: &impl serde::Serialize, io: &mut Io) -> Token {
    key.map_or_else(|| io.token(), |key| Token::of_client(key, asked))
}

impl DomainRequest {
    pub(super) fn ops(self, io: &mut Io) -> Vec<(GroupId, Op)> {
        match self {
            DomainRequest::Seed { tenant, seed } => {
                to_shard(Hash::of_tenant(&tenant), DomainCommand::Seed { tenant, seed }, io)
            }
            DomainRequest::Bind { service, .. } => {
                to_shard(Hash::of_service(&service), DomainCommand::Open(service), io)
            }
            DomainRequest::Unbind { service, host, key, author } => {
                let token = token(key.as_ref(), &service, io);
                to_shard(
                    Hash::of_host(&host),
                    DomainCommand::Unbind { host, service, token, author },
                    io,
                )
            }
            DomainRequest::List { service, after, limit } => {
                let op = Op::Query(Query::Domains { service, after, limit: limit + 1 });
                io.config.map.shards.iter().map(|shard| (shard.group, op.clone())).collect()
            }
        }
    }

    /// The second step of a `Bind`, whose service is at the generation `since`.
    pub(super) fn bind(self, since: Generation, io: &mut Io) -> Vec<(GroupId, Op)> {
        let DomainRequest::Bind { service, host, is_proven, key, author } = self else {
            unreachable!("{self:?} opens no service");
        };
        let token = token(key.as_ref(), &(&service, is_proven), io);
        let binding = Binding { service, since, created_unix_ms: author.unix_ms };
        let author = author.token;
        to_shard(
            Hash::of_host(&host),
            DomainCommand::Bind { host, binding, is_proven, token, author },
            io,
        )
    }
}
