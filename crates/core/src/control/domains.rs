//! Requests about a service's custom domains.

use std::time::Duration;

use torpor_model::domain::Host;
use torpor_model::tenant::Author;
use torpor_model::{CallKey, Digest, Name, ServiceId};
use torpor_state::map::{GroupId, Hash, RecoveryEpoch};
use torpor_state::{
    BindQuery, Binding, Command, DomainCommand, DomainResponse, Query, TenantQuery, Token,
};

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
    /// `Seed`: that of the tenant's challenge for one name, given the former.
    Challenge { tenant: Name, host: Host, seed: Digest },
    /// `Stored`. The driver has checked the proof, if there is one. Unless it `takes_over`, the name must be free.
    Bind {
        service: ServiceId,
        host: Host,
        is_proven: bool,
        takes_over: bool,
        key: Option<CallKey>,
        author: Author,
    },
    /// `Stored`.
    Unbind { service: ServiceId, host: Host, key: Option<CallKey>, author: Author },
    /// `Name`: its present row, under no lease.
    Owner { host: Host },
    /// `Domains`. `limit` is at least 1.
    List { service: ServiceId, after: Option<Host>, limit: usize },
}

fn to_shard(hash: Hash, command: DomainCommand, io: &Io) -> Vec<(GroupId, Op)> {
    vec![(io.config.map.shard_of(hash), Op::Command(Command::Domain(command.into()), Guard::None))]
}

fn token(key: Option<&CallKey>, asked: &impl serde::Serialize, io: &mut Io) -> Token {
    key.map_or_else(|| io.token(), |key| Token::of_client(key, asked))
}

/// The first step of a `Bind`.
pub(super) fn open(service: ServiceId, io: &Io) -> Vec<(GroupId, Op)> {
    to_shard(Hash::of_service(&service), DomainCommand::Open(service), io)
}

impl DomainRequest {
    pub(super) fn ops(self, io: &mut Io) -> Vec<(GroupId, Op)> {
        match self {
            DomainRequest::Seed { tenant, seed } => {
                to_shard(Hash::of_tenant(&tenant), DomainCommand::Seed { tenant, seed }, io)
            }
            DomainRequest::Challenge { tenant, host, seed } => {
                let shard = io.config.map.shard_of(Hash::of_host(&host));
                vec![(shard, Op::Query(Query::Challenge { tenant, host, seed: seed.into() }))]
            }
            // An erasure that a recovery has undone would take the domain along.
            DomainRequest::Bind { service: ServiceId { tenant, .. }, .. }
                if io.recovery_epoch != RecoveryEpoch::default() =>
            {
                let shard = io.config.map.shard_of(Hash::of_tenant(&tenant));
                vec![(shard, Op::Query(Query::Tenant { tenant, query: TenantQuery::Lifecycle }))]
            }
            DomainRequest::Bind { service, .. } => open(service, io),
            DomainRequest::Unbind { service, host, key, author } => {
                let token = token(key.as_ref(), &service, io);
                to_shard(
                    Hash::of_host(&host),
                    DomainCommand::Unbind { host, service, token, author },
                    io,
                )
            }
            DomainRequest::Owner { host } => {
                vec![(io.config.map.shard_of(Hash::of_host(&host)), Op::Query(Query::Name(host)))]
            }
            DomainRequest::List { service, after, limit } => {
                let op = Op::Query(Query::Domains { service, after, limit: limit + 1 });
                io.config.map.shards.iter().map(|shard| (shard.group, op.clone())).collect()
            }
        }
    }

    /// The step of a `Bind` that follows `last`.
    pub(super) fn bind(self, last: DomainResponse, io: &mut Io) -> Vec<(GroupId, Op)> {
        let (
            DomainRequest::Bind { service, host, is_proven, takes_over, key, author },
            &(DomainResponse::Opened(since) | DomainResponse::Bindable(since)),
        ) = (self, &last)
        else {
            unreachable!("only a binding gets {last:?}");
        };
        let tokens = key.map(|key| [true, false].map(|it| Token::of_client(&key, &(&service, it))));
        let (hash, binding) =
            (Hash::of_host(&host), Binding { service, since, created_unix_ms: author.unix_ms });
        if let (Some(tokens), DomainResponse::Opened(_)) = (tokens, last) {
            let query = Query::Bind(BindQuery { host, binding, is_proven, tokens }.into());
            return vec![(io.config.map.shard_of(hash), Op::Query(query))];
        }
        let token = tokens.map_or_else(|| io.token(), |[own, _]| own);
        let command = match takes_over {
            true => DomainCommand::Bind { host, binding, is_proven, token, author: author.token },
            false => DomainCommand::BindIfFree { host, binding, token },
        };
        to_shard(hash, command, io)
    }
}
