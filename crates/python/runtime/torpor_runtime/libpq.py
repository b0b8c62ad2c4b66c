"""As much of `ctypes` as psycopg needs to call the engine's libpq. No other module sees it.

Every value has 32 bits. So a pointer is a number, and a structure is a row of them.
"""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from struct import pack, unpack
from types import SimpleNamespace
from typing import Any, Self

from _torpor import address_of, call_c, callback, function_of_libpq, read_memory

from . import host

WORD_BYTES = 4
CONNECTING = {"PQconnectdb", "PQconnectStart", "PQping"}

# The engine has one callback. Of these, it calls that of its first argument, or else psycopg's, which has the key 0.
receivers: dict[int, Callable[[int, int], object]] = {}


class Type(type):
    def __mul__(cls, length: int) -> type:
        return Array


class Owned(bytearray, metaclass=Type):
    """Memory that Python has allocated. As an argument it stands for its address."""

    def store(self, *values: Any) -> None:
        # Their addresses are good only while they live.
        self.values = values
        self[:] = pack(f"{len(values)}i", *map(address_of, values))


class c_int(Owned):
    def __init__(self, value: Any = 0) -> None:
        self.store(value)

    @staticmethod
    def convert(word: int) -> Any:
        return word

    @property
    def value(self) -> Any:
        return self.convert(*unpack("i", self))


class c_uint(c_int):
    @staticmethod
    def convert(word: int) -> Any:
        return word & 0xFFFF_FFFF


class c_char_p(c_int):
    """As an argument it stands for the address that it holds."""

    @staticmethod
    def convert(word: int) -> Any:
        return read_memory(word & 0xFFFF_FFFF, -1) if word else None

    def __bool__(self) -> bool:
        return any(self)


class py_object(Owned):
    """C code only passes its address on."""

    alive: dict[int, Any] = {}

    def __init__(self, value: object) -> None:
        self.store(0)
        self.alive[address_of(self)] = value

    def __del__(self) -> None:
        self.alive.pop(address_of(self), None)


class Structure(Owned):
    _fields_: list[tuple[str, Any]] = []

    def __init__(self, *values: Any) -> None:
        self.store(*values)


class Array(Owned):
    def __init__(self, *items: Any) -> None:
        self.store(
            *(
                it
                for item in items
                for it in (item.values if isinstance(item, Structure) else [item])
            )
        )


class Text(bytearray):
    @property
    def value(self) -> bytes:
        return bytes(self.partition(b"\0")[0])


class Pointer(int):
    target: Any

    @classmethod
    def convert(cls, word: int) -> Self:
        return cls(word & 0xFFFF_FFFF)

    @property
    def contents(self) -> Any:
        return (
            SimpleNamespace(value=py_object.alive.get(self))
            if self.target is py_object
            else self[0]
        )

    def __getitem__(self, index: int) -> Any:
        fields = self.target._fields_
        start = self + index * len(fields) * WORD_BYTES
        words = unpack(f"{len(fields)}i", read_memory(start, len(fields) * WORD_BYTES))
        values = {name: kind.convert(it) for (name, kind), it in zip(fields, words)}
        return SimpleNamespace(address=start, **values)


@cache
def POINTER(target: type) -> type:
    return type(
        f"LP_{target.__name__}", (Pointer,), {"target": target, "__slots__": ()}
    )


def receive(first: int, second: int) -> None:
    (receivers.get(first) or receivers[0])(first, second)


def collect_notices(connection: int, notices: list[bytes]) -> None:
    receivers[connection] = lambda _, message: notices.append(string_at(message))
    setter = function_of_libpq("PQsetNoticeProcessor")
    call_c(setter, True, connection, callback(receive), connection)


def CFUNCTYPE(result: None, *kinds: Any) -> type:
    """For the receiver of notices, which is the only callback."""

    class Callback(int):
        convert = int

        def __new__(cls, function: Callable[..., object]) -> Self:
            receivers[0] = lambda *words: function(
                *(a.convert(b) for a, b in zip(kinds, words))
            )
            return super().__new__(cls, callback(receive))

    return Callback


def argument(value: Any) -> Any:
    return unpack("i", value)[0] if type(value) is c_char_p else value


class Function:
    restype: Any = c_int

    def __init__(self, name: str) -> None:
        self.__name__, self.address = name, function_of_libpq(name)
        if not self.address:
            raise AttributeError(f"undefined symbol: {name}")

    def __call__(self, *given: Any) -> Any:
        if self.__name__ in CONNECTING:
            host.require("use the network")
        if str in map(type, given):
            raise TypeError("bytes expected, got str instead")
        word = call_c(self.address, self.restype is not None, *map(argument, given))
        return self.restype and self.restype.convert(word)


class Library:
    def __init__(self, path: str) -> None:
        pass

    def __getattr__(self, name: str) -> Function:
        return vars(self).setdefault(name, Function(name))  # type: ignore[no-any-return]


def byref(value: Owned) -> memoryview:
    return memoryview(value)


def cast(address: int, kind: Any) -> Any:
    return kind.convert(address)


def addressof(contents: Any) -> int:
    return int(contents.address)


def string_at(address: Any, length: int = -1) -> bytes:
    return read_memory(argument(address), length)


create_string_buffer = Text
c_char = c_ubyte = c_size_t = c_ulong = c_void_p = c_uint
cdll = SimpleNamespace(LoadLibrary=Library)
util = SimpleNamespace(find_library=lambda name: f"lib{name}.so")


@contextmanager
def as_ctypes() -> Iterator[None]:
    names = {"ctypes": sys.modules[__name__], "ctypes.util": util}
    sys.modules.update(names)  # type: ignore[arg-type]
    try:
        yield
    finally:
        for name in names:
            del sys.modules[name]
