"""Makes `urllib.request` and `requests` send through the node, which keeps connections and checks certificates.

A request that chooses its own certificates or a proxy takes the library's usual way, over a socket.
"""

import _socket
import http.client
import io
import os
import ssl
from collections.abc import Iterator, Mapping
from contextlib import closing, suppress
from importlib import import_module
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any
from urllib.parse import urlsplit

import _torpor

from . import host
from .messages import READ_BYTES, encoded, reader_of, write
from .uploads import UNCONNECTED, Upload

if TYPE_CHECKING:
    from _torpor import Awaited, Stream

# To connect, and to read.
Timeouts = tuple[object, object]

PUBLIC_ROOTS = ("/certifi/cacert.pem", "/stripe/data/ca-certificates.crt")
# Only the node knows these hosts.
INTERNAL = ".torpor.internal"
# What a manager of urllib3's pools may be given, as it does not bear on where a request goes or whom it trusts.
PLAIN_POOL_OPTIONS = {"maxsize", "block", "strict"}
# Through these an adapter of `requests` chooses its connection, and what that checks.
ADAPTER_HOOKS = {
    "build_connection_pool_key_attributes",
    "cert_verify",
    "get_connection",
    "get_connection_with_tls_context",
}
# Neither trusts less than the node does.
PLAIN_CONTEXTS = ssl.create_default_context, ssl._create_unverified_context


def nanoseconds(timeout: Any) -> int | None:
    """Each library has an object of its own that stands for the default."""
    if timeout is not None and not isinstance(timeout, int | float):
        timeout = _socket.getdefaulttimeout()
    return None if timeout is None else int(timeout * 1e9)


def upload_of(body: Any) -> Upload:
    def chunks() -> Iterator[Any]:
        if hasattr(body, "read"):
            return iter(lambda: body.read(READ_BYTES) or None, None)
        is_whole = isinstance(body, str | bytes | bytearray | memoryview)
        return iter([body] if is_whole else body or [])

    return Upload(body, chunks)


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


def answer_of(
    awaited: "Awaited", upload: Upload
) -> "tuple[int, list[tuple[str, bytes]], Stream] | None":
    try:
        return awaited.answer()
    except OSError as error:
        upload.end_with(error)
        raise


def exchange(
    body: "Stream", awaited: "Awaited", upload: Upload
) -> "tuple[int, list[tuple[str, bytes]], Stream]":
    # A server may answer without reading it all, so only the answer tells.
    with closing(body):
        for chunk in upload:
            try:
                write(body, chunk)
            except OSError:
                break
        else:
            with suppress(OSError):
                body.finish()
    while not (answer := answer_of(awaited, upload)):
        awaited.wait()
    return answer


def send(
    method: str,
    url: str,
    headers: Mapping[str, Any],
    upload: Upload,
    timeouts: Timeouts,
) -> Any:
    """Gives an `http.client.HTTPResponse`, or raises an `OSError`."""
    try:
        begun = begin(method, url, encoded(headers.items()), timeouts)
        status, fields, download = exchange(*begun, upload)
    except (ConnectionError, TimeoutError) as error:
        if upload.has_failed:
            raise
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


def has_usual_roots() -> bool:
    """Whether OpenSSL's variables leave the default authorities as they are."""
    return is_usual(os.getenv("SSL_CERT_FILE") or True) and not os.getenv(
        "SSL_CERT_DIR"
    )


def is_internal(url: str) -> bool:
    return (urlsplit(url).hostname or "").rstrip(".").endswith(INTERNAL)


def find_proxies() -> dict[str, str]:
    """The library lists the environment for this, which counts as a read of every secret."""
    names = {it: f"{it}_proxy" for it in ("all", "ftp", "http", "https", "no")}
    found = {it: os.getenv(name, os.getenv(name.upper())) for it, name in names.items()}
    proxies = {it: value for it, value in found.items() if value}
    if proxies.keys() - {"no"} and proxies.get("no") != "*":
        proxies["no"] = ",".join(filter(None, [proxies.get("no"), INTERNAL]))
    return proxies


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
        is_plain = connection is http.client.HTTPConnection or (
            connection is http.client.HTTPSConnection
            and ssl._create_default_https_context in PLAIN_CONTEXTS
            and has_usual_roots()
        )
        if (
            request.has_proxy()
            or request._tunnel_host
            or any(options.values())
            or not is_plain
        ):
            return plain_open(self, connection, request, **options)
        given = request.get_method(), request.full_url, dict(request.header_items())
        upload = upload_of(request.data)
        try:
            response = send(*given, upload, (request.timeout, request.timeout))
        except OSError as error:
            raise module.URLError(error) from None
        response.msg = response.reason
        return response

    module.getproxies = module.getproxies_environment = find_proxies
    module.AbstractHTTPHandler.do_open, secure.__init__ = do_open, init


class Pool:
    """Takes the place of urllib3's pool of connections, for one request of `requests`."""

    # It would ignore any setting, so that must fail.
    __slots__ = "url", "urllib3"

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
        upload = upload_of(body)
        try:
            sent = send(method, self.url, headers, upload, timeouts)
        except OSError as error:
            if upload.has_failed:
                raise errors.ProtocolError("Connection aborted.", error) from error
            is_unconnected = str(error).startswith(UNCONNECTED)
            if isinstance(error, TimeoutError):
                if is_unconnected:
                    raise errors.ConnectTimeoutError(str(error)) from None
                raise errors.ReadTimeoutError(None, self.url, str(error)) from None
            if is_unconnected:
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

    usual_pools = dict(import_module("urllib3.poolmanager").pool_classes_by_scheme)

    def is_plain(self: Any) -> bool:
        """Whether nothing of the app's has a say in the adapter's connections."""
        manager = self.poolmanager
        return (
            type(manager) is module.PoolManager
            and manager.pool_classes_by_scheme == usual_pools
            and manager.connection_pool_kw.keys() <= PLAIN_POOL_OPTIONS
            and all(
                getattr(getattr(self, name), "__func__", None) is hook
                for name, hook in usual_hooks.items()
            )
        )

    def send_prepared(self: Any, request: Any, *given: Any, **options: Any) -> Any:
        options |= zip(["stream", "timeout", "verify", "cert", "proxies"], given)
        verify = options.get("verify", True)
        self.uses_socket = not is_internal(request.url) and (
            not is_plain(self)
            or module.select_proxy(request.url, options.get("proxies"))
            or options.get("cert")
            or not is_usual(module.DEFAULT_CA_BUNDLE_PATH if verify is True else verify)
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
    usual_hooks = {it: vars(adapter)[it] for it in ADAPTER_HOOKS & vars(adapter).keys()}
