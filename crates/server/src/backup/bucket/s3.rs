//! The connection to a store, made only of what the operator's variables say.
//!
//! There is no default endpoint and no search for credentials, and no redirect or proxy is followed.

use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use http::Uri;
use http_body_util::BodyExt;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client, connect};
use hyper_util::rt::TokioExecutor;
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpService,
};
use object_store::{ClientOptions, RetryConfig, StaticCredentialProvider};

use crate::trust::client_tls;

/// A request fails once the store has been silent for this long, beyond the time for its body at the lowest rate.
const SILENCE_MAX: Duration = Duration::from_secs(15);
const BYTES_PER_SECOND_MIN: u64 = 128 << 10;
/// No request is sent again after this.
const RETRY_TIME_MAX: Duration = Duration::from_secs(20);
const RETRIES_MAX: usize = 6;
const ANSWER_BYTES_MAX: usize = 3 << 30;
const RESERVED_BYTES_MAX: u64 = 16 << 20;

pub(super) fn connect(
    bucket: &str,
    variable: impl Fn(&str) -> Option<String>,
) -> anyhow::Result<AmazonS3> {
    let first = |names: &[&str]| {
        let values = names.iter().filter_map(|name| variable(name));
        values.map(|it| it.trim().to_owned()).find(|it| !it.is_empty())
    };
    let endpoint = first(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"]).context(
        "set AWS_ENDPOINT_URL to the store's address, such as https://s3.eu-west-1.amazonaws.com",
    )?;
    let allows_http = first(&["AWS_ALLOW_HTTP"]).is_some_and(|it| it.eq_ignore_ascii_case("true"));
    check_endpoint(&endpoint, allows_http)?;
    let (key_id, secret_key) = first(&["AWS_ACCESS_KEY_ID"])
        .zip(first(&["AWS_SECRET_ACCESS_KEY"]))
        .context("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY: Torpor looks nowhere else")?;
    let (token, region) =
        (first(&["AWS_SESSION_TOKEN"]), first(&["AWS_REGION", "AWS_DEFAULT_REGION"]));
    let region = region.unwrap_or("us-east-1".into());
    ensure!(
        [&key_id, &region]
            .into_iter()
            .chain(&token)
            .all(|it| it.bytes().all(|it| it.is_ascii_graphic())),
        "AWS_ACCESS_KEY_ID, AWS_SESSION_TOKEN and AWS_REGION may have only visible ASCII characters"
    );
    let credentials = StaticCredentialProvider::new(AwsCredential { key_id, secret_key, token });
    let retry =
        RetryConfig { max_retries: RETRIES_MAX, retry_timeout: RETRY_TIME_MAX, ..<_>::default() };
    Ok(AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_region(region)
        .with_endpoint(endpoint)
        .with_credentials(Arc::new(credentials))
        .with_retry(retry)
        .with_http_connector(Transport::new(first(&["AWS_CA_BUNDLE"]).as_deref().map(Path::new))?)
        .build()?)
}

fn check_endpoint(endpoint: &str, allows_http: bool) -> anyhow::Result<()> {
    let uri = endpoint.parse::<Uri>().ok().filter(|uri| {
        matches!(uri.scheme_str(), Some("http" | "https"))
            && url::Url::parse(endpoint).is_ok()
            && !endpoint.contains(['?', '#', '@'])
    });
    let uri = uri.context("AWS_ENDPOINT_URL must be an https:// URL, with no query or login")?;
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_local =
        host == "localhost" || host.parse().is_ok_and(|it: std::net::IpAddr| it.is_loopback());
    ensure!(
        uri.scheme_str() == Some("https") || is_local || allows_http,
        "tenants' data would go to {host} in the clear: use https://, or set AWS_ALLOW_HTTP=true"
    );
    Ok(())
}

#[derive(Clone, Debug)]
struct Transport(Client<HttpsConnector<connect::HttpConnector>, HttpRequestBody>);

