"""`/keeps/N` keeps what calls must not share, and `/refused/N` needs a host and catches the error. `/` does what a warm-up may."""

import json
import logging
import os
import random
import secrets
import socket
import time
import urllib.request
import uuid
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from datetime import date, datetime
from functools import partial
from wsgiref.types import StartResponse, WSGIEnvironment

from torpor import key_value


class Moment(datetime):
    pass


class Dice(random.Random):
    pass


DICE, LOADED_DICE = Dice(), Dice(1)
# No Python code sees these calls.
TIMES = defaultdict[str, float](time.time)
DRAWS = iter(DICE.random, None)
HANDLER, RECORD = logging.StreamHandler(), logging.makeLogRecord({"msg": "logged"})
FRESH: list[Callable[[], object]] = [
    *(time.time_ns, time.gmtime, datetime.now, date.today, Moment.now),
    *(random.random, secrets.token_hex, uuid.uuid4, DICE.random),
    partial(os.urandom, 8),
    lambda: random.Random().random(),
    lambda: TIMES["first"],
    lambda: next(DRAWS),
]
REFUSED: list[Callable[[], object]] = [
    socket.socket,
    lambda: urllib.request.urlopen("http://localhost"),
    lambda: key_value.open().get("a"),
]
visits: list[str] = []


def app(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    start_response("200 OK", [])
    match environ["PATH_INFO"].split("/")[1:]:
        case ["keeps", number]:
            visits.append(str(FRESH[int(number)]()))
        case ["refused", number]:
            with suppress(OSError):
                REFUSED[int(number)]()
        case ["state"]:
            print("printed in a call")
            state = {
                "counts": [len(FRESH), len(REFUSED)],
                "same": [visits, os.environ["greeting"], LOADED_DICE.randrange(100)],
                "fresh": [DICE.random(), random.random(), time.time()],
            }
            return [json.dumps(state).encode()]
        case _:
            print("printed")
            HANDLER.emit(RECORD)
            # These leave no trace.
            time.sleep(100), random.random(), datetime.now()  # type: ignore[func-returns-value]
            day = datetime.strptime("2031-04-05", "%Y-%m-%d")
            visits.append(f"{time.gmtime(0).tm_year} {day:%Y} {os.getenv('greeting')}")
    return []
