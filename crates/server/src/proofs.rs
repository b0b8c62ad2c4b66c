//! Looks for the DNS records by which tenants prove that they own their domains.

use std::net::SocketAddr;
use std::time::Duration;

use hickory_resolver::Resolver;
use hickory_resolver::config::{NameServerConfig, ResolverConfig};
use hickory_resolver::net::NetError;
use hickory_resolver::proto::rr::{self, RData};
use torpor_fair::Budget;
use torpor_model::domain::Proof;
use torpor_model::{Code, Name, Problem};

use crate::budget::no_room_for;

/// Each takes a few sockets, and a tenant's own DNS server decides for how long.
const LOOKUPS_MAX: usize = 64;
const ATTEMPT_TIME_MAX: Duration = Duration::from_secs(2);
const LOOKUP_TIME_MAX: Duration = Duration::from_secs(4);

pub(crate) struct Proofs {
    /// Without one, those of `/etc/resolv.conf`.
    server: Option<SocketAddr>,
    lookups: Budget,
}

impl Proofs {
    pub fn new(server: Option<SocketAddr>) -> Proofs {
        Proofs { server, lookups: Budget::new(LOOKUPS_MAX) }
    }

    /// A refusal names the record to create, but never what was found: the server may know private zones.
    pub async fn check(&self, tenant: &Name, proof: &Proof) -> Result<(), Problem> {
        let permit = self.lookups.try_acquire(Some(tenant.clone()), 1);
        let _permit = permit.ok_or_else(|| no_room_for("DNS lookups"))?;
        let cause = match tokio::time::timeout(LOOKUP_TIME_MAX, self.finds(proof)).await {
            Ok(Ok(true)) => return Ok(()),
            Ok(Ok(false)) => "DNS does not have it yet",
            Ok(Err(error)) => {
                tracing::debug!(%error, name = proof.name, "a DNS lookup failed");
                "The DNS lookup failed"
            }
            Err(_) => "The DNS lookup got no answer",
        };
        let Proof { name, value } = proof;
        Err(Code::DomainUnproven.because(format_args!(
            "to prove that {tenant} owns the domain, create the DNS record \
             `{name}. TXT \"{value}\"` and ask again. {cause}"
        )))
    }

    /// Each has a resolver of its own, so that no cache here hides a new record or keeps an old one.
    async fn finds(&self, Proof { name, value }: &Proof) -> Result<bool, NetError> {
        let mut builder = match self.server {
            Some(address) => {
                let mut server = NameServerConfig::udp_and_tcp(address.ip());
                server.connections.iter_mut().for_each(|it| it.port = address.port());
                let config = ResolverConfig::from_name_servers(vec![server]);
                Resolver::builder_with_config(config, Default::default())
            }
            None => Resolver::builder_tokio()?,
        };
        builder.options_mut().timeout = ATTEMPT_TIME_MAX;
        let is_proof = |it: &rr::Record| matches!(&it.data, RData::TXT(it) if it.txt_data.concat() == value.as_bytes());
        match builder.build()?.txt_lookup(rr::Name::from_ascii(format!("{name}."))?).await {
            Ok(found) => Ok(found.answers().iter().any(is_proof)),
            Err(error) if error.is_no_records_found() => Ok(false),
            Err(error) => Err(error),
        }
    }
}
