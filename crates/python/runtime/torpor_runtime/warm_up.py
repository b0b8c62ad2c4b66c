"""Answers one of the manifest's `[[build.warm_up]]` requests, inside the guest."""

from collections.abc import Sequence
from typing import Any

from _torpor import Stream

from . import host
from .application import Application
from .messages import Request


class Body:
    """It gives its content once, and takes anything."""

    def __init__(self, content: bytes = b"") -> None:
        self.content = content

    def is_ready(self) -> bool:
        return True

    def read(self, count: int, /) -> bytes | None:
        piece, self.content = self.content[:count], self.content[count:]
        return piece or None

    def write(self, data: bytes, start: int, /) -> int:
        return len(data)

    def close(self) -> None:
        pass

    wait = finish = close


def answer(application: Application, request: dict[str, Any]) -> None:
    statuses: list[int] = []

    def respond(status: int, _: Sequence[tuple[str, bytes]]) -> Stream:
        statuses.append(status)
        return Body()

    content = request["body"].encode()
    named = {"content-length": str(len(content))} | {
        name.lower(): it for name, it in request["headers"].items()
    }
    authority = named.pop("host", "localhost")
    headers = [(name, value.encode()) for name, value in named.items()]
    application.serve(
        Request(
            request["method"],
            "http",
            authority,
            request["path"],
            headers,
            Body(content),
        ),
        respond,
    )
    if host.refusals:
        raise SystemExit(host.refusals[0])
    [status] = statuses
    if status != request["status"] and (request["status"] or status >= 400):
        raise SystemExit(
            f"It was answered with the status {status}. If that is right, add `status = {status}`."
        )
