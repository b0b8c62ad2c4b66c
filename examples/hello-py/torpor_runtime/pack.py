"""Writes the archives, in a run of the interpreter that is thrown away.

Only this interpreter can make its bytecode, and compiling leaves much garbage in a heap.
"""

import errno
import hashlib
import marshal
import os
import stat
import sys
import tarfile
import warnings
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from io import BytesIO
from typing import IO

from wit_world import exports

from . import archives
from .archives import ARCHIVES, OUTPUT, PART_BYTES, PROJECT, Blobs, Entry
from .selection import OWN_RULES, PACKAGES, Selection, rules_for_packages
from .zones import OF_DATEUTIL

# They need a screen, a compiler or another process.
UNUSABLE = """
    config-3.14-wasm32-wasi curses ensurepip idlelib pydoc_data site-packages
    test tkinter turtle.py turtledemo venv
""".split()
OWN_FOLDER = os.path.dirname(__file__)
MOUNTS = {OWN_FOLDER: archives.RUNTIME}
SKIPPED = {*(f"/python/{it}" for it in UNUSABLE), "/1/.lock", "/1/bin"}
OF_PACKAGES = rules_for_packages()
# What is left of a component's 128 MiB.
BYTES_MAX = 96 << 20
NAMES_SHOWN_MAX = 20


def shown(path: str) -> str:
    """As `.torporignore` would name it."""
    if f"{path}/".startswith(f"{PACKAGES}/"):
        return f"/.packages{path.removeprefix(PACKAGES)}"
    return path.removeprefix(PROJECT) or "/"


def is_skipped(path: str) -> bool:
    if OF_PACKAGES.rules and OF_PACKAGES.excludes(path, os.path.isdir(path)):
        return True
    return path in SKIPPED


def paths_in(folder: str) -> list[str]:
    try:
        names = os.listdir(folder)
    except OSError as error:
        if error.errno != errno.EILSEQ:
            raise
        raise ValueError(
            f"a name in {shown(folder)} is not UTF-8: "
            f"rename that file, or name its folder in {OWN_RULES}"
        ) from None
    paths = (f"{folder}/{it}" for it in names if it != "__pycache__")
    return sorted(it for it in paths if not is_skipped(it))


class Writer:
    def __init__(self, number: int, out: IO[bytes], keeps_times: bool) -> None:
        self.number, self.out, self.keeps_times = number, out, keeps_times
        self.files = 0

    def blobs(self, parts: Iterator[bytes] | list[bytes]) -> Blobs:
        ends = [self.out.tell()]
        for part in parts:
            self.out.write(zlib.compress(part))
            ends.append(self.out.tell())
        return self.number, *(it - archives.HEAD_BYTES for it in ends)

    def listing(self, entries: dict[str, Entry]) -> Blobs:
        # This version has no back references, which would differ from run to run.
        return self.blobs([marshal.dumps(entries, 2)])

    def time_of(self, path: str) -> int:
        return os.stat(path).st_mtime_ns if self.keeps_times else 0

    def bytecode(self, path: str, source: bytes) -> Blobs | None:
        """The import of a file that does not compile gives its error."""
        with (
            suppress(SyntaxError, ValueError),
            warnings.catch_warnings(action="ignore"),
        ):
            code = compile(source, path, "exec", dont_inherit=True)
            return self.blobs([marshal.dumps(code)])
        return None

    def content(self, path: str, file: IO[bytes]) -> Blobs:
        def part() -> bytes:
            if self.out.tell() > BYTES_MAX:
                raise ValueError(
                    f"with {shown(path)}, the files take over "
                    f"{BYTES_MAX >> 20} MiB: name those that no call needs in {OWN_RULES}"
                )
            return file.read(PART_BYTES)

        return self.blobs(iter(part, b""))

    def file(self, path: str) -> Entry:
        self.files += 1
        is_source = path.endswith(".py")
        # Native code is linked into the component, or is for another machine.
        is_needless = path.endswith(".so") or is_source and path.startswith("/python/")
        with open(path, "rb") as file:
            code = self.bytecode(path, file.read()) if is_source else None
            size, _ = file.seek(0, os.SEEK_END), file.seek(0)
            content = None if is_needless else self.content(path, file)
        return False, size, self.time_of(path), content, code

    def entries(self, folder: str) -> dict[str, Entry]:
        entries = {os.path.basename(it): self.entry(it) for it in paths_in(folder)}
        if folder == os.path.dirname(OF_DATEUTIL):
            with (
                suppress(FileNotFoundError),
                tarfile.open(f"{OF_DATEUTIL}.tar.gz") as tar,
            ):
                entries[os.path.basename(OF_DATEUTIL)] = self.unpacked(tar, "")
        return entries

    def entry(self, path: str) -> Entry:
        if not os.path.isdir(path):
            return self.file(path)
        return True, 0, self.time_of(path), self.listing(self.entries(path)), None

    def unpacked(self, tar: tarfile.TarFile, folder: str) -> Entry:
        entries: dict[str, Entry] = {}
        for path in tar.getnames():
            parent, _, name = path.rpartition("/")
            if parent == folder and (file := tar.extractfile(path)):
                data = file.read()
                content = self.content(path, BytesIO(data))
                entries[name] = False, len(data), 0, content, None
            elif parent == folder:
                entries[name] = self.unpacked(tar, path)
        return True, 0, 0, self.listing(entries), None

    def finish(self, folders: list[str]) -> None:
        top = self.listing({MOUNTS.get(it, it)[1:]: self.entry(it) for it in folders})
        self.out.write(top[1].to_bytes(4))
        size, _ = self.out.tell() - archives.HEAD_BYTES, self.out.seek(0)
        name = archives.SECTION_NAME
        self.out.write(archives.section_head(len(name) + size) + name)


