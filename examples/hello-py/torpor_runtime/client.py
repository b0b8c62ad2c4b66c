"""Makes `urllib.request` and `requests` send through `wasi:http`, as they have no sockets."""

import io
from collections.abc import Callable, Iterable, Mapping
from importlib import import_module
from types import SimpleNamespace
from typing import Any
from urllib.parse import urlsplit

from componentize_py_types import Err
from wit_world.imports import outgoing_handler, types

from .messages import READ_BYTES, Writer, fields_of, headers_of, reader_of


def chunks_of(body: Any) -> Iterable[bytes]:
    if hasattr(body, "read"):
        chunks = iter(lambda: body.read(READ_BYTES) or None, None)
    else:
        is_whole = isinstance(body, str | bytes | bytearray | memoryview)
        chunks = iter([body] if is_whole else body or [])
    return (it.encode() if isinstance(it, str) else it for it in chunks)


def exchange(
    request: types.OutgoingRequest, body: Any, timeout: Any
) -> types.IncomingResponse:
    options = types.RequestOptions()
    connect, read = (
        int(it * 1e9) if isinstance(it, int | float) else None
        for it in (timeout if isinstance(timeout, tuple) else (timeout, timeout))
    )
    options.set_connect_timeout(connect)
    options.set_first_byte_timeout(read)
    options.set_between_bytes_timeout(read)
    upload = request.body()
    awaited = outgoing_handler.handle(request, options)
    try:
        with Writer(upload) as writer:
            for chunk in chunks_of(body):
                writer.write(chunk)
    except Err:
        # A server may answer without reading it all, so only the answer tells.
        pass
    with awaited.subscribe() as pollable:
        pollable.block()
    result: Any = awaited.get()
    if isinstance(result.value, Err):
        raise result.value
    answer: types.IncomingResponse = result.value.value
    return answer


def send(
    method: str, url: str, headers: Mapping[str, Any], body: Any, timeout: Any
) -> Any:
    """Gives an `http.client.HTTPResponse`, or raises an `OSError`."""
    parts = urlsplit(url)
    request = types.OutgoingRequest(fields_of(headers.items()))
    try:
        known = vars(types).get(f"Method_{method.title()}")
        request.set_method(known() if known else types.Method_Other(method))
        is_secure = parts.scheme == "https"
        request.set_scheme(types.Scheme_Https() if is_secure else types.Scheme_Http())
        request.set_authority(parts.netloc.rpartition("@")[2])
        query = f"?{parts.query}" if parts.query else ""
        request.set_path_with_query((parts.path or "/") + query)
        answer = exchange(request, body, timeout)
    except Err as error:
        code = type(error.value).__name__.partition("_")[2] or "InvalidUrl"
        kind = TimeoutError if code.endswith("Timeout") else ConnectionError
        raise kind(f"{code} for {parts.hostname}") from None

    # No statement imports it, or every app would carry it.
    http = import_module("http.client")
    socket = SimpleNamespace(makefile=lambda _: reader_of(answer.consume()))
    response = http.HTTPResponse(socket, method=method)
    head = "".join(f"{name}: {it}\r\n" for name, it in headers_of(answer.headers()))
    response.headers = http.parse_headers(io.BytesIO(head.encode("latin-1")))
    response.msg, response.url, response.version = response.headers, url, 11
    response.code = response.status = status = answer.status()
    response.reason = http.responses.get(status, "")
    response.chunked, response.length, response.will_close = False, None, True
    return response


def adapt_urllib(module: Any) -> None:
    def open_url(_: object, request: Any) -> Any:
        given = request.get_method(), request.full_url, dict(request.header_items())
        try:
            response = send(*given, request.data, request.timeout)
        except OSError as error:
            raise module.URLError(error) from None
        response.msg = response.reason
        return response

    handler = module.HTTPHandler
    handler.http_open = handler.https_open = open_url
    handler.https_request = handler.http_request


def adapt_requests(module: Any) -> None:
    def send_prepared(
        adapter: Any, request: Any, timeout: Any = None, **options: Any
    ) -> Any:
        if (
            options.get("cert")
            or options.get("proxies")
            or options.get("verify", True) is not True
        ):
            raise ValueError("only the node can choose certificates and proxies")
        try:
            sent = send(
                request.method, request.url, request.headers, request.body, timeout
            )
        except TimeoutError as error:
            raise module.ReadTimeout(error, request=request) from None
        except OSError as error:
            raise module.ConnectionError(error, request=request) from None
        raw = import_module("urllib3").HTTPResponse(
            sent,
            sent.getheaders(),
            sent.status,
            reason=sent.reason,
            preload_content=False,
            decode_content=False,
            original_response=sent,
            request_method=request.method,
        )
        return adapter.build_response(request, raw)

    module.HTTPAdapter.send = send_prepared


ADAPTERS: dict[str, Callable[[Any], None]] = {
    "urllib.request": adapt_urllib,
    "requests.adapters": adapt_requests,
}
