"""Django passes over the formats and translations that it does not find."""

import gettext
from importlib import import_module

NAMES = ["conf", "core.wsgi", "forms", "http", "urls", "utils.translation"]
conf, wsgi, forms, http, urls, translation = (
    import_module(f"django.{it}") for it in NAMES
)
conf.settings.configure(
    ALLOWED_HOSTS=["*"],
    FORMAT_MODULE_PATH="own",
    INSTALLED_APPS=["django.contrib.humanize"],
    LANGUAGE_CODE="en-gb",
    LOCALE_PATHS=["conf/texts/locale"],
    ROOT_URLCONF=__name__,
)


def view(_: object) -> object:
    day = forms.DateField().clean("03/04/2024")
    # Babel opens by itself what `gettext` finds.
    with open(f"{conf.__path__[0]}/locale/fr/LC_MESSAGES/django.mo", mode="rb") as file:
        assert file.read()
    assert not gettext.find("other", "venv/lib", ["de"])
    own = gettext.translation("django", "conf/texts/locale", ["de"], fallback=True)
    with translation.override("de"):
        days = day, forms.DateField().clean("2024|06|05")
        words = map(translation.gettext, ["Yes", "today", "Tea"])
        return http.HttpResponse(
            " ".join([*map(str, days), *words, own.gettext("Tea")])
        )


urlpatterns = [urls.path("", view)]
app = wsgi.get_wsgi_application()
