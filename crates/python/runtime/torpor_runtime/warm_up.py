"""Answers one of the manifest's `[[build.warm_up]]` requests, inside the guest.

A warm-up's memory becomes the image, so it runs no lifespan and no exit hooks. A rehearsal runs first, with both, on
memory that is thrown away. It shows whether they would change the answer, or act on what the request has left.
"""

import atexit
import hashlib
import sys
import traceback
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import copy_context
from types import CodeType
from typing import Any

from _torpor import Stream

from . import host
from .application import Application
from .asgi import Lifespan
from .folders import PROJECT
from .messages import Request

# One that Python has not reserved for debuggers, profilers and the like.
MONITORING_TOOL = 4


class Body:
    """It gives its content once, and takes anything."""

    def __init__(self, content: bytes = b"") -> None:
        self.content, self.taken = content, hashlib.sha256()

    def is_ready(self) -> bool:
        return True

    def read(self, count: int, /) -> bytes | None:
        piece, self.content = self.content[:count], self.content[count:]
        return piece or None

    def write(self, data: bytes, start: int, /) -> int:
        self.taken.update(data[start:])
        return len(data)

    def close(self) -> None:
        pass

    wait = finish = close


def send(
    application: Application, request: dict[str, Any], has_lifespan: bool
) -> tuple[int, list[str]]:
    """Gives the status, and the work that is left undone."""
    statuses, body = list[int](), Body()

    def respond(status: int, _: Sequence[tuple[str, bytes]]) -> Stream:
        statuses.append(status)
        return body

    content = request["body"].encode()
    named = {"content-length": str(len(content))} | {
        name.lower(): it for name, it in request["headers"].items()
    }
    authority = named.pop("host", "localhost")
    headers = [(name, value.encode()) for name, value in named.items()]
    given = Request(
        request["method"], "http", authority, request["path"], headers, Body(content)
    )
    # What it sets in its context is no call's.
    undone = copy_context().run(application.serve, given, respond, has_lifespan)
    [status] = statuses
    host.say(f"torpor:answer {status} {body.taken.hexdigest()}")
    return status, undone


@contextmanager
def watching_project() -> Iterator[dict[str, str]]:
    """Names the first of the project's own functions to run in the `startup`, and for the `request`."""
    first: dict[str, str] = {}
    monitoring, start = sys.monitoring, sys.monitoring.events.PY_START

    def note(code: CodeType, _: int) -> object:
        if not code.co_filename.startswith(f"{PROJECT}/"):
            return monitoring.DISABLE
        frames = (it for it, _ in traceback.walk_stack(sys._getframe(1)))
        outer = next((it for it in frames if it.f_code is Lifespan.run.__code__), None)
        # Middleware is made in the first call of any kind, and passes the lifespan on.
        arguments = code.co_varnames[: code.co_argcount]
        is_middleware = code.co_name == "__init__" or "scope" in arguments
        if not outer:
            first.setdefault("request", code.co_qualname)
        elif not is_middleware and not outer.f_locals["self"].has_replied:
            first.setdefault("startup", code.co_qualname)
        return None

    monitoring.use_tool_id(MONITORING_TOOL, "torpor")
    monitoring.register_callback(MONITORING_TOOL, start, note)
    monitoring.set_events(MONITORING_TOOL, start)
    try:
        yield first
    finally:
        monitoring.free_tool_id(MONITORING_TOOL)


def rehearse(application: Application, request: dict[str, Any]) -> bool:
    try:
        with watching_project() as first:
            status, _ = send(application, request, has_lifespan=True)
        atexit._run_exitfuncs()
    except Exception:
        if not host.refusals:
            raise
    if host.refusals:
        # If that was the request's own, the warm-up itself fails.
        return host.drop(
            f"the app's lifespan or exit hooks cannot run here: {host.refusals[0].text}"
        )
    if status != request["status"] and (request["status"] or status >= 400):
        raise SystemExit(
            f"It was answered with the status {status}. If that is right, add `status = {status}`."
        )
    if "startup" in first and "request" in first:
        # Equal answers prove nothing: a cache may be filled on the way to a refusal.
        return host.drop(
            f"{first['request']} would run without the app's startup in {first['startup']}"
        )
    return True


def answer(application: Application, request: dict[str, Any]) -> bool:
    try:
        _, undone = send(application, request, has_lifespan=False)
        reason = undone and f"it leaves {', '.join(undone)}, which each call would run"
    except Exception:
        reason = "it fails without the app's lifespan, which only a call runs"
    if host.refusals:
        raise SystemExit(host.refusals[0].with_places())
    return not reason or host.drop(reason)
