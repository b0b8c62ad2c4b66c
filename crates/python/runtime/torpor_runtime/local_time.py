"""Local time follows the variable `TZ`, and `time.tzset`.

The variable is read when local time is first needed. So it makes a node prepare only the apps whose top-level
code depends on it.
"""

import os
import time

import _torpor

FACTS = ["altzone", "daylight", "timezone", "tzname"]
# January and July of 2100, under a zone's latest rule. A warm-up that kept anything of the clock would be dropped.
SEASONS = 4_102_444_800, 4_118_083_200


def tzset() -> None:
    _torpor.set_zone(os.environ.get("TZ", ""))
    winter, summer = sorted(map(time.localtime, SEASONS), key=lambda it: it.tm_gmtoff)
    vars(time).update(
        altzone=-summer.tm_gmtoff,
        daylight=int(winter.tm_gmtoff != summer.tm_gmtoff),
        timezone=-winter.tm_gmtoff,
        tzname=(winter.tm_zone, summer.tm_zone),
    )


def missing_from_time(name: str) -> object:
    if name not in FACTS:
        raise AttributeError(f"module 'time' has no attribute {name!r}")
    tzset()
    return vars(time)[name]


def follow_environment() -> None:
    for name in FACTS:
        delattr(time, name)
    vars(time).update(__getattr__=missing_from_time, tzset=tzset)
    _torpor.set_zone_when_needed(tzset)
