"""The body of an outbound request, which must be whole again after a try that has sent nothing.

CPython's clients connect before they take anything from a body. The node takes its start first, and tells only then
that there is no connection. So a file is wound back, and what was taken from a stream comes first in its next request.
"""

from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from inspect import isawaitable
from typing import Any

# More than the node takes before it connects, if the service streams.
KEPT_BYTES_MAX = 4 << 20
# Those that give the same again.
WHOLE = (str, bytes, bytearray, memoryview, list, tuple, type(None))
# How the names of the errors start that come before anything is sent.
UNCONNECTED = ("ConnectionRefused", "ConnectionTimeout", "Destination", "Dns")
UNSENT = (*UNCONNECTED, "ConnectionLimit", "HttpRequestDenied", "Tls")

# By the identity of their sources.
given_back: dict[int, "Upload"] = {}


def position_in(source: Any) -> int | None:
    """None unless it is a file that can be wound back."""
    if hasattr(source, "seek") and not hasattr(source, "__aiter__"):
        with suppress(AttributeError, OSError):
            if not hasattr(source, "seekable") or source.seekable():
                return int(source.tell())
    return None


async def settled(result: Any) -> Any:
    return await result if isawaitable(result) else result


class Upload:
    def __init__(self, source: Any, chunks: Callable[[], Any]) -> None:
        """The source is the app's own object. `chunks` gives an iterator over it, which is plain or async."""
        self.source, self.chunks = source, chunks
        self.start = position_in(source)
        self.is_stream = self.start is None and not isinstance(source, WHOLE)
        # None once they have been too many.
        self.kept: list[bytes] | None = []
        self.kept_bytes, self.rest = 0, None
        # Then the error is the source's own, and not the network's.
        self.has_failed = False
        self.is_unsent = False
        if earlier := given_back.get(id(source)):
            if earlier.kept is None:
                raise ValueError("a request that failed has used up this body's start")
            self.kept, self.kept_bytes = earlier.kept, earlier.kept_bytes
            self.rest = earlier.rest

    def keep(self, chunk: Any) -> bytes:
        """A source may use its buffer again, so that is copied. Bytes are not."""
        whole = chunk.encode() if isinstance(chunk, str) else b"".join([chunk])
        if self.kept_bytes > KEPT_BYTES_MAX:
            self.kept = None
        elif self.is_stream and self.kept is not None:
            self.kept.append(whole)
            self.kept_bytes += len(whole)
        return whole

    @contextmanager
    def taking(self) -> Iterator[Any]:
        given_back.pop(id(self.source), None)
        try:
            self.rest = self.rest or self.chunks()
            yield self.rest
        except Exception:
            self.has_failed = True
            raise

    def __iter__(self) -> Iterator[bytes]:
        with self.taking() as rest:
            yield from self.kept or []
            for chunk in rest:
                yield self.keep(chunk)

    async def __aiter__(self) -> AsyncIterator[bytes]:
        with self.taking() as rest:
            for chunk in self.kept or []:
                yield chunk
            async for chunk in rest:
                yield self.keep(chunk)

    @asynccontextmanager
    async def winding_back(self) -> AsyncIterator[None]:
        """Around an async request. Nothing is kept of an async file, as the app may wind that back too."""
        start, file = None, self.source
        if self.is_stream and hasattr(file, "seek"):
            with suppress(AttributeError, OSError):
                if not hasattr(file, "seekable") or await settled(file.seekable()):
                    start, self.is_stream = await settled(file.tell()), False
        try:
            yield
        finally:
            if self.is_unsent and start is not None:
                await settled(file.seek(start))

    def end_with(self, error: OSError) -> None:
        self.is_unsent = str(error).startswith(UNSENT)
        if self.is_unsent:
            if self.is_stream:
                given_back[id(self.source)] = self
            elif self.start is not None:
                self.source.seek(self.start)
