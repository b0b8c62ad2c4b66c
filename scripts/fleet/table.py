"""Prints where the time went, from every machine's results."""

import gzip
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import correlation, fmean
from typing import Any

from digest import FAILED, PARTS, bucket_ms
from plan import RUNS, STARTS, STEPS
from watch import CPU_STATES

RUNNING = ["front runs", "hosts runs", "compilers runs", "other runs", "bench runs"]
WAITING = ["front waits", "hosts waits", "other waits"]
USES = [*RUNNING, "softirq", "steal", "iowait", "idle", *WAITING, "disk", "KiB sent"]


def rank(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * share) - 1]


def rank_bucket(counts: dict[int, float], share: float) -> int:
    wanted, passed = sum(counts.values()) * share, 0.0
    for number in sorted(counts):
        passed += counts[number]
        if passed >= wanted:
            break
    return number


def head(title: str, *columns: str) -> None:
    print(f"\n| {' | '.join([title, *columns])} |\n{'|---' * (len(columns) + 1)}|")


def row(*cells: object) -> None:
    texts = (f"{it:.3g}" if isinstance(it, float) and it < 100 else it for it in cells)
    whole = (f"{it:.0f}" if isinstance(it, float) else str(it) for it in texts)
    print(f"| {' | '.join(whole)} |")


def use(machine: Any, start: float, end: float) -> dict[str, float]:
    """In percent of one core, or of the disk's time. Bytes are for each second."""
    readings = machine["readings"]
    earlier = [it for it in readings if it["at"] <= start + 0.5]
    first = earlier[-1] if earlier else readings[0]
    later = [it for it in readings if it["at"] > first["at"]]
    last = min(later, key=lambda it: abs(it["at"] - end))
    seconds = last["at"] - first["at"]
    used = {
        it: (last.get(it, 0) - first.get(it, 0)) / seconds / 10
        for it in USES + CPU_STATES
    }
    return {**used, "KiB sent": used["KiB sent"] * 10}


def mean_use(machines: Iterable[Any], start: float, end: float) -> list[float]:
    uses = [use(it, start, end) for it in machines]
    return [fmean(it[name] for it in uses) for name in USES]


class Run:
    """The sums of all load machines."""

    def __init__(self, name: str, loads: list[Any]) -> None:
        self.name, self.start = name, loads[0]["phases"][name][0] + 0.2
        self.sums: dict[str, float] = defaultdict(float)
        self.storm_ends: dict[int, float] = defaultdict(float)
        for run in (it["runs"][name] for it in loads if name in it["runs"]):
            for key, value in [*run["counts"].items(), *run["part_ms"].items()]:
                self.sums[key] += value
            for entry, end in run["storm_ends"].items():
                self.storm_ends[int(entry)] = max(self.storm_ends[int(entry)], end)

    def under(self, prefix: str) -> dict[str, float]:
        pairs = self.sums.items()
        return {key[len(prefix) :]: n for key, n in pairs if key.startswith(prefix)}

    def numbered(self, prefix: str) -> dict[int, float]:
        return {int(key): value for key, value in self.under(prefix).items()}

    def window(self, step: str) -> tuple[float, float]:
        seconds = next(seconds for name, seconds, _ in STEPS if name == step)
        return self.start + STARTS[step], self.start + STARTS[step] + seconds

    def show_steps(self) -> None:
        kinds = ["wake", "warm", "keyed"]
        times = [f"{kind} p50 / p99" for kind in kinds]
        head(
            self.name,
            "Calls a second",
            "Good, %",
            *times,
            "Failed as",
            "Worst 1% of entries",
        )
        for step, seconds, _ in STEPS:
            calls = sum(self.under(f"calls|{step}|").values())
            failed = sorted(self.under(f"failed at|{step}|").values())
            entries = math.ceil(len(self.under(f"entry|{step}|")) / 100)
            causes = Counter(self.under(f"failed as|{step}|")).most_common(3)
            row(
                step,
                calls / seconds,
                f"{100 - 100 * sum(failed) / calls:.3f}",
                *(self.percentiles(step, kind) for kind in kinds),
                ", ".join(f"{cause} {count:.0f}" for cause, count in causes),
                f"{sum(failed[-entries:]) / max(1, sum(failed)):.0%} of failures",
            )
        storm = self.numbered("calls|storm|storm|")
        good = 100 - 100 * storm.get(FAILED, 0) / sum(storm.values())
        times = [self.percentiles("storm", "storm")]
        row(
            "the storm's own",
            sum(storm.values()),
            f"{good:.3f}",
            *times,
            "",
            "",
            "",
            "",
        )

    def percentiles(self, step: str, kind: str) -> str:
        counts = self.numbered(f"calls|{step}|{kind}|")
        times = (bucket_ms(rank_bucket(counts, it)) for it in [0.5, 0.99] if counts)
        return " / ".join(f"{it:.3g}" for it in times)

    def show_parts(self) -> None:
        head(f"{self.name}: mean ms of good calls", "All", *PARTS)
        for step, kind in [("peak", "wake"), ("peak", "keyed"), ("storm", "storm")]:
            counts = self.numbered(f"calls|{step}|{kind}|")
            counts.pop(FAILED, None)
            for label, least, most in [("typical", 0.4, 0.6), ("slowest 1%", 0.99, 1)]:
                chosen = range(
                    rank_bucket(counts, least), rank_bucket(counts, most) + 1
                )
                calls = sum(counts.get(it, 0) for it in chosen)
                parts = [
                    sum(self.sums[f"{step}|{kind}|{it}|{part}"] for it in chosen)
                    / calls
                    for part in PARTS
                ]
                row(f"{kind}, {label}", sum(parts), *parts)

    def show_entries(self, nodes: dict[int, Any]) -> None:
        """Groups the nodes by the p99 of the wakes that entered at each."""
        wakes = {it: self.numbered(f"entry wakes|{it}|") for it in nodes}
        p99 = {it: bucket_ms(rank_bucket(n, 0.99)) for it, n in wakes.items() if n}
        ordered, window = sorted(p99, key=lambda it: p99[it]), self.window("peak")
        everyone = self.numbered("calls|peak|wake|")
        slow_from = rank_bucket(everyone, 0.99)
        slow = {
            it: sum(n for at, n in wakes[it].items() if at >= slow_from) for it in p99
        }
        calls = self.numbered("entry|peak|")
        columns = [
            "Highest wake p99",
            "Of the slowest 1%",
            "Calls a second",
            "Fixed work, ms",
        ]
        head(f"{self.name}: entries at the peak", *columns, *USES)
        for least, most in [(0, 0.5), (0.5, 0.9), (0.9, 0.99), (0.99, 1)]:
            if group := ordered[round(least * len(p99)) : round(most * len(p99))]:
                row(
                    f"{least:.0%} to {most:.0%}",
                    p99[group[-1]],
                    f"{sum(slow[it] for it in group) / sum(slow.values()):.0%}",
                    fmean(calls[it] for it in group) / (window[1] - window[0]),
                    fmean(nodes[it]["hash_ms"] for it in group),
                    *mean_use((nodes[it] for it in group), *window),
                )
        tails = [math.log(min(p99[it], 1000)) for it in ordered]
        causes = {
            "stolen time": [use(nodes[it], *window)["steal"] for it in ordered],
            "the time of fixed work": [nodes[it]["hash_ms"] for it in ordered],
            "calls": [calls[it] for it in ordered],
        }
        varied = {name: it for name, it in causes.items() if len(set(it)) > 1}
        found = (f"{name} {correlation(tails, it):.2f}" for name, it in varied.items())
        print(f"\nThe logarithm of an entry's p99 correlates with: {', '.join(found)}")


