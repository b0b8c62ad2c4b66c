"""A room, with GRIP's own library."""

from collections.abc import Iterable
from wsgiref.types import StartResponse, WSGIEnvironment

import gripcontrol as grip
from pubcontrol import Item

control = grip.GripPubControl({"control_uri": "http://channels.self.torpor.internal"})


def app(environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
    events = grip.decode_websocket_events(environ["wsgi.input"].read())
    socket = grip.WebSocketContext(environ["HTTP_CONNECTION_ID"], {}, events)
    if socket.is_opening():
        socket.out_events.append(grip.WebSocketEvent("OPEN"))
        socket.subscribe("room")
    while socket.can_recv() and (message := socket.recv()) is not None:
        item = Item(grip.WebSocketMessageFormat(message))
        control.publish("room", item, blocking=True)
    headers = {
        "content-type": "application/websocket-events",
        "sec-websocket-extensions": "grip",
    }
    start_response("200 OK", list(headers.items()))
    return [grip.encode_websocket_events(socket.out_events)]
