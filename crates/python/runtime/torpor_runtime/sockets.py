"""Tells top-level code why it has no sockets and lookups. `urllib3` asks for one as it is imported."""

import _socket
import errno
from collections.abc import Callable
from typing import Any

from . import host

LOOKUPS = [
    *("getaddrinfo", "getnameinfo"),
    *("gethostbyaddr", "gethostbyname", "gethostbyname_ex"),
]


def guarded(function: Callable[..., Any]) -> Callable[..., Any]:
    def call(*arguments: Any, **named: Any) -> Any:
        host.require("use the network")
        return function(*arguments, **named)

    return call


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
