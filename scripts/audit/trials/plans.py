"""Plans that change, and everything at once."""

import contextlib
import time

from programs import Stuck, wait_for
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


def slow_uplinks_are_idled(s):
    """They are in no receipt. When all but one of its stage die, one of them is woken, catches up and works."""
    fast, slow = list(s.trainers), [s.add_peer(up_mbit=1.5) for _ in range(2)]
    s.may_rest = slow
    idled = wait_for("a peer to be idled", lambda: next((t for t in slow if t.status().get("idled")), None), 120)
    s.await_commit(fast)
    stage = idled.status()["stage"]
    crew = [t for t in fast if t.state["stage"] == stage]
    with s.during("calm"):
        for _ in range(5):
            receipt = s.just_after_commit(crew[0], lambda _: None)["reply"]["receipt"]
            if idled.peer.name in [m["name"] for m in receipt["members"]]:
                raise Stuck(f"{idled.peer.name} is idled, but a member of step {receipt['step']}")
    for trainer in crew[1:]:
        trainer.peer.kill()
    for _ in range(3):
        s.await_commit([idled])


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
