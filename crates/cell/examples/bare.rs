//! Wakes in Wasmtime alone, to compare Torpor's with: no network, no queue, no limits, no checksum.
//!
//! Usage: `cargo run --release -p torpor-cell --example bare -- COMPONENT.wasm...`
//!
//! Each `wasi:http` 0.2 component is compiled to a file. Then, many times over, a file is dropped
//! from the page cache, loaded and called. Each line of output is one wake, in microseconds.
//!
//! With `--serve ADDRESS COMPONENT.wasm` it serves instead, with a thread and an engine per core.

#![allow(unsafe_code, reason = "to load native code")]

use std::fs::File;
use std::path::Path;
use std::time::Instant;

use http_body_util::{BodyExt, Empty, Full};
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

fn linker() -> Result<Linker<State>> {
    let mut pool = PoolingAllocationConfig::new();
    pool.linear_memory_keep_resident(RESIDENT_BYTES).table_keep_resident(RESIDENT_BYTES);
    pool.pagemap_scan(Enabled::Auto);
    let engine = Engine::new(Config::new().allocation_strategy(pool))?;
    let mut linker = Linker::new(&engine);
    wasmtime_wasi::p2::add_to_linker_async(&mut linker)?;
    wasmtime_wasi_http::p2::add_only_http_to_linker_async(&mut linker)?;
    Ok(linker)
}

fn runtime() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

fn main() -> Result<()> {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [flag, address, component] if flag == "--serve" => serve(address, component),
        components => runtime()?.block_on(time_wakes(components)),
    }
}

async fn time_wakes(components: &[String]) -> Result<()> {
    let linker = linker()?;
    let (engine, mut files) = (linker.engine(), Vec::new());
    for component in components {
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
    Ok(call(&ProxyPre::new(linker.instantiate_pre(&component)?)?, "/").await?.0)
}

fn serve(address: &str, component: &str) -> Result<()> {
    let native = linker()?.engine().precompile_component(&std::fs::read(component)?)?;
    let mut cores = Vec::new();
    for _ in 0..std::thread::available_parallelism()?.get() {
        let (runtime, linker) = (runtime()?, linker()?);
        // SAFETY: an engine with the same settings has just compiled it.
        let component = unsafe { Component::deserialize(linker.engine(), &native) }?;
        cores.push((runtime.handle().clone(), ProxyPre::new(linker.instantiate_pre(&component)?)?));
        std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    }
    let listener = std::net::TcpListener::bind(address)?;
    for (stream, (core, proxy)) in listener.incoming().zip(cores.into_iter().cycle()) {
        core.spawn(converse(stream?, proxy));
    }
    Ok(())
}

async fn converse(stream: std::net::TcpStream, proxy: ProxyPre<State>) -> Result<()> {
    stream.set_nonblocking(true).and(stream.set_nodelay(true))?;
    let stream = hyper_util::rt::TokioIo::new(tokio::net::TcpStream::from_std(stream)?);
    let proxy = &proxy;
    let service = hyper::service::service_fn(|request: http::Request<_>| async move {
        let (_, body) = call(proxy, request.uri().path()).await?;
        Ok::<_, wasmtime::Error>(http::Response::new(Full::new(body)))
    });
    Ok(hyper::server::conn::http1::Builder::new().serve_connection(stream, service).await?)
}

async fn call(proxy: &ProxyPre<State>, path: &str) -> Result<(Store<State>, bytes::Bytes)> {
    let state =
        State(WasiCtx::builder().build(), WasiHttpCtx::new(), ResourceTable::new(), Offline);
    let mut store = Store::new(proxy.engine(), state);
    let proxy = proxy.instantiate_async(&mut store).await?;
    let body: Body = Empty::new().map_err(|never| match never {}).boxed_unsync();
    let request = http::Request::get(format!("http://localhost{path}")).body(body)?;
    let (sender, response) = tokio::sync::oneshot::channel();
    let request = store.data_mut().http().new_incoming_request(Scheme::Http, request)?;
    let out = store.data_mut().http().new_response_outparam(sender)?;
    let call = proxy.wasi_http_incoming_handler().call_handle(&mut store, request, out);
    let answer = async {
        let response = response.await??;
        ensure!(response.status() == 200, "the guest answered {}", response.status());
        Ok(response.into_body().collect().await?.to_bytes())
    };
    let ((), body) = tokio::try_join!(call, answer)?;
    Ok((store, body))
}
