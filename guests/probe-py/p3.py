"""The test guest in Python, for `wasi:http` 0.3."""

import wit_world
from behave import behave, halfway
from componentize_py_async_support import spawn  # type: ignore[import-not-found]
from componentize_py_async_support.streams import ByteStreamWriter  # type: ignore[import-not-found]
from componentize_py_types import Ok
from wit_world import exports
from wit_world.imports.wasi_http_types import Fields, Request, Response


async def send(stream: ByteStreamWriter, text: bytes, target: str | None) -> None:
    with stream:
        await stream.write_all(text)
        halfway(target)


class Handler(exports.Handler):
    async def handle(self, request: Request) -> Response:
        target = request.get_path_with_query()
        text = behave(target)
        writer, body = wit_world.byte_stream()
        spawn(send(writer, text, target))
        future = wit_world.result_option_wasi_http_types_fields_wasi_http_types_error_code_future
        _, trailers = future(lambda: Ok(None))
        return Response.new(Fields(), body, trailers)[0]
