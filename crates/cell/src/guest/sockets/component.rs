//! The sockets of whole components. These functions replace Wasmtime's, which would open real ones.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use torpor_model::stream::Piece;
use wasmtime::component::{
    ComponentNamedList, Lift, Linker, LinkerInstance, Lower, Resource, ResourceType,
};
use wasmtime::{Result, StoreContextMut, format_err};
use wasmtime_wasi::p2::{
    DynInputStream, DynOutputStream, InputStream, Network, OutputStream, Pollable, StreamError,
    StreamResult, UdpSocket, subscribe,
};

use super::{ErrorCode, Failable, IpAddressFamily, IpSocketAddress, Lookup, Setting, Socket};
use crate::guest::direct::Source;
use crate::guest::stream::Waiter;
use crate::guest::{Holding, State, Stream};

type This = Resource<Socket>;
type Streams = (Resource<DynInputStream>, Resource<DynOutputStream>);
type Accepted = (This, Resource<DynInputStream>, Resource<DynOutputStream>);
type Addressed = (This, Resource<Network>, IpSocketAddress);

pub(in crate::guest) fn link(linker: &mut Linker<State>) -> Result<()> {
    link_tcp(Interface::of(linker, "tcp")?)?;
    Interface::of(linker, "tcp-create-socket")?
        .function("create-tcp-socket", |state, (family,)| {
            Ok(Failable::Ok(state.table.push(Socket::new(&state.link, family))?))
        })?;
    Interface::of(linker, "udp-create-socket")?.function(
        "create-udp-socket",
        |state, _: (IpAddressFamily,)| {
            Ok(Err::<Resource<UdpSocket>, _>(super::deny_udp(&state.link)))
        },
    )?;
    let mut names = Interface::of(linker, "ip-name-lookup")?;
    names.resource::<Lookup>("resolve-address-stream", drop)?;
    names.function("resolve-addresses", |state, (_, name): (Resource<Network>, String)| {
        Ok(match Lookup::start(&state.link, &name) {
            Ok(lookup) => Ok(state.table.push(lookup)?),
            Err(code) => Err(code),
        })
    })?;
    names.function("[method]resolve-address-stream.resolve-next-address", |state, (this,)| {
        Ok(state.table.get_mut::<Lookup>(&this)?.next_address())
    })
}

fn link_tcp(mut tcp: Interface) -> Result<()> {
    tcp.resource("tcp-socket", Socket::close)?;
    tcp.function("[method]tcp-socket.start-connect", |state, (this, _, to): Addressed| {
        Ok(state.table.get_mut(&this)?.start_connect(to))
    })?;
    tcp.function("[method]tcp-socket.finish-connect", finish_connect)?;
    tcp.method_with("shutdown", |it, directions| it.shutdown(directions))?;
    tcp.method("local-address", Socket::local_address)?;
    tcp.method("remote-address", Socket::remote_address)?;
    tcp.method("address-family", |it| it.family)?;

    tcp.function("[method]tcp-socket.start-bind", |state, (this, ..): Addressed| {
        Ok(state.table.get(&this)?.deny_serving())
    })?;
    tcp.method("start-listen", Socket::deny_serving)?;
    tcp.method_with("set-listen-backlog-size", |it, _: u64| it.deny_serving())?;
    tcp.method("finish-bind", |_| Failable::<()>::Err(ErrorCode::NotInProgress))?;
    tcp.method("finish-listen", |_| Failable::<()>::Err(ErrorCode::NotInProgress))?;
    tcp.method("accept", |_| Failable::<Accepted>::Err(ErrorCode::InvalidState))?;
    tcp.method("is-listening", |_| false)?;

    tcp.setting("keep-alive-enabled", Setting::KeepAlive, |it| it != 0)?;
    tcp.setting("keep-alive-idle-time", Setting::IdleTime, |it| it)?;
    tcp.setting("keep-alive-interval", Setting::Interval, |it| it)?;
    tcp.setting("keep-alive-count", Setting::Count, |it| it as u32)?;
    tcp.setting("hop-limit", Setting::HopLimit, |it| it as u8)?;
    tcp.setting("receive-buffer-size", Setting::ReceiveBuffer, |it| it)?;
    tcp.setting("send-buffer-size", Setting::SendBuffer, |it| it)
}

fn finish_connect(state: &mut State, (this,): (This,)) -> Result<Failable<Streams>> {
    let stream = match state.table.get_mut(&this)?.finish_connect() {
        Ok(stream) => stream,
        Err(code) => return Ok(Err(code)),
    };
    let input: DynInputStream = Box::new(Source::from(stream.clone()));
    let output: DynOutputStream = Box::new(Output(stream, state.link.holding.clone()));
    Ok(Ok((state.table.push_child(input, &this)?, state.table.push_child(output, &this)?)))
}

