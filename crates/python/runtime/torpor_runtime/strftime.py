"""Gives `strftime` the directives and flags that it has on Linux. For those, WASI's C library gives an empty text."""

import re
import time
from functools import partial
from typing import Any

from .stand_ins import replace

PORTABLE = re.compile(r"(?:[^%]|%[aAbBcdHIjmMpSUwWxXyYz%])*+")
DIRECTIVE = re.compile(r"%([-_0^#]*)(\d*)[EO]?(.?)", re.DOTALL)
# By their usual width.
NUMBERS = dict.fromkeys("GsuwY", 1) | dict.fromkeys("CdegHIklmMSUVWy", 2) | {"j": 3}
TEXTS = set("aAbBcDFhnpPrRtTxXzZ%")
STAND_INS = {"k": "H", "l": "I", "P": "p"}

plain = time.strftime


def filled(moment: Any, directive: re.Match[str]) -> str:
    flags, given_width, letter = directive.groups()
    if letter not in NUMBERS and letter not in TEXTS:
        return directive[0]
    text = plain(f"%{STAND_INS.get(letter, letter)}", moment)
    if letter == "Z":
        usual = time.tzname[moment[8] > 0] if moment[8] >= 0 else ""
        text = getattr(moment, "tm_zone", None) or usual
    elif letter == "s":
        text = str(int(time.mktime(moment)))
    width, padding = int(given_width or 0), flags.strip("^#")[-1:]
    if letter in NUMBERS:
        text, padding = str(int(text)), padding or ("_" if letter in "ekls" else "0")
        width = width if padding == "-" else max(width, NUMBERS[letter])
    elif letter == "P" or ("#" in flags and letter in "pZ"):
        text = text.lower()
    elif "^" in flags or ("#" in flags and letter in "aAbBh"):
        text = text.upper()
    return text.rjust(width, "0" if padding == "0" else " ")


def strftime(form: str, moment: Any = None, /) -> str:
    moment = time.localtime() if moment is None else moment
    if PORTABLE.fullmatch(form):
        return plain(form, moment)
    return DIRECTIVE.sub(partial(filled, moment), form)


def adapt(module: Any) -> None:
    replace(module, "strftime", strftime)
