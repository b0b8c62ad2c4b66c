"""Runs the main job on many machines, and shows where its time goes. See docs/load-tool.md."""

import argparse
import json
import subprocess
from pathlib import Path

import load
import node
import table
from plan import Machine


def found(programs: Path, cluster: Path, members: list[str]) -> None:
    init = ["cluster", "init", "--out", str(cluster), *members]
    subprocess.run([programs / "torpor", *init], check=True)
    described = json.loads((cluster / "cluster.json").read_text())
    for member in described["nodes"]:
        host, _, port = member["calls"].rpartition(":")
        member["floor"] = f"{host}:{int(port) + 3}"
    (cluster / "cluster.json").write_text(json.dumps(described))


def absolute(text: str) -> Path:
    return Path(text).resolve()


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/fleet", description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    founding = verbs.add_parser("found", help="write the cluster's folder")
    founding.add_argument("members", nargs="+", help="as for `torpor cluster init`")
    playing = [
        verbs.add_parser("node", help="run and watch one node"),
        verbs.add_parser("load", help="deploy and call one share of the services"),
    ]
    for verb in [founding, *playing]:
        verb.add_argument("--programs", type=absolute, required=True)
        verb.add_argument("--cluster", type=absolute, required=True)
    for verb in playing:
        verb.add_argument("--index", type=int, required=True, help="within its kind")
        verb.add_argument("--loads", type=int, required=True, help="load machines")
        verb.add_argument("--meet", required=True, help="HOST:PORT on load machine 0")
        verb.add_argument("--work", type=absolute, required=True, help="for its data")
        verb.add_argument("--results", type=absolute, required=True)
        verb.add_argument("--services", type=int, default=5000, help="for each node")
        verb.add_argument("--rate", type=int, default=750, help="for each node")
    tabling = verbs.add_parser("table", help="print the tables from all results")
    tabling.add_argument("results", type=Path, nargs="+")

    options = vars(parser.parse_args())
    match options.pop("verb"):
        case "found":
            found(**options)
        case "node":
            node.run(Machine(**options))
        case "load":
            load.run(Machine(**options))
        case _:
            table.show(**options)


main()
