"""Clients that the app has told, each in another way, not to trust a server that the node trusts. The test adds `app`."""

import ssl
import urllib.request
from collections.abc import Callable
from typing import Any

import certifi
import httpx
import requests
from requests.adapters import HTTPAdapter

PIN = "ab" * 32


class ByVerify(HTTPAdapter):
    def cert_verify(self, pool: Any, *given: Any) -> None:
        pool.assert_fingerprint = PIN


class ByKey(HTTPAdapter):
    def build_connection_pool_key_attributes(self, *given: Any) -> Any:
        host, pool = super().build_connection_pool_key_attributes(*given)
        return host, {**pool, "assert_fingerprint": PIN}


class ByPool(HTTPAdapter):
    def get_connection_with_tls_context(self, *given: Any, **named: Any) -> Any:
        pool: Any = super().get_connection_with_tls_context(*given, **named)
        pool.assert_fingerprint = PIN
        return pool


def attempt(ask: Callable[[], object]) -> str:
    try:
        return str(ask())
    except Exception as error:
        return type(error).__name__


def attempts(url: str) -> str:
    def through(adapter: type[HTTPAdapter]) -> str:
        session = requests.Session()
        session.mount("https://", adapter())
        return attempt(lambda: session.get(url).status_code)

    results = [*map(through, [HTTPAdapter, ByVerify, ByKey, ByPool])]
    other_name = {"sni_hostname": "other.test"}
    results.append(attempt(lambda: httpx.Client().get(url, extensions=other_name)))
    trusting_nobody = lambda: ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # noqa: E731
    setattr(ssl, "_create_default_https_context", trusting_nobody)
    results.append(attempt(lambda: urllib.request.urlopen(url)))
    setattr(certifi, "where", lambda: "/etc/ssl/cert.pem")
    results.append(attempt(lambda: httpx.get(url)))
    setattr(requests.adapters, "DEFAULT_CA_BUNDLE_PATH", certifi.where())
    results.append(through(HTTPAdapter))
    return " ".join(results)
