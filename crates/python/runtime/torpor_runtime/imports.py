"""Where modules come from, and how some are changed as they load, whether at the top level or in a call."""

import os
import sys
from collections.abc import Callable
from contextlib import nullcontext
from importlib import import_module
from importlib.machinery import SourceFileLoader
from types import ModuleType
from typing import Any

from . import libpq
from .folders import FRAMEWORK, PACKAGES, PROJECT

LIBRARY = sys.path[0]
# In any Python, a project cannot replace these with modules of its own.
STARTUP = {
    *sys.builtin_module_names,
    *"abc codecs encodings genericpath importlib io os posixpath site stat".split(),
}

# By name: what changes a module once it has loaded.
adapters: dict[str, Callable[[Any], None]] = {}


def adapt(wanted: dict[str, Callable[[Any], None]]) -> None:
    adapters.update(wanted)
    for name in [it for it in wanted if it in sys.modules]:
        adapters.pop(name)(sys.modules[name])


def exec_module(loader: SourceFileLoader, module: ModuleType) -> None:
    if module.__name__ == "psycopg2":
        native = import_module(".psycopg2", __package__)
        vars(module)["_psycopg"] = sys.modules["psycopg2._psycopg"] = native
    with libpq.as_ctypes() if module.__name__ == "psycopg.pq" else nullcontext():
        super(SourceFileLoader, loader).exec_module(module)
    is_own = (
        loader.path.startswith(f"{PROJECT}/")
        and module.__name__ in sys.stdlib_module_names
    )
    if not is_own and (adapter := adapters.pop(module.__name__, None)):
        adapter(module)


def is_in(folder: str, name: str) -> bool:
    return any(os.path.exists(f"{folder}/{name}{it}") for it in [".py", "/__init__.py"])


def enter_project() -> None:
    """A module of the project comes before one that is loaded already only because it is common."""
    os.chdir(PROJECT)
    sys.path[:] = PROJECT, LIBRARY, FRAMEWORK, PACKAGES
    names = {
        it.removesuffix(".py") for it in os.listdir()
    } & sys.modules.keys() - STARTUP
    hidden = {it for it in names if is_in(PROJECT, it) and it != __package__}
    for name in [it for it in sys.modules if it.partition(".")[0] in hidden]:
        if not getattr(sys.modules[name], "__file__", "").startswith(f"{PROJECT}/"):
            del sys.modules[name]


setattr(SourceFileLoader, "exec_module", exec_module)
