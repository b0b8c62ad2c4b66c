//! `/tmp`, which lies in the guest's memory. So each call has its own, with what top-level code has left there.
//!
//! Paths have no slash at either end. Each but the root's lies in a folder that exists.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use wasip2::filesystem::types::ErrorCode;

use crate::format::{FILE, FOLDER, TEMPORARY};
use crate::shims::clock::unix_ns;

/// No guest has the memory for more.
const FILE_BYTES_MAX: u64 = 1 << 30;

type Result<T> = std::result::Result<T, ErrorCode>;

/// A file or a folder. It outlives its name while it is open.
pub struct Node {
    pub inode: u64,
    pub is_folder: bool,
    pub modified_ns: Cell<u64>,
    content: RefCell<Vec<u8>>,
}

thread_local! {
    static NODES: RefCell<BTreeMap<Vec<u8>, Rc<Node>>> =
        RefCell::new([(TEMPORARY.into(), Node::new(true, 0))].into());
    static LAST_INODE: Cell<u64> = const { Cell::new(0) };
}

impl Node {
    fn new(is_folder: bool, modified_ns: u64) -> Rc<Node> {
        LAST_INODE.set(LAST_INODE.get() + 1);
        let (inode, modified_ns) = (LAST_INODE.get(), modified_ns.into());
        Rc::new(Node { inode, is_folder, modified_ns, content: RefCell::default() })
    }

    pub fn bytes(&self) -> u64 {
        self.content.borrow().len() as u64
    }

    pub fn read(&self, position: u64, length: u64) -> Vec<u8> {
        let [start, end] =
            [position, position.saturating_add(length)].map(|it| it.min(self.bytes()));
        self.content.borrow()[start as usize..end as usize].to_vec()
    }

    pub fn write(&self, position: u64, bytes: &[u8]) -> Result<()> {
        self.resize(position.saturating_add(bytes.len() as u64).max(self.bytes()))?;
        self.content.borrow_mut()[position as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    pub fn resize(&self, bytes: u64) -> Result<()> {
        if bytes > FILE_BYTES_MAX {
            return Err(ErrorCode::FileTooLarge);
        }
        let (mut content, bytes) = (self.content.borrow_mut(), bytes as usize);
        if bytes > content.capacity() {
            // Doubling would waste too much of the service's limit.
            let more = bytes + bytes / 8 - content.len();
            content.try_reserve_exact(more).or(Err(ErrorCode::InsufficientSpace))?;
        }
        content.resize(bytes, 0);
        self.modified_ns.set(unix_ns());
        Ok(())
    }
}

fn is_within(path: &[u8], folder: &[u8]) -> bool {
    path.strip_prefix(folder).is_some_and(|rest| matches!(rest, [] | [b'/', ..]))
}

pub fn has(path: &[u8]) -> bool {
    is_within(path, TEMPORARY.as_bytes())
}

fn parent(path: &[u8]) -> &[u8] {
    &path[..path.iter().rposition(|it| *it == b'/').unwrap_or(0)]
}

pub fn find(path: &[u8]) -> Result<Rc<Node>> {
    if !has(path) {
        return Err(ErrorCode::ReadOnly);
    }
    let found = NODES.with_borrow(|all| all.get(path).cloned());
    found.ok_or_else(|| folder_of(path).err().unwrap_or(ErrorCode::NoEntry))
}

fn folder_of(path: &[u8]) -> Result<Rc<Node>> {
    Some(find(parent(path))?).filter(|it| it.is_folder).ok_or(ErrorCode::NotDirectory)
}

/// Importers list a folder again only if its time has changed. The root's never does, as a warm-up would keep that.
fn change_folder_of(path: &[u8]) -> Result<()> {
    let folder = folder_of(path)?;
    if parent(path) != TEMPORARY.as_bytes() {
        folder.modified_ns.set(unix_ns());
    }
    Ok(())
}

/// All that lies in the folder, at any depth.
fn below(folder: &[u8]) -> Vec<(Vec<u8>, Rc<Node>)> {
    let [start, end] = [b"/", b"0"].map(|it| [folder, it].concat());
    NODES.with_borrow(|all| all.range(start..end).map(|it| (it.0.clone(), it.1.clone())).collect())
}

/// As the content of a folder in an archive.
pub fn names(folder: &[u8]) -> Vec<u8> {
    let own = below(folder).into_iter().filter(|it| parent(&it.0) == folder);
    let entry = |(path, node): (Vec<u8>, Rc<Node>)| {
        [&[if node.is_folder { FOLDER } else { FILE }], &path[folder.len() + 1..], &[0]].concat()
    };
    own.flat_map(entry).collect()
}

pub fn create(path: &[u8], is_folder: bool) -> Result<Rc<Node>> {
    if find(path).is_ok() {
        return Err(ErrorCode::Exist);
    }
    change_folder_of(path)?;
    let node = Node::new(is_folder, unix_ns());
    NODES.with_borrow_mut(|all| all.insert(path.into(), node.clone()));
    Ok(node)
}

pub fn remove(path: &[u8], is_folder: bool) -> Result<()> {
    match (find(path)?.is_folder, is_folder) {
        (true, false) => return Err(ErrorCode::IsDirectory),
        (false, true) => return Err(ErrorCode::NotDirectory),
        _ if !below(path).is_empty() => return Err(ErrorCode::NotEmpty),
        _ => change_folder_of(path)?,
    }
    NODES.with_borrow_mut(|all| all.remove(path));
    Ok(())
}

pub fn rename(from: &[u8], to: &[u8]) -> Result<()> {
    let node = find(from)?;
    if is_within(to, from) {
        return if to == from { Ok(()) } else { Err(ErrorCode::Invalid) };
    }
    change_folder_of(from).and_then(|()| change_folder_of(to))?;
    if find(to).is_ok() {
        remove(to, node.is_folder)?;
    }
    for (path, node) in below(from).into_iter().chain([(from.to_vec(), node)]) {
        NODES.with_borrow_mut(|all| {
            all.remove(&path);
            all.insert([to, &path[from.len()..]].concat(), node);
        });
    }
    Ok(())
}
