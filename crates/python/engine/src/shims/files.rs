//! `wasi:filesystem`, on the archives and on [`temporary`]. Only that can be written.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::mem::MaybeUninit;
use std::rc::Rc;

use wasip2::filesystem::types::{DescriptorType, ErrorCode};

use super::{List, Opened, Outcome, STDERR, clock, forget, keep, shims, streams, system, with};
use crate::archives::{self, Entry};
use crate::format::{self, FOLDER, Kind, PART_BYTES};
use crate::temporary::{self, Node};

// Rights.
const READ: u32 = 1;
const WRITE: u32 = 2;
// Ways to open.
const CREATE: u32 = 1;
const MUST_BE_FOLDER: u32 = 2;
const MUST_BE_NEW: u32 = 4;
const TRUNCATE: u32 = 8;
// Cases of a new time.
const UNCHANGED: u32 = 0;
const NOW: u32 = 1;
const SECOND_NS: u64 = 1_000_000_000;

type Result<T> = std::result::Result<T, ErrorCode>;
type Position = Rc<Cell<u64>>;
type Out<'a, T> = &'a mut MaybeUninit<Outcome<T, ErrorCode>>;

#[derive(Clone)]
enum File {
    Archived(Entry),
    Temporary(Rc<Node>),
}

#[derive(Clone)]
pub struct Descriptor {
    path: Vec<u8>,
    file: File,
    rights: u32,
    /// Only a file of `/tmp` has one here, which its streams share. `c/files.c` seeks with it.
    position: Option<Position>,
}

pub struct Stream {
    file: File,
    position: Position,
    appends: bool,
    /// The last part that was read from an archive, with its number.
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
    /// That of the descriptor whose status was asked for last.
    static ASKED: Cell<*mut u64> = const { Cell::new(std::ptr::null_mut()) };
}

impl File {
    fn is_folder(&self) -> bool {
        match self {
            File::Archived(entry) => entry.slot.kind.is_folder(),
            File::Temporary(node) => node.is_folder,
        }
    }

    fn inode(&self) -> u64 {
        match self {
            File::Archived(entry) => entry.slot.hash,
            File::Temporary(node) => node.inode,
        }
    }

    fn changeable(&self) -> Result<&Node> {
        match self {
            File::Archived(_) => Err(ErrorCode::ReadOnly),
            File::Temporary(node) => Ok(node),
        }
    }
}

impl Stream {
    /// With no offset, it appends.
    fn new(handle: u32, right: u32, offset: Option<u64>) -> Result<Stream> {
        let (position, appends) = (Rc::new(offset.unwrap_or(0).into()), offset.is_none());
        match descriptor(handle) {
            it if it.file.is_folder() => Err(ErrorCode::IsDirectory),
            it if it.rights & right == 0 => Err(ErrorCode::BadDescriptor),
            it => Ok(Stream { file: it.file, position, appends, part: None }),
        }
    }

