"""Requests and bodies, for both servers and the clients."""

import io
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

from _torpor import Stream

READ_BYTES = 64 << 10

Respond = Callable[[int, Sequence[tuple[str, bytes]]], Stream]


class Request(NamedTuple):
    method: str
    scheme: str
    host: str
    target: str
    headers: list[tuple[str, bytes]]
    body: Stream

    def server(self) -> tuple[str, int]:
        name, _, port = self.host.rpartition(":")
        if port.isdecimal():
            return name, int(port)
        return self.host, 443 if self.scheme == "https" else 80


def encoded(headers: Iterable[tuple[str, object]]) -> list[tuple[str, bytes]]:
    return [
        (name, it if isinstance(it, bytes) else str(it).encode("latin-1"))
        for name, it in headers
    ]


def read(body: Stream, count: int = READ_BYTES) -> bytes:
    """Nothing is the end."""
    while (piece := body.read(count)) == b"":
        body.wait()
    return piece or b""


def write(body: Stream, data: bytes | bytearray | memoryview) -> None:
    whole, start = bytes(data), 0
    while (start := body.write(whole, start)) < len(whole):
        body.wait()


class Reader(io.RawIOBase):
    def __init__(self, body: Stream) -> None:
        self.body = body

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        try:
            piece = (
                read(self.body, min(len(buffer), READ_BYTES)) if len(buffer) else b""
            )
        except OSError as error:
            raise type(error)("the body broke off") from None
        buffer[: len(piece)] = piece
        return len(piece)

    def close(self) -> None:
        self.body.close()
        super().close()


def reader_of(body: Stream) -> io.BufferedReader:
    return io.BufferedReader(Reader(body), 8 << 10)
