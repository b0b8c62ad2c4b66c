"""Keeps all that a call may import.

A component has no files, and so only the modules that were loaded at build time. This follows
their `import` statements, also those inside functions, and the names that they compute within a
package. It keeps what those name as compressed bytecode. A call unpacks only what it imports.
"""

import dis
import encodings
import marshal
import os
import pkgutil
import re
import sys
import zlib
from collections.abc import Callable, Iterator, Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import CodeType, ModuleType
from typing import Any

# The interpreter imports these by itself, where no statement shows it.
HIDDEN = ["_pylong", "_strptime", "numbers", "traceback", "warnings"]
# The library needs these only if it lacks their versions in C, or is run from a shell.
NEEDLESS = {"_py_abc", "_pydatetime", "doctest", "site"}
# The library's functions import these for tests, tools, files and sockets. They would make
# every service 1 MB larger, so they are kept only if other code names them.
TOOLS = {
    *("argparse", "codeop", "difflib", "getopt", "pdb", "py_compile"),
    *("pydoc", "rlcompleter", "statistics", "tracemalloc", "unittest"),
    *("importlib.metadata", "importlib.readers", "subprocess", "tarfile"),
    *("urllib.request", "webbrowser", "zipfile"),
}
LIBRARY = (os.path.dirname(encodings.__path__[0]) + os.sep, "frozen")
# Such as `tables.x%03x`, or what stands before the first field of an f-string.
NAME_TEMPLATE = re.compile(r"((?:\w+\.)+)(\w*)(?:$|[%{])")

# By name: its path, whether it is a package, and its code, which a namespace package lacks.
modules: dict[str, tuple[str, bool, bytes]] = {}

# By name: what changes a module once it has loaded.
adapters: dict[str, Callable[[Any], None]] = {}


def adapt(wanted: dict[str, Callable[[Any], None]]) -> None:
    adapters.update(wanted)
    for name in adapters.keys() & sys.modules.keys():
        adapters.pop(name)(sys.modules[name])


def run_adapter(module: ModuleType) -> None:
    if adapter := adapters.pop(module.__name__, None):
        adapter(module)


def exec_file(loader: SourceFileLoader, module: ModuleType) -> None:
    super(SourceFileLoader, loader).exec_module(module)
    run_adapter(module)


setattr(SourceFileLoader, "exec_module", exec_file)


class Kept:
    """Finds and loads the kept modules."""

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name not in modules:
            return None
        origin, is_package, _ = modules[name]
        spec = ModuleSpec(name, self, origin=origin, is_package=is_package)  # type: ignore[arg-type]
        spec.has_location = True
        return spec

    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, module: ModuleType) -> None:
        if packed := modules[module.__name__][2]:
            exec(marshal.loads(zlib.decompress(packed)), vars(module))
        run_adapter(module)


def find(name: str) -> ModuleSpec | None:
    """Runs no module, not even the packages around it."""
    if name in sys.modules:
        return getattr(sys.modules[name], "__spec__", None)
    parent, _, last = name.rpartition(".")
    if not parent:
        return PathFinder.find_spec(name)
    around = find(parent)
    folders = around and around.submodule_search_locations
    # By its last part alone, or a namespace package would ask for its loaded parent.
    return PathFinder.find_spec(last, list(folders)) if folders else None


def code_of(spec: ModuleSpec) -> CodeType | None:
    try:
        return spec.loader.get_code(spec.name)  # type: ignore[union-attr,no-any-return]
    except (AttributeError, ImportError, SyntaxError):
        return None


def computed_by(code: CodeType) -> Iterator[str]:
    """The modules whose names begin as one of its texts does, if it imports by name."""
    if not {"__import__", "import_module"}.isdisjoint(code.co_names):
        texts = (it for it in code.co_consts if isinstance(it, str))
        for template in filter(None, map(NAME_TEMPLATE.match, texts)):
            package, start = template.groups()
            spec = find(package[:-1])
            folders = spec and spec.submodule_search_locations or []
            names = (it.name for it in pkgutil.iter_modules(folders))
            yield from (package + it for it in names if it.startswith(start))


def imported_by(code: CodeType, package: str, unwanted: set[str]) -> Iterator[str]:
    """The names that it may import. Some are no modules."""
    # The runtime names by texts just what is not to be kept.
    if package != __package__:
        yield from computed_by(code)
    if dis.opmap["IMPORT_NAME"] in code.co_code[::2]:
        # The two values before an import are its level and its members.
        level: Any = None
        members: Any = None
        for step in dis.get_instructions(code):
            if step.opname == "IMPORT_NAME":
                base = package.rsplit(".", level - 1)[0] if level else ""
                name = ".".join(filter(None, [base, step.argval]))
                names = [name, *(f"{name}.{it}" for it in members or ())]
                is_late = code.co_name != "<module>"
                if not (is_late and unwanted.intersection(names)):
                    yield from names
            if step.opname != "EXTENDED_ARG":
                level, members = members, step.argval
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from imported_by(inner, package, unwanted)


def formats_of_django() -> list[str]:
    """Django computes these names, and takes American formats if it finds no module."""
    settings = getattr(sys.modules.get("django.conf"), "settings", None)
    if settings is None:
        return []
    own = settings.configured and settings.FORMAT_MODULE_PATH or []
    names = []
    for package in ["django.conf.locale", *([own] if isinstance(own, str) else own)]:
        spec = find(package)
        for folder in spec and spec.submodule_search_locations or ():
            names += [f"{package}.{it}.formats" for it in os.listdir(folder)]
    return names


def keep() -> None:
    codecs = [f"encodings.{it[:-3]}" for it in os.listdir(encodings.__path__[0])]
    wanted = [*sys.modules, *HIDDEN, *codecs, *formats_of_django()]
    seen = {"", "entry", __name__, *NEEDLESS}
    while wanted:
        name = wanted.pop()
        spec = None if name in seen else find(name)
        seen.add(name)
        if not spec:
            continue
        origin, code = spec.origin or "", code_of(spec)
        is_package = spec.submodule_search_locations is not None
        wanted.append(parent := name.rpartition(".")[0])
        if code:
            unwanted = TOOLS if origin.startswith(LIBRARY) else set()
            wanted += imported_by(code, name if is_package else parent, unwanted)
        if name not in sys.modules and (code or is_package):
            packed = zlib.compress(marshal.dumps(code), 9) if code else b""
            modules[name] = (origin, is_package, packed)
    sys.meta_path.append(Kept())
