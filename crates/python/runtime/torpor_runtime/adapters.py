"""The modules that must change to work here, by name."""

from collections.abc import Callable
from typing import Any

from . import (
    access,
    client,
    client_httpx,
    home,
    locales,
    locks,
    loops,
    pools,
    schemas,
    strftime,
    threads,
)


def adapt_tempfile(tempfile: Any) -> None:
    # It would search for a folder that it can write to.
    tempfile.tempdir = "/tmp"


def adapt_threading(threading: Any) -> None:
    locks.adapt(threading)
    threads.adapt(threading)


ALL: dict[str, Callable[[Any], None]] = {
    "anyio._backends._asyncio": pools.adapt_anyio,
    "asgiref.sync": pools.adapt_asgiref,
    "asyncio.base_events": pools.adapt_loop,
    "asyncio.selector_events": loops.adapt,
    "concurrent.futures.thread": pools.adapt_executors,
    "httpx._transports.default": client_httpx.adapt,
    "httpx2._transports.default": client_httpx.adapt,
    "locale": locales.adapt,
    "os": access.adapt,
    "posixpath": home.adapt,
    "queue": locks.adapt_queue,
    "requests.adapters": client.adapt_requests,
    "sentry_sdk.worker": pools.adapt_sentry,
    "sqlalchemy.engine.base": schemas.adapt_engines,
    "sqlalchemy.sql.schema": schemas.adapt,
    "tempfile": adapt_tempfile,
    "threading": adapt_threading,
    "time": strftime.adapt,
    "urllib.request": client.adapt_urllib,
}
