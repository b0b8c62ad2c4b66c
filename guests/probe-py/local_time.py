"""What Python says of local time: as an app, for the zone of its query, and as a program."""

import os
import sqlite3
import time
from collections.abc import Iterator
from datetime import date, datetime
from wsgiref.types import StartResponse, WSGIEnvironment

FIXED = ""
# A summer, winters, and both changes of the clocks in Berlin.
STAMPS = [0, 1_690_000_000, 1_700_000_000, 1_711_846_800, 1_729_990_800, 2_100_000_000]


def each_fact() -> Iterator[object]:
    # It comes first, as SQLite may be the first to need the zone.
    query = """SELECT datetime(?1, 'unixepoch', 'localtime'), strftime('%s', ?1, 'unixepoch', 'utc'),
        date(?1, 'unixepoch', 'localtime', 'start of day', '+1 day', 'utc')"""
    database = sqlite3.connect(":memory:")
    yield [database.execute(query, [stamp]).fetchone() for stamp in STAMPS]
    database.close()
    yield time.tzname, time.timezone, time.altzone, time.daylight
    for stamp in STAMPS:
        local, fields = datetime.fromtimestamp(stamp), time.localtime(stamp)
        yield (
            local.astimezone(),
            local.fold,
            local.timestamp(),
            date.fromtimestamp(stamp),
        )
        yield time.ctime(stamp), time.strftime("%Z %z %s", fields), time.mktime(fields)
    for day in (1, 15), (7, 15):
        for is_dst in -1, 0, 1 if time.daylight else 0:
            yield time.mktime((2024, *day, 12, 0, 0, 0, 0, is_dst))
    # Berlin skips the first, and has the second twice.
    yield time.mktime((2024, 3, 31, 2, 30, 0, 0, 0, -1))
    yield time.mktime((2024, 10, 27, 2, 30, 0, 0, 0, 0))
    yield time.strftime("%Z", (2024, 1, 31, 0, 0, 0, 0, 1, 0))
    yield abs(datetime.now().timestamp() - time.time()) < 600


def facts() -> str:
    return "".join(f"{it}\n" for it in each_fact())


def app(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    start_response("200 OK", [])
    try:
        if zone := environ["QUERY_STRING"]:
            os.environ["TZ"] = zone
            time.tzset()
    except ValueError as error:
        return [str(error).encode()]
    return [(FIXED or facts()).encode()]


if __name__ == "__main__":
    print(facts(), end="")
