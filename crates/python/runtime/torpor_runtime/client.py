"""Makes `urllib.request` and `requests` send through the node, which keeps connections and checks certificates.

A request that chooses its own certificates or a proxy takes the library's usual way, over a socket.
"""

import _socket
import http.client
import io
import os
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing, suppress
from importlib import import_module
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any
from urllib.parse import urlsplit

import _torpor

from . import host
from .messages import READ_BYTES, encoded, reader_of, write

if TYPE_CHECKING:
    from _torpor import Awaited, Stream

# To connect, and to read.
Timeouts = tuple[object, object]

PUBLIC_ROOTS = ("/certifi/cacert.pem", "/stripe/data/ca-certificates.crt")
# How the names of the errors start that come before anything is sent.
UNSENT = ("ConnectionRefused", "ConnectionTimeout", "Destination", "Dns")


def nanoseconds(timeout: Any) -> int | None:
    """Each library has an object of its own that stands for the default."""
    if timeout is not None and not isinstance(timeout, int | float):
        timeout = _socket.getdefaulttimeout()
    return None if timeout is None else int(timeout * 1e9)


def chunks_of(body: Any) -> Iterable[bytes]:
    if hasattr(body, "read"):
        chunks = iter(lambda: body.read(READ_BYTES) or None, None)
    else:
        is_whole = isinstance(body, str | bytes | bytearray | memoryview)
        chunks = iter([body] if is_whole else body or [])
    return (it.encode() if isinstance(it, str) else it for it in chunks)


def begin(
    method: str, url: str, headers: list[tuple[str, bytes]], timeouts: Timeouts
) -> "tuple[Stream, Awaited]":
    """Gives the request's body, and its answer to come."""
    host.require("use the network")
    parts = urlsplit(url)
    authority = parts.netloc.rpartition("@")[2]
    hosts = {
        it.decode("latin-1").lower() for name, it in headers if name.lower() == "host"
    }
    if hosts - {parts.netloc.lower(), authority.lower(), parts.hostname}:
        raise ValueError("the node sends the URL's host, and no other `Host` header")
    target = (parts.path or "/") + (f"?{parts.query}" if parts.query else "")
    connect, read = map(nanoseconds, timeouts)
    return _torpor.send(
        method, parts.scheme == "https", authority, target, headers, connect, read
    )


def exchange(
    upload: "Stream", awaited: "Awaited", chunks: Iterable[bytes]
) -> "tuple[int, list[tuple[str, bytes]], Stream]":
    # A server may answer without reading it all, so only the answer tells.
    with closing(upload):
        for chunk in chunks:
            try:
                write(upload, chunk)
            except OSError:
                break
        else:
            with suppress(OSError):
                upload.finish()
    while not (answer := awaited.answer()):
        awaited.wait()
    return answer


def send(
    method: str, url: str, headers: Mapping[str, Any], body: Any, timeouts: Timeouts
) -> Any:
    """Gives an `http.client.HTTPResponse`, or raises an `OSError`."""
    try:
        begun = begin(method, url, encoded(headers.items()), timeouts)
        status, fields, download = exchange(*begun, chunks_of(body))
    except (ConnectionError, TimeoutError) as error:
        raise type(error)(f"{error} for {urlsplit(url).hostname}") from None

    socket: Any = SimpleNamespace(makefile=lambda _: reader_of(download))
    response: Any = http.client.HTTPResponse(socket, method=method)
    head = b"".join(b"%s: %s\r\n" % (name.encode(), it) for name, it in fields)
    response.headers = http.client.parse_headers(io.BytesIO(head))
    response.msg, response.url, response.version = response.headers, url, 11
    response.code = response.status = status
    response.reason = http.client.responses.get(status, "")
    response.chunked, response.length, response.will_close = False, None, True
    return response


def is_usual(verify: object) -> bool:
    """Whether that asks for the public authorities, as the node's own check does."""
    return verify is True or isinstance(verify, str) and verify.endswith(PUBLIC_ROOTS)


def find_proxies() -> dict[str, str]:
    """The library lists the environment for this, which counts as a read of every secret."""
    names = {it: f"{it}_proxy" for it in ("all", "ftp", "http", "https", "no")}
    found = {it: os.getenv(name, os.getenv(name.upper())) for it, name in names.items()}
    return {it: value for it, value in found.items() if value}


