"""Connections and their transactions. Apps derive from the class, so what is ours alone starts with `_`."""

from typing import Any, Self

from .. import host, libpq
from . import errors
from .casting import Type
from .cursors import cursor
from .errors import InterfaceError, OperationalError, ProgrammingError, lacking
from .pq import (
    CONNECTION_OK,
    COPY_IN,
    pq,
    take,
    take_options,
    text,
    without_zero,
    word,
)
from .results import Result

READY, BEGUN = 1, 2
CLOSED, BROKEN = 1, 2
NOTICES_MAX = 50
LEVELS = {
    1: "READ COMMITTED",
    2: "REPEATABLE READ",
    3: "SERIALIZABLE",
    4: "READ UNCOMMITTED",
}
# Python's codecs, by PostgreSQL's names.
encodings = {
    **{
        it: it.lower()
        for it in "BIG5 EUC_JIS_2004 EUC_JP EUC_KR GB18030 GBK JOHAB".split()
    },
    **{
        f"LATIN{a}": f"iso8859_{b}"
        for a, b in enumerate([1, 2, 3, 4, 9, 10, 13, 14, 15, 16], 1)
    },
    **{f"ISO_8859_{it}": f"iso8859_{it}" for it in range(5, 9)},
    **{f"WIN{it}": f"cp{it}" for it in [866, 874, *range(1250, 1259)]},
    "EUC_CN": "euccn",
    "KOI8R": "koi8_r",
    "KOI8U": "koi8_u",
    "SHIFT_JIS_2004": "shift_jis_2004",
    "SJIS": "cp932",
    "SQL_ASCII": "ascii",
    "UHC": "cp949",
    "UNICODE": "utf_8",
    "UTF8": "utf_8",
}


def as_c(given: str | bytes) -> bytes:
    if not isinstance(given, str | bytes):
        raise TypeError(f"Expected bytes or unicode string, got {type(given).__name__}")
    return without_zero(given.encode() if isinstance(given, str) else given)


def parse_dsn(dsn: str | bytes) -> dict[str, str]:
    cause = bytearray(4)
    if not (options := pq.conninfoParse(as_c(dsn), cause)):
        raise ProgrammingError(f"invalid dsn: {take(word(cause)).decode()}")
    return take_options(options)


def quote_ident(ident: str | bytes, scope: Any) -> str:
    if not isinstance(scope, connection | cursor):
        raise TypeError("argument 2 must be a connection or a cursor")
    owner: connection = scope if isinstance(scope, connection) else scope.connection
    data = as_c(ident.encode(owner._codec) if isinstance(ident, str) else ident)
    if not (escaped := pq.escapeIdentifier(owner._open(), data, len(data))):
        raise InterfaceError(f"failed to escape identifier: {owner._message()}")
    return take(escaped).decode(owner._codec)


def plain_name(encoding: str) -> str:
    return "".join(filter(str.isalnum, encoding)).upper()


def level_of(value: int | str) -> int | None:
    names = {name: it for it, name in LEVELS.items()} | {"DEFAULT": None}
    value = value.decode() if isinstance(value, bytes) else value
    if value in LEVELS or str(value).upper() in names:
        return value if isinstance(value, int) else names[value.upper()]
    raise ValueError(f"bad value for isolation_level: {value!r}")


def switch_of(value: object) -> bool | None:
    if isinstance(value, str) and value.lower() != "default":
        raise ValueError(f"the only string accepted is 'default'; got {value}")
    return None if isinstance(value, str) else bool(value)


class Notify:
    """It is also the pair of its first two values."""

    def __init__(self, pid: int, channel: str, payload: str = "") -> None:
        self.pid, self.channel, self.payload = pid, channel, payload

    def __getitem__(self, index: int) -> int | str:
        return (self.pid, self.channel)[index]

    def __len__(self) -> int:
        return 2

    def __eq__(self, other: object) -> bool:
        is_notify = isinstance(other, Notify)
        return vars(self) == vars(other) if is_notify else (self[0], self[1]) == other

    def __hash__(self) -> int:
        return hash((self.pid, self.channel, *filter(None, [self.payload])))

    def __repr__(self) -> str:
        return f"Notify({self.pid!r}, {self.channel!r}, {self.payload!r})"


def fact(function: str, convert: Any = int) -> property:
    return property(lambda it: convert(getattr(pq, function)(it._owner._native)))


