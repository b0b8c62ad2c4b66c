"""TLS, password hashes and key-value data. `origin.pem` is the certificate of the server in `forecast_url`."""

import asyncio
import hashlib
import hmac
import json
import os
import socket
import sqlite3
import ssl
import urllib.request
from collections.abc import Callable
from urllib.parse import urlsplit
from wsgiref.types import StartResponse, WSGIEnvironment

import httpx
import requests
from torpor import key_value

ORIGIN = os.environ["forecast_url"].removesuffix("/forecast")
ADDRESS = "127.0.0.1", urlsplit(ORIGIN).port or 443
# With this in the snapshot, OpenSSL's own generator would give each call the same keys.
CONTEXT = ssl.create_default_context(cafile="origin.pem")
STORE = key_value.open()


def first_flight() -> str:
    """It has the handshake's random number and its public key."""
    sent = ssl.MemoryBIO()
    try:
        CONTEXT.wrap_bio(ssl.MemoryBIO(), sent, server_hostname="a").do_handshake()
    except ssl.SSLWantReadError:
        pass
    return sent.read()[-32:].hex()


def handshake(context: ssl.SSLContext, name: str) -> object:
    with context.wrap_socket(
        socket.create_connection(ADDRESS), server_hostname=name
    ) as it:
        return it.version()


async def on_the_loop() -> bytes:
    reader, writer = await asyncio.open_connection(*ADDRESS, ssl=CONTEXT)
    writer.write(b"GET /bytes/3 HTTP/1.1\r\n\r\n")
    return await reader.readline()


def stored() -> object:
    STORE.set_many({"a": "é", "b": b"2"})
    STORE.delete("b")
    return (
        STORE.update("a", lambda it: (it or b"") + b"!"),
        STORE.get("b"),
        [*STORE.keys()],
    )


CHECKS: dict[str, Callable[[], object]] = {
    "trusted": lambda: handshake(CONTEXT, "127.0.0.1"),
    "other name": lambda: handshake(CONTEXT, "other.test"),
    "unknown": lambda: handshake(ssl.create_default_context(), "127.0.0.1"),
    "public roots": lambda: len(ssl.create_default_context().get_ca_certs()) > 100,
    "asyncio": lambda: asyncio.run(on_the_loop()),
    "urllib": lambda: urllib.request.urlopen(
        f"{ORIGIN}/bytes/1", context=CONTEXT
    ).read(),
    "requests": lambda: requests.get(f"{ORIGIN}/bytes/2", verify="origin.pem").text,
    "httpx": lambda: httpx.get(f"{ORIGIN}/bytes/3", verify=CONTEXT).text,
    "by the node": lambda: httpx.get(f"{ORIGIN}/bytes/3"),
    "requests by the node": lambda: requests.get(f"{ORIGIN}/bytes/3"),
    # The vectors of RFC 6070, 7914 and 4231.
    "pbkdf2 sha1": lambda: hashlib.pbkdf2_hmac(
        "sha1", b"password", b"salt", 4096, 6
    ).hex(),
    "pbkdf2": lambda: hashlib.pbkdf2_hmac("sha256", b"Password", b"NaCl", 80000, 64)[
        -6:
    ].hex(),
    "scrypt": lambda: hashlib.scrypt(
        b"password", salt=b"NaCl", n=1024, r=8, p=16, dklen=6
    ).hex(),
    "hmac": lambda: hmac.digest(b"Jefe", b"what do ya want for nothing?", "sha512")[
        :6
    ].hex(),
    "store": stored,
    "other store": lambda: key_value.open("other").get("a"),
}


def outcome(check: Callable[[], object]) -> str:
    try:
        return str(check())
    except Exception as error:
        return type(error).__name__


def app(_: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    of_sqlite = sqlite3.connect(":memory:").execute("SELECT random()").fetchone()
    fresh = [ssl.RAND_bytes(16).hex(), first_flight(), of_sqlite]
    same = {name: outcome(it) for name, it in CHECKS.items()}
    start_response("200 OK", [])
    return [json.dumps({"fresh": fresh, "same": same}).encode()]
