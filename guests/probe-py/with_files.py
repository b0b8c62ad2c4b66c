"""Uses its project's and its packages' files, and `asyncio`. The answer has each check's result, by its name."""

import asyncio
import glob
import importlib.metadata
import importlib.resources
import inspect
import io
import json
import os
import pkgutil
import sqlite3
import sys
import urllib.request
import zipfile
from collections.abc import Callable
from contextlib import suppress
from importlib import import_module
from importlib.util import find_spec
from pathlib import Path

from flask import Flask, render_template

dotenv = import_module("dotenv")
app = Flask(__name__)
app.config["SECRET_KEY"] = os.environ.get("signing_key", "dev")
os.environ["OWN"] = "set here"
OWN = os.environ["OWN"]
assert "https" in vars(urllib.request.build_opener())["handle_open"]
LEFT_OPEN, SCAN = open("data/long.txt"), os.scandir("plugins")
FIRST = LEFT_OPEN.read(3)


def at_the_end() -> object:
    with open("data/long.txt", "rb") as file:
        return file.seek(-4, os.SEEK_END), file.read(), os.fstat(file.fileno()).st_size


async def together() -> object:
    async def later(value: int) -> int:
        await asyncio.sleep(value / 100)
        return value

    with suppress(TimeoutError):
        await asyncio.wait_for(asyncio.Event().wait(), 0.01)
    return [await it for it in asyncio.as_completed([later(9), later(1)])]


def plugins() -> list[str]:
    return [it.name for it in pkgutil.iter_modules(["plugins"])]


CHECKS: dict[str, Callable[[], object]] = {
    "modules": plugins,
    "computed": lambda: import_module(".".join(["plugins", *plugins()])).NAME,
    "source": lambda: inspect.getsource(import_module("plugins.one")),
    "broken": lambda: import_module("broken"),
    "library": lambda: import_module("diff" + "lib").get_close_matches("ab", ["abc"]),
    "glob": lambda: sorted(glob.glob("**/*.txt", recursive=True)),
    "listing": lambda: sorted(os.listdir()),
    "dotenv": lambda: dotenv.dotenv_values(".env.public")["colour"],
    "template": lambda: render_template("page.html", name="a"),
    "metadata": lambda: importlib.metadata.version("python-dotenv"),
    "entry points": lambda: "flask" in importlib.metadata.entry_points().names,
    "resource": lambda: importlib.resources.read_binary("tzdata.zoneinfo", "UTC")[:4],
    "left open": lambda: (FIRST, LEFT_OPEN.read(3), [it.name for it in SCAN]),
    "whole": lambda: Path("data/long.txt").read_text() == "0123456789" * 100_000,
    "end": at_the_end,
    "time": lambda: Path("data/../data/long.txt").stat().st_mtime,
    "no zip": lambda: zipfile.is_zipfile(io.FileIO("data/long.txt")),
    "missing": lambda: open("data/other.txt"),
    "folder": lambda: open("data"),
    "write": lambda: open("data/long.txt", "a"),
    "hidden": dotenv.load_dotenv,
    "ignored": lambda: app.config.from_pyfile("instance/config.py", silent=True),
    "private": lambda: open("data/secrets.json"),
    "key": lambda: open("data/account.json"),
    "link": lambda: open("data/outside"),
    "in C": lambda: sqlite3.connect("data/towns").execute("SELECT * FROM t").fetchall(),
    "own module": lambda: import_module("calendar").OWN,
    "markers": lambda: (sys.platform, *(bool(find_spec(it)) for it in ["six", "idna"])),
    "asyncio": lambda: asyncio.run(together()),
    "endless": lambda: asyncio.run(asyncio.Event().wait()),
}


def outcome(check: Callable[[], object]) -> str:
    try:
        return str(check())
    except Exception as error:
        return type(error).__name__


@app.get("/checks")
def check_all() -> str:
    return json.dumps({name: outcome(it) for name, it in CHECKS.items()})


@app.get("/settings")
def settings() -> str:
    return f"{app.secret_key!r} {OWN} {os.environ['OWN']} {os.environ['greeting']}"


@app.get("/")
def page() -> str:
    return render_template("page.html", name="b")
