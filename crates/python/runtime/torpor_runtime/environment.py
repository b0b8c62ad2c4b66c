"""`os.environ`, which has the service's variables and secrets.

Before a call, it records each name that the app looks for. A node runs top-level code again only for a revision
that sets one of those. The snapshot keeps just what the app has set itself, and each call adds its own settings.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import _torpor

EVERY_NAME = b"*"


class Recorder:
    """It stands in for the contents of `os.environ` and `os.environb`."""

    def __init__(self) -> None:
        self.read: set[bytes] = set()
        # None if the app has deleted it. No setting changes these.
        self.written: dict[bytes, bytes | None] = {}

    def __getitem__(self, name: bytes) -> bytes:
        if name in self.written:
            value = self.written[name]
        else:
            value = _torpor.setting(name)
            # No setting has a line's end in its name, or a star.
            if name != EVERY_NAME and b"\n" not in name:
                self.read.add(name)
        if value is None:
            raise KeyError(name)
        return value

    def __setitem__(self, name: bytes, value: bytes) -> None:
        self.written[name] = value

    def __delitem__(self, name: bytes) -> None:
        self[name]
        self.written[name] = None

    def all(self) -> dict[bytes, bytes]:
        self.read.add(EVERY_NAME)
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


recorder = Recorder()
values: dict[bytes, bytes] = {}


def put_under_environ(contents: object) -> None:
    for environ in os.environ, os.environb:
        vars(environ).update(_data=contents)


def record() -> None:
    put_under_environ(recorder)


def stop_recording() -> None:
    values.update((name, it) for name, it in recorder.written.items() if it is not None)
    put_under_environ(values)


def fill() -> None:
    for name, value in _torpor.settings():
        if (key := name.encode()) not in recorder.written:
            values[key] = value.encode()
            # For C code, such as libpq. That cannot take a value with a zero.
            with suppress(ValueError):
                os.putenv(key, value)
