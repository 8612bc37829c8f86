"""Owners whose sums are wrong."""

import pathlib

from programs import Stuck
from swarm import Swarm


def an_owner_weighs_wrongly(s: Swarm) -> None:
    """Its means are plausible, so only the check of the sums can keep them from a commit."""
    retried = 0
    for trainer in s.trainers[3:6]:
        step = s.next_hand_in(trainer) + 2
        pathlib.Path(f"/dev/shm/spoil-{trainer.peer.process.pid}-0-{step}").touch()
        retried += s.outcome(0, step)["attempt"] > 1
        s.settle()
    if not retried:
        raise Stuck("no spoilt step was made again")
