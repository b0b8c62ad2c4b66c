"""Has only Django in common with the apps that are measured."""

from django import conf, http, urls
from django.core.wsgi import get_wsgi_application

ROUTES = (urls.path("", lambda _: http.HttpResponse("Hello")),)
conf.settings.configure(ALLOWED_HOSTS=["*"], ROOT_URLCONF=ROUTES)
app = get_wsgi_application()
