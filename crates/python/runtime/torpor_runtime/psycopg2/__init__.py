"""Stands in for `psycopg2._psycopg`, the native half of that package, on the engine's libpq.

The package's own Python runs on top of it. Names and messages are psycopg2's, as SQLAlchemy and apps match them.
"""

from importlib.metadata import version
from typing import Any

from . import casting, errors, quoting
from .casting import binary_types, new_array_type, new_type, register_type, string_types
from .connections import (
    ConnectionInfo,
    Notify,
    connection,
    encodings,
    parse_dsn,
    quote_ident,
)
from .cursors import cursor
from .pq import pq
from .results import Column

__all__ = [
    "Column",
    "ConnectionInfo",
    "Notify",
    "binary_types",
    "connection",
    "cursor",
    "encodings",
    "new_array_type",
    "new_type",
    "parse_dsn",
    "quote_ident",
    "register_type",
    "string_types",
]
__version__ = f"{version('psycopg2-binary')} (dt dec pq3 ext)"
__libpq_version__ = pq.libVersion()
apilevel, paramstyle, threadsafety = "2.0", "pyformat", 2
REPLICATION_LOGICAL, REPLICATION_PHYSICAL = 87654321, 12345678
LACKING = """
    ReplicationConnection ReplicationCursor ReplicationMessage Xid encrypt_password lobject set_wait_callback
""".split()


def _connect(dsn: str, connection_factory: Any = None, **named: object) -> Any:
    if any(named.values()):
        errors.lacking("an asynchronous connection")()
    return (connection_factory or connection)(dsn)


def libpq_version() -> int:
    return __libpq_version__


def get_wait_callback() -> None:
    return None


globals().update(casting.TYPES)
globals().update({it: type(it, (), {"__new__": errors.lacking(it)}) for it in LACKING})
for module in errors, quoting:
    globals().update({name: getattr(module, name) for name in module.__all__})
