"""Lets `asyncio` wait for bodies beside its sockets and timers.

Its loop would also open a pair of sockets, for threads and signals to wake it. Neither exists here.
"""

import asyncio
import selectors
from functools import partial
from typing import Any

import _torpor
from _torpor import Stream

from .messages import READ_BYTES

ENDLESS = "this wait cannot end, as the event loop has no timer and no socket"


class Selector(selectors.PollSelector):
    def __init__(self) -> None:
        super().__init__()
        self.waiters: dict[asyncio.Future[None], Stream] = {}

    def select(self, timeout: float | None = None) -> Any:
        if not self.waiters and not self.get_map():
            if timeout is None:
                raise RuntimeError(ENDLESS)
            if timeout <= 0:
                return []
        # A stream that another task has closed has nothing to wait on.
        if any(it.is_ready() for it in self.waiters.values()):
            timeout = 0
        events = _torpor.watch(
            list({*self.waiters.values()}), partial(super().select, timeout)
        )
        for waiter, stream in self.waiters.items():
            if not waiter.done() and stream.is_ready():
                waiter.set_result(None)
        return events


async def ready(stream: Stream) -> None:
    loop: Any = asyncio.get_running_loop()
    waiter, waiters = loop.create_future(), loop._selector.waiters
    waiters[waiter] = stream
    try:
        await waiter
    finally:
        del waiters[waiter]


async def read(body: Stream) -> bytes:
    """Nothing is the end."""
    while (piece := body.read(READ_BYTES)) == b"":
        await ready(body)
    return piece or b""


async def write(body: Stream, data: bytes | bytearray | memoryview) -> None:
    whole, start = bytes(data), 0
    while (start := body.write(whole, start)) < len(whole):
        await ready(body)


def adapt(selector_events: Any) -> None:
    loop = selector_events.BaseSelectorEventLoop
    plain_init = loop.__init__

    def init(self: Any, selector: object = None) -> None:
        plain_init(self, selector or Selector())

    def make_no_pair(self: Any) -> None:
        self._ssock = self._csock = None

    loop.__init__, loop._make_self_pipe, loop._close_self_pipe = (
        init,
        make_no_pair,
        lambda _: None,
    )
