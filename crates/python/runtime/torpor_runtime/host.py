"""Refuses what only a call can do, and remembers that it has. Code that has caught a refusal may keep a wrong fallback."""

import errno
import os
import sys
import traceback
from typing import NamedTuple

import _torpor

from .folders import PROJECT


class Refusal(NamedTuple):
    text: str
    # The files and lines that have led to it, from the innermost on.
    places: list[tuple[str, int]]

    def place_in_project(self) -> str | None:
        for file, line in self.places:
            if file.startswith(f"{PROJECT}/"):
                return f"{file.removeprefix(f'{PROJECT}/')}:{line}"
        return None

    def with_places(self) -> str:
        shown = (f'  File "{file}", line {line}' for file, line in self.places[::-1])
        return "\n".join([f"{self.text}:", *shown])


refusals: list[Refusal] = []


def require(deed: str, *, may_be_probe: bool = False) -> None:
    """A probe is a package's test, as it is imported, of what the system has. It is refused, but not remembered."""
    if _torpor.is_in_call():
        return
    text = f"only a real call can {deed}"
    stack = [(it.f_code, line) for it, line in traceback.walk_stack(sys._getframe(1))]
    importing = (it.co_filename for it, _ in stack if it.co_name == "<module>")
    if not may_be_probe or next(importing, f"{PROJECT}/").startswith(f"{PROJECT}/"):
        places = [(it.co_filename, line) for it, line in stack]
        refusals.append(
            Refusal(text, [it for it in places if "/torpor_runtime/" not in it[0]])
        )
    raise OSError(errno.ENETDOWN, text)


def say(line: str) -> None:
    """To the log, whatever the app has made of `sys.stderr`."""
    os.write(2, f"{line}\n".encode(errors="replace"))


def drop(reason: str) -> bool:
    """The result of a trial whose memory the host must not keep."""
    say("torpor:dropped " + " ".join(reason.split()))
    return False
