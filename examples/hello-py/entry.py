"""What the build starts from. It runs once, and the component is a snapshot of what it leaves."""

from torpor_runtime import client, imports, warm_up, wsgi
from wit_world import exports
from wit_world.imports.types import IncomingRequest, ResponseOutparam

import app


class WsgiHandler(exports.IncomingHandler):
    def handle(self, request: IncomingRequest, response_out: ResponseOutparam) -> None:
        wsgi.serve(app.app, request, response_out)


# An app.py may have a handler of its own, on the bindings of `wasi:http`.
IncomingHandler = getattr(app, "IncomingHandler", WsgiHandler)

imports.adapt(client.ADAPTERS)
warm_up.run(lambda environ, start_response: app.app(environ, start_response))
# The warm-up may have loaded more.
imports.adapt({})
imports.keep()
