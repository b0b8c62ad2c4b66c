"""Does once, before the snapshot, what a framework would do at its import and at its first request."""

import os
import sys
import traceback
from importlib import import_module
from importlib.machinery import ModuleSpec, PathFinder
from typing import Any

from . import heap, imports
from .imports import FRAMEWORK, PACKAGES, PROJECT

# The build lists them there.
MODULES = f"{FRAMEWORK}/.modules"
UTC_NAMES = "UTC UCT GMT GMT0 GMT+0 GMT-0 Greenwich Universal Zulu".split()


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


def check_django(settings: Any) -> None:
    zone = settings.TIME_ZONE
    if not settings.USE_TZ and zone and zone.removeprefix("Etc/") not in UTC_NAMES:
        raise ValueError(
            "local time is always UTC here: set Django's USE_TZ, or TIME_ZONE = 'UTC'"
        )


def set_django_up(settings: Any) -> None:
    def django(name: str) -> Any:
        return import_module(f"django.{name}")

    if getattr(settings, "ROOT_URLCONF", None):
        django("urls").get_resolver().reverse_dict
    for connection in django("db").connections.all():
        connection.ops.compiler("SQLCompiler")
    for backend in django("template").engines.all():
        if engine := getattr(backend, "engine", None):
            engine.template_context_processors, engine.template_loaders
    if django("apps").apps.is_installed("django.contrib.auth"):
        django("contrib.auth").get_backends()
        django("contrib.auth.hashers").get_hashers()
    django("forms.renderers").get_default_renderer()
    django("utils.translation").gettext("Yes")
    django("utils.formats").get_format("DATE_FORMAT")
    django("utils.timezone").get_default_timezone()


def finish_setup(app: Any) -> None:
    settings = getattr(sys.modules.get("django.conf"), "settings", None)
    if settings is not None and settings.configured:
        check_django(settings)
        try:
            if import_module("django.apps").apps.ready:
                set_django_up(settings)
        except (ImportError, SyntaxError):
            raise
        except Exception as error:
            # It may need the database, which each call has.
            cause = traceback.format_exception_only(error)[0].strip()
            print(
                f"warning: each call will finish Django's setup, as this failed: {cause}",
                file=sys.stderr,
            )
    if isinstance(app, getattr(sys.modules.get("flask"), "Flask", ())):
        app.url_map.update()
    if isinstance(
        app, getattr(sys.modules.get("starlette.applications"), "Starlette", ())
    ):
        import_module("anyio._backends._asyncio")
        if getattr(app, "middleware_stack", True) is None:
            app.middleware_stack = app.build_middleware_stack()
