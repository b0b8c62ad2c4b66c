"""Tells top-level code why it has no sockets and lookups. `urllib3` asks for a socket as it is imported."""

import _socket
from collections.abc import Callable
from typing import Any

from . import host

LOOKUPS = [
    *("getaddrinfo", "getnameinfo"),
    *("gethostbyaddr", "gethostbyname", "gethostbyname_ex"),
]


def guarded(
    function: Callable[..., Any], may_be_probe: bool = False
) -> Callable[..., Any]:
    def call(*arguments: Any, **named: Any) -> Any:
        host.require("use the network", may_be_probe=may_be_probe)
        return function(*arguments, **named)

    return call


class Socket(_socket.socket):
    __slots__ = ()
    __init__ = guarded(_socket.socket.__init__, may_be_probe=True)


names = vars(_socket)
names.update({it: guarded(names[it]) for it in LOOKUPS if it in names}, socket=Socket)
