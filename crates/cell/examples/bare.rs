//! Wakes in Wasmtime alone, to compare Torpor's with: no network, no queue, no limits, no checksum.
//!
//! Usage: `cargo run --release -p torpor-cell --example bare -- COMPONENT.wasm...`
//!
//! Each `wasi:http` 0.2 component is compiled to a file. Then, many times over, a file is dropped
//! from the page cache, loaded and called. Each line of output is one wake, in microseconds.

#![allow(unsafe_code, reason = "to load native code")]

use std::fs::File;
use std::path::Path;
use std::time::Instant;

use http_body_util::{BodyExt, Empty};
use wasmtime::component::{Component, Linker, ResourceTable};
use wasmtime::{Config, Enabled, Engine, PoolingAllocationConfig, Result, Store, ensure};
use wasmtime_wasi::{WasiCtx, WasiCtxView, WasiView};
use wasmtime_wasi_http::p2::bindings::ProxyPre;
use wasmtime_wasi_http::p2::bindings::http::types::Scheme;
use wasmtime_wasi_http::{
    Error, RequestOptions, WasiHttpCtx, WasiHttpCtxView, WasiHttpHooks, WasiHttpView,
};

const WAKES: usize = 2000;
const RESIDENT_BYTES: usize = 16 << 20;

struct State(WasiCtx, WasiHttpCtx, ResourceTable, Offline);

impl WasiView for State {
    fn ctx(&mut self) -> WasiCtxView<'_> {
        WasiCtxView { ctx: &mut self.0, table: &mut self.2 }
    }
}

impl WasiHttpView for State {
    fn http(&mut self) -> WasiHttpCtxView<'_> {
        WasiHttpCtxView { ctx: &mut self.1, table: &mut self.2, hooks: &mut self.3 }
    }
}

struct Offline;

type Body = http_body_util::combinators::UnsyncBoxBody<bytes::Bytes, Error>;
type Attempt<T> = Box<dyn Future<Output = Result<T, Error>> + Send>;

impl WasiHttpHooks for Offline {
    fn send_request(
        &mut self,
        _: http::Request<Body>,
        _: Option<RequestOptions>,
        _: Attempt<()>,
    ) -> Attempt<(http::Response<Body>, Attempt<()>)> {
        Box::new(async { Err(Error::HttpRequestDenied) })
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut pool = PoolingAllocationConfig::new();
    pool.linear_memory_keep_resident(RESIDENT_BYTES).table_keep_resident(RESIDENT_BYTES);
    pool.pagemap_scan(Enabled::Auto);
    let engine = Engine::new(Config::new().allocation_strategy(pool))?;
    let mut linker = Linker::new(&engine);
    wasmtime_wasi::p2::add_to_linker_async(&mut linker)?;
    wasmtime_wasi_http::p2::add_only_http_to_linker_async(&mut linker)?;

    let mut files = Vec::new();
    for component in std::env::args().skip(1) {
        let file = tempfile::NamedTempFile::new_in(Path::new(&component).with_file_name("."))?;
        std::fs::write(&file, engine.precompile_component(&std::fs::read(component)?)?)?;
        file.as_file().sync_all()?;
        files.push(file.into_temp_path());
    }
    for file in files.iter().cycle().take(WAKES) {
        rustix::fs::fadvise(File::open(file)?, 0, None, rustix::fs::Advice::DontNeed)?;
        let start = Instant::now();
        let _freed_untimed = wake(&linker, file).await?;
        println!("{}", start.elapsed().as_micros());
    }
    Ok(())
}

async fn wake(linker: &Linker<State>, file: &Path) -> Result<Store<State>> {
    // SAFETY: this engine has just compiled the file, and nothing else knows its name.
    let component = unsafe { Component::deserialize_file(linker.engine(), file) }?;
    let state =
        State(WasiCtx::builder().build(), WasiHttpCtx::new(), ResourceTable::new(), Offline);
    let mut store = Store::new(linker.engine(), state);
    let proxy = ProxyPre::new(linker.instantiate_pre(&component)?)?;
    let proxy = proxy.instantiate_async(&mut store).await?;
    let body: Body = Empty::new().map_err(|never| match never {}).boxed_unsync();
    let request = http::Request::get("http://localhost/").body(body)?;
    let (sender, response) = tokio::sync::oneshot::channel();
    let request = store.data_mut().http().new_incoming_request(Scheme::Http, request)?;
    let out = store.data_mut().http().new_response_outparam(sender)?;
    let call = proxy.wasi_http_incoming_handler().call_handle(&mut store, request, out);
    let answer = async {
        let response = response.await??;
        ensure!(response.status() == 200, "the guest answered {}", response.status());
        Ok(response.into_body().collect().await?)
    };
    tokio::try_join!(call, answer)?;
    Ok(store)
}
