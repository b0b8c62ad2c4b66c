"""Keeps the time zones of each library that a call may use. They would look for files, and some hide that they find none."""

import sys
import zlib
from collections.abc import Callable, Iterable
from importlib import import_module
from io import BytesIO
from os import path
from typing import Any

from . import imports

UTC_NAMES = "UTC UCT GMT GMT0 GMT+0 GMT-0 Greenwich Universal Zulu".split()


class Files:
    def __init__(self, names: Iterable[str], open_file: Callable[[str], Any]) -> None:
        self.packed = {}
        for name in names:
            with open_file(name) as file:
                self.packed[name] = zlib.compress(file.read(), 9)

    def open(self, name: str, error: type[Exception] = FileNotFoundError) -> BytesIO:
        if name not in self.packed:
            raise error(f"No time zone found with key {name}")
        return BytesIO(zlib.decompress(self.packed[name]))


def files_of_tzdata() -> Files:
    names = import_module("zoneinfo").available_timezones()
    return Files(names, sys.modules["zoneinfo._common"].load_tzdata)


def keep_for_zoneinfo(zoneinfo: Any) -> None:
    files, list_files = files_of_tzdata(), zoneinfo.available_timezones
    error = zoneinfo.ZoneInfoNotFoundError
    zoneinfo._common.load_tzdata = lambda name: files.open(name, error)
    for module in list(sys.modules.values()):
        names = getattr(module, "__dict__", {})
        if names.get("available_timezones") is list_files:
            names["available_timezones"] = lambda: set(files.packed)


def keep_for_dateutil(tz: Any) -> None:
    # The versions that have this archive cannot read the short form of tzdata's files.
    own = path.join(path.dirname(tz.__path__[0]), "zoneinfo/dateutil-zoneinfo.tar.gz")
    if path.exists(own):
        with import_module("gzip").open(own) as unpacked:
            archive = import_module("tarfile").open(fileobj=BytesIO(unpacked.read()))
        names = {it.name for it in archive if not it.isdir()} - {"METADATA"}
        files = Files(names, archive.extractfile)
    else:
        files = files_of_tzdata()
    search = tz.gettz.nocache

    def find(name: str | None = None) -> Any:
        key = (name or "").removeprefix(":").replace(" ", "_")
        return tz.tzfile(files.open(key), key) if key in files.packed else search(name)

    type(tz.gettz).nocache = staticmethod(find)


def keep_for_pytz(pytz: Any) -> None:
    names = [*pytz.all_timezones, "iso3166.tab", "zone.tab"]
    pytz.open_resource = Files(names, pytz.open_resource).open


def check_django(conf: Any) -> None:
    chosen = conf.settings
    is_local = chosen.configured and not chosen.USE_TZ and chosen.TIME_ZONE
    if is_local and chosen.TIME_ZONE.removeprefix("Etc/") not in UTC_NAMES:
        raise ValueError(
            "local time is always UTC here: set Django's USE_TZ, or TIME_ZONE = 'UTC'"
        )


def keep() -> None:
    for name, keep_for in [
        ("django.conf", check_django),
        ("dateutil.tz", keep_for_dateutil),
        ("pytz", keep_for_pytz),
        ("zoneinfo", keep_for_zoneinfo),
    ]:
        if name in sys.modules or name in imports.modules:
            keep_for(import_module(name))
