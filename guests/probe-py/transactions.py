"""Each view tries to add a row to the table `orders`, in the PostgreSQL of `DATABASE_URL`."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from contextvars import ContextVar
from typing import Any
from wsgiref.types import StartResponse, WSGIEnvironment

import psycopg
from sqlalchemy import Column, MetaData, Table, Text, create_engine, event
from sqlalchemy.orm import scoped_session, sessionmaker

URL, TENANT = os.environ["DATABASE_URL"], ContextVar("tenant", default="public")
engine = create_engine(URL.replace("postgres", "postgresql+psycopg", 1))
orders = Table("orders", metadata := MetaData(), Column("how", Text))
metadata.create_all(engine.execution_options(isolation_level="AUTOCOMMIT"))
Session = scoped_session(sessionmaker(engine))


@event.listens_for(engine, "engine_connect")
def enter_schema(connection: Any) -> None:
    connection.exec_driver_sql(f"SET search_path = {TENANT.get()}, public")
    connection.commit()


def rolled_back() -> None:
    TENANT.set("tenant")
    with suppress(LookupError), engine.begin() as transaction:
        transaction.execute(orders.insert().values(how="rolled back"))
        raise LookupError


def beside_worker() -> None:
    Session.execute(orders.insert().values(how="beside a worker"))
    with ThreadPoolExecutor(1) as pool:
        pool.submit(Session.remove)
    Session.commit()


async def insert_slowly() -> None:
    url = f"{URL}?tcp_user_timeout=60000"
    async with await psycopg.AsyncConnection.connect(url, autocommit=True) as database:
        with suppress(TimeoutError):
            async with asyncio.timeout(0.2):
                await database.execute(
                    "INSERT INTO orders SELECT '' FROM pg_sleep(900)"
                )


def app(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    match environ["PATH_INFO"]:
        case "/rolled_back":
            rolled_back()
        case "/beside_worker":
            beside_worker()
        case "/timed_out":
            asyncio.run(insert_slowly())
    start_response("200 OK", [])
    return []
