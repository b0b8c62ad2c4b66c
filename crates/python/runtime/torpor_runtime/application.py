"""Finds the app that `build.python` names, and serves it by WSGI or ASGI."""

import inspect
import sys
from functools import reduce
from importlib import import_module
from typing import Any

from . import asgi, wsgi
from .messages import Request, Respond


def is_asgi(app: Any) -> bool:
    if any(map(inspect.iscoroutinefunction, [app, type(app).__call__])):
        return True
    try:
        return list(inspect.signature(app).parameters) == ["scope", "receive", "send"]
    except ValueError:
        return False


class Application:
    def __init__(self, target: str) -> None:
        """The target is `module:name`, or `module:function()` for what that gives."""
        path, _, name = target.partition(":")
        module = import_module(path)
        app = reduce(getattr, name.removesuffix("()").split("."), module)
        self.app: Any = app() if name.endswith("()") else app  # type: ignore[operator]
        if not callable(self.app):
            raise TypeError(
                f"{target} is a {type(self.app).__name__}, and no WSGI or ASGI app"
            )
        self.server = asgi.Server(self.app) if is_asgi(self.app) else None
        # Whether it reads a body of unknown length to its end, as Flask does.
        flask = getattr(sys.modules.get("flask"), "Flask", ())
        self.streams_uploads = bool(
            vars(module).get("stream_uploads", isinstance(self.app, flask))
        )

    def serve(
        self, request: Request, respond: Respond, has_lifespan: bool = True
    ) -> list[str]:
        """Gives the names of the work that is left undone."""
        if self.server:
            return self.server.serve(request, respond, has_lifespan)
        wsgi.serve(self.app, request, respond, self.streams_uploads)
        return []
