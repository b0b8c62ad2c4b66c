"""Records the names that top-level code reads of the environment.

The build has none of the service's variables and secrets, so such code has gone on with a default.
The record is a section of the component, and the cluster refuses to give the service one of its names.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from . import archives

SECTION_NAME = b"\x16torpor-top-level-reads"
EVERY_NAME = b"*"


class Recorder:
    """It stands in for the contents of `os.environ` and `os.environb`."""

    def __init__(self, values: dict[bytes, bytes]) -> None:
        self.values = values
        self.read: set[bytes] = set()
        # No setting of the service could have changed what these hold.
        self.written: set[bytes] = set()

    def __getitem__(self, name: bytes) -> bytes:
        # No setting has a line's end in its name, or a star.
        if name not in self.written and name != EVERY_NAME and b"\n" not in name:
            self.read.add(name)
        return self.values[name]

    def __setitem__(self, name: bytes, value: bytes) -> None:
        self.values[name] = value
        self.written.add(name)

    def __delitem__(self, name: bytes) -> None:
        self[name]
        del self.values[name]
        self.written.add(name)

    def all(self) -> dict[bytes, bytes]:
        self.read.add(EVERY_NAME)
        return self.values

    def __iter__(self) -> Iterator[bytes]:
        return iter(self.all())

    def __len__(self) -> int:
        return len(self.all())

    def items(self) -> Any:
        return self.all().items()


@contextmanager
def recording() -> Iterator[None]:
    environs = [vars(os.environ), vars(os.environb)]
    recorder = Recorder(environs[0]["_data"])
    for environ in environs:
        environ["_data"] = recorder
    yield
    for environ in environs:
        environ["_data"] = recorder.values
    names = b"".join(it + b"\n" for it in sorted(recorder.read))
    content = SECTION_NAME + names.decode(errors="replace").encode()
    with archives.open_on_disk(f"{archives.OUTPUT}/4-reads.section", "wb") as file:
        if names:
            file.write(archives.section_head(len(content)) + content)
