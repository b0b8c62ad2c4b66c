"""The load tool's `echo` service in Python: a line of JSON, and then the body."""

import json
import os
import time

from componentize_py_types import Err, Ok
from wit_world import exports
from wit_world.imports.types import (
    Fields,
    IncomingRequest,
    IncomingResponse,
    OutgoingBody,
    OutgoingResponse,
    ResponseOutparam,
)

# The load tool overwrites this in the built component with
# `echo <tenant> <service> <version>`.
IDENTITY = b"?" * 176
# The most that one blocking write may take.
CHUNK_BYTES = 4096


def read_body(message: IncomingRequest | IncomingResponse) -> bytes:
    chunks = []
    with message.consume() as body, body.stream() as stream:
        try:
            while True:
                chunks.append(stream.blocking_read(CHUNK_BYTES))
        except Err:
            return b"".join(chunks)


def write_body(body: OutgoingBody, content: bytes) -> None:
    with body.write() as stream:
        for start in range(0, len(content), CHUNK_BYTES):
            stream.blocking_write_and_flush(content[start : start + CHUNK_BYTES])
    OutgoingBody.finish(body, None)


def receipt() -> bytes:
    _, tenant, service, version = IDENTITY.decode().split()
    now = time.time_ns()
    fields = {
        "tenant": tenant,
        "service": service,
        "version": int(version),
        "nonce": int.from_bytes(os.urandom(8)),
        "due_unix_ns": now,
        "finished_unix_ns": now,
    }
    return json.dumps(fields).encode()


class IncomingHandler(exports.IncomingHandler):
    def handle(self, request: IncomingRequest, response_out: ResponseOutparam) -> None:
        reply = receipt() + b"\n" + read_body(request)
        response = OutgoingResponse(Fields())
        body = response.body()
        ResponseOutparam.set(response_out, Ok(response))
        write_body(body, reply)
