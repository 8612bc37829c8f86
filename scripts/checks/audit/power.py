"""The audit on real machines, whose power you can cut, and which you can pause and partition.

`train` is one machine's part: a coordinator, an archive, peers and their trainers. It runs until it is killed. At each
start it takes stock of the disk, and asks again for the results that its record has. `judge` takes all the records.
It needs numpy and blake3. `--dir` is on the disk under test, and `--out` somewhere that loses nothing.

    # once, on the first machine
    swarmweave init --dir /disk/run/coordinator --address first:7300 $(python power.py flags)
    swarmweave invite --dir /disk/run/coordinator --coordinator     # TOKEN
    swarmweave invite --dir /disk/run/coordinator                   # INVITE
    # on all three, each with its own address, and again after each cut
    python power.py train --dir /disk/run --out /safe/run --address first:7300 --join TOKEN --invite INVITE
    # at the end, with every machine's record
    python power.py judge */record.jsonl

Cut peers, the archive, one coordinator, all coordinators, and everything.
"""

import argparse
import collections
import dataclasses
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import threading
import time

import arithmetic
import judge
from programs import Program, Reader, Stuck, wait_for
from rules import outage
from settings import Settings
from stages import kind_of_trainer
from trials.archive import read_export

KEPT_STEPS = 50  # of the 64 promised: the others move on while this machine asks
CLOCKS_AGREE_S = 0.2


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    phases = parser.add_subparsers(dest="phase", required=True)
    flags, train = phases.add_parser("flags", help="print those for `swarmweave init`"), phases.add_parser("train")
    for phase in (flags, train):
        phase.add_argument("--settings", type=json.loads, default={}, help="JSON, with fields of settings.py")
    train.add_argument("--binary", type=os.path.abspath, default="bin/swarmweave")
    train.add_argument("--dir", type=pathlib.Path, required=True, help="on the disk that loses power")
    train.add_argument("--out", type=pathlib.Path, required=True, help="for the record, where nothing is lost")
    train.add_argument("--address", required=True, help="HOST:PORT of a coordinator here; the others use PORT+3 and up")
    train.add_argument("--coordinator", action=argparse.BooleanOptionalAction, default=True, help="run one here")
    train.add_argument("--archive", action="store_true", help="run it here")
    train.add_argument("--join", required=True, help="from `swarmweave invite --coordinator`")
    train.add_argument("--invite", required=True, help="from `swarmweave invite`")
    train.add_argument("--peers", type=int, default=2, help="on this machine")
    train.add_argument("--freeze-after", type=float, metavar="S", help="then stop all programs at the next commit")
    phases.add_parser("judge").add_argument("records", type=pathlib.Path, nargs="+")
    args = parser.parse_args()
    if args.phase == "judge":
        return judge.report("machines", load(args.records), outage.RULES)
    if args.phase == "flags":
        return print(*Settings(**args.settings).init_flags())
    return Site(args).train(args)


def load(paths):
    entries = collections.defaultdict(list)
    for path in paths:
        for line in path.read_text().splitlines():
            kind, entry = json.loads(line)
            entries[kind].append(entry)
    for listing in entries["listing"] + entries["checkpoint_listing"]:
        listing["asked_at"] -= CLOCKS_AGREE_S
    entries["election"] = [judge.ALWAYS]  # nobody recorded when the faults were, so the deadline is not judged
    entries["led"] = []  # nor is the hard end, as these times are from several clocks
    return entries


class Site:
    def __init__(self, args):
        args.out.mkdir(parents=True, exist_ok=True)
        self.path = args.out / "record.jsonl"
        self.cut_at = self.path.stat().st_mtime if self.path.exists() else None  # or a little later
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
            for p in range(int(port) + 4, int(port) + 4 + args.peers)
        ]
        self.archive = program("archive", "archive", args.join, f"--port={int(port) + 3}")
        self.holders = self.peers + [self.archive] * args.archive
        self.programs = [self.coordinator] * args.coordinator + self.holders

    def note(self, kind, entry):
        self.file.write(json.dumps([kind, entry]).encode() + b"\n")

    def train(self, args):
        settings = Settings(**args.settings)
        self.note("settings", dataclasses.asdict(settings))
        if self.cut_at:
            self.take_stock(args, settings)
        for program in self.programs:
            program.start()
        kind = type("Kind", (kind_of_trainer(settings),), {"packs": settings.archive})
        trainers = [kind(peer, 0.7 + 3.1 * i, self.note, peer.life, settings) for i, peer in enumerate(self.peers)]
        if args.freeze_after:
            threading.Timer(args.freeze_after, setattr, (trainers[0], "after_reply", self.freeze)).start()
        for trainer in trainers:
            threading.Thread(target=self.ask_again, args=(trainer,)).start()
        if args.coordinator:
            threading.Thread(target=Reader(self.coordinator, self.note).watch).start()
            self.watch_checkpoints()
        threading.Event().wait()

    def take_stock(self, args, settings):
        """Other machines would soon make up for a missing sync, and hide it."""
        files = {p.name: [arithmetic.file_digest(f.read_bytes()) for f in p.dir.rglob("*") if f.is_file()] for p in self.holders}
        exported = self.export(args.binary, settings) if args.archive else 0
        self.note("stock", {"site": args.address, "cut_at": self.cut_at, "at": time.time(), "files": files, "exported": exported})

    def export(self, binary, settings):
        with tempfile.TemporaryDirectory() as scratch:
            folder = pathlib.Path(scratch, "export")
            if subprocess.run([binary, "export", "--offline", folder, "--dir", self.archive.dir], check=False).returncode:
                return 0
            self.note("export", export := read_export(folder, settings.stages))
        return min(export["steps"])

    def watch_checkpoints(self):
        """Also notes what the archive is said to have."""
        seen = set()
        while True:
            asked_at, listed = time.time(), self.coordinator.get("/checkpoints")
            if listed is not None:
                settled = {(c["stage"], c["step"]): c for c in listed if c["settled"]}
                self.note("checkpoint_listing", {"name": self.coordinator.name, "asked_at": asked_at, "settled": list(settled)})
                for new in settled.keys() - seen:
                    self.note("checkpoint", settled[new] | {"listed_at": time.time()})
                seen.update(settled)
            if archive := (self.coordinator.get("/page/api/overview") or {}).get("archive"):
                self.note("archived", archive | {"at": time.time()})
            time.sleep(0.5)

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
