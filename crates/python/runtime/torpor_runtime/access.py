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
        is_folder = stat.S_ISDIR(os.stat(path, dir_fd=dir_fd).st_mode)
        if mode & os.W_OK or (mode & os.X_OK and not is_folder):
            return False
        if mode:
            os.close(os.open(path, os.O_RDONLY, dir_fd=dir_fd))
    except OSError:
        return False
    return True


def adapt(module: Any) -> None:
    replace(module, "access", access)
