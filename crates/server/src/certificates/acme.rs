//! The conversation with a certificate authority (RFC 8555), with the challenge TLS-ALPN-01 (RFC 8737).

use std::pin::Pin;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use http::header::{CONTENT_TYPE, RETRY_AFTER};
use http_body_util::Limited;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use instant_acme::{
    Account, AuthorizationStatus, BodyWrapper, BytesResponse, ChallengeType, Error, HttpClient,
    Identifier, Key, NewOrder, Order, OrderStatus, RetryPolicy,
};
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{ClientConfig, RootCertStore};
use torpor_model::Digest;
use torpor_model::certificate::{AcmeBody, CERTIFICATE_BYTES_MAX};
use torpor_model::domain::Host;
use torpor_model::secret::SecretKey;
use torpor_model::text_file::decode_pem;
use torpor_state::certificates::AcmeAccount;

use super::WRONG_SECRET_KEY;
use super::pem::{self, Identity};
use crate::setup::credentials::provider;

/// What its key is sealed for. No certificate has this name.
const ACCOUNT: &str = "ACME account";
const POLLING: RetryPolicy = RetryPolicy::new().backoff(1.5).timeout(Duration::from_secs(90));
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(20);

/// The cluster's account, as its authority has confirmed it.
#[derive(Clone)]
pub(crate) struct Session(Account);

struct Https(Client<HttpsConnector<HttpConnector>, BodyWrapper<Bytes>>);

impl Https {
    fn to(authority: &AcmeBody) -> anyhow::Result<Https> {
        let mut roots = RootCertStore::empty();
        match &authority.directory_ca {
            Some(pem) => pem::decoded_certificates(pem)
                .and_then(|all| Ok(all.into_iter().try_for_each(|it| roots.add(it))?))
                .context("cannot use the directory's CA")?,
            None => roots.extend(webpki_roots::TLS_SERVER_ROOTS.iter().cloned()),
        }
        let tls = ClientConfig::builder_with_provider(provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let connector = HttpsConnectorBuilder::new().with_tls_config(tls).https_only();
        // Orders are rare, so it keeps no socket between requests.
        let mut client = Client::builder(TokioExecutor::new());
        Ok(Https(client.pool_max_idle_per_host(0).build(connector.enable_http1().build())))
    }
}

impl HttpClient for Https {
    fn request(
        &self,
        request: http::Request<BodyWrapper<Bytes>>,
    ) -> Pin<Box<dyn Future<Output = Result<BytesResponse, Error>> + Send>> {
        let (url, response) = (request.uri().clone(), self.0.request(request));
        Box::pin(async move {
            let mut response = response.await.map_err(|it| Error::Other(it.into()))?;
            let (status, kind) = (response.status(), response.headers().get(CONTENT_TYPE));
            // The library would only say that it is no JSON.
            if !status.is_success()
                && !kind.is_some_and(|it| it.to_str().is_ok_and(|it| it.contains("json")))
            {
                return Err(Error::Other(
                    format!("the authority answers {status} at {url}").into(),
                ));
            }
            cap_retry_after(response.headers_mut());
            Ok(response.map(|body| Limited::new(body, CERTIFICATE_BYTES_MAX)).into())
        })
    }
}

/// The library adds these seconds to the time, and panics if that overflows.
fn cap_retry_after(headers: &mut http::HeaderMap) {
    if let Some(value) = headers.get_mut(RETRY_AFTER)
        && let Some(seconds) = value.to_str().ok().and_then(|it| it.trim().parse::<u64>().ok())
    {
        *value = seconds.min(u32::MAX.into()).into();
    }
}

/// Makes an account, which agrees to the authority's terms. The key of an `earlier` one is used again,
/// so that naming the same authority twice keeps the account.
pub(crate) async fn register(
    mut authority: AcmeBody,
    earlier: Option<AcmeAccount>,
    secret_key: &SecretKey,
) -> anyhow::Result<AcmeAccount> {
    let uri = authority.directory.parse::<http::Uri>();
    ensure!(uri.is_ok_and(|it| it.scheme_str() == Some("https")), "it must be a URL with https://");
    if let Some(pem) = &mut authority.directory_ca {
        *pem = decode_pem(pem.as_bytes()).context("cannot use the directory's CA")?;
    }
    let key = match earlier {
        Some(AcmeAccount { key, .. }) if secret_key.open_private_key(ACCOUNT, &key).is_some() => {
            key
        }
        _ => secret_key.seal_private_key(ACCOUNT, Key::generate_pkcs8()?.1.secret_pkcs8_der()),
    };
    let account = AcmeAccount { authority, url: String::new(), key };
    let url = Session::open(&account, secret_key).await?.0.id().into();
    Ok(AcmeAccount { url, ..account })
}

impl Session {
    /// An authority that has forgotten the account makes it again.
    pub async fn open(account: &AcmeAccount, secret_key: &SecretKey) -> anyhow::Result<Session> {
        let der = secret_key.open_private_key(ACCOUNT, &account.key).context(WRONG_SECRET_KEY)?;
        let der = PrivatePkcs8KeyDer::from(der);
        let key = (Key::from_pkcs8_der(der.clone_key())?, der.into());
        let builder = Account::builder_with_http(Box::new(Https::to(&account.authority)?));
        Ok(Session(builder.create_from_key(key, account.authority.directory.clone()).await?.0))
    }

