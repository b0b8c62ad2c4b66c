//! What `torpor-snapshot` calls before it takes a snapshot, in a build or on a node. The component does not export these.

use std::mem::ManuallyDrop;

use rquickjs::{Context, Ctx, Module, Object, Persistent, Runtime};

use crate::values::Bytes;
use crate::*;

/// QuickJS sees only the stack in linear memory. Calls reach this shortly before the host's own limit.
const STACK_BYTES: usize = 160 << 10;
/// QuickJS asks whether to go on after every 10,000 calls and jumps back.
const QUESTIONS_MAX: u32 = 100_000;
/// Most calls end before they have taken this much, and so need no collection of cycles.
const UNCOLLECTED_BYTES: usize = 4 << 20;

const WEB: &str = include_str!(env!("WEB_BUNDLE"));
/// Nodes tell an old engine by this text. When a release mends wrong answers, add it to
/// `OLD_ENGINES` in `torpor-cell`, and raise its number here.
const KEY_VALUE: &str = "export { open } from 'torpor:web@4'";

/// Room for the argument of `torpor_load` or `torpor_warm_up`.
#[unsafe(no_mangle)]
extern "C" fn torpor_reserve(length: usize) -> *mut u8 {
    Box::into_raw(vec![0u8; length].into_boxed_slice()).cast()
}

/// # Safety
/// They come from one use of [`torpor_reserve`].
unsafe fn reserved(start: *mut u8, length: usize) -> Vec<u8> {
    // SAFETY: that made a box of this length, and gave it up.
    unsafe { Vec::from_raw_parts(start, length, length) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn torpor_load(source: *mut u8, length: usize) -> bool {
    // SAFETY: the caller has reserved it.
    let source = unsafe { reserved(source, length) };
    let is_loaded = run(|ctx| {
        let (module, evaluated) = Module::declare(ctx.clone(), "app.js", source)?.eval()?;
        call(ctx, "load", (module.namespace()?, evaluated))
    });
    // Warm-ups then leave the shapes of the service's own objects. The settings must stay mortal, to be forgotten.
    heap::immortalize_names(&context());
    is_loaded
}

/// It comes before any `torpor_reserve`, so that all services have these objects at the same addresses.
#[unsafe(no_mangle)]
extern "C" fn torpor_start() {
    let runtime = Runtime::new_with_alloc(heap::Heap).expect("there is memory");
    runtime.set_max_stack_size(STACK_BYTES);
    runtime.set_loader(modules::Imports, modules::Imports);
    let mut questions = 0..QUESTIONS_MAX;
    runtime.set_interrupt_handler(Some(Box::new(move || {
        if questions.next().is_none() {
            _ = system::print(true, "It does not end: look for an endless loop.".into());
            std::process::abort();
        }
        false
    })));
    let context = Context::full(&runtime).expect("there is memory");
    let web = context.with(|ctx| install(&ctx).catch(&ctx).expect("the web's APIs load"));
    ENGINE.with(|engine| _ = engine.set(ManuallyDrop::new(Engine { context, web })));
    runtime.set_host_promise_rejection_tracker(Some(Box::new(|ctx, promise, reason, handled| {
        _ = call::<()>(&ctx, "trackRejection", (promise, reason, handled)).catch(&ctx);
    })));
    // So a service's image differs less from the next one's.
    heap::immortalize(&crate::context());
}

fn install(ctx: &Ctx) -> rquickjs::Result<Persistent<Object<'static>>> {
    let native = Object::new(ctx.clone())?;
    for export in [
        ciphers::export,
        coding::export,
        curves::export,
        exchange::export,
        hashes::export,
        key_value::export,
        locales::export,
        modules::export,
        rsa_keys::export,
        sockets::export,
        system::export,
        text::export,
        urls::export,
    ] {
        export(&native)?;
    }
    ctx.globals().set("native", native)?;
    let (web, evaluated) = Module::declare(ctx.clone(), "torpor:web@4", WEB)?.eval()?;
    evaluated.finish::<()>()?;
    Module::evaluate(ctx.clone(), "torpor:key-value", KEY_VALUE)?.finish::<()>()?;
    Ok(Persistent::save(ctx, web.namespace()?))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn torpor_warm_up(request: *mut u8, length: usize) -> bool {
    // SAFETY: the caller has reserved it.
    let request = unsafe { reserved(request, length) };
    system::forget_seed();
    run(|ctx| call(ctx, "warmUp", (Bytes(request),)))
}

#[unsafe(no_mangle)]
extern "C" fn torpor_settings_read() {
    finish("printNamesRead");
}

fn finish(step: &str) {
    context().with(|ctx| call::<()>(&ctx, step, ()).expect("it runs no code of the service"));
}

/// Gives the top of the stack, below which memory holds only leftovers.
#[unsafe(no_mangle)]
extern "C" fn torpor_seal() -> *const u8 {
    unsafe extern "C" {
        static __stack_high: u8;
    }
    finish("forgetSettings");
    finish("seal");
    let context = context();
    let runtime = context.runtime();
    runtime.set_interrupt_handler(None);
    heap::immortalize(&context);
    runtime.set_gc_threshold(runtime.memory_usage().malloc_size as usize + UNCOLLECTED_BYTES);
    system::forget_seed();
    heap::seal(&context);
    &raw const __stack_high
}
