//! How values and failures pass between Rust and JavaScript. `web/native.ts` has the other side's types.

use std::fmt::Display;

use rquickjs::{Ctx, Exception, FromJs, Function, IntoJs, TypedArray, Value};

pub type Result<T> = std::result::Result<T, Failure>;

/// JavaScript gets a `TypeError` with this message.
pub struct Failure(String);

impl<T: Display> From<T> for Failure {
    fn from(cause: T) -> Failure {
        Failure(cause.to_string())
    }
}

pub struct OrThrow<T>(pub Result<T>);

impl<'js, T: IntoJs<'js>> IntoJs<'js> for OrThrow<T> {
    fn into_js(self, ctx: &Ctx<'js>) -> rquickjs::Result<Value<'js>> {
        self.0.map_err(|Failure(message)| Exception::throw_type(ctx, &message))?.into_js(ctx)
    }
}

/// A `Uint8Array`.
pub struct Bytes(pub Vec<u8>);

impl std::ops::Deref for Bytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Bytes {
    pub fn of(bytes: impl AsRef<[u8]>) -> Bytes {
        Bytes(bytes.as_ref().to_vec())
    }
}

impl<'js> FromJs<'js> for Bytes {
    fn from_js(ctx: &Ctx<'js>, value: Value<'js>) -> rquickjs::Result<Bytes> {
        let array = TypedArray::<u8>::from_js(ctx, value)?;
        // SAFETY: no JavaScript runs before they are copied.
        Ok(Bytes::of(unsafe { array.as_bytes() }.unwrap_or_default()))
    }
}

impl<'js> IntoJs<'js> for Bytes {
    fn into_js(self, ctx: &Ctx<'js>) -> rquickjs::Result<Value<'js>> {
        TypedArray::<u8>::new_copy(ctx.clone(), self.0).map(TypedArray::into_value)
    }
}

/// A string whose characters stand for bytes, as in a header.
pub struct Latin1(pub Vec<u8>);

impl<'js> FromJs<'js> for Latin1 {
    fn from_js(ctx: &Ctx<'js>, value: Value<'js>) -> rquickjs::Result<Latin1> {
        Ok(Latin1(encoding_rs::mem::encode_latin1_lossy(&String::from_js(ctx, value)?).into()))
    }
}

impl<'js> IntoJs<'js> for Latin1 {
    fn into_js(self, ctx: &Ctx<'js>) -> rquickjs::Result<Value<'js>> {
        encoding_rs::mem::decode_latin1(&self.0).as_ref().into_js(ctx)
    }
}

type MakeFunction = dyn for<'js> FnOnce(Ctx<'js>) -> rquickjs::Result<Function<'js>>;

/// A function with state of its own, which is freed with it.
pub struct Closure(pub Box<MakeFunction>);

impl<'js> IntoJs<'js> for Closure {
    fn into_js(self, ctx: &Ctx<'js>) -> rquickjs::Result<Value<'js>> {
        self.0(ctx.clone()).map(Function::into_value)
    }
}

macro_rules! closure {
    ($function:expr) => {
        $crate::values::Closure(Box::new(move |ctx| {
            rquickjs::Function::new(ctx, rquickjs::function::MutFn::new($function))
        }))
    };
}

/// Defines `export`, which adds these functions to an object.
macro_rules! export {
    ($($name:ident($($argument:ident),*)),* $(,)?) => {
        pub fn export(native: &rquickjs::Object) -> rquickjs::Result<()> {
            $(
                let function = |$($argument),*| $crate::values::OrThrow($name($($argument),*));
                native.set(stringify!($name), rquickjs::function::Func::from(function))?;
            )*
            Ok(())
        }
    };
}

pub(crate) use {closure, export};
