//! Numbered services that are made from a few builds, each with a mark of its own.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::Method;
use rustix::thread::{CpuSet, sched_setaffinity};
use torpor_model::{Digest, ServiceId};

use crate::control::{Ask, Control, PATIENCE};
use crate::marked::Marked;

/// As the test guests have it.
const BLANK: &[u8] = b"mark:________________________________";
pub const UPLOADS_AT_ONCE: usize = 16;

#[derive(Clone)]
pub struct Fleet(Arc<[Marked]>);

/// Each belongs to a tenant of its own.
pub fn id(service: u32) -> ServiceId {
    let name = |prefix| format!("{prefix}{service}").parse().expect("it is a label");
    ServiceId { tenant: name("t"), service: name("s") }
}

pub fn mark(service: u32) -> String {
    format!("{:_<1$}", format!("mark:{service}"), BLANK.len())
}

impl Fleet {
    pub fn read(files: &[PathBuf]) -> Result<Fleet> {
        Ok(Fleet(files.iter().map(|file| Marked::read(file, BLANK)).collect::<Result<_>>()?))
    }

    pub fn component(&self, service: u32) -> Vec<u8> {
        let further = &self.0[2.min(self.0.len() - 1)..];
        let own = self.0.get(service as usize);
        own.unwrap_or(&further[service as usize % further.len()]).with(&mark(service))
    }

    pub async fn deploy(
        &self,
        control: &Control,
        services: Range<u32>,
        cores: CpuSet,
    ) -> Result<()> {
        let upload = |service| {
            let fleet = self.clone();
            (id(service), move || fleet.component(service))
        };
        deploy(control, services.map(upload), UPLOADS_AT_ONCE, cores).await
    }
}

/// Makes each service's tenant and component, on those cores, and deploys it.
pub async fn deploy(
    control: &Control,
    services: impl Iterator<Item = (ServiceId, impl FnOnce() -> Vec<u8> + Send + 'static)>,
    at_once: usize,
    cores: CpuSet,
) -> Result<()> {
    let deploys = services.map(async |(id, component)| {
        let make = move || {
            let component = sched_setaffinity(None, &cores).map(|()| component());
            component.map(|bytes| (Digest::of(&bytes), Bytes::from(bytes)))
        };
        let (digest, body) = tokio::task::spawn_blocking(make).await??;
        let tenant = Ask::new(Method::PUT, format!("/v1/tenants/{}", id.tenant));
        control.require(&Ask { body: "{}".into(), ..tenant }).await?;
        let upload = Ask::about(Method::PUT, &id, &format!("/components/{digest}"));
        control
            .require(&Ask { body, content_type: "application/wasm", timeout: PATIENCE, ..upload })
            .await?;
        let body = format!(r#"{{"component": "{digest}"}}"#).into();
        control.require(&Ask { body, ..Ask::about(Method::POST, &id, "/generations") }).await
    });
    stream::iter(deploys).buffer_unordered(at_once).try_collect().await
}
