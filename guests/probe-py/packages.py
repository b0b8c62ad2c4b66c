"""Packages that rely on what a usual server and a usual Python give them."""

import copy
import gc
import json
import locale
import os
import pkgutil
import random
import socket
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor  # noqa: F401
from datetime import UTC, datetime
from importlib import import_module

# WebOb needs one more package from Python 3.13 on.
NAMES = ["bottle", "bson", "dateutil.tz", "pytz", "requests", "urllib3", "webob"]
bottle, bson, tz, pytz, requests, urllib3, webob = map(import_module, NAMES)
unidecode = import_module("unidecode").unidecode
UNCLOSED = os.open(__file__, os.O_RDONLY)

SHARED = [datetime.now(), random.random(), os.environ.get("unset")]
STARTED = time.monotonic()
COPY = copy.deepcopy(random.Random())
FIXED = random.Random(1).random(), time.gmtime(0)
MOMENT = datetime(2031, 7, 5, 15, 4, tzinfo=UTC)
# An answer that has begun, and sends no more.
STALLED = b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n6\r\nfirst\n\r\n"
BUSY = b"HTTP/1.1 503 Busy\r\ncontent-length: 0\r\n\r\n"
hooks: list[str] = []
os.register_at_fork(after_in_child=lambda: hooks.append("child"))
os.register_at_fork(before=lambda: hooks.append("before"))


def outcome(check: Callable[[], object]) -> str:
    try:
        return str(check())
    except Exception as error:
        return type(error).__name__


def pauses() -> bool:
    start = time.monotonic()
    outcome(lambda: import_module("queue").SimpleQueue().get(timeout=0.05))
    return not threading.Event().wait(0.05) and time.monotonic() - start >= 0.1


def lengthened() -> object:
    with tempfile.NamedTemporaryFile(suffix=".csv") as file:
        return file.truncate(2), file.read(), file.name[-4:]


def unconnected(origin: str) -> object:
    unclosed = socket.socket()
    address = "127.0.0.1", int(origin.rpartition(":")[2])
    return unclosed.connect_ex(address) and unclosed.getsockname()[0]


def state() -> str:
    fresh = [str(bson.ObjectId())[8:], COPY.random(), os.getpid()]
    checks: list[Callable[[], object]] = [
        lambda: hooks,
        lambda: copy.deepcopy(time.monotonic)() >= STARTED,
        pauses,
        threading.Event().wait,
        lambda: MOMENT.astimezone(tz.gettz("America/New_York")).hour,
        lambda: MOMENT.astimezone(pytz.timezone("Asia/Tokyo")).hour,
        lambda: f"{MOMENT:%l:%M%P %^b %-d %k %_m %Q 5%}",
        lambda: tempfile.TemporaryFile("w+").write("né"),
        lambda: time.monotonic() <= time.monotonic_ns() / 1e9,
        lengthened,
        lambda: unidecode("Weiß, Москва"),
        lambda: UNCLOSED
        in [it.fileno() for it in [socket.socket() for _ in range(12)]],
        lambda: locale.setlocale(locale.LC_ALL, "de_DE.UTF-8"),
        lambda: bool(locale.setlocale(locale.LC_ALL, locale.setlocale(locale.LC_ALL))),
        lambda: time.strftime("%H %Z", MOMENT.utctimetuple()),
    ]
    return json.dumps({"fresh": fresh, "same": list(map(outcome, checks))})


def clients() -> str:
    origin = bottle.request.query_string

    def retried(**options: bool) -> object:
        retry = urllib3.Retry(2, status_forcelist=[503], **options)
        session = requests.Session()
        session.mount(origin, requests.adapters.HTTPAdapter(max_retries=retry))
        return len(session.put(f"{origin}/raw", BUSY).raw.retries.history)

    def unread() -> object:
        cycle = [urllib.request.urlopen(f"{origin}/bytes/9")]
        cycle.append(cycle)
        del cycle
        return gc.collect() > 0

    def with_default_timeout() -> object:
        socket.setdefaulttimeout(0.05)
        return urllib.request.urlopen(f"{origin}/silent")

    proxy = urllib.request.ProxyHandler({"http": origin})
    checks: list[Callable[[], object]] = [
        lambda: retried(raise_on_status=False),
        retried,
        lambda: next(requests.post(f"{origin}/raw", STALLED, stream=True).iter_lines()),
        lambda: requests.get(f"{origin}/silent", timeout=urllib3.Timeout(read=0.05)),
        lambda: requests.get(f"{origin}/hang-up"),
        lambda: requests.get(origin, headers={"host": "other.test"}),
        lambda: urllib.request.build_opener(proxy).open(f"{origin}/bytes/1"),
        unread,
        lambda: unconnected(origin),
        with_default_timeout,
    ]
    return " ".join(map(outcome, checks))


def steady_upload() -> str:
    def piece(_: int) -> bytes:
        time.sleep(0.1)
        return bytes(20_000)

    url, pieces = f"{bottle.request.query_string}/echo", map(piece, range(20))
    return outcome(
        lambda: requests.post(
            url, pieces, headers={"content-length": "400000"}, timeout=1
        ).status_code
    )


app = bottle.Bottle()
app.get("/steady")(steady_upload)
app.get("/idle")(lambda: outcome(time.process_time))
app.get("/")(lambda: "warm")
app.get("/state")(state)
app.get("/clients")(clients)
app.post("/file")(lambda: str(len(bottle.request.files["a"].file.read())))
app.get("/modules")(lambda: str(any(pkgutil.iter_modules(bson.__path__))))
app.get("/deep")(lambda: outcome(lambda: json.loads("[" * 1_000_000)))
app.post("/length")(lambda: str(len(bottle.request.body.read())))


class Nameless:
    def __call__(self, owner: object) -> None:
        pass


# As a decorator that is a class makes it: a method with no name.
type(app.get)(Nameless(), app)()
