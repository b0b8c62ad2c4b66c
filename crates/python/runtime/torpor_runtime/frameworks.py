"""Imports a framework before the app."""

import os
import sys
from importlib import import_module
from importlib.machinery import ModuleSpec, PathFinder

from . import heap, imports
from .folders import FRAMEWORK, PACKAGES, PROJECT

# The build lists them there.
MODULES = f"{FRAMEWORK}/.modules"


class OptionalPackages:
    """Finds what a framework uses if it is installed. Unlike an entry of `sys.path`, it keeps no listing."""

    @staticmethod
    def find_spec(name: str, path: object, target: object = None) -> ModuleSpec | None:
        if path is None and (
            imports.is_in(PROJECT, name) or imports.is_in(PACKAGES, name)
        ):
            imports.enter_project()
            return PathFinder.find_spec(name)
        return None


def preload() -> None:
    """It leaves the same heap in all projects with the same packages of a framework, so a node stores that once."""
    if not os.path.exists(MODULES):
        return
    sys.path.append(FRAMEWORK)
    sys.meta_path.append(OptionalPackages)
    with open(MODULES) as file:
        for name in file.read().split():
            try:
                import_module(name)
            except ModuleNotFoundError:
                # This version lacks it, or the app's own import will tell.
                pass
    sys.meta_path.remove(OptionalPackages)
    heap.freeze()
