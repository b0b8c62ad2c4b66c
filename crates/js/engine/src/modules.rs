//! The modules that a service can import, and what Node's library needs of the engine.
//!
//! Their sources lie in the engine's data, which all services share. Only those that a service imports are compiled.

use std::ffi::CString;

use memchr::memmem;
use rquickjs::function::Func;
use rquickjs::loader::{ImportAttributes, Loader, Resolver};
use rquickjs::{Ctx, Module, Object, TypedArray, Value, qjs};

use crate::values::{Bytes, Latin1};

/// Names and sources in turn, each between two zeros. `modules/pack.js` writes it.
static PACK: &[u8] = include_bytes!(env!("MODULE_PACK"));

unsafe extern "C" {
    // From patches/36-async-context.patch.
    fn JS_GetAsyncContext(ctx: *mut qjs::JSContext) -> qjs::JSValue;
    fn JS_SetAsyncContext(ctx: *mut qjs::JSContext, value: qjs::JSValue);
}

pub fn export(native: &Object) -> rquickjs::Result<()> {
    native.set("async_context", Func::from(async_context))?;
    native.set("compare_bytes", Func::from(compare_bytes))?;
    native.set("find_bytes", Func::from(find_bytes))?;
    native.set("has_packed", Func::from(|name: String| source_of(&name).is_some()))?;
    native.set("is_proxy", Func::from(|value: Value| value.is_proxy()))?;
    native.set("latin1_bytes", Func::from(|text: Latin1| Bytes(text.0)))?;
    native.set("packed", Func::from(packed))?;
    native.set("promise_state", Func::from(promise_state))?;
    native.set("proxy_parts", Func::from(proxy_parts))?;
    native.set("set_async_context", Func::from(set_async_context))
}

/// Asks `web/modules.ts` for the text of each module that is not loaded yet.
pub struct Imports;

impl Resolver for Imports {
    fn resolve<'js>(
        &mut self,
        _: &Ctx<'js>,
        _base: &str,
        name: &str,
        _: Option<ImportAttributes<'js>>,
    ) -> rquickjs::Result<String> {
        Ok(name.into())
    }
}

impl Loader for Imports {
    fn load<'js>(
        &mut self,
        ctx: &Ctx<'js>,
        name: &str,
        _: Option<ImportAttributes<'js>>,
    ) -> rquickjs::Result<Module<'js>> {
        Module::declare(ctx.clone(), name, crate::call::<String>(ctx, "moduleText", (name,))?)
    }
}

/// It ends with a zero.
fn source_of(name: &str) -> Option<&'static [u8]> {
    let mut ends = memchr::memchr_iter(0, PACK);
    let mut start = ends.next()?;
    loop {
        let (middle, end) = (ends.next()?, ends.next()?);
        if &PACK[start + 1..middle] == name.as_bytes() {
            return Some(&PACK[middle + 1..=end]);
        }
        start = end;
    }
}

/// Evaluates a source of the pack. Its functions do not keep their texts, which would double their size.
fn packed(ctx: Ctx<'_>, name: String) -> rquickjs::Result<Value<'_>> {
    let Some(source) = source_of(&name) else { return Ok(Value::new_undefined(ctx)) };
    let file = CString::new(if name.contains(':') { name } else { format!("node:{name}") })?;
    let (raw, mut length) = (ctx.as_raw().as_ptr(), 0);
    // SAFETY: the source ends with a zero, each value is used while it is owned, and the bytecode is QuickJS's own.
    let value = unsafe {
        let (start, flags) = (source.as_ptr().cast(), qjs::JS_EVAL_FLAG_COMPILE_ONLY as _);
        let compiled = qjs::JS_Eval(raw, start, (source.len() - 1) as _, file.as_ptr(), flags);
        if qjs::JS_IsException(compiled) {
            return Err(rquickjs::Error::Exception);
        }
        let flags = qjs::JS_WRITE_OBJ_BYTECODE | qjs::JS_WRITE_OBJ_STRIP_SOURCE;
        let bytecode = qjs::JS_WriteObject(raw, &mut length, compiled, flags as _);
        qjs::JS_FreeValue(raw, compiled);
        if bytecode.is_null() {
            return Err(rquickjs::Error::Exception);
        }
        let stripped = qjs::JS_ReadObject(raw, bytecode, length, qjs::JS_READ_OBJ_BYTECODE as _);
        qjs::js_free(raw, bytecode.cast());
        Value::from_raw(ctx, qjs::JS_EvalFunction(raw, stripped))
    };
    if value.is_exception() { Err(rquickjs::Error::Exception) } else { Ok(value) }
}

/// What a promise's callback gets back, as it was when the callback was attached.
fn async_context(ctx: Ctx<'_>) -> Value<'_> {
    // SAFETY: it gives a value of its own.
    unsafe { Value::from_raw(ctx.clone(), JS_GetAsyncContext(ctx.as_raw().as_ptr())) }
}

fn set_async_context(value: Value) {
    // SAFETY: it takes a reference of its own.
    unsafe { JS_SetAsyncContext(value.ctx().as_raw().as_ptr(), value.as_raw()) }
}

/// 0 while it is pending, 1 or 2 once it is fulfilled or rejected, and its result. Nothing for any other value.
fn promise_state<'js>(value: Value<'js>) -> Option<Vec<Value<'js>>> {
    let (ctx, raw) = (value.ctx(), value.ctx().as_raw().as_ptr());
    // SAFETY: it is a promise, and the result is a value of its own.
    value.is_promise().then(|| unsafe {
        let state = Value::new_int(ctx.clone(), qjs::JS_PromiseState(raw, value.as_raw()) as _);
        vec![state, Value::from_raw(ctx.clone(), qjs::JS_PromiseResult(raw, value.as_raw()))]
    })
}

/// Its target and its handler. Nothing for any other value.
fn proxy_parts<'js>(value: Value<'js>) -> rquickjs::Result<Option<Vec<Object<'js>>>> {
    value.as_proxy().map(|it| Ok(vec![it.target()?, it.handler()?])).transpose()
}

/// `work` runs no JavaScript, and so needs no copies.
fn with_both<T>(
    one: &TypedArray<u8>,
    other: &TypedArray<u8>,
    work: impl Fn(&[u8], &[u8]) -> T,
) -> T {
    // SAFETY: nothing can change them meanwhile.
    unsafe { work(one.as_bytes().unwrap_or_default(), other.as_bytes().unwrap_or_default()) }
}

fn compare_bytes(one: TypedArray<u8>, other: TypedArray<u8>) -> i32 {
    with_both(&one, &other, |one, other| one.cmp(other) as i32)
}

fn find_bytes(haystack: TypedArray<u8>, needle: TypedArray<u8>, is_first: bool) -> Option<usize> {
    with_both(&haystack, &needle, if is_first { memmem::find } else { memmem::rfind })
}
