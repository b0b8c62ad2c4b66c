"""What the Python test guests do.

The first segment of the path picks a behaviour, and the second is its number.
"""

import itertools
import os
import time

# Tests overwrite this in the built component, to make services that differ only in data.
MARK = b"mark:________________________________"
MEBIBYTE = 1 << 20

calls = itertools.count(1)


def behave(target: str | None) -> bytes:
    _, behaviour, number, *_ = f"{target}/0/0".split("/")
    match behaviour:
        case "counter":
            return b"%d" % next(calls)
        case "grow":
            return b"%d" % len(b"x" * (int(number) * MEBIBYTE))
        case "sleep":
            time.sleep(int(number) / 1000)
        case "trap":
            os.abort()
    return MARK


def halfway(target: str | None) -> None:
    """Runs once a part of the body is written."""
    if target == "/throws":
        raise RuntimeError("as asked")
