//! A plain HTTP client, which shares no code with the binary's.

use bytes::Bytes;
use http::{HeaderMap, Request, Version};
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::Value;

use super::PATIENCE;
use super::refusals::until_admitted;

#[derive(Clone)]
pub struct Ask {
    address: String,
    host: String,
    request: Request<Bytes>,
}

pub struct Answer {
    pub version: Version,
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Ask {
    pub fn new(address: &str, host: &str, path: &str) -> Ask {
        let request = Request::get(path).body(Bytes::new()).unwrap();
        Ask { address: address.into(), host: host.into(), request }
    }

    pub fn method(mut self, method: &str) -> Ask {
        *self.request.method_mut() = method.parse().unwrap();
        self
    }

    pub fn header(mut self, name: &'static str, value: &str) -> Ask {
        self.request.headers_mut().insert(name, value.parse().unwrap());
        self
    }

    /// Adds a field, even if there is one of that name. The name may be in any case.
    pub fn another_header(mut self, name: &str, value: &str) -> Ask {
        let name: http::HeaderName = name.parse().unwrap();
        self.request.headers_mut().append(name, value.parse().unwrap());
        self
    }

    pub fn key(self, key: &str) -> Ask {
        self.header("idempotency-key", key)
    }

    pub fn token(self, token: &str) -> Ask {
        self.header("authorization", &format!("Bearer {token}"))
    }

    pub fn post(mut self, body: impl Into<Bytes>) -> Ask {
        *self.request.body_mut() = body.into();
        self.method("POST")
    }

    pub fn version(mut self, version: Version) -> Ask {
        *self.request.version_mut() = version;
        self
    }

    /// Sends again after a refusal, and fails if there was [no reason for one](super::refusals).
    #[track_caller]
    pub fn send(&self) -> Answer {
        until_admitted(|| match self.once().unwrap() {
            answer if answer.headers.contains_key("retry-after") => Err(format!("{answer:?}")),
            answer => Ok(answer),
        })
    }

    pub fn once(&self) -> anyhow::Result<Answer> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async { tokio::time::timeout(PATIENCE, self.exchange()).await? })
    }

    pub(super) async fn begin<B>(
        &self,
        body: impl FnOnce(Bytes) -> B,
    ) -> anyhow::Result<http::Response<Incoming>>
    where
        B: Body<Data = Bytes, Error: Into<Box<dyn std::error::Error + Send + Sync>>>
            + Send
            + Unpin
            + 'static,
    {
        let stream = TokioIo::new(tokio::net::TcpStream::connect(&self.address).await?);
        let mut request = self.request.clone().map(body);
        Ok(if request.version() == Version::HTTP_2 {
            *request.uri_mut() = format!("http://{}{}", self.host, request.uri()).parse()?;
            let (mut sender, connection) = http2::handshake(TokioExecutor::new(), stream).await?;
            tokio::spawn(connection);
            sender.send_request(request).await?
        } else {
            request.headers_mut().insert("host", self.host.parse()?);
            let (mut sender, connection) = http1::handshake(stream).await?;
            tokio::spawn(connection);
            sender.send_request(request).await?
        })
    }

    async fn exchange(&self) -> anyhow::Result<Answer> {
        let (head, body) = self.begin(Full::new).await?.into_parts();
        let body = body.collect().await?.to_bytes();
        Ok(Answer {
            version: head.version,
            status: head.status.into(),
            headers: head.headers,
            body,
        })
    }
}

impl Answer {
    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name).map(|value| value.to_str().unwrap())
    }

    pub fn outcome(&self) -> &str {
        self.header("torpor-outcome").expect("every call has an outcome")
    }

    pub fn generation(&self) -> u64 {
        self.header("torpor-generation").expect("a generation was chosen").parse().unwrap()
    }

    pub fn replayed(&self) -> bool {
        self.header("torpor-replayed") == Some("true")
    }

    /// The body of a guest's 200.
    #[track_caller]
    pub fn text(&self) -> &str {
        assert_eq!((self.status, self.outcome()), (200, "success"), "{self:?}");
        str::from_utf8(&self.body).unwrap()
    }

    #[track_caller]
    pub fn json(&self, status: u16) -> Value {
        assert_eq!(self.status, status, "{self:?}");
        serde_json::from_slice(&self.body).unwrap()
    }

    /// Checks for a platform answer, and returns its `detail`.
    #[track_caller]
    pub fn problem(&self, status: u16, code: &str) -> String {
        let problem = self.json(status);
        assert_eq!(self.header("content-type"), Some("application/problem+json"));
        assert_eq!(problem["code"], code, "{self:?}");
        problem["detail"].as_str().unwrap().into()
    }
}

impl std::fmt::Debug for Answer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {:?} {:.400}", self.status, self.headers, String::from_utf8_lossy(&self.body))
    }
}
