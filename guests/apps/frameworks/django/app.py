"""A library's catalog, on Django with the middleware of a new project, its templates and a form."""

from datetime import date, timedelta

from django import forms, http, urls
from django.conf import settings
from django.core.paginator import Paginator
from django.core.wsgi import get_wsgi_application
from django.shortcuts import render
from django.views.decorators.csrf import csrf_exempt

BOOKS = [
    {
        "id": it,
        "title": f"Tides & shores {it}",
        "added": date(2030, 1, 1) + timedelta(it),
    }
    for it in range(100)
]
PAGES = {
    "base.html": "<title>Library</title>{% block main %}{% endblock %}",
    "books.html": """{% extends "base.html" %}{% block main %}{% for it in page %}
        <a href="{% url "book" it.id %}">{{ it.title|title }}</a> {{ it.added|date }}{% endfor %}
        Page {{ page.number }} of {{ page.paginator.num_pages }}{% endblock %}""",
}
LOADERS = [("django.template.loaders.locmem.Loader", PAGES)]

settings.configure(
    ALLOWED_HOSTS=["*"],
    INSTALLED_APPS=[
        f"django.contrib.{it}"
        for it in ["auth", "contenttypes", "messages", "sessions"]
    ],
    MIDDLEWARE=[
        "django.middleware.security.SecurityMiddleware",
        "django.contrib.sessions.middleware.SessionMiddleware",
        "django.middleware.common.CommonMiddleware",
        "django.middleware.csrf.CsrfViewMiddleware",
        "django.contrib.auth.middleware.AuthenticationMiddleware",
        "django.contrib.messages.middleware.MessageMiddleware",
        "django.middleware.clickjacking.XFrameOptionsMiddleware",
    ],
    ROOT_URLCONF=__name__,
    SECRET_KEY="only for measurements",
    TEMPLATES=[
        {
            "BACKEND": "django.template.backends.django.DjangoTemplates",
            "OPTIONS": {
                "loaders": [("django.template.loaders.cached.Loader", LOADERS)]
            },
        }
    ],
)


class Loan(forms.Form):
    reader = forms.EmailField()
    due = forms.DateField()


def books(request: http.HttpRequest) -> http.HttpResponse:
    page = Paginator(BOOKS, 10).get_page(request.GET.get("page"))
    return render(request, "books.html", {"page": page})


def book(_: http.HttpRequest, number: int) -> http.HttpResponse:
    return http.JsonResponse(BOOKS[number])


def lend(request: http.HttpRequest) -> http.HttpResponse:
    if (loan := Loan(request.POST)).is_valid():
        return http.JsonResponse(loan.cleaned_data, status=201)
    return http.JsonResponse(loan.errors, status=400)


urlpatterns = [
    urls.path("books", books),
    urls.path("books/<int:number>", book, name="book"),
    urls.path("loans", csrf_exempt(lend)),
]
app = get_wsgi_application()
