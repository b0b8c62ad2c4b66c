"""Uses all that `torpor.channels` offers, from a view of each framework."""

from typing import Any

from torpor import channels

ROOM = "né/ü ?"


def reply(socket: channels.Socket, message: str | bytes) -> None:
    match message:
        case bytes():
            socket.send(message[::-1])
        case "":
            socket.send("empty")
        case "count":
            socket.attachment["count"] += 1
            socket.send("{count}{note}".format(**socket.attachment))
        case "say":
            socket.send(f"heard by {channels.publish(ROOM, 'said')}")
        case "leave":
            socket.unsubscribe(ROOM)
            socket.send("left")
        case "large":
            try:
                channels.publish("a", "x" * 200_000)
            except channels.ChannelError as error:
                socket.send(f"{error.code} {error.executed}")
        case "bye":
            socket.close(4002, "as you wish")
        case _:
            raise ValueError(f"{message} is no command")


def room(method: str, headers: Any, body: bytes) -> tuple[int, channels.Answer]:
    if method == "GET":
        return 200, channels.subscribe("other", ROOM, start=": hello\n\n")
    if headers.get("origin") or not channels.Socket.is_in(headers):
        return 403, channels.Answer(b"", {})
    socket = channels.Socket(headers, body)
    if socket.is_opening:
        socket.protocol = headers.get("sec-websocket-protocol", "").split(" ")[-1]
        socket.attachment = {"count": 0, "note": " né\n😀 "}
        socket.subscribe(ROOM)
        socket.send("welcome")
    for message in socket:
        reply(socket, message)
    if socket.closed:
        print("closed after", socket.attachment["count"], "with", *socket.closed)
    return 200, socket.answer()


def in_flask() -> object:
    from flask import Flask, abort, request

    app = Flask(__name__)

    @app.route("/", methods=["GET", "POST"])
    def view() -> channels.Answer:
        status, answer = room(request.method, request.headers, request.get_data())
        return answer if status == 200 else abort(status)

    return app


def in_fastapi() -> object:
    from fastapi import FastAPI, Request, Response

    app = FastAPI()

    @app.api_route("/", methods=["GET", "POST"])
    async def view(request: Request) -> Response:
        status, answer = room(request.method, request.headers, await request.body())
        return Response(answer.body, status, answer.headers)

    return app


def in_django() -> object:
    from django import conf, http, urls
    from django.core.wsgi import get_wsgi_application

    def view(request: http.HttpRequest) -> http.HttpResponse:
        status, answer = room(request.method, request.headers, request.body)
        return http.HttpResponse(answer.body, status=status, headers=answer.headers)

    conf.settings.configure(ALLOWED_HOSTS=["*"], ROOT_URLCONF=(urls.path("", view),))
    return get_wsgi_application()
