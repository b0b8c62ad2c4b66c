"""An ASGI server for one call, with HTTP 2.4 and the lifespan of that specification.

A call is like a worker that a server has forked for one request. So the app's lifespan begins and ends in each.
"""

import asyncio
import traceback
from collections.abc import Awaitable, Callable
from typing import Any
from urllib.parse import unquote

from _torpor import Stream

from . import loops
from .messages import Request, Respond

# Callbacks that lead to others get so many turns of the loop after a call's last task.
LAST_TURNS_MAX = 100

Message = dict[str, Any]
App = Callable[
    [Message, Callable[[], Awaitable[Message]], Callable[[Message], Awaitable[None]]],
    Awaitable[None],
]


def scope_of(request: Request, state: Message) -> Message:
    path, _, query = request.target.partition("?")
    headers = [(name.lower().encode(), value) for name, value in request.headers]
    # HTTP/2 may split this one, and apps read only the first.
    if len(cookies := [value for name, value in headers if name == b"cookie"]) > 1:
        headers = [
            *(it for it in headers if it[0] != b"cookie"),
            (b"cookie", b"; ".join(cookies)),
        ]
    client = dict(headers).get(b"x-forwarded-for")
    return {
        "type": "http",
        "asgi": {"version": "3.0", "spec_version": "2.4"},
        "http_version": "1.1",
        "method": request.method,
        "scheme": request.scheme,
        "path": unquote(path),
        "raw_path": path.encode(),
        "query_string": query.encode(),
        "root_path": "",
        "headers": [
            (b"host", request.host.encode()),
            *(it for it in headers if it[0] != b"host"),
        ],
        "client": (client.decode("latin-1"), 0) if client else None,
        "server": request.server(),
        "state": state.copy(),
    }


class Exchange:
    """Holds the head back until the body starts, so that an error can still replace it."""

    def __init__(self, request: Request, respond: Respond) -> None:
        self.upload: Stream | None = request.body
        self.respond = respond
        self.head: Message | None = None
        self.body: Stream | None = None
        self.is_whole = False
        self.ended = asyncio.Event()

    async def receive(self) -> Message:
        if self.upload and not self.ended.is_set():
            try:
                piece = await loops.read(self.upload)
            except OSError:
                self.ended.set()
            else:
                if not piece:
                    self.upload = None
                return {"type": "http.request", "body": piece, "more_body": bool(piece)}
        await self.ended.wait()
        return {"type": "http.disconnect"}

    async def send(self, message: Message) -> None:
        expected = "http.response.body" if self.head else "http.response.start"
        if self.is_whole or message["type"] != expected:
            raise RuntimeError(f"the ASGI message {message['type']!r} is out of turn")
        if not self.head:
            self.head = message
            return
        if not self.body:
            headers = [
                (bytes(name).decode("latin-1"), bytes(it))
                for name, it in self.head.get("headers", [])
            ]
            self.body = self.respond(self.head["status"], headers)
        try:
            await loops.write(self.body, message.get("body", b""))
            if not message.get("more_body"):
                self.body.finish()
                self.is_whole = True
                self.ended.set()
        except OSError:
            self.ended.set()
            raise

    def conclude(self, error: BaseException | None) -> None:
        self.ended.set()
        if not self.is_whole:
            error = error or RuntimeError(
                "the ASGI app has returned before the end of its response"
            )
            if self.body:
                self.body.close()
                raise error
        if error:
            traceback.print_exception(error)
        if not self.body:
            self.respond(500, []).finish()


class Lifespan:
    def __init__(self, app: App) -> None:
        self.state: Message = {}
        self.events: asyncio.Queue[Message] = asyncio.Queue()
        self.replies: asyncio.Queue[Message] = asyncio.Queue()
        self.has_replied = False
        self.task = asyncio.create_task(self.run(app))

    async def run(self, app: App) -> None:
        scope = {
            "type": "lifespan",
            "asgi": {"version": "3.0", "spec_version": "2.0"},
            "state": self.state,
        }
        try:
            await app(scope, self.events.get, self.replies.put)
        except Exception:
            # Before its first reply, that is how an app says that it has no lifespan.
            if self.has_replied and self.replies.empty():
                traceback.print_exc()
        finally:
            self.replies.put_nowait({"type": ""})

    async def announce(self, event: str) -> None:
        if self.task.done():
            return
        self.events.put_nowait({"type": f"lifespan.{event}"})
        reply = await self.replies.get()
        self.has_replied = True
        if reply["type"].endswith(".failed"):
            raise RuntimeError(
                f"the app's {event} has failed: {reply.get('message', '')}"
            )


def name_of(work: object) -> str:
    """Without its arguments, which may be a user's data."""
    return getattr(work, "__qualname__", type(work).__name__)


class Server:
    def __init__(self, app: App) -> None:
        self.app, self.loop = app, asyncio.new_event_loop()

    def run(self, work: Awaitable[object]) -> BaseException | None:
        try:
            self.loop.run_until_complete(work)
        except (Exception, asyncio.CancelledError) as error:
            return error
        return None

    def serve(
        self, request: Request, respond: Respond, has_lifespan: bool
    ) -> list[str]:
        """Gives the names of the work that is left undone."""
        exchange, lifespan = Exchange(request, respond), None
        standing: set[asyncio.Task[Any]] = set()

        async def answer() -> None:
            nonlocal lifespan
            if has_lifespan:
                lifespan = Lifespan(self.app)
                await lifespan.announce("startup")
            standing.update(asyncio.all_tasks())
            scope = scope_of(request, lifespan.state if lifespan else {})
            await self.app(scope, exchange.receive, exchange.send)

        async def finish() -> None:
            """The tasks that the request has left are its work after the response."""
            standing.update(filter(None, [asyncio.current_task()]))
            while tasks := asyncio.all_tasks() - standing:
                await asyncio.wait(tasks)

        asyncio.set_event_loop(self.loop)
        try:
            exchange.conclude(self.run(answer()))
            if asyncio.all_tasks(self.loop) - standing:
                self.run(finish())
        finally:
            if lifespan and (error := self.run(lifespan.announce("shutdown"))):
                traceback.print_exception(error)
            undone = self.end(lifespan.task if lifespan else None)
        return undone

    def end(self, own: object) -> list[str]:
        """Cancels the tasks that are left. Gives their names, and those of the callbacks that will never run."""
        loop: Any = self.loop
        for _ in range(LAST_TURNS_MAX):
            if not loop._ready:
                break
            loop.stop()
            loop.run_forever()
        tasks = asyncio.all_tasks(loop)
        undone = {f"the task {name_of(it.get_coro())}" for it in tasks if it is not own}
        if tasks:
            for task in tasks:
                task.cancel()
            self.run(asyncio.wait(tasks))
        due = (it for it in [*loop._ready, *loop._scheduled] if not it.cancelled())
        return sorted(undone | {f"the callback {name_of(it._callback)}" for it in due})
