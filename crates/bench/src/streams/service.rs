//! Calls to one service, whose bodies are read as they come.

use std::convert::Infallible;
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::Request;
use http::uri::Authority;
use http_body_util::BodyExt;
use http_body_util::combinators::BoxBody;
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpStream;

type Body = BoxBody<Bytes, Infallible>;

#[derive(Clone)]
pub struct Service {
    pub address: SocketAddr,
    pub host: Authority,
}

impl Service {
    pub fn request(&self, path: &str, body: Body) -> Request<Body> {
        let request =
            Request::post(format!("http://{}{path}", self.host)).header("host", self.host.as_str());
        request.body(body).expect("a host name fits in a URL")
    }

    async fn socket(&self) -> Result<TokioIo<TcpStream>> {
        let socket = TcpStream::connect(self.address).await.context("cannot connect")?;
        socket.set_nodelay(true)?;
        Ok(TokioIo::new(socket))
    }

    pub async fn http1(&self) -> Result<http1::SendRequest<Body>> {
        let (sender, connection) = http1::handshake(self.socket().await?).await?;
        tokio::spawn(connection);
        Ok(sender)
    }

    pub async fn http2(&self) -> Result<http2::SendRequest<Body>> {
        let (sender, connection) =
            http2::handshake(TokioExecutor::new(), self.socket().await?).await?;
        tokio::spawn(connection);
        Ok(sender)
    }
}

pub async fn body_of(response: http::Response<Incoming>) -> Result<Incoming> {
    ensure!(response.status().is_success(), "{:?}", response.collect().await?.to_bytes());
    Ok(response.into_body())
}

pub async fn length_of(response: http::Response<Incoming>) -> Result<usize> {
    let (mut body, mut bytes) = (body_of(response).await?, 0);
    while let Some(frame) = body.frame().await {
        bytes += frame?.data_ref().map_or(0, Bytes::len);
    }
    Ok(bytes)
}
