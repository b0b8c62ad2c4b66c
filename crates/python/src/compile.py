"""Runs in the engine. `given` has paths and sources in turn, and `result` their bytecode, each after its length."""

import _frozen_importlib_external as importer
import _warnings
import marshal

given: bytes = globals()["given"]
# No import checks the source, as that cannot change.
HEAD = importer.MAGIC_NUMBER + (1).to_bytes(4, "little") + bytes(8)

_warnings.filters.insert(0, ("ignore", None, Warning, None, 0))
pieces, start, result = [], 0, b""
while start < len(given):
    end = start + 4 + int.from_bytes(given[start : start + 4], "little")
    pieces.append(given[start + 4 : end])
    start = end
for path, source in zip(pieces[::2], pieces[1::2]):
    try:
        code = HEAD + marshal.dumps(
            compile(source, path.decode(), "exec", dont_inherit=True)
        )
    except Exception:
        code = b""
    result += len(code).to_bytes(4, "little") + code
