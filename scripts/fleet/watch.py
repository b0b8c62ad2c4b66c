"""Reads once a second what a machine's cores and disk have done, as totals in milliseconds."""

import os
import threading
import time
from collections import Counter
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
# The first that a process's command line has. All else is `other`, such as a tunnel.
KINDS = {
    "cell-host": "hosts",
    "compiler": "compilers",
    "node\0run": "front",
    "torpor-bench": "bench",
    "scripts/fleet": "bench",
}


class Watch:
    def __init__(self) -> None:
        self.readings: list[dict[str, float]] = []
        self.totals: Counter[str] = Counter()
        self.threads: dict[str, list[int]] = {}
        threading.Thread(target=self.run, daemon=True).start()

    def run(self) -> None:
        while True:
            self.read_threads()
            threads = {name: ns // 1_000_000 for name, ns in self.totals.items()}
            self.readings.append({"at": round(time.time(), 2), **machine(), **threads})
            time.sleep(1 - time.time() % 1)

    def read_threads(self) -> None:
        for process in filter(str.isdigit, os.listdir("/proc")):
            try:
                command = Path(f"/proc/{process}/cmdline").read_text()
                kind = next((KINDS[it] for it in KINDS if it in command), "other")
                for thread in os.listdir(f"/proc/{process}/task"):
                    with open(f"/proc/{process}/task/{thread}/schedstat") as file:
                        now = list(map(int, file.read().split()))
                    before = self.threads.get(thread, [0, 0])
                    self.threads[thread] = now
                    self.totals[f"{kind} runs"] += max(0, now[0] - before[0])
                    self.totals[f"{kind} waits"] += max(0, now[1] - before[1])
            except (OSError, UnicodeDecodeError):
                continue


def machine() -> dict[str, int]:
    ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    tick_ms = 1000 // os.sysconf("SC_CLK_TCK")
    disks = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    links = map(str.split, Path("/proc/net/dev").read_text().splitlines()[2:])
    return {
        **{state: int(count) * tick_ms for state, count in zip(CPU_STATES, ticks)},
        "disk": max(int(disk[12]) for disk in disks),
        "KiB sent": max(int(link[9]) for link in links) >> 10,
    }


def hash_ms() -> float:
    """A fixed piece of work, by which machines' speeds compare."""
    times = []
    for _ in range(5):
        began = time.thread_time()
        sum(map(hash, map(str, range(300_000))))
        times.append(time.thread_time() - began)
    return round(min(times) * 1000, 1)
