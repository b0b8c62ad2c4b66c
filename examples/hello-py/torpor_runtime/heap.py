"""Prepares the heap for a snapshot.

Its holes are full of garbage, where zeros would take no room. And a call would scatter its objects
over them, so that the host would have hundreds of pages to put back.
"""

import gc
from collections.abc import Callable
from functools import partial

# Each size of the allocator's small blocks, after some larger ones.
SIZES = [*(1 << bits for bits in range(16, 8, -1)), *range(280, 0, -16)]

plugs: list[list[object]] = []


def plug(make: Callable[[], object], end: int, misses: int) -> None:
    """Fills the holes below `end` that fit, until so many blocks have come from beyond it."""
    below: list[object] = []
    beyond: list[object] = []
    while len(beyond) < misses:
        block = make()
        (below if id(block) < end else beyond).append(block)
    plugs.append(below)


def seal() -> None:
    gc.unfreeze()
    gc.collect()
    end = max(map(id, gc.get_objects()))
    for size in SIZES:
        plug(partial(bytes, size), end, 64)
    plug(object, end, 64)
    # A call's collections then leave the snapshot's pages alone.
    gc.freeze()
