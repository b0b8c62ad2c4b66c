"""PostgreSQL's text as Python's values."""

import re
from collections.abc import Callable, Iterable
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from typing import Any

from .errors import DataError, NotSupportedError
from .pq import pq, take, word

# It takes the text and the cursor.
Parser = Callable[[Any, Any], Any]

ARRAY_TOKEN = re.compile(r'[{}]|"(?:[^"\\]|\\.)*+"|[^{},]+', re.DOTALL)
ESCAPED = re.compile(r"\\(.)", re.DOTALL)
INTERVAL = re.compile(
    r"(?:(\S+) years? ?)?(?:(\S+) mons? ?)?(?:(\S+) days? ?)?(?:([-+]?)(\d+):(\d+):([\d.]+))?"
)


class Type:
    """It equals each of its OIDs."""

    def __init__(
        self,
        values: Iterable[int],
        name: str | None,
        parse: Parser,
        *,
        takes_null: bool = False,
        takes_bytes: bool = False,
    ) -> None:
        self.values, self.name, self.parse = tuple(values), name, parse
        self.takes_null, self.takes_bytes = takes_null, takes_bytes

    def __eq__(self, other: object) -> bool:
        others = other.values if isinstance(other, Type) else [other]
        return any(it in self.values for it in others)

    def __repr__(self) -> str:
        return f"<psycopg2._psycopg.type {self.name!r}>"

    def __call__(self, value: str | bytes | None, cursor: Any) -> Any:
        if value is None:
            return self.parse(None, cursor) if self.takes_null else None
        if isinstance(value, str) == self.takes_bytes:
            codec = cursor.connection._codec if cursor else "utf-8"
            value = (
                value.encode(codec) if isinstance(value, str) else value.decode(codec)
            )
        return self.parse(value, cursor)


string_types: dict[int, Type] = {}
binary_types: dict[int, Type] = {}


def new_type(values: Iterable[int], name: str | None, castobj: Parser) -> Type:
    return Type(values, name, castobj, takes_null=True)


def new_array_type(values: Iterable[int], name: str | None, baseobj: Type) -> Type:
    def parse(text: str, cursor: Any) -> list[Any]:
        # Its bounds come first, unless they start at 1.
        text = text.partition("=")[2] if text.startswith("[") else text
        if not text.startswith("{"):
            raise DataError("array does not start with '{'")
        lists: list[list[Any]] = [[]]
        for token in ARRAY_TOKEN.findall(text):
            if token == "{":
                lists.append([])
            elif len(lists) == 1:
                raise DataError("unbalanced braces in array")
            elif token == "}":
                lists[-2].append(lists[-1])
                lists.pop()
            elif token.startswith('"'):
                lists[-1].append(baseobj(ESCAPED.sub(r"\1", token[1:-1]), cursor))
            else:
                lists[-1].append(baseobj(None if token == "NULL" else token, cursor))
        if len(lists) > 1 or len(lists[0]) > 1:
            raise DataError("unbalanced braces in array")
        return list(lists[0][0])

    return Type(values, name, parse)


def register_type(kind: Type, scope: Any = None) -> None:
    """For a connection, a cursor, or else all."""
    known = string_types if scope is None else scope.string_types
    known.update(dict.fromkeys(kind.values, kind))


def parse_bytea(data: bytes, _: object) -> Any:
    length = bytearray(4)
    address = pq.unescapeBytea(data, length)
    return memoryview(take(address, word(length))).cast("c")


def parse_boolean(text: str, _: object) -> bool:
    return text.startswith(("t", "T"))


def of_calendar(kind: Any, is_aware: bool = False) -> Parser:
    def parse(text: str, cursor: Any) -> Any:
        if text.endswith("infinity"):
            value = kind.min if text.startswith("-") else kind.max
            offset = timedelta() if is_aware else None
        else:
            if text.endswith("BC") or (kind is not time and text.find("-") > 4):
                raise ValueError(f"the year of {text} is out of range")
            try:
                value = kind.fromisoformat(text)
            except ValueError:
                raise DataError(f"unable to parse {kind.__name__}") from None
            offset = None if kind is date else value.utcoffset()
        if offset is None:
            return value
        factory = cursor.tzinfo_factory if cursor else timezone
        return value.replace(tzinfo=factory and factory(offset))

    return parse


def parse_interval(text: str, _: object) -> timedelta:
    # As Redshift gives them.
    if text.removeprefix("-").isdigit():
        return timedelta(microseconds=int(text))
    if not (parts := INTERVAL.fullmatch(text)):
        raise NotSupportedError(f"only the IntervalStyle postgres is supported: {text}")
    years, months, days, sign, hours, minutes, seconds = parts.groups("0")
    rest = timedelta(hours=int(hours), minutes=int(minutes), seconds=float(seconds))
    whole = timedelta(365 * int(years) + 30 * int(months) + int(days))
    return whole - rest if sign == "-" else whole + rest


def by(convert: Callable[[Any], object]) -> Parser:
    return lambda text, _: convert(text)


TEXTS, TEXT_ARRAYS = (19, 18, 25, 1042, 1043), (1002, 1003, 1009, 1014, 1015)
TYPES: dict[str, Type] = {}


def define(
    names: str, oids: Iterable[int], array_oids: Iterable[int], parse: Parser
) -> None:
    """A later definition for an OID replaces an earlier one."""
    for name in names.split():
        takes_bytes = name in ("BINARY", "BYTES")
        kind = TYPES[name] = Type(oids, name, parse, takes_bytes=takes_bytes)
        array = TYPES[f"{name}ARRAY"] = new_array_type(array_oids, f"{name}ARRAY", kind)
        register_type(kind)
        register_type(array)


define("NUMBER", [20, 23, 21, 701, 700, 1700], [], by(float))
define("LONGINTEGER", [20], [1016], by(int))
define("INTEGER", [23, 21], [1005, 1006, 1007], by(int))
define("FLOAT", [701, 700], [1021, 1022], by(float))
define("DECIMAL", [1700], [1231], by(Decimal))
define("BYTES", TEXTS, TEXT_ARRAYS, by(bytes))
define("UNICODE STRING", TEXTS, TEXT_ARRAYS, by(str))
define("BOOLEAN", [16], [1000], parse_boolean)
define("PYDATETIME DATETIME", [1114], [1115], of_calendar(datetime))
define("PYDATETIMETZ DATETIMETZ", [1184], [1185], of_calendar(datetime, True))
define("PYTIME TIME", [1083, 1266], [1183, 1270], of_calendar(time))
define("PYDATE DATE", [1082], [1182], of_calendar(date))
define("PYINTERVAL INTERVAL", [704, 1186], [1187], parse_interval)
define("BINARY", [17], [1001], parse_bytea)
define("ROWID", [26], [1028, 1013], by(int))
define("UNKNOWN", [705], [], by(str))
define("INET", [], [1041], by(str))
define("CIDR", [], [651], by(str))
define("MACADDR", [], [1040], by(str))
