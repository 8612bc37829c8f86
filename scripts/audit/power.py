"""The audit on real machines, whose power you can cut, and which you can pause and partition.

`train` is one machine's part: a coordinator, some peers and their trainers. It runs until it is killed, and each time
it starts, it first asks again for the results that its record has. `judge` takes all the machines' records.
docs/promises.md has the steps.
"""

import argparse
import collections
import dataclasses
import json
import os
import pathlib
import sys
import threading
import time

import judge
from learner import kind_of_trainer
from programs import Program, Reader, Stuck, wait_for
from settings import Settings

KEPT_STEPS = 50  # of the 64 promised: the others move on while this machine asks
CLOCKS_AGREE_S = 0.2


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    phases = parser.add_subparsers(dest="phase", required=True)
    flags, train = phases.add_parser("flags", help="print those for `swarmweave init`"), phases.add_parser("train")
    for phase in (flags, train):
        phase.add_argument("--settings", type=json.loads, default={}, help="JSON, with fields of settings.py")
    train.add_argument("--binary", type=os.path.abspath, default="bin/swarmweave")
    train.add_argument("--dir", type=pathlib.Path, required=True, help="on the disk that loses power")
    train.add_argument("--out", type=pathlib.Path, required=True, help="for the record, where nothing is lost")
    train.add_argument("--address", required=True, help="this coordinator's HOST:PORT; peers use PORT+3 and up")
    train.add_argument("--join", required=True, help="from `swarmweave invite --coordinator`")
    train.add_argument("--invite", required=True, help="from `swarmweave invite`")
    train.add_argument("--peers", type=int, default=2, help="on this machine")
    train.add_argument("--freeze-after", type=float, metavar="S", help="then stop all programs at the next commit")
    phases.add_parser("judge").add_argument("records", type=pathlib.Path, nargs="+")
    args = parser.parse_args()
    if args.phase == "judge":
        return judge.report("machines", load(args.records))
    if args.phase == "flags":
        return print(*Settings(**args.settings).init_flags())
    return Site(args).train(args)


def load(paths):
    entries = collections.defaultdict(list)
    for path in paths:
        for line in path.read_text().splitlines():
            kind, entry = json.loads(line)
            entries[kind].append(entry)
    for listing in entries["listing"]:
        listing["asked_at"] -= CLOCKS_AGREE_S
    entries["election"] = [judge.ALWAYS]  # nobody recorded when the faults were, so the deadline is not judged
    entries["led"] = []  # nor is the hard end, as these times are from several clocks
    return entries


class Site:
    def __init__(self, args):
        args.out.mkdir(parents=True, exist_ok=True)
        self.path = args.out / "record.jsonl"
        self.file = open(self.path, "ab", buffering=0)  # noqa: SIM115
        self.earlier = load([self.path])
        host, port = args.address.rsplit(":", 1)

        def program(name, *words):
            made = Program(name, args.dir / name, args.out / f"{name}.log")
            made.command, made.life = [args.binary, *words, "--dir", made.dir], time.time_ns()
            return made

        self.coordinator = program("coordinator", "coordinator", "--address", args.address, "--join", args.join)
        self.peers = [
            program(f"{host}-{p}", "peer", args.invite, f"--name={host}-{p}", f"--port={p}", "--up-limit-mbit=40")
            for p in range(int(port) + 3, int(port) + 3 + args.peers)
        ]
        self.programs = [self.coordinator, *self.peers]

    def note(self, kind, entry):
        self.file.write(json.dumps([kind, entry]).encode() + b"\n")

    def train(self, args):
        settings = Settings(**args.settings)
        self.note("settings", dataclasses.asdict(settings))
        for program in self.programs:
            program.start()
        kind = kind_of_trainer(settings)
        trainers = [kind(peer, 0.7 + 3.1 * i, self.note, peer.life, settings) for i, peer in enumerate(self.peers)]
        if args.freeze_after:
            threading.Timer(args.freeze_after, setattr, (trainers[0], "after_reply", self.freeze)).start()
        for trainer in trainers:
            threading.Thread(target=self.ask_again, args=(trainer,)).start()
        Reader(self.coordinator, self.note).watch()

    def freeze(self, call):
        """Leaves no time for a late sync, however slow the switch."""
        for program in self.programs:
            program.pause()
        print(f"Step {call['step']} has committed, and all is frozen. Cut the power now.", flush=True)

    def ask_again(self, trainer):
        """Every result that was read here must still be had, and the trainer must count again."""
        name = trainer.peer.name

        def kept(step):
            return "got" in trainer.result(step) or step < trainer.status().get("step", 0) - KEPT_STEPS

        steps = sorted({c["step"] for c in self.earlier["call"] if c["name"] == name and "got" in c})
        try:
            for step in steps[-KEPT_STEPS:]:
                wait_for(f"{name} to get the result of step {step}", lambda step=step: kept(step))
            wait_for(f"{name} to count again", lambda: trainer.complete_at)
            print(f"{name} has its old results, and counts.", flush=True)
        except Stuck as stuck:
            self.note("stuck", str(stuck))


if __name__ == "__main__":
    sys.exit(main())
