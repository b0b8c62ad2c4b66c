# Django silently ignored its language and its time zone

**Found by** a tester of the clients. A British date was read as American, German stayed English, and local time was UTC.

**Cause.** Django passes over a module of formats that it cannot import, and `gettext` over a catalog that it cannot find. The build kept neither. The interpreter has no local zone.

**Fix.** The build keeps Django's formats, and the catalogs of the project and of its loaded packages. It failed for a Django project with a local zone and no `USE_TZ`, until the engine got [local time](../python-ordinary-apps.md#local-time). Raising for a missing catalog would have been smaller, but gives a 500 to each browser that asks for another language.

**What failed.** At first only `gettext` could open the catalogs that it found. A tester showed that Flask-Babel then gave 500.

Another showed that `FORMAT_MODULE_PATH`, and catalogs in a deeper or a relative folder, were still passed over. The build now keeps those, and runs in the project's folder. At first it took those of a `venv` there too, and then none in a linked folder.

**Cost.** A Django service carries its catalogs, compressed.

**Test.** `django_has_its_languages_and_its_time_zone`.
