"""Answers the manifest's `[[build.warm_up]]` requests, for `torpor build`.

That is a host with no clock and no random numbers, and fails the build if anything asks for them.
This refuses the two things that need no host: `os.environ`, and generators that have a seed already.
"""

import io
import json
import os
import sys
import traceback
from collections.abc import Iterator
from contextlib import ExitStack, closing
from types import FrameType
from typing import Any
from wsgiref.types import WSGIApplication

from componentize_py_types import Err
from wit_world.imports.environment import initial_cwd

from . import generators
from .wsgi import Headers, Response, Write, environ_of


class Guard:
    """It stands in for the contents of `os.environ` too."""

    def __init__(self) -> None:
        self.states = generators.states()
        self.refusal: RuntimeError | None = None

    def refuse(self, deed: str) -> RuntimeError:
        text = f"only a real call can {deed}, and this code runs at build time"
        self.refusal = self.refusal or RuntimeError(text)
        return self.refusal

    def check(self) -> None:
        # An app that caught a refusal may have kept a wrong fallback.
        if self.refusal:
            raise self.refusal from None
        # This is how that host tells what it has been asked for.
        if deed := initial_cwd():
            raise self.refuse(deed)
        if generators.states() != self.states:
            raise self.refuse("take random numbers")

    def trace(self, frame: FrameType, event: str, argument: object) -> None:
        self.check()

    def __iter__(self, *_: object) -> Iterator[bytes]:
        raise self.refuse("read the environment")

    __getitem__ = __setitem__ = __delitem__ = __len__ = items = __iter__


def answer(app: WSGIApplication, request: dict[str, Any]) -> None:
    def begin(status: int, _: Headers) -> Write:
        if status != request["status"] and (request["status"] or status >= 400):
            raise RuntimeError(
                f"It was answered with the status {status}. If that is right, add `status = {status}`."
            )
        return len

    body = request["body"].encode()
    headers = {"content-length": str(len(body))} | request["headers"]
    target = request["method"], "http", "localhost", request["path"]
    with closing(Response(begin)) as response:
        response.run(app, environ_of(*target, headers.items(), io.BytesIO(body)))


def answer_without_host(
    app: WSGIApplication, request: dict[str, Any], log: io.BytesIO, is_traced: bool
) -> None:
    guard = Guard()
    with ExitStack() as stack:
        stack.callback(guard.check)
        for environ in map(vars, (os.environ, os.environb)):
            stack.callback(environ.update, dict(environ))
            environ["_data"] = guard
        # The host's streams would stay open in the snapshot.
        for stream in filter(None, (sys.__stdout__, sys.__stderr__)):
            stack.callback(delattr, stream.buffer, "write")
            setattr(stream.buffer, "write", log.write)
        if is_traced:
            stack.callback(sys.setprofile, None)
            sys.setprofile(guard.trace)
        answer(app, request)


def run(app: WSGIApplication, requests: str, is_traced: bool) -> str:
    """Gives what the app has printed."""
    log = io.BytesIO()
    for request in json.loads(requests):
        try:
            answer_without_host(app, request, log, is_traced)
        except BaseException as error:
            error.add_note(f"The warm-up {request['method']} {request['path']} failed.")
            printed = log.getvalue().decode(errors="replace")
            raise Err(printed + traceback.format_exc()) from None
    return log.getvalue().decode(errors="replace")
