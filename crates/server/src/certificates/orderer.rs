//! The one task that carries out the orders which are due in the shards that this node leads.
//!
//! The shard decides what is due, whose order it is and when a failure is tried again. This only reports.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Context;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use torpor_core::control::CertificateRequest;
use torpor_model::certificate::{CertificateName, Source};
use torpor_model::secret::SecretKey;
use torpor_model::{Code, Problem};
use torpor_state::certificates::{
    AcmeAccount, CLAIM_TIME, Certificate, CertificateChange, CertificateReply, OrderClaim,
    OrderStep,
};

use super::acme::Session;
use super::{WRONG_SECRET_KEY, unix_ms};
use crate::driver::Inputs;
use crate::metrics::Reading;

const ORDERS_MAX: usize = 16;
const ORDER_TIME_MAX: Duration = Duration::from_secs(180);
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// While ACME is off, orders stay due, and each look costs a question to the account's shard.
const LOOK_INTERVAL_WHILE_OFF: Duration = Duration::from_secs(10);
/// A lost report would waste a certificate, of which an authority gives a name only a few a week.
const REPORTS_MAX: usize = 6;
/// As in `deploy/alerts.yml`.
const EXPIRING_MS: u64 = 14 * 24 * 3_600_000;

pub(crate) struct Orderer {
    inputs: Inputs,
    secret_key: Option<SecretKey>,
    /// Kept until the authority refuses a request, which may be because it has forgotten the account.
    session: tokio::sync::Mutex<Option<(AcmeAccount, Session)>>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    first_expiry: Option<(u64, CertificateName)>,
    warned_of: Option<(u64, CertificateName)>,
    issued: u64,
    failed: u64,
}

struct Claimed {
    orderer: Arc<Orderer>,
    account: AcmeAccount,
    claim: OrderClaim,
    since: Instant,
}

impl Orderer {
    pub fn new(inputs: Inputs, secret_key: Option<SecretKey>) -> Arc<Orderer> {
        Arc::new(Orderer { inputs, secret_key, session: None.into(), seen: Mutex::default() })
    }

    pub async fn run(self: Arc<Self>) {
        let room = Arc::new(Semaphore::new(ORDERS_MAX));
        loop {
            let place = room.clone().acquire_owned().await.expect("it is never closed");
            match self.claim().await {
                Ok(claimed) => _ = tokio::spawn(async { (claimed.carry_out().await, drop(place)) }),
                Err(pause) => sleep(pause).await,
            }
        }
    }

    /// In Unix seconds, among the certificates that the operator has uploaded to the shards that it leads.
    pub fn first_expiry(&self) -> Option<u64> {
        self.seen().first_expiry.as_ref().map(|(unix_ms, _)| unix_ms / 1000)
    }

    pub fn readings(&self) -> [Reading; 2] {
        let seen = self.seen();
        [
            ("certificates_issued", "Orders by ACME that succeeded since its start", seen.issued),
            ("certificate_orders_failed", "Those that failed", seen.failed),
        ]
    }

    /// An order, or else how long to wait before the next look.
    async fn claim(self: &Arc<Self>) -> Result<Claimed, Duration> {
        let outlook = self.ask(CertificateRequest::Outlook).await;
        let Ok(CertificateReply::Outlook { is_due, first_expiry }) = outlook else {
            return Err(LOOK_INTERVAL);
        };
        self.seen().note_expiry(first_expiry);
        if !is_due {
            return Err(LOOK_INTERVAL);
        }
        let account = async { super::account(self.inputs.control_seat(None)?).await };
        let account = account.await.or(Err(LOOK_INTERVAL))?.ok_or(LOOK_INTERVAL_WHILE_OFF)?;
        let since = Instant::now();
        match self.ask(CertificateRequest::Claim).await {
            Ok(CertificateReply::Claimed(claim)) => {
                Ok(Claimed { orderer: self.clone(), account, claim, since })
            }
            // That entry has put other orders off, so the next gets further.
            Ok(_) => Err(LOOK_INTERVAL / 20),
            Err(_) => Err(LOOK_INTERVAL),
        }
    }

