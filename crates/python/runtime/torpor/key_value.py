"""The service's key-value stores."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cache
from typing import Self

import _torpor
from _torpor import StoreError
from torpor_runtime import host

__all__ = ["Store", "StoreError", "open"]


@cache
def bucket(name: str) -> _torpor.Bucket:
    """A call opens each store once, as that is a host call too."""
    host.require("use a key-value store")
    return _torpor.Bucket(name)


def as_bytes(value: bytes | str) -> bytes:
    return value.encode() if isinstance(value, str) else value


class Store:
    """Text is stored as UTF-8, and values come back as bytes."""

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

    def set(self, key: str, value: bytes | str) -> None:
        self.set_many({key: value})

    def set_many(self, entries: Mapping[str, bytes | str]) -> None:
        bucket(self.name).set_many([(key, as_bytes(it)) for key, it in entries.items()])

    def delete(self, *keys: str) -> None:
        bucket(self.name).delete_many(list(keys))

    def exists(self, key: str) -> bool:
        return bucket(self.name).exists(key)

    def increment(self, key: str, delta: int = 1) -> int:
        return bucket(self.name).increment(key, delta)

    def update(self, key: str, change: Callable[[bytes | None], bytes | str]) -> bytes:
        """Stores what `change` makes of the value. If another call changes that meanwhile, it tries again."""
        while True:
            old, cas = bucket(self.name).watch(key)
            if cas.swap(new := as_bytes(change(old))):
                return new

    def keys(self) -> Iterator[str]:
        keys, cursor = bucket(self.name).list_keys(None)
        yield from keys
        while cursor is not None:
            keys, cursor = bucket(self.name).list_keys(cursor)
            yield from keys


def open(name: str = "default") -> Store:
    """Top-level code may call this too, but only a call can use the store."""
    return Store(name)
