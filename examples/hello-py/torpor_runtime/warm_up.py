"""Answers the manifest's `[[build.warm_up]]` requests before the snapshot.

The build's own host gives real times and random numbers, which would stay in the image.
So every call that the app makes is watched, and one that needs the host fails the build.
"""

import json
import os
import sys
import time
from functools import partial
from io import BytesIO
from types import BuiltinFunctionType, CodeType, MethodDescriptorType
from typing import Any
from wsgiref.types import WSGIApplication

from .wsgi import Headers, Response, Write, environ_of

REQUESTS = os.path.join(os.path.dirname(os.path.dirname(__file__)), ".warm_up.json")
CLOCKS = ("time", "monotonic", "perf_counter", "process_time", "clock_gettime")
# By name: the functions in C that use the host.
NEEDS = dict.fromkeys(
    [*CLOCKS, *(f"{it}_ns" for it in CLOCKS), "sleep", "strftime", "times"]
    + ["now", "today", "utcnow"],
    "read the clock",
) | dict.fromkeys(
    ["urandom", "getrandbits", "random", "seed"],
    "take random numbers",
)
# These read the clock only if they get no time.
CONVERSIONS = {"asctime", "ctime", "gmtime", "localtime"}


def deed_of(caller: CodeType, callee: Any, has_argument: bool) -> str | None:
    if caller.co_qualname.startswith("_Environ."):
        return "read the environment"
    if "/wit_world/imports/" in caller.co_filename:
        return "call the host"
    if type(callee) is partial:
        return deed_of(caller, callee.func, has_argument or bool(callee.args))
    if type(callee) not in (BuiltinFunctionType, MethodDescriptorType):
        return None
    name = callee.__name__
    if name == "strftime" and callee is not time.strftime:
        return None
    return NEEDS.get("time" if name in CONVERSIONS and not has_argument else name)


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
    Response(begin).run(app, environ_of(*target, headers.items(), BytesIO(body)))


def answer_without_host(app: WSGIApplication, request: dict[str, Any]) -> None:
    monitoring = vars(sys)["monitoring"]
    tool, refusals = monitoring.PROFILER_ID, []

    def check(caller: CodeType, _: int, callee: Any, first: object) -> None:
        has_argument = first is not None and first is not monitoring.MISSING
        # Calls from C cannot be watched, so to hand a function to `map` counts as one.
        if deed := deed_of(caller, callee, has_argument) or deed_of(
            caller, first, True
        ):
            text = f"only a real call can {deed}, and this code runs at build time"
            refusals.append(RuntimeError(text))
            raise refusals[-1]

    monitoring.use_tool_id(tool, "warm-up")
    monitoring.register_callback(tool, monitoring.events.CALL, check)
    monitoring.set_events(tool, monitoring.events.CALL)
    try:
        answer(app, request)
    finally:
        monitoring.set_events(tool, monitoring.events.NO_EVENTS)
        monitoring.free_tool_id(tool)
        # An app that caught a refusal may have kept a wrong fallback.
        if refusals:
            raise refusals[0] from None


def run(app: WSGIApplication) -> None:
    if not os.path.exists(REQUESTS):
        return
    with open(REQUESTS, encoding="utf-8") as file:
        requests = json.load(file)
    for request in requests:
        try:
            answer_without_host(app, request)
        except Exception as error:
            error.add_note(f"The warm-up {request['method']} {request['path']} failed.")
            raise
