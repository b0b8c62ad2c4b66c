"""Boils a replay's history down to counts that add up over load machines."""

import json
import math
from bisect import bisect
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from plan import STARTS

# `outside` is all that no node has timed: the client's packets, and the entry's sockets.
PARTS = ["late send", "outside", "queue", "wake", "run"]
BUCKETS_PER_DOUBLING = 8
FAILED = 999


def bucket(ms: float) -> int:
    return math.ceil(math.log2(max(ms, 0.1)) * BUCKETS_PER_DOUBLING)


def bucket_ms(number: int) -> float:
    return math.inf if number == FAILED else 2 ** (number / BUCKETS_PER_DOUBLING)


def digest(history: Path, work_us: list[int], storm: set[str]) -> dict[str, Any]:
    """Keys are words and numbers, joined by `|`."""
    names, starts = list(STARTS), list(STARTS.values())
    counts: Counter[str] = Counter()
    part_ms: dict[str, float] = defaultdict(float)
    storm_ends: dict[int, float] = defaultdict(float)
    zero = None
    for line, work in zip(history.open(), work_us):
        call = json.loads(line)
        zero = call["scheduled"] if zero is None else zero
        step = names[bisect(starts, (call["scheduled"] - zero) / 1e9) - 1]
        entry, took = call["entry"], (call["end"] - call["scheduled"]) / 1e6
        ending = call["ending"]
        answer = ending.get("answered", {}) if isinstance(ending, dict) else {}
        if answer.get("replayed") or answer.get("code") == "key_reused":
            continue
        kind = "keyed" if "key" in call else "wake" if call["wake"] else "warm"
        if call["service"] in storm:
            kind, step = "storm", "storm"
            end = (call["end"] - zero) / 1e9 - STARTS["storm"]
            storm_ends[entry] = max(storm_ends[entry], round(end, 3))
        is_good = answer.get("outcome") == "success" and took <= call["timeout_ms"]
        number = bucket(took - work / 1e3) if is_good else FAILED
        counts[f"calls|{step}|{kind}|{number}"] += 1
        counts[f"entry|{step}|{entry}"] += 1
        if step == "peak" and kind == "wake":
            counts[f"entry wakes|{entry}|{number}"] += 1
        if not is_good:
            counts[f"failed at|{step}|{entry}"] += 1
            counts[f"failed as|{step}|{answer.get('code', 'late')}"] += 1
            continue
        timed = call.get("server_timing_ms", {})
        late = (call["start"] - call["scheduled"]) / 1e6
        parts = {**timed, "late send": late}
        parts["outside"] = took - sum(parts.values())
        parts["run"] = parts.get("run", 0) - work / 1e3
        for part, ms in parts.items():
            part_ms[f"{step}|{kind}|{number}|{part}"] += ms
    rounded = {name: round(ms, 1) for name, ms in part_ms.items()}
    return {"counts": counts, "part_ms": rounded, "storm_ends": storm_ends}
