"""Requests to the node's own addresses, for the package `torpor`."""

import json
from collections.abc import Mapping
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen


class NodeError(OSError):
    def __init__(self, problem: Mapping[str, str]) -> None:
        super().__init__(f"{problem['detail']} ({problem['code']})")
        self.code, self.executed = problem["code"], problem["executed"]


def post(
    name: str,
    path: str,
    body: bytes,
    headers: dict[str, str],
    error: type[NodeError],
) -> Any:
    """Gives the JSON of the answer, and raises `error` for a problem."""
    request = Request(
        f"http://{name}.torpor.internal{path}", body, headers, method="POST"
    )
    try:
        with urlopen(request) as answer:
            return json.load(answer)
    except HTTPError as answer:
        raise error(json.load(answer)) from None
