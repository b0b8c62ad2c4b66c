"""An ASGI app whose routes leave something behind, or depend on its lifespan. `/state` says what a call starts with."""

import asyncio
import atexit
import json
from functools import cache
from typing import Any

from torpor import key_value

STORE, BLOCKED = key_value.open(), {"mallory"}
prices: dict[str, int] = {}
starts: list[str] = []
buffered: list[str] = []
visited: list[str] = []


@atexit.register
def flush() -> None:
    for key in buffered:
        STORE.increment(key)


@cache
def price() -> int:
    return prices.get("tea", 0)


async def deliver() -> None:
    await asyncio.Event().wait()


async def app(scope: Any, receive: Any, send: Any) -> None:
    if scope["type"] == "lifespan":
        await receive()
        starts.append("started")
        scope["state"].update(pool="open", worker=asyncio.create_task(deliver()))
        prices.update(tea=3)
        await send({"type": "lifespan.startup.complete"})
        await receive()
        BLOCKED.clear()
        return await send({"type": "lifespan.shutdown.complete"})  # type: ignore[no-any-return]
    answer: object = None
    match path := scope["path"]:
        case "/timer":
            asyncio.get_running_loop().call_later(0.001, STORE.increment, "timer")
        case "/distant_timer":
            asyncio.get_running_loop().call_later(3600, STORE.increment, "timer")
        case "/buffer":
            buffered.append("buffered")
        case "/price":
            answer = price()
        case "/pool":
            answer = scope["state"]["pool"]
        case "/harmless":
            await asyncio.sleep(0.05)
            await asyncio.wait_for(asyncio.to_thread(int), 5)
        case "/state":
            await asyncio.sleep(0.01)
            answer = [visited, starts, [*BLOCKED], price(), [*STORE.keys()]]
    await send({"type": "http.response.start", "status": 200})
    await send({"type": "http.response.body", "body": json.dumps(answer).encode()})
    visited.append(path)
