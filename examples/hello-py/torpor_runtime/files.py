"""Makes the archives the interpreter's file system, which is read-only.

Top-level code sees the same files as a call. An open file is only memory, so it stays good in each call.
"""

import errno
import io
import marshal
import os
import stat
import sys
from importlib.machinery import SourceFileLoader

from . import archives
from .archives import PART_BYTES, Entry, content_of, error, listing
from .stand_ins import replace

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import CodeType
    from typing import Any, Self

    Path = str | bytes | os.PathLike[str] | os.PathLike[bytes]

# Far above those of the C library, which has the sockets and the standard streams.
FIRST_DESCRIPTOR = 1 << 20
WRITING = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
CHANGES = "chmod link remove rename replace rmdir symlink truncate unlink utime".split()

plain: "dict[str, Any]" = vars(os) | {"open_file": io.open, "FileIO": io.FileIO}
working_folder = archives.PROJECT


class Opened:
    def __init__(self, entry: Entry, path: str) -> None:
        self.entry, self.content = entry, content_of(entry, path)
        self.path = os.path.abspath(path)
        self.position, self.part = 0, (-1, b"")

    def pread(self, count: int, offset: int) -> bytes:
        if self.entry[0]:
            raise error(errno.EISDIR, self.path)
        if min(count, offset) < 0:
            raise error(errno.EINVAL, self.path)
        end, pieces = min(offset + count, self.entry[1]), []
        while offset < end:
            number, start = divmod(offset, PART_BYTES)
            if self.part[0] != number:
                self.part = number, archives.blob(self.content, number)
            pieces.append(self.part[1][start : start + end - offset])
            offset += len(pieces[-1])
        return b"".join(pieces)

    def read(self, count: int) -> bytes:
        data = self.pread(count, self.position)
        self.position += len(data)
        return data

    def readinto(self, buffer: "Any") -> int:
        with memoryview(buffer).cast("B") as view:
            data = self.read(len(view))
            view[: len(data)] = data
        return len(data)

    def lseek(self, offset: int, whence: int) -> int:
        start = {0: 0, 1: self.position, 2: self.entry[1]}.get(whence)
        if start is None or start + offset < 0:
            raise error(errno.EINVAL, self.path)
        self.position = start + offset
        return self.position

    def fstat(self) -> os.stat_result:
        return status_of(self.entry)


opened: dict[int, Opened] = {}


def find(path: "Path | int", dir_fd: int | None = None) -> Entry:
    if isinstance(path, int):
        return opened_as(path).entry
    folder = working_folder if dir_fd is None else opened_as(dir_fd).path
    return archives.find(os.fsdecode(path), folder)


def opened_as(descriptor: int) -> Opened:
    if descriptor not in opened:
        raise OSError(errno.EBADF, os.strerror(errno.EBADF))
    return opened[descriptor]


