"""Refuses sockets and lookups to top-level code.

The C library keeps the first handle to the network that it gets. One from the build would be part
of the snapshot, and trap each call that connects. `urllib3` asks for one as it is imported.
"""

import _socket
import errno
from collections.abc import Callable
from typing import Any

LOOKUPS = [
    *("getaddrinfo", "getnameinfo"),
    *("gethostbyaddr", "gethostbyname", "gethostbyname_ex"),
]

is_closed = True


def guarded(function: Callable[..., Any]) -> Callable[..., Any]:
    def call(*arguments: Any, **named: Any) -> Any:
        if is_closed:
            text = (
                "only a real call can use the network, and this code runs at build time"
            )
            raise OSError(errno.ENETDOWN, text)
        return function(*arguments, **named)

    return call


def open_to_calls() -> None:
    global is_closed
    is_closed = False


class Socket(_socket.socket):
    __slots__ = ()
    __init__ = guarded(_socket.socket.__init__)

    def getsockname(self) -> Any:
        """The C library traps here after a connection has failed."""
        try:
            self.getpeername()
        except OSError as error:
            if error.errno == errno.EBADF:
                raise
            is_six = self.family == _socket.AF_INET6
            return ("::", 0, 0, 0) if is_six else ("0.0.0.0", 0)
        return super().getsockname()


names = vars(_socket)
names.update({it: guarded(names[it]) for it in LOOKUPS if it in names}, socket=Socket)
