"""Lets SQLite open a file with no lock, and gives it fresh random values, as it was built with a fixed seed."""

import os
from functools import wraps
from typing import Any
from urllib.parse import quote, unquote


def unlocked(database: Any) -> str | None:
    """The URI for that file, if it is one. To lock it, SQLite would make a folder beside it."""
    name = os.fsdecode(database)
    uri = name if name.startswith("file:") else f"file:{quote(name)}"
    path, _, query = uri.partition("?")
    return (
        f"{path}?immutable=1&{query}"
        if os.path.isfile(unquote(path.removeprefix("file:")))
        else None
    )


def adapt(dbapi: Any) -> None:
    plain = dbapi.connect

    @wraps(plain)
    def connect(database: Any, *given: Any, **named: Any) -> Any:
        if uri := unlocked(database):
            database, named["uri"] = uri, True
        connection = plain(database, *given, **named)
        connection.create_function(
            "random", 0, lambda: int.from_bytes(os.urandom(8), signed=True)
        )
        connection.create_function(
            "randomblob", 1, lambda count: os.urandom(max(1, int(count or 0)))
        )
        return connection

    dbapi.connect = connect
