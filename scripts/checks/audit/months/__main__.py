"""Plays months of a production run in quick steps, with nobody at the controls.

Every volunteer is replaced ten times. In the first half each of the organiser's machines reboots, and all go on to the
next protocol. In the second half those machines keep running, and what they hold must stay level.
The run must end with the export that the trainers' gradients imply.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from machines import sh
from programs import Stuck

from audit import ISOLATED
from months.gauges import Gauges
from months.story import Story
from months.world import World


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=os.path.abspath, default="bin/swarmweave")
    parser.add_argument("--next", type=os.path.abspath, default="bin/swarmweave-next", help="one protocol ahead")
    parser.add_argument("--out", type=Path, default="out/months", help="for the logs and report.json")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", type=int, default=20_000)
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.inside:
        return play(args)
    shutil.rmtree(args.out, ignore_errors=True)
    args.out.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as disks:
        command = [*ISOLATED, sys.executable, "-m", "months", *sys.argv[1:], "--inside", disks]
        return subprocess.call(command, env=os.environ | {"OPENBLAS_NUM_THREADS": "1"})


def play(args: argparse.Namespace) -> int:
    for folder in ("/dev/shm", args.inside):
        sh("mount", "-t", "tmpfs", "tmpfs", folder)
    sys.setswitchinterval(0.0003)  # the trainers are threads, and a step waits for each of them several times
    began = time.monotonic()
    world = World(args.binary, args.inside, args.out.absolute(), args.seed)
    gauges = Gauges(world)
    story = Story(world, args.steps, args.next)
    try:
        story.play()
        broken = [*world.books.check_export(story.export()), *gauges.rises(args.steps)]
    except Stuck as stuck:
        broken = [f"{stuck}. {world.status()}"]
    broken += [*world.books.close(), *world.crashes()]
    report = {"seconds": round(time.monotonic() - began), **world.books.summary(), "replaced": story.replaced}
    report |= {"held": gauges.quarters(args.steps), "broken": broken}
    (args.out / "report.json").write_text(json.dumps(report | {"samples": gauges.samples}))
    for name, value in report.items():
        print(f"{name}: {value}")
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main())
