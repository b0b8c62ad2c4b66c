"""Django's users, sessions and admin, in the PostgreSQL of `DATABASE_URL`."""

import os
from typing import Any
from urllib.parse import parse_qsl, urlsplit

from django.conf import settings
from django.core.management import call_command
from django.core.wsgi import get_wsgi_application
from django.db import IntegrityError, connection, transaction
from django.http import HttpResponse
from django.urls import path

URL = urlsplit(os.environ["DATABASE_URL"])
APPS = ["admin", "auth", "contenttypes", "sessions"]
settings.configure(
    ALLOWED_HOSTS=["*"],
    DATABASES={
        "default": {
            "ENGINE": "django.db.backends.postgresql",
            **dict(NAME=URL.path[1:], USER=URL.username, PASSWORD=URL.password),
            **dict(
                HOST=URL.hostname, PORT=URL.port, OPTIONS=dict(parse_qsl(URL.query))
            ),
        }
    },
    INSTALLED_APPS=[f"django.contrib.{it}" for it in APPS],
    MIDDLEWARE=[
        "django.contrib.sessions.middleware.SessionMiddleware",
        "django.contrib.auth.middleware.AuthenticationMiddleware",
    ],
    LOGGING={
        "version": 1,
        "handlers": {"log": {"class": "logging.StreamHandler"}},
        "root": {"handlers": ["log"]},
    },
    ROOT_URLCONF=__name__,
    SECRET_KEY=os.environ.get("SECRET_KEY", "dev"),
    STATIC_URL="/static/",
    TEMPLATES=[
        {"BACKEND": "django.template.backends.django.DjangoTemplates", "APP_DIRS": True}
    ],
)
app = get_wsgi_application()

from django.contrib import admin, auth  # noqa: E402


def set_up(_: Any) -> Any:
    call_command("migrate", verbosity=0)
    users = auth.get_user_model().objects
    users.create_superuser("zoë", password="a long password")
    try:
        with transaction.atomic():
            users.create(username="other"), users.create(username="zoë")
    except IntegrityError:
        return HttpResponse(f"{users.count()} {settings.SECRET_KEY}")


def sign_in(request: Any) -> Any:
    auth.login(request, auth.authenticate(username="zoë", password="a long password"))
    return HttpResponse(request.user.username)


def driver(_: Any) -> Any:
    """The parts of libpq that Django's own queries do not reach."""
    notices: list[str] = []
    connection.ensure_connection()
    database = connection.connection
    database.add_notice_handler(lambda it: notices.append(it.message_primary))
    database.execute(
        "DO $$BEGIN RAISE NOTICE 'noted'; END$$; LISTEN news; NOTIFY news, 'heard'"
    )
    notices += [it.payload for it in database.notifies(stop_after=1)]
    with database.cursor().copy("COPY (SELECT 'copied') TO STDOUT") as copy:
        notices += [it for [it] in copy.rows()]
    row = database.execute(
        "SELECT %s::bytea, %s, %s::int[], ''", [b"\0a", None, [1, 2]]
    ).fetchone()
    return HttpResponse(f"{notices} {row} {database.pgconn.ssl_in_use}")


urlpatterns = [
    path("admin/", admin.site.urls),
    *(path(it.__name__, it) for it in [set_up, sign_in, driver]),
]
