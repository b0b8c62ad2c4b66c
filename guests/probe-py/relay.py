"""Moves bodies, as large and as many as a call may, like `relay.js`."""

from componentize_py_types import Ok
from echo import read_body, write_body
from wit_world import exports
from wit_world.imports import outgoing_handler
from wit_world.imports.types import (
    Fields,
    FutureIncomingResponse,
    IncomingRequest,
    Method_Post,
    OutgoingRequest,
    OutgoingResponse,
    ResponseOutparam,
    Scheme_Http,
)


def send(url: str, content: bytes) -> FutureIncomingResponse:
    authority, path = url.removeprefix("http://").split("/", 1)
    request = OutgoingRequest(Fields())
    request.set_method(Method_Post())
    request.set_scheme(Scheme_Http())
    request.set_authority(authority)
    request.set_path_with_query(f"/{path}")
    body = request.body()
    future = outgoing_handler.handle(request, None)
    write_body(body, content)
    return future


def receive(future: FutureIncomingResponse) -> bytes:
    with future.subscribe() as ready:
        ready.block()
    result = future.get()
    assert isinstance(result, Ok) and isinstance(result.value, Ok), result
    return read_body(result.value.value)


def answer(request: IncomingRequest) -> bytes:
    _, behaviour, number, *_ = f"{request.path_with_query()}/0".split("/")
    url = b"".join(request.headers().get("x-url")).decode()
    futures = (send(url, b"") for _ in range(int(number)))
    match behaviour:
        case "echo":
            return read_body(request)
        case "post":
            return receive(send(url, read_body(request)))
        case "in-turn":
            return b"%d" % sum(len(receive(it)) for it in futures)
    return b"%d" % sum(len(receive(it)) for it in list(futures))


class IncomingHandler(exports.IncomingHandler):
    def handle(self, request: IncomingRequest, response_out: ResponseOutparam) -> None:
        content = answer(request)
        response = OutgoingResponse(Fields())
        body = response.body()
        ResponseOutparam.set(response_out, Ok(response))
        write_body(body, content)
