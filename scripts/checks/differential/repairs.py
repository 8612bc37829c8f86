"""Strikes a pipeline of PyTorch trainers with each fault in each phase of a step, and prints a line for each run.

    PYTHONPATH=scripts/checks .venv/bin/python -m differential.repairs --victims 1 2

No step may abort or lack a microbatch, and the weights must be those of one plain process. With overlap, a codec, noise
or short vectors, that process is told the trainers' guesses, rounding, random numbers and shares of the microbatches.
"""

import argparse
import collections
import dataclasses
import itertools
import os
import shutil
import signal
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch

import swarmweave

from . import pipeline, scripts, task, traps
from .draws import Draw
from .reference import State, check_ends, rate, require
from .swarm import PROCESSES, Volunteers

DRAW = Draw(0, "Stage", peers=6, stages=3, steps=10**6, clip=0.3)


@dataclasses.dataclass(frozen=True)
class Strike:
    fault: str
    phase: str
    stages: tuple[int, ...]  # one volunteer of each is struck, in the same step


class Struck(Volunteers):
    def bear(self, strikes: Sequence[Strike]) -> int:
        """Returns the last step."""
        (self.swarm.dir / scripts.SLOW).touch()
        self._begin(self.draw.peers)
        for strike in strikes:
            self._strike(strike)
        last = self._await_all_at_work()[0].step + 5
        traps.write(self.swarm.dir / scripts.LAST, str(last))
        self._await(lambda: not any(process.is_alive() for process, _ in self.running.values()), "the end")
        return last

    def _await_all_at_work(self) -> list[swarmweave.Receipt]:
        """Gives the receipts of a step from now on to which all have contributed."""
        first, found = self._decided() + 1, list[swarmweave.Receipt]()

        def holds() -> bool:
            receipts = [receipt for receipt in self.swarm.receipts() if receipt.step >= first]
            found[:] = [receipt for receipt in receipts if receipt.step == receipts[-1].step]
            workers = [sum(member.weight > 0 for member in receipt.members) for receipt in found]
            return len(found) == self.draw.stages and sum(workers) == self.draw.peers and min(workers) > 1

        self._await(holds, "all to be at work")
        return found

    def _decided(self) -> int:
        return max((receipt.step for receipt in self.swarm.receipts()), default=0)

    def _strike(self, strike: Strike) -> None:
        receipts, victims = self._await_all_at_work(), {}
        step = self._decided() + 3
        for stage in strike.stages:
            number = int(receipts[stage].members[step % 2].name.removeprefix("peer-"))
            daemon = self.peers[number].daemon
            assert daemon
            victims[number] = self.running.pop(number), daemon.process.pid, traps.Trap(self.peers[number].dir)
            victims[number][2].set(strike.fault, strike.phase, step, daemon.process.pid)
        try:
            self._await(lambda: all(trap.sprung_in() for *_, trap in victims.values()), f"{strike}")
            struck = max(trap.sprung_in() or 0 for *_, trap in victims.values())
            self._await(lambda: self._decided() > struck, f"the steps after {strike}")
        finally:
            self.running |= {number: running for number, (running, *_) in victims.items()}
        for number, ((script, _), peer_pid, _) in victims.items():
            self._bring_back(number, strike.fault, [peer_pid, script.pid or 0])

    def _bring_back(self, number: int, fault: str, pids: list[int]) -> None:
        if fault in ("sleep", "freeze"):
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        elif fault != "nan":
            if fault == "goodbye" and (daemon := self.peers[number].daemon):
                daemon.process.wait()
            self._kill(number, peer_too=fault != "crash")
            if fault != "crash":
                self._join(number)
            self._start(number, together=0)


def one_plain_process(draw: Draw) -> list[State]:
    model = task.new_model(draw)
    optimizer = task.new_optimizer(draw, model)
    for step in range(1, draw.steps + 1):
        batch = task.batch(
            draw, range(step * task.MICROBATCHES * task.ROWS, (step + 1) * task.MICROBATCHES * task.ROWS)
        )
        optimizer.zero_grad()
        (task.summed_loss(model(batch), batch["labels"]) / task.tokens(batch["labels"])).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), draw.clip or torch.inf)
        optimizer.param_groups[0]["lr"] = rate(draw, step - 1)
        optimizer.step()
    return [State(layer, optimizer, draw.steps) for layer in model]


