"""libpq's functions, by their names less `PQ`. Each takes numbers and bytes, and gives a number."""

from collections.abc import Callable, Iterator
from functools import partial
from struct import unpack

from _torpor import call_c, function_of_libpq, read_memory

NO_RESULT = {"clear", "conninfoFree", "finish", "freemem"}
CONNECTION_OK = 0
EMPTY_QUERY, COMMAND_OK, TUPLES_OK, COPY_OUT, COPY_IN = range(5)
OPTION_WORDS = 7


class Functions:
    def __getattr__(self, name: str) -> Callable[..., int]:
        address = function_of_libpq(f"PQ{name}")
        if not address:
            raise AttributeError(name)
        function = vars(self)[name] = partial(call_c, address, name not in NO_RESULT)
        return function


pq = Functions()


def read(address: int, length: int = -1) -> bytes:
    return read_memory(address & 0xFFFF_FFFF, length)


def text(address: int, encoding: str = "utf-8") -> str | None:
    return read(address).decode(encoding, "replace") if address else None


def take(address: int, length: int = -1) -> bytes:
    """What libpq has allocated for its caller."""
    if not address:
        raise MemoryError
    try:
        return read(address, length)
    finally:
        pq.freemem(address)


def word(place: bytearray) -> int:
    return int.from_bytes(place, "little")


def without_zero(data: bytes) -> bytes:
    """C would take that for the end."""
    if b"\0" in data:
        raise ValueError("A string literal cannot contain NUL (0x00) characters.")
    return data


def take_options(first: int) -> dict[str, str]:
    def options() -> Iterator[tuple[str, str]]:
        at, size = first, 4 * OPTION_WORDS
        while (words := unpack(f"{OPTION_WORDS}I", read(at, size)))[0]:
            if words[3]:
                yield read(words[0]).decode(), read(words[3]).decode()
            at += size

    found = dict(options())
    pq.conninfoFree(first)
    return found
