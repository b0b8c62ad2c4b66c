"""Installs `requirements.txt` for the guest's interpreter. The machine's own Python runs this.

uv judges a requirement's marker by what an interpreter says of itself, and knows no platform for WASI.
So this also stands in for the interpreter, and changes that answer.
"""

import json
import os
import subprocess
import sys

MARKERS = {
    "os_name": "posix",
    "platform_machine": "wasm32",
    "platform_release": "0.0.0",
    "platform_system": "wasi",
    "platform_version": "0.0.0",
    "sys_platform": "wasi",
}
STAND_IN = ".venv/bin/python-for-wasi"


def install() -> None:
    with open(STAND_IN, "w") as file:
        file.write(
            '#!/bin/sh\nexec .venv/bin/python -I torpor_runtime/install.py "$@"\n'
        )
    os.chmod(STAND_IN, 0o755)
    # Without `--reinstall`, a local package would stay as it was.
    options = f"--quiet --exact --reinstall --python {STAND_IN} --python-version 3.14"
    command = f"uv pip install {options} --target .packages -r requirements.txt"
    os.execv(".venv/bin/uv", command.split())


def answer(arguments: list[str]) -> None:
    facts = json.loads(subprocess.check_output([sys.executable, *arguments]))
    facts["markers"].update(MARKERS)
    print(json.dumps(facts))


if sys.argv[1:]:
    answer(sys.argv[1:])
else:
    install()
