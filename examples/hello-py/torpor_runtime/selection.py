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
OF_TOOLS = """
    .git .hg .svn __pycache__ node_modules .DS_Store .*_cache/ .gitignore .torporignore
    /.build /.packages /.torpor /.wit /app.wasm /entry.py /torpor_runtime /torpor.toml /wit
""".split()
PRIVATE = """
    *.env *.key *.p12 *.pfx *.jks *.keystore id_rsa* id_ecdsa* id_ed25519* *.tfstate* *.tfvars
    secrets secrets.* credentials credentials.* *.db *.sqlite *.sqlite3 *.log /*.wasm !*.py
""".split()
PRIVATE_KEY = re.compile(rb"-----BEGIN [A-Z ]*PRIVATE KEY")
SEARCHED_BYTES = 64 << 10


class Rules:
    """Patterns as in `.gitignore`, each for the paths below its folder."""

    def __init__(self) -> None:
        self.rules: list[tuple[re.Pattern[str], bool, bool]] = []

    def add(self, folder: str, lines: list[str]) -> "Rules":
        for line in map(str.rstrip, lines):
            if line.strip("!/") and not line.startswith("#"):
                pattern = line.removeprefix("!").removeprefix("\\").rstrip("/")
                pattern = pattern.lstrip("/") if "/" in pattern else f"**/{pattern}"
                whole = f"{glob.escape(folder)}/{pattern}"
                text = translate(whole, recursive=True, include_hidden=True)
                self.rules.append((re.compile(text), line[-1] == "/", line[0] != "!"))
        return self

    def add_file(self, folder: str, name: str) -> "Rules":
        if os.path.isfile(path := f"{folder}/{name}"):
            with open(path, encoding="utf-8-sig", errors="replace") as file:
                self.add(folder, file.readlines())
        return self

    def excludes(self, path: str, is_folder: bool) -> bool | None:
        """By the last rule that matches, if any does."""
        for pattern, needs_folder, excludes in reversed(self.rules):
            if (is_folder or not needs_folder) and pattern.match(path):
                return excludes
        return None


class Selection:
    """It must enter each folder before it is asked about what that holds."""

    def __init__(self) -> None:
        self.own = Rules().add_file(PROJECT, OWN_RULES)
        self.of_tools = Rules().add(PROJECT, OF_TOOLS)
        self.private = Rules().add(PROJECT, PRIVATE)
        self.of_git = Rules()

    def enter(self, folder: str) -> None:
        self.of_git.add_file(folder, ".gitignore")

    def is_absent(self, path: str, is_folder: bool) -> bool:
        if (is_excluded := self.own.excludes(path, is_folder)) is not None:
            return is_excluded
        is_venv = is_folder and os.path.exists(f"{path}/pyvenv.cfg")
        return is_venv or bool(self.of_tools.excludes(path, is_folder))

    def why_withheld(self, path: str, is_folder: bool) -> str | None:
        if self.own.excludes(path, is_folder) is False:
            return None
        name = os.path.basename(path)
        if name.startswith(".") and name != ".well-known":
            return "it is hidden"
        if self.of_git.excludes(path, is_folder):
            return "git ignores it"
        is_package = is_folder and os.path.exists(f"{path}/__init__.py")
        if self.private.excludes(path, is_folder) and not is_package:
            return "it may be private"
        if not is_folder and not name.endswith(".py"):
            with open(path, "rb") as file:
                if PRIVATE_KEY.search(file.read(SEARCHED_BYTES)):
                    return "it holds a private key"
        return None
