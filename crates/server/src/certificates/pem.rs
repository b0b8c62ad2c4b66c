//! A chain of certificates with its private key: read from PEM, checked, sealed and opened again.
//!
//! No error here quotes its input, which holds a key. So the PEM parser's own errors are dropped.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, anyhow, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::sign::CertifiedKey;
use torpor_model::certificate::{CertificateFacts, CertificateName, Source};
use torpor_model::secret::SecretKey;
use torpor_model::{Digest, text_file};
use torpor_state::certificates::Certificate;
use webpki::EndEntityCert;

use super::WRONG_SECRET_KEY;
use crate::setup::credentials::provider;

/// How far an authority's clock may be ahead of this node's.
const SKEW_MS: u64 = 300_000;
const NAMES_SHOWN_MAX: usize = 5;
const DAMAGED: &str = "a certificate of its chain is damaged";

pub(crate) struct Identity {
    pub certified: CertifiedKey,
    /// In Unix milliseconds, the time in which its whole chain is valid.
    pub validity: std::ops::Range<u64>,
    key: PrivateKeyDer<'static>,
}

pub(crate) fn certificates(pem: &[u8]) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    decoded_certificates(&text_file::decode_pem(pem)?)
}

/// For text that was checked as it was stored, by the rules of that release.
pub(super) fn decoded_certificates(pem: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    let found =
        found.ok().context("its PEM is damaged or cut short, or has lost its line breaks")?;
    ensure!(!found.is_empty(), "it holds no certificate: PEM has a line BEGIN CERTIFICATE");
    Ok(found)
}

impl Identity {
    pub fn parse(pem: &[u8]) -> anyhow::Result<Identity> {
        let chain = certificates(pem)?;
        let key = PrivateKeyDer::from_pem_slice(text_file::decode_pem(pem)?.as_bytes()).ok();
        let key = key.context("it must hold the private key too, with no password")?;
        let mut validity = 0..u64::MAX;
        for certificate in &chain {
            let [start, end] = dates(certificate).context(DAMAGED)?;
            validity = validity.start.max(start)..validity.end.min(end);
        }
        Ok(Identity { certified: certify(chain, key.clone_key())?, validity, key })
    }

    /// Refuses one that clients who ask for `name` would refuse whoever had signed it.
    pub fn seal(
        self,
        name: &CertificateName,
        source: Source,
        secret_key: &SecretKey,
    ) -> anyhow::Result<Certificate> {
        let Identity { certified: CertifiedKey { cert: chain, .. }, validity, key } = self;
        let (leaf, wanted) =
            (EndEntityCert::try_from(&chain[0]).ok().context(DAMAGED)?, name.to_string());
        if !covers(&chain[0], &wanted)
            && !leaf.valid_dns_names().any(|it| it.eq_ignore_ascii_case(&wanted))
        {
            let names: Vec<_> = leaf.valid_dns_names().take(NAMES_SHOWN_MAX).collect();
            ensure!(!names.is_empty(), "it needs {name} as a subject alternative name");
            anyhow::bail!("it is not for {name}, but for {}", names.join(", "));
        }
        // An authority has just made it, and gives few. So no wrong clock may throw it away.
        let now_ms = if source == Source::Acme { validity.start } else { super::unix_ms() };
        let time = |ms| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(ms));
        let (start, end) = (time(validity.start), time(validity.end));
        ensure!(now_ms < validity.end, "it, or one of its chain, expired at {end}");
        ensure!(validity.start <= now_ms + SKEW_MS, "it is not valid until {start}");
        let chain: Vec<_> = chain.iter().map(|it| bytes::Bytes::copy_from_slice(it)).collect();
        let facts = CertificateFacts {
            source,
            digest: Digest::of(&chain.concat()),
            starts_unix_ms: validity.start,
            expires_unix_ms: validity.end,
        };
        Ok(Certificate {
            facts,
            chain,
            key: secret_key.seal_private_key(&wanted, key.secret_der()),
        })
    }
}

pub(crate) fn open(
    Certificate { chain, key, .. }: &Certificate,
    name: &CertificateName,
    secret_key: Option<&SecretKey>,
) -> anyhow::Result<CertifiedKey> {
    let key = secret_key.and_then(|it| it.open_private_key(&name.to_string(), key));
    let key = PrivateKeyDer::try_from(key.context(WRONG_SECRET_KEY)?).map_err(|it| anyhow!(it))?;
    certify(chain.iter().map(|it| it.to_vec().into()).collect(), key)
}

