"""Usage: notices.py SOURCES

Prints the licence notices of the libraries in the engine. Where one offers a choice, that is MIT.
"""

import json
import re
import subprocess
import sys
from pathlib import Path


def cargo(words: str) -> str:
    return subprocess.check_output(["cargo", *words.split(), "--locked"], text=True)


def notice(folder: Path, licence: str) -> str:
    pattern = re.compile("licen[cs]e|copying|copyright|notice", re.I)
    files = sorted(
        it for it in folder.iterdir() if pattern.match(it.name) and it.is_file()
    )
    has_mit = any("mit" in it.name.lower() for it in files)
    texts = (
        it.read_text().strip()
        for it in files
        if not (has_mit and "apache" in it.name.lower())
    )
    return "\n\n".join(texts) or f"Licensed under {licence}."


sources = Path(sys.argv[1])
linked = cargo("tree --target wasm32-wasip2 --edges normal,no-proc-macro --prefix none")
notices = {
    it["name"]: notice(Path(it["manifest_path"]).parent, it["license"])
    for it in json.loads(cargo("metadata --format-version 1"))["packages"]
    if f"\n{it['name']} v{it['version']}" in linked
} | {
    "CPython": notice(sources / "cpython/library", "PSF-2.0"),
    "Expat, HACL*, libmpdec, mimalloc and others in CPython": (
        sources / "debian/cpython/Doc/license.rst"
    ).read_text(),
    "SQLite": "It is in the public domain.",
    "wasi-libc": "Licensed under MIT, and in parts under BSD-2-Clause and CC0-1.0.",
    "OpenSSL": notice(sources / "debian/openssl", "Apache-2.0"),
    "libpq": notice(sources / "debian/postgresql", "PostgreSQL"),
    "certifi": notice(next(sources.glob("pypi/data/certifi-*/licenses")), "MPL-2.0"),
    "The time zone database": "It is in the public domain.",
}
print(
    "The Python engine, which is in torpor and in each component that it builds from Python, holds these libraries."
)
for text in dict.fromkeys(notices.values()):
    print(
        f"\n==== {', '.join(name for name, it in notices.items() if it == text)}\n\n{text}"
    )
