//! Pulls a component from an OCI registry. The command does it, so nodes never reach a registry.
//!
//! A tag is resolved once, and everything after that is checked against its digest. A password goes
//! only to the hosts that its login names, and no credentials follow a redirect to another host.

mod login;

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use http::header::{ACCEPT, AUTHORIZATION, HOST, LOCATION, WWW_AUTHENTICATE};
use http::uri::Authority;
use http::{Request, Response, StatusCode, Uri};
use serde::Deserialize;
use torpor_model::limits::COMPONENT_BYTES_MAX;
use torpor_model::{Digest, Invalid, Size};

pub use self::login::LOGIN_VARIABLE;
use self::login::{Login, is_same_host};
use url::Url;

use crate::client::{Address, escape, exchange};
use crate::exit::Exit;
use crate::output;

pub const SCHEME: &str = "oci://";
const REDIRECTS_MAX: usize = 5;
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(30);
const LAYER_TIMEOUT: Duration = Duration::from_secs(600);
const MANIFEST_TYPES: &str = "application/vnd.oci.image.manifest.v1+json, \
    application/vnd.oci.image.index.v1+json, application/vnd.docker.distribution.manifest.v2+json";

/// `oci://HOST/REPOSITORY[:TAG][@DIGEST]`. A digest wins over a tag.
#[derive(Clone, Debug)]
pub struct Reference {
    host: Authority,
    repository: String,
    tag: String,
    digest: Option<Digest>,
}

impl FromStr for Reference {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Reference, Invalid> {
        let invalid = || Invalid(format!("write it as {SCHEME}HOST/REPOSITORY[:TAG][@sha256:HEX]"));
        let parts = text.strip_prefix(SCHEME).and_then(|rest| rest.split_once('/'));
        let (host, rest) = parts.filter(|(host, _)| !host.contains('@')).ok_or_else(invalid)?;
        let (rest, digest) = match rest.split_once('@') {
            Some((rest, digest)) => (rest, Some(digest.parse()?)),
            None => (rest, None),
        };
        let (repository, tag) = rest.split_once(':').unwrap_or((rest, "latest"));
        let plain = |word: &str| {
            word.starts_with(|it: char| it.is_ascii_alphanumeric() || it == '_')
                && word.chars().all(|it| it.is_ascii_alphanumeric() || "._-".contains(it))
        };
        if !repository.split('/').chain([tag]).all(plain) {
            return Err(invalid());
        }
        let host = host.parse().map_err(|_| invalid())?;
        Ok(Reference { host, repository: repository.into(), tag: tag.into(), digest })
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{SCHEME}{}/{}", self.host, self.repository)?;
        match self.digest {
            Some(digest) => write!(f, "@{digest}"),
            None => write!(f, ":{}", self.tag),
        }
    }
}

#[derive(Deserialize)]
struct Manifest {
    #[serde(default)]
    layers: Vec<Layer>,
}

#[derive(Deserialize)]
struct Layer {
    #[serde(rename = "mediaType")]
    media_type: String,
    digest: Digest,
    size: u64,
}

impl Reference {
    pub fn last_segment(&self) -> &str {
        self.repository.rsplit('/').next().expect("a split has a part")
    }

    /// Returns this reference by its manifest's digest, and the component.
    pub async fn pull(&self) -> anyhow::Result<(Reference, Bytes)> {
        let mut registry = Registry { reference: self, token_service: None, authorization: None };
        let wanted = self.digest.map_or(self.tag.clone(), |digest| digest.to_string());
        let manifest = registry.get(&format!("manifests/{wanted}"), MANIFEST_TIMEOUT).await?;
        let digest = Digest::of(&manifest);
        ensure!(self.digest.is_none_or(|it| it == digest), "the registry sent another manifest");
        let Manifest { mut layers } =
            serde_json::from_slice(&manifest).context("the answer is not an OCI manifest")?;
        // Spin and wasmCloud each have a media type of their own.
        layers.retain(|it| it.media_type == "application/wasm" || it.media_type.ends_with("+wasm"));
        let [layer] = &layers[..] else {
            let count = layers.len();
            bail!("it has {count} WebAssembly layers: name an artifact with one component");
        };
        let max = Size(COMPONENT_BYTES_MAX as u64);
        ensure!(layer.size <= max.0, "a component may be at most {max}");
        let path = format!("blobs/{}", layer.digest);
        let code = output::waiting(|| "pulling".into(), registry.get(&path, LAYER_TIMEOUT)).await?;
        ensure!(Digest::of(&code) == layer.digest, "the component does not match its digest");
        Ok((Reference { digest: Some(digest), ..self.clone() }, code))
    }
}

struct Registry<'a> {
    reference: &'a Reference,
    /// The host that the registry has named for logging in, if that is another.
    token_service: Option<Authority>,
    authorization: Option<String>,
}

