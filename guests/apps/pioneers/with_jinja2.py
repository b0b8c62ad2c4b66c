"""Has only Jinja2 in common with the apps that are measured."""

from wsgiref.types import StartResponse, WSGIEnvironment

import jinja2


def app(_: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    start_response("200 OK", [])
    return [jinja2.Template("Hello").render().encode()]