def adapt_urllib(module: Any) -> None:
    plain, secure = module.HTTPHandler, module.HTTPSHandler
    plain_open, plain_init = plain.do_open, secure.__init__

    def init(
        self: Any,
        debuglevel: Any = None,
        context: Any = None,
        check_hostname: Any = None,
    ) -> None:
        if context is None and check_hostname is None:
            # It would load all certificates.
            module.AbstractHTTPHandler.__init__(self, debuglevel)
            self._context = None
        else:
            plain_init(self, debuglevel, context, check_hostname)

    def do_open(self: object, connection: type, request: Any, **options: Any) -> Any:
        is_plain = connection in (
            http.client.HTTPConnection,
            http.client.HTTPSConnection,
        )
        if (
            request.has_proxy()
            or request._tunnel_host
            or any(options.values())
            or not is_plain
        ):
            return plain_open(self, connection, request, **options)
        given = request.get_method(), request.full_url, dict(request.header_items())
        try:
            response = send(*given, request.data, (request.timeout, request.timeout))
        except OSError as error:
            raise module.URLError(error) from None
        response.msg = response.reason
        return response

    module.getproxies = module.getproxies_environment = find_proxies
    module.AbstractHTTPHandler.do_open, secure.__init__ = do_open, init


class Pool:
    """Takes the place of urllib3's pool of connections, for one request of `requests`."""

    def __init__(self, url: str) -> None:
        self.url, self.urllib3 = url, import_module("urllib3")

    def urlopen(self, method: str, body: Any, retries: Any, **options: Any) -> Any:
        errors, position = self.urllib3.exceptions, None
        while True:
            position = self.urllib3.util.request.set_file_position(body, position)
            try:
                answer = self.ask(method, body, options["headers"], options["timeout"])
            except errors.HTTPError as error:
                retries = retries.increment(method, self.url, error=error)
                retries.sleep()
                continue
            answer.retries = retries
            if not retries.is_retry(
                method, answer.status, "Retry-After" in answer.headers
            ):
                return answer
            try:
                retries = retries.increment(method, self.url, response=answer)
            except errors.MaxRetryError:
                if not retries.raise_on_status:
                    return answer
                answer.close()
                raise
            answer.close()
            retries.sleep(answer)

    def ask(self, method: str, body: Any, headers: Any, timeout: Any) -> Any:
        errors, timeout = self.urllib3.exceptions, timeout.clone()
        timeout.start_connect()
        timeouts = timeout.connect_timeout, timeout.read_timeout
        try:
            sent = send(method, self.url, headers, body, timeouts)
        except TimeoutError as error:
            if str(error).startswith(UNSENT):
                raise errors.ConnectTimeoutError(str(error)) from None
            raise errors.ReadTimeoutError(None, self.url, str(error)) from None
        except OSError as error:
            if str(error).startswith(UNSENT):
                raise errors.NewConnectionError(None, str(error)) from None
            if str(error).startswith("Tls"):
                raise errors.SSLError(str(error)) from None
            raise errors.ProtocolError(str(error)) from None
        answer = self.urllib3.HTTPResponse(
            sent,
            sent.getheaders(),
            sent.status,
            reason=sent.reason,
            preload_content=False,
            decode_content=False,
            original_response=sent,
            request_method=method,
        )

        def as_they_come(
            amt: int | None = READ_BYTES, decode_content: bool | None = None
        ) -> Iterator[bytes]:
            return iter(lambda: answer.read1(amt, decode_content) or None, None)

        # Before 2.2, urllib3 can only wait for all that is asked.
        if "Content-Length" not in answer.headers and hasattr(answer, "read1"):
            answer.stream = as_they_come
        return answer


def adapt_requests(module: Any) -> None:
    adapter = module.HTTPAdapter
    plain_send, plain_verify = adapter.send, adapter.cert_verify

    def send_prepared(self: Any, request: Any, *given: Any, **options: Any) -> Any:
        options |= zip(["stream", "timeout", "verify", "cert", "proxies"], given)
        chosen = self.poolmanager.connection_pool_kw.keys() - {
            "maxsize",
            "block",
            "strict",
        }
        is_proxied = module.select_proxy(request.url, options.get("proxies"))
        self.uses_socket = (
            chosen
            or is_proxied
            or options.get("cert")
            or not is_usual(options.get("verify", True))
        )
        return plain_send(self, request, **options)

    def through_node(plain: Any) -> Any:
        def get(self: Any, target: Any, *given: Any, **named: Any) -> Any:
            if getattr(self, "uses_socket", True):
                return plain(self, target, *given, **named)
            return Pool(getattr(target, "url", target))

        return get

    def cert_verify(self: Any, pool: object, *given: Any) -> None:
        if not isinstance(pool, Pool):
            plain_verify(self, pool, *given)

    adapter.send, adapter.cert_verify = send_prepared, cert_verify
    # The second is its name before 2.32.
    for name in vars(adapter).keys() & {
        "get_connection_with_tls_context",
        "get_connection",
    }:
        setattr(adapter, name, through_node(getattr(adapter, name)))
