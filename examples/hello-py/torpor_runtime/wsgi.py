"""A WSGI server for one call, by PEP 3333."""

import io
import sys
import traceback
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from types import ModuleType
from typing import IO, Any
from urllib.parse import unquote_to_bytes
from wsgiref.types import WSGIApplication, WSGIEnvironment

from componentize_py_types import Ok
from wit_world.imports.types import (
    IncomingRequest,
    OutgoingResponse,
    ResponseOutparam,
    Scheme_Https,
)

from .messages import READ_BYTES, Writer, fields_of, headers_of, reader_of

Headers = list[tuple[str, str]]
Write = Callable[[bytes], object]


def environ_of(
    method: str,
    scheme: str,
    host: str,
    target: str,
    headers: Iterable[tuple[str, str]],
    body: IO[bytes],
) -> WSGIEnvironment:
    environ: WSGIEnvironment = {}
    for name, value in headers:
        # It would pass for the header with a hyphen in that place.
        if "_" in name:
            continue
        key = name.upper().replace("-", "_")
        key = key if key in ("CONTENT_LENGTH", "CONTENT_TYPE") else f"HTTP_{key}"
        between = "; " if key == "HTTP_COOKIE" else ","
        environ[key] = environ[key] + between + value if key in environ else value
    path, _, query = target.partition("?")
    name, _, port = host.rpartition(":")
    if not port.isdigit():
        name, port = host, "443" if scheme == "https" else "80"
    return environ | {
        "HTTP_HOST": host,
        "PATH_INFO": unquote_to_bytes(path).decode("latin-1"),
        "QUERY_STRING": query.encode().decode("latin-1"),
        "REMOTE_ADDR": environ.get("HTTP_X_FORWARDED_FOR", ""),
        "REQUEST_METHOD": method,
        "SCRIPT_NAME": "",
        "SERVER_NAME": name,
        "SERVER_PORT": port,
        "SERVER_PROTOCOL": "HTTP/1.1",
        "wsgi.errors": sys.stderr,
        "wsgi.input": body,
        "wsgi.input_terminated": True,
        "wsgi.multiprocess": True,
        "wsgi.multithread": False,
        "wsgi.run_once": True,
        "wsgi.url_scheme": scheme,
        "wsgi.version": (1, 0),
    }


def streams_uploads(module: ModuleType) -> bool:
    """Whether its app reads a body of unknown length to its end, as Flask does."""
    flask = getattr(sys.modules.get("flask"), "Flask", ())
    names = vars(module)
    return bool(names.get("stream_uploads", isinstance(names.get("app"), flask)))


def measure_body(environ: WSGIEnvironment) -> None:
    """By PEP 3333, an app takes a body with no length for an empty one."""
    whole = io.BytesIO()
    while chunk := environ["wsgi.input"].read(READ_BYTES):
        whole.write(chunk)
    if length := whole.tell():
        whole.seek(0)
        environ.update({"CONTENT_LENGTH": str(length), "wsgi.input": whole})


class Response:
    """Holds the head back until the body starts, so that an error can still replace it."""

    def __init__(self, begin: Callable[[int, Headers], Write]) -> None:
        self.begin = begin
        self.head: tuple[int, Headers] | None = None
        self.sink: Write | None = None
        self.chunks: Iterable[bytes] = ()

    def run(self, app: WSGIApplication, environ: WSGIEnvironment) -> None:
        self.chunks = app(environ, self.start)
        for chunk in self.chunks:
            if chunk:
                self.write(chunk)
        self.write(b"")

    def close(self) -> None:
        """Runs the app's work after the response."""
        if hasattr(self.chunks, "close"):
            self.chunks.close()

    def start(self, status: str, headers: Headers, exc_info: Any = None) -> Write:
        if self.sink:
            raise exc_info[1] if exc_info else RuntimeError("the response has begun")
        code = int(status.partition(" ")[0])
        if not 100 <= code <= 999:
            raise ValueError(f"the status {status!r} is not valid")
        self.head = code, headers
        return self.write

    def write(self, chunk: bytes) -> None:
        if not self.head or not isinstance(chunk, bytes | bytearray | memoryview):
            raise TypeError("a WSGI app must call start_response, and then give bytes")
        self.sink = self.sink or self.begin(*self.head)
        self.sink(chunk)


def serve(
    app: WSGIApplication,
    request: IncomingRequest,
    response_out: ResponseOutparam,
    streams_uploads: bool,
) -> None:
    method = request.method()
    environ = environ_of(
        getattr(method, "value", type(method).__name__.removeprefix("Method_").upper()),
        "https" if isinstance(request.scheme(), Scheme_Https) else "http",
        request.authority() or "",
        request.path_with_query() or "/",
        headers_of(request.headers()),
        reader_of(request.consume()),
    )

    def begin(status: int, headers: Headers) -> Write:
        outgoing = OutgoingResponse(fields_of(headers))
        outgoing.set_status_code(status)
        writer = stack.enter_context(Writer(outgoing.body()))
        ResponseOutparam.set(response_out, Ok(outgoing))
        return writer.write

    def close() -> None:
        try:
            response.close()
        except Exception:
            traceback.print_exc()

    response = Response(begin)
    with ExitStack() as stack:
        stack.callback(sys.stdout.flush)
        stack.callback(close)
        try:
            if not streams_uploads and "CONTENT_LENGTH" not in environ:
                measure_body(environ)
            response.run(app, environ)
        except Exception:
            if response.sink:
                raise
            traceback.print_exc()
            begin(500, [])
