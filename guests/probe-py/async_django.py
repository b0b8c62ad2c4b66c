"""An async view behind middleware that is only plain, as WhiteNoise is. The test adds `app`."""

import asyncio
from typing import Any

from asgiref.sync import async_to_sync, sync_to_async
from django.conf import settings
from django.core import asgi, wsgi  # noqa: F401
from django.db import connection, transaction
from django.http import HttpResponse
from django.urls import path
from django.utils import translation

settings.configure(
    ALLOWED_HOSTS=["*"],
    DATABASES={"default": {"ENGINE": "django.db.backends.sqlite3", "NAME": ":memory:"}},
    MIDDLEWARE=[f"{__name__}.plain"],
    ROOT_URLCONF=__name__,
)


def plain(get_response: Any) -> Any:
    def middleware(request: object) -> Any:
        translation.activate("de")
        response = get_response(request)
        response["x-plain"] = "yes"
        return response

    return middleware


def select(number: int) -> Any:
    assert not connection.in_atomic_block, "this is within another's transaction"
    with transaction.atomic():
        async_to_sync(asyncio.sleep)(number / 100)
        return connection.cursor().execute("SELECT %s", [number]).fetchone()[0]


async def view(_: object) -> Any:
    numbers = await asyncio.gather(*map(sync_to_async(select), [1, 2, 3]))
    try:
        await sync_to_async({}.popitem)()
    except KeyError:
        return HttpResponse(f"{numbers} {translation.gettext('Yes')} KeyError")


urlpatterns = [path("", view)]