pub(crate) fn covers(leaf: &CertificateDer<'_>, host: &str) -> bool {
    let both = EndEntityCert::try_from(leaf).ok().zip(ServerName::try_from(host).ok());
    both.is_some_and(|(leaf, host)| leaf.verify_is_valid_for_subject_name(&host).is_ok())
}

fn certify(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> anyhow::Result<CertifiedKey> {
    CertifiedKey::from_der(chain, key, &provider()).map_err(|error| match error {
        rustls::Error::InconsistentKeys(_) => {
            anyhow!("the private key does not belong to the first certificate of the chain")
        }
        rustls::Error::InvalidCertificate(_) => anyhow!("its first certificate is unfit: {error}"),
        _ => anyhow!("the private key must be P-256, P-384, Ed25519, or RSA of 2048 to 4096 bits"),
    })
}

/// RFC 5280: `tbsCertificate`, its `validity`, and each of its times in either of two forms.
fn dates(certificate: &CertificateDer<'_>) -> Option<[u64; 2]> {
    /// The tag of `version`, which the first version leaves out.
    const VERSION: u8 = 0xa0;
    let items =
        |der: &[u8]| yasna::parse_der(der, |it| it.collect_sequence_of(|it| it.read_der())).ok();
    let unix_ms = |der: &[u8]| {
        let short = yasna::parse_der(der, |it| Ok(*it.read_utctime()?.datetime()));
        let long = |_| yasna::parse_der(der, |it| Ok(*it.read_generalized_time()?.datetime()));
        Some(short.or_else(long).ok()?.unix_timestamp().max(0) as u64 * 1000)
    };
    let fields = items(items(certificate)?.first()?)?;
    let times = items(fields.iter().filter(|it| it[0] != VERSION).nth(3)?)?;
    Some([unix_ms(times.first()?)?, unix_ms(times.get(1)?)?])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sealed_key_opens_only_under_its_name_and_with_the_clusters_key() {
        let made = rcgen::generate_simple_self_signed(["*.a.test".to_owned()]).unwrap();
        let pem = made.signing_key.serialize_pem() + &made.cert.pem();
        let (name, key) = (|text: &str| text.parse().unwrap(), SecretKey([1; 32]));
        let seal =
            |text| Identity::parse(pem.as_bytes())?.seal(&name(text), Source::Operator, &key);
        let sealed = seal("*.a.test").unwrap();
        assert!(open(&sealed, &name("*.a.test"), Some(&key)).is_ok());
        assert!(open(&sealed, &name("a.test"), Some(&key)).is_err());
        assert!(open(&sealed, &name("*.a.test"), Some(&SecretKey([2; 32]))).is_err());
        assert!(seal("b.a.test").is_ok());
        assert!(["a.test", "c.b.a.test", "*.b.a.test"].into_iter().all(|it| seal(it).is_err()));
    }

    #[test]
    fn no_certificate_of_a_joined_file_is_passed_over() {
        let made = rcgen::generate_simple_self_signed(["a.test".to_owned()]).unwrap();
        let (one, key) = (made.cert.pem(), made.signing_key.serialize_pem());
        let indented = one.replace('\n', "\r\n  ");
        for parts in [[one.trim_end(), one.trim_end(), &key], [&indented, &indented, &key]] {
            let pem = format!("\u{feff}{}", parts.concat());
            assert_eq!(Identity::parse(pem.as_bytes()).unwrap().certified.cert.len(), 2);
        }
        let retired = String::from_iter(one.lines().map(|it| format!("# {it}\n")));
        assert_eq!(certificates((retired + &one).as_bytes()).unwrap().len(), 1);
        let trusted = one.replace("CERTIFICATE", "TRUSTED CERTIFICATE");
        assert!(certificates((one + &trusted).as_bytes()).is_err());
        assert!(text_file::decode_pem(made.cert.der()).is_err());
    }

    /// A panic would end the node, and any tenant can send a certificate.
    #[test]
    fn no_damage_to_a_certificate_panics() {
        let made = rcgen::generate_simple_self_signed(["a.test".to_owned()]).unwrap();
        let whole = made.cert.der().to_vec();
        assert!(dates(made.cert.der()).is_some());
        for (place, byte) in (0..whole.len()).flat_map(|it| (0..=255).map(move |byte| (it, byte))) {
            let mut damaged = whole.clone();
            damaged[place] = byte;
            let damaged = damaged.into();
            let _ = (dates(&damaged), covers(&damaged, "a.test"));
        }
    }
}
