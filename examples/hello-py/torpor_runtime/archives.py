"""Finds and reads files in the component's archives, which `pack.py` has written.

The archives lie outside the guest's memory, so a file costs only the calls that read it.
An archive is compressed blobs, and then the place of the blob that lists its top folder.

This module and `files.py` run before any bytecode can be loaded, so they import little.
"""

import errno
import io
import marshal
import os
import sys
import zlib

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

PROJECT = "/0"
# The build's own files.
OUTPUT = f"{PROJECT}/.build"
# Where the archives have this package, which is no file of the project.
RUNTIME = "/runtime"
ARCHIVES = ["0-library", "1-bindings", "2-packages", "3-project"]
# Each is a custom section of WebAssembly, which the build's last command appends.
SECTION_NAME = b"\x0etorpor-archive"
HEAD_BYTES = 6 + len(SECTION_NAME)
# A file has a blob for each part of this size.
PART_BYTES = 64 << 10

# An archive's number, and where its blobs start and end. Each starts where the last one ends.
Blobs = tuple[int, ...]
# Whether it is a folder, its size, its time in ns, its content, and its bytecode.
# In place of content it may have the reason why that was left out, or None if that is of no use.
Entry = tuple[bool, int, int, Blobs | str | None, Blobs | None]

open_on_disk = io.open
# By place.
folders: dict[Blobs, dict[str, Entry]] = {}
ROOT: Entry = (True, 0, 0, (), None)
top: dict[str, Entry] = {}
# What this call has been denied, and has logged.
denials: set[str] = set()


def section_head(size: int) -> bytes:
    """Six bytes, whatever the size."""
    return bytes([0, *(size >> it & 0x7F | 0x80 for it in (0, 7, 14, 21)), size >> 28])


def read_on_disk(archive: int, offset: int, length: int) -> bytes:
    with open_on_disk(f"{OUTPUT}/{ARCHIVES[archive]}.section", "rb", 0) as file:
        file.seek(HEAD_BYTES + offset)
        return file.read(length)


# It may give fewer bytes. Once the build has ended, it is the host's.
read: "Callable[[int, int, int], bytes]" = read_on_disk


def blob(blobs: Blobs, number: int = 0) -> bytes:
    start, end, packed = blobs[number + 1], blobs[number + 2], b""
    while start < end:
        if not (more := read(blobs[0], start, end - start)):
            raise RuntimeError("the component lacks its archives: build it again")
        start, packed = start + len(more), packed + more
    return zlib.decompress(packed)


def mount() -> None:
    for number, name in enumerate(ARCHIVES):
        with open_on_disk(f"{OUTPUT}/{name}.section", "rb", 0) as file:
            end = file.seek(-4, os.SEEK_END) - HEAD_BYTES
            top.update(marshal.loads(blob((number, int.from_bytes(file.read()), end))))


def error(code: int, path: object) -> OSError:
    return OSError(code, os.strerror(code), path)


def content_of(entry: Entry, path: str) -> Blobs:
    if (content := entry[3]) is None:
        raise error(errno.ENOENT, path)
    if not isinstance(content, str):
        return content
    # Much code hides an error of this kind.
    if content not in denials:
        denials.add(content)
        print(f"warning: {content}", file=sys.stderr)
    raise PermissionError(errno.EACCES, content, path)


def listing(entry: Entry, path: str) -> dict[str, Entry]:
    if not entry[0]:
        raise error(errno.ENOTDIR, path)
    if not (place := content_of(entry, path)):
        return top
    if place not in folders:
        folders[place] = marshal.loads(blob(place))
    return folders[place]


def find(path: str, folder: str = "/") -> Entry:
    """A relative path starts from that folder."""
    if "\0" in path:
        raise ValueError("embedded null byte")
    if not path:
        raise error(errno.ENOENT, path)
    trail = [ROOT]
    for name in (path if path.startswith("/") else f"{folder}/{path}").split("/"):
        if not trail[-1][0]:
            raise error(errno.ENOTDIR, path)
        if name == "..":
            trail = trail[:-1] or trail
        elif name not in ("", "."):
            if (entry := listing(trail[-1], path).get(name)) is None:
                raise error(errno.ENOENT, path)
            trail.append(entry)
    return trail[-1]


def forget() -> None:
    """Before a snapshot."""
    folders.clear()
    denials.clear()