struct Interface<'a>(LinkerInstance<'a, State>);

impl Interface<'_> {
    fn of<'a>(linker: &'a mut Linker<State>, name: &str) -> Result<Interface<'a>> {
        linker.instance(&format!("wasi:sockets/{name}@0.2.12")).map(Interface)
    }

    fn function<A: ComponentNamedList + Lift + 'static, R: Lower + 'static>(
        &mut self,
        name: &str,
        body: impl Fn(&mut State, A) -> Result<R> + Send + Sync + 'static,
    ) -> Result<()> {
        self.0.func_wrap(name, move |mut store, it| Ok((body(store.data_mut(), it)?,)))
    }

    /// With its `subscribe`.
    fn resource<T: Pollable>(&mut self, name: &str, close: fn(T)) -> Result<()> {
        let dropped = move |mut store: StoreContextMut<State>, it| {
            Ok(store.data_mut().table.delete(Resource::new_own(it)).map(close)?)
        };
        self.0.resource(name, ResourceType::host::<T>(), dropped)?;
        self.function(&format!("[method]{name}.subscribe"), |state, (this,): (Resource<T>,)| {
            subscribe(&mut state.table, this)
        })
    }

    fn method<R: Lower + 'static>(
        &mut self,
        name: &str,
        body: impl Fn(&Socket) -> R + Send + Sync + 'static,
    ) -> Result<()> {
        self.function(&format!("[method]tcp-socket.{name}"), move |state, (this,): (This,)| {
            Ok(body(state.table.get(&this)?))
        })
    }

    fn method_with<A: Lift + 'static>(
        &mut self,
        name: &str,
        body: impl Fn(&mut Socket, A) -> Failable + Send + Sync + 'static,
    ) -> Result<()> {
        self.function(&format!("[method]tcp-socket.{name}"), move |state, (this, it): (This, A)| {
            Ok(body(state.table.get_mut(&this)?, it))
        })
    }

    fn setting<T: Lift + Lower + Into<u64> + 'static>(
        &mut self,
        name: &str,
        setting: Setting,
        narrow: fn(u64) -> T,
    ) -> Result<()> {
        self.method(name, move |it| Failable::Ok(narrow(it.get(setting))))?;
        self.method_with(&format!("set-{name}"), move |it, value: T| it.set(setting, value))
    }
}

#[async_trait::async_trait]
impl Pollable for Socket {
    async fn ready(&mut self) {
        poll_fn(|context| self.poll(context.waker())).await
    }
}

#[async_trait::async_trait]
impl Pollable for Lookup {
    async fn ready(&mut self) {
        poll_fn(|context| self.poll(context.waker())).await
    }
}

#[async_trait::async_trait]
impl Pollable for Source {
    async fn ready(&mut self) {
        poll_fn(|context| {
            self.stream.iter().for_each(|it| it.watch(Waiter::Reader, context.waker()));
            Source::read(self, 0).map(drop)
        })
        .await
    }
}

impl InputStream for Source {
    fn read(&mut self, bytes_max: usize) -> StreamResult<Bytes> {
        match Source::read(self, bytes_max) {
            Poll::Pending => Ok(Bytes::new()),
            Poll::Ready(Ok(Piece::Data(bytes))) => Ok(bytes),
            Poll::Ready(Ok(Piece::End(_))) => Err(StreamError::Closed),
            Poll::Ready(Err(code)) => Err(StreamError::LastOperationFailed(format_err!(code))),
        }
    }
}

struct Output(Arc<Stream>, Arc<Holding>);

#[async_trait::async_trait]
impl Pollable for Output {
    async fn ready(&mut self) {
        poll_fn(|context| self.0.poll_room(context)).await;
    }
}

impl OutputStream for Output {
    fn check_write(&mut self) -> StreamResult<usize> {
        let has_room = self.0.has_room().ok_or(StreamError::Closed)?;
        Ok(if has_room { self.1.write_bytes_max() } else { 0 })
    }

    fn write(&mut self, bytes: Bytes) -> StreamResult<()> {
        if bytes.len() > self.1.write_bytes_max() {
            return Err(StreamError::trap("a write was over its permit"));
        }
        self.check_write()?;
        self.0.write(&bytes).map_err(|problem| StreamError::Trap(problem.into()))
    }

    fn flush(&mut self) -> StreamResult<()> {
        self.check_write().map(drop)
    }
}
