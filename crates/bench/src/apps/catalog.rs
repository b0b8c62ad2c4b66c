//! The apps that `guests/apps/build.sh` leaves in a folder, each with its calls and their answers.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::header::HOST;
use http::{Request, StatusCode};
use serde::Deserialize;
use torpor_model::ServiceId;
use wasm_encoder::{ComponentSection, CoreTypeSection, CustomSection, ValType};

use crate::call::ServerTiming;
use crate::pool::Pool;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct App {
    /// Of all services. An app with none is there to bring an engine and its base.
    pub percent: u32,
    /// The first is its usual one.
    pub calls: Vec<Call>,
    #[serde(skip)]
    pub name: String,
    #[serde(skip)]
    component: Vec<u8>,
    /// Its JavaScript in one module, for workerd.
    #[serde(skip)]
    pub bundle: Option<PathBuf>,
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

pub fn read(folder: &Path, only: &[String]) -> Result<Vec<App>> {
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
    apps.sort_by_key(|app| (app.percent != 0, u32::MAX - app.percent, app.name.clone()));
    ensure!(apps.iter().any(|app| app.percent > 0), "{folder:?} holds no app");
    Ok(apps)
}

impl App {
    fn read(folder: &Path) -> Result<App> {
        Ok(App {
            name: folder.file_name().unwrap_or_default().to_string_lossy().into(),
            component: fs::read(folder.join("app.wasm"))?,
            bundle: Some(folder.join("bundle.js")).filter(|it| it.exists()),
            ..toml::from_str(&fs::read_to_string(folder.join("calls.toml"))?)?
        })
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

    /// Sends the app's call of that number, counted round. None if it was refused.
    pub async fn call(&self, pool: &Arc<Pool>, call: usize) -> Result<Option<ServerTiming>> {
        let (id, call) = (self.id(), &self.app.calls[call % self.app.calls.len()]);
        let request = Request::builder().method(&*call.method).uri(&call.path);
        let request = request.header(HOST, format!("{}.{}.localhost", id.service, id.tenant));
        let request = call.headers.iter().fold(request, |it, (name, value)| it.header(name, value));
        let response = pool.connect().await?.send(request.body(call.body.clone().into())?).await?;
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            return Ok(None);
        }
        let body = response.body();
        let is_right = response.status() == call.status
            && memchr::memmem::find(body, call.answer.as_bytes()).is_some()
            && call.first_body.get_or_init(|| body.clone()) == body;
        ensure!(is_right, "{id} answered {} {} with {response:?}", call.method, call.path);
        Ok(Some(ServerTiming::of(response.headers())))
    }
}
