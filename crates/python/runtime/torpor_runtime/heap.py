"""Prepares the heap for a snapshot. `engine/c/heap.c` is the allocator."""

import gc

import _torpor

# A call that needs no more never has to grow its memory.
ROOM_BYTES = 2 << 20


def freeze() -> None:
    """Later code then leaves the pages of all present objects alone, unless it changes one."""
    gc.collect()
    _torpor.immortalize(gc.get_objects())
    gc.freeze()
    _torpor.forget_free_blocks()


def make_room() -> None:
    bytes(ROOM_BYTES)
