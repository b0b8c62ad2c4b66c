"""What stands between a Python app and the engine. `entry` is where the engine comes in."""

import _ssl

# Before `socket` takes its names from `_socket`, and `ssl` from `_ssl`.
from . import sockets  # noqa: F401

# The engine has this module from Python 3.13, which has the feature and not its flag.
vars(_ssl).update(HAS_PHA=True)