    async fn ask(&self, request: CertificateRequest) -> Result<CertificateReply, Problem> {
        super::ask(self.inputs.control_seat(None)?, request).await
    }

    async fn session(&self, account: &AcmeAccount, key: &SecretKey) -> anyhow::Result<Session> {
        let mut kept = self.session.lock().await;
        if let Some((_, session)) = kept.as_ref().filter(|(it, _)| it == account) {
            return Ok(session.clone());
        }
        let session = Session::open(account, key).await.context("cannot use the ACME account")?;
        *kept = Some((account.clone(), session.clone()));
        Ok(session)
    }

    fn seen(&self) -> std::sync::MutexGuard<'_, Seen> {
        self.seen.lock().expect("a panic ends the process")
    }
}

impl Seen {
    fn note_expiry(&mut self, first: Option<(u64, CertificateName)>) {
        if let Some((expiry_ms, name)) = &first
            && *expiry_ms < unix_ms() + EXPIRING_MS
            && self.warned_of != first
        {
            tracing::warn!(event = "CertificateExpiring", %name, "it has less than 14 days left");
            self.warned_of = first.clone();
        }
        self.first_expiry = first;
    }
}

impl Claimed {
    async fn carry_out(self) {
        let name = self.claim.host.as_str();
        tracing::info!(event = "CertificateOrdered", name, "ordering a certificate");
        let work = async {
            let ordered = timeout(ORDER_TIME_MAX, self.order()).await;
            let ordered = ordered.context("the authority took too long").flatten();
            let ordered = ordered.map_err(|error| format!("{error:#}"));
            self.conclude(ordered.clone().map_or_else(OrderStep::Failed, OrderStep::Issued))
                .await
                .map_err(|problem| problem.to_string())?;
            ordered.map(drop)
        };
        let ended = tokio::select! {
            ended = work => ended,
            never = self.keep_claim() => match never {},
        };
        match ended {
            Ok(()) => {
                self.orderer.seen().issued += 1;
                tracing::info!(event = "CertificateIssued", name, "got a certificate");
            }
            Err(cause) => {
                self.orderer.seen().failed += 1;
                tracing::warn!(event = "CertificateOrderFailed", name, cause, "got no certificate");
            }
        }
    }

    async fn order(&self) -> anyhow::Result<Certificate> {
        let (orderer, host) = (&self.orderer, &self.claim.host);
        let key = orderer.secret_key.as_ref().context(WRONG_SECRET_KEY)?;
        let publish = |answer| async move { Ok(self.report(OrderStep::Challenge(answer)).await?) };
        let issued = orderer.session(&self.account, key).await?.order(host, publish).await;
        if issued.as_ref().is_err_and(|it| it.is::<instant_acme::Error>()) {
            orderer.session.lock().await.take();
        }
        let sealed = issued?.seal(&CertificateName::exact(host.clone()), Source::Acme, key);
        sealed.context("cannot use the authority's certificate")
    }

    /// If the claim is lost all the same, the order's next step learns of it.
    async fn keep_claim(&self) -> std::convert::Infallible {
        loop {
            sleep(CLAIM_TIME / 4).await;
            let _ = self.report(OrderStep::Working).await;
        }
    }

    async fn conclude(&self, step: OrderStep) -> Result<(), Problem> {
        for _ in 1..REPORTS_MAX {
            match self.report(step.clone()).await {
                Err(problem) if problem.code != Code::LeaseLost => sleep(LOOK_INTERVAL).await,
                reported => return reported,
            }
        }
        self.report(step).await
    }

    async fn report(&self, step: OrderStep) -> Result<(), Problem> {
        let change = CertificateChange::Order(self.claim.after(self.since.elapsed()), step);
        self.orderer.ask(change.into()).await.map(drop)
    }
}
