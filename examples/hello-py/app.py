"""A `wasi:http` 0.2 service that answers every call with its `greeting` variable."""

from componentize_py_types import Ok
from wit_world import exports
from wit_world.imports.environment import get_environment
from wit_world.imports.types import (
    Fields,
    IncomingRequest,
    OutgoingBody,
    OutgoingResponse,
    ResponseOutparam,
)

# The most that one blocking write may carry.
WRITE_BYTES_MAX = 4096


class IncomingHandler(exports.IncomingHandler):
    def handle(self, request: IncomingRequest, response_out: ResponseOutparam) -> None:
        # Read inside the call: top-level code runs once, at build time.
        greeting = dict(get_environment()).get("greeting", "Hello from Torpor!")
        text = f"{greeting}\n".encode()

        headers = Fields.from_list([("content-type", b"text/plain; charset=utf-8")])
        response = OutgoingResponse(headers)
        body = response.body()
        ResponseOutparam.set(response_out, Ok(response))

        with body.write() as stream:
            for start in range(0, len(text), WRITE_BYTES_MAX):
                stream.blocking_write_and_flush(text[start : start + WRITE_BYTES_MAX])
        OutgoingBody.finish(body, None)
