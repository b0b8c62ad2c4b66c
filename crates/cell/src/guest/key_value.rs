//! `wasi:keyvalue`: its store, atomics and batch, each function as one host call.
//!
//! Toolchains use two drafts. `draft2` has signed counters and compare-and-swap; the older `draft`
//! has unsigned counters, numbers for cursors, and another result for `get-many`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use torpor_model::grants::STORE_NAME_BYTES_MAX;
use torpor_model::host_call::{HostCall, HostFailure, HostReply};
use torpor_model::key_value::{KeyValueCall, KeyValueOp as Op, KeyValueReply as Reply};
use torpor_model::{Code, Problem};
use wasmtime::component::types::{ComponentItem, Type};
use wasmtime::component::{
    Component, ComponentType, Linker, LinkerInstance, Lower, Resource, ResourceType,
};
use wasmtime::{Result, StoreContextMut};
use xxhash_rust::xxh3::xxh3_64;

use super::State;
use super::host_link::HostLink;

const DRAFT: &str = "0.2.0-draft";
const DRAFT_2: &str = "0.2.0-draft2";

#[derive(ComponentType, Lower)]
#[component(variant)]
pub(super) enum Error {
    #[component(name = "no-such-store")]
    #[expect(dead_code, reason = "every store that is granted exists")]
    NoSuchStore,
    #[component(name = "access-denied")]
    AccessDenied,
    #[component(name = "other")]
    Other(String),
}

/// The text ends in the code.
impl From<Problem> for Error {
    fn from(problem: Problem) -> Error {
        Error::Other(problem.to_string())
    }
}

#[derive(ComponentType, Lower)]
#[component(variant)]
enum CasError {
    #[component(name = "store-error")]
    Store(Error),
    #[component(name = "cas-failed")]
    Failed(Resource<Cas>),
}

#[derive(ComponentType, Lower)]
#[component(record)]
pub(super) struct Keys<Cursor> {
    pub keys: Vec<String>,
    pub cursor: Option<Cursor>,
}

pub(super) type Answer<T> = std::result::Result<T, Error>;
type Pairs = Vec<(String, Vec<u8>)>;
type Handle = Resource<Bucket>;

/// Its functions take it, so that their futures borrow nothing. Copies are the same handle.
#[derive(Clone)]
pub(super) struct Bucket(Arc<Opened>);

struct Opened {
    link: Arc<HostLink>,
    name: String,
    /// What the older draft's cursors stand for. Each took a host call, which bounds them.
    cursors: Mutex<BTreeMap<u64, String>>,
}

/// A key, and the value that it held when it was read.
pub(super) struct Cas {
    bucket: Bucket,
    key: String,
    pub current: Option<Bytes>,
}

pub(super) enum Unswapped {
    Store(Error),
    /// The interface promises a handle with the latest value, for another try.
    Changed(Cas),
}

/// One character too many is enough for the node to deny it.
pub(super) fn store_name(given: &str) -> String {
    given[..given.ceil_char_boundary(STORE_NAME_BYTES_MAX + 1)].into()
}

impl Bucket {
    pub async fn open(link: Arc<HostLink>, name: &str) -> Answer<Bucket> {
        let name = store_name(name);
        let bucket = Bucket(Arc::new(Opened { link, name, cursors: Mutex::default() }));
        bucket.ask(Op::Open).await.map(|_| bucket)
    }

    async fn ask(&self, op: Op) -> Answer<Reply> {
        let call = KeyValueCall { store: self.0.name.clone(), op };
        // The node checks this too. What is oversized should not travel there first.
        call.validate()?;
        match self.0.link.call(HostCall::KeyValue(call)).await {
            Ok(HostReply::KeyValue(reply)) => Ok(reply),
            Err(HostFailure::Denied(_)) => Err(Error::AccessDenied),
            Err(HostFailure::Problem(problem)) => Err(problem.into()),
            other => unreachable!("{other:?} answers no key-value call"),
        }
    }

    async fn flag(&self, op: Op) -> Answer<bool> {
        let Reply::Flag(flag) = self.ask(op).await? else { unreachable!("it gets a flag") };
        Ok(flag)
    }

    async fn count(&self, op: Op) -> Answer<i64> {
        let Reply::Counter(counter) = self.ask(op).await? else {
            unreachable!("it gets a counter")
        };
        Ok(counter)
    }

    pub async fn set(self, pairs: Vec<(String, Bytes)>) -> Answer<()> {
        self.ask(Op::Set(pairs)).await.map(drop)
    }

    pub async fn delete(self, keys: Vec<String>) -> Answer<()> {
        self.ask(Op::Delete(keys)).await.map(drop)
    }

    pub async fn exists(self, key: String) -> Answer<bool> {
        self.flag(Op::Exists(key)).await
    }

    pub async fn get(self, key: String) -> Answer<Option<Bytes>> {
        Ok(self.get_many(vec![key]).await?.pop().and_then(|(_, value)| value))
    }

