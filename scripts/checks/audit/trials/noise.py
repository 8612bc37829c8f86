"""Runs with a bound on the noise, in which light members on slow lines send under a bit a value."""

import time

from programs import Stuck
from swarm import Swarm
from trainer import Trainer


def the_heavy_die_beside_the_coarse(s: Swarm) -> None:
    """Without the two heaviest, what the light ones have sent is too coarse. The leader dies too, every other time."""
    s.await_steps(3)
    rates = [c.get("rate", 32) for r in s.receipts() for m in r["members"] or [] if m["weight"] for c in m["coding"]]
    if min(rates) >= 1:
        raise Stuck(f"nobody has sent under a bit a value, but {min(rates)} at the least")
    for turn in range(4):
        heavy = sorted(s.trainers, key=lambda t: t.weight)[-2:]
        s.next_hand_in(heavy[0])
        time.sleep(s.random.uniform(0, 0.6))
        with s.during("election" if turn % 2 else "attrition"):
            for machine in [t.peer for t in heavy] + [s.leader()] * (turn % 2):
                machine.kill()
            s.await_commit(s.others(*heavy))
            s.settle()


def the_gradients_cancel_out(s: Swarm) -> None:
    """All hand in one vector, and nearly half of the weight negates it. Rates for independent ones are too coarse."""

    def agrees_or_opposes(trainer: Trainer, step: int) -> None:
        trainer.scale = -1 if trainer in (s.trainers[3], s.trainers[6]) else 1
        trainer.average(step, seed=step)
        trainer.scale = 1

    for trainer in s.trainers:
        trainer.habit = agrees_or_opposes
    s.await_steps(4)
