"""What must not hold a run up: an empty hand-in, a restarted trainer, the loss of a stage's workers, a blackout."""

import time

from programs import Stuck, wait_for
from settings import DEADLINE_S
from stages import Stage, code
from swarm import Swarm
from trainer import Trainer

from trials.archive import last_step
from trials.overlap import has_counted_some


def an_empty_hand_in_is_answered_in_time(s: Swarm) -> None:
    """The others hang, also across a change of leader. Step after step must abort by its hard end."""
    empty, since = s.trainers[2], last_step(s)

    def await_aborts(count: int) -> None:
        wait_for("aborts", lambda: sum(r["step"] > since and "aborted" in r for r in s.receipts()) >= count)

    for trainer in s.others(empty):
        trainer.habit = Trainer.idles
    await_aborts(3)
    with s.during("election"):
        s.leader().kill()
        await_aborts(6)


def an_empty_hand_in_stops_no_run(s: Swarm) -> None:
    """The others compute for 1.5 deadlines, hang, and compute again under a new leader."""
    empty, seen = s.trainers[2], len(s.record["call"])

    def compute_slowly() -> None:
        for trainer in s.others(empty):
            trainer.habit, trainer.delay_s = Trainer.honest, 1.5 * DEADLINE_S
        for _ in range(3):
            s.await_commit([empty], 15 * DEADLINE_S)

    compute_slowly()
    for trainer in s.others(empty):
        trainer.habit = Trainer.idles
    since = last_step(s)
    wait_for("steps to end without the hung", lambda: last_step(s) > since + 2, 20 * DEADLINE_S)
    with s.during("election"):
        s.leader().kill()
        compute_slowly()
    for call in s.record["call"][seen:]:
        is_held = call["name"] == empty.peer.name and code(call) == "unavailable" and "accepted" not in call
        if is_held and call["replied_at"] - call["sent_at"] > DEADLINE_S + 2:
            raise Stuck(f"a hand-in for step {call['step']} was held back past the deadline, with no answer")


def add_one_fast_and_three_slow(s: Swarm) -> None:
    s.await_commit([s.add_peer(up_mbit=mbit) for mbit in (50, 1, 1, 1)])


def slow_joiners_lose_nothing(s: Swarm) -> None:
    """Computing sets the pace, so they are mostly given microbatches."""
    add_one_fast_and_three_slow(s)
    with s.during("calm"):
        time.sleep(120)


def spares_stand_in(s: Swarm) -> None:
    """Each stage has one fast peer. Slow ones that get every result and no microbatch must work once it is dead."""
    add_one_fast_and_three_slow(s)

    def find() -> list[Stage] | None:
        for stage in range(s.settings.stages):
            steps = [r["members"] or [] for r in s.receipts(last=5) if r["stage"] == stage]
            spares = set.intersection(*({m["name"] for m in members if not m["weight"]} for members in steps))
            if spares & {t.peer.name for t in s.trainers[-3:]}:
                return [t for t in s.trainers if t.peer.name in {m["name"] for m in steps[-1]} - spares]
        return None

    for _ in range(2):
        with s.during("calm"):
            workers = wait_for("a spare", find, 120)
        with s.during("attrition"):
            for trainer in workers:
                trainer.peer.kill()
            for _ in range(2):
                s.await_commit(s.others(*workers))
        s.settle()


def a_restarted_trainer_costs_no_step(s: Swarm) -> None:
    def hang_up() -> None:
        raise ConnectionResetError

    for _ in range(3):
        quitter, since = has_counted_some(s), last_step(s)
        quitter.in_a_task = hang_up
        s.await_steps(3)
        if aborts := {r["step"]: r["aborted"] for r in s.receipts() if r["step"] > since and r.get("aborted")}:
            s.note("stuck", f"{quitter.peer.name} began a step anew, and these aborted: {aborts}")
        s.settle()


def everything_dies_while_dealing(s: Swarm) -> None:
    for _ in range(2):
        has_counted_some(s)
        with s.during("election"):
            for machine in s.machines:
                machine.kill()
            s.note("blackout", time.time())
            s.settle()
        s.await_steps(2)
