"""SQLAlchemy's `create_all()` in top-level code, which has no network.

It only adds what is missing, so it can be put off and repeated. Each call runs it before the first connection that
the app takes to that database, if a table is missing.
"""

from collections.abc import Callable
from contextvars import Context, copy_context
from functools import partial, wraps
from typing import Any, NamedTuple

import _torpor

from .threads import Thread

# PostgreSQL's advisory lock, which keeps two calls from making the same table.
LOCK = int.from_bytes(b"torpor")
PORT = 5432


class Schema(NamedTuple):
    engine: Any
    question: str
    create: Callable[[Any], None]
    # That of top-level code. The app's listeners must not see a request's, which may name a tenant's schema.
    context: Context


due: list[Schema] = []


def question_for(engine: Any, relations: list[Any]) -> str:
    """Whether PostgreSQL has them all. SQLAlchemy would compile a query for each, in each call."""
    preparer = engine.dialect.identifier_preparer
    names = (preparer.format_table(it).replace("'", "''") for it in relations)
    found = (f" AND pg_catalog.to_regclass('{it}') IS NOT NULL" for it in names)
    return "SELECT true" + "".join(found)


def create_in_turn(connection: Any, create: Callable[[Any], None]) -> None:
    """The lock lasts for a transaction, which a pooler keeps on one connection. With autocommit, none has begun."""
    with connection.begin():
        # A call that has waited for the lock must see what the one before has made.
        connection.exec_driver_sql("BEGIN ISOLATION LEVEL READ COMMITTED")
        try:
            connection.exec_driver_sql(f"SELECT pg_advisory_xact_lock({LOCK})")
            create(connection)
        except Exception:
            connection.exec_driver_sql("ROLLBACK")
            raise
        connection.exec_driver_sql("COMMIT")


def make_missing(schema: Schema) -> None:
    """Its connection goes back to the pool, which takes the options of the schema's engine off it."""
    with schema.engine.connect() as connection:
        with connection.begin():
            is_missing = not connection.exec_driver_sql(schema.question).scalar()
        if is_missing:
            create_in_turn(connection, schema.create)


def database_of(engine: Any) -> object:
    return engine.url.host, engine.url.port or PORT, engine.url.database


def adapt_engines(base: Any) -> None:
    """An app takes each connection through that method, and may have another engine for the same database."""
    plain = base.Engine.raw_connection

    @wraps(plain)
    def raw_connection(engine: Any, *given: Any, **named: Any) -> Any:
        taken = [it for it in due if database_of(it.engine) == database_of(engine)]
        due[:] = [it for it in due if it not in taken]
        try:
            for schema in taken:
                Thread().run(partial(schema.context.run, make_missing, schema))
        except BaseException:
            due.extend(taken)
            raise
        return plain(engine, *given, **named)

    base.Engine.raw_connection = raw_connection


def has_hooks(metadata: Any) -> bool:
    """The app's own would run at each start, whatever is missing. Those of types such as `Enum` only add theirs."""
    hooks = [*metadata.dispatch.before_create, *metadata.dispatch.after_create]
    functions = (getattr(it, "func", it) for it in hooks)
    names = (getattr(it, "__name__", getattr(it, "name", "")) for it in functions)
    return any(it != "_on_metadata_create" for it in names)


def can_wait(metadata: Any, bind: Any) -> bool:
    return (
        hasattr(bind, "pool")
        and bind.dialect.name == "postgresql"
        and "schema_translate_map" not in bind.get_execution_options()
        and not has_hooks(metadata)
    )


def adapt(schema: Any) -> None:
    plain = schema.MetaData.create_all

    @wraps(plain)
    def create_all(
        metadata: Any, bind: Any, tables: Any = None, checkfirst: Any = True
    ) -> None:
        if _torpor.is_in_call() or not (checkfirst and can_wait(metadata, bind)):
            plain(metadata, bind, tables, checkfirst)
            return
        # Those that the app declares later are not meant.
        meant = list(metadata.tables.values() if tables is None else tables)
        sequences = [
            it
            for it in metadata._sequences.values()
            if it.column is None and not it.optional
        ]
        question = question_for(bind, meant + sequences)
        create = partial(plain, metadata, tables=meant, checkfirst=checkfirst)
        due.append(Schema(bind, question, create, copy_context()))

    schema.MetaData.create_all = create_all
