"""Keeps the translations of the project and of its packages. `gettext` and Django hide that they find none."""

import builtins
import io
import os
import sys
from collections.abc import Iterator
from functools import partial
from importlib import import_module
from typing import Any

from .stand_ins import replace
from .top_level import PROJECT
from .zones import Files


def own_folders() -> Iterator[str]:
    for folder, inner, files in os.walk(PROJECT):
        if "pyvenv.cfg" in files or folder.endswith("node_modules"):
            inner.clear()
        else:
            inner[:] = [it for it in inner if not it.startswith(".")]
            yield folder


def keep() -> None:
    if "gettext" not in sys.modules:
        return
    modules = [getattr(it, "__dict__", {}) for it in sys.modules.values()]
    packages = {it for one in modules for it in one.get("__path__") or ()}
    places = [(PROJECT, "*"), *((it, "*/*") for it in [*packages, *own_folders()])]
    glob = import_module("glob").glob
    names = {
        os.path.join(folder, it)
        for folder, depth in places
        for it in glob(f"{depth}/LC_MESSAGES/*.mo", root_dir=folder)
    }
    if not names:
        return
    files, exists = Files(names, partial(open, mode="rb")), os.path.exists
    paths = {it.rsplit(os.sep, depth)[0] for it in names for depth in range(4)}

    def is_kept(path: object) -> bool:
        return isinstance(path, str | os.PathLike) and os.path.abspath(path) in paths

    def open_file(file: Any, mode: str = "r", *given: Any, **named: Any) -> Any:
        if mode == "rb" and is_kept(file):
            return files.open(os.path.abspath(file))
        return io.open(file, mode, *given, **named)

    replace(os.path, "exists", lambda path: is_kept(path) or exists(path))
    replace(builtins, "open", open_file)
