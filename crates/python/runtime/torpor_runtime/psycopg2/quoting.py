"""Python's values as SQL, and queries with their parameters filled in."""

import datetime
import decimal
import math
import re
from collections.abc import Callable, Mapping
from typing import Any

from .errors import ProgrammingError
from .pq import pq, take, without_zero

__all__ = """
    AsIs Binary Boolean Date DateFromPy DateFromTicks Decimal Float ISQLQuote Int IntervalFromPy List QuotedString
    Time TimeFromPy TimeFromTicks Timestamp TimestampFromPy TimestampFromTicks adapt adapters
""".split()
PLACEHOLDER = re.compile(rb"%(?:\(([^)%]*)\))?(.?)", re.DOTALL)


class ISQLQuote:
    def __init__(self, wrapped: object) -> None:
        self._wrapped = wrapped


class Adapter:
    connection: Any = None

    def __init__(self, adapted: Any) -> None:
        self.adapted = adapted

    def __conform__(self, protocol: object) -> object:
        return self if protocol is ISQLQuote else None

    def __str__(self) -> str:
        return self.getquoted().decode()

    def prepare(self, connection: Any) -> None:
        self.connection = connection

    def getquoted(self) -> bytes:
        sql = self.sql()
        # After another minus, it would start a comment.
        return (f" {sql}" if sql.startswith("-") else sql).encode()

    def sql(self) -> str:
        raise NotImplementedError

    def native(self) -> int:
        return self.connection._native if self.connection else 0

    def literal(self, escaped: bytes) -> bytes:
        setting = "standard_conforming_strings"
        is_old = self.native() and self.connection._status_of(setting) == "off"
        return (b"E'%s'" if is_old else b"'%s'") % escaped


class AsIs(Adapter):
    def getquoted(self) -> bytes:
        return b"NULL" if self.adapted is None else str(self.adapted).encode()


class Boolean(Adapter):
    def sql(self) -> str:
        return "true" if self.adapted else "false"


class Int(Adapter):
    def sql(self) -> str:
        return str(int(self.adapted))


class Float(Adapter):
    def sql(self) -> str:
        if math.isfinite(self.adapted):
            return repr(self.adapted)
        return f"'{decimal.Decimal(float(self.adapted))}'::float"


class Decimal(Adapter):
    def sql(self) -> str:
        return str(self.adapted) if self.adapted.is_finite() else "'NaN'::numeric"


class QuotedString(Adapter):
    own_encoding = "latin1"

    @property
    def encoding(self) -> str:
        return self.connection._codec if self.connection else self.own_encoding

    @encoding.setter
    def encoding(self, name: str) -> None:
        self.own_encoding = name

    def getquoted(self) -> bytes:
        data = self.adapted
        if not isinstance(data, str | bytes):
            raise TypeError("can't quote non-string object")
        data = data if isinstance(data, bytes) else str.encode(data, self.encoding)
        room = bytearray(2 * len(without_zero(data)) + 1)
        if self.native():
            length = pq.escapeStringConn(self.native(), room, data, len(data), None)
        else:
            length = pq.escapeString(room, data, len(data))
        return self.literal(bytes(room[:length]))


class Binary(Adapter):
    def getquoted(self) -> bytes:
        if self.adapted is None:
            return b"NULL"
        data = bytes(memoryview(self.adapted))
        if self.native():
            escaped = pq.escapeByteaConn(self.native(), data, len(data), bytearray(4))
        else:
            escaped = pq.escapeBytea(data, len(data), bytearray(4))
        return self.literal(take(escaped)) + b"::bytea"


class List(Adapter):
    def getquoted(self) -> bytes:
        """`ARRAY` has no type if it has only nulls, and a literal takes that of its place."""
        items = [
            (isinstance(it, list), quoted(it, self.connection)) for it in self.adapted
        ]
        nulls = (
            it is None or (is_list and sql.startswith(b"'") and it)
            for it, (is_list, sql) in zip(self.adapted, items)
        )
        if all(nulls):
            return b"'{%s}'" % b",".join(sql.strip(b"'") for _, sql in items)
        parts = (b"ARRAY[]" if it == (True, b"'{}'") else it[1] for it in items)
        return b"ARRAY[%s]" % b",".join(parts)


