//! `wasi:filesystem`, on the archives. Nothing can be written.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::mem::MaybeUninit;

use wasip2::filesystem::types::{DescriptorType, ErrorCode};

use super::{List, Opened, Outcome, STDERR, forget, keep, shims, streams, system, with};
use crate::archives::{self, Entry};
use crate::format::{self, FOLDER, Kind, PART_BYTES};

const READ: u8 = 1;
const WRITE: u32 = 2;
const CREATE_OR_TRUNCATE: u32 = 1 | 8;
const MUST_BE_FOLDER: u32 = 2;

type Result<T> = std::result::Result<T, ErrorCode>;
type Out<'a, T> = &'a mut MaybeUninit<Outcome<T, ErrorCode>>;

#[derive(Clone)]
pub struct Descriptor {
    path: Vec<u8>,
    entry: Entry,
}

pub struct Stream {
    entry: Entry,
    position: u64,
    /// The last part that was read, with its number.
    part: Option<(usize, Vec<u8>)>,
}

#[repr(C)]
#[derive(Clone, Copy)]
struct Time {
    is_known: bool,
    seconds: u64,
    nanoseconds: u32,
}

#[repr(C)]
struct Status {
    kind: DescriptorType,
    links: u64,
    bytes: u64,
    times: [Time; 3],
}

#[repr(C, u8)]
#[expect(dead_code, reason = "the library reads it")]
enum Listed {
    End,
    Next(DescriptorType, List<u8>),
}

thread_local! {
    static LOGGED: RefCell<BTreeSet<u64>> = const { RefCell::new(BTreeSet::new()) };
}

impl Stream {
    fn new(entry: Entry, position: u64) -> Result<Stream> {
        let stream = Stream { entry, position, part: None };
        if entry.slot.kind.is_folder() { Err(ErrorCode::IsDirectory) } else { Ok(stream) }
    }

    /// Up to the end of a part. None is the file's end.
    pub fn read(&mut self, length: u64) -> Option<Vec<u8>> {
        if self.entry.slot.kind == Kind::Random {
            return Some(system::random_bytes(length.min(PART_BYTES as u64)));
        }
        if self.position >= self.entry.slot.bytes.into() {
            return None;
        }
        let (number, start) =
            (self.position as usize / PART_BYTES, self.position as usize % PART_BYTES);
        self.part.take_if(|it| it.0 != number);
        let rest = &self.part.get_or_insert_with(|| (number, self.entry.part(number))).1[start..];
        let bytes = &rest[..length.min(rest.len() as u64) as usize];
        self.position += bytes.len() as u64;
        Some(bytes.to_vec())
    }
}

fn descriptor(handle: u32) -> Descriptor {
    with(handle, |opened| match opened {
        Opened::Descriptor(descriptor) => descriptor.clone(),
        _ => unreachable!("the library knows its handles"),
    })
}

/// Much code hides an error of this kind, so the log has the remedy.
fn denial(entry: Entry) -> ErrorCode {
    if LOGGED.with_borrow_mut(|it| it.insert(entry.slot.hash)) {
        streams::print(STDERR, &[b"warning: ", &entry.content()[..], b"\n"].concat());
    }
    ErrorCode::Access
}

fn bytes<'a>(start: *const u8, length: usize) -> &'a [u8] {
    // SAFETY: the library passes a string, which lives until the shim returns.
    if length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(start, length) } }
}

/// There are no links, so `..` needs no lookup.
fn joined(folder: u32, path: &[u8]) -> Vec<u8> {
    let (folder, mut names) = (descriptor(folder).path, Vec::new());
    for name in [&folder[..], path].into_iter().flat_map(|it| it.split(|it| *it == b'/')) {
        match name {
            b"" | b"." => {}
            b".." => drop(names.pop()),
            _ => names.push(name),
        }
    }
    names.join(&b'/')
}

