"""Makes each call look like a process that was forked from the build.

Packages renew their counters and random state when the process ID changes, or in a hook of
`os.register_at_fork`. With neither, every call would make the same IDs.
"""

import os
import sys
import time
import traceback
from collections.abc import Callable

from .stand_ins import replace

Hook = Callable[[], object]

pid = BUILD_PID = os.getpid()
hooks: list[Hook] = []


def register_at_fork(
    *,
    before: Hook | None = None,
    after_in_child: Hook | None = None,
    after_in_parent: Hook | None = None,
) -> None:
    hooks[:] = filter(None, [before, *hooks, after_in_child])


def missing_from_os(name: str) -> object:
    # The library's own hooks renew locks, with methods that this interpreter lacks.
    asker = sys._getframe(1).f_globals.get("__name__", "").partition(".")[0]
    if name == "register_at_fork" and asker not in sys.stdlib_module_names:
        return register_at_fork
    raise AttributeError(f"module 'os' has no attribute {name!r}")


def no_processor_time() -> None:
    raise OSError("there is no clock of processor time here: use time.perf_counter")


def enter_child() -> None:
    global pid
    pid = max(int.from_bytes(os.urandom(4)) >> 1, BUILD_PID + 1)
    for hook in hooks[:]:
        try:
            hook()
        except Exception:
            traceback.print_exc()


vars(os).update(__getattr__=missing_from_os)
replace(os, "getpid", lambda: pid)
# The interpreter's own would count waits too.
for name in ["process_time", "process_time_ns"]:
    replace(time, name, no_processor_time)
