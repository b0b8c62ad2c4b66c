"""Keeps temporary files in memory. Frameworks move a large upload to one, and a component has no disk."""

import io
from itertools import count
from typing import IO, Any

numbers = count()


class File(io.BufferedRandom):
    """It is no `BytesIO`, as Bottle holds those to a small limit."""

    def __init__(self, name: str) -> None:
        content: Any = io.BytesIO()
        content.name, content.mode = name, "rb+"
        super().__init__(content)

    def truncate(self, size: int | None = None, /) -> int:
        position, end = self.tell(), self.seek(0, io.SEEK_END)
        size = position if size is None else size
        self.write(bytes(max(0, size - end)))
        self.seek(position)
        return super().truncate(size)

    @property
    def file(self) -> "File":
        return self


def create(
    mode: str = "w+b",
    buffering: int = -1,
    encoding: str | None = None,
    newline: str | None = None,
    suffix: str | None = None,
    prefix: str | None = None,
    *_: object,
    errors: str | None = None,
    **__: object,
) -> IO[Any]:
    file = File(f"/in-memory/{prefix or 'tmp'}{next(numbers)}{suffix or ''}")
    if "b" in mode:
        return file
    return io.TextIOWrapper(file, encoding or "utf-8", errors, newline)


def adapt(tempfile: Any) -> None:
    # It would search for a folder that it can write to.
    tempfile.tempdir = "/tmp"
    tempfile.TemporaryFile = tempfile.NamedTemporaryFile = create
    tempfile.SpooledTemporaryFile.rollover = lambda _: None
