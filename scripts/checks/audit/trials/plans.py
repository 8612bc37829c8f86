"""Plans that change, and everything at once."""

import contextlib
import time

from programs import wait_for
from settings import DEADLINE_S
from trials.trainers import BAD_HABITS

from trainer import Trainer


def plans_change(s):
    """Peers join while another sleeps through the new plans."""
    for _ in range(2):
        sleeper = s.random.choice(s.trainers)
        sleeper.peer.pause()
        joiners = [s.add_peer(), s.add_peer()]
        s.await_commit(joiners)
        s.settle()


def a_stage_empties(s):
    """All peers of one stage sleep, while the other stage runs on ahead."""
    gone = [t for t in s.trainers if wait_for("a status", t.status)["stage"] == 1]
    for trainer in gone:
        trainer.peer.pause()
    time.sleep(2 * DEADLINE_S)


def mayhem(s):
    """Bad habits, kills, pauses and cuts at random and all at once, for 40 s."""
    until = time.time() + 40
    with s.during("election"):
        while time.time() < until:
            s.random.choice(s.trainers).habit = s.random.choice(BAD_HABITS + [Trainer.honest] * 12)
            victims = [t.peer for t in s.random.sample(s.trainers, 2)]
            if s.random.random() < 0.3:
                victims.append(s.leader())
            with contextlib.ExitStack() as faults:
                for machine in victims:
                    time.sleep(s.random.uniform(0, 0.3))
                    faults.enter_context(any_fault(s, machine))
                time.sleep(s.random.uniform(0.1, 3))
            time.sleep(1)
        s.settle()


@contextlib.contextmanager
def any_fault(s, machine):
    kind = s.random.choice(["kill", "pause", "cut"])
    if kind == "cut":
        with s.cut([machine], one_way=s.random.random() < 0.5):
            yield
    elif kind == "pause":
        with machine.asleep():
            yield
    else:
        machine.kill()
        yield
        machine.start()
