"""Does the work of thread pools on the one thread that there is, so each piece holds up all else while it runs."""

import asyncio
from collections.abc import Callable
from concurrent.futures import Future
from contextvars import Context, copy_context
from functools import partial
from typing import Any


def outside_loop(work: Callable[[], Any]) -> Future[Any]:
    """On another thread no event loop would be running, and Django checks that."""
    future: Future[Any] = Future()
    future.set_running_or_notify_cancel()
    loop = asyncio._get_running_loop()
    asyncio._set_running_loop(None)
    try:
        result = Context().run(work)
    except BaseException as error:
        asyncio._set_running_loop(loop)
        future.set_exception(error)
    else:
        asyncio._set_running_loop(loop)
        future.set_result(result)
    return future


def adapt_pools(module: Any) -> None:
    def submit(pool: Any, function: Any, /, *given: Any, **named: Any) -> Future[Any]:
        if pool._shutdown:
            raise RuntimeError("cannot schedule new futures after shutdown")
        if not hasattr(pool, "worker"):
            pool.worker = pool._create_worker_context()
            pool.worker.initialize()
        return outside_loop(partial(function, *given, **named))

    module.ThreadPoolExecutor.submit = submit


def adapt_loop(base_events: Any) -> None:
    # Of each busy executor with one worker. Its work may turn the loop, and the next piece must not start meanwhile.
    queues: dict[object, list[Callable[[], object]]] = {}

    def run_in_executor(loop: Any, executor: Any, function: Any, *given: Any) -> Any:
        """It starts between tasks, so the function may run a loop of its own."""
        result = loop.create_future()

        def run() -> None:
            if result.cancelled():
                return
            if executor in queues:
                queues[executor].append(partial(loop.call_soon, run))
                return
            if executor and getattr(executor, "_max_workers", 1) == 1:
                queues[executor] = []
            try:
                work = partial(function, *given)
                done = executor.submit(work) if executor else outside_loop(work)
                asyncio.futures._chain_future(done, result)  # type: ignore[attr-defined]
            finally:
                for resume in queues.pop(executor, []):
                    resume()

        loop.call_soon(run)
        return result

    async def shut_nothing_down(loop: object, timeout: object = None) -> None:
        pass

    loop = base_events.BaseEventLoop
    loop.run_in_executor, loop.shutdown_default_executor = (
        run_in_executor,
        shut_nothing_down,
    )


def run_until(loop: Any, future: Future[Any]) -> None:
    """Turns the loop from within one of its own callbacks."""
    waiting = len(loop._ready)
    asyncio._set_running_loop(loop)
    try:
        while not future.done():
            loop._run_once()
    finally:
        asyncio._set_running_loop(None)
        # The turn around this one has counted its callbacks, and will take as many.
        filler = asyncio.Handle(int, (), loop)
        filler.cancel()
        loop._ready.extend([filler] * waiting)


def adapt_asgiref(sync: Any) -> None:
    """Django goes back and forth between plain and async code, and would leave a thread waiting at each step."""

    def submit(_: object, function: Any, /, *given: Any, **named: Any) -> Future[Any]:
        return outside_loop(partial(function, *given, **named))

    def run_until_future(_: object, future: Future[Any]) -> None:
        if not future.done():
            run_until(sync.SyncToAsync.threadlocal.main_event_loop, future)

    executor = sync.CurrentThreadExecutor
    executor.submit, executor.run_until_future = submit, run_until_future


def adapt_anyio(backends: Any) -> None:
    async def run_sync(
        backend: Any, function: Any, given: Any, /, *_: object, **__: object
    ) -> Any:
        await backend.checkpoint()
        context = copy_context()
        if forget_library := getattr(backends, "set_current_async_library", None):
            context.run(forget_library, None)
        with backends.CancelScope(shield=True):
            return await asyncio.get_running_loop().run_in_executor(
                None, context.run, function, *given
            )

    backends.AsyncIOBackend.run_sync_in_worker_thread = classmethod(run_sync)


def adapt_sentry(worker: Any) -> None:
    """It would drop each event in silence, as its thread does not start."""

    def submit(_: object, callback: Callable[[], None]) -> bool:
        if error := outside_loop(callback).exception():
            worker.logger.error("Failed processing job", exc_info=error)
        return True

    worker.BackgroundWorker.submit = submit