    /// `publish` returns once every node answers the challenge with that digest.
    pub async fn order<F: Future<Output = anyhow::Result<()>>>(
        &self,
        host: &Host,
        publish: impl FnOnce(Digest) -> F,
    ) -> anyhow::Result<Identity> {
        let names = [Identifier::Dns(host.as_str().into())];
        let mut order = self.0.new_order(&NewOrder::new(&names)).await?;
        let mut authorizations = order.authorizations();
        if let Some(mut authorization) = authorizations.next().await.transpose()?
            && authorization.status == AuthorizationStatus::Pending
        {
            let challenge = authorization.challenge(ChallengeType::TlsAlpn01);
            let mut challenge = challenge.context("the authority does not offer TLS-ALPN-01")?;
            publish(Digest::of(challenge.key_authorization().as_str().as_bytes())).await?;
            challenge.set_ready().await?;
        }
        let status = order.poll_ready(&POLLING).await;
        if !matches!(status, Ok(OrderStatus::Ready)) {
            if let Some(cause) = failed_challenge(&mut order).await {
                bail!("the authority did not find this cluster at the name's port 443: {cause}");
            }
            bail!("the authority's verdict is {:?}", status?);
        }
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let mut request = rcgen::CertificateParams::new([host.as_str().to_owned()])?;
        request.distinguished_name = rcgen::DistinguishedName::new();
        let chain = collect(&mut order, request.serialize_request(&key)?.der()).await?;
        Identity::parse(format!("{chain}\n{}", key.serialize_pem()).as_bytes())
    }
}

/// An authority signs only a few certificates a week for a name. So from the moment that it may have signed
/// this one, only its own verdict ends the attempt. The caller bounds the time.
async fn collect(order: &mut Order, request: &[u8]) -> Result<String, Error> {
    let mut pause = FIRST_PAUSE;
    let mut attempt = async |is_repeat: bool| {
        if !is_repeat || order.refresh().await?.status == OrderStatus::Ready {
            order.finalize_csr(request).await?;
        }
        let chain = order.poll_certificate(&POLLING).await;
        if order.state().status == OrderStatus::Invalid { Ok(chain) } else { chain.map(Ok) }
    };
    loop {
        match attempt(pause > FIRST_PAUSE).await {
            Ok(verdict) => return verdict,
            Err(Error::Api(it)) if !matches!(it.status, Some(429 | 500..)) => {
                return Err(Error::Api(it));
            }
            Err(error) => {
                tracing::info!(event = "CertificateAwaited", %error, "asks the authority again")
            }
        }
        tokio::time::sleep(pause).await;
        pause = PAUSE_MAX.min(2 * pause);
    }
}

/// An order itself need not say why it is invalid.
async fn failed_challenge(order: &mut Order) -> Option<String> {
    let mut authorizations = order.authorizations();
    let mut authorization = authorizations.next().await?.ok()?;
    let challenges = &authorization.refresh().await.ok()?.challenges;
    challenges.iter().find_map(|it| it.error.as_ref()?.detail.clone())
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use serde_json::json;

    use super::*;

    /// It has a turn for each request about the order: its path, and the order's status or a trouble.
    struct Scripted(Mutex<std::slice::Iter<'static, (&'static str, &'static str)>>);

    impl HttpClient for Scripted {
        fn request(
            &self,
            request: http::Request<BodyWrapper<Bytes>>,
        ) -> Pin<Box<dyn Future<Output = Result<BytesResponse, Error>> + Send>> {
            let (path, answer) = match request.uri().path() {
                "/" => ("/", "ready"),
                _ => *self.0.lock().unwrap().next().unwrap(),
            };
            assert_eq!(request.uri().path(), path);
            let (status, body) = match answer.parse::<u16>() {
                Ok(status) => (status, json!({ "status": status })),
                Err(_) => (
                    200,
                    json!({ "newNonce": "/", "newAccount": "/", "newOrder": "/", "status": answer,
                    "authorizations": [], "finalize": "/sign", "certificate": "/chain" }),
                ),
            };
            let head = http::Response::builder().status(status).header("location", "/order");
            let head = head.header("replay-nonce", "n").header(RETRY_AFTER, 100);
            let response = head.body(body.to_string()).unwrap();
            Box::pin(async { Ok(response.into()) })
        }
    }

    async fn is_collected(script: &'static [(&str, &str)]) -> bool {
        let (key, der) = Key::generate_pkcs8().unwrap();
        let builder = Account::builder_with_http(Box::new(Scripted(script.iter().into())));
        let account = builder.create_from_key((key, der.into()), "/".into()).await.unwrap().0;
        let mut order = account.new_order(&NewOrder::new(&[])).await.unwrap();
        collect(&mut order, b"").await.is_ok()
    }

    #[tokio::test]
    async fn only_the_authoritys_verdict_gives_up_an_order_that_it_may_have_signed() {
        const VALID: (&str, &str) = ("/order", "valid");
        const CHAIN: (&str, &str) = ("/chain", "");
        let collected = tokio::join!(
            is_collected(&[("/sign", "valid"), VALID, ("/chain", "503"), VALID, VALID, CHAIN]),
            is_collected(&[("/sign", "processing"), ("/order", "processing"), VALID, VALID, CHAIN]),
            is_collected(&[
                ("/sign", "429"),
                ("/order", "ready"),
                ("/sign", "valid"),
                VALID,
                CHAIN
            ]),
            is_collected(&[("/sign", "403")]),
            is_collected(&[("/sign", "processing"), ("/order", "invalid")]),
        );
        assert_eq!(collected, (true, true, true, false, false));
    }
}

#[cfg(test)]
mod stored {
    use super::*;

    #[test]
    fn a_ca_that_an_earlier_release_took_still_opens() {
        let pem = rcgen::generate_simple_self_signed(["a.test".to_owned()]).unwrap().cert.pem();
        let directory_ca = Some(pem.replace("CERTIFICATE", "TRUSTED CERTIFICATE") + &pem);
        assert!(Https::to(&AcmeBody { directory: String::new(), directory_ca }).is_ok());
    }
}
