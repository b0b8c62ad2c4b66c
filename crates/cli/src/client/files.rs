//! The parts and listings of static files.

use bytes::Bytes;
use http::Method;
use torpor_model::api::Page;
use torpor_model::{Code, Digest, GenerationRecord, Release, ServiceId};

use super::{Ask, Client, UPLOAD_TIMEOUT, service_path};
use crate::exit;

/// A deploy looks for its files in so many generations.
const GENERATIONS_SEARCHED: usize = 10;

impl Client {
    /// Each once, and the newest last.
    pub async fn latest_listings(&self, id: &ServiceId) -> anyhow::Result<Vec<Digest>> {
        let path = format!("{}/generations?limit={GENERATIONS_SEARCHED}", service_path(id));
        let history: Page<GenerationRecord> = match self.get(path).await {
            Err(error) if exit::is(&error, Code::ServiceNotFound) => return Ok(Vec::new()),
            history => history?,
        };
        let revisions =
            history.items.iter().flat_map(|it| &it.release).flat_map(Release::revisions);
        let mut listings = Vec::new();
        for route in revisions.flat_map(|it| &it.routes).filter(|it| it.files.is_some()) {
            if !listings.contains(&route.component) {
                listings.insert(0, route.component);
            }
        }
        Ok(listings)
    }

    pub async fn listing(&self, id: &ServiceId, digest: Digest) -> anyhow::Result<Bytes> {
        self.download(format!("{}/listings/{digest}", service_path(id))).await
    }

    pub async fn component(&self, id: &ServiceId, digest: Digest) -> anyhow::Result<Bytes> {
        self.download(format!("{}/components/{digest}", service_path(id))).await
    }

    async fn download(&self, path: String) -> anyhow::Result<Bytes> {
        let ask = Ask::new(Method::GET, path);
        Ok(self.send(Ask { wait: UPLOAD_TIMEOUT, ..ask }).await?.into_body())
    }

    /// In doubt it is false, and the upload tells what is wrong.
    pub async fn has_part(&self, id: &ServiceId, digest: Digest) -> bool {
        let ask = Ask::new(Method::HEAD, format!("{}/parts/{digest}", service_path(id)));
        self.attempt(&ask, super::unix_seconds()).await.is_ok()
    }

    pub async fn upload_part(
        &self,
        id: &ServiceId,
        digest: Digest,
        bytes: Bytes,
    ) -> anyhow::Result<()> {
        let ask = Ask::new(Method::PUT, format!("{}/parts/{digest}", service_path(id)));
        let ask = ask.with_body("application/octet-stream", bytes);
        Ok(self.send(Ask { wait: UPLOAD_TIMEOUT, ..ask }).await.map(drop)?)
    }

    pub async fn upload_listing(&self, id: &ServiceId, json: Bytes) -> anyhow::Result<Digest> {
        let digest = Digest::of(&json);
        let ask = Ask::new(Method::PUT, format!("{}/listings/{digest}", service_path(id)));
        let ask = ask.with_body("application/json", json);
        Ok(self.send(Ask { wait: UPLOAD_TIMEOUT, ..ask }).await.map(|_| digest)?)
    }
}
