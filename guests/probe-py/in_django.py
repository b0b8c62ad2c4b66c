"""Django passes over the formats and translations that it does not find."""

from importlib import import_module

NAMES = ["conf", "core.wsgi", "forms", "http", "urls", "utils.translation"]
conf, wsgi, forms, http, urls, translation = (
    import_module(f"django.{it}") for it in NAMES
)
conf.settings.configure(
    ALLOWED_HOSTS=["*"],
    INSTALLED_APPS=["django.contrib.humanize"],
    LANGUAGE_CODE="en-gb",
    ROOT_URLCONF=__name__,
)


def view(_: object) -> object:
    day = forms.DateField().clean("03/04/2024")
    # Babel opens by itself what `gettext` finds.
    with open(f"{conf.__path__[0]}/locale/fr/LC_MESSAGES/django.mo", mode="rb") as file:
        assert file.read()
    with translation.override("de"):
        words = map(translation.gettext, ["Yes", "today"])
        return http.HttpResponse(" ".join([str(day), *words]))


urlpatterns = [urls.path("", view)]
app = wsgi.get_wsgi_application()
