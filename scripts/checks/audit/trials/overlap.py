"""Faults while two steps are open, and deaths while microbatches are being dealt."""

import collections
import contextlib
import threading
import time
from collections.abc import Iterator

from programs import Stuck, wait_for
from stages import Stage
from swarm import Swarm
from trainer import end_in_nan

from trials import training
from trials.plans import any_fault

SILENCE_S = 3  # after which a peer is barred


@contextlib.contextmanager
def two_steps_open(s: Swarm, aborts: bool = False) -> Iterator[None]:
    """One stage holds its hand-ins back until the next step has had a task, and the body has begun."""
    for _ in range(5):
        stage, go = s.random.choice(s.at_work()).status().get("stage"), threading.Event()
        steps: list[int] = []

        def hold_back(step: int, steps: list[int] = steps, go: threading.Event = go) -> object:
            steps.append(step)
            go.wait(SILENCE_S)
            return end_in_nan if aborts else None

        for trainer in s.trainers:
            trainer.before_hand_in = hold_back if trainer.status().get("stage") == stage else None
        step = wait_for("a hand-in", lambda steps=steps: steps)[0]
        with contextlib.suppress(Stuck):  # a stage of joiners cannot work ahead
            wait_for("a task", lambda n=step: any(t["step"] > n for t in s.record["task"][-300:]), SILENCE_S - 1)
            break
    else:
        raise Stuck("no step began while the one before was open")
    s.note("two_open", {"step": step})
    threading.Timer(s.random.uniform(0, 0.5), go.set).start()
    time.sleep(s.random.uniform(0, 0.5))
    yield
    s.outcome(stage, step + 1)
    s.settle()


def deaths_in_two_steps(s: Swarm) -> None:
    for _ in range(4):
        with two_steps_open(s), any_fault(s, s.random.choice(s.trainers).peer):
            time.sleep(s.random.uniform(0, 2 * SILENCE_S))


def leaders_lost_in_two_steps(s: Swarm) -> None:
    """Every other time a peer dies with it, and the last two times the older step aborts."""
    for turn in range(4):
        leader = s.leader()
        with s.during("election"), two_steps_open(s, aborts=turn > 1), any_fault(s, leader):
            if turn % 2:
                s.random.choice(s.trainers).peer.kill()
            time.sleep(s.random.uniform(1, 2 * SILENCE_S))


def aborts_void_the_next_step(s: Swarm) -> None:
    """First no trainer hands in its void work, then half do, and then all."""
    for share in (0, 0.5, 1):
        for trainer in s.trainers:
            trainer.careless = s.random.random() < share
        with two_steps_open(s, aborts=True):
            pass
    for trainer in s.trainers:
        trainer.careless = False


def plans_change_in_two_steps(s: Swarm) -> None:
    """A stage loses all but one of its peers for good, while others join. The second time the older step aborts."""
    for aborts in (False, True):
        stage = s.random.randrange(s.settings.stages)
        leavers = [t for t in s.at_work() if t.status().get("stage") == stage][1:3]
        with two_steps_open(s, aborts):
            for trainer in leavers:
                s.lose_peer(trainer)
                s.add_peer()


def wrong_weights_go_ahead(s: Swarm) -> None:
    """A trainer that has skipped an update computes the next step but one on that state, before any vote on it."""
    with s.during("election"):
        training.a_trainer_skips_a_step(s)


def has_counted_some(s: Swarm) -> Stage:
    """Returns a trainer as soon as it has two backward passes of a step that had not begun, so one that is dealing."""
    seen, begun = len(s.record["task"]), max(t["step"] for t in s.record["task"][-300:])

    def find() -> str | None:
        done = [t["call"] for t in s.record["task"][seen:] if t["step"] > begun and t["event"] == "backward"]
        calls = [call for call, count in collections.Counter(done).items() if count > 1]
        return s.random.choice(calls) if len(calls) >= s.settings.stages else None

    found = wait_for("backward passes", find)
    name = next(call["name"] for call in s.record["call"][::-1] if call["id"] == found)
    return next(t for t in s.trainers if t.peer.name == name)


def the_dead_are_dealt_again(s: Swarm) -> None:
    """A peer with microbatches dies, restarts, or returns when it has just been barred. Twice the leader dies too."""
    for turn in range(6):
        leader = s.leader()
        with s.during("election") if turn > 3 else contextlib.nullcontext():
            with any_fault(s, has_counted_some(s).peer):
                time.sleep(s.random.uniform(SILENCE_S - 0.5, SILENCE_S + 1.5) if turn else 0)
                if turn > 3:
                    leader.kill()
            s.await_commit([])
            s.settle()
    if not any(task.get("repeat") for task in s.record["task"][:]):
        raise Stuck("no microbatch was repeated")


def trainers_begin_anew(s: Swarm) -> None:
    """One hangs up with microbatches counted, while its peer lives. From the second time on, another peer dies too."""

    def hang_up() -> None:
        raise ConnectionResetError

    for turn in range(3):
        quitter = has_counted_some(s)
        quitter.in_a_task = hang_up
        if turn:
            s.random.choice(s.others(quitter)).peer.kill()
        s.await_commit([quitter])
        s.settle()


def the_lost_are_repaired(s: Swarm) -> None:
    """One volunteer at a time dies with a task or with its sum, pauses, or spoils that sum."""
    strikes = {"in_a_task": "kill", "when_released": "kill", "when_accepted": "pause", "before_hand_in": ""}
    with s.during("repairable"):
        for hook, how in strikes.items():
            struck, workers = threading.Lock(), s.at_work()

            def strike(trainer: Stage, how: str = how, struck: threading.Lock = struck) -> object:
                if not struck.acquire(blocking=False):
                    return None
                return getattr(trainer.peer, how)() if how else end_in_nan

            for trainer in workers:
                setattr(trainer, hook, lambda *_, trainer=trainer, strike=strike: strike(trainer))
            wait_for("a trainer at its work", struck.locked)
            for _ in range(2):
                s.await_commit([])
            s.settle()
