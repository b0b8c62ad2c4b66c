"""Keeps a call's sockets off the numbers of the files that C code, such as SQLite, has left open in the build.

The C library hands those out anew in each call, so what was written to such a file would go to a server.
"""

import _socket
import os
import stat
from contextlib import suppress

DESCRIPTORS_MAX = 128

left_open: set[int] = set()


def note() -> None:
    for number in range(3, DESCRIPTORS_MAX):
        with suppress(OSError):
            if not stat.S_ISDIR(os.fstat(number).st_mode):
                left_open.add(number)


def reserve() -> None:
    """Gives each number to a socket that is never connected. A call that can make none needs none."""
    numbers: list[int] = []
    with suppress(OSError):
        while left_open and max(numbers, default=0) < max(left_open):
            numbers.append(_socket.socket().detach())
    for number in set(numbers) - left_open:
        os.close(number)