class ProjectWriter(Writer):
    def __init__(self, number: int, out: IO[bytes]) -> None:
        super().__init__(number, out, keeps_times=True)
        self.selection = Selection()
        self.withheld: list[str] = []
        # The folders that are being written, by their real paths.
        self.trail: list[str] = []

    def entries(self, folder: str) -> dict[str, Entry]:
        self.trail.append(os.path.realpath(folder))
        entries: dict[str, Entry] = {}
        for path in paths_in(folder):
            is_folder = os.path.isdir(path)
            if not self.selection.is_absent(path, is_folder):
                entry = self.stand_in(path, is_folder) or self.entry(path)
                entries[os.path.basename(path)] = entry
        self.trail.pop()
        return entries

    def stand_in(self, path: str, is_folder: bool) -> Entry | None:
        """For what is withheld."""
        name, remedy = path.removeprefix(f"{PROJECT}/"), "Copy what it stands for"
        try:
            status = os.stat(path)
            if is_folder and os.path.realpath(path) in self.trail:
                reason = "it is a link to a folder around it"
            elif not (is_folder or stat.S_ISREG(status.st_mode)):
                reason = "it is no plain file"
            elif reason := self.selection.why_withheld(path, is_folder) or "":
                remedy = f"To include it, add the line `!/{name}` to {OWN_RULES}"
            else:
                return None
        except OSError:
            # It may be a folder, and a look inside must be denied too.
            reason, is_folder = "it cannot be read from within the project", True
        self.withheld.append(f"{name} ({reason})")
        text = f"the build left {name} out, as {reason}. {remedy}, or `/{name}` to do without"
        return is_folder, 0, 0, text, None


@contextmanager
def section(number: int) -> Iterator[IO[bytes]]:
    with open(f"{OUTPUT}/{ARCHIVES[number]}.section", "wb") as out:
        out.write(bytes(archives.HEAD_BYTES))
        yield out


def stamp_of(paths: list[str]) -> bytes:
    stamp = hashlib.blake2b(sys.version.encode())
    for path in paths:
        if os.path.isdir(path):
            content = stamp_of(paths_in(path))
        else:
            with open(path, "rb") as file:
                content = file.read()
        stamp.update(marshal.dumps((path, content), 2))
    return stamp.digest()


def pack_unless_unchanged(number: int, folders: list[str], keeps_times: bool) -> None:
    stamp = stamp_of([*folders, OWN_FOLDER])
    path = f"{OUTPUT}/{ARCHIVES[number]}"
    with suppress(FileNotFoundError), open(f"{path}.stamp", "rb") as file:
        if file.read() == stamp and os.path.exists(f"{path}.section"):
            return
    with open(f"{path}.stamp", "wb") as last:
        with section(number) as out:
            Writer(number, out, keeps_times).finish(folders)
        last.write(stamp)


def pack() -> None:
    os.makedirs(OUTPUT, exist_ok=True)
    # These two are the same in every project, so a node stores them once.
    pack_unless_unchanged(0, ["/python"], keeps_times=False)
    pack_unless_unchanged(1, ["/bundled", "/world", OWN_FOLDER], keeps_times=False)
    has_packages = os.path.isdir(f"{PROJECT}/.packages")
    pack_unless_unchanged(2, [PACKAGES] * has_packages, keeps_times=True)
    with section(3) as out:
        project = ProjectWriter(3, out)
        project.finish([PROJECT])
    left_out = project.withheld
    if len(left_out) > NAMES_SHOWN_MAX:
        left_out[NAMES_SHOWN_MAX:] = [f"and {len(left_out) - NAMES_SHOWN_MAX} more"]
    with open(f"{OUTPUT}/notes.txt", "w", errors="replace") as notes:
        print(f"Files of the project in the component: {project.files}", file=notes)
        if left_out:
            print(f"Left out: {', '.join(left_out)}", file=notes)


class IncomingHandler(exports.IncomingHandler):
    """componentize-py looks for the world's exports."""

    def handle(self, *_: object) -> None:
        pass


class WitWorld:
    prepare_warm_up = warm_up = None


pack()