class DateFromPy(Adapter):
    kind = "date"

    def sql(self) -> str:
        has_zone = self.kind != "date" and self.adapted.tzinfo is not None
        return f"'{self.adapted.isoformat()}'::{self.kind}{'tz' * has_zone}"


class TimeFromPy(DateFromPy):
    kind = "time"


class TimestampFromPy(DateFromPy):
    kind = "timestamp"


class IntervalFromPy(Adapter):
    def sql(self) -> str:
        it = self.adapted
        return f"'{it.days} days {it.seconds}.{it.microseconds:06} seconds'::interval"


def Date(year: int, month: int, day: int) -> Adapter:
    return DateFromPy(datetime.date(year, month, day))


def Time(hour: int, minute: int, second: float, zone: Any = None) -> Adapter:
    return TimeFromPy(Timestamp(1, 1, 1, hour, minute, second, zone).adapted.timetz())


def Timestamp(
    year: int,
    month: int,
    day: int,
    hour: int = 0,
    minute: int = 0,
    second: float = 0,
    zone: Any = None,
) -> Adapter:
    start = datetime.datetime(year, month, day, hour, minute, tzinfo=zone)
    return TimestampFromPy(start + datetime.timedelta(seconds=second))


def DateFromTicks(ticks: float) -> Adapter:
    return DateFromPy(datetime.date.fromtimestamp(ticks))


def TimeFromTicks(ticks: float) -> Adapter:
    return TimeFromPy(datetime.datetime.fromtimestamp(ticks).time())


def TimestampFromTicks(ticks: float) -> Adapter:
    return TimestampFromPy(datetime.datetime.fromtimestamp(ticks).astimezone())


adapters: dict[tuple[type, type], Callable[[Any], Any]] = {
    (kind, ISQLQuote): adapter
    for kind, adapter in [
        (float, Float),
        (int, Int),
        (bool, Boolean),
        (str, QuotedString),
        *((it, Binary) for it in [bytes, bytearray, memoryview]),
        (list, List),
        (datetime.date, DateFromPy),
        (datetime.time, TimeFromPy),
        (datetime.datetime, TimestampFromPy),
        (datetime.timedelta, IntervalFromPy),
    ]
}


def adapt(value: Any, protocol: type = ISQLQuote, alternate: object = None) -> Any:
    if adapter := adapters.get((type(value), protocol)):
        return adapter(value)
    if hasattr(value, "__conform__"):
        if (conformed := value.__conform__(protocol)) is not None:
            return conformed
    for kind in type(value).__mro__:
        if adapter := adapters.get((kind, protocol)):
            return adapter(value)
    raise ProgrammingError(f"can't adapt type '{type(value).__name__}'")


def quoted(value: object, connection: Any) -> bytes:
    if value is None:
        return b"NULL"
    adapted = adapt(value)
    if connection and hasattr(adapted, "prepare"):
        adapted.prepare(connection)
    sql: bytes | str = adapted.getquoted()
    if isinstance(sql, str):
        return sql.encode(connection._codec if connection else "utf-8")
    return sql


def filled(query: bytes, values: Any, connection: Any) -> bytes:
    """`values` has one for each `%s`, or one for each name in `%(name)s`."""
    named: dict[bytes, bytes] = {}
    count = 0

    def fill(placeholder: re.Match[bytes]) -> bytes:
        nonlocal count
        name, letter = placeholder.groups()
        if placeholder[0] == b"%%":
            return b"%"
        if name is None and letter == b"(":
            raise ProgrammingError("incomplete placeholder: '%(' without ')'")
        if named if name is None else count:
            raise ProgrammingError("argument formats can't be mixed")
        if name is None:
            if isinstance(values, Mapping):
                raise TypeError(f"{type(values).__name__} is not a sequence")
            sql, count = quoted(values[count], connection), count + 1
        elif name in named:
            sql = named[name]
        else:
            sql = named[name] = quoted(values[name.decode()], connection)
        if letter != b"s":
            raise ValueError(
                f"unsupported format character {letter.decode('latin-1')!r}"
            )
        return sql

    sql = PLACEHOLDER.sub(fill, query)
    if count and count < len(values):
        raise TypeError("not all arguments converted during string formatting")
    return sql
