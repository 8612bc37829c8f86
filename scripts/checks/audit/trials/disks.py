"""Disks that are lost, old, damaged or full."""

import contextlib
import time

from programs import wait_for


def keepers(call):
    """Names the members that had a call's result on disk when it committed."""
    return [m["name"] for m in call["reply"]["receipt"]["members"] if m.get("on_disk")]


def missed_commit(s):
    """Whether it slept, died or lost its disk, a peer gets the bytes of a step that it missed."""
    sleeper, dead, wiped, old = away = s.trainers[3:7]
    image = old.peer.copy_disk()
    s.await_commit(s.trainers)
    time.sleep(0.3)
    sleeper.peer.pause()
    for trainer in away[1:]:
        trainer.peer.kill()
    wiped.peer.swap_disk()
    old.peer.swap_disk(image)
    step = s.just_after_commit(s.trainers[0], lambda _: None)["step"]
    s.await_commit(s.others(*away))
    s.settle()
    # So many are away that one step aborts, and that may be the very next.
    later = min(r["step"] for r in s.leader().get("/receipts") if r["step"] > step and not r.get("aborted"))
    for trainer in (sleeper, dead, wiped, old):
        s.demand_result(trainer, step)
        s.demand_result(trainer, later)


def damaged_results(s):
    """All copies of a result but one are damaged, while their peers run and while they are down."""
    for restart in (False, True):
        call = s.just_after_commit(s.trainers[0], lambda _: None)
        s.await_commit(s.trainers)
        spared = s.random.choice(keepers(call))
        victims = [t for t in s.trainers if t.peer.name != spared]
        for trainer in victims:
            if restart:
                trainer.peer.kill()
            for path in trainer.peer.dir.rglob(f"step-{call['step']}-*"):
                with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                    file.seek(s.random.randrange(500_000))
                    file.truncate() if s.random.random() < 0.3 else file.write(b"bit rot")
            if restart:
                trainer.peer.start()
        for trainer in victims:
            s.demand_result(trainer, call["step"])


def full_disks(s):
    """They may cost their own peers a step, but not the others their time: retries earn none here."""
    first = s.receipts(last=1)[0]["step"]
    for full in (s.trainers[3:5], s.trainers[2:]):
        with s.during("full", names=[t.peer.name for t in full]), contextlib.ExitStack() as disks:
            for trainer in full:
                disks.enter_context(trainer.peer.full_disk())
            for _ in range(4):
                s.await_commit(s.others(*full))
        s.settle()
    s.note("no_extra_time", {"after": first, "last": s.receipts(last=1)[0]["step"]})


def stage_dies_after_a_commit(s):
    """All its peers die, and all but one of those that kept the result lose their disks."""
    call = s.kill_peers_after_commit()
    spared = s.random.choice(keepers(call))
    for trainer in s.trainers:
        if trainer.peer.name != spared:
            trainer.peer.swap_disk()
        trainer.peer.start()
    for trainer in s.trainers:
        s.demand_result(trainer, call["step"])


def everything_dies(s):
    with s.during("election"):
        call = s.just_after_commit(s.trainers[0], lambda _: [m.kill() for m in s.machines])
        s.note("blackout", time.time())
        s.settle()
    for trainer in s.trainers:
        if not was_in_an_abort(s, trainer, call["step"]):
            s.demand_result(trainer, call["step"])


def was_in_an_abort(s, trainer, step):
    """A stage that had not yet committed the step may abort it. Its peers must then say so, as the ledger does."""
    plan = [p for p in wait_for("the plans", lambda: s.leader().get("/plans")) if p["first_step"] <= step][-1]
    peer = wait_for("a status", trainer.status)["id"]
    for r in wait_for("the receipts", lambda: s.leader().get("/receipts")):
        if r["step"] == step and r.get("aborted") and any(peer in group for group in plan["stages"][r["stage"]]):
            return wait_for("the abort", lambda r=r: trainer.result(step).get("reply", {}).get("receipt") == r, 30)
    return False


def leaders_disk_fills(s):
    leader = s.leader()
    with s.during("election"):
        with leader.full_disk():
            time.sleep(3)
            s.await_commit(s.trainers)
        if leader.crashed():  # stopping is a fair answer to a full disk
            leader.kill()
        s.settle()
