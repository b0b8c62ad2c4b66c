"""Changes modules as they load, whether at the top level or in a call."""

import sys
from collections.abc import Callable
from importlib.machinery import SourceFileLoader
from types import ModuleType
from typing import Any

# By name: what changes a module once it has loaded.
adapters: dict[str, Callable[[Any], None]] = {}


def adapt(wanted: dict[str, Callable[[Any], None]]) -> None:
    adapters.update(wanted)
    for name in adapters.keys() & sys.modules.keys():
        adapters.pop(name)(sys.modules[name])


def exec_module(loader: SourceFileLoader, module: ModuleType) -> None:
    super(SourceFileLoader, loader).exec_module(module)
    if adapter := adapters.pop(module.__name__, None):
        adapter(module)


setattr(SourceFileLoader, "exec_module", exec_module)
