"""Requests that a service runs later, until they succeed."""

import json
import math
from collections.abc import Mapping

from torpor_runtime.node import NodeError, ask

__all__ = ["JobError", "send"]


class JobError(NodeError):
    """Unless `executed` is "no", the job may be kept: send it again with its key."""


def send(
    path: str,
    body: object = b"",
    *,
    delay: float = 0,
    key: str | None = None,
    service: str | None = None,
    headers: Mapping[str, str] | None = None,
) -> str:
    """Has `body` posted to `path` after `delay` seconds, and gives the job's ID.

    A body that is neither bytes nor text is sent as JSON.
    """
    if not path.startswith("/"):
        raise ValueError("the path must start with a slash")
    if isinstance(body, bytes | bytearray | memoryview):
        kind, data = "application/octet-stream", bytes(body)
    elif isinstance(body, str):
        kind, data = "text/plain; charset=utf-8", body.encode()
    else:
        kind, data = "application/json", json.dumps(body).encode()
    fields = {
        "content-type": kind,
        **(headers or {}),
        **({} if key is None else {"idempotency-key": key}),
        "prefer": "respond-async",
        "torpor-delay-ms": str(math.ceil(delay * 1000)),
    }
    return str(ask(service or "self.jobs", path, data, fields, JobError)["id"])