impl Transport {
    fn new(ca_file: Option<&Path>) -> anyhow::Result<Transport> {
        let mut tcp = connect::HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let https =
            HttpsConnectorBuilder::new().with_tls_config(client_tls("AWS_CA_BUNDLE", ca_file)?);
        let https = https.https_or_http().enable_http1().wrap_connector(tcp);
        Ok(Transport(Client::builder(TokioExecutor::new()).build(https)))
    }

    /// Reads the whole answer, so that one which breaks off is asked for again.
    async fn exchange(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let time_for =
            |bytes: usize| SILENCE_MAX + Duration::from_secs(bytes as u64 / BYTES_PER_SECOND_MIN);
        let too_slow =
            |_| HttpError::new_boxed(HttpErrorKind::Timeout, "the store is too slow".into());
        let head = tokio::time::timeout(
            time_for(request.body().content_length()),
            self.0.request(request),
        );
        let answer = head.await.map_err(too_slow)?.map_err(|error| {
            let kind =
                if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Request };
            HttpError::new_boxed(kind, format!("{:#}", anyhow::Error::new(error)).into())
        })?;
        let (head, mut body) = answer.into_parts();
        let expected = hyper::body::Body::size_hint(&body).lower().min(RESERVED_BYTES_MAX);
        let (began, mut bytes) =
            (tokio::time::Instant::now(), Vec::with_capacity(expected as usize));
        loop {
            let until =
                (began + time_for(bytes.len())).min(tokio::time::Instant::now() + SILENCE_MAX);
            let Some(frame) =
                tokio::time::timeout_at(until, body.frame()).await.map_err(too_slow)?
            else {
                return Ok(HttpResponse::from_parts(head, bytes.into()));
            };
            let frame = frame.map_err(|error| HttpError::new(HttpErrorKind::Request, error))?;
            bytes.extend_from_slice(frame.data_ref().map_or(&[], |it| it));
            if bytes.len() > ANSWER_BYTES_MAX {
                return Err(HttpError::new_boxed(
                    HttpErrorKind::Decode,
                    "the answer is too large".into(),
                ));
            }
        }
    }
}

impl HttpService for Transport {
    fn call<'a, 'call>(
        &'a self,
        request: HttpRequest,
    ) -> Pin<Box<dyn Future<Output = Result<HttpResponse, HttpError>> + Send + 'call>>
    where
        'a: 'call,
    {
        Box::pin(self.exchange(request))
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Connecting sends nothing.
    fn refusal(variables: &[(&str, &str)]) -> Option<String> {
        let variable = |name: &str| variables.iter().find(|it| it.0 == name).map(|it| it.1.into());
        connect("b", variable).err().map(|it| it.to_string())
    }

    #[test]
    fn nothing_stands_in_for_an_endpoint_or_credentials() {
        let endpoint = ("AWS_ENDPOINT_URL", "http://127.0.0.1:1\r\n");
        let [id, secret] = [("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "secret")];
        assert_eq!(refusal(&[endpoint, id, secret]), None);
        assert!(refusal(&[id, secret]).unwrap().contains("AWS_ENDPOINT_URL"));
        for given in [&[endpoint][..], &[endpoint, id], &[endpoint, (id.0, ""), secret]] {
            assert!(refusal(given).unwrap().contains("looks nowhere else"));
        }
        assert!(refusal(&[endpoint, (id.0, "a\nb"), secret]).unwrap().contains("visible ASCII"));
    }

    #[test]
    fn data_leaves_the_machine_in_the_clear_only_if_the_operator_says_so() {
        assert!(check_endpoint("http://store.test", false).is_err());
        assert!(check_endpoint("http://store.test", true).is_ok());
        assert!(check_endpoint("http://[::1]:9000", false).is_ok());
        for wrong in ["store.test", "https://id:key@store.test", "ftp://store.test"] {
            assert!(check_endpoint(wrong, true).is_err(), "{wrong}");
        }
    }
}
