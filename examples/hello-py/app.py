"""A WSGI app that answers every call with its `greeting` variable."""

import os
from wsgiref.types import StartResponse, WSGIEnvironment


def app(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    greeting = os.environ.get("greeting", "Hello from Torpor!")
    start_response("200 OK", [("content-type", "text/plain; charset=utf-8")])
    return [f"{greeting}\n".encode()]
