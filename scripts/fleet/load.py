"""A load machine: deploys its share of the services, and plays each run on them."""

import json
import random
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from digest import digest
from plan import (
    FLOOR_SECONDS,
    FLOOR_SERVICES,
    LANGUAGES,
    OWN_CODE_EVERY,
    RUNS,
    STARTS,
    STEPS,
    Machine,
    host_meetings,
)
from watch import Watch, hash_ms
from xxhash import xxh64_intdigest

SECOND_US = 1_000_000


def generate(machine: Machine, letter: str, services: int, seconds: int) -> list[Any]:
    """This machine's share of the peak, for tenants whose names begin with the letter."""
    options = {
        "prefix": f"{letter}{machine.index}t",
        "seed": machine.index,
        "services": services,
        "rate": machine.rate * machine.nodes // machine.loads,
        "seconds": seconds,
        "keyed": 0.1,
        "changes": 0,
    }
    command = [str(machine.programs / "torpor-bench"), "generate"]
    command += [f"--{name}={value}" for name, value in options.items()]
    return list(map(json.loads, subprocess.check_output(command).splitlines()))


def make_trace(machine: Machine) -> tuple[list[Any], list[Any], set[str]]:
    """Gives the services, the calls, and the storm's services: all with code of their own."""
    seconds = sum(seconds * times for _, seconds, times in STEPS)
    share = machine.services * machine.nodes // machine.loads
    lines = generate(machine, "c", share, int(seconds))
    services = [it for it in lines if it["op"] == "service"]

    def has_own_code(it: Any) -> bool:
        name = f"{it['tenant']}/{it['service']}".encode()
        return xxh64_intdigest(name) % OWN_CODE_EVERY == 0

    # The first twentieth are the active ones.
    dormant = list(filter(has_own_code, services[len(services) // 20 :]))
    storm = {it["service"] for it in dormant}
    calls = [it for it in lines[len(services) :] if it["service"] not in storm]
    for call in calls:
        call["at_us"] = stretch(call["at_us"])
    draw = random.Random(machine.index)
    for service in dormant:
        calls.append(
            {
                "op": "call",
                "at_us": STARTS["storm"] * SECOND_US + draw.randrange(SECOND_US),
                "tenant": service["tenant"],
                "service": service["service"],
                "body_bytes": 200,
                "work_us": 0,
                "deadline_ms": 1000,
            }
        )
    return services, sorted(calls, key=lambda it: it["at_us"]), storm


def stretch(at_us: float) -> int:
    for name, seconds, times in STEPS:
        if at_us <= seconds * times * SECOND_US:
            return int(STARTS[name] * SECOND_US + at_us / times)
        at_us -= seconds * times * SECOND_US
    raise ValueError("the call is beyond the last step")


class Replay:
    """Deploys or adopts its services at once, and then waits."""

    def __init__(self, machine: Machine, name: str, lines: list[Any]) -> None:
        stem = f"load-{machine.index}-{name.replace(' ', '-')}"
        self.machine, self.trace = machine, machine.work / f"{stem}.trace"
        self.history = machine.work / f"{stem}.history"
        self.timeline = machine.results / f"{stem}.timeline"
        self.log = machine.results / f"{stem}.log"
        self.trace.write_text("".join(json.dumps(it) + "\n" for it in lines))

    def start(self, options: list[str]) -> None:
        bench = self.machine.programs / "torpor-bench"
        command: list[str | Path] = [bench, "replay", self.trace]
        command += ["--cluster", self.machine.cluster / "cluster.json", *options]
        command += ["--no-restart", "--hold", "--protocol=http2", "--allowance-ms=50"]
        command += [f"--own-code-every={OWN_CODE_EVERY}"]
        with self.log.open("w") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def wait_for(self, text: str) -> None:
        while self.process.poll() is None and text not in self.log.read_text():
            time.sleep(0.1)

    def play(self) -> None:
        self.process.send_signal(signal.SIGUSR1)
        self.wait_for("auditing")


def run(machine: Machine) -> None:
    if machine.index == 0:
        port = int(machine.meet.rpartition(":")[2])
        host_meetings(port, machine.nodes + machine.loads)
    speed, watch = hash_ms(), Watch()
    machine.begin("founding")
    floor = Replay(
        machine, "floor", generate(machine, "f", FLOOR_SERVICES, FLOOR_SECONDS)
    )
    machine.begin("before the floor")
    floor.start(["--floor", f"--timeline={floor.timeline}"])
    floor.wait_for("waiting for SIGUSR1")
    machine.begin("floor")
    floor.play()
    floor.process.wait()

    machine.begin("engines")
    services, calls, storm = make_trace(machine)

    def only_called(calls: list[Any]) -> list[Any]:
        called = {it["service"] for it in calls}
        return [it for it in services if it["service"] in called] + calls

    # The last run audits the whole catalog.
    *others, last = RUNS
    replays = {name: Replay(machine, name, only_called(calls)) for name in others}
    replays[last] = Replay(machine, last, services + calls)
    languages = [
        f"--language={machine.programs / it}:{n}" for it, n in LANGUAGES.items()
    ]

    def set_up(name: str) -> None:
        replay = replays[name]
        replay.start([*RUNS[name], *languages, f"--history={replay.history}"])
        replay.wait_for("waiting for SIGUSR1")

    machine.begin("import")
    set_up(last)
    machine.end("import")
    machine.begin("adoption")
    for name in others:
        set_up(name)

    for name, replay in replays.items():
        machine.begin(f"kill before {name}")
        machine.begin(f"restart before {name}")
        machine.begin(name)
        replay.play()
        machine.begin(f"audit of {name}")
        replay.process.wait()
        machine.end(f"audit of {name}")
    machine.begin("end")
    work_us = [it["work_us"] for it in calls]
    machine.save(
        f"load-{machine.index}",
        hash_ms=speed,
        readings=watch.readings,
        exits={name: it.process.returncode for name, it in replays.items()},
        runs={
            name: digest(replay.history, work_us, storm)
            for name, replay in replays.items()
            if replay.history.exists()
        },
    )
    print(time.strftime("%X"), "done", flush=True)
