"""Locks that wait. The interpreter's own give up at once, so `Event.wait(1)` would make no pause."""

import time
from typing import Any


class Lock:
    is_held = False

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        if not self.is_held:
            self.is_held = True
            return True
        if blocking and timeout < 0:
            raise RuntimeError("this wait cannot end, as there are no other threads")
        if blocking:
            time.sleep(timeout)
        return False

    def release(self, *_: object) -> None:
        if not self.is_held:
            raise RuntimeError("release unlocked lock")
        self.is_held = False

    def locked(self) -> bool:
        return self.is_held

    def _at_fork_reinit(self) -> None:
        self.is_held = False

    __enter__, __exit__ = acquire, release


def adapt(threading: Any) -> None:
    threading.Lock = threading._allocate_lock = Lock


def adapt_queue(queue: Any) -> None:
    plain_get = queue._PySimpleQueue.get

    def get(self: object, block: bool = True, timeout: float | None = None) -> Any:
        return plain_get(self, block, timeout if block else None)

    queue.SimpleQueue = queue._PySimpleQueue
    queue.SimpleQueue.get = get
