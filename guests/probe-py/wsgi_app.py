"""Unusual uses of WSGI and of `urllib`. The path is a behaviour, and the query a URL for it."""

import sys
import time
from collections.abc import Iterable, Iterator
from wsgiref.types import StartResponse, WSGIEnvironment
from wsgiref.validate import validator

TEXT = [("Content-Type", "text/plain"), ("Connection", "keep-alive")]
stream_uploads = True


def ask(url: str, body: bytes, timeout: float) -> bytes:
    from urllib.error import HTTPError, URLError
    from urllib.request import urlopen

    try:
        with urlopen(url, body, timeout) as answer:
            return bytes(answer.read())
    except HTTPError as error:
        return f"{error.code} {error.reason} {error.headers['x-why']}".encode()
    except URLError as error:
        return repr(error.reason).encode()


@validator
def behave(environ: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
    path, url = environ["PATH_INFO"], environ["QUERY_STRING"]
    body = environ["wsgi.input"].read(1 << 24)
    start_response("200 OK", TEXT)
    if path == "/replaces":
        try:
            raise KeyError("as asked")
        except KeyError:
            start_response("409 Conflict", TEXT, sys.exc_info())
    elif path.startswith("/throws"):
        yield body
        raise KeyError("as asked")
    elif path == "/length":
        yield f"{environ.get('CONTENT_LENGTH')} {len(body)}".encode()
    elif path == "/sum":
        from decimal import Decimal

        yield f"{Decimal('1000.1') * 3:_}".encode()
    elif path == "/stalls":
        yield b"first\n"
        time.sleep(900)
    elif path.startswith("/asks"):
        yield ask(url, body, 0.05 if path == "/asks-briefly" else 60)
    else:
        shown = environ["REQUEST_METHOD"], path, environ.get("HTTP_X_NAME", "")
        yield " ".join(shown).encode("latin-1")
        yield body


class FailsLater(list[bytes]):
    def close(self) -> None:
        raise OSError("in close")


def app(environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
    if environ["PATH_INFO"] != "/closes":
        return behave(environ, start_response)
    start_response("200 OK", TEXT)
    return FailsLater([b"whole"])
