"""psycopg2, in the PostgreSQL of `DATABASE_URL`. As a program, it checks the same of the package's own native code."""

import io
import os
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from types import SimpleNamespace
from typing import Any
from wsgiref.types import StartResponse, WSGIEnvironment

import psycopg2
from psycopg2 import errors, extensions, extras, sql

TEXTS = ["", "é'\\'; --", '"{a,b}" %s', "NULL"]
VALUES = [
    *(None, True, -1, 2**62, Decimal("-0.10"), float("inf"), *TEXTS),
    *(date(2031, 4, 5), time(1, 2, 3, 4), datetime(2031, 4, 5, 6, tzinfo=UTC)),
    *(timedelta(-3, 5, 7), [[1, None], [3, 4]], TEXTS, uuid.UUID(int=7)),
]
extras.register_uuid()


class Price(float):
    def __repr__(self) -> str:
        return f"{self:.2f}"


@contextmanager
def raises(kind: type[Exception]) -> Iterator[list[Any]]:
    caught: list[Any] = []
    try:
        yield caught
    except kind as error:
        caught.append(error)
    assert caught, kind


def check_values(cursor: Any) -> None:
    def ask(query: object, values: object = None) -> Any:
        cursor.execute(query, values)
        return cursor.fetchone()[0]

    for conforming in "off", "on":
        cursor.execute(f"SET standard_conforming_strings = {conforming}")
        assert [ask("SELECT %s", [it]) for it in TEXTS] == TEXTS
        assert bytes(ask("SELECT %s", [bytes(range(256))])) == bytes(range(256))
    assert [ask("SELECT %s", [it]) for it in VALUES] == VALUES
    assert ask("SELECT 5-%(a)s-%(a)s %% 2", {"a": -3}) == 9
    assert ask("SELECT 2 IN %s", [(1, 2)])
    assert ask("SELECT %s::jsonb", [extras.Json({"a": ["é"]})]) == {"a": ["é"]}
    assert ask("SELECT '1 year 2 mons -1 day -01:00'::interval") == timedelta(
        424, -3600
    )
    assert ask(sql.SQL("SELECT 1 AS {}").format(sql.Identifier('a"b'))) == 1
    assert cursor.description[0][:2] == ('a"b', psycopg2.NUMBER)
    assert extensions.INTERVAL("-5", cursor) == timedelta(microseconds=-5)
    assert cursor.mogrify("%s %s", [extensions.Float(1), Price(2)]) == b"1 2.00"
    with raises(ValueError):
        ask("SELECT %s", ["a\0"])
    with raises(psycopg2.ProgrammingError):
        ask("SELECT %s", [{}])


def check_cursors(database: Any, cursor: Any) -> None:
    def state(it: Any) -> object:
        return it.rowcount, it.statusmessage, it.query

    cursor.execute("SELECT 1")
    with raises(IndexError):
        cursor.execute("SELECT %s", [])
    assert state(cursor) == (1, "SELECT 1", None)
    with raises(psycopg2.ProgrammingError):
        cursor.fetchone()
    assert (cursor.rowcount, cursor.description) == (-1, None)
    with raises(ZeroDivisionError):
        cursor.executemany("SELECT %s", ([2 // it] for it in [2, 1, 0]))
    assert (state(cursor), cursor.description) == ((2, "SELECT 1", b"SELECT 2"), None)
    named, held = database.cursor("named"), database.cursor("held", withhold=True)
    with raises(psycopg2.ProgrammingError):
        named.callproc("abs", [1])
    named.execute("SELECT 1")
    held.execute("SELECT generate_series(1, 3)")
    database.commit()
    with raises(psycopg2.ProgrammingError):
        named.close()
    held.scroll(1)
    assert (held.rowcount, held.fetchall()) == (-1, [(2,), (3,)])
    held.close()
    assert database.status == extensions.STATUS_READY
    with raises(errors.DivisionByZero):
        cursor.execute("SELECT 1 / 0")
    assert state(cursor) == (-1, "", b"SELECT 1 / 0")
    database.rollback()


def check_tables(database: Any, cursor: Any) -> None:
    with database:
        cursor.execute("CREATE TEMP TABLE t (a int PRIMARY KEY, b text)")
        extras.execute_values(cursor, "INSERT INTO t VALUES %s", [(1, "é"), (2, None)])
    with raises(errors.UniqueViolation) as caught, database:
        cursor.executemany("INSERT INTO t VALUES (%s)", [[9], [1]])
    assert isinstance(caught[0], psycopg2.IntegrityError)
    assert (caught[0].pgcode, caught[0].diag.constraint_name) == ("23505", "t_pkey")
    cursor.copy_from(io.StringIO("3\tü\n"), "t")
    cursor.copy_expert("COPY t TO STDOUT CSV", copied := io.StringIO())
    assert copied.getvalue() == "1,é\n2,\n3,ü\n"
    with database.cursor("named", cursor_factory=extras.RealDictCursor) as named:
        named.itersize = 2
        named.execute("SELECT a FROM t ORDER BY a")
        assert list(named) == [{"a": 1}, {"a": 2}, {"a": 3}]
    with raises(psycopg2.DataError):
        cursor.copy_from(io.StringIO("x\ty\n"), "t")
    assert database.get_transaction_status() == extensions.TRANSACTION_STATUS_INERROR
    database.rollback()
    cursor.execute("CREATE TEMP TABLE pairs (a int, b text)")
    pieces = ["4\ta\n", None, "5\tb\n", ""]
    with raises(psycopg2.OperationalError):
        cursor.copy_from(SimpleNamespace(read=lambda _: pieces.pop(0)), "pairs")
    database.rollback()
    cursor.execute("DO $$BEGIN RAISE NOTICE 'noted'; END$$")
    assert database.notices[-1] == "NOTICE:  noted\n"
    with raises(psycopg2.OperationalError):
        cursor.execute("SELECT pg_terminate_backend(pg_backend_pid())")
    assert database.closed


def check() -> None:
    database = psycopg2.connect(os.environ["DATABASE_URL"])
    check_values(database.cursor())
    check_cursors(database, database.cursor())
    check_tables(database, database.cursor())
    with raises(psycopg2.OperationalError):
        psycopg2.connect(os.environ["DATABASE_URL"], dbname="absent")


def app(_: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    check()
    start_response("200 OK", [])
    return [b"done"]


if __name__ == "__main__":
    check()