fn look_up(folder: u32, given: &[u8]) -> Result<Descriptor> {
    let path = joined(folder, given);
    if let Some(entry) = archives::find(&path) {
        let is_fit = entry.slot.kind.is_folder() || !given.ends_with(b"/");
        return is_fit.then_some(Descriptor { path, entry }).ok_or(ErrorCode::NotDirectory);
    }
    let mut above = (0..path.len()).rev().filter(|at| path[*at] == b'/');
    Err(match above.find_map(|end| archives::find(&path[..end])) {
        Some(entry) if entry.slot.kind == Kind::WithheldFolder => denial(entry),
        Some(entry) if !entry.slot.kind.is_folder() => ErrorCode::NotDirectory,
        _ => ErrorCode::NoEntry,
    })
}

fn open(folder: u32, path: &[u8], how: u32, rights: u32) -> Result<u32> {
    if how & CREATE_OR_TRUNCATE != 0 || rights & WRITE != 0 {
        return Err(ErrorCode::ReadOnly);
    }
    let found = look_up(folder, path)?;
    match found.entry.slot.kind {
        kind if how & MUST_BE_FOLDER != 0 && !kind.is_folder() => Err(ErrorCode::NotDirectory),
        Kind::Stripped => Err(ErrorCode::NoEntry),
        Kind::WithheldFile | Kind::WithheldFolder => Err(denial(found.entry)),
        Kind::File | Kind::Folder | Kind::Random => Ok(keep(Opened::Descriptor(found))),
    }
}

fn type_of(is_folder: bool) -> DescriptorType {
    if is_folder { DescriptorType::Directory } else { DescriptorType::RegularFile }
}

fn status(Descriptor { entry, .. }: Descriptor) -> Status {
    let (ns, kind) = (entry.modified_ns(), entry.slot.kind);
    let time = Time {
        is_known: true,
        seconds: ns / 1_000_000_000,
        nanoseconds: (ns % 1_000_000_000) as u32,
    };
    let bytes =
        if matches!(kind, Kind::File | Kind::Stripped) { entry.slot.bytes.into() } else { 0 };
    Status { kind: type_of(kind.is_folder()), links: 1, bytes, times: [time; 3] }
}

fn read_at(handle: u32, length: u64, offset: u64) -> Result<(List<u8>, bool)> {
    let (mut stream, mut all) = (Stream::new(descriptor(handle).entry, offset)?, Vec::new());
    while (all.len() as u64) < length {
        let Some(more) = stream.read(length - all.len() as u64) else {
            return Ok((all.into(), true));
        };
        all.extend(more);
    }
    Ok((all.into(), false))
}

fn next_name(opened: &mut Opened) -> Listed {
    let Opened::Names(content, at) = opened else { unreachable!("the library knows its handles") };
    let Some([kind, name @ ..]) = content[*at..].split(|it| *it == 0).next() else {
        return Listed::End;
    };
    *at += name.len() + 2;
    Listed::Next(type_of(*kind == FOLDER), name.to_vec().into())
}

fn give<T>(out: Out<T>, result: Result<T>) {
    out.write(result.into());
}

fn refuse<T>(out: Out<T>) {
    give(out, Err(ErrorCode::ReadOnly));
}

#[repr(C)]
struct Pair<A, B>(A, B);

shims! { "wasi:filesystem/preopens":
    "get-directories" => fn(out: &mut MaybeUninit<List<Pair<u32, List<u8>>>>) {
        let entry = archives::find(b"").expect("the library has the root");
        let root = keep(Opened::Descriptor(Descriptor { path: Vec::new(), entry }));
        out.write(vec![Pair(root, b"/".to_vec().into())].into());
    }
}

