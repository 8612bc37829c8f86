"""Runs with a bound on the noise, in which light members on slow lines send under a bit a value."""

import time

from programs import Stuck
from swarm import Swarm


def the_heavy_die_beside_the_coarse(s: Swarm) -> None:
    """Without the two heaviest, what the light ones have sent is too coarse. The leader dies too, every other time."""
    s.await_steps(3)
    rates = [c["rate"] for r in s.receipts() for m in r["members"] or [] if m["weight"] for c in m["coding"]]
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
