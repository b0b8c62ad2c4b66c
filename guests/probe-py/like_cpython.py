"""Cases that must give the same on Torpor as on CPython. As a program, it forks three workers and prints their results.

`/NAME` runs one case, for a warm-up, and `/` runs all. The query has an origin's URL and that of a port that refuses.
"""

import asyncio
import contextvars
import io
import json
import os
import random
import select
import shutil
import socket
import sqlite3
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit
from wsgiref.types import StartResponse, WSGIEnvironment

import anyio
import httpx
import requests
from asgiref.sync import async_to_sync, sync_to_async
from requests.adapters import HTTPAdapter

Case = Callable[[], object]
# A fresh case must give each call another value. One that needs the network gets no warm-up.
SAME: dict[str, Case] = {}
FRESH: dict[str, Case] = {}
ONLINE: dict[str, Case] = {}
LOADED_AT = time.monotonic()
LOCAL, USER = threading.local(), contextvars.ContextVar("user", default="nobody")
POOL = ThreadPoolExecutor(1, initializer=lambda: setattr(LOCAL, "role", "worker"))
last_visit: float | None = None
origin = closed = ""


def among(cases: dict[str, Case]) -> Callable[[Case], None]:
    return lambda case: cases.update({case.__name__: case})


def outcome(work: Case) -> object:
    try:
        return work()
    except Exception as error:
        return type(error).__name__


@among(SAME)
def worker_has_its_own_locals() -> object:
    LOCAL.session = "view's"
    with ThreadPoolExecutor(1) as pool:
        seen = pool.submit(getattr, LOCAL, "session", None).result()
        pool.submit(setattr, LOCAL, "session", "worker's").result()
        kept = pool.submit(getattr, LOCAL, "session").result()
    role = POOL.submit(getattr, LOCAL, "role").result()
    return seen, kept, LOCAL.session, role, hasattr(LOCAL, "role")


@among(SAME)
def worker_is_another_thread() -> object:
    def identity() -> tuple[int, bool]:
        is_main = threading.current_thread() is threading.main_thread()
        return threading.get_ident(), is_main

    async def on_loop() -> Any:
        return await asyncio.to_thread(identity)

    own, *others = identity(), POOL.submit(identity).result(), asyncio.run(on_loop())
    return own[1], [(ident == own[0], is_main) for ident, is_main in others]


@among(SAME)
def pool_frees_its_locals() -> object:
    class Connection:
        def __del__(self) -> None:
            ended.append(True)

    ended: list[bool] = []
    with ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: setattr(LOCAL, "connection", Connection())).result()
        before = len(ended)
    return before, len(ended)


@among(SAME)
def worker_recurses_safely() -> object:
    return outcome(POOL.submit(json.loads, "[" * 200_000).result)


@among(SAME)
def sensitive_work_stays_on_its_thread() -> object:
    def transaction(name: str) -> object:
        former, LOCAL.open = getattr(LOCAL, "open", None), name
        inner = async_to_sync(query)()
        LOCAL.open = None
        return former, inner

    async def query() -> Any:
        await asyncio.sleep(0.01)
        return await sync_to_async(getattr)(LOCAL, "open")

    async def several() -> Any:
        work = sync_to_async(transaction, thread_sensitive=False)
        return await asyncio.gather(*map(work, "abc"))

    return transaction("view"), asyncio.run(several())


@among(SAME)
def context_starts_empty() -> object:
    former = USER.get()
    USER.set("made up")
    return former


@among(SAME)
def clock_has_run_since_top_level() -> object:
    return time.monotonic() > 1, time.monotonic() - LOADED_AT > 0.05


@among(SAME)
def first_visit() -> object:
    global last_visit
    former, last_visit = last_visit, time.monotonic()
    return former


@among(SAME)
def temporary_files_have_paths() -> object:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "a/b").mkdir(parents=True)
        file = folder / "a/b/c"
        file.write_text("one")
        with file.open("a") as more:
            more.write(" two")
        with file.open("r+b") as changed:
            changed.seek(9)
            changed.write(b"!")
        shutil.copy2(file, folder / "copy")
        (folder / "a").rename(folder / "z")
        failures: list[Case] = [
            file.read_text,
            (folder / "z").rmdir,
            (folder / "z").mkdir,
            (folder / "copy/x").touch,
            lambda: (folder / "copy").open("x"),
        ]
        found = (
            sorted(str(it.relative_to(folder)) for it in folder.rglob("*")),
            (folder / "z/b/c").read_bytes(),
            (folder / "copy").stat().st_size,
            os.access(folder, os.W_OK),
            [*map(outcome, failures)],
        )
    return found, folder.exists()


@among(SAME)
def temporary_file_outlives_its_name() -> object:
    with tempfile.NamedTemporaryFile() as file:
        file.write(bytes(range(256)) * 1000)
        file.truncate(200_000)
        reader = open(file.name, "rb")
    with reader:
        return os.path.exists(file.name), sum(reader.read())


