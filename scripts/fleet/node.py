"""A node's machine: starts the node and the floor, restarts the node cold, and watches."""

import contextlib
import json
import os
import shutil
import subprocess
import time
import urllib.request

from plan import LANGUAGES, RUNS, Machine
from watch import Watch, hash_ms


class Node:
    def __init__(self, machine: Machine) -> None:
        self.machine = machine
        member = machine.described["nodes"][machine.index]
        self.name = member["name"]
        self.control = "127.0.0.1:" + member["control"].rpartition(":")[2]
        self.folder = machine.work / self.name
        shutil.copytree(machine.cluster / self.name, self.folder)
        self.log = (machine.work / f"{self.name}.log").open("a")

    def get(self, path: str) -> str:
        token = {"Authorization": f"Bearer {self.machine.described['token']}"}
        request = urllib.request.Request(f"http://{self.control}{path}", None, token)
        with urllib.request.urlopen(request, timeout=10) as answer:
            return str(answer.read().decode())

    def start(self) -> None:
        command = ["node", "run", "--config", str(self.folder / "node.toml")]
        self.process = subprocess.Popen(
            [self.machine.programs / "torpor", *command], stderr=self.log
        )
        while self.process.poll() is None:
            # Not `/readyz`, which a sick node may fail for minutes.
            with contextlib.suppress(OSError):
                if json.loads(self.get("/v1/node"))["ready"]:
                    return
            time.sleep(0.05)
        raise SystemExit(f"{self.name} has ended: see {self.log.name}")

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def drop_page_cache(self) -> None:
        for path in self.folder.rglob("*"):
            if path.is_file():
                with path.open() as file:
                    os.fsync(file)
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def compile_engines(self) -> None:
        """Beside an import, their compile would take minutes."""
        token = {"TORPOR_TOKEN": self.machine.described["token"]}
        for place, guest in enumerate(LANGUAGES):
            deploy = ["deploy", guest, "--name", f"{self.name}-{place}"]
            command = ["./torpor", *deploy, "--server", self.control]
            subprocess.run(command, cwd=self.machine.programs, env=token, check=False)

    def refusals(self) -> list[str]:
        lines = self.get("/metrics").splitlines()
        return [it for it in lines if "cause=" in it and not it.endswith(" 0")]


def run(machine: Machine) -> None:
    speed, node, watch = hash_ms(), Node(machine), Watch()
    refusals: dict[str, list[str]] = {}
    bench, described = machine.programs / "torpor-bench", machine.cluster
    floor = subprocess.Popen([bench, "floor", described / "cluster.json", node.name])

    def save() -> None:
        machine.save(
            f"node-{machine.index}",
            hash_ms=speed,
            readings=watch.readings,
            refusals=refusals,
        )

    machine.begin("founding")
    node.start()
    machine.end("founding")
    for phase in ["before the floor", "floor", "engines"]:
        machine.begin(phase)
    node.compile_engines()
    machine.end("engines")
    for phase in ["import", "adoption"]:
        machine.begin(phase)
    for name in RUNS:
        machine.begin(f"kill before {name}")
        save()
        node.kill()
        node.drop_page_cache()
        machine.begin(f"restart before {name}")
        node.start()
        machine.end(f"restart before {name}")
        machine.begin(name)
        machine.begin(f"audit of {name}")
        refusals[name] = node.refusals()
    machine.begin("end")
    save()
    node.kill()
    floor.terminate()
