"""Names each file of its project that it can read, and which of two modules it has."""

import os
import pdb  # noqa: F401 (Flask's test client imports it)
import pydoc  # noqa: F401
from contextlib import suppress
from importlib.util import find_spec
from wsgiref.types import StartResponse, WSGIEnvironment


def can_read(path: str) -> bool:
    assert not os.access(path, os.W_OK)
    with suppress(OSError), open(path):
        assert os.access(path, os.R_OK)
        return True
    assert not os.access(path, os.R_OK)
    return False


def app(_: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    paths = (f"{folder}/{it}" for folder, _, names in os.walk(".") for it in names)
    readable = sorted(it[2:] for it in paths if can_read(it))
    assert os.access(".", os.R_OK | os.X_OK) and not os.access(".", os.W_OK)
    modules = filter(find_spec, ["idna.core", "idna.uts46data"])
    start_response("200 OK", [])
    return [" ".join([*readable, *modules]).encode()]
