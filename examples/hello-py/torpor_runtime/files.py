"""Closes the files that top-level code has left open. A call gives their numbers to its sockets."""

import gc
import io


def close_all() -> None:
    gc.unfreeze()
    for it in gc.get_objects():
        # `isinstance` would ask a proxy for its class, which may raise.
        if issubclass(type(it), io.FileIO) and not it.closed and it.fileno() > 2:
            it.close()