impl Registry<'_> {
    /// A registry on this machine speaks plain HTTP, as container tools expect.
    fn is_local(&self) -> bool {
        let host = self.reference.host.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse().is_ok_and(torpor_tls::is_loopback)
    }

    async fn get(&mut self, path: &str, wait: Duration) -> anyhow::Result<Bytes> {
        let Reference { host, repository, .. } = self.reference;
        let scheme = if self.is_local() { "http" } else { "https" };
        let mut url: Uri = format!("{scheme}://{host}/v2/{repository}/{path}").parse()?;
        let mut answer = self.ask(&url, self.authorization.as_deref(), wait).await?;
        if answer.status() == StatusCode::UNAUTHORIZED {
            self.authorization = self.log_in(&answer).await?;
            answer = self.ask(&url, self.authorization.as_deref(), wait).await?;
        }
        let mut own = self.authorization.as_deref();
        for _ in 0..REDIRECTS_MAX {
            let location = answer.headers().get(LOCATION);
            let Some(location) = location.filter(|_| answer.status().is_redirection()) else {
                break;
            };
            let next = Url::parse(&url.to_string())?.join(location.to_str()?);
            url = next.context("the registry redirects to no URL")?.as_str().parse()?;
            own = own.filter(|_| url.authority().is_some_and(|it| is_same_host(it, host)));
            answer = self.ask(&url, own, wait).await?;
        }
        self.accept(answer)
    }

    /// Answers a challenge, with the value of `Authorization`.
    async fn log_in(&mut self, refusal: &Response<Bytes>) -> anyhow::Result<Option<String>> {
        #[derive(Deserialize)]
        struct Grant {
            token: Option<String>,
            access_token: Option<String>,
        }
        let host = &self.reference.host;
        let login = Login::find(&std::env::var(LOGIN_VARIABLE).unwrap_or_default(), host);
        let basic_for = |host| login.as_ref()?.for_host(host);
        let challenge = refusal.headers().get(WWW_AUTHENTICATE).and_then(|it| it.to_str().ok());
        let (scheme, rest) = challenge.and_then(|it| it.split_once(' ')).unwrap_or_default();
        if !scheme.eq_ignore_ascii_case("bearer") {
            return Ok(basic_for(host).map(String::from));
        }
        let fields = rest.split(',').filter_map(|field| field.trim().split_once('='));
        let fields: BTreeMap<_, _> =
            fields.map(|(key, it)| (key.to_ascii_lowercase(), it.trim_matches('"'))).collect();
        let realm = fields.get("realm").context("the registry names no token service")?;
        let scope = escape(&format!("repository:{}:pull", self.reference.repository));
        let service = escape(fields.get("service").unwrap_or(&""));
        let joint = if realm.contains('?') { '&' } else { '?' };
        let url: Uri = format!("{realm}{joint}service={service}&scope={scope}").parse()?;
        self.token_service = url.authority().filter(|it| !is_same_host(it, host)).cloned();
        let basic = url.authority().and_then(basic_for);
        let body = self.accept(self.ask(&url, basic, MANIFEST_TIMEOUT).await?)?;
        let grant = serde_json::from_slice::<Grant>(&body).ok();
        let token =
            grant.and_then(|grant| grant.token.filter(|it| !it.is_empty()).or(grant.access_token));
        Ok(Some(format!("Bearer {}", token.context("the token service gave no token")?)))
    }

    async fn ask(
        &self,
        url: &Uri,
        authorization: Option<&str>,
        wait: Duration,
    ) -> anyhow::Result<Response<Bytes>> {
        let (scheme, port, host) = match (url.scheme_str(), url.authority()) {
            (Some("https"), Some(host)) => ("https", 443, host),
            (Some("http"), Some(host)) if self.is_local() => ("http", 80, host),
            _ => bail!("the registry points to a URL that is not https"),
        };
        let port = host.port_u16().unwrap_or(port);
        let address: Address = format!("{scheme}://{}:{port}", host.host()).parse()?;
        let target = url.path_and_query().map_or("/", |it| it.as_str());
        let mut request = Request::get(target).header(HOST, host.as_str());
        request = request.header(ACCEPT, MANIFEST_TYPES).header("user-agent", "torpor");
        if let Some(authorization) = authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        let answer = exchange(&address, request.body(Bytes::new())?, wait).await;
        Ok(answer.map_err(|stop| Exit::Refused.because(stop))?)
    }

    fn accept(&self, answer: Response<Bytes>) -> anyhow::Result<Bytes> {
        let status = answer.status();
        let other = self.token_service.as_ref().map_or(String::new(), |host| format!(",{host}"));
        let hosts = format!("{}{other}", self.reference.host);
        let log_in = format!("check the name, and set {LOGIN_VARIABLE} to {hosts}=USER:PASSWORD");
        let (exit, advice) = match status.as_u16() {
            200 => return Ok(answer.into_body()),
            401 | 403 => (Exit::Failed, &*log_in),
            404 => (Exit::Failed, "check the repository and the tag"),
            429 | 500.. => (Exit::Refused, "try again later"),
            _ => (Exit::Failed, "that is not what an OCI registry does"),
        };
        bail!(exit.because(format_args!("the registry answered {status}: {advice}")))
    }
}
