"""What the build starts from. It runs once, and the component is a snapshot of what it leaves."""

import os

# Before all else, so that every other module comes from the archives.
import torpor_runtime.files  # noqa: F401
from torpor_runtime import (
    archives,
    client,
    descriptors,
    forks,
    generators,
    heap,
    imports,
    locales,
    locks,
    loops,
    sockets,
    strftime,
    temporary,
    top_level,
    warm_up,
    wsgi,
    zones,
)
from wit_world import exports
from wit_world.imports.archives import read as read_from_host
from wit_world.imports.environment import get_environment
from wit_world.imports.types import IncomingRequest, ResponseOutparam

imports.adapt(
    {
        "asyncio.selector_events": loops.adapt,
        "dateutil.tz.tz": zones.adapt_dateutil,
        "locale": locales.adapt,
        "tempfile": temporary.adapt,
        "threading": locks.adapt,
        "queue": locks.adapt_queue,
        "time": strftime.adapt,
        "urllib.request": client.prepare_urllib,
        "zoneinfo": zones.adapt_zoneinfo,
    }
)
app, own_handler = top_level.import_app()
streams_uploads = wsgi.streams_uploads(app)


class IncomingHandler(exports.IncomingHandler):
    def handle(self, request: IncomingRequest, response_out: ResponseOutparam) -> None:
        if WitWorld.has_been_called:
            os.environ.update(get_environment())
        archives.read = read_from_host
        descriptors.reserve()
        generators.seed_anew()
        forks.enter_child()
        if own_handler is None:
            wsgi.serve(app.app, request, response_out, streams_uploads)
        else:
            own_handler.handle(request, response_out)


class WitWorld:
    """What `torpor build` calls, if the manifest has a warm-up."""

    # componentize-py fills `os.environ` only in the first call of any export.
    has_been_called = False

    def prepare_warm_up(self) -> None:
        WitWorld.has_been_called = True
        archives.read = read_from_host

    def warm_up(self, requests: str, is_traced: bool) -> str:
        log = warm_up.run(app.app, requests, is_traced)
        archives.forget()
        heap.seal()
        return log


sockets.open_to_calls()
imports.adapt(client.ADAPTERS)
zones.check_django()
descriptors.note()
archives.forget()
heap.seal()
