//! The apps that `guests/apps/build.sh` leaves in a folder, each with its calls and their answers.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::header::HOST;
use http::{Request, StatusCode};
use serde::Deserialize;
use torpor_model::{Digest, ServiceId};
use wasm_encoder::{ComponentSection, CoreTypeSection, CustomSection, ValType};

use crate::call::ServerTiming;
use crate::clock;
use crate::control::{PATIENCE, POLL_INTERVAL};
use crate::pool::Pool;

/// The pause before a repeat doubles up to this, so that repeats cannot keep a server overloaded.
const BACKOFF_MAX: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct App {
    /// Of all services. An app with none is there to bring an engine and its base.
    pub percent: u32,
    /// It gets Node's modules on workerd, and its answers may have times and IDs.
    #[serde(default)]
    pub is_framework: bool,
    /// The first is its usual one.
    pub calls: Vec<Call>,
    #[serde(skip)]
    pub name: String,
    #[serde(skip)]
    component: Vec<u8>,
    /// Its JavaScript in one module, for workerd.
    #[serde(skip)]
    pub bundle: Option<PathBuf>,
    /// The module that serves it on CPython, with its options.
    pub cpython: Option<String>,
    #[serde(skip)]
    pub folder: PathBuf,
    /// No two compiled services have the same code, so its copies must share none.
    #[serde(default)]
    is_compiled: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Call {
    method: String,
    path: String,
    #[serde(default)]
    headers: BTreeMap<String, String>,
    #[serde(default)]
    body: String,
    status: u16,
    /// A part of the right body.
    answer: String,
    /// Every later one must be the same, from any copy and any server.
    #[serde(skip)]
    first_body: OnceLock<Bytes>,
}

pub struct Catalog {
    /// Each brings an engine and its base.
    pub pioneers: Vec<Arc<App>>,
    pub measured: Vec<Arc<App>>,
}

pub fn read(folder: &Path, only: &[String]) -> Result<Catalog> {
    let advice = || format!("reading {folder:?}, which `guests/apps/build.sh` fills");
    let mut apps = Vec::new();
    for entry in fs::read_dir(folder).with_context(advice)? {
        let folder = entry?.path();
        apps.push(App::read(&folder).with_context(|| format!("reading {folder:?}"))?);
    }
    for name in only {
        ensure!(apps.iter().any(|app| app.name == *name), "there is no app {name}");
    }
    apps.retain(|app| app.percent == 0 || only.is_empty() || only.contains(&app.name));
    apps.sort_by_key(|app| (u32::MAX - app.percent, app.name.clone()));
    ensure!(apps.iter().any(|app| app.percent > 0), "{folder:?} holds no app");
    let (pioneers, measured) = apps.into_iter().map(Arc::new).partition(|app| app.percent == 0);
    Ok(Catalog { pioneers, measured })
}

impl App {
    fn read(folder: &Path) -> Result<App> {
        Ok(App {
            name: folder.file_name().unwrap_or_default().to_string_lossy().into(),
            component: fs::read(folder.join("app.wasm"))?,
            bundle: Some(folder.join("bundle.js")).filter(|it| it.exists()),
            folder: folder.into(),
            ..toml::from_str(&fs::read_to_string(folder.join("calls.toml"))?)?
        })
    }

    pub fn digest(&self) -> Digest {
        Digest::of(&self.component)
    }

    pub fn share_of(&self, services: u32) -> u32 {
        (services * self.percent).div_ceil(100)
    }

    pub fn copies(self: &Arc<App>, numbers: Range<u32>) -> Vec<Service> {
        numbers.map(|number| Service { app: self.clone(), number }).collect()
    }
}

/// A copy of an app, with a digest and a tenant of its own.
#[derive(Clone)]
pub struct Service {
    pub app: Arc<App>,
    pub number: u32,
}

impl Service {
    pub fn id(&self) -> ServiceId {
        let name = || format!("{}-{}", self.app.name, self.number).parse().expect("it is a label");
        ServiceId { tenant: name(), service: name() }
    }

    pub fn component(&self) -> Vec<u8> {
        let mut bytes = self.app.component.clone();
        let data = self.number.to_le_bytes();
        CustomSection { name: "copy".into(), data: data[..].into() }
            .append_to_component(&mut bytes);
        if self.app.is_compiled {
            let bit = |at| if self.number >> at & 1u32 == 0 { ValType::I32 } else { ValType::I64 };
            let mut unused = CoreTypeSection::new();
            unused.ty().core().function((0..u32::BITS).map(bit), []);
            unused.append_to_component(&mut bytes);
        }
        bytes
    }

    /// Sends the app's call of that number, counted round. None if it was refused or too late.
    pub async fn call(&self, pool: &Arc<Pool>, call: usize) -> Result<Option<ServerTiming>> {
        let (id, call) = (self.id(), &self.app.calls[call % self.app.calls.len()]);
        let request = Request::builder().method(&*call.method).uri(&call.path);
        let request = request.header(HOST, format!("{}.{}.localhost", id.service, id.tenant));
        let request = call.headers.iter().fold(request, |it, (name, value)| it.header(name, value));
        let request = request.body(call.body.clone().into())?;
        let exchange = async { pool.connect().await?.send(request).await };
        let response = tokio::time::timeout(PATIENCE, exchange).await.map_err(Into::into).flatten();
        let response = response.with_context(|| format!("{id} did not answer"))?;
        if [StatusCode::SERVICE_UNAVAILABLE, StatusCode::GATEWAY_TIMEOUT]
            .contains(&response.status())
        {
            return Ok(None);
        }
        let body = response.body();
        let is_right = response.status() == call.status
            && memchr::memmem::find(body, call.answer.as_bytes()).is_some()
            && (self.app.is_framework || call.first_body.get_or_init(|| body.clone()) == body);
        ensure!(is_right, "{id} answered {} {} with {response:?}", call.method, call.path);
        Ok(Some(ServerTiming::of(response.headers())))
    }

    /// Sends the same call until it is answered, and also returns how often it was not.
    pub async fn insist(&self, pool: &Arc<Pool>, call: usize) -> Result<(ServerTiming, u64)> {
        let (give_up, mut backoff, mut refusals) = (clock::now() + PATIENCE, POLL_INTERVAL, 0);
        loop {
            if let Some(timing) = self.call(pool, call).await? {
                return Ok((timing, refusals));
            }
            ensure!(clock::now() < give_up, "{} was refused for {PATIENCE:?}", self.id());
            refusals += 1;
            tokio::time::sleep(backoff).await;
            backoff = BACKOFF_MAX.min(2 * backoff);
        }
    }
}
