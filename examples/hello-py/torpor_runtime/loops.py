"""Lets `asyncio` run. Its loop would open a pair of sockets, for threads and signals to wake it. Neither exists here."""

import time
from typing import Any


def adapt(selector_events: Any) -> None:
    def make_no_pair(loop: Any) -> None:
        loop._ssock = loop._csock = None
        selector, select = loop._selector, loop._selector.select

        def select_or_sleep(timeout: float | None = None) -> Any:
            if selector.get_map():
                return select(timeout)
            if timeout is None:
                raise RuntimeError(
                    "this wait cannot end, as the event loop has no timer and no socket"
                )
            if timeout > 0:
                time.sleep(timeout)
            return []

        selector.select = select_or_sleep

    async def getaddrinfo(loop: object, host: Any, port: Any, **options: int) -> Any:
        """The plain one needs a thread."""
        return selector_events.socket.getaddrinfo(host, port, **options)

    loop = selector_events.BaseSelectorEventLoop
    loop._make_self_pipe, loop._close_self_pipe = make_no_pair, lambda _: None
    loop.getaddrinfo = getaddrinfo
