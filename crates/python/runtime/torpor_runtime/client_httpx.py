"""Makes `httpx` and `httpx2` send through the node, as `client` does for other libraries."""

import asyncio
import inspect
import sys
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import closing, contextmanager, suppress
from http.client import responses
from typing import Any

from _torpor import Stream

from . import client, loops, messages
from .uploads import UNSENT, Upload

# With any other, a transport opens sockets of its own.
PLAIN_OPTIONS = {"http1", "http2", "limits", "retries", "socket_options", "trust_env"}
# Of a request. They choose the name that is checked, and the request's line.
SOCKET_EXTENSIONS = {"sni_hostname", "target"}


def pauses(retries: int) -> Iterator[float]:
    """In seconds, before each retry, as in `httpcore`."""
    return (0.25 * 2**it if it else 0 for it in range(retries))


def has_replaced_certifi() -> bool:
    """Apps do that to name their own authorities."""
    certifi = sys.modules.get("certifi")
    return certifi is not None and certifi.where.__module__ != "certifi.core"


def upload_of(request: Any, chunks: Any) -> Upload:
    """The library wraps the app's own object anew for each request."""
    stream = request.stream
    return Upload(getattr(stream, "_stream", stream), lambda: chunks(stream))


def adapt(module: Any) -> None:
    httpx: Any = sys.modules[module.__name__.partition(".")[0]]

    @contextmanager
    def translating(request: Any, upload: Upload | None = None) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if upload and upload.has_failed:
                raise
            is_unsent = str(error).startswith((*UNSENT, "[Errno"))
            if isinstance(error, TimeoutError):
                kind = httpx.ConnectTimeout if is_unsent else httpx.ReadTimeout
            else:
                kind = httpx.ConnectError if is_unsent else httpx.ReadError
            raise kind(f"{error} for {request.url.host}") from None

    class Download(module.SyncByteStream, module.AsyncByteStream):  # type: ignore[misc]
        def __init__(self, request: Any, body: Stream) -> None:
            self.request, self.body = request, body

        def __iter__(self) -> Iterator[bytes]:
            with translating(self.request):
                while piece := messages.read(self.body):
                    yield piece

        async def __aiter__(self) -> AsyncIterator[bytes]:
            with translating(self.request):
                while piece := await loops.read(self.body):
                    yield piece

        def close(self) -> None:
            self.body.close()

        async def aclose(self) -> None:
            self.close()

    def begin(request: Any) -> Any:
        if request.url.scheme not in ("http", "https"):
            raise httpx.UnsupportedProtocol(
                "Request URL is missing an 'http://' or 'https://' protocol."
            )
        for name in filter(request.extensions.get, SOCKET_EXTENSIONS):
            raise ValueError(
                f"the node cannot honour the extension `{name}`: give the client an "
                "`ssl` context of its own as `verify`, so that it uses a socket"
            )
        timeouts = request.extensions.get("timeout", {})
        headers = [(name.decode(), value) for name, value in request.headers.raw]
        return client.begin(
            request.method,
            str(request.url),
            headers,
            (timeouts.get("connect"), timeouts.get("read")),
        )

    def response(
        request: Any, status: int, headers: list[tuple[str, bytes]], body: Stream
    ) -> Any:
        extensions = {
            "http_version": b"HTTP/1.1",
            "reason_phrase": responses.get(status, "").encode(),
        }
        return module.Response(
            status,
            headers=headers,
            stream=Download(request, body),
            extensions=extensions,
        )

    def handle_request(request: Any) -> Any:
        upload = upload_of(request, iter)
        with translating(request, upload):
            body, awaited = begin(request)
            return response(request, *client.exchange(body, awaited, upload))

    async def handle_async_request(request: Any) -> Any:
        upload = upload_of(request, aiter)
        async with upload.winding_back():
            return await exchange(request, upload)

    async def exchange(request: Any, upload: Upload) -> Any:
        with translating(request, upload):
            body, awaited = begin(request)
            with closing(awaited):
                with closing(body):
                    async for chunk in upload:
                        try:
                            await loops.write(body, chunk)
                        except OSError:
                            break
                    else:
                        with suppress(OSError):
                            body.finish()
                while not (answer := client.answer_of(awaited, upload)):
                    await loops.ready(awaited)
            return response(request, *answer)

    def with_retries(handle: Any, retries: int) -> Any:
        def attempts(request: Any) -> Any:
            for pause in pauses(retries):
                with suppress(httpx.ConnectError, httpx.ConnectTimeout):
                    return handle(request)
                time.sleep(pause)
            return handle(request)

        async def async_attempts(request: Any) -> Any:
            for pause in pauses(retries):
                with suppress(httpx.ConnectError, httpx.ConnectTimeout):
                    return await handle(request)
                await asyncio.sleep(pause)
            return await handle(request)

        return async_attempts if inspect.iscoroutinefunction(handle) else attempts

    def change(transport: Any, handle: Any) -> None:
        plain_init = transport.__init__
        names = list(inspect.signature(plain_init).parameters)[1:]

        def init(self: Any, *given: Any, **options: Any) -> None:
            options |= zip(names, given)
            if (
                any(map(options.get, options.keys() - PLAIN_OPTIONS - {"verify"}))
                or not client.has_usual_roots()
                or has_replaced_certifi()
                or not client.is_usual(options.get("verify", True))
            ):
                plain_init(self, **options)
            else:
                self._pool = NoPool(with_retries(handle, options.get("retries", 0)))

        def either_way(name: str) -> Any:
            """The library's own methods would import all of `httpcore`."""
            plain = getattr(transport, name)

            def method(self: Any, *given: Any) -> Any:
                if isinstance(self._pool, NoPool):
                    return getattr(self._pool, name)(*given)
                return plain(self, *given)

            return (
                inspect.markcoroutinefunction(method)
                if inspect.iscoroutinefunction(plain)
                else method
            )

        transport.__init__ = init
        for name in vars(transport).keys() & {handle.__name__, "__exit__", "__aexit__"}:
            setattr(transport, name, either_way(name))

    change(module.HTTPTransport, handle_request)
    change(module.AsyncHTTPTransport, handle_async_request)


class NoPool:
    """The node keeps the connections."""

    # It would ignore any setting, so that must fail.
    __slots__ = "handle_request", "handle_async_request"

    def __init__(self, handle: Any) -> None:
        self.handle_request = self.handle_async_request = handle

    def close(self, *_: object) -> None:
        pass

    async def aclose(self, *_: object) -> None:
        pass

    __enter__ = __exit__ = close
    __aenter__ = __aexit__ = aclose