    /// Up to the end of a part. None is the file's end.
    pub fn read(&mut self, length: u64) -> Option<Vec<u8>> {
        let (position, length) = (self.position.get(), length.min(PART_BYTES as u64));
        let bytes = match &self.file {
            File::Temporary(node) if position < node.bytes() => node.read(position, length),
            File::Archived(entry) if entry.slot.kind == Kind::Random => {
                system::random_bytes(length)
            }
            File::Archived(entry) if position < entry.slot.bytes.into() => {
                let (number, start) =
                    (position as usize / PART_BYTES, position as usize % PART_BYTES);
                self.part.take_if(|it| it.0 != number);
                let rest =
                    &self.part.get_or_insert_with(|| (number, entry.part(number))).1[start..];
                rest[..rest.len().min(length as usize)].to_vec()
            }
            _ => return None,
        };
        self.position.set(position + bytes.len() as u64);
        Some(bytes)
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let node = self.file.changeable()?;
        if !bytes.is_empty() {
            let position = if self.appends { node.bytes() } else { self.position.get() };
            node.write(position, bytes)?;
            self.position.set(position + bytes.len() as u64);
        }
        Ok(())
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

pub fn bytes<'a>(start: *const u8, length: usize) -> &'a [u8] {
    // SAFETY: the library passes a list, which lives until the shim returns.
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

fn archived(path: &[u8]) -> Result<Entry> {
    archives::find(path).ok_or_else(|| {
        let mut above = (0..path.len()).rev().filter(|at| path[*at] == b'/');
        match above.find_map(|end| archives::find(&path[..end])) {
            Some(entry) if entry.slot.kind == Kind::WithheldFolder => denial(entry),
            Some(entry) if !entry.slot.kind.is_folder() => ErrorCode::NotDirectory,
            _ => ErrorCode::NoEntry,
        }
    })
}

fn look_up(folder: u32, given: &[u8]) -> Result<File> {
    let file = match joined(folder, given) {
        path if temporary::has(&path) => File::Temporary(temporary::find(&path)?),
        path => File::Archived(archived(&path)?),
    };
    Some(file).filter(|it| it.is_folder() || !given.ends_with(b"/")).ok_or(ErrorCode::NotDirectory)
}

fn open(folder: u32, given: &[u8], how: u32, rights: u32) -> Result<u32> {
    let (path, writes) =
        (joined(folder, given), how & (CREATE | TRUNCATE) != 0 || rights & WRITE != 0);
    if writes && !temporary::has(&path) {
        return Err(ErrorCode::ReadOnly);
    }
    if how & CREATE != 0 && (how & MUST_BE_NEW != 0 || temporary::find(&path).is_err()) {
        temporary::create(&path, false)?;
    }
    let file = look_up(folder, given)?;
    match &file {
        _ if how & MUST_BE_FOLDER != 0 && !file.is_folder() => return Err(ErrorCode::NotDirectory),
        _ if writes && file.is_folder() => return Err(ErrorCode::IsDirectory),
        File::Temporary(node) if how & TRUNCATE != 0 => node.resize(0)?,
        File::Temporary(_) => {}
        File::Archived(entry) => match entry.slot.kind {
            Kind::Stripped => return Err(ErrorCode::NoEntry),
            Kind::WithheldFile | Kind::WithheldFolder => return Err(denial(*entry)),
            Kind::File | Kind::Folder | Kind::Random => {}
        },
    }
    let position = matches!(&file, File::Temporary(it) if !it.is_folder).then(Position::default);
    let rights = rights & (READ | WRITE);
    Ok(keep(Opened::Descriptor(Descriptor { path, file, rights, position })))
}

fn type_of(is_folder: bool) -> DescriptorType {
    if is_folder { DescriptorType::Directory } else { DescriptorType::RegularFile }
}

fn status(file: File) -> Status {
    let (ns, bytes) = match &file {
        File::Temporary(node) => (node.modified_ns.get(), node.bytes()),
        File::Archived(entry) => {
            let has_size = matches!(entry.slot.kind, Kind::File | Kind::Stripped);
            (entry.modified_ns(), if has_size { entry.slot.bytes.into() } else { 0 })
        }
    };
    let time =
        Time { is_known: true, seconds: ns / SECOND_NS, nanoseconds: (ns % SECOND_NS) as u32 };
    Status { kind: type_of(file.is_folder()), links: 1, bytes, times: [time; 3] }
}

/// A file has one time, that of its last change.
fn set_time(file: File, case: u32, seconds: u64, ns: u32) -> Result<()> {
    let time = &file.changeable()?.modified_ns;
    time.set(match case {
        UNCHANGED => time.get(),
        NOW => clock::unix_ns(),
        _ => seconds.saturating_mul(SECOND_NS).saturating_add(ns.into()),
    });
    Ok(())
}

fn names(Descriptor { path, file, .. }: Descriptor) -> Result<Vec<u8>> {
    match file {
        _ if !file.is_folder() => Err(ErrorCode::NotDirectory),
        File::Archived(entry) => Ok(entry.content()),
        File::Temporary(_) => Ok(temporary::names(&path)),
    }
}

fn read_at(handle: u32, length: u64, offset: u64) -> Result<(List<u8>, bool)> {
    let (mut stream, mut all) = (Stream::new(handle, READ, Some(offset))?, Vec::new());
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

fn give_stream(out: Out<u32>, handle: u32, right: u32, offset: Option<u64>) {
    let shared = descriptor(handle).position;
    let share = |it: Stream| Stream { position: shared.unwrap_or(it.position), ..it };
    give(out, Stream::new(handle, right, offset).map(share).map(Opened::Stream).map(keep));
}

/// It is null, or valid while its descriptor is open.
#[unsafe(no_mangle)]
extern "C" fn engine_take_position() -> *mut u64 {
    ASKED.replace(std::ptr::null_mut())
}

#[repr(C)]
struct Pair<A, B>(A, B);

shims! { "wasi:filesystem/preopens":
    "get-directories" => fn(out: &mut MaybeUninit<List<Pair<u32, List<u8>>>>) {
        let file = File::Archived(archives::find(b"").expect("the library has the root"));
        let root = keep(Opened::Descriptor(Descriptor { path: Vec::new(), file, rights: READ, position: None }));
        out.write(vec![Pair(root, b"/".to_vec().into())].into());
    }
}

shims! { "wasi:filesystem/types":
    "[resource-drop]descriptor" => fn(handle: u32) { forget(handle) }
    "[resource-drop]directory-entry-stream" => fn(handle: u32) { forget(handle) }
    "[method]descriptor.open-at" => fn(folder: u32, _: u32, path: *const u8, length: usize, how: u32, rights: u32, out: Out<u32>) {
        give(out, open(folder, bytes(path, length), how, rights))
    }
    "[method]descriptor.stat" => fn(handle: u32, out: Out<Status>) {
        let Descriptor { file, position, .. } = descriptor(handle);
        ASKED.set(position.map_or(std::ptr::null_mut(), |it| it.as_ptr()));
        give(out, Ok(status(file)))
    }
    "[method]descriptor.stat-at" => fn(folder: u32, _: u32, path: *const u8, length: usize, out: Out<Status>) {
        give(out, look_up(folder, bytes(path, length)).map(status))
    }
    "[method]descriptor.metadata-hash" => fn(handle: u32, out: Out<[u64; 2]>) {
        give(out, Ok([descriptor(handle).file.inode(), 0]))
    }
    "[method]descriptor.metadata-hash-at" => fn(folder: u32, _: u32, path: *const u8, length: usize, out: Out<[u64; 2]>) {
        let path = joined(folder, bytes(path, length));
        give(out, Ok([temporary::find(&path).map_or_else(|_| format::hash(&path), |it| it.inode), 0]))
    }
    "[method]descriptor.get-flags" => fn(handle: u32, out: Out<u8>) { give(out, Ok(descriptor(handle).rights as u8)) }
    "[method]descriptor.read-via-stream" => fn(handle: u32, offset: u64, out: Out<u32>) {
        give_stream(out, handle, READ, Some(offset))
    }
    "[method]descriptor.read" => fn(handle: u32, length: u64, offset: u64, out: Out<Pair<List<u8>, bool>>) {
        give(out, read_at(handle, length, offset).map(|(bytes, is_last)| Pair(bytes, is_last)))
    }
    "[method]descriptor.read-directory" => fn(handle: u32, out: Out<u32>) {
        give(out, names(descriptor(handle)).map(|it| keep(Opened::Names(it, 0))))
    }
    "[method]directory-entry-stream.read-directory-entry" => fn(handle: u32, out: Out<Listed>) {
        give(out, Ok(with(handle, next_name)))
    }
    "[method]descriptor.readlink-at" => fn(folder: u32, path: *const u8, length: usize, out: Out<List<u8>>) {
        give(out, look_up(folder, bytes(path, length)).and(Err(ErrorCode::Invalid)))
    }
    "[method]descriptor.create-directory-at" => fn(folder: u32, path: *const u8, length: usize, out: Out<()>) {
        let create = |_| temporary::create(&joined(folder, bytes(path, length)), true).map(drop);
        give(out, look_up(folder, bytes(path, length)).map_or_else(create, |_| Err(ErrorCode::Exist)))
    }
    "[method]descriptor.advise" => fn(_: u32, _: u64, _: u64, _: u32, out: Out<()>) { give(out, Ok(())) }
    "[method]descriptor.sync" => fn(_: u32, out: Out<()>) { give(out, Ok(())) }
    "[method]descriptor.sync-data" => fn(_: u32, out: Out<()>) { give(out, Ok(())) }
    "[method]descriptor.write-via-stream" => fn(handle: u32, offset: u64, out: Out<u32>) {
        give_stream(out, handle, WRITE, Some(offset))
    }
    "[method]descriptor.append-via-stream" => fn(handle: u32, out: Out<u32>) { give_stream(out, handle, WRITE, None) }
    "[method]descriptor.write" => fn(handle: u32, start: *const u8, length: usize, offset: u64, out: Out<u64>) {
        let written = Stream::new(handle, WRITE, Some(offset)).and_then(|mut it| it.write(bytes(start, length)));
        give(out, written.and(Ok(length as u64)))
    }
    "[method]descriptor.set-size" => fn(handle: u32, size: u64, out: Out<()>) {
        give(out, Stream::new(handle, WRITE, None).and_then(|it| it.file.changeable()?.resize(size)))
    }
    "[method]descriptor.set-times" => fn(handle: u32, _: u32, _: u64, _: u32, case: u32, seconds: u64, ns: u32, out: Out<()>) {
        give(out, set_time(descriptor(handle).file, case, seconds, ns))
    }
    "[method]descriptor.set-times-at" => fn(folder: u32, _: u32, path: *const u8, length: usize, _: u32, _: u64, _: u32, case: u32, seconds: u64, ns: u32, out: Out<()>) {
        give(out, look_up(folder, bytes(path, length)).and_then(|it| set_time(it, case, seconds, ns)))
    }
    "[method]descriptor.rename-at" => fn(folder: u32, path: *const u8, length: usize, to_folder: u32, to: *const u8, to_length: usize, out: Out<()>) {
        give(out, temporary::rename(&joined(folder, bytes(path, length)), &joined(to_folder, bytes(to, to_length))))
    }
    "[method]descriptor.remove-directory-at" => fn(folder: u32, path: *const u8, length: usize, out: Out<()>) {
        give(out, temporary::remove(&joined(folder, bytes(path, length)), true))
    }
    "[method]descriptor.unlink-file-at" => fn(folder: u32, path: *const u8, length: usize, out: Out<()>) {
        give(out, temporary::remove(&joined(folder, bytes(path, length)), false))
    }
    "[method]descriptor.link-at" => fn(_: u32, _: u32, _: u32, _: u32, _: u32, _: u32, _: u32, out: Out<()>) {
        give(out, Err(ErrorCode::Unsupported))
    }
    "[method]descriptor.symlink-at" => fn(_: u32, _: u32, _: u32, _: u32, _: u32, out: Out<()>) {
        give(out, Err(ErrorCode::Unsupported))
    }
}

/// Before a snapshot, so that each call logs its own.
pub fn forget_denials() {
    LOGGED.take();
}
