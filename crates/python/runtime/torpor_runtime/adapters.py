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
    schemas,
    sqlite,
    strftime,
    temporary,
    threads,
)

ALL: dict[str, Callable[[Any], None]] = {
    "anyio._backends._asyncio": threads.adapt_anyio,
    "asgiref.sync": threads.adapt_asgiref,
    "asyncio.base_events": threads.adapt_loop,
    "asyncio.selector_events": loops.adapt,
    "concurrent.futures.thread": threads.adapt_pools,
    "httpx._transports.default": client_httpx.adapt,
    "httpx2._transports.default": client_httpx.adapt,
    "locale": locales.adapt,
    "os": access.adapt,
    "posixpath": home.adapt,
    "queue": locks.adapt_queue,
    "requests.adapters": client.adapt_requests,
    "sentry_sdk.worker": threads.adapt_sentry,
    "sqlalchemy.engine.base": schemas.adapt_engines,
    "sqlalchemy.sql.schema": schemas.adapt,
    "sqlite3.dbapi2": sqlite.adapt,
    "tempfile": temporary.adapt,
    "threading": locks.adapt,
    "time": strftime.adapt,
    "urllib.request": client.adapt_urllib,
}
