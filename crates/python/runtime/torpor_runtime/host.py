"""Refuses what only a call can do, and remembers that it has."""

import errno
import sys
import traceback

import _torpor

# Each with the places that have led to it. A warm-up that has caught one may have kept a wrong fallback.
refusals: list[str] = []


def require(deed: str) -> None:
    if not _torpor.is_in_call():
        text = f"only a real call can {deed}"
        frames = reversed([*traceback.walk_stack(sys._getframe(1))])
        places = ((it.f_code.co_filename, line) for it, line in frames)
        shown = (
            f'  File "{file}", line {line}'
            for file, line in places
            if "/torpor_runtime/" not in file
        )
        refusals.append("\n".join([f"{text}:", *shown]))
        raise OSError(errno.ENETDOWN, text)
