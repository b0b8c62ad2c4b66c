//! Requests for a backup. Each can be repeated, at any node.

use std::time::Duration;

use bytes::Bytes;
use http::Method;

use super::{Ask, Client};

/// Longer than a node takes to try each replica.
const WAIT: Duration = Duration::from_secs(120);

impl Client {
    pub async fn post_bytes(&self, path: &str, body: Vec<u8>) -> anyhow::Result<Bytes> {
        let ask = Ask { wait: WAIT, ..Ask::new(Method::POST, path.into()) };
        Ok(self.send(ask.with_body("application/octet-stream", body)).await?.into_body())
    }
}
