"""WebSockets and event streams that the node holds, and the channels that they subscribe to."""

import json
import re
from collections.abc import Iterator
from typing import Any, NamedTuple, Protocol
from urllib.parse import quote

from torpor_runtime.node import NodeError, ask

__all__ = ["Answer", "ChannelError", "Closed", "Socket", "publish", "subscribe"]

ATTACHMENT_BYTES_MAX = 4000
NAME_BYTES_MAX = 255
REASON_BYTES_MAX = 123
BROKEN = 1006


class ChannelError(NodeError):
    """Unless `executed` is "no", the message may have reached some subscribers."""


class Headers(Protocol):
    """Those of a request, in any framework."""

    def get(self, name: str, /) -> str | None: ...


class Answer(NamedTuple):
    """For a response with the status 200. A Flask view can return it as it is."""

    body: bytes
    headers: dict[str, str]


class Closed(NamedTuple):
    code: int
    reason: str


def checked(channel: str) -> str:
    is_line = re.fullmatch(r"[^\0-\x1f\x7f-\x9f]+", channel)
    if not is_line or len(channel.encode()) > NAME_BYTES_MAX:
        raise ValueError(f"a channel's name is one line of 1 to {NAME_BYTES_MAX} bytes")
    return channel


def as_bytes(message: str | bytes) -> bytes:
    if not isinstance(message, str | bytes | bytearray | memoryview):
        raise TypeError("a message is text or bytes")
    return message.encode() if isinstance(message, str) else bytes(message)


def publish(channel: str, message: str | bytes) -> int:
    """Gives the number of subscribers."""
    kind = "text/plain" if isinstance(message, str) else "application/octet-stream"
    path = f"/channels/{quote(checked(channel), safe='')}"
    headers = {"content-type": kind}
    answer = ask("channels.self", path, as_bytes(message), headers, ChannelError)
    return int(answer["subscribers"])


def subscribe(*channels: str, start: str = "") -> Answer:
    """A response that the node holds as an event stream. It begins with `start`."""
    if not channels or any(re.search(r'[,;"]|^\s|\s$', checked(it)) for it in channels):
        raise ValueError(
            "a stream needs channels, with no comma, semicolon or quote in their names, and no space at their ends"
        )
    headers = {
        "Content-Type": "text/event-stream",
        "Cache-Control": "no-store",
        "Grip-Hold": "stream",
        # A header's value has one byte for each character.
        "Grip-Channel": ", ".join(channels).encode().decode("latin-1"),
    }
    return Answer(start.encode(), headers)


def events_of(body: bytes) -> Iterator[tuple[bytes, bytes]]:
    at = 0
    while at < len(body):
        start = body.index(b"\r\n", at) + 2
        kind, _, length = body[at : start - 2].partition(b" ")
        content = body[start : start + int(length or b"0", 16)]
        at = start + len(content) + 2 * bool(length)
        yield kind, content


class Socket:
    """What has happened on a WebSocket since its last call, which a view gets as a `POST`.

    What the view does with it takes effect once the view has responded with `answer()`.
    """

    def __init__(self, headers: Headers, body: bytes) -> None:
        if not self.is_in(headers):
            raise ValueError(
                "this request is of no WebSocket: set `websockets = true`, and check `Socket.is_in`"
            )
        self.id = headers.get("connection-id") or ""
        self.is_opening = False
        # None unless the client has gone.
        self.closed: Closed | None = None
        # While it opens, set it to one of those that the client has offered.
        self.protocol: str | None = None
        # Any JSON, which the node keeps for the later calls.
        self.attachment: Any = json.loads(headers.get("meta-attachment") or "null")
        self._messages: list[str | bytes] = []
        self._events: list[bytes] = []
        self._is_closing = False
        for kind, content in events_of(body):
            if kind == b"OPEN":
                self.is_opening = True
                self._events.append(b"OPEN\r\n")
            elif kind in (b"CLOSE", b"DISCONNECT"):
                code = int.from_bytes(content[:2]) or BROKEN
                self.closed = Closed(code, content[2:].decode())
            elif kind in (b"TEXT", b"BINARY"):
                self._messages.append(content.decode() if kind == b"TEXT" else content)

    @staticmethod
    def is_in(headers: Headers) -> bool:
        """Whether a request is of a WebSocket. No client can forge that."""
        return headers.get("torpor-socket") is not None

    def __iter__(self) -> Iterator[str | bytes]:
        """The client's new messages, until the view closes the socket."""
        while self._messages and not self._is_closing:
            yield self._messages.pop(0)

    def _put(self, kind: bytes, content: bytes) -> None:
        if not self._is_closing:
            self._events.append(b"%s %x\r\n%s\r\n" % (kind, len(content), content))

    def _control(self, deed: str, channel: str) -> None:
        order = json.dumps({"type": deed, "channel": checked(channel)})
        self._put(b"TEXT", b"c:" + order.encode())

    def send(self, message: str | bytes) -> None:
        kind = b"TEXT" if isinstance(message, str) else b"BINARY"
        self._put(kind, b"m:" + as_bytes(message))

    def subscribe(self, channel: str) -> None:
        self._control("subscribe", channel)

    def unsubscribe(self, channel: str) -> None:
        self._control("unsubscribe", channel)

    def close(self, code: int = 1000, reason: str = "") -> None:
        if not (1000 <= code <= 1003 or 1007 <= code <= 1014 or 3000 <= code <= 4999):
            raise ValueError(f"no WebSocket may be closed with the code {code}")
        if len(reason.encode()) > REASON_BYTES_MAX:
            raise ValueError(f"a reason may have {REASON_BYTES_MAX} bytes")
        self._put(b"CLOSE", code.to_bytes(2) + reason.encode())
        self._is_closing = True

    def answer(self) -> Answer:
        attachment = (
            ""
            if self.attachment is None
            else json.dumps(self.attachment, separators=(",", ":"))
        )
        if len(attachment) > ATTACHMENT_BYTES_MAX:
            raise ValueError(
                f"a socket's attachment may have {ATTACHMENT_BYTES_MAX} bytes as JSON, not {len(attachment)}"
            )
        headers = {
            "Content-Type": "application/websocket-events",
            "Set-Meta-Attachment": attachment.replace("\x7f", "\\u007f"),
        }
        if self.is_opening:
            headers["Sec-WebSocket-Extensions"] = "grip"
            if self.protocol:
                headers["Sec-WebSocket-Protocol"] = self.protocol
        return Answer(b"".join(self._events), headers)
