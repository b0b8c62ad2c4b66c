//! The cluster's certificates, as handshakes find them.
//!
//! A name's row, which is held under its lease, says which certificate it has. That is fetched and opened when a
//! client first asks for it, and then kept while there is room. While the row cannot be read, a *spare* is still shown:
//! otherwise one shard's outage would stop all that lies under a wildcard. The certificate of a tenant's domain is never
//! a spare, as the domain may have another owner by then.

use std::sync::Arc;
use std::time::Duration;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rustls::ServerConfig;
use tokio::time::{sleep, timeout};
use torpor_cell::now;
use torpor_core::control::CertificateRequest;
use torpor_fair::{Budget, Tenant};
use torpor_model::Digest;
use torpor_model::certificate::CertificateName;
use torpor_model::domain::Host;
use torpor_model::secret::SecretKey;
use torpor_state::NameRow;
use torpor_state::certificates::{CertificateQuery, CertificateReply};

use super::Certificates;
use crate::certificates::{ask, pem};
use crate::driver::Inputs;
use crate::log::Throttle;
use crate::metrics::Level;
use crate::names::Names;

/// How long a handshake waits for a name's row. It may need two, and `torpor` waits 5 s for a connection.
const PATIENCE: Duration = Duration::from_secs(2);
/// The same, if this node has a certificate that it could show instead.
const PATIENCE_WITH_SPARE: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// Each takes one of the node's places for lookups.
const FETCHES_MAX: usize = 128;
/// Beside its chain: its name, its settings, and at most an RSA key of 4096 bits.
const ENTRY_BYTES: usize = 4 << 10;

pub(crate) struct Stored {
    names: Names,
    inputs: Inputs,
    secret_key: Option<SecretKey>,
    fetches: Budget,
    opened: Cache<CertificateName, Opened, ByBytes>,
}

#[derive(Clone)]
struct Opened {
    digest: Digest,
    is_spare: bool,
    /// None if this node cannot open its key.
    config: Option<Arc<ServerConfig>>,
    bytes: usize,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<CertificateName, Opened> for ByBytes {
    fn weight(&self, _: &CertificateName, opened: &Opened) -> u64 {
        opened.bytes as u64
    }
}

impl Stored {
    pub fn new(names: Names, inputs: Inputs, secret_key: Option<SecretKey>, bytes: usize) -> Self {
        let opened = Cache::with_weighter(bytes / ENTRY_BYTES, bytes as u64, ByBytes);
        Stored { names, inputs, secret_key, fetches: Budget::new(FETCHES_MAX), opened }
    }

    pub fn levels(&self) -> [Level; 2] {
        let [used, bound] = [self.opened.weight(), self.opened.capacity()].map(|it| it as usize);
        [
            Level::new("certificate_bytes", used, bound),
            Level::of_awaited("certificate_fetches", &self.fetches),
        ]
    }

    /// One lookup gives up before an election can end, and a client does not repeat a failed handshake.
    async fn await_row(
        &self,
        host: &Host,
        patience: Duration,
        is_checked: bool,
    ) -> Option<NameRow> {
        if is_checked && let Some(row) = self.names.at_hand(host) {
            return Some(row);
        }
        let persist = async {
            loop {
                match self.names.look_up(host).await {
                    Ok(row) => return row,
                    Err(_) => sleep(RETRY_AFTER).await,
                }
            }
        };
        timeout(patience, persist).await.ok()
    }

    fn spare(&self, name: &CertificateName) -> Option<Opened> {
        self.opened.get(name).filter(|it| it.is_spare)
    }

    pub(super) async fn challenge(&self, host: &Host) -> Option<(Tenant, Digest)> {
        let row = self.await_row(host, PATIENCE, false).await?;
        Some((row.service.map(|it| it.tenant), row.certified?.challenge?))
    }
}

impl Certificates {
    /// The name's own certificate, or else its wildcard. A custom domain counts for its owner.
    pub(super) async fn find_stored(
        &self,
        host: Host,
        mut tenant: Tenant,
    ) -> (Tenant, Option<Arc<ServerConfig>>) {
        let wanted = [Some(CertificateName::exact(host.clone())), CertificateName::above(&host)];
        let kept = wanted.iter().flatten().find_map(|name| self.stored.opened.peek(name));
        let has_spare = kept.is_some_and(|it| it.is_spare);
        let patience = if has_spare { PATIENCE_WITH_SPARE } else { PATIENCE };
        // The first row that the core gives has had a second clock, which then counts for the other too.
        let mut is_checked = false;
        for name in wanted.iter().flatten() {
            let row = self.stored.await_row(&name.host, patience, is_checked).await;
            is_checked |= row.is_some();
            let found = match row {
                Some(row) => {
                    let certified = row.certified.unwrap_or_default();
                    let (digest, owner) = match name.is_wildcard {
                        true => (certified.wildcard, None),
                        false => (certified.exact, row.service.map(|it| it.tenant)),
                    };
                    let is_spare = owner.is_none();
                    tenant = tenant.or(owner);
                    self.current((name, is_spare), digest, &tenant).await
                }
                _ => self.stored.spare(name),
            };
            if let Some(config) = found.and_then(|it| it.config) {
                return (tenant, Some(config));
            }
        }
        (tenant, None)
    }

    /// Handshakes that want the same certificate share one fetch.
    async fn current(
        &self,
        (name, is_spare): (&CertificateName, bool),
        digest: Option<Digest>,
        tenant: &Tenant,
    ) -> Option<Opened> {
        let opened = &self.stored.opened;
        let Some(digest) = digest else {
            opened.remove(name);
            return None;
        };
        let outdated = opened.remove_if(name, |it| {
            it.is_spare != is_spare || it.digest != digest || it.config.is_none()
        });
        match opened.get_value_or_guard_async(name).await {
            Ok(kept) => Some(kept),
            Err(vacancy) => {
                let spare = outdated.map(|(_, it)| it).filter(|it| it.is_spare && is_spare);
                let found = self.fetch((name, is_spare), tenant).await.or(spare)?;
                let _ = vacancy.insert(found.clone());
                Some(found)
            }
        }
    }

    async fn fetch(
        &self,
        (name, is_spare): (&CertificateName, bool),
        tenant: &Tenant,
    ) -> Option<Opened> {
        let Stored { inputs, secret_key, fetches, .. } = &self.stored;
        let _turn = fetches.acquire(tenant.clone(), 1, now()).await;
        let request = CertificateRequest::Read(CertificateQuery::Certificate(name.clone()));
        let reply = ask(inputs.lookup_seat(tenant.clone()).ok()?, request).await;
        let Ok(CertificateReply::Certificate(certificate)) = reply else { return None };
        let bytes = ENTRY_BYTES + certificate.chain.iter().map(|it| it.len()).sum::<usize>();
        let (digest, own, key) = (certificate.facts.digest, name.clone(), secret_key.clone());
        let open = move || pem::open(&certificate, &own, key.as_ref());
        let certified = self.handshakes.in_turn(tenant, open).await.inspect_err(|cause| {
            static FAILURES: Throttle = Throttle::new();
            if FAILURES.passes() {
                tracing::warn!(event = "CertificateUnusable", %name, %cause, "cannot open it");
            }
        });
        let config = certified.ok().map(|it| super::showing(it, &self.member).into());
        Some(Opened { digest, is_spare, config, bytes })
    }
}
