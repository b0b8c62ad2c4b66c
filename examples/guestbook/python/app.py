"""A guest book in PostgreSQL, as a plain WSGI app."""

import os
import sys
from urllib.parse import unquote, urlsplit
from wsgiref.types import StartResponse, WSGIEnvironment

from pg8000.native import Connection, Error  # type: ignore[import-untyped]


def connect() -> Connection:
    url = urlsplit(os.environ["database_url"])
    return Connection(
        unquote(url.username or ""),
        password=unquote(url.password or ""),
        host=url.hostname,
        port=url.port or 5432,
        database=url.path[1:],
    )


def answer(request: WSGIEnvironment) -> str:
    with connect() as database:
        if request["REQUEST_METHOD"] == "POST":
            text = request["wsgi.input"].read().decode()
            database.run("INSERT INTO entries (text) VALUES (:text)", text=text)
        rows = database.run("SELECT text FROM entries ORDER BY id DESC LIMIT 10")
    return "".join(f"{text}\n" for [text] in rows)


def app(request: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    try:
        status, text = "200 OK", answer(request)
    except (Error, OSError) as error:
        print(error, file=sys.stderr)
        status, text = "503 Unavailable", "The guest book cannot be reached just now.\n"
    start_response(status, [("content-type", "text/plain; charset=utf-8")])
    return [text.encode()]
