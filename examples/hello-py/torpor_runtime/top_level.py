"""Imports the app, and warns of each line of the project that takes a value which all calls will share."""

import os
import random
import sys
from importlib import import_module
from importlib.machinery import SourceFileLoader
from types import CodeType, ModuleType
from typing import Any

from . import archives, environment, files, generators

PROJECT = f"{archives.PROJECT}/"
CLOCKS = {"time", "time_ns", "monotonic", "monotonic_ns", "perf_counter"}

monitoring: Any = getattr(sys, "monitoring")
# An ID that Python assigns to no debugger or profiler.
TOOL = 4


def value_from(function: Any, first: object) -> str | None:
    owner = getattr(function, "__self__", first)
    name = getattr(function, "__name__", "")
    module = getattr(function, "__module__", None)
    if owner is os.environ and name == "get" or function is os.getenv:
        return "a variable, and the build has none"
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


def import_app() -> tuple[ModuleType, Any]:
    """Also makes its own handler, on the bindings of `wasi:http`, if it has one."""
    watched: list[CodeType] = []
    warnings: dict[str, None] = {}
    functions = tuple(map(type, (len, str.join, import_app, random.seed, os.getpid)))

    def watch(code: object) -> None:
        if isinstance(code, CodeType):
            watched.append(code)
            monitoring.set_local_events(TOOL, code, monitoring.events.CALL)
            for inner in code.co_consts:
                watch(inner)

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        code = files.get_code(loader, name)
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
    with environment.recording():
        app = import_module("app")
        own_handler = vars(app).get("IncomingHandler", lambda: None)()
    setattr(SourceFileLoader, "get_code", files.get_code)
    for code in watched:
        monitoring.set_local_events(TOOL, code, 0)
    # componentize-py shows no output of a build that succeeds, so the manifest's last command prints this.
    with archives.open_on_disk(f"{archives.OUTPUT}/notes.txt", "a") as file:
        file.writelines([*warnings, *(f"warning: {it}\n" for it in archives.denials)])
    return app, own_handler
