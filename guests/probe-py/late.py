"""Takes the place of a new project's app.py. Each check needs a module that loads on first use.

The path is the number of a check. The answer is `right`, what it got, or `end` after the last.
"""

import datetime
import email
import json
import logging
import random
import time
import zoneinfo
from collections.abc import Callable
from wsgiref.types import StartResponse, WSGIEnvironment
from xml.etree import ElementTree


def inside_a_function() -> object:
    import statistics

    return statistics.mean([1, 2, 6])


def logs_a_warning() -> object:
    import warnings

    warnings.warn("as asked", stacklevel=1)
    logging.exception("as asked", exc_info=ValueError())
    return "logged"


LETTER = "Subject: =?iso-8859-2?q?=B1?=\n\nbody"
CHECKS: list[tuple[Callable[[], object], object]] = [
    (lambda: datetime.datetime.strptime("5 Apr 2031", "%d %b %Y").month, 4),
    (lambda: time.strptime("2031-04-05", "%Y-%m-%d").tm_yday, 95),
    (lambda: b"\xef\xbb\xbfa".decode("utf-8-sig"), "a"),
    (lambda: b"\x80".decode("cp1252") + b"\x82\xa0".decode("shift_jis"), "€あ"),
    (lambda: "bücher.example".encode("idna"), b"xn--bcher-kva.example"),
    (lambda: "é".encode("unicode_escape") + "a".encode("utf-16-be"), b"\\xe9\0a"),
    (lambda: json.loads('"a"'.encode("utf-32")), "a"),
    (lambda: email.message_from_string(LETTER).as_string(), LETTER),
    (lambda: ElementTree.fromstring("<a><b>c</b></a>").findtext("./b"), "c"),
    (lambda: (10**200_000) // (10**100_000) == 10**100_000, True),
    (
        lambda: datetime.datetime(
            2031, 7, 1, tzinfo=zoneinfo.ZoneInfo("Europe/Paris")
        ).tzname(),
        "CEST",
    ),
    (lambda: "Asia/Tokyo" in zoneinfo.available_timezones(), True),
    (inside_a_function, 3),
    (logs_a_warning, "logged"),
]


def answer(path: str) -> str:
    if path == "/random":
        return str(random.random())
    if int(path[1:]) == len(CHECKS):
        return "end"
    check, expected = CHECKS[int(path[1:])]
    try:
        got = check()
    except Exception as error:
        got = error
    return "right" if got == expected else repr(got)


def app(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    start_response("200 OK", [])
    return [answer(environ["PATH_INFO"]).encode()]
