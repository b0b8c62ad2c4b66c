"""ASGI, as FastAPI uses it. Outbound requests go to the server in `forecast_url`."""

import asyncio
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from datetime import date
from typing import Annotated

import httpx
import jiter
from fastapi import BackgroundTasks, Depends, FastAPI, Header, Request
from fastapi.responses import StreamingResponse
from pydantic import BaseModel, Field

ORIGIN = os.environ["forecast_url"].removesuffix("/forecast")


@asynccontextmanager
async def lifespan(_: FastAPI) -> AsyncIterator[dict[str, httpx.AsyncClient]]:
    endless = asyncio.create_task(asyncio.sleep(900))
    async with httpx.AsyncClient(base_url=ORIGIN) as client:
        yield {"client": client}
    endless.cancel()
    print("shut down")


app = FastAPI(lifespan=lifespan)


class Parcel(BaseModel):
    grams: int = Field(gt=0)
    due: date


def sender(x_sender: Annotated[str, Header()]) -> str:
    """On a thread of its own, it could start a loop."""
    return asyncio.run(asyncio.sleep(0, x_sender.upper()))


@app.post("/parcels")
def add(parcel: Parcel, name: Annotated[str, Depends(sender)]) -> object:
    return [name, parcel, jiter.from_json(b'{"cut": [1, 2', partial_mode=True)]


@app.post("/length")
async def length(request: Request) -> int:
    return len(await request.body())


@app.post("/relay")
async def relay(request: Request) -> StreamingResponse:
    answer = await request.state.client.post("/echo", content=await request.body())
    return StreamingResponse(answer.aiter_bytes())


@app.get("/race")
async def race(request: Request) -> list[str]:
    """The request that never ends holds up neither the other one, nor a timer."""
    client, events = request.state.client, []
    silent = asyncio.create_task(client.get("/silent"))
    events.append((await client.get("/late/20")).text)
    events.append(await asyncio.sleep(0.01, "slept"))
    silent.cancel()
    for path, timeout in ("/silent", 0.05), ("/hang-up", 60), ("http://other.test", 60):
        try:
            await client.get(path, timeout=timeout)
        except httpx.TransportError as error:
            events.append(type(error).__name__)
    return events


@app.get("/stalls")
async def stalls(fails: bool = False) -> StreamingResponse:
    async def pieces() -> AsyncIterator[str]:
        yield "first\n"
        await asyncio.sleep(0 if fails else 900)
        raise KeyError("in the body")

    return StreamingResponse(pieces())


@app.get("/later")
async def later(tasks: BackgroundTasks) -> None:
    async def left_running() -> None:
        print(await asyncio.sleep(0.05, "left running"))

    tasks.add_task(print, "in the background")
    asyncio.create_task(left_running())


@app.get("/throws")
def throws() -> None:
    raise KeyError("as asked")
