"""Keeps track of each `random.Random` that was given no seed, so that each call can seed it anew.

Its state would otherwise be part of the snapshot, and every call would draw the same numbers.
"""

import os
import random
from typing import Any
from weakref import WeakValueDictionary

# By identity, as a subclass need not have a hash.
unseeded: WeakValueDictionary[int, random.Random] = WeakValueDictionary()
# The hashes of the states that were read from those. A generator that gets one is a copy, with no seed either.
unseeded_states: set[int] = set()
plain_seed = random.Random.seed
plain_getstate, plain_setstate = random.Random.getstate, random.Random.setstate


def seed(self: random.Random, a: Any = None, version: int = 2) -> None:
    plain_seed(self, a, version)
    unseeded.pop(id(self), None)
    if a is None:
        unseeded[id(self)] = self


def getstate(self: random.Random) -> tuple[Any, ...]:
    state = plain_getstate(self)
    if id(self) in unseeded:
        unseeded_states.add(hash(state[1]))
    return state


def setstate(self: random.Random, state: tuple[Any, ...]) -> None:
    plain_setstate(self, state)
    unseeded.pop(id(self), None)
    if hash(state[1]) in unseeded_states:
        unseeded[id(self)] = self


def seed_anew() -> None:
    for generator in unseeded.values():
        # Always of one length, so that a warm-up leaves the same heap with any seed.
        plain_seed(generator, int.from_bytes(b"\1" + os.urandom(32)))


def forget_seeds() -> None:
    """So that a snapshot does not depend on them."""
    for generator in unseeded.values():
        plain_seed(generator, 0)


setattr(random.Random, "seed", seed)
setattr(random.Random, "getstate", getstate)
setattr(random.Random, "setstate", setstate)
# The one behind the module's functions.
seed(vars(random)["_inst"])
