"""The service's key-value stores."""

import json
import math
from base64 import b64decode, b64encode
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cache
from typing import Any, NamedTuple, Self
from urllib.parse import quote, urlencode

import _torpor
from _torpor import StoreError
from torpor_runtime import host, node

__all__ = ["Batch", "BatchResult", "Store", "StoreError", "open"]

# It has what WASI's interface lacks.
STORES = "stores.self"
PAGE_MAX = 1000


@cache
def bucket(name: str) -> _torpor.Bucket:
    """A call opens each store once, as that is a host call too."""
    host.require("use a key-value store")
    return _torpor.Bucket(name)


def as_bytes(value: bytes | str) -> bytes:
    return value.encode() if isinstance(value, str) else value


def ask(store: str, path: str, body: object = None) -> Any:
    host.require("use a key-value store")
    data = None if body is None else json.dumps(body).encode()
    target = f"/{quote(store, safe='')}/{path}"
    return node.ask(STORES, target, data, {}, lambda it: StoreError(node.describe(it)))


def encoded(value: bytes | str) -> dict[str, object]:
    return {"value_base64": b64encode(as_bytes(value)).decode()}


class BatchResult(NamedTuple):
    """True if the writes were made. Otherwise `failed` has the places of the conditions."""

    committed: bool
    failed: list[int]
    counters: list[int]

    def __bool__(self) -> bool:
        return self.committed


class Batch:
    """Writes that `commit` makes together, if all conditions hold. A `ttl` is in seconds."""

    def __init__(self, store: str) -> None:
        self._store = store
        self._conditions: list[dict[str, object]] = []
        self._writes: list[dict[str, object]] = []

    def _write(self, op: str, key: str, ttl: float | None, **more: object) -> Self:
        expiry = {} if ttl is None else {"ttl_ms": max(math.ceil(ttl * 1000), 0)}
        self._writes.append({"op": op, "key": key, **expiry, **more})
        return self

    def if_equal(self, key: str, value: bytes | str | None) -> Self:
        """None stands for an absent key, as it does in what `get` gives."""
        expected = {"exists": False} if value is None else encoded(value)
        self._conditions.append({"key": key, **expected})
        return self

    def if_exists(self, key: str) -> Self:
        self._conditions.append({"key": key, "exists": True})
        return self

    def set(self, key: str, value: bytes | str, *, ttl: float | None = None) -> Self:
        return self._write("set", key, ttl, **encoded(value))

    def delete(self, key: str) -> Self:
        return self._write("delete", key, None)

    def increment(self, key: str, delta: int = 1, *, ttl: float | None = None) -> Self:
        return self._write("increment", key, ttl, delta=delta)

    def expire(self, key: str, ttl: float | None) -> Self:
        return self._write("expire", key, ttl)

    def commit(self) -> BatchResult:
        body = {"conditions": self._conditions, "writes": self._writes}
        answer = ask(self._store, "batch", body)
        counters = [int(it) for it in answer["counters"]]
        return BatchResult(answer["committed"], answer["failed"], counters)


class Store:
    """Text is stored as UTF-8, and values come back as bytes. A `ttl` is in seconds."""

    def __init__(self, name: str) -> None:
        self.name = name

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        pass

    def get(self, key: str) -> bytes | None:
        return self.get_many([key]).get(key)

    def get_many(self, keys: Iterable[str]) -> dict[str, bytes]:
        """Only the keys that exist."""
        found = bucket(self.name).get_many(list(keys))
        return {key: value for key, value in found if value is not None}

    def set(self, key: str, value: bytes | str, *, ttl: float | None = None) -> None:
        self.set_many({key: value}, ttl=ttl)

    def set_many(
        self, entries: Mapping[str, bytes | str], *, ttl: float | None = None
    ) -> None:
        if ttl is None:
            bucket(self.name).set_many(
                [(key, as_bytes(it)) for key, it in entries.items()]
            )
            return
        batch = self.batch()
        for key, value in entries.items():
            batch.set(key, value, ttl=ttl)
        batch.commit()

    def delete(self, *keys: str) -> None:
        bucket(self.name).delete_many(list(keys))

    def exists(self, key: str) -> bool:
        return bucket(self.name).exists(key)

    def increment(self, key: str, delta: int = 1, *, ttl: float | None = None) -> int:
        """Only a new counter gets the `ttl`."""
        if ttl is None:
            return bucket(self.name).increment(key, delta)
        return self.batch().increment(key, delta, ttl=ttl).commit().counters[0]

    def expire(self, key: str, ttl: float | None) -> bool:
        """Replaces the key's expiry, and says whether it exists. With None it lasts."""
        return self.batch().if_exists(key).expire(key, ttl).commit().committed

    def batch(self) -> Batch:
        return Batch(self.name)

    def update(self, key: str, change: Callable[[bytes | None], bytes | str]) -> bytes:
        """Stores what `change` makes of the value. If another call changes that meanwhile, it tries again."""
        while True:
            old, cas = bucket(self.name).watch(key)
            if cas.swap(new := as_bytes(change(old))):
                return new

    def _pages(self, name: str, prefix: str) -> Iterator[Any]:
        after = ""
        while after is not None:
            query = urlencode({"prefix": prefix, "after": after, "limit": PAGE_MAX})
            page = ask(self.name, f"{name}?{query}")
            yield from page["items"]
            after = page["next"]

    def items(self, prefix: str = "") -> Iterator[tuple[str, bytes]]:
        for it in self._pages("entries", prefix):
            yield (
                it["key"],
                it["value"].encode()
                if "value" in it
                else b64decode(it["value_base64"]),
            )

    def keys(self, prefix: str = "") -> Iterator[str]:
        if prefix:
            yield from self._pages("keys", prefix)
            return
        keys, cursor = bucket(self.name).list_keys(None)
        yield from keys
        while cursor is not None:
            keys, cursor = bucket(self.name).list_keys(cursor)
            yield from keys


def open(name: str = "default") -> Store:
    """Top-level code may call this too, but only a call can use the store."""
    return Store(name)
