"""`/NAME/DEPTH` goes so deep through the interpreter's C code, or frees a chain of that length. `/` gives the names."""

import json
import pickle
import re
import sys
from collections import deque
from collections.abc import Callable, Iterator
from functools import cache, partial
from typing import Any
from wsgiref.types import StartResponse, WSGIEnvironment
from xml.etree import ElementTree


class Link:
    def __init__(self, before: object) -> None:
        self.before = before


def chain(link: Callable[[Any], object], length: int) -> Any:
    last: object = ()
    for _ in range(length):
        last = link(last)
    return last


lists, tuples = partial(chain, lambda it: [it]), partial(chain, lambda it: (it,))


@cache
def cached(depth: int) -> object:
    return depth and cached(depth - 1)


class Operators:
    def __init__(self, depth: int = 0) -> None:
        self.inner: object = depth and Operators(depth - 1)

    def __call__(self, depth: int) -> object:
        return depth and self(depth - 1)

    def __add__(self, depth: int) -> object:
        return depth and self + (depth - 1)

    def __getattr__(self, name: str) -> object:
        return int(name) and getattr(self, str(int(name) - 1))


def mapped(depth: int) -> object:
    return depth and list(map(mapped, [depth - 1]))


def summed(depth: int) -> int:
    return depth and sum(summed(it) for it in [depth - 1])


def ordered(depth: int) -> int:
    return depth and sorted([depth - 1], key=ordered)[0]


def replaced(depth: int) -> str:
    return re.sub("a", lambda _: replaced(depth - 1), "a") if depth else ""


def delegated(depth: int) -> Iterator[int]:
    yield from delegated(depth - 1) if depth else [1]


WAYS: dict[str, Callable[[int], object]] = {
    "free-objects": partial(chain, Link),
    "free-dicts": partial(chain, lambda it: {"a": it}),
    "free-lists": lists,
    "free-tuples": tuples,
    "free-closures": partial(chain, lambda it: lambda: it),
    "free-deques": partial(chain, lambda it: deque([it])),
    "free-xml": lambda it: ElementTree.fromstring("<a>" * it + "</a>" * it),
    "cache": cached,
    "init": Operators,
    "call": Operators(),
    "add": lambda it: Operators() + it,
    "getattr": lambda it: getattr(Operators(), str(it)),
    "map": mapped,
    "sum": summed,
    "sorted": ordered,
    "sub": replaced,
    "yield-from": lambda it: next(delegated(it)),
    "loads": lambda it: json.loads("[" * it + "]" * it),
    "dumps": lambda it: json.dumps(lists(it)),
    "repr": lambda it: repr(lists(it)),
    "equal": lambda it: lists(it) == lists(it),
    "pickle": lambda it: pickle.dumps(lists(it)),
    "isinstance": lambda it: isinstance(1, tuples(it)),
    "compile": lambda it: compile("a" + "+a" * it, "", "eval"),
}


def app(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    start_response("200 OK", [])
    name, _, depth = environ["PATH_INFO"][1:].partition("/")
    if not name:
        return [" ".join(WAYS).encode()]
    # The guard of the stack trips before this limit does, wherever C code recurses.
    sys.setrecursionlimit(10_000)
    try:
        WAYS[name](int(depth))
    except RecursionError:
        return [b"RecursionError"]
    return [b"done"]
