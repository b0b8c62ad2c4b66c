"""Does once, before the snapshot, what a framework would do at its first request.

Each step is a trial. If it raises or meets a refusal, the host goes back to the memory from before it, and so each
call does that work itself, from its start.
"""

import sys
import traceback
from collections.abc import Callable, Iterable
from functools import partial
from importlib import import_module
from importlib.util import find_spec
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

from . import host
from .folders import PROJECT

TEMPLATES_MAX = 100
# What these import at their first request.
DJANGO_APPS = {
    "admin": "forms",
    "messages": "storage.fallback",
    "sessions": "serializers",
    "staticfiles": "storage",
}


class Step(NamedTuple):
    deed: str
    work: Callable[[], object]
    # With one of these no call could succeed, so it fails the build.
    fatal: tuple[type[Exception], ...] = ()

    def run(self) -> bool:
        cause = None
        try:
            self.work()
        except Exception as error:
            if isinstance(error, self.fatal) and not host.refusals:
                raise
            cause = "".join(traceback.format_exception_only(error))
        if host.refusals:
            [refusal, *_] = host.refusals
            cause = ": ".join(filter(None, [refusal.place_in_project(), refusal.text]))
        return not cause or host.drop(
            f"each call will {self.deed}, as that failed here: {cause}"
        )


# A step may add further ones.
steps: list[Step] = []


def plan_templates(get: Callable[[str], object], names: Iterable[str]) -> None:
    """The engine keeps them. The call that renders a faulty one gets its error."""
    for name in islice(names, TEMPLATES_MAX):
        steps.append(Step(f"compile {name} if it needs it", partial(get, name)))


def django(name: str) -> Any:
    return import_module(f"django.{name}")


def load_django_routes() -> None:
    if getattr(django("conf").settings, "ROOT_URLCONF", None):
        resolver = django("urls").get_resolver()
        for _, included in resolver.namespace_dict.values():
            included.reverse_dict


def load_django_templates() -> None:
    for backend in django("template").engines.all():
        if engine := getattr(backend, "engine", None):
            engine.template_context_processors, engine.template_loaders
        folders = (Path(it).absolute() for it in backend.template_dirs)
        own = (it for it in folders if it.is_relative_to(PROJECT))
        plan_templates(
            backend.get_template,
            (str(it.relative_to(top)) for top in own for it in top.rglob("*.html")),
        )


def load_rest_of_django() -> None:
    for connection in django("db").connections.all():
        connection.ops.compiler("SQLCompiler")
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


def load_flask_templates(app: Any) -> None:
    plan_templates(app.jinja_env.get_template, app.jinja_env.list_templates(["html"]))


def load_starlette(app: Any) -> None:
    import_module("anyio._backends._asyncio")
    telemetry = sys.modules.get("fastapi.telemetry")
    if hasattr(telemetry, "__path__") and find_spec("fastapi.telemetry._runtime"):
        import_module("fastapi.telemetry._runtime")
    if getattr(app, "middleware_stack", True) is None:
        app.middleware_stack = app.build_middleware_stack()


def plan(app: Any) -> None:
    def is_a(module: str, name: str) -> bool:
        return isinstance(app, getattr(sys.modules.get(module), name, ()))

    settings = getattr(sys.modules.get("django.conf"), "settings", None)
    if settings is not None and settings.configured and django("apps").apps.ready:
        broken = ImportError, SyntaxError
        steps.append(Step("load Django's routes", load_django_routes, broken))
        steps.append(Step("load Django's templates", load_django_templates, broken))
        steps.append(Step("finish Django's setup", load_rest_of_django, broken))
    if is_a("flask", "Flask"):
        steps.append(Step("sort Flask's routes", app.url_map.update))
        steps.append(Step("load Flask's templates", partial(load_flask_templates, app)))
    if is_a("starlette.applications", "Starlette"):
        steps.append(Step("build the app's middleware", partial(load_starlette, app)))
