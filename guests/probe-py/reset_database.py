"""Both drivers on libpq, with a `DATABASE_URL` that resets a connection after 8 KiB."""

import os
from typing import Any
from wsgiref.types import StartResponse, WSGIEnvironment

import psycopg
import psycopg2


def outcome(driver: Any, mode: str) -> str:
    database = driver.connect(os.environ["DATABASE_URL"], sslmode=mode)
    try:
        database.cursor().execute("SELECT 1" + " " * 12_000)
    except driver.OperationalError:
        return "closed" if database.closed else "open"
    return "answered"


def app(_: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    drivers, modes = [psycopg, psycopg2], ["disable", "require"]
    outcomes = [outcome(driver, mode) for driver in drivers for mode in modes]
    start_response("200 OK", [])
    return [" ".join(outcomes).encode()]