    pub async fn get_many(self, keys: Vec<String>) -> Answer<Vec<(String, Option<Bytes>)>> {
        let Reply::Values(values) = self.ask(Op::Get(keys.clone())).await? else {
            unreachable!("it gets values")
        };
        Ok(keys.into_iter().zip(values).collect())
    }

    /// The `get-many` of the older draft.
    pub async fn get_pairs(self, keys: Vec<String>) -> Answer<Vec<Option<(String, Bytes)>>> {
        Ok(self.get_many(keys).await?.into_iter().map(|(key, it)| Some((key, it?))).collect())
    }

    pub async fn keys(self, cursor: Option<String>) -> Answer<Keys<String>> {
        let Reply::Keys { keys, cursor } = self.ask(Op::Keys { cursor }).await? else {
            unreachable!("it gets keys")
        };
        Ok(Keys { keys, cursor })
    }

    pub async fn increment(self, key: String, delta: i64) -> Answer<i64> {
        self.count(Op::Increment { key, delta }).await
    }

    pub async fn increment_unsigned(self, key: String, delta: u64) -> Answer<u64> {
        self.count(Op::IncrementUnsigned { key, delta }).await.map(i64::cast_unsigned)
    }

    pub async fn watch(self, key: String) -> Answer<Cas> {
        let current = self.clone().get(key.clone()).await?;
        Ok(Cas { bucket: self, key, current })
    }

    pub async fn numbered_keys(self, cursor: Option<u64>) -> Answer<Keys<u64>> {
        let from = match cursor.filter(|number| *number != 0) {
            Some(number) => Some(self.key_with(number).await?),
            None => None,
        };
        let Keys { keys, cursor } = self.clone().keys(from).await?;
        let number = cursor.as_deref().map(number_of);
        self.cursors().extend(number.zip(cursor));
        Ok(Keys { keys, cursor: number })
    }

    /// A number from another handle is looked for among all keys.
    async fn key_with(&self, number: u64) -> Answer<String> {
        let (mut found, mut from) = (self.cursors().get(&number).cloned(), None);
        while found.is_none() {
            let Keys { keys, cursor } = self.clone().keys(from).await?;
            found = keys.into_iter().find(|key| number_of(key) == number);
            let Some(next) = cursor else { break };
            from = Some(next);
        }
        Ok(found
            .ok_or_else(|| Code::InvalidRequest.because("the store has no key for the cursor"))?)
    }

    fn cursors(&self) -> MutexGuard<'_, BTreeMap<u64, String>> {
        self.0.cursors.lock().expect("a panic ends the host")
    }
}

/// The older draft's number for a cursor, which is a key. No key has 0, which stands for the start.
fn number_of(key: &str) -> u64 {
    xxh3_64(key.as_bytes()) | 1
}

impl Cas {
    pub async fn swap(self, value: Bytes) -> std::result::Result<(), Unswapped> {
        let Cas { bucket, key, current } = self;
        let swap = Op::Swap { key: key.clone(), expected: current, value };
        if bucket.flag(swap).await.map_err(Unswapped::Store)? {
            return Ok(());
        }
        Err(bucket.watch(key).await.map_or_else(Unswapped::Store, Unswapped::Changed))
    }
}

impl State {
    fn key_value(&self, bucket: &Handle) -> Result<Bucket> {
        Ok(self.table.get(bucket)?.clone())
    }

    fn hand_out<T: Send + 'static>(&mut self, made: Answer<T>) -> Result<Answer<Resource<T>>> {
        Ok(match made {
            Ok(resource) => Ok(self.table.push(resource)?),
            Err(error) => Err(error),
        })
    }
}

/// Defines a function whose body may wait, and has the call's state and the guest's arguments.
macro_rules! define {
    ($instance:ident, $name:literal, |$state:ident $(, $argument:ident: $type:ty)*| $body:expr) => {
        $instance.func_wrap_async(
            $name,
            |mut context: StoreContextMut<State>, ($($argument,)*): ($($type,)*)| {
                Box::new(async move {
                    let $state = context.data_mut();
                    Ok(($body,))
                })
            },
        )?
    };
}

fn resource<T: Send + 'static>(instance: &mut LinkerInstance<State>, name: &str) -> Result<()> {
    instance.resource(name, ResourceType::host::<T>(), |mut context, handle| {
        context.data_mut().table.delete(Resource::<T>::new_own(handle))?;
        Ok(())
    })
}

pub(super) fn link(linker: &mut Linker<State>) -> Result<()> {
    for draft in [DRAFT, DRAFT_2] {
        link_store(linker.instance(&format!("wasi:keyvalue/store@{draft}"))?, draft)?;
        link_batch(linker.instance(&format!("wasi:keyvalue/batch@{draft}"))?, draft)?;
    }
    link_atomics(linker.instance(&format!("wasi:keyvalue/atomics@{DRAFT_2}"))?)?;
    let mut older = linker.instance(&format!("wasi:keyvalue/atomics@{DRAFT}"))?;
    define!(older, "increment", |state, bucket: Handle, key: String, delta: u64| {
        state.key_value(&bucket)?.increment_unsigned(key, delta).await
    });
    Ok(())
}

