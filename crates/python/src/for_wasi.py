"""Stands in for the interpreter that uv asks about itself, as uv knows no platform for WASI.

So the markers of requirements are judged for the engine.
"""

import json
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

facts = json.loads(subprocess.check_output([sys.executable, *sys.argv[1:]]))
facts["markers"].update(MARKERS)
print(json.dumps(facts))