@among(SAME)
def temporary_file_has_one_position() -> object:
    def steps(mode: str, buffering: int) -> object:
        draw, seen = random.Random(1).randrange, list[object]()
        with tempfile.NamedTemporaryFile() as other:
            with open(other.name, mode, buffering) as file:
                actions: list[Case] = [
                    lambda: file.write(b"%d;" % draw(1000)),
                    lambda: file.read(draw(9)),
                    lambda: file.seek(draw(20)),
                    lambda: file.seek(0, os.SEEK_END),
                    lambda: file.truncate(draw(30)),
                    lambda: os.write(other.fileno(), b"!"),
                    file.read,
                    file.tell,
                    file.flush,
                ]
                seen.extend(actions[draw(len(actions))]() for _ in range(100))
            return seen, Path(other.name).read_bytes()

    return [steps(mode, size) for mode in ["w+b", "a+b"] for size in [0, 8, 8192]]


@among(SAME)
def sqlite_sorts_more_than_its_cache_holds() -> object:
    rows = "WITH t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 300)"
    query = f"{rows} SELECT n, zeroblob(10000) FROM t ORDER BY -n"
    return sum(1 for _ in sqlite3.connect(":memory:").execute(query))


@among(SAME)
def sqlite_in_a_temporary_file() -> object:
    with tempfile.TemporaryDirectory() as folder:
        one, other = (sqlite3.connect(f"{folder}/db") for _ in range(2))
        one.executescript("CREATE TABLE t AS SELECT 1")
        before = other.execute("SELECT * FROM t").fetchall()
        one.executescript("INSERT INTO t VALUES (2)")
        return before, other.execute("SELECT * FROM t").fetchall()


@among(FRESH)
def temporary_name() -> object:
    with tempfile.NamedTemporaryFile() as file:
        return file.name


@among(FRESH)
def sqlite_random() -> object:
    return sqlite3.Connection(":memory:").execute("SELECT random()").fetchone()


class Reader:
    """It cannot go back."""

    len = 300_000

    def __init__(self) -> None:
        self.read = io.BytesIO(b"0123456789" * 30_000).read

    def __iter__(self) -> Iterator[bytes]:
        return iter(lambda: self.read(1000), b"")


def after_refusal(post: Callable[[str], bytes]) -> object:
    return outcome(lambda: post(closed)), post(origin) == b"0123456789" * 30_000


@among(ONLINE)
def refused_upload_stays_whole() -> object:
    session, length = requests.Session(), {"content-length": str(Reader.len)}
    session.mount("http://", HTTPAdapter(max_retries=2))
    client = httpx.Client(transport=httpx.HTTPTransport(retries=1), headers=length)
    reader, other = Reader(), Reader()
    file, rows = io.BytesIO(Reader().read()), (it for it in Reader())

    def by_urllib(url: str) -> Any:
        return urllib.request.urlopen(urllib.request.Request(url, other, length)).read()

    return (
        after_refusal(lambda url: session.post(url, reader).content),
        after_refusal(lambda url: session.post(url, file).content),
        after_refusal(lambda url: client.post(url, content=rows).content),
        after_refusal(by_urllib),
    )


@among(ONLINE)
def refused_async_upload_stays_whole() -> object:
    async def rows() -> AsyncIterator[bytes]:
        for row in Reader():
            yield row

    async def post() -> int:
        body, length = rows(), {"content-length": str(Reader.len)}
        async with httpx.AsyncClient(headers=length) as client:
            with suppress(httpx.ConnectError):
                await client.post(closed, content=body)
            return len((await client.post(origin, content=body)).content)

    return asyncio.run(post())


@among(ONLINE)
def refused_async_file_may_be_wound_back() -> object:
    async def post(rewinds: bool) -> object:
        file = anyio.wrap_file(io.BytesIO((b"a" * 999 + b"\n") * 300))
        async with httpx.AsyncClient(headers={"content-length": "300000"}) as client:
            with suppress(httpx.ConnectError):
                await client.post(closed, content=file)
            position = await file.seek(0) if rewinds else await file.tell()
            return position + len((await client.post(origin, content=file)).content)

    return asyncio.run(post(True)), asyncio.run(post(False))


@among(ONLINE)
def broken_source_is_no_failed_connection() -> object:
    def rows() -> Iterator[bytes]:
        yield b"one"
        raise FileNotFoundError(2, "gone")

    client = httpx.Client(transport=httpx.HTTPTransport(retries=2))
    return outcome(lambda: client.post(origin, content=rows()))


@among(ONLINE)
def connection_under_way_is_no_error() -> object:
    def errors(url: str) -> tuple[int, int]:
        with socket.socket() as it:
            it.setblocking(False)
            it.connect_ex(("127.0.0.1", urlsplit(url).port))
            early = it.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
            select.select([], [it], [])
            return early, it.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)

    return errors(origin), any(errors(closed))


def results(query: str, run: Callable[[Case], object] = outcome) -> str:
    global origin, closed
    origin, closed = query.split("&")
    groups = {"same": SAME | ONLINE, "fresh": FRESH}
    return json.dumps(
        {
            group: {name: repr(run(case)) for name, case in cases.items()}
            for group, cases in groups.items()
        }
    )


def app(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    start_response("200 OK", [])
    if name := environ["PATH_INFO"][1:]:
        (SAME | FRESH)[name]()
        return []
    return [results(environ["QUERY_STRING"]).encode()]


if __name__ == "__main__":
    print(*SAME, *FRESH, flush=True)
    time.sleep(0.1)
    for _ in range(3):
        if not os.fork():
            # A case that is faulty itself must not pass by failing on both.
            print(results(sys.argv[1], lambda case: case()), flush=True)
            os._exit(0)
        os.wait()