fn link_store(mut store: LinkerInstance<State>, draft: &str) -> Result<()> {
    resource::<Bucket>(&mut store, "bucket")?;
    define!(store, "open", |state, name: String| {
        let opened = Bucket::open(state.link.clone(), &name).await;
        state.hand_out(opened)?
    });
    define!(store, "[method]bucket.get", |state, bucket: Handle, key: String| {
        state.key_value(&bucket)?.get(key).await.map(|value| value.map(Vec::from))
    });
    define!(store, "[method]bucket.set", |state, bucket: Handle, key: String, value: Vec<u8>| {
        state.key_value(&bucket)?.set(vec![(key, value.into())]).await
    });
    define!(store, "[method]bucket.delete", |state, bucket: Handle, key: String| {
        state.key_value(&bucket)?.delete(vec![key]).await
    });
    define!(store, "[method]bucket.exists", |state, bucket: Handle, key: String| {
        state.key_value(&bucket)?.exists(key).await
    });
    if draft == DRAFT_2 {
        define!(store, "[method]bucket.list-keys", |state, bucket: Handle, at: Option<String>| {
            state.key_value(&bucket)?.keys(at).await
        });
    } else {
        define!(store, "[method]bucket.list-keys", |state, bucket: Handle, at: Option<u64>| {
            state.key_value(&bucket)?.numbered_keys(at).await
        });
    }
    Ok(())
}

/// Two shapes of `get-many` go by the name of `draft2`. Says whether `component` imports the one of the
/// older draft, which is also the standard's.
pub(crate) fn has_older_batch(component: &Component) -> bool {
    let (name, engine) = (format!("wasi:keyvalue/batch@{DRAFT_2}"), component.engine());
    let has_optional_pairs = || {
        let ComponentItem::ComponentInstance(batch) =
            component.component_type().get_import(engine, &name)?.ty
        else {
            return None;
        };
        let ComponentItem::ComponentFunc(get_many) = batch.get_export(engine, "get-many")?.ty
        else {
            return None;
        };
        let Type::Result(result) = get_many.results().next()? else { return None };
        let Type::List(list) = result.ok()? else { return None };
        matches!(list.ty(), Type::Option(_)).then_some(())
    };
    has_optional_pairs().is_some()
}

/// A linker with that shape, if `component` needs it.
pub(super) fn for_other_shape(
    linker: &Linker<State>,
    component: &Component,
) -> Result<Option<Linker<State>>> {
    if !has_older_batch(component) {
        return Ok(None);
    }
    let (mut linker, name) = (linker.clone(), format!("wasi:keyvalue/batch@{DRAFT_2}"));
    link_batch(linker.allow_shadowing(true).instance(&name)?, DRAFT)?;
    Ok(Some(linker))
}

fn link_batch(mut batch: LinkerInstance<State>, draft: &str) -> Result<()> {
    define!(batch, "set-many", |state, bucket: Handle, pairs: Pairs| {
        let pairs = pairs.into_iter().map(|(key, value)| (key, value.into())).collect();
        state.key_value(&bucket)?.set(pairs).await
    });
    define!(batch, "delete-many", |state, bucket: Handle, keys: Vec<String>| {
        state.key_value(&bucket)?.delete(keys).await
    });
    if draft == DRAFT_2 {
        define!(batch, "get-many", |state, bucket: Handle, keys: Vec<String>| {
            let found = state.key_value(&bucket)?.get_many(keys).await;
            let plain = |(key, value): (String, Option<Bytes>)| (key, value.map(Vec::from));
            found.map(|found| Vec::from_iter(found.into_iter().map(plain)))
        });
    } else {
        define!(batch, "get-many", |state, bucket: Handle, keys: Vec<String>| {
            let found = state.key_value(&bucket)?.get_pairs(keys).await;
            let plain =
                |it: Option<(String, Bytes)>| it.map(|(key, value)| (key, Vec::from(value)));
            found.map(|found| Vec::from_iter(found.into_iter().map(plain)))
        });
    }
    Ok(())
}

fn link_atomics(mut atomics: LinkerInstance<State>) -> Result<()> {
    resource::<Cas>(&mut atomics, "cas")?;
    define!(atomics, "increment", |state, bucket: Handle, key: String, delta: i64| {
        state.key_value(&bucket)?.increment(key, delta).await
    });
    define!(atomics, "[static]cas.new", |state, bucket: Handle, key: String| {
        let watched = state.key_value(&bucket)?.watch(key).await;
        state.hand_out(watched)?
    });
    define!(atomics, "[method]cas.current", |state, cas: Resource<Cas>| {
        Answer::Ok(state.table.get(&cas)?.current.as_deref().map(Vec::from))
    });
    define!(atomics, "swap", |state, cas: Resource<Cas>, value: Vec<u8>| {
        match state.table.delete(cas)?.swap(value.into()).await {
            Ok(()) => Ok(()),
            Err(Unswapped::Store(error)) => Err(CasError::Store(error)),
            Err(Unswapped::Changed(latest)) => Err(CasError::Failed(state.table.push(latest)?)),
        }
    });
    Ok(())
}
