"""Makes `urllib.request` and `requests` send through `wasi:http`, as they have no sockets."""

import _socket
import io
import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from importlib import import_module
from types import SimpleNamespace
from typing import Any
from urllib.parse import urlsplit

from componentize_py_types import Err
from wit_world.imports import outgoing_handler, types

from .messages import READ_BYTES, Writer, fields_of, headers_of, kind_of, reader_of

# To connect, and to read.
Timeouts = tuple[object, object]

NODES_CHOICE = "only the node can choose certificates and proxies"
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


def exchange(
    request: types.OutgoingRequest, body: Any, timeouts: Timeouts
) -> types.IncomingResponse:
    options = types.RequestOptions()
    connect, read = map(nanoseconds, timeouts)
    options.set_connect_timeout(connect)
    options.set_first_byte_timeout(read)
    options.set_between_bytes_timeout(read)
    upload = request.body()
    awaited = outgoing_handler.handle(request, options)
    try:
        with Writer(upload) as writer:
            for chunk in chunks_of(body):
                writer.write(chunk)
    except Err:
        # A server may answer without reading it all, so only the answer tells.
        pass
    with awaited.subscribe() as pollable:
        pollable.block()
    result: Any = awaited.get()
    if isinstance(result.value, Err):
        raise result.value
    answer: types.IncomingResponse = result.value.value
    return answer


def send(
    method: str, url: str, headers: Mapping[str, Any], body: Any, timeouts: Timeouts
) -> Any:
    """Gives an `http.client.HTTPResponse`, or raises an `OSError`."""
    parts = urlsplit(url)
    authority = parts.netloc.rpartition("@")[2]
    hosts = {str(it).lower() for name, it in headers.items() if name.lower() == "host"}
    if hosts - {parts.netloc.lower(), authority.lower(), parts.hostname}:
        raise ValueError("the node sends the URL's host, and no other `Host` header")
    request = types.OutgoingRequest(fields_of(headers.items()))
    try:
        known = vars(types).get(f"Method_{method.title()}")
        request.set_method(known() if known else types.Method_Other(method))
        is_secure = parts.scheme == "https"
        request.set_scheme(types.Scheme_Https() if is_secure else types.Scheme_Http())
        request.set_authority(authority)
        query = f"?{parts.query}" if parts.query else ""
        request.set_path_with_query((parts.path or "/") + query)
        answer = exchange(request, body, timeouts)
    except Err as error:
        code = type(error.value).__name__.partition("_")[2] or "InvalidUrl"
        raise kind_of(error.value)(f"{code} for {parts.hostname}") from None

    # No statement imports it, or every app would carry it.
    http = import_module("http.client")
    socket = SimpleNamespace(makefile=lambda _: reader_of(answer.consume()))
    response = http.HTTPResponse(socket, method=method)
    head = "".join(f"{name}: {it}\r\n" for name, it in headers_of(answer.headers()))
    response.headers = http.parse_headers(io.BytesIO(head.encode("latin-1")))
    response.msg, response.url, response.version = response.headers, url, 11
    response.code = response.status = status = answer.status()
    response.reason = http.responses.get(status, "")
    response.chunked, response.length, response.will_close = False, None, True
    return response


def find_proxies() -> dict[str, str]:
    """The library lists the environment for this, which counts as a read of every secret."""
    names = {it: f"{it}_proxy" for it in ("all", "ftp", "http", "https", "no")}
    found = {it: os.getenv(name, os.getenv(name.upper())) for it, name in names.items()}
    return {it: value for it, value in found.items() if value}


def prepare_urllib(module: Any) -> None:
    """For top-level code, which sends nothing. But an opener notes its proxies and schemes as it is made."""
    module.getproxies = module.getproxies_environment = find_proxies
    handler = module.HTTPHandler
    handler.https_open, handler.https_request = handler.http_open, handler.http_request


def adapt_urllib(module: Any) -> None:
    def open_url(_: object, request: Any) -> Any:
        if request.has_proxy() or request._tunnel_host:
            raise ValueError(NODES_CHOICE)
        given = request.get_method(), request.full_url, dict(request.header_items())
        try:
            response = send(*given, request.data, (request.timeout, request.timeout))
        except OSError as error:
            raise module.URLError(error) from None
        response.msg = response.reason
        return response

    prepare_urllib(module)
    module.HTTPHandler.http_open = module.HTTPHandler.https_open = open_url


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
    adapter, plain_send = module.HTTPAdapter, module.HTTPAdapter.send

    def send_prepared(self: Any, request: Any, *given: Any, **options: Any) -> Any:
        options |= zip(["stream", "timeout", "verify", "cert", "proxies"], given)
        if (
            options.get("cert")
            or options.get("proxies")
            or options.get("verify", True) is not True
        ):
            raise ValueError(NODES_CHOICE)
        return plain_send(self, request, **options)

    adapter.send, adapter.cert_verify = send_prepared, lambda *_: None
    adapter.get_connection_with_tls_context = lambda _, it, *__, **___: Pool(it.url)
    # Its name before 2.32.
    adapter.get_connection = lambda _, url, *__: Pool(url)


ADAPTERS: dict[str, Callable[[Any], None]] = {
    "urllib.request": adapt_urllib,
    "requests.adapters": adapt_requests,
}
