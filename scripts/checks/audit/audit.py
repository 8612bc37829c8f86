"""Audits the four promises from outside. It shares no code with the product or its lab."""

import argparse
import json
import os
import pathlib
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import judge
from machines import sh
from programs import Stuck
from swarm import Swarm
from trials import SWARMS, recipe

# Whatever a swarm starts or mounts ends with its namespaces.
ISOLATED = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--mount-proc", "--fork", "--kill-child"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trials", nargs="*", metavar="TRIAL", help="trials or swarms from trials/; default: all")
    parser.add_argument("--binary", type=os.path.abspath, default="bin/swarmweave")
    parser.add_argument("--liar", type=os.path.abspath, default="bin/swarmweave-liar", help="made by build-liar")
    parser.add_argument("--out", type=pathlib.Path, default="out/audit", help="for each swarm's logs and record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=len(SWARMS), help="how many swarms run at once; default: all")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    args = parser.parse_args()
    chosen = {
        name: [t for t in trials if not args.trials or {name, t.__name__} & set(args.trials)]
        for name, (_, trials) in SWARMS.items()
    }
    if args.inside:
        return audit(args, args.inside, chosen[args.inside])
    if not any(chosen.values()):
        parser.error("there is no such trial: see scripts/checks/audit/trials")
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # or each swarm's judge spins on every core, and starves the other swarms
    commands = [[*ISOLATED, sys.executable, *sys.argv, "--inside", name] for name in chosen if chosen[name]]
    with ThreadPoolExecutor(args.jobs) as pool:
        failed = [status for status in pool.map(subprocess.call, commands) if status != 0]
    print(f"The audit failed. The logs and records are in {args.out}." if failed else "Every promise held.")
    return len(failed)


def audit(args, name, trials):
    out = args.out.absolute() / name
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir(parents=True)
    sh("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")  # also takes what peers with full disks leave there
    swarm = Swarm(args.binary, pathlib.Path("/dev/shm"), out, args.seed, SWARMS[name][0], args.liar)
    if swarm.settings.recipe:
        recipe.begin(swarm)
    for _ in range(4):
        swarm.settle()
    for trial in trials:
        began = time.time()
        swarm.note("trial", {"name": trial.__name__, "from": began, "clock": time.strftime("%X")})
        for part in (trial, Swarm.settle):
            try:
                part(swarm)
            except Stuck as stuck:
                swarm.note("stuck", f"{trial.__name__}: {stuck}")
        print(f"{name}: {trial.__name__} ran for {time.time() - began:.0f} s", flush=True)
    swarm.stop()
    broken = False
    for i, history in enumerate(swarm.histories):
        path = out / f"record-{i}.json"
        path.write_text(json.dumps(history))
        broken |= judge.report(name + " restored" * i, json.loads(path.read_text()))
    return broken


if __name__ == "__main__":
    sys.exit(main())
