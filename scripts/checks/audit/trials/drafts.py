"""Peers that are taken for dead in mid-round and come back, so that results of earlier attempts are resumed or corrected."""

import contextlib
import pathlib
import time

from programs import Stuck, wait_for

from trials.door import bar
from trials.guests import borrowers


@contextlib.contextmanager
def hiccup(s, trainer):
    """The peer is silent for 1.2 to 2.5 s, from some time in its upload. The body runs near the end. Yields the step."""
    step = s.next_hand_in(trainer)
    time.sleep(s.random.uniform(0.1, 1.5))
    with s.cut([trainer.peer]) if s.random.random() < 0.3 else trainer.peer.asleep():
        time.sleep(s.random.uniform(1.2, 2.4))
        yield step
        time.sleep(0.1)


def the_presumed_dead_return(s):
    receipts = []
    for _ in range(12):
        sleeper = s.random.choice([t for t in s.trainers if t.weight])
        with s.may_drop([sleeper.peer], 1):
            s.await_steps(1)
            with hiccup(s, sleeper) as step:
                pass
            receipts.append(s.outcome(0, step))
            s.await_commit(s.trainers)
    if not any(r["attempt"] > 1 and not r.get("dropped") for r in receipts):
        raise Stuck("no drop was taken back, so the trial showed nothing")


def one_returns_and_another_goes(s):
    """The round has as many members as in an earlier attempt, but not the same. The other is revoked, dies, or restarts."""
    for fate in ("revoked", "dies", "restarts") * 2:
        sleeper, other = s.random.sample([t for t in s.trainers[1:] if t.weight], 2)
        leader = s.leader()
        with s.may_drop([sleeper.peer, other.peer], 2):
            s.await_steps(1)
            with s.during("attrition"):
                with hiccup(s, sleeper) as step:
                    if fate == "revoked":
                        s.run(leader, "revoke", other.peer.name)
                        bar(s, other)
                    elif fate == "dies":
                        s.lose_peer(other)
                    else:
                        other.peer.kill()
                        other.peer.start()
                s.outcome(0, step)
        if fate != "restarts":
            s.add_peer()
        s.settle()


def a_spoiler_is_revoked_in_a_hiccup(s):
    """A guest reduces wrongly in the first attempt, which a sleeper keeps from committing. It is revoked while the
    sleeper is dropped. When that is back, the round has its first members again, but must not have that result."""
    if not any([revoke_a_spoiler(s) for _ in range(5)]):
        raise Stuck("no drop was taken back, so the trial showed nothing")


def revoke_a_spoiler(s):
    trainers, guest = borrowers(s)
    leader, sleeper = s.leader(), s.random.choice([t for t in trainers if t.weight])
    stage = sleeper.status()["stage"]
    s.await_commit(s.trainers)
    with s.during("attrition"):
        step = s.next_hand_in(sleeper) + 1
        pathlib.Path(f"/dev/shm/spoil-{guest.peer.process.pid}-{stage}-{step}").touch()
        s.next_hand_in(sleeper)
        time.sleep(0.4)
        with sleeper.peer.asleep():
            with contextlib.suppress(Stuck):
                wait_for("a drop", lambda: f"msg=dropped stage={stage} step={step} " in leader.log.read_text(), 4)
            s.run(leader, "revoke", guest.peer.name)
            bar(s, guest)
        receipt = s.outcome(stage, step)
        s.add_peer(dialable=True)
        s.settle()
    return receipt["attempt"] > 2 and sleeper.peer.name in {m["name"] for m in receipt["members"] or []}


def the_leader_dies_with_a_receipt_out(s):
    """It is killed or paused as the first trainer hears of a commit, when it may not have planned the next step."""
    for strike in ("kill", "pause", "kill"):
        with s.during("election"):
            fault = getattr(s.leader(), strike)
            s.just_after_commit(s.trainers[0], lambda _, fault=fault: fault())
            s.await_steps(2)
            s.settle()
