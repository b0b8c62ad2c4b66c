"""Cursors. `psycopg2.extras` derives from the class, so what is ours alone starts with `_`."""

import io
from collections.abc import Iterable, Mapping
from datetime import timezone
from typing import Any, Self

from .casting import TYPES, Type, string_types
from .errors import DatabaseError, InterfaceError, ProgrammingError, lacking
from .pq import COPY_IN, COPY_OUT, EMPTY_QUERY, TUPLES_OK, pq, take, text, word
from .quoting import filled, quoted
from .results import Column, Result

IN_ERROR = 3


def identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


class cursor:
    arraysize, itersize = 1, 2000
    rowcount, rownumber, lastrowid = -1, 0, 0
    description: tuple[Column, ...] | None = None
    query: bytes | None = None
    statusmessage: str | None = None
    row_factory: Any = None
    tzinfo_factory: Any = timezone
    withhold = False
    scrollable: bool | None = None
    nextset = lacking("nextset")

    _is_closed = False
    # None unless it has rows.
    _result: Result | None = None

    def __init__(self, conn: Any, name: str | None = None) -> None:
        self.connection, self.name = conn, name
        self.string_types: dict[int, Type] = {}
        self._transaction = conn._ended

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        self._check_rows()
        if self.name and self.rownumber >= self.rowcount:
            self._ask(f"FETCH FORWARD {self.itersize} FROM")
        if not (rows := self._take(1)):
            raise StopIteration
        return rows[0]

    @property
    def closed(self) -> bool:
        return bool(self._is_closed or self.connection.closed)

    def _check(self) -> None:
        if self.closed:
            raise InterfaceError("cursor already closed")

    def _check_transaction(self) -> None:
        if self.name and not self.withhold:
            if self._transaction != self.connection._ended:
                raise ProgrammingError("named cursor isn't valid anymore")

    def _check_rows(self) -> None:
        self._check()
        if not self._result:
            self._forget()
            if not self.name:
                raise ProgrammingError("no results to fetch")
        self._check_transaction()

    def _forget(self) -> None:
        self._result = self.description = None
        self.rowcount, self.rownumber = -1, 0

    def _type_of(self, oid: int) -> Type:
        scopes = self.string_types, self.connection.string_types, string_types
        return next((it[oid] for it in scopes if oid in it), TYPES["STRING"])

    def _run(self, sql: bytes, may_begin: bool = True) -> int:
        self._result = None
        if may_begin:
            self.connection._begin()
        self._forget()
        self.statusmessage = ""
        result: Result = self.connection._run(sql, self)
        if result.status == EMPTY_QUERY:
            raise ProgrammingError("can't execute an empty query")
        self.statusmessage = text(pq.cmdStatus(result.address))
        self.rowcount = result.changed_rows()
        if result.status == TUPLES_OK:
            codec = self.connection._codec
            columns = tuple(result.column(it, codec) for it in range(result.width))
            self._result, self.rowcount, self.description = result, result.rows, columns
            self._types = [self._type_of(it.type_code or 0) for it in columns]
        return result.status

    def _ask(self, command: str, may_begin: bool = True) -> None:
        """Of the server's cursor."""
        assert self.name
        self._check_transaction()
        sql = self._encoded(f"{command} {identifier(self.name)}")
        self._run(sql, may_begin and not self.withhold)

    def _exists(self) -> bool:
        """Another statement may have declared it."""
        if not self.query:
            sql = b"SELECT 1 FROM pg_catalog.pg_cursors WHERE name = %s"
            self._run(sql % quoted(self.name, self.connection), may_begin=False)
        return bool(self.query or self.rowcount)

    def _take(self, count: int) -> list[Any]:
        if not (result := self._result):
            raise ProgrammingError("no results to fetch")
        first, rows = self.rownumber, []
        left = max(self.rowcount - first, 0)
        self.rownumber += left if count < 0 else min(count, left)
        for number in range(first, self.rownumber):
            row = tuple(
                [
                    kind(result.value(number, at), self)
                    for at, kind in enumerate(self._types)
                ]
            )
            if self.row_factory:
                values, row = row, self.row_factory(self)
                for at, value in enumerate(values):
                    row[at] = value
            rows.append(row)
        return rows

    def _fetch(self, count: int | None) -> list[Any]:
        self._check_rows()
        if self.name:
            self._ask(f"FETCH FORWARD {'ALL' if count is None else count} FROM")
        return self._take(-1 if count is None else count)

    def _encoded(self, query: Any) -> bytes:
        # As those of `psycopg2.sql` have.
        query = (
            query.as_string(self.connection) if hasattr(query, "as_string") else query
        )
        if not query:
            raise ProgrammingError("can't execute an empty query")
        if not isinstance(query, str | bytes):
            kind = type(query).__name__
            raise TypeError(
                f"argument 1 must be a string or unicode object: got {kind} instead"
            )
        return query.encode(self.connection._codec) if isinstance(query, str) else query

    def _execute(self, query: Any, values: Any) -> None:
        sql = self._encoded(query)
        self._result = self.query = None
        sql = cursor.mogrify(self, sql, values)
        if self.name:
            scroll = {None: "", True: "SCROLL ", False: "NO SCROLL "}[self.scrollable]
            hold = "WITH" if self.withhold else "WITHOUT"
            start = f"DECLARE {identifier(self.name)} {scroll}CURSOR {hold} HOLD FOR "
            sql = self._encoded(start) + sql
        self.query = sql
        # libpq ends that copy at the next statement.
        if self._run(sql) in (COPY_IN, COPY_OUT):
            raise ProgrammingError(
                "can't execute COPY: use the method copy_expert() instead"
            )

    def mogrify(self, query: Any, vars: Any = None) -> bytes:
        sql = self._encoded(query)
        return sql if vars is None else filled(sql, vars, self.connection)

    def execute(self, query: Any, vars: Any = None) -> None:
        if self.name and self.query:
            raise ProgrammingError(
                "can't call .execute() on named cursors more than once"
            )
        if self.name and self.connection.autocommit and not self.withhold:
            raise ProgrammingError("can't use a named cursor outside of transactions")
        self._check_transaction()
        self._check()
        self._execute(query, vars)

    def _check_unnamed(self, method: str) -> None:
        self._check()
        if self.name:
            raise ProgrammingError(f"can't call .{method}() on named cursors")

    def executemany(self, query: Any, vars_list: Iterable[Any]) -> None:
        self.rowcount = -1
        self._check_unnamed("executemany")
        rest, last = iter(vars_list), -1
        # An error of the iterator leaves the total, and one of the values the last count.
        self.rowcount = total = 0
        for values in rest:
            self.rowcount = last
            self._execute(query, values)
            self._result, self.description, last = None, None, self.rowcount
            self.rowcount = total = -1 if -1 in (total, last) else total + last

    def callproc(self, procname: str, parameters: Any = None) -> Any:
        self._check_unnamed("callproc")
        is_named = isinstance(parameters, Mapping)
        values = list(parameters.values() if is_named else parameters or [])
        names = (
            [f"{identifier(it)} := " for it in parameters]
            if is_named
            else [""] * len(values)
        )
        places = ",".join(it.replace("%", "%%") + "%s" for it in names)
        self._execute(f"SELECT * FROM {procname}({places})", values)
        return None if is_named else parameters

    def fetchone(self) -> Any:
        return next(iter(self._fetch(1)), None)

    def fetchmany(self, size: int | None = None) -> list[Any]:
        return self._fetch(self.arraysize if size is None else size)

    def fetchall(self) -> list[Any]:
        return self._fetch(None)

    def scroll(self, value: int, mode: str = "relative") -> None:
        self._check()
        if mode not in ("relative", "absolute"):
            raise ProgrammingError("scroll mode must be 'relative' or 'absolute'")
        if self.name:
            self._ask(f"MOVE {'ABSOLUTE ' * (mode == 'absolute')}{value:d} FROM")
            return self._forget()
        value += self.rownumber if mode == "relative" else 0
        if not 0 <= value < self.rowcount:
            raise ProgrammingError("scroll destination out of bounds")
        self.rownumber = value

    def cast(self, oid: int, value: str | bytes | None) -> Any:
        return self._type_of(oid)(value, self)

    def setinputsizes(self, *_: object) -> None:
        self._check()

    setoutputsize = setinputsizes

    def close(self) -> None:
        if self.name and not self.closed:
            if self.connection.get_transaction_status() != IN_ERROR and self._exists():
                self._ask("CLOSE", may_begin=False)
        self._is_closed, self._result = True, None

    def copy_expert(self, sql: Any, file: Any, size: int = 8192) -> None:
        self._check()
        if not hasattr(file, "read") and not hasattr(file, "write"):
            raise TypeError("file must be a readable or a writeable file-like object")
        self.query = self._encoded(sql)
        status, native = self._run(self.query), self.connection._native
        codec, place = self.connection._codec, bytearray(4)
        if status == COPY_IN:
            cause: bytes | None = None
            try:
                while (data := file.read(size)) not in ("", b""):
                    is_text = isinstance(data, str)
                    data = data.encode(codec) if is_text else bytes(memoryview(data))
                    if pq.putCopyData(native, data, len(data)) < 0:
                        break
            except Exception as error:
                cause = (
                    f"error in .read() call: {type(error).__name__} {error}".encode()
                )
            pq.putCopyEnd(native, cause)
        elif status == COPY_OUT:
            while (length := pq.getCopyData(native, place, 0)) > 0:
                data = take(word(place), length)
                file.write(
                    data.decode(codec) if isinstance(file, io.TextIOBase) else data
                )
        try:
            while address := pq.getResult(native):
                self.rowcount = self.connection._checked(address, self).changed_rows()
        except DatabaseError:
            # libpq learns the transaction's state only after the error.
            pq.clear(pq.getResult(native))
            raise

    def _copy(
        self, table: str, columns: Iterable[str] | None, way: str, *marks: str
    ) -> bytes:
        names = ",".join(map(identifier, columns or []))
        start = f"COPY {identifier(table)}{names and f'({names})'} {way} WITH "
        literals = tuple(quoted(it, self.connection) for it in marks)
        return self._encoded(start) + b"DELIMITER AS %s NULL AS %s" % literals

    def copy_from(
        self,
        file: Any,
        table: str,
        sep: str = "\t",
        null: str = "\\N",
        size: int = 8192,
        columns: Iterable[str] | None = None,
    ) -> None:
        sql = self._copy(table, columns, "FROM stdin", sep, null)
        cursor.copy_expert(self, sql, file, size)

    def copy_to(
        self,
        file: Any,
        table: str,
        sep: str = "\t",
        null: str = "\\N",
        columns: Iterable[str] | None = None,
    ) -> None:
        cursor.copy_expert(
            self, self._copy(table, columns, "TO stdout", sep, null), file
        )
