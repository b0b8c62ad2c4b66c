"""Replaces functions that the interpreter has built in."""

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any


class StandIn:
    """Like a built-in function, it becomes no method in a class, and is copied and pickled by name."""

    def __init__(self, name: str, function: "Callable[..., Any]") -> None:
        self.name, self.function = name, function

    def __call__(self, *arguments: "Any", **named: "Any") -> "Any":
        return self.function(*arguments, **named)

    def __reduce__(self) -> str:
        return self.name


def replace(module: object, name: str, function: "Callable[..., Any]") -> None:
    stand_in, plain = StandIn(name, function), getattr(module, name)
    for key in ["__module__", "__name__", "__qualname__", "__doc__"]:
        setattr(stand_in, key, getattr(plain, key))
    setattr(stand_in, "__wrapped__", plain)
    setattr(module, name, stand_in)
