"""A WSGI server for one call, by PEP 3333."""

import io
import sys
import traceback
from collections.abc import Callable, Iterable
from typing import Any
from urllib.parse import unquote_to_bytes
from wsgiref.types import WSGIApplication, WSGIEnvironment

from _torpor import Stream

from .messages import READ_BYTES, Request, Respond, encoded, reader_of, write

Headers = list[tuple[str, str]]
Write = Callable[[bytes], object]


def environ_of(request: Request) -> WSGIEnvironment:
    environ: WSGIEnvironment = {}
    for name, data in request.headers:
        # It would pass for the header with a hyphen in that place.
        if "_" in name:
            continue
        key, value = name.upper().replace("-", "_"), data.decode("latin-1")
        key = key if key in ("CONTENT_LENGTH", "CONTENT_TYPE") else f"HTTP_{key}"
        between = "; " if key == "HTTP_COOKIE" else ","
        environ[key] = environ[key] + between + value if key in environ else value
    path, _, query = request.target.partition("?")
    name, port = request.server()
    return environ | {
        "HTTP_HOST": request.host,
        "PATH_INFO": unquote_to_bytes(path).decode("latin-1"),
        "QUERY_STRING": query.encode().decode("latin-1"),
        "REMOTE_ADDR": environ.get("HTTP_X_FORWARDED_FOR", ""),
        "REQUEST_METHOD": request.method,
        "SCRIPT_NAME": "",
        "SERVER_NAME": name,
        "SERVER_PORT": str(port),
        "SERVER_PROTOCOL": "HTTP/1.1",
        "wsgi.errors": sys.stderr,
        "wsgi.input": reader_of(request.body),
        "wsgi.input_terminated": True,
        "wsgi.multiprocess": True,
        "wsgi.multithread": False,
        "wsgi.run_once": True,
        "wsgi.url_scheme": request.scheme,
        "wsgi.version": (1, 0),
    }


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

    def __init__(self, respond: Respond) -> None:
        self.respond = respond
        self.head: tuple[int, Headers] | None = None
        self.body: Stream | None = None
        self.chunks: Iterable[bytes] = ()

    def run(self, app: WSGIApplication, environ: WSGIEnvironment) -> None:
        self.chunks = app(environ, self.start)
        for chunk in self.chunks:
            if chunk:
                self.write(chunk)
        self.write(b"")

    def close(self) -> None:
        """Runs the app's work after the response."""
        try:
            if hasattr(self.chunks, "close"):
                self.chunks.close()
        except Exception:
            traceback.print_exc()

    def start(self, status: str, headers: Headers, exc_info: Any = None) -> Write:
        if self.body:
            raise exc_info[1] if exc_info else RuntimeError("the response has begun")
        code = int(status.partition(" ")[0])
        if not 100 <= code <= 999:
            raise ValueError(f"the status {status!r} is not valid")
        self.head = code, headers
        return self.write

    def write(self, chunk: bytes) -> None:
        if not self.head or not isinstance(chunk, bytes | bytearray | memoryview):
            raise TypeError("a WSGI app must call start_response, and then give bytes")
        self.body = self.body or self.respond(self.head[0], encoded(self.head[1]))
        write(self.body, chunk)


def serve(
    app: WSGIApplication, request: Request, respond: Respond, streams_uploads: bool
) -> None:
    environ, response = environ_of(request), Response(respond)
    try:
        if not streams_uploads and "CONTENT_LENGTH" not in environ:
            measure_body(environ)
        response.run(app, environ)
    except Exception:
        if response.body:
            response.body.close()
            raise
        traceback.print_exc()
        respond(500, []).finish()
    else:
        assert response.body
        response.body.finish()
    finally:
        response.close()
