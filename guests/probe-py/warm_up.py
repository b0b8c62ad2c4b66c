"""As it loads, it checks what a warm-up may do. Then its own warm-up fails the build."""

import os
import random
import secrets
import time
import uuid
from collections.abc import Callable
from contextlib import suppress
from datetime import date, datetime
from functools import partial
from wsgiref.types import StartResponse, WSGIEnvironment

from torpor_runtime.warm_up import answer_without_host
from wit_world.imports.environment import get_environment


class Moment(datetime):
    pass


class Dice(random.Random):
    pass


Deed = Callable[[], object]
REQUEST = {"method": "GET", "path": "/", "headers": {}, "body": "", "status": 200}
REFUSED: list[Deed] = [
    *(time.time_ns, time.monotonic, time.gmtime, datetime.now, date.today),
    *(random.random, secrets.token_hex, uuid.uuid4, random.Random, get_environment),
    lambda: os.environ.get("API_KEY"),
    lambda: dict(os.environ),
    partial(os.urandom, 1),
    lambda: list(map(os.urandom, [1])),
    Moment.now,
    Dice(1).random,
]
ALLOWED: list[Deed] = [lambda: time.gmtime(0), lambda: date(2031, 4, 5).strftime("%Y")]


def doing(deed: Deed, _: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    with suppress(RuntimeError):
        deed()
    start_response("200 OK", [])
    return []


def is_refused(deed: Deed) -> bool:
    try:
        answer_without_host(partial(doing, deed), REQUEST)
    except RuntimeError:
        return True
    return False


for deed in REFUSED + ALLOWED:
    assert is_refused(deed) == (deed in REFUSED), deed

app = partial(doing, time.time)
