//! The receiver that a node's file names, and one request to it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use http::header::{CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderMap, HeaderName, HeaderValue, Request, Uri};
use http_body_util::{BodyExt, Full, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde::{Deserialize, Serialize};

use crate::trust::client_tls;

const REQUEST_TIME_MAX: Duration = Duration::from_secs(10);
const ANSWER_BYTES_MAX: usize = 64 << 10;
/// Those that OTLP lets a client repeat.
const TRANSIENT_STATUSES: [u16; 4] = [429, 502, 503, 504];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OtlpConfig {
    /// Without `/v1/traces` or `/v1/logs`.
    pub endpoint: String,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub headers: BTreeMap<String, String>,
    /// Certificates to trust beside the public roots.
    pub ca_file: Option<PathBuf>,
}

pub(super) struct Receiver {
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    base: String,
    headers: HeaderMap,
}

pub(super) struct Failure {
    pub cause: String,
    /// None if the request must not be sent again.
    pub again_after: Option<Duration>,
}

impl OtlpConfig {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let is_plain = |uri: Uri| {
            matches!(uri.scheme_str(), Some("http" | "https"))
                && uri.host().is_some_and(|it| !it.is_empty())
                && !self.endpoint.contains(['?', '#', '@'])
        };
        ensure!(
            self.endpoint.parse().is_ok_and(is_plain),
            "otlp.endpoint must be a URL such as http://127.0.0.1:4318, with no query or login"
        );
        ensure!(
            !["/v1/traces", "/v1/logs"].iter().any(|it| self.base().ends_with(it)),
            "otlp.endpoint must end before /v1/traces and /v1/logs, which the node adds"
        );
        self.header_map().map(drop)
    }

    fn base(&self) -> &str {
        self.endpoint.trim_end_matches('/')
    }

    /// An error shows no value, as that may be a key.
    fn header_map(&self) -> anyhow::Result<HeaderMap> {
        let parse = |(name, value): (&String, &String)| {
            let header = name.parse::<HeaderName>().ok().zip(value.parse::<HeaderValue>().ok());
            header.with_context(|| format!("otlp.headers.{name:?} is no valid HTTP header"))
        };
        self.headers.iter().map(parse).collect()
    }
}

impl Receiver {
    pub fn new(config: &OtlpConfig) -> anyhow::Result<Receiver> {
        let tls = client_tls("otlp.ca_file", config.ca_file.as_deref())?;
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let https = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http();
        let client = Client::builder(TokioExecutor::new());
        let mut headers = config.header_map()?;
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/x-protobuf"));
        Ok(Receiver {
            client: client.build(https.enable_http1().wrap_connector(tcp)),
            base: config.base().into(),
            headers,
        })
    }

    /// Returns the body of a success.
    pub async fn post(&self, path: &str, body: Vec<u8>) -> Result<Bytes, Failure> {
        let exchange = async {
            let mut request = Request::post(format!("{}{path}", self.base)).body(body.into())?;
            request.headers_mut().clone_from(&self.headers);
            let (head, body) = self.client.request(request).await?.into_parts();
            // The status has said whether the items were taken.
            let body = Limited::new(body, ANSWER_BYTES_MAX).collect().await;
            anyhow::Ok((head, body.map(|it| it.to_bytes()).unwrap_or_default()))
        };
        let answer = tokio::time::timeout(REQUEST_TIME_MAX, exchange).await;
        let (head, body) =
            answer.unwrap_or_else(|_| Err(anyhow!("the receiver does not answer"))).map_err(
                |it| Failure { cause: format!("{it:#}"), again_after: Some(Duration::ZERO) },
            )?;
        if head.status.is_success() {
            return Ok(body);
        }
        let asked = head.headers.get(RETRY_AFTER).and_then(|it| wait_for(it.to_str().ok()?));
        let is_transient = TRANSIENT_STATUSES.contains(&head.status.as_u16());
        Err(Failure {
            cause: format!("the receiver answers {} at {path}", head.status),
            again_after: is_transient.then_some(asked.unwrap_or_default()),
        })
    }
}

/// `Retry-After` has seconds or a date.
fn wait_for(retry_after: &str) -> Option<Duration> {
    let until_date =
        || httpdate::parse_http_date(retry_after).ok()?.duration_since(SystemTime::now()).ok();
    retry_after.parse().ok().map(Duration::from_secs).or_else(until_date)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receiver_may_ask_for_a_wait_in_either_form() {
        let day = Duration::from_secs(86_400);
        assert_eq!(wait_for("86400"), Some(day));
        let wait = wait_for(&httpdate::fmt_http_date(SystemTime::now() + day)).unwrap();
        assert!(day / 2 < wait && wait <= day);
    }
}
