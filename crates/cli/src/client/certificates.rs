//! The requests that change certificates, and how they are ordered.

use ::http::Method;
use torpor_model::certificate::{AcmeBody, AcmeStatus, CertificateName, CertificateStatus};

use super::{Ask, Client, HARMLESS, parse};

const ACME_PATH: &str = "/v1/cluster/acme";

fn path(name: &CertificateName) -> String {
    format!("/v1/certificates/{name}")
}

impl Client {
    pub async fn certificate(&self, name: &CertificateName) -> anyhow::Result<CertificateStatus> {
        self.get(path(name)).await
    }

    /// Without `pem`, it deletes the certificate.
    pub async fn set_certificate(
        &self,
        name: &CertificateName,
        pem: Option<Vec<u8>>,
    ) -> anyhow::Result<CertificateStatus> {
        let ask = match pem {
            Some(pem) => Ask::new(Method::PUT, path(name)).with_body("application/x-pem-file", pem),
            None => Ask::new(Method::DELETE, path(name)),
        };
        parse(&self.send(ask.changing(format!("See `torpor certificate show '{name}'`."))).await?)
    }

    pub async fn renew_certificate(
        &self,
        name: &CertificateName,
    ) -> anyhow::Result<CertificateStatus> {
        parse(&self.send(Ask::new(Method::POST, path(name) + "/renew").changing(HARMLESS)).await?)
    }

    pub async fn acme(&self) -> anyhow::Result<AcmeStatus> {
        self.get(ACME_PATH.into()).await
    }

    /// None turns it off.
    pub async fn set_acme(&self, authority: Option<AcmeBody>) -> anyhow::Result<AcmeStatus> {
        let ask = match authority {
            Some(body) => Ask::new(Method::PUT, ACME_PATH.into())
                .with_body("application/json", serde_json::to_vec(&body)?),
            None => Ask::new(Method::DELETE, ACME_PATH.into()),
        };
        parse(&self.send(ask.changing(HARMLESS)).await?)
    }
}