def show_phases(nodes: dict[int, Any], loads: list[Any], runs: list[Run]) -> None:
    ends: dict[str, dict[int, float]] = defaultdict(dict)
    starts = {name: times[0] for name, times in loads[0]["phases"].items()}
    for index, machine in [*nodes.items(), *enumerate(loads, len(nodes))]:
        for name, times in machine["phases"].items():
            ends[name].update({index: end - times[0] for end in times[1:]})
    for run in runs:
        starts[f"storm, {run.name}"] = run.start + STARTS["storm"]
        ends[f"storm, {run.name}"] = run.storm_ends
    phases = {name: it for name, it in ends.items() if it}
    head("Seconds until machines were done", "Half", "90%", "Last")
    for name, seconds in phases.items():
        row(name, *(rank(seconds.values(), it) for it in [0.5, 0.9, 1]))

    head("Nodes, % of a core", *USES)
    for name, seconds in phases.items():
        most = rank(seconds.values(), 0.9)
        window = starts[name], starts[name] + most
        row(f"{name}, up to 90%", *mean_use(nodes.values(), *window))
        if last := [nodes[it] for it in nodes if seconds.get(it, 0) > most]:
            row("its last tenth then", *mean_use(last, *window))
    for run in runs:
        for step, _, _ in STEPS:
            row(f"{step}, {run.name}", *mean_use(nodes.values(), *run.window(step)))
    head("Load machines, % of a core", *USES)
    row("import", *mean_use(loads, starts["import"], starts["adoption"]))
    for run in runs:
        for step in ["peak", "3 times"]:
            row(f"{step}, {run.name}", *mean_use(loads, *run.window(step)))


def show(results: list[Path]) -> None:
    files = [file for folder in results for file in folder.rglob("*.json.gz")]
    machines = [json.loads(gzip.decompress(it.read_bytes())) for it in files]
    nodes = {
        int(it["name"][5:]): it for it in machines if it["name"].startswith("node")
    }
    loads = [it for it in machines if it["name"].startswith("load")]
    runs = [Run(name, loads) for name in RUNS]
    exits = Counter(code for it in loads for code in it["exits"].values())
    print(
        f"{len(nodes)} nodes and {len(loads)} load machines. Replays' exit codes: {dict(exits)}"
    )
    show_phases(nodes, loads, runs)
    for run in runs:
        run.show_steps()
        run.show_parts()
        # Each load machine calls all nodes alike, and a starved one times its own waits.
        stolen = {it["name"]: use(it, *run.window("peak"))["steal"] for it in loads}
        ordered = sorted(loads, key=lambda it: stolen[it["name"]])
        calm = Run(run.name, ordered[: math.ceil(len(loads) / 2)])
        print(
            "\nFrom the half of the load machines that lost the least time at the peak:"
        )
        calm.show_steps()
        calm.show_parts()
        calm.show_entries(nodes)
        causes: Counter[str] = Counter()
        for line in (
            it for node in nodes.values() for it in node["refusals"].get(run.name, [])
        ):
            metric, _, count = line.rpartition(" ")
            causes[metric] += int(float(count))
        head(f"{run.name}: the nodes' counters", "Count")
        for metric, total in causes.most_common(8):
            row(metric, total)
