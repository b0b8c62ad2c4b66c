"""Gives libraries a short way to their time zones. Their own would cost each call many imports, or more."""

import os
import sys
from typing import Any

TZDATA = "/1/tzdata/zoneinfo"
# Some versions have their zones in one file, which takes a call too long to read. `pack.py` unpacks it here.
OF_DATEUTIL = "/1/dateutil/zoneinfo/dateutil-zoneinfo"
UTC_NAMES = "UTC UCT GMT GMT0 GMT+0 GMT-0 Greenwich Universal Zulu".split()


def adapt_zoneinfo(zoneinfo: Any) -> None:
    plain = zoneinfo._common.load_tzdata

    def load(key: str) -> Any:
        path = f"{TZDATA}/{key}"
        return open(path, "rb") if os.path.isfile(path) else plain(key)

    zoneinfo._common.load_tzdata = load


def adapt_dateutil(tz: Any) -> None:
    if os.path.isdir(OF_DATEUTIL):
        tz.TZPATHS[:] = [OF_DATEUTIL]


def check_django() -> None:
    chosen = getattr(sys.modules.get("django.conf"), "settings", None)
    if chosen is None or not chosen.configured or chosen.USE_TZ:
        return
    if chosen.TIME_ZONE and chosen.TIME_ZONE.removeprefix("Etc/") not in UTC_NAMES:
        raise ValueError(
            "local time is always UTC here: set Django's USE_TZ, or TIME_ZONE = 'UTC'"
        )
