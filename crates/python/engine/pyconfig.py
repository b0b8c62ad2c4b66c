"""Usage: pyconfig.py SYSCONFIGDATA HOST_PYCONFIG

Prints the `pyconfig.h` that CPython was built with. Its library has the values, and the host's header their names.
"""

import re
import runpy
import sys
from pathlib import Path

values = runpy.run_path(sys.argv[1])["build_time_vars"]
names = re.findall(
    r"^\s*(?:/\* )?#\s*(?:define|undef) (\w+)", Path(sys.argv[2]).read_text(), re.M
)
print("#pragma once\n#define _GNU_SOURCE 1")
for name in sorted(set(names)):
    if values.get(name):
        print(f"#define {name} {values[name]}")
