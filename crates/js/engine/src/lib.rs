//! The JavaScript engine of Torpor's templates: QuickJS, and what `../web` needs for the web's APIs.
//!
//! It runs in two phases. At build time the exports of [`build`] load a service, with no host behind
//! the imports. Each call then starts from a snapshot of that memory, and enters at [`Guest::handle`].

mod build;
mod ciphers;
mod coding;
mod curves;
mod exchange;
mod hashes;
mod heap;
mod key_value;
mod locales;
mod modules;
mod rsa_keys;
mod sockets;
mod system;
mod text;
mod urls;
mod values;

use std::cell::OnceCell;
use std::mem::ManuallyDrop;

use rquickjs::function::IntoArgs;
use rquickjs::{CatchResultExt, CaughtError, Context, Ctx, FromJs, Function, Object, Persistent};
use wasip2::exports::http::incoming_handler::Guest;
use wasip2::http::types::{IncomingRequest, ResponseOutparam};

struct Engine {
    context: Context,
    /// The exports of `web/index.ts`.
    web: Persistent<Object<'static>>,
}

thread_local! {
    static ENGINE: OnceCell<ManuallyDrop<Engine>> = const { OnceCell::new() };
}

wasip2::http::proxy::export!(Engine);

impl Guest for Engine {
    fn handle(request: IncomingRequest, response: ResponseOutparam) {
        run(|ctx| call(ctx, "serve", exchange::accept(request, response)));
    }
}

fn context() -> Context {
    ENGINE.with(|engine| engine.get().expect("it has started").context.clone())
}

fn call<'js, T: FromJs<'js>>(
    ctx: &Ctx<'js>,
    export: &str,
    arguments: impl IntoArgs<'js>,
) -> rquickjs::Result<T> {
    let web = ENGINE.with(|engine| engine.get().expect("it has started").web.clone());
    web.restore(ctx)?.get::<_, Function>(export)?.call(arguments)
}

/// Starts a task, and runs the event loop until it has ended. A failure is printed, and gives false.
fn run(start: impl FnOnce(&Ctx) -> rquickjs::Result<()>) -> bool {
    context().with(|ctx| {
        let ran = start(&ctx).and_then(|()| {
            loop {
                while let Err(error) = ctx.drain_jobs() {
                    call::<()>(&ctx, "report", (error.into_value(&ctx),))?;
                }
                if !call::<bool>(&ctx, "turn", ())? {
                    return Ok(());
                }
            }
        });
        let text = |error| match error {
            CaughtError::Value(value) => value.get().unwrap_or_default(),
            other => other.to_string(),
        };
        ran.catch(&ctx).map_err(|error| system::print(true, text(error))).is_ok()
    })
}
