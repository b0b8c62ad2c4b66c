"""Makes `httpx` and `httpx2` send through the node, as `client` does for other libraries."""

import inspect
import os
import sys
from collections.abc import AsyncIterator, Iterator
from contextlib import closing, contextmanager, suppress
from http.client import responses
from typing import Any

from _torpor import Stream

from . import client, loops, messages

# With any of these, a transport opens sockets of its own.
OPTIONS = ["cert", "proxy", "uds", "local_address"]


def adapt(module: Any) -> None:
    httpx: Any = sys.modules[module.__name__.partition(".")[0]]

    @contextmanager
    def translating(request: Any) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            is_unsent = str(error).startswith(
                (*client.UNSENT, "HttpRequestDenied", "Tls", "[Errno")
            )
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
        with translating(request):
            upload, awaited = begin(request)
            return response(request, *client.exchange(upload, awaited, request.stream))

    async def handle_async_request(request: Any) -> Any:
        with translating(request):
            upload, awaited = begin(request)
            with closing(awaited):
                with closing(upload):
                    async for chunk in request.stream:
                        try:
                            await loops.write(upload, chunk)
                        except OSError:
                            break
                    else:
                        with suppress(OSError):
                            upload.finish()
                while not (answer := awaited.answer()):
                    await loops.ready(awaited)
            return response(request, *answer)

    def with_retries(handle: Any, retries: int) -> Any:
        def attempts(request: Any) -> Any:
            for _ in range(retries):
                with suppress(httpx.ConnectError, httpx.ConnectTimeout):
                    return handle(request)
            return handle(request)

        async def async_attempts(request: Any) -> Any:
            for _ in range(retries):
                with suppress(httpx.ConnectError, httpx.ConnectTimeout):
                    return await handle(request)
            return await handle(request)

        return async_attempts if inspect.iscoroutinefunction(handle) else attempts

    def change(transport: Any, handle: Any) -> None:
        plain_init = transport.__init__
        names = list(inspect.signature(plain_init).parameters)[1:]

        def init(self: Any, *given: Any, **options: Any) -> None:
            options |= zip(names, given)
            has_own_roots = os.getenv("SSL_CERT_FILE") or os.getenv("SSL_CERT_DIR")
            if (
                any(map(options.get, OPTIONS))
                or has_own_roots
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

    def __init__(self, handle: Any) -> None:
        self.handle_request = self.handle_async_request = handle

    def close(self, *_: object) -> None:
        pass

    async def aclose(self, *_: object) -> None:
        pass

    __enter__ = __exit__ = close
    __aenter__ = __aexit__ = aclose
