"""Does the work of thread pools at once, on `threads`. So each piece holds up all else while it runs."""

import asyncio
from collections.abc import Callable
from concurrent.futures import Future
from contextvars import copy_context
from functools import partial
from typing import Any

from . import threads
from .threads import Thread, Workers

# Those whose work is under way, from the outermost on.
waiting_loops: list[Any] = []


def workers_of(owner: object) -> Workers:
    workers: Workers = vars(owner).setdefault("_torpor_workers", Workers())
    return workers


def adapt_executors(module: Any) -> None:
    def submit(pool: Any, function: Any, /, *given: Any, **named: Any) -> Future[Any]:
        if pool._shutdown:
            raise RuntimeError("cannot schedule new futures after shutdown")
        if not pool._threads:
            pool._threads.add(Workers(pool._create_worker_context().initialize))
        workers: Workers = next(iter(pool._threads))
        return workers.submit(partial(function, *given, **named))

    module.ThreadPoolExecutor.submit = submit


def adapt_loop(base_events: Any) -> None:
    # Of each busy executor with one worker. Its work may turn the loop, and the next piece must not start meanwhile.
    queues: dict[object, list[Callable[[], object]]] = {}

    def run_in_executor(loop: Any, executor: Any, function: Any, *given: Any) -> Any:
        """It starts between tasks, so the function may turn the loop."""
        result, executor = loop.create_future(), executor or loop._default_executor

        def run() -> None:
            if result.cancelled():
                return
            if executor in queues:
                queues[executor].append(partial(loop.call_soon, run))
                return
            if executor and getattr(executor, "_max_workers", 1) == 1:
                queues[executor] = []
            waiting_loops.append(loop)
            try:
                done = (executor or workers_of(loop)).submit(partial(function, *given))
                asyncio.futures._chain_future(done, result)  # type: ignore[attr-defined]
            except Exception as error:
                result.set_exception(error)
            finally:
                waiting_loops.pop()
                for resume in queues.pop(executor, []):
                    resume()

        loop.call_soon(run)
        return result

    async def shutdown_default_executor(loop: object, timeout: object = None) -> None:
        workers_of(loop).join()

    loop = base_events.BaseEventLoop
    loop.run_in_executor = run_in_executor
    loop.shutdown_default_executor = shutdown_default_executor


def turn_until(loop: Any, future: Future[Any]) -> None:
    """From within one of the loop's own callbacks."""
    waiting = len(loop._ready)
    try:
        while not future.done():
            loop._run_once()
    finally:
        # The turn around this one has counted its callbacks, and will take as many.
        filler = asyncio.Handle(int, (), loop)
        filler.cancel()
        loop._ready.extend([filler] * waiting)


def adapt_asgiref(sync: Any) -> None:
    """Django goes back and forth between plain and async code, and would leave a thread waiting at each step."""

    def submit(
        executor: Any, function: Any, /, *given: Any, **named: Any
    ) -> Future[Any]:
        """The thread that waits has the work's transaction."""
        thread = threads.by_ident.get(executor._work_thread.ident) or Thread()
        return thread.submit(partial(function, *given, **named))

    def run_until_future(_: object, future: Future[Any]) -> None:
        if not future.done():
            named: Any = getattr(sync.SyncToAsync.threadlocal, "main_event_loop", None)
            loop = named if named in waiting_loops else waiting_loops[-1]
            threads.by_ident[loop._thread_id].run(partial(turn_until, loop, future))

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

    def submit(owner: object, callback: Callable[[], None]) -> bool:
        if error := workers_of(owner).submit(callback).exception():
            worker.logger.error("Failed processing job", exc_info=error)
        return True

    worker.BackgroundWorker.submit = submit
