"""`os.environ`, which has the service's variables and secrets.

Before a call, it asks the engine for each name that the app looks for, and `engine/src/settings.rs` records that.
The snapshot keeps just what the app has set itself, and each call adds its own settings.
"""

import os
from collections.abc import Iterator
from typing import Any

import _torpor


class Lookups:
    """It stands in for the contents of `os.environ` and `os.environb`."""

    def __init__(self) -> None:
        # None if the app has deleted it. No setting changes these.
        self.written: dict[bytes, bytes | None] = {}

    def __getitem__(self, name: bytes) -> bytes:
        value = self.written[name] if name in self.written else _torpor.setting(name)
        if value is None:
            raise KeyError(name)
        return value

    def __setitem__(self, name: bytes, value: bytes) -> None:
        self.written[name] = value

    def __delitem__(self, name: bytes) -> None:
        self[name]
        self.written[name] = None

    def all(self) -> dict[bytes, bytes]:
        settings = {name.encode(): value.encode() for name, value in _torpor.settings()}
        return {
            name: it for name, it in (settings | self.written).items() if it is not None
        }

    def __iter__(self) -> Iterator[bytes]:
        return iter(self.all())

    def __len__(self) -> int:
        return len(self.all())

    def items(self) -> Any:
        return self.all().items()


lookups = Lookups()
values: dict[bytes, bytes] = {}


def put_under_environ(contents: object) -> None:
    for environ in os.environ, os.environb:
        vars(environ).update(_data=contents)


def record() -> None:
    put_under_environ(lookups)


def stop_recording() -> None:
    values.update((name, it) for name, it in lookups.written.items() if it is not None)
    put_under_environ(values)


def fill() -> None:
    for name, value in _torpor.settings():
        if (key := name.encode()) not in lookups.written:
            values[key] = value.encode()
