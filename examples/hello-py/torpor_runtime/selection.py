"""Decides which of a project's files go into its component.

A file that may be private is *withheld*: a call sees its name, and gets an error that says how to include it.
Only what `.torporignore` names, and what tools have made, is not there at all.
"""

import glob
import os
import re

from .archives import PROJECT

translate = getattr(glob, "translate")
OWN_RULES = ".torporignore"
# Where the interpreter has the project's `.packages`.
PACKAGES = "/1"
OF_TOOLS = """
    .git .hg .svn __pycache__ node_modules .DS_Store .*_cache/ .gitignore .torporignore
    /.build /.packages /.torpor /.wit /app.wasm /entry.py /torpor_runtime /torpor.toml /wit
""".split()
PRIVATE = """
    *.env *.key *.p12 *.pfx *.jks *.keystore id_rsa* id_ecdsa* id_ed25519* *.tfstate* *.tfvars
    secrets secrets.* *.secrets client_secret*.json credentials credentials.* *.credentials
    *.db *.sqlite *.sqlite3 *.*-journal *.*-wal *.log *.log.[0-9]* *~ *.bak /*.wasm !*.py
""".split()
PRIVATE_CONTENTS = {
    "a private key": re.compile(rb"-----BEGIN [A-Z ]*PRIVATE KEY"),
    "a token of Torpor": re.compile(rb"torpor_[\w-]*[0-9a-f]{64}"),
    "the password of a package's source": re.compile(
        rb"(?:index-url[ =]|-i |git\+|@) *https?://[^/\s]+@"
    ),
}
SEARCHED_BYTES = 64 << 10


def lines_of(path: str) -> list[str]:
    if not os.path.isfile(path):
        return []
    with open(path, encoding="utf-8-sig", errors="replace") as file:
        return file.read().split("\n")


def as_glob(pattern: str) -> str:
    """Git also has escapes, and `[^`."""
    return re.sub(r"\\(.)|\[\^", lambda it: glob.escape(it[1] or "") or "[!", pattern)


class Rules:
    """Patterns as in `.gitignore`, each for the paths below its folder."""

    def __init__(self) -> None:
        self.rules: list[tuple[re.Pattern[str], bool, bool]] = []

    def add(self, folder: str, lines: list[str]) -> "Rules":
        for line in (re.sub(r"(?<!\\)\s+$", "", it) for it in lines):
            if line.strip("!/") and not line.startswith("#"):
                pattern = as_glob(line.removeprefix("!").rstrip("/"))
                pattern = pattern.lstrip("/") if "/" in pattern else f"**/{pattern}"
                whole = f"{glob.escape(folder)}/{pattern}"
                text = translate(whole, recursive=True, include_hidden=True)
                self.rules.append((re.compile(text), line[-1] == "/", line[0] != "!"))
        return self

    def add_file(self, folder: str, name: str) -> "Rules":
        return self.add(folder, lines_of(f"{folder}/{name}"))

    def excludes(self, path: str, is_folder: bool) -> bool | None:
        """By the last rule that matches, if any does."""
        for pattern, needs_folder, excludes in reversed(self.rules):
            if (is_folder or not needs_folder) and pattern.match(path):
                return excludes
        return None


def rules_for_packages() -> Rules:
    """Only the lines that name the packages' folder, as `tests/` is meant for the project."""
    lines = lines_of(f"{PROJECT}/{OWN_RULES}")
    named = filter(None, (re.match(r"(!?)/?\.packages(/.+)", it) for it in lines))
    return Rules().add(PACKAGES, [it[1] + it[2] for it in named])


class Selection:
    """A link counts both as what its name says and as what it leads to."""

    def __init__(self) -> None:
        self.own = Rules().add_file(PROJECT, OWN_RULES)
        self.of_tools = Rules().add(PROJECT, OF_TOOLS)
        self.private = Rules().add(PROJECT, PRIVATE)
        self.of_git = Rules().add_file(PROJECT, ".gitignore")
        # Those whose `.gitignore` has been read.
        self.entered = {PROJECT}

    def enter(self, folder: str) -> None:
        if folder not in self.entered:
            self.enter(os.path.dirname(folder))
            self.entered.add(folder)
            self.of_git.add_file(folder, ".gitignore")

    def is_absent(self, path: str, is_folder: bool) -> bool:
        if (is_excluded := self.own.excludes(path, is_folder)) is not None:
            return is_excluded
        is_venv = is_folder and os.path.exists(f"{path}/pyvenv.cfg")
        return is_venv or bool(self.of_tools.excludes(path, is_folder))

    def why_withheld(self, path: str, is_folder: bool) -> str | None:
        if self.own.excludes(path, is_folder) is False:
            return None
        if reason := self.why_private(path, is_folder):
            return reason
        # The folders that it shares with its target, or with its own folder's, have been judged.
        judged = (f"{path}/", f"{os.path.realpath(os.path.dirname(path))}/")
        target = os.path.realpath(path)
        while not any(it.startswith(f"{target}/") for it in judged):
            if self.is_absent(target, is_folder) or self.why_private(target, is_folder):
                return f"it leads to {target.removeprefix(f'{PROJECT}/')}"
            target, is_folder = os.path.dirname(target), True
        return None

    def why_private(self, path: str, is_folder: bool) -> str | None:
        if self.own.excludes(path, is_folder) is False:
            return None
        folder, name = os.path.split(path)
        if name.startswith(".") and name != ".well-known":
            return "it is hidden"
        self.enter(folder)
        if self.of_git.excludes(path, is_folder):
            return "git ignores it"
        if is_folder and os.path.exists(f"{path}/operator.token"):
            return "it is a cluster's folder"
        is_package = is_folder and os.path.exists(f"{path}/__init__.py")
        if self.private.excludes(path.lower(), is_folder) and not is_package:
            return "it may be private"
        if not is_folder and not name.endswith(".py"):
            with open(path, "rb") as file:
                start = file.read(SEARCHED_BYTES)
            for kind, pattern in PRIVATE_CONTENTS.items():
                if pattern.search(start):
                    return f"it holds {kind}"
        return None
