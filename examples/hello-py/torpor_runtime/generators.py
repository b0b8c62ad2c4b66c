"""Keeps track of each `random.Random` that was given no seed, so that each call can seed it anew.

Its state would otherwise be part of the snapshot, and every call would draw the same numbers.
"""

import random
from typing import Any
from weakref import WeakValueDictionary

# By identity, as a subclass need not have a hash.
unseeded: WeakValueDictionary[int, random.Random] = WeakValueDictionary()
plain_seed, plain_setstate = random.Random.seed, random.Random.setstate


def seed(self: random.Random, a: Any = None, version: int = 2) -> None:
    plain_seed(self, a, version)
    unseeded.pop(id(self), None)
    if a is None:
        unseeded[id(self)] = self


def setstate(self: random.Random, state: tuple[Any, ...]) -> None:
    plain_setstate(self, state)
    unseeded.pop(id(self), None)


def seed_anew() -> None:
    for generator in unseeded.values():
        plain_seed(generator)


def states() -> list[object]:
    return [random.Random.getstate(it) for it in unseeded.values()]


setattr(random.Random, "seed", seed)
setattr(random.Random, "setstate", setstate)
# The one behind the module's functions.
seed(vars(random)["_inst"])
