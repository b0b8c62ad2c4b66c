//! `/v1/certificates/{name}` and `/v1/cluster/acme`. Private keys are sealed here, and never come back.
//!
//! A certificate's path names no tenant. Any tenant's token gets this far, and the name's shard checks who owns it.

use std::time::Duration;

use anyhow::Context;
use http::StatusCode;
use http::request::Parts;
use torpor_core::control::CertificateRequest;
use torpor_model::certificate::{AcmeStatus, CERTIFICATE_BYTES_MAX, CertificateName, Source};
use torpor_model::tenant::{Author, Scope};
use torpor_model::{Code, Problem};
use torpor_state::certificates::{CertificateChange, CertificateQuery, CertificateReply, Edit};

use super::{ControlEdge, JSON_TIME_MAX, author, parse, render, unix_ms};
use crate::certificates::pem::Identity;
use crate::certificates::{account, acme, ask};
use crate::driver::ControlSeat;
use crate::edge::{Answer, Body, headers, invalid};

/// Less than a client waits.
const REGISTER_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CertificateRoute {
    Get,
    Put,
    Delete,
    Renew,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum AcmeRoute {
    Get,
    Put,
    Delete,
}

impl CertificateRoute {
    pub fn find(method: &str, rest: &[&str]) -> Option<CertificateRoute> {
        match (method, rest) {
            ("GET", []) => Some(CertificateRoute::Get),
            ("PUT", []) => Some(CertificateRoute::Put),
            ("DELETE", []) => Some(CertificateRoute::Delete),
            ("POST", ["renew"]) => Some(CertificateRoute::Renew),
            _ => None,
        }
    }

    pub fn scope(self) -> Scope {
        if self == CertificateRoute::Get { Scope::Read } else { Scope::Deploy }
    }
}

impl ControlEdge {
    /// The seat is that of the token's tenant.
    pub(super) async fn certificate(
        &self,
        (name, route): (CertificateName, CertificateRoute),
        mut seat: ControlSeat<'_>,
        head: &Parts,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let edit = match route {
            CertificateRoute::Get => None,
            CertificateRoute::Put => Some(self.read_certificate(&name, &mut seat, body).await?),
            CertificateRoute::Delete => Some(Edit::Delete),
            CertificateRoute::Renew => Some(Edit::Renew),
        };
        let absent = Code::NotFound.because(format_args!("{name} has no certificate"));
        let by = seat.tenant();
        let request = match edit {
            None => CertificateRequest::Read(CertificateQuery::Status { name, by }),
            Some(edit) => {
                let author = Author { token: author(&seat), unix_ms: unix_ms() };
                let change = CertificateChange::Edit { name, by, edit, author };
                CertificateRequest::Change(change.into(), headers::key(&head.headers)?)
            }
        };
        let CertificateReply::Status(status) = ask(seat, request).await? else {
            unreachable!("each of these is answered with the name's status")
        };
        match route == CertificateRoute::Get && status == Default::default() {
            true => Err(absent),
            false => Ok(render::json(StatusCode::OK, &status)),
        }
    }

    async fn read_certificate(
        &self,
        name: &CertificateName,
        seat: &mut ControlSeat<'_>,
        body: &mut Body,
    ) -> Result<Edit, Problem> {
        let pem = self.read(seat, body, CERTIFICATE_BYTES_MAX, JSON_TIME_MAX).await?;
        let (name, key) = (name.clone(), self.sealing_key().map_err(invalid)?.clone());
        let source = if seat.tenant().is_some() { Source::Tenant } else { Source::Operator };
        // Checking an RSA key takes as long as a signature.
        let check = move || Identity::parse(&pem)?.seal(&name, source, &key);
        let sealed = self.watched.certificates.handshakes.in_turn(&seat.tenant(), check).await;
        sealed.map(Edit::Put).map_err(|it| invalid(format!("cannot use the certificate: {it:#}")))
    }

    pub(super) async fn acme(
        &self,
        route: AcmeRoute,
        mut seat: ControlSeat<'_>,
        head: &Parts,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let stored = async || account(self.inputs.control_seat(None)?).await;
        let mut account = match route {
            AcmeRoute::Get => stored().await?,
            AcmeRoute::Delete => None,
            AcmeRoute::Put => {
                let body = self.read(&mut seat, body, CERTIFICATE_BYTES_MAX, JSON_TIME_MAX).await?;
                let key = self.sealing_key().map_err(invalid)?;
                let made = acme::register(parse::object(&body)?, stored().await?, key);
                let made = tokio::time::timeout(REGISTER_TIME_MAX, made).await;
                let made = made.context("it does not answer").flatten();
                Some(made.map_err(|it| invalid(format!("cannot use the directory: {it:#}")))?)
            }
        };
        if route != AcmeRoute::Get {
            let change = CertificateChange::Account(account.clone()).into();
            ask(seat, CertificateRequest::Change(change, headers::key(&head.headers)?)).await?;
            // A repeat has stored nothing.
            account = stored().await.unwrap_or(account);
        }
        let (directory, account) = account.map(|it| (it.authority.directory, it.url)).unzip();
        Ok(render::json(StatusCode::OK, &AcmeStatus { directory, account }))
    }
}