def status_of(entry: Entry) -> os.stat_result:
    is_folder, size, ns, content, code = entry
    mode = stat.S_IFDIR | 0o555 if is_folder else stat.S_IFREG | 0o444
    identity = hash((content, code, size, ns)) & sys.maxsize
    times = [*[ns // 10**9] * 3, *[ns / 1e9] * 3, *[ns] * 3]
    blocks = PART_BYTES, (size + 511) // 512
    return os.stat_result((mode, identity, 1, 1, 0, 0, size, *times, *blocks))


def status(
    path: "Path | int", *, dir_fd: int | None = None, follow_symlinks: bool = True
) -> os.stat_result:
    return os.fstat(path) if isinstance(path, int) else status_of(find(path, dir_fd))


def access(path: "Path", mode: int, *, dir_fd: int | None = None, **_: bool) -> bool:
    try:
        entry = find(path, dir_fd)
        if mode:
            content_of(entry, os.fsdecode(path))
    except OSError:
        return False
    return not mode & (os.W_OK if entry[0] else os.W_OK | os.X_OK)


def open_descriptor(
    path: "Path", flags: int, mode: int = 0o777, *, dir_fd: int | None = None
) -> int:
    if flags & WRITING:
        raise error(errno.EROFS, os.fspath(path))
    entry, name = find(path, dir_fd), os.fsdecode(path)
    if flags & os.O_DIRECTORY:
        listing(entry, name)
    if dir_fd is not None:
        name = os.path.join(opened_as(dir_fd).path, name)
    descriptor = next(reversed(opened), FIRST_DESCRIPTOR) + 1
    opened[descriptor] = Opened(entry, name)
    return descriptor


def close(fd: int) -> None:
    if opened.pop(fd, None) is None:
        plain["close"](fd)


def by_descriptor(name: str) -> "Callable[..., Any]":
    def call(fd: int, *given: object) -> "Any":
        if fd in opened:
            return getattr(opened[fd], name)(*given)
        return plain[name](fd, *given)

    return call


class FileIO(io.RawIOBase):
    mode, descriptor = "rb", -1

    def __new__(cls, file: "Path | int", *given: "Any", **named: "Any") -> "Any":
        if isinstance(file, int) and file not in opened:
            return plain["FileIO"](file, *given, **named)
        return super().__new__(cls)

    def __init__(
        self,
        file: "Path | int",
        mode: str = "r",
        closefd: bool = True,
        opener: "Callable[[Any, int], int] | None" = None,
    ) -> None:
        self.name = file if isinstance(file, int) else os.fspath(file)
        self.closefd = closefd
        if not set("wxa+").isdisjoint(mode):
            raise error(errno.EROFS, self.name)
        if mode not in ("r", "rb", "br"):
            raise ValueError(f"invalid mode: {mode!r}")
        if not isinstance(file, int):
            file = (opener or open_descriptor)(os.fspath(file), os.O_RDONLY)
        self.descriptor = file
        if opened_as(file).entry[0]:
            self.close()
            raise error(errno.EISDIR, self.name)

    def fileno(self) -> int:
        if self.closed:
            raise ValueError("I/O operation on closed file")
        return self.descriptor

    def readable(self) -> bool:
        return self.fileno() >= 0

    seekable = readable

    def readall(self) -> bytes:
        return opened_as(self.fileno()).read(sys.maxsize)

    def readinto(self, buffer: "Any") -> int:
        return opened_as(self.fileno()).readinto(buffer)

    def seek(self, offset: int, whence: int = 0) -> int:
        return opened_as(self.fileno()).lseek(offset, whence)

    def close(self) -> None:
        if self.descriptor >= 0 and self.closefd and not self.closed:
            opened.pop(self.descriptor, None)
        super().close()


def open_file(
    file: "Path | int",
    mode: str = "r",
    buffering: int = -1,
    encoding: str | None = None,
    errors: str | None = None,
    newline: str | None = None,
    closefd: bool = True,
    opener: "Callable[[Any, int], int] | None" = None,
) -> "Any":
    if isinstance(file, int) and file not in opened:
        options = buffering, encoding, errors, newline, closefd
        return plain["open_file"](file, mode, *options)
    if "b" in mode and ("t" in mode or (encoding, errors, newline) != (None,) * 3):
        raise ValueError("binary mode takes no option for text")
    raw = FileIO(file, mode.replace("t", "", 1), closefd, opener)
    if "b" in mode and buffering == 0:
        return raw
    buffered = io.BufferedReader(raw, max(buffering, 8192))
    if "b" in mode:
        return buffered
    text: Any = io.TextIOWrapper(buffered, encoding, errors, newline, buffering == 1)
    text.mode = mode
    return text


class DirEntry:
    def __init__(self, path: "Any", name: "Any", entry: Entry) -> None:
        self.path, self.name, self._entry = path, name, entry

    def is_dir(self, *, follow_symlinks: bool = True) -> bool:
        return self._entry[0]

    def is_file(self, *, follow_symlinks: bool = True) -> bool:
        return not self._entry[0]

    def is_symlink(self) -> bool:
        return False

    is_junction = is_symlink

    def stat(self, *, follow_symlinks: bool = True) -> os.stat_result:
        return status_of(self._entry)

    def inode(self) -> int:
        return self.stat().st_ino

    def __fspath__(self) -> "Any":
        return self.path

    def __repr__(self) -> str:
        return f"<DirEntry {self.name!r}>"

    def __class_getitem__(cls, _: object) -> type:
        return cls


def entries_of(path: "Path | int | None") -> "tuple[Any, dict[Any, Entry]]":
    """With what stands before their names in a path, which is bytes if they are."""
    path = "." if path is None else path
    folder = "" if isinstance(path, int) else os.fspath(path)
    entries = listing(find(path), os.fsdecode(folder))
    if isinstance(folder, bytes):
        return folder, {os.fsencode(name): it for name, it in entries.items()}
    return folder, entries


class Scan:
    def __init__(self, path: "Path | int | None" = None) -> None:
        self.folder, entries = entries_of(path)
        self.left = iter(entries.items())

    def __iter__(self) -> "Self":
        return self

    def __next__(self) -> DirEntry:
        name, entry = next(self.left)
        return DirEntry(os.path.join(self.folder, name), name, entry)

    def close(self, *_: object) -> None:
        self.left = iter(())

    __enter__, __exit__ = __iter__, close


def chdir(path: "Path | int") -> None:
    global working_folder
    name = opened_as(path).path if isinstance(path, int) else os.fsdecode(path)
    listing(find(name), name)
    working_folder = os.path.abspath(name)


def readlink(path: "Path", *, dir_fd: int | None = None) -> None:
    find(path, dir_fd)
    raise error(errno.EINVAL, os.fspath(path))


def mkdir(path: "Path", mode: int = 0o777, *, dir_fd: int | None = None) -> None:
    exists = access(path, os.F_OK, dir_fd=dir_fd)
    raise error(errno.EEXIST if exists else errno.EROFS, os.fspath(path))


def refuse(path: object, *_: object, **__: object) -> None:
    raise error(errno.EROFS, path)


def get_code(loader: SourceFileLoader, name: str) -> "CodeType":
    *_, source, bytecode = find(loader.path)
    # A subclass may change the source as it compiles it.
    if bytecode and (type(loader) is SourceFileLoader or not source):
        code: CodeType = marshal.loads(archives.blob(bytecode))
        return code
    return loader.source_to_code(loader.get_data(loader.path), loader.path)


def install() -> None:
    archives.mount()
    sys.modules[__package__].__path__[:] = [archives.RUNTIME]
    functions: dict[str, Callable[..., Any]] = {
        **{it: refuse for it in CHANGES},
        **{it: by_descriptor(it) for it in vars(Opened) if not it.startswith("_")},
        **dict(access=access, chdir=chdir, close=close, lstat=status, mkdir=mkdir),
        **dict(open=open_descriptor, readlink=readlink, scandir=Scan, stat=status),
        "getcwd": lambda: working_folder,
        "getcwdb": lambda: os.fsencode(working_folder),
        "listdir": lambda path=None: list(entries_of(path)[1]),
    }
    posix, _io, builtins = (sys.modules[it] for it in ["posix", "_io", "builtins"])
    for name in functions.keys() & plain.keys():
        replace(posix, name, functions[name])
        setattr(os, name, getattr(posix, name))
    replace(_io, "open", open_file)
    FileIO.register(io.FileIO)
    vars(io).update(open=_io.open, FileIO=FileIO)
    vars(builtins).update(open=_io.open)
    vars(os).update(DirEntry=DirEntry)
    setattr(SourceFileLoader, "get_code", get_code)


install()
