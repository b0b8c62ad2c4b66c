"""`os.access`. WASI has no permissions, so its C library allows anything for a file that exists."""

import os
import stat
from typing import Any

from .stand_ins import replace


def access(
    path: Any,
    mode: int,
    *,
    dir_fd: int | None = None,
    effective_ids: bool = False,
    follow_symlinks: bool = True,
) -> bool:
    try:
        status = os.stat(path, dir_fd=dir_fd)
        if mode & os.X_OK and not stat.S_ISDIR(status.st_mode):
            return False
        if mode & os.W_OK:
            # It changes nothing, and fails outside `/tmp`.
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns), dir_fd=dir_fd)
        if mode:
            os.close(os.open(path, os.O_RDONLY, dir_fd=dir_fd))
    except OSError:
        return False
    return True


def adapt(module: Any) -> None:
    replace(module, "access", access)
