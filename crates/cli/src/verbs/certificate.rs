//! `torpor certificate`: what the cluster shows to HTTPS clients.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Context;
use torpor_model::certificate::{
    AcmeBody, AcmeStatus, CERTIFICATE_BYTES_MAX, CertificateName, CertificateStatus, Source,
};
use torpor_model::text_file;

use crate::input::take_at_most;
use crate::output;
use crate::settings::Settings;

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Give a name a certificate, on all nodes
    Put {
        /// Such as shop.example.com, or for the operator '*.example.com'
        name: CertificateName,
        /// PEM files that together hold the chain, from the leaf on, and the private key
        #[arg(value_name = "FILE", required = true)]
        files: Vec<PathBuf>,
    },
    /// Show when a name's certificate expires, and how ordering it is going
    Show { name: CertificateName },
    /// Delete a name's certificate. If ACME is on, a custom domain then gets one by that
    Delete { name: CertificateName },
    /// Order a custom domain's certificate now, without waiting for the next attempt
    Renew { name: CertificateName },
    /// Show or set the authority that issues certificates for custom domains
    Acme {
        /// The URL of its ACME directory. Naming it agrees to the authority's terms of service
        directory: Option<String>,
        /// Trust this PEM file for the directory's own HTTPS, in place of the public roots
        #[arg(long, value_name = "FILE", requires = "directory")]
        directory_ca: Option<PathBuf>,
        /// Order and renew no more certificates, and forget the account
        #[arg(long, conflicts_with = "directory")]
        off: bool,
    },
}

pub async fn run(verb: Verb, settings: &Settings) -> anyhow::Result<()> {
    let client = settings.client()?;
    let (status, name) = match verb {
        Verb::Put { name, files } => {
            let parts: anyhow::Result<Vec<_>> = files.iter().map(|it| read_pem(it)).collect();
            (client.set_certificate(&name, Some(parts?.join("\n").into())).await?, name)
        }
        Verb::Show { name } => (client.certificate(&name).await?, name),
        Verb::Delete { name } => (client.set_certificate(&name, None).await?, name),
        Verb::Renew { name } => (client.renew_certificate(&name).await?, name),
        Verb::Acme { directory: None, off: false, .. } => {
            return show_acme(&client.acme().await?, settings);
        }
        Verb::Acme { directory, directory_ca, .. } => {
            let directory_ca = directory_ca.as_deref().map(read_pem).transpose()?;
            let authority = directory.map(|directory| AcmeBody { directory, directory_ca });
            return show_acme(&client.set_acme(authority).await?, settings);
        }
    };
    output::result(settings.json, &status, format_args!("{name}: {}", describe(&status)))
}

fn read_pem(path: &Path) -> anyhow::Result<String> {
    let read = || {
        let bytes = take_at_most(File::open(path)?, CERTIFICATE_BYTES_MAX, "a certificate")?;
        anyhow::Ok(text_file::decode_pem(&bytes)?)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn show_acme(status: &AcmeStatus, settings: &Settings) -> anyhow::Result<()> {
    let text = match status.directory.as_ref().zip(status.account.as_ref()) {
        Some((directory, account)) => format!("directory  {directory}\naccount    {account}"),
        None => "ACME is off".into(),
    };
    output::result(settings.json, status, text)
}

/// One line, which `torpor domain list` shows too.
pub fn describe(CertificateStatus { certificate, order }: &CertificateStatus) -> String {
    let mut parts = vec![certificate.map_or("no certificate".into(), |facts| {
        let source = if facts.source == Source::Acme { "issued" } else { "uploaded" };
        format!("{source}, valid until {}", output::time(facts.expires_unix_ms))
    })];
    if let Some(order) = order {
        let next = order.next_unix_ms.map(|it| format!("next order at {}", output::time(it)));
        parts.push(next.unwrap_or("ordering".into()));
        parts.extend(order.error.as_ref().map(|cause| format!("the last order failed: {cause}")));
    }
    parts.join("; ")
}
