"""Peers on slow uplinks, which the plan lets rest."""

import time

from programs import Stuck, wait_for
from stages import Stage, code
from swarm import Swarm

from trials.archive import await_copy
from trials.controls import await_step, order


def a_sleeper(s: Swarm) -> Stage:
    """Returns a peer that has rested through some steps, so that its state is old."""
    slow = [s.add_peer(up_mbit=1.5) for _ in range(2)]
    s.await_commit(slow)

    def find() -> Stage | None:
        resting = [t for t in slow if s.rests(t)]
        s.await_steps(3)
        return next(filter(s.rests, resting), None)

    return wait_for("a peer to rest", find, 120)


def workers_beside(s: Swarm, sleeper: Stage) -> list[Stage]:
    stage = wait_for("a status", sleeper.status)["stage"]
    return [t for t in s.at_work() if t.status().get("stage") == stage]


def slow_uplinks_rest(s: Swarm) -> None:
    """No receipt names them, and no microbatch is lost. When one worker is left in a sleeper's stage, it wakes."""
    sleeper = a_sleeper(s)
    s.await_commit(s.trainers)
    with s.during("calm"):
        for _ in range(5):
            s.await_steps(1)
            for r in s.receipts(last=1):
                plan = next(p for p in s.leader().get("/plans") if p["version"] == r["plan"])
                idled, named = set(plan.get("idled", [])), {p["id"] for p in r["members"] + r.get("dropped", [])}
                if named & idled and len(named - idled) >= 3:
                    raise Stuck(f"{named & idled} are idled and not needed, but named in step {r['step']}")
    for trainer in workers_beside(s, sleeper)[1:]:
        trainer.peer.kill()
    for _ in range(3):
        await_any([sleeper])


def nobody_rests_without_an_archive(s: Swarm) -> None:
    """The workers alone would have the states. So the slow count, and go on when their stage is cut down."""
    slow = [s.add_peer(up_mbit=1.5) for _ in range(2)]
    for _ in range(3):
        s.await_commit(slow)
        s.await_steps(3)
    for trainer in [t for t in workers_beside(s, slow[0]) if t is not slow[0]][1:]:
        trainer.peer.kill()
    for _ in range(3):
        await_any(slow[:1])
    if idling := [plan["version"] for plan in s.record["plan"] if plan.get("idled")]:
        raise Stuck(f"the plans {idling} have peers rest")


def await_any(sleepers: list[Stage]) -> None:
    now = time.time()
    wait_for("a resting peer to wake and count", lambda: any(t.complete_at > now for t in sleepers))


def only_sleepers_are_left(s: Swarm) -> None:
    """All who work in a stage go for good, and the leader dies. Those who rested go on from what the archive has."""
    sleeper = a_sleeper(s)
    step = order(s, "pause")
    with s.during("halt", how="pause", step=step):
        await_step(s, step - 1)
        await_copy(s)
        workers, stage = workers_beside(s, sleeper), sleeper.status()["stage"]
        sleepers = [t for t in s.others(*workers) if t.status().get("stage") == stage]
        for trainer in workers:
            s.lose_peer(trainer)
    with s.during("election"):
        order(s, "resume")
        s.leader().kill()
        await_any(sleepers)
        s.settle()


def sleepers_hear_of_the_end(s: Swarm) -> None:
    sleeper = a_sleeper(s)
    seen, step = len(s.record["call"]), order(s, "stop")

    def has_heard() -> bool:
        return any(call["name"] == sleeper.peer.name and code(call) == "stopped" for call in s.record["call"][seen:])

    try:
        with s.during("halt", how="stop", step=step):
            wait_for("a resting trainer to be told of the stop", has_heard)
    finally:
        order(s, "resume")
