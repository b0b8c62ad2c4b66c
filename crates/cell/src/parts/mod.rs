//! The three records of a split component, and the way back from them to the upload.
//!
//! | Record | Its name | `run` | `rest` |
//! |---|---|---|---|
//! | Engine, shared | From its skeleton | Native code | The skeleton |
//! | Base, shared | From its content | Common data | Common custom sections |
//! | Service | The upload's digest | Its image | Its recipe |
//!
//! A shared record is named by the hash of bytes that are no component, so no upload has its name.

mod archives;
mod packer;
mod prepared;

use anyhow::Context;
use bytes::Bytes;
use torpor_model::Digest;
use torpor_packs::{Codec, Draft, Header, Record};
use torpor_split::{Base, BaseMemory, BaseNotes, Image, Recipe, Split, Stored};

pub use torpor_split::packing_bytes;

pub use self::packer::{Packed, Packer, Plan};
pub(crate) use self::prepared::open_image;
pub use self::prepared::preparer_record;
use crate::Compiled;
use crate::artifact::{HEADER_BYTES, fingerprint};
use crate::engine::Executable;

/// With less native code, a record has its data twice, so that the upload outlives any damage to its `run`.
const LARGE_CODE_BYTES_MIN: usize = 4 << 20;

/// The shape of engines that are slow to compile and to load.
pub(crate) const LARGE_ENGINES: Digest = Digest(*b"torpor: the engines that are big");

pub fn is_large_engine(skeleton: &[u8]) -> bool {
    skeleton.len() >= 1 << 20
}

/// What a split service runs on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Needs {
    pub engine: Digest,
    pub base: Digest,
}

impl Needs {
    /// None for a component that was compiled whole.
    pub fn of(header: &Header) -> Option<Needs> {
        let [engine, base] = header.needs[..].try_into().ok()?;
        Some(Needs { engine, base })
    }

    /// Of the services that are built on this base.
    pub fn on(base: &Record) -> Option<Needs> {
        let engine = BaseNotes::decode(&base.rest().ok()?).ok()?.engine;
        Some(Needs { engine, base: base.name() })
    }
}

pub fn engine_name(skeleton: &[u8]) -> Digest {
    shared_name("engine", &[skeleton])
}

fn shared_name(kind: &str, contents: &[&[u8]]) -> Digest {
    let mut text = format!("torpor {kind}").into_bytes();
    contents.iter().for_each(|content| text.extend(Digest::of(content).0));
    Digest::of(&text)
}

/// A component that shares nothing.
pub fn whole_record(name: Digest, upload: &[u8], compiled: &Compiled) -> Record {
    let (run, run_codec, engine) = (&compiled.artifact[..], Codec::Lz4, Some(fingerprint()));
    let data = Executable::data(&run[HEADER_BYTES..]);
    let is_large = run.len() - data.len() >= LARGE_CODE_BYTES_MIN;
    let repeated = is_large.then(|| HEADER_BYTES + data.start..HEADER_BYTES + data.end);
    let draft = Draft {
        name,
        engine,
        shared: false,
        shape: None,
        needs: &[],
        run,
        run_codec,
        rest: upload,
    };
    archives::for_whole(draft.seal_with_cold(&compiled.cold, repeated), upload)
}

/// `artifact` was compiled from [`crate::Source::Skeleton`].
pub fn engine_record(skeleton: &[u8], artifact: &[u8]) -> Record {
    let draft = Draft {
        name: engine_name(skeleton),
        engine: Some(fingerprint()),
        shared: true,
        shape: is_large_engine(skeleton).then_some(LARGE_ENGINES),
        needs: &[],
        run: artifact,
        run_codec: Codec::Lz4,
        rest: skeleton,
    };
    draft.seal()
}

/// Later uploads find it by its `shape`, if it has one.
fn base_record(base: &Base, shape: Option<Digest>) -> Record {
    let (run, rest) = (&base.memory.encode(), &base.notes.encode());
    let name = shared_name("base", &[run, rest]);
    let run_codec = Codec::Zstd;
    let draft = Draft { name, engine: None, shared: true, shape, needs: &[], run, run_codec, rest };
    archives::for_base(draft.seal(), rest, &base.notes)
}

fn read_base(record: &Record) -> anyhow::Result<Base> {
    let (memory, notes) =
        (BaseMemory::decode(&record.run()?)?, BaseNotes::decode(&record.rest()?)?);
    Ok(Base { memory, notes })
}

fn service_record(name: Digest, upload: &[u8], split: &Split, needs: Needs, base: &Base) -> Record {
    let (needs, run) = (&[needs.engine, needs.base], &Image::new(split, &base.memory).encode());
    let rest = &Recipe::new(split, &base.notes).encode();
    let run_codec = Codec::Raw;
    let draft =
        Draft { name, engine: None, shared: false, shape: None, needs, run, run_codec, rest };
    archives::for_service(draft.seal(), rest, upload, &base.notes)
}

/// The bytes that were uploaded as `name`, exactly. It needs no native code. Blocks.
pub fn original(name: Digest, read: impl Fn(Digest) -> Option<Record>) -> anyhow::Result<Bytes> {
    let read = |name| read(name).with_context(|| format!("{name} is not stored here"));
    let record = read(name)?;
    let upload = match Needs::of(record.header()) {
        None => record.rest()?,
        Some(needs) => {
            rebuild(&record, &read(needs.engine)?.rest()?, &read_base(&read(needs.base)?)?)?
        }
    };
    anyhow::ensure!(Digest::of(&upload) == name, "{name} is damaged");
    Ok(upload)
}

fn rebuild(service: &Record, skeleton: &[u8], base: &Base) -> anyhow::Result<Bytes> {
    let memory = [&base.memory.blocks, &Image::decode(service.run()?)?.patch.blocks()?];
    Ok(Recipe::decode(&service.rest()?)?.follow(skeleton, memory, &base.notes)?.into())
}
