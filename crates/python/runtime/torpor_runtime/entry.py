"""What the engine's exports call, in the order in which they are listed here. Each step starts from a snapshot."""

import atexit
import json
import logging
import sys
import time
import traceback
from importlib import import_module

import _torpor
from _torpor import Stream

from . import (
    adapters,
    environment,
    forks,
    frameworks,
    generators,
    heap,
    host,
    imports,
    local_time,
    setup,
    top_level,
)
from . import warm_up as warm_ups
from .application import Application
from .messages import Request

# Nearly every app imports some of these. Here they lie in the pages that all services share.
COMMON = """
    argparse base64 bisect calendar configparser contextvars copy csv dataclasses datetime decimal difflib
    email.header email.message email.parser email.policy email.utils encodings.ascii encodings.idna
    encodings.latin_1 encodings.unicode_escape encodings.utf_8_sig fractions gettext glob gzip hashlib hmac html
    html.parser http.client http.cookiejar http.cookies importlib.metadata importlib.resources ipaddress
    mimetypes numbers pathlib pickle pkgutil platform pprint queue secrets shutil ssl string tempfile textwrap
    unicodedata urllib.request uuid weakref zoneinfo _strptime torpor.key_value
""".split()

# These packages load their native code only from such a module.
CORES = {
    "PIL": "PIL.Image",
    "cryptography": "cryptography.exceptions",
    "lxml": "lxml.etree",
    "nacl": "nacl.bindings",
}
ADVICE = {
    "only a real call can use the network": (
        "Top-level code has no network. Move such work, as a migration or adding the first rows, "
        "into a view, or run it from your own machine."
    ),
    "Read-only file system": "A service's files are read-only, and `/tmp` ends with each call. Keep data in PostgreSQL, or in a key-value store.",
}
# What `torpor_set_up` gives after the last step.
NO_SUCH_STEP = 2

application: Application


def start() -> None:
    imports.adapt(adapters.ALL)
    for name in COMMON:
        import_module(name)
    import_module("mimetypes").init()
    environment.record()
    local_time.follow_environment()
    heap.freeze()


def load_framework() -> bool:
    generators.seed_anew()
    vars(logging).update(_startTime=time.time_ns())
    return top_level.attempt(frameworks.preload)


def load(target: str) -> bool:
    def import_app() -> None:
        global application
        imports.enter_project()
        top_level.start_watching()
        application = Application(target)
        top_level.warn_of_refusals()
        setup.plan(application.app)

    return top_level.attempt(import_app, ADVICE)


def set_up(step: int) -> int:
    if step < len(setup.steps):
        return top_level.attempt(setup.steps[step].run)
    setup.steps.clear()
    top_level.stop_watching()
    heap.freeze()
    return NO_SUCH_STEP


def rehearse(request: str) -> bool:
    generators.seed_anew()
    return top_level.attempt(
        lambda: warm_ups.rehearse(application, json.loads(request))
    )


def warm_up(request: str) -> bool:
    generators.seed_anew()
    return top_level.attempt(lambda: warm_ups.answer(application, json.loads(request)))


def seal() -> None:
    top_level.stop_watching()
    environment.stop_recording()
    generators.forget_seeds()
    heap.freeze()
    heap.make_room()


def serve(
    method: str,
    scheme: str,
    authority: str,
    target: str,
    headers: list[tuple[str, bytes]],
    body: Stream,
) -> None:
    """An exception fails the call."""
    environment.fill()
    generators.seed_anew()
    forks.enter_child()
    try:
        request = Request(method, scheme, authority, target, headers, body)
        if undone := application.serve(request, _torpor.respond):
            host.say(f"warning: the call has ended before {', '.join(undone)}")
    finally:
        atexit._run_exitfuncs()
        for stream in filter(None, [sys.stdout, sys.stderr]):
            if not getattr(stream, "closed", False):
                stream.flush()


def import_errors(modules: bytes) -> bytes:
    """For the build, on an instance of its own: why each of these modules cannot be imported, in JSON."""
    imports.enter_project()
    errors = {}
    for name in modules.decode().split():
        try:
            import_module(CORES.get(name, name))
        except ImportError as error:
            errors[name] = traceback.format_exception_only(error)[0].partition("\n")[0]
        except Exception:
            # That is for the app's own import to show.
            pass
    return json.dumps(errors).encode()
