"""Runs top-level code, and warns of each line of the project that takes a value which all calls will share."""

import os
import random
import sys
import traceback
from collections.abc import Callable, Mapping
from importlib.machinery import SourceFileLoader
from types import CodeType
from typing import Any

from . import folders, generators, host, imports

PROJECT = f"{folders.PROJECT}/"
# The frames of these tell the app's author nothing.
OF_RUNTIME = (
    "<frozen importlib.",
    f"{imports.LIBRARY}/importlib/__init__",
    os.path.dirname(__file__),
)
CLOCKS = {"time", "time_ns", "monotonic", "monotonic_ns", "perf_counter"}

monitoring: Any = getattr(sys, "monitoring")
# An ID that Python assigns to no debugger or profiler.
TOOL = 4
watched: list[CodeType] = []
warnings: set[str] = set()


def value_from(function: Any, first: object) -> str | None:
    owner = getattr(function, "__self__", first)
    name = getattr(function, "__name__", "")
    module = getattr(function, "__module__", None)
    if module == "time" and (name in CLOCKS or first is monitoring.MISSING):
        return "the time"
    if name in ("now", "today", "utcnow"):
        return "the time"
    is_unseeded = id(owner) in generators.unseeded and hasattr(owner, name)
    if (
        (is_unseeded and name not in ("getstate", "seed", "setstate"))
        or type(owner) is random.SystemRandom
        or (module == "secrets" and name != "compare_digest")
        or name in ("urandom", "uuid1", "uuid4", "uuid6", "uuid7")
    ):
        return "a random value"
    return None


def attempt(work: Callable[[], object], advice: Mapping[str, str] = {}) -> bool:
    """The work fails by giving False, or by an exception. That is printed, with the advice for each cause that it names."""
    try:
        return work() is not False
    except SystemExit as end:
        print(
            end.code
            if isinstance(end.code, str)
            else f"It has called exit({end.code}).",
            file=sys.stderr,
        )
    except BaseException as error:
        report = traceback.TracebackException.from_exception(error)
        report.stack[:] = [
            it for it in report.stack if not it.filename.startswith(OF_RUNTIME)
        ]
        text = "".join(report.format())
        sys.stderr.write(text)
        sys.stderr.writelines(f"{it}\n" for key, it in advice.items() if key in text)
    return False


def warn(place: str, text: str) -> None:
    if (line := f"warning: {place}: top-level code {text}") not in warnings:
        warnings.add(line)
        host.say(line)


def warn_of_refusals() -> None:
    for refusal in host.refusals:
        if place := refusal.place_in_project():
            warn(
                place,
                f"goes on after an error, as {refusal.text}. All calls share what it "
                "falls back to: do that work inside a view.",
            )
    host.refusals.clear()


def start_watching() -> None:
    plain_get_code = SourceFileLoader.get_code
    functions = tuple(map(type, (len, str.join, attempt, random.seed, os.getpid)))

    def watch(code: object) -> None:
        if isinstance(code, CodeType):
            watched.append(code)
            monitoring.set_local_events(TOOL, code, monitoring.events.CALL)
            for inner in code.co_consts:
                watch(inner)

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        code = plain_get_code(loader, name)
        if loader.path.startswith(PROJECT):
            watch(code)
        return code

    def on_call(code: CodeType, _: int, function: object, first: object) -> None:
        if type(function) in functions and (value := value_from(function, first)):
            warn(
                f"{code.co_filename.removeprefix(PROJECT)}:{sys._getframe(1).f_lineno}",
                f"takes {value}. All calls share what it gets: take it inside a view.",
            )

    monitoring.use_tool_id(TOOL, __name__)
    monitoring.register_callback(TOOL, monitoring.events.CALL, on_call)
    setattr(SourceFileLoader, "get_code", get_code)


def stop_watching() -> None:
    if monitoring.get_tool(TOOL) == __name__:
        delattr(SourceFileLoader, "get_code")
        while watched:
            monitoring.set_local_events(TOOL, watched.pop(), 0)
        monitoring.free_tool_id(TOOL)
        warnings.clear()
