"""What all machines agree on: the runs, their steps, and how to wait for each other."""

import gzip
import json
import socket
import threading
import time
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

# Each follows a restart of all nodes with a cold page cache.
RUNS = {"by the map": ["--by-map"], "random entries": []}
# Names, seconds, and multiples of the peak's rate.
STEPS = [
    ("first seconds", 5, 1.0),
    ("peak", 15, 1.0),
    ("storm", 2, 1.0),
    ("after the storm", 4, 1.0),
    ("1.5 times", 6, 1.5),
    ("2 times", 6, 2.0),
    ("3 times", 6, 3.0),
    ("after the flood", 5, 1.0),
    ("5 to 20 s after it", 15, 1.0),
]
STARTS = {
    name: sum(seconds for _, seconds, _ in STEPS[:place])
    for place, (name, _, _) in enumerate(STEPS)
}
FLOOR_SECONDS = 12
# For each load machine. Forwarders tell no services apart.
FLOOR_SERVICES = 2000
OWN_CODE_EVERY = 40
# Guests in `--programs`, each for one `echo` service in so many.
LANGUAGES = {"echo-js.wasm": 110, "echo-py.wasm": 550}
# A meeting goes on without the last machines once nobody has come for so long.
PATIENCE_SECONDS = 45
QUORUM = 0.99


@dataclass
class Machine:
    programs: Path
    cluster: Path
    index: int
    loads: int
    meet: str
    work: Path
    results: Path
    services: int
    rate: int
    # For each phase, when it began on all machines, and when it ended on this one.
    phases: dict[str, list[float]] = field(default_factory=dict)

    @cached_property
    def described(self) -> Any:
        return json.loads((self.cluster / "cluster.json").read_text())

    @property
    def nodes(self) -> int:
        return len(self.described["nodes"])

    def begin(self, phase: str) -> None:
        """Waits until all machines are ready for it."""
        host, _, port = self.meet.rpartition(":")
        while True:
            try:
                with socket.create_connection((host, int(port))) as meeting:
                    meeting.sendall(phase.encode() + b"\n")
                    self.phases[phase] = [float(meeting.makefile().readline())]
                    return
            except ConnectionError:
                time.sleep(0.5)

    def end(self, phase: str) -> None:
        self.phases[phase].append(time.time())

    def save(self, name: str, **results: object) -> None:
        whole = {"name": name, "phases": self.phases, **results}
        text = json.dumps(whole, separators=(",", ":"))
        (self.results / f"{name}.json.gz").write_bytes(gzip.compress(text.encode()))


def host_meetings(port: int, machines: int) -> None:
    """Tells each machine when its phase began, once all have asked."""
    listener = socket.create_server(("", port), backlog=machines)
    listener.settimeout(PATIENCE_SECONDS)
    waiting: dict[str, list[socket.socket]] = defaultdict(list)
    began: dict[str, float] = {}

    def serve() -> None:
        while True:
            try:
                guest, _ = listener.accept()
                waiting[guest.makefile().readline().strip()].append(guest)
                needed = float(machines)
            except TimeoutError:
                needed = machines * QUORUM
            for phase, guests in waiting.items():
                if phase not in began and len(guests) >= needed:
                    began[phase] = time.time()
                    print(time.strftime("%X"), phase, len(guests), flush=True)
                while phase in began and guests:
                    with guests.pop() as guest:
                        guest.sendall(b"%f\n" % began[phase])

    threading.Thread(target=serve, daemon=True).start()
