"""Threads that take turns on the one that there is. Each has its own identity, locals, context and event loop.

The interpreter's `RLock` and the locks of imports see one owner, as no holder could go on to release them.
"""

import _thread
import sys
from collections.abc import Callable
from concurrent.futures import Future
from itertools import count
from types import SimpleNamespace
from typing import Any
from weakref import WeakValueDictionary

from _torpor import ThreadState

from .stand_ins import replace

Work = Callable[[], Any]

idents = count(_thread.get_ident())
by_ident: WeakValueDictionary[int, "Thread"] = WeakValueDictionary()


class Thread:
    def __init__(self, state: ThreadState | None = None) -> None:
        self.state, self.ident = state or ThreadState(), next(idents)
        by_ident[self.ident] = self

    def run(self, work: Work) -> Any:
        """The thread may be waiting for this very work, further down the stack."""
        global current
        former, current = current, self
        try:
            return self.state.run(work)
        finally:
            current = former

    def submit(self, work: Work) -> Future[Any]:
        future: Future[Any] = Future()
        future.set_running_or_notify_cancel()
        try:
            result = self.run(work)
        except BaseException as error:
            future.set_exception(error)
        else:
            future.set_result(result)
        return future


class Workers:
    """The threads of a pool. It needs another only while work waits, and lets other work begin meanwhile."""

    def __init__(self, initialize: Work = int) -> None:
        self.initialize = initialize
        self.idle: list[Thread] = []

    def submit(self, work: Work) -> Future[Any]:
        if self.idle:
            worker = self.idle.pop()
        else:
            worker = Thread()
            worker.run(self.initialize)
        future = worker.submit(work)
        self.idle.append(worker)
        return future

    def join(self) -> None:
        """Ends them, which frees their locals."""
        self.idle.clear()


def adapt(threading: Any) -> None:
    vars(sys.modules["_frozen_importlib"]).update(
        _thread=SimpleNamespace(vars(_thread))
    )
    replace(_thread, "get_ident", lambda: current.ident)
    threading.get_ident = _thread.get_ident


current = MAIN = Thread(ThreadState.of_main_thread())
