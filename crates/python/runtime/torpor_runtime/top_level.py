"""Runs top-level code, and warns of each line of the project that takes a value which all calls will share."""

import os
import random
import sys
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from importlib.machinery import SourceFileLoader
from types import CodeType
from typing import Any

from . import generators, imports

PROJECT = f"{imports.PROJECT}/"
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
    """A failure is printed, with the advice for each cause that it names."""
    try:
        work()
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
    else:
        return True
    return False


@contextmanager
def watching() -> Iterator[None]:
    plain_get_code = SourceFileLoader.get_code
    watched: list[CodeType] = []
    warnings: dict[str, None] = {}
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
            file = code.co_filename.removeprefix(PROJECT)
            place = f"{file}:{sys._getframe(1).f_lineno}"
            text = f"top-level code takes {value}. All calls share what it gets"
            warnings[f"warning: {place}: {text}: take it inside a view.\n"] = None

    monitoring.use_tool_id(TOOL, __name__)
    monitoring.register_callback(TOOL, monitoring.events.CALL, on_call)
    setattr(SourceFileLoader, "get_code", get_code)
    try:
        yield
    finally:
        delattr(SourceFileLoader, "get_code")
        for code in watched:
            monitoring.set_local_events(TOOL, code, 0)
        monitoring.free_tool_id(TOOL)
        sys.stderr.writelines(warnings)
