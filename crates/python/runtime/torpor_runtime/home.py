"""Gives `~` a folder, which does not exist. With no users and no `HOME`, `Path.home()` would fail."""

import os
from typing import Any

HOME = "/home/app"


def adapt(posixpath: Any) -> None:
    plain = posixpath.expanduser

    def expanduser(path: Any) -> Any:
        expanded = plain(path)
        first, slash, rest = os.fsdecode(expanded).partition("/")
        if first != "~":
            return expanded
        at_home = HOME + slash + rest
        return os.fsencode(at_home) if isinstance(expanded, bytes) else at_home

    posixpath.expanduser = expanduser