shims! { "wasi:filesystem/types":
    "[resource-drop]descriptor" => fn(handle: u32) { forget(handle) }
    "[resource-drop]directory-entry-stream" => fn(handle: u32) { forget(handle) }
    "[method]descriptor.open-at" => fn(folder: u32, _: u32, path: *const u8, length: usize, how: u32, rights: u32, out: Out<u32>) {
        give(out, open(folder, bytes(path, length), how, rights))
    }
    "[method]descriptor.stat" => fn(handle: u32, out: Out<Status>) { give(out, Ok(status(descriptor(handle)))) }
    "[method]descriptor.stat-at" => fn(folder: u32, _: u32, path: *const u8, length: usize, out: Out<Status>) {
        give(out, look_up(folder, bytes(path, length)).map(status))
    }
    "[method]descriptor.metadata-hash" => fn(handle: u32, out: Out<[u64; 2]>) {
        give(out, Ok([descriptor(handle).entry.slot.hash, 0]))
    }
    "[method]descriptor.metadata-hash-at" => fn(folder: u32, _: u32, path: *const u8, length: usize, out: Out<[u64; 2]>) {
        give(out, Ok([format::hash(&joined(folder, bytes(path, length))), 0]))
    }
    "[method]descriptor.get-flags" => fn(_: u32, out: Out<u8>) { give(out, Ok(READ)) }
    "[method]descriptor.read-via-stream" => fn(handle: u32, offset: u64, out: Out<u32>) {
        give(out, Stream::new(descriptor(handle).entry, offset).map(Opened::Stream).map(keep))
    }
    "[method]descriptor.read" => fn(handle: u32, length: u64, offset: u64, out: Out<Pair<List<u8>, bool>>) {
        give(out, read_at(handle, length, offset).map(|(bytes, is_last)| Pair(bytes, is_last)))
    }
    "[method]descriptor.read-directory" => fn(handle: u32, out: Out<u32>) {
        let entry = Some(descriptor(handle).entry).filter(|it| it.slot.kind.is_folder());
        give(out, entry.map(|it| keep(Opened::Names(it.content(), 0))).ok_or(ErrorCode::NotDirectory))
    }
    "[method]directory-entry-stream.read-directory-entry" => fn(handle: u32, out: Out<Listed>) {
        give(out, Ok(with(handle, next_name)))
    }
    "[method]descriptor.readlink-at" => fn(folder: u32, path: *const u8, length: usize, out: Out<List<u8>>) {
        give(out, look_up(folder, bytes(path, length)).and(Err(ErrorCode::Invalid)))
    }
    "[method]descriptor.create-directory-at" => fn(folder: u32, path: *const u8, length: usize, out: Out<()>) {
        give(out, Err(look_up(folder, bytes(path, length)).map_or(ErrorCode::ReadOnly, |_| ErrorCode::Exist)))
    }
    "[method]descriptor.advise" => fn(_: u32, _: u64, _: u64, _: u32, out: Out<()>) { give(out, Ok(())) }
    "[method]descriptor.sync" => fn(_: u32, out: Out<()>) { give(out, Ok(())) }
    "[method]descriptor.sync-data" => fn(_: u32, out: Out<()>) { give(out, Ok(())) }
    "[method]descriptor.write-via-stream" => fn(_: u32, _: u64, out: Out<u32>) { refuse(out) }
    "[method]descriptor.append-via-stream" => fn(_: u32, out: Out<u32>) { refuse(out) }
    "[method]descriptor.write" => fn(_: u32, _: u32, _: u32, _: u64, out: Out<u64>) { refuse(out) }
    "[method]descriptor.set-size" => fn(_: u32, _: u64, out: Out<()>) { refuse(out) }
    "[method]descriptor.set-times" => fn(_: u32, _: u32, _: u64, _: u32, _: u32, _: u64, _: u32, out: Out<()>) { refuse(out) }
    "[method]descriptor.set-times-at" => fn(_: u32, _: u32, _: u32, _: u32, _: u32, _: u64, _: u32, _: u32, _: u64, _: u32, out: Out<()>) { refuse(out) }
    "[method]descriptor.link-at" => fn(_: u32, _: u32, _: u32, _: u32, _: u32, _: u32, _: u32, out: Out<()>) { refuse(out) }
    "[method]descriptor.rename-at" => fn(_: u32, _: u32, _: u32, _: u32, _: u32, _: u32, out: Out<()>) { refuse(out) }
    "[method]descriptor.symlink-at" => fn(_: u32, _: u32, _: u32, _: u32, _: u32, out: Out<()>) { refuse(out) }
    "[method]descriptor.remove-directory-at" => fn(_: u32, _: u32, _: u32, out: Out<()>) { refuse(out) }
    "[method]descriptor.unlink-file-at" => fn(_: u32, _: u32, _: u32, out: Out<()>) { refuse(out) }
}

/// Before a snapshot, so that each call logs its own.
pub fn forget_denials() {
    LOGGED.take();
}
