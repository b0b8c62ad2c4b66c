//! The witness in memory on a real machine: a file in `/dev/shm`, with one name for each cluster and node.
//!
//! It holds the count of commits, and then its *subject*: the kernel's boot ID and the data folder. A
//! count for any other subject says nothing, since a copy of a node's folder has a history of its own.
//!
//! A node never runs while a count for its folder lies there unraised, as that could later vouch for an
//! old copy. So there is no second place to try. Where the file cannot be had and is not about this
//! folder, the node runs without one, and each of its starts is like a reboot.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

use crate::open::Options;
use crate::takeover::patiently;

pub(crate) const FOLDER: &str = "/dev/shm";
pub(crate) const PREFIX: &str = "torpor-witness-";
const BOOT_ID_FILE: &str = "/proc/sys/kernel/random/boot_id";
const FORMAT_LINE: &str = "torpor witness 1";
const COUNT_BYTES: usize = size_of::<u64>();
/// More than a count, two lines and the longest path.
const FILE_BYTES_MAX: u64 = 8192;
const TMPFS_MAGIC: u64 = 0x0102_1994;
/// Other users may read it, to see that it is not about their folder.
const MODE: u32 = 0o644;

/// Holds a lock on the file for as long as it lives.
pub(crate) struct Memory(File);

/// Where the witness in memory of a node lies.
pub(crate) fn memory_path(options: &Options) -> PathBuf {
    Path::new(FOLDER).join(format!("{PREFIX}{}-{}", &options.cluster.hex()[..32], options.node.0))
}

impl Memory {
    /// The inner error says why the node must do without. The caller has locked `data`.
    pub fn take(path: &Path, data: &Path) -> io::Result<io::Result<Memory>> {
        let (owner, data) = (fs::metadata(data)?.uid(), fs::canonicalize(data)?);
        let boot = match fs::read_to_string(BOOT_ID_FILE) {
            Ok(boot) => boot,
            Err(error) if !path.exists() => return Ok(Err(error)),
            Err(error) => return Err(error),
        };
        let subject =
            [format!("{FORMAT_LINE}\n{}\n", boot.trim()).as_bytes(), bytes(&data)].concat();
        sweep(|other, folder| other != path && (folder == data || is_abandoned(folder)), |_| ());
        let is_ours = || read(path).is_ok_and(|it| it.get(COUNT_BYTES..) == Some(&subject));
        patiently(|| match Memory::lock(path, owner) {
            Ok(memory) if is_ours() => Ok(Ok(memory)),
            Ok(memory) => Ok(memory.reset(&subject).map(|()| memory)),
            Err(error) if is_ours() => Err(error),
            Err(error) => Ok(Err(error)),
        })
    }

    fn lock(path: &Path, owner: u32) -> io::Result<Memory> {
        if rustix::fs::statfs(FOLDER)?.f_type as u64 != TMPFS_MAGIC {
            return Err(io::Error::other(format!("{FOLDER} is not kept in memory")));
        }
        // Linux may refuse `O_CREAT` on another user's file in this folder, even to root.
        let file = match options().write(true).create_new(true).open(path) {
            Ok(file) => file.set_permissions(Permissions::from_mode(MODE)).map(|()| file),
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                options().write(true).open(path)
            }
            Err(error) => Err(error),
        }?;
        let (found, user) = (file.metadata()?, rustix::process::geteuid().as_raw());
        if !found.is_file() || found.nlink() != 1 || ![owner, user].contains(&found.uid()) {
            return Err(io::Error::other("it belongs to another user"));
        }
        file.try_lock()?;
        Ok(Memory(file))
    }

    fn reset(&self, subject: &[u8]) -> io::Result<()> {
        self.0.set_len(0)?;
        self.0.write_all_at(&[&[0; COUNT_BYTES], subject].concat(), 0)
    }

    pub fn count(&self) -> io::Result<u64> {
        let mut count = [0; COUNT_BYTES];
        self.0.read_exact_at(&mut count, 0).map(|()| u64::from_le_bytes(count))
    }

    pub fn set(&self, count: u64) -> io::Result<()> {
        self.0.write_all_at(&count.to_le_bytes(), 0)
    }
}

impl Drop for Memory {
    /// Closing is not enough: a child that another thread is starting has a copy of the descriptor.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// Removes the witnesses of the stopped nodes whose data lies under `dir`, as a reboot would.
pub fn forget_witnesses(dir: &Path) {
    forget_after(dir, |_| ());
}

pub(crate) fn forget_after(dir: &Path, before: impl Fn(&Path)) {
    if let Ok(dir) = fs::canonicalize(dir) {
        sweep(|_, data| data.starts_with(&dir), before);
    }
}

/// A missing data folder is a lost disk. Only without the folder around it is the node itself gone.
fn is_abandoned(data: &Path) -> bool {
    data.parent().is_some_and(|home| home.try_exists().is_ok_and(|exists| !exists))
}

/// Removes each witness that no process holds, and that `is_over` picks by its path and its data folder.
/// One that stays costs a page of memory, so errors are ignored.
fn sweep(is_over: impl Fn(&Path, &Path) -> bool, before: impl Fn(&Path)) {
    let entries = fs::read_dir(FOLDER).into_iter().flatten().flatten();
    let is_witness =
        |entry: &fs::DirEntry| entry.file_name().as_bytes().starts_with(PREFIX.as_bytes());
    let paths = entries.filter(is_witness).map(|entry| entry.path());
    for path in paths.filter(|path| path.extension().is_none()) {
        let is_over = || {
            let content = read(&path).ok()?;
            let data = content.get(COUNT_BYTES..)?.splitn(3, |byte| *byte == b'\n').nth(2)?;
            Some(is_over(&path, Path::new(OsStr::from_bytes(data))))
        };
        if is_over() == Some(true)
            && let Ok(file) = options().open(&path)
            && file.try_lock().is_ok()
        {
            before(&path);
            crate::usage::paths(&path).iter().chain([&path]).for_each(|it| _ = fs::remove_file(it));
        }
    }
}

/// Anybody can put anything in the folder, such as a link or a pipe.
pub(crate) fn options() -> fs::OpenOptions {
    let mut options = File::options();
    options.read(true).mode(MODE).custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32);
    options
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut content = Vec::new();
    options().open(path)?.take(FILE_BYTES_MAX).read_to_end(&mut content).map(|_| content)
}

fn bytes(path: &Path) -> &[u8] {
    path.as_os_str().as_bytes()
}
