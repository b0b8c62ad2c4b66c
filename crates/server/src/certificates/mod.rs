//! Certificates that the cluster stores: reading and sealing them, and ordering them by ACME.

pub(crate) mod acme;
mod orderer;
pub(crate) mod pem;

use torpor_core::control::{CertificateRequest, ControlReply, ControlRequest};
use torpor_model::Problem;
use torpor_state::certificates::{AcmeAccount, CertificateQuery, CertificateReply};

pub(crate) use self::orderer::Orderer;
use crate::driver::ControlSeat;

const WRONG_SECRET_KEY: &str =
    "the node's file secrets.key is missing, or is not the one that sealed the private key";

pub(crate) async fn ask(
    seat: ControlSeat<'_>,
    request: CertificateRequest,
) -> Result<CertificateReply, Problem> {
    match seat.ask(ControlRequest::Certificates(request), None).await? {
        ControlReply::Certificates(reply) => Ok(*reply),
        other => unreachable!("{other:?} is not about certificates"),
    }
}

/// None while ACME is off.
pub(crate) async fn account(seat: ControlSeat<'_>) -> Result<Option<AcmeAccount>, Problem> {
    match ask(seat, CertificateRequest::Read(CertificateQuery::Account)).await? {
        CertificateReply::Account(account) => Ok(Some(account)),
        _ => Ok(None),
    }
}

pub(crate) fn unix_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
