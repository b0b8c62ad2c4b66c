"""The exceptions: those of the DB-API, and one for each SQLSTATE."""

from collections.abc import Callable
from importlib import import_module
from typing import Any, NoReturn

from .pq import pq, text

OF_DB_API = """
    DataError DatabaseError Error IntegrityError InterfaceError InternalError NotSupportedError OperationalError
    ProgrammingError Warning
""".split()
EXCEPTIONS = [*OF_DB_API, "QueryCanceledError", "TransactionRollbackError"]
__all__ = [*EXCEPTIONS, "Diagnostics", "sqlstate_errors"]
# By libpq's letters for them.
FIELDS = dict(
    zip(
        "SVCMDHPpqWstcdnFLR",
        """
        severity severity_nonlocalized sqlstate message_primary message_detail message_hint statement_position
        internal_position internal_query context schema_name table_name column_name datatype_name constraint_name
        source_file source_line source_function
        """.split(),
        strict=True,
    )
)


class Diagnostics:
    def __init__(self, error: "Error") -> None:
        vars(self).update({it: error._fields.get(it) for it in FIELDS.values()})


class Error(Exception):
    __module__ = "psycopg2"
    pgerror: str | None = None
    pgcode: str | None = None
    cursor: Any = None
    _fields: dict[str, str | None] = {}

    @property
    def diag(self) -> Diagnostics:
        return Diagnostics(self)

    def __reduce__(self) -> Any:
        return type(self), self.args, {"pgerror": self.pgerror, "pgcode": self.pgcode}


def derive(name: str, base: type, module: str = "psycopg2") -> Any:
    return type(name, (base,), {"__module__": module})


Warning = derive("Warning", Exception)
InterfaceError = derive("InterfaceError", Error)
DatabaseError = derive("DatabaseError", Error)
DataError = derive("DataError", DatabaseError)
IntegrityError = derive("IntegrityError", DatabaseError)
InternalError = derive("InternalError", DatabaseError)
NotSupportedError = derive("NotSupportedError", DatabaseError)
OperationalError = derive("OperationalError", DatabaseError)
ProgrammingError = derive("ProgrammingError", DatabaseError)
QueryCanceledError, TransactionRollbackError = (
    derive(it, OperationalError, "psycopg2.extensions")
    for it in ["QueryCanceledError", "TransactionRollbackError"]
)

# By how a SQLSTATE starts. The first that fits counts.
BASES = {
    "57014": QueryCanceledError,
    "40": TransactionRollbackError,
    "0A": NotSupportedError,
    "22": DataError,
    "23": IntegrityError,
    "20 21 3D 3F 42 44": ProgrammingError,
    "24 25 2B 2D 2F 38 39 3B F P X": InternalError,
    "08 26 27 28 34 5 H": OperationalError,
}
sqlstate_errors: dict[str, Any] = {}


def base_of(code: str) -> Any:
    fitting = (it for key, it in BASES.items() if code.startswith(tuple(key.split())))
    return next(fitting, DatabaseError)


def fill_package() -> None:
    """`psycopg2.errors` gets a class for each name in `psycopg2.errorcodes`."""
    module = import_module("psycopg2.errors")
    vars(module).update({it: globals()[it] for it in EXCEPTIONS})
    for constant, code in vars(import_module("psycopg2.errorcodes")).items():
        is_state = constant.isupper() and not constant.startswith("CLASS_")
        if is_state and code[:2] not in ("00", "01"):
            name = constant.title().replace("_", "")
            # Errors of external routines repeat the names of others.
            name += "Ext" * (code[:2] in ("38", "39") and name in vars(module))
            name += "_" * (name in OF_DB_API)
            sqlstate_errors[code] = derive(name, base_of(code), module.__name__)
            setattr(module, name, sqlstate_errors[code])


def error_of(result: int, message: str, encoding: str, usual: Any) -> Any:
    """`usual` is the class for one that the server has not sent."""
    fields = {
        name: text(pq.resultErrorField(result, ord(letter)), encoding)
        for letter, name in FIELDS.items()
    }
    code = fields["sqlstate"]
    kind = (sqlstate_errors.get(code) or base_of(code)) if code else usual
    has_severity = message.startswith(("ERROR:  ", "FATAL:  ", "PANIC:  "))
    error = kind(message[8:] if has_severity else message)
    error.pgerror, error.pgcode, error._fields = message, code, fields
    return error


def lacking(what: str) -> Callable[..., NoReturn]:
    def refuse(*_: object, **__: object) -> NoReturn:
        raise NotSupportedError(f"Torpor's psycopg2 lacks {what}")

    return refuse


fill_package()
