"""Does once, before the snapshot, what a framework would do at its import and at its first request."""

import os
import sys
import traceback
from collections.abc import Callable, Iterable
from contextlib import suppress
from importlib import import_module
from importlib.machinery import ModuleSpec, PathFinder
from itertools import islice
from pathlib import Path
from typing import Any

from . import heap, imports
from .imports import FRAMEWORK, PACKAGES, PROJECT

# The build lists them there.
MODULES = f"{FRAMEWORK}/.modules"
TEMPLATES_MAX = 100
# What these import at their first request.
DJANGO_APPS = {
    "admin": "forms",
    "messages": "storage.fallback",
    "sessions": "serializers",
    "staticfiles": "storage",
}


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


def compile_templates(get: Callable[[str], object], names: Iterable[str]) -> None:
    """The engine keeps them. The call that renders a faulty one gets its error."""
    for name in islice(names, TEMPLATES_MAX):
        with suppress(Exception):
            get(name)


def set_django_up(settings: Any) -> None:
    def django(name: str) -> Any:
        return import_module(f"django.{name}")

    if getattr(settings, "ROOT_URLCONF", None):
        resolver = django("urls").get_resolver()
        for _, included in resolver.namespace_dict.values():
            included.reverse_dict
    for connection in django("db").connections.all():
        connection.ops.compiler("SQLCompiler")
    for backend in django("template").engines.all():
        if engine := getattr(backend, "engine", None):
            engine.template_context_processors, engine.template_loaders
        folders = (Path(it).absolute() for it in backend.template_dirs)
        own = (it for it in folders if it.is_relative_to(PROJECT))
        compile_templates(
            backend.get_template,
            (str(it.relative_to(top)) for top in own for it in top.rglob("*.html")),
        )
    for app, parts in DJANGO_APPS.items():
        if django("apps").apps.is_installed(f"django.contrib.{app}"):
            for part in parts.split():
                django(f"contrib.{app}.{part}")
    if django("apps").apps.is_installed("django.contrib.auth"):
        django("contrib.auth").get_backends()
        django("contrib.auth.hashers").get_hashers()
    django("forms.renderers").get_default_renderer()
    django("utils.translation").gettext("Yes")
    django("utils.formats").get_format("DATE_FORMAT")
    django("utils.timezone").get_default_timezone()
    lazy = django("utils.functional").SimpleLazyObject
    for module in [
        it for name, it in sys.modules.items() if name.startswith("django.")
    ]:
        for value in [it for it in vars(module).values() if type(it) is lazy]:
            if (
                getattr(vars(value)["_setupfunc"], "__module__", "")
                == "django.utils.regex_helper"
            ):
                value.pattern


def finish_setup(app: Any) -> None:
    settings = getattr(sys.modules.get("django.conf"), "settings", None)
    if settings is not None and settings.configured:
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
        # A loader of the app's own may be unable to list them.
        with suppress(TypeError, OSError):
            compile_templates(
                app.jinja_env.get_template, app.jinja_env.list_templates(["html"])
            )
    if isinstance(
        app, getattr(sys.modules.get("starlette.applications"), "Starlette", ())
    ):
        import_module("anyio._backends._asyncio")
        if "fastapi.telemetry" in sys.modules:
            with suppress(ImportError):
                import_module("fastapi.telemetry._runtime")
        if getattr(app, "middleware_stack", True) is None:
            app.middleware_stack = app.build_middleware_stack()
