"""A plain WSGI app. It checks an HS256 token, and renders receipts with Jinja2."""

import base64
import hmac
import json
import re
from dataclasses import dataclass
from urllib.parse import parse_qs
from wsgiref.types import StartResponse, WSGIEnvironment

import jinja2

KEY = b"known to all, as this is a benchmark"
TAX_PERCENT = {"de": 19, "fr": 20, "lu": 17}
RECEIPT = jinja2.Environment(autoescape=True).from_string(
    "<h1>{{ buyer.name }}, served by {{ clerk }}</h1><table>{% for line in lines %}"
    "<tr><td>{{ line.sku }}<td>{{ line.quantity }}"
    "<td>{{ '%.2f'|format(line.cents / 100) }}{% endfor %}</table><p>{{ total }}"
)


@dataclass
class Line:
    sku: str
    quantity: int
    cents: int

    def is_valid(self) -> bool:
        return bool(re.fullmatch(r"[A-Z]{3}-\d{4}", self.sku)) and self.quantity > 0


def clerk_of(authorization: str) -> str | None:
    signed, _, signature = authorization.removeprefix("Bearer ").rpartition(".")
    due = hmac.digest(KEY, signed.encode(), "sha256")
    if not hmac.compare_digest(due, base64.urlsafe_b64decode(signature + "==")):
        return None
    return str(json.loads(base64.urlsafe_b64decode(signed.split(".")[1] + "=="))["sub"])


def answer(environ: WSGIEnvironment) -> tuple[str, str]:
    clerk = clerk_of(environ.get("HTTP_AUTHORIZATION", ""))
    if not clerk:
        return "401 Unauthorized", "Who are you?"
    if environ["PATH_INFO"] == "/tax":
        [country] = parse_qs(environ["QUERY_STRING"])["country"]
        return "200 OK", f"{TAX_PERCENT[country]}%"
    order = json.loads(environ["wsgi.input"].read(int(environ["CONTENT_LENGTH"])))
    lines = [Line(**it) for it in order["lines"]]
    if not all(line.is_valid() for line in lines):
        return "422 Unprocessable Content", "A line is invalid."
    total = sum(line.quantity * line.cents for line in lines)
    return "200 OK", RECEIPT.render(order, clerk=clerk, lines=lines, total=total)


def app(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    status, text = answer(environ)
    start_response(status, [("content-type", "text/html; charset=utf-8")])
    return [text.encode()]
