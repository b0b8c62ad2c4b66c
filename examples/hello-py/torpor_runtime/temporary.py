"""Keeps temporary files in memory. Frameworks move a large upload to one, and a component has no disk."""

import io
from typing import IO, Any


class File(io.BufferedRandom):
    """It is no `BytesIO`, as Bottle holds those to a small limit."""

    name = "<a temporary file in memory>"

    def __init__(self) -> None:
        content: Any = io.BytesIO()
        super().__init__(content)

    @property
    def file(self) -> "File":
        return self


def create(
    mode: str = "w+b",
    buffering: int = -1,
    encoding: str | None = None,
    newline: str | None = None,
    *_: object,
    errors: str | None = None,
    **__: object,
) -> IO[Any]:
    if "b" in mode:
        return File()
    return io.TextIOWrapper(File(), encoding or "utf-8", errors, newline)


def adapt(tempfile: Any) -> None:
    tempfile.TemporaryFile = tempfile.NamedTemporaryFile = create
    tempfile.SpooledTemporaryFile.rollover = lambda _: None
