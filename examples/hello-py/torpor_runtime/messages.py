"""The headers and bodies of `wasi:http`, for both the server and the client."""

import io
from collections.abc import Iterable
from typing import Any

from componentize_py_types import Err
from wit_world.imports.streams import StreamError_Closed
from wit_world.imports.types import (
    Fields,
    HeaderError_Forbidden,
    IncomingBody,
    OutgoingBody,
    http_error_code,
)

READ_BYTES = 64 << 10

# The handles of each open reader. Left to the collector, a body may be dropped before its stream, which traps.
handles: dict[int, object] = {}


def fields_of(headers: Iterable[tuple[str, str | bytes]]) -> Fields:
    """It leaves out what only the host may set, such as `Connection`."""
    fields = Fields()
    for name, value in headers:
        try:
            data = value if isinstance(value, bytes) else str(value).encode("latin-1")
            fields.append(name, data)
        except Err as error:
            if not isinstance(error.value, HeaderError_Forbidden):
                raise ValueError(f"the header {name!r} is not valid") from None
    return fields


def headers_of(fields: Fields) -> list[tuple[str, str]]:
    with fields:
        entries = fields.entries()
    return [(name, value.decode("latin-1")) for name, value in entries]


def kind_of(code: object) -> type[OSError]:
    return TimeoutError if type(code).__name__.endswith("Timeout") else ConnectionError


class Reader(io.RawIOBase):
    def __init__(self, body: IncomingBody) -> None:
        self.body, self.stream = handles[id(self)] = body, body.stream()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        chunk = b""
        try:
            while len(buffer) and not chunk:
                chunk = self.stream.blocking_read(min(len(buffer), READ_BYTES))
        except Err as error:
            if not isinstance(error.value, StreamError_Closed):
                with error.value.value as cause:
                    kind = kind_of(http_error_code(cause))
                raise kind("the body broke off") from None
        buffer[: len(chunk)] = chunk
        return len(chunk)

    def close(self) -> None:
        # A stream must be dropped before its body.
        if not self.closed:
            with self.body, self.stream:
                del handles[id(self)]
                super().close()


def reader_of(body: IncomingBody) -> io.BufferedReader:
    return io.BufferedReader(Reader(body), 8 << 10)


class Writer:
    """A body that is whole only if its `with` block ends with no exception."""

    def __init__(self, body: OutgoingBody) -> None:
        self.body, self.stream = body, body.write()

    def __enter__(self) -> "Writer":
        return self

    def write(self, chunk: bytes) -> None:
        left = memoryview(chunk)
        while left:
            if room := self.stream.check_write():
                self.stream.write(bytes(left[:room]))
                left = left[room:]
            else:
                with self.stream.subscribe() as pollable:
                    pollable.block()

    def __exit__(self, failure: type | None, *_: object) -> None:
        with self.stream:
            if not failure:
                self.stream.blocking_flush()
        if failure:
            self.body.__exit__(None, None, None)
        else:
            OutgoingBody.finish(self.body, None)