def play(draw: Draw, strikes: Sequence[Strike], keep: Path | None = None) -> list[swarmweave.Receipt]:
    """Raises unless all is as it must be, and then leaves the logs in `keep`."""
    PROCESSES.set_forkserver_preload([scripts.__name__])
    shape = {"stages": draw.stages, "microbatches": task.MICROBATCHES, "activation_bytes": 4096}
    with swarmweave.LocalSwarm(None, coordinators=1, placement="random", sharing="equal", **shape) as swarm:
        volunteers = Struck(draw, swarm, None)
        try:
            try:
                draw = dataclasses.replace(draw, steps=volunteers.bear(strikes))
                receipts = swarm.receipts()
            finally:
                volunteers.close()
            require(not (why := [(r.step, r.aborted) for r in receipts if r.aborted]), f"steps have aborted: {why}")
            pipeline.check(draw, [dataclasses.asdict(receipt) for receipt in receipts], volunteers.lives())
            if not (draw.overlap or draw.codec or draw.noise or draw.short):
                check_ends(draw, volunteers.lives(), one_plain_process(draw))
        except Exception:
            if keep:
                shutil.copytree(swarm.dir, keep, ignore=_all_but_logs, dirs_exist_ok=True)
            raise
    return receipts


def _all_but_logs(folder: str, names: list[str]) -> list[str]:
    return [name for name in names if not (name.endswith((".log", ".jsonl")) or Path(folder, name).is_dir())]


def attempt(draw: Draw, fault: str, victims: int, phases: Sequence[str], keep: Path | None) -> bool:
    firsts = itertools.cycle(range(draw.seed, draw.seed + draw.stages))
    starts = (first % (draw.stages + 1 - victims) for first in firsts)
    strikes = [Strike(fault, phase, tuple(range(at, at + victims))) for phase, at in zip(phases, starts, strict=False)]
    began, name = time.monotonic(), f"{fault}-{victims}"
    try:
        receipts = play(draw, strikes, keep and keep / name)
    except Exception as error:
        print(f"FAILED {name}: {type(error).__name__}: {error}", flush=True)
        return False
    repairs = collections.Counter(repair.fault for receipt in receipts for repair in receipt.repairs)
    print(f"passed {name} in {time.monotonic() - began:.0f} s: {receipts[-1].step} steps, {dict(repairs)}", flush=True)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--faults", nargs="+", choices=traps.FAULTS, default=list(traps.FAULTS))
    parser.add_argument("--phases", nargs="+", choices=traps.PHASES, default=traps.PHASES)
    parser.add_argument("--victims", nargs="+", type=int, choices=[1, 2, 3], default=[1], help="in stages side by side")
    parser.add_argument("--seed", type=int, default=0, help="it also chooses the stage that each phase strikes")
    parser.add_argument("--overlap", action="store_true")
    parser.add_argument("--open-steps", type=int, choices=[2, 3], default=2, help="with --overlap")
    parser.add_argument("--noise", action="store_true", help="passes draw random numbers, as with dropout")
    parser.add_argument("--hides", action="store_true", help="with --noise: only some do, from a hidden generator")
    parser.add_argument("--short", action="store_true", help="with short vectors")
    parser.add_argument("--codec", choices=["bfloat16", "int8", "compact"])
    parser.add_argument("--jobs", type=int, default=2, help="swarms at a time")
    parser.add_argument("--keep", type=Path, help="a folder for the logs of those that fail")
    flags = parser.parse_args()
    chosen = {name: vars(flags)[name] for name in ("seed", "overlap", "open_steps", "noise", "hides", "short", "codec")}
    draw = dataclasses.replace(DRAW, **chosen)
    torch.set_num_threads(1)
    with ThreadPoolExecutor(flags.jobs) as pool:
        runs = itertools.product(flags.faults, flags.victims)
        outcomes = [pool.submit(attempt, draw, fault, victims, flags.phases, flags.keep) for fault, victims in runs]
    raise SystemExit(not all(outcome.result() for outcome in outcomes))


if __name__ == "__main__":
    main()
