"""Bytes that leave early: before their vector is hashed, or before the stage's microbatches are over."""

import contextlib
import threading
import time

from programs import wait_for
from trainer import HASHING_S, Trainer


def inputs_go_wrong_while_hashed(s):
    culprits = [s.trainers[i] for i in (1, 3, 4)]
    for habit, steps in ((Trainer.changes_a_value, 8), (Trainer.dies_unanswered, 4), (Trainer.thinks_again, 4)):
        with s.may_drop([t.peer for t in culprits], len(culprits)):
            for trainer in culprits:
                trainer.habit = habit
            s.await_steps(steps)
        s.settle()


def peers_die_while_they_hash(s):
    """Each is back at once, in the same step, and its trainer hands in another gradient."""
    for victim in s.trainers[3:7]:
        began = threading.Event()
        victim.before_hand_in = lambda _, began=began: began.set()
        with s.may_drop([victim.peer], 1):
            wait_for("a hand-in", began.is_set)
            time.sleep(s.random.uniform(0.2, HASHING_S - 0.1))
            victim.peer.kill()
            victim.peer.start()
            s.await_steps(2)
        s.settle()


def faults_after_a_release(s):
    """Slow uplinks join, and hand in while the others compute. Then one of them, one of the others, or the leader fails."""
    fast, slow = list(s.trainers), [s.add_peer(up_mbit=3) for _ in range(2)]
    for whom, strike in [(whom, strike) for strike in ("kill", "pause") for whom in ("released", "other", "leader")]:
        released, leader = [], s.leader()
        for trainer in slow:
            trainer.when_released = lambda t=trainer, released=released: released.append(t)
        early = wait_for("a peer to be released, without which the trial shows nothing", lambda r=released: r, 90)[0]
        others = [t for t in fast if t.state["stage"] == early.state["stage"]]
        victim = leader if whom == "leader" else (early if whom == "released" else s.random.choice(others)).peer
        time.sleep(s.random.uniform(0.05, 0.5))
        with s.during("election") if whom == "leader" else contextlib.nullcontext():
            getattr(victim, strike)()
            time.sleep(s.random.uniform(1.5, 5))
            s.settle()