class ConnectionInfo:
    dbname, user = fact("db", text), fact("user", text)
    password, host = fact("pass", text), fact("host", text)
    port = fact("port", lambda it: int(text(it) or 0) or None)
    options = fact("options", text)
    status, transaction_status = fact("status"), fact("transactionStatus")
    protocol_version, server_version = fact("protocolVersion"), fact("serverVersion")
    error_message = fact("errorMessage", lambda it: text(it) or None)
    socket, backend_pid = fact("socket"), fact("backendPID")
    needs_password = fact("connectionNeedsPassword", bool)
    used_password = fact("connectionUsedPassword", bool)
    ssl_in_use = fact("sslInUse", bool)

    def __init__(self, owner: "connection") -> None:
        self._owner = owner

    @property
    def dsn_parameters(self) -> dict[str, str]:
        return self._owner.get_dsn_parameters()

    def parameter_status(self, name: str) -> str | None:
        return self._owner._status_of(name)

    def ssl_attribute(self, name: str) -> str | None:
        return text(pq.sslAttribute(self._owner._native, as_c(name)))


def setting(name: str) -> property:
    def change(it: "connection", value: object) -> None:
        none = False if name == "autocommit" else "default"
        it.set_session(**{name: none if value is None else value})

    return property(lambda it: it._session[name], change)


