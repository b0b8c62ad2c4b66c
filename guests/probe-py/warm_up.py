"""`/refused/N` does what a warm-up must not, and catches any error. `/` does what it may."""

import json
import logging
import os
import random
import secrets
import time
import uuid
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from datetime import date, datetime
from functools import partial
from wsgiref.types import StartResponse, WSGIEnvironment

from wit_world.imports.environment import get_environment
from wit_world.imports.types import Fields


class Moment(datetime):
    pass


class Dice(random.Random):
    pass


DICE, LOADED_DICE = Dice(), Dice(1)
# No Python code sees these calls.
TIMES = defaultdict[str, float](time.time)
DRAWS = iter(DICE.random, None)
HANDLER, RECORD = logging.StreamHandler(), logging.makeLogRecord({"msg": "logged"})
REFUSED: list[Callable[[], object]] = [
    *(time.time_ns, time.monotonic, time.gmtime, datetime.now, date.today),
    *(random.random, secrets.token_hex, uuid.uuid4, random.Random, get_environment),
    lambda: os.environ.get("API_KEY"),
    lambda: dict(os.environ),
    partial(os.urandom, 1),
    lambda: list(map(os.urandom, [1])),
    Moment.now,
    DICE.random,
    lambda: TIMES["first"],
    lambda: next(DRAWS),
    partial(time.sleep, 0.001),
    Fields,
]
visits: list[str] = []


def app(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    start_response("200 OK", [])
    match environ["PATH_INFO"].split("/")[1:]:
        case ["refused", number]:
            deed = REFUSED[int(number)]
            with suppress(RuntimeError):
                deed()
        case ["state"]:
            print("printed in a call")
            state = {
                "refused": len(REFUSED),
                "same": [visits, os.environ["greeting"], LOADED_DICE.randrange(100)],
                "fresh": [DICE.random(), random.random(), time.time()],
            }
            return [json.dumps(state).encode()]
        case _:
            print("printed")
            HANDLER.emit(RECORD)
            day = datetime.strptime("2031-04-05", "%Y-%m-%d")
            visits.append(f"{time.gmtime(0).tm_year} {day:%Y}")
    return []
