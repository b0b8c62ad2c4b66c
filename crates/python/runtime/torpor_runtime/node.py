"""Requests to the node's own addresses, for the package `torpor`. No proxy or opener of the app's sees them."""

import json
from collections.abc import Callable, Mapping
from typing import Any

from . import client

Problem = Mapping[str, str]


def describe(problem: Problem) -> str:
    return f"{problem['detail']} ({problem['code']})"


class NodeError(OSError):
    def __init__(self, problem: Problem) -> None:
        super().__init__(describe(problem))
        self.code, self.executed = problem["code"], problem["executed"]


def ask(
    name: str,
    path: str,
    body: bytes | None,
    headers: Mapping[str, str],
    error: Callable[[Problem], Exception],
) -> Any:
    """Posts the body, if there is one. Gives the JSON of the answer, and raises `error` for a problem."""
    fields = {key.lower(): it for key, it in headers.items()}
    if body is not None:
        fields["content-length"] = str(len(body))
    method, url = (
        "GET" if body is None else "POST",
        f"http://{name}{client.INTERNAL}{path}",
    )
    with client.send(
        method, url, fields, client.upload_of(body), (None, None)
    ) as answer:
        content = json.load(answer)
    if answer.status >= 300:
        raise error(content)
    return content
