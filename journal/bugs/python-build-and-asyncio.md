# Python: `asyncio.run` was denied, markers were Linux's, and the build crashed

**Found by** trying what users of other runtimes report.

| What | Cause | Fix |
|---|---|---|
| `asyncio.run` raised `PermissionError` | The loop makes a pair of sockets, so that threads and signals can wake it. On WASI that binds a port. | Neither exists here, so the loop has no pair. With no socket it sleeps, and a wait that nothing can end is a `RuntimeError`. |
| `six; sys_platform == "wasi"` was left out | uv asks the build's interpreter for its markers. It has no platform for WASI, and Pyodide's says `emscripten`. | `install.py` stands in for that interpreter, and changes the answer. Wheels are still chosen for the builder, as their pure parts often suffice, where a source package would need a compiler. |
| `KeyError: 'pydantic_core'` | The scan of imports asked for the path of a package whose import had failed. | The scan is [deleted](../python-files.md). |

**Test.** `a_call_has_its_files_and_is_told_of_those_that_were_left_out` has all three.