class connection:
    _native, _codec = 0, "utf_8"
    _is_entered = False
    # Counts the transactions, as a named cursor lasts for one.
    _ended = 0
    closed, status, async_ = CLOSED, READY, 0
    cursor_factory: Any = None

    autocommit, isolation_level = setting("autocommit"), setting("isolation_level")
    readonly, deferrable = setting("readonly"), setting("deferrable")
    info = property(ConnectionInfo)
    lobject, cancel = lacking("large objects"), lacking("cancel")
    xid = tpc_begin = tpc_prepare = tpc_recover = lacking("two-phase commits")
    tpc_commit = tpc_rollback = xid

    def __init__(self, dsn: str, async_: bool = False) -> None:
        host.require("use the network")
        options = parse_dsn(dsn)
        if "password" in options:
            hidden = options | {"password": "xxx"}
            self.dsn = " ".join(f"{name}={it}" for name, it in hidden.items())
        else:
            self.dsn = dsn
        self.notices: Any = []
        self.notifies: Any = []
        self.string_types: dict[int, Type] = {}
        self.binary_types: dict[int, Type] = {}
        self._pending: list[bytes] = []
        self._forget_session()
        self._native = pq.connectdb(as_c(dsn))
        if pq.status(self._native) != CONNECTION_OK:
            error = OperationalError(self._message())
            self.close()
            raise error
        self.closed = 0
        self.server_version = pq.serverVersion(self._native)
        self.protocol_version = pq.protocolVersion(self._native)
        libpq.collect_notices(self._native, self._pending)
        self._set_up()

    def __del__(self) -> None:
        connection.close(self)

    def __enter__(self) -> Self:
        self._open()
        if self._is_entered:
            raise ProgrammingError("the connection cannot be re-entered recursively")
        self._is_entered = True
        return self

    def __exit__(self, kind: type | None, *_: object) -> None:
        self._is_entered = False
        self.rollback() if kind else self.commit()

    def _forget_session(self) -> None:
        modes = dict.fromkeys(["isolation_level", "readonly", "deferrable"])
        self._session: dict[str, Any] = modes | {"autocommit": False}

    def _set_up(self) -> None:
        self.encoding = plain_name(self._status_of("client_encoding") or "")
        codecs = {plain_name(name): it for name, it in encodings.items()}
        if self.encoding not in codecs:
            raise OperationalError(f"no Python encoding for {self.encoding}")
        self._codec = codecs[self.encoding]
        if not (self._status_of("DateStyle") or "").startswith("ISO"):
            self._run(b"SET DATESTYLE TO 'ISO'")

    def _open(self) -> int:
        if self.closed:
            raise InterfaceError("connection already closed")
        return self._native

    def _message(self) -> str:
        return text(pq.errorMessage(self._native), self._codec) or ""

    def _status_of(self, name: str) -> str | None:
        return text(pq.parameterStatus(self._native, as_c(name)))

    def _run(self, sql: bytes, asker: cursor | None = None) -> Result:
        return self._checked(pq.exec(self._open(), without_zero(sql)), asker)

    def _checked(self, address: int, asker: cursor | None) -> Result:
        result = Result(address)
        self._collect()
        if result.status <= COPY_IN:
            return result
        usual = errors.DatabaseError
        message = text(pq.resultErrorMessage(address), self._codec) or self._message()
        if pq.status(self._native) != CONNECTION_OK:
            self.closed, usual = BROKEN, OperationalError
        error = errors.error_of(address, message, self._codec, usual)
        error.cursor = asker
        raise error

    def _collect(self) -> None:
        while self._pending:
            self.notices.append(self._pending.pop(0).decode(self._codec, "replace"))
            if isinstance(self.notices, list):
                del self.notices[:-NOTICES_MAX]
        while address := pq.notifies(self._native):
            words = memoryview(libpq.string_at(address, 12)).cast("I")
            channel, payload = (text(it, self._codec) or "" for it in words[::2])
            self.notifies.append(Notify(words[1], channel, payload))
            pq.freemem(address)

    def _begin(self) -> None:
        if self.status == READY and (self._is_entered or not self.autocommit):
            modes = [
                "BEGIN",
                self.isolation_level
                and f"ISOLATION LEVEL {LEVELS[self.isolation_level]}",
                {True: "READ ONLY", False: "READ WRITE"}.get(self.readonly),
                {True: "DEFERRABLE", False: "NOT DEFERRABLE"}.get(self.deferrable),
            ]
            self._run(" ".join(filter(None, modes)).encode())
            self.status = BEGUN

    def _end(self, sql: bytes) -> None:
        self._open()
        if self.status == BEGUN:
            self.status, self._ended = READY, self._ended + 1
            self._run(sql)

    def commit(self) -> None:
        self._end(b"COMMIT")

    def rollback(self) -> None:
        self._end(b"ROLLBACK")

    def close(self) -> None:
        if self._native:
            pq.finish(self._native)
            libpq.receivers.pop(self._native, None)
        self._native, self.closed = 0, CLOSED

    def reset(self) -> None:
        self._end(b"ABORT")
        self._run(b"DISCARD ALL")
        self._forget_session()
        self._set_up()

    def set_session(
        self,
        isolation_level: Any = None,
        readonly: object = None,
        deferrable: object = None,
        autocommit: object = None,
    ) -> None:
        self._open()
        if self.status != READY:
            raise ProgrammingError("set_session cannot be used inside a transaction")
        given: list[tuple[str, Any, Any]] = [
            ("isolation_level", isolation_level, level_of),
            ("readonly", readonly, switch_of),
            ("deferrable", deferrable, switch_of),
            ("autocommit", autocommit, bool),
        ]
        changes = {name: read(it) for name, it, read in given if it is not None}
        # With no `BEGIN` to carry the modes, they are the session's defaults.
        if changes.get("autocommit", self.autocommit):
            defaults = changes
        elif self.autocommit:
            defaults = {
                it: None for it, old in self._session.items() if old is not None
            }
        else:
            defaults = {}
        for name, default in [
            ("isolation_level", "isolation"),
            ("readonly", "read_only"),
            ("deferrable", "deferrable"),
        ]:
            if name in defaults:
                value = defaults[name]
                value = LEVELS.get(value) if name == "isolation_level" else value
                sql = "DEFAULT" if value is None else f"'{value}'"
                self._run(f"SET default_transaction_{default} TO {sql}".encode())
        self._session |= changes

    def set_isolation_level(self, level: int | None) -> None:
        if level not in (None, 0, *LEVELS):
            raise ValueError("isolation level must be between 0 and 4")
        self._end(b"ROLLBACK")
        self.set_session(
            None if level == 0 else level or "default", autocommit=level == 0
        )

    def set_client_encoding(self, encoding: str) -> None:
        self._open()
        if plain_name(encoding) != self.encoding:
            self._end(b"ROLLBACK")
            self._run(f"SET client_encoding = '{plain_name(encoding)}'".encode())
            self._set_up()

    def get_transaction_status(self) -> int:
        return pq.transactionStatus(self._open())

    def get_parameter_status(self, name: str) -> str | None:
        self._open()
        return self._status_of(name)

    def get_dsn_parameters(self) -> dict[str, str]:
        options = take_options(pq.conninfo(self._open()))
        return {name: it for name, it in options.items() if name != "password"}

    def get_backend_pid(self) -> int:
        return pq.backendPID(self._open())

    def fileno(self) -> int:
        return pq.socket(self._open())

    def isexecuting(self) -> bool:
        return False

    def poll(self) -> int:
        if not pq.consumeInput(self._open()):
            self.closed = BROKEN
            raise OperationalError(self._message())
        self._collect()
        return 0

    def cursor(
        self,
        name: str | None = None,
        cursor_factory: Any = None,
        withhold: bool = False,
        scrollable: bool | None = None,
    ) -> Any:
        self._open()
        made = (cursor_factory or self.cursor_factory or cursor)(self, name)
        if not isinstance(made, cursor):
            raise TypeError(
                "cursor factory must be subclass of psycopg2.extensions.cursor"
            )
        if name is None and (withhold or scrollable is not None):
            raise ProgrammingError("only a named cursor can be held or scrollable")
        made.withhold, made.scrollable = withhold, scrollable
        return made


for name in errors.OF_DB_API:
    setattr(connection, name, getattr(errors, name))
