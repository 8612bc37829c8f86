"""Cuts and pauses, and whom they may cost a step."""

import time

from programs import Stuck, wait_for
from trainer import Trainer


def cuts_between_peers(s):
    peers = [t.peer for t in s.trainers]
    for side, other_side, one_way in (
        (peers[3:4], None, True),
        (peers[3:5], peers[5:7], False),
        (peers[4:5], s.coordinators, False),
    ):
        time.sleep(s.random.uniform(0, 0.4))
        with s.cut(side, other_side, one_way):
            s.await_steps(2)
        s.settle()


def cuts_cost_the_fewest(s):
    """A pair, a peer and three others, a peer and all others, and a peer and the leader alone."""
    peers = [t.peer for t in s.trainers]
    for one, others, suspects, most in (
        (peers[3], peers[4:5], peers[3:5], 1),
        (peers[6], peers[3:6], peers[3:7], 1),
        (peers[5], peers[:5] + peers[6:], peers[5:6], 1),
        (peers[4], [s.leader()], [], 0),
    ):
        with s.may_drop(suspects, most), s.cut([one], others):
            s.await_steps(4)
        s.settle()


def hiccups_cost_nobody(s):
    for trainer in s.trainers[3:5]:
        for cut in (True, False):
            with s.may_drop([], 0):
                s.await_steps(2)
                time.sleep(s.random.uniform(0, 0.4))
                with s.cut([trainer.peer]) if cut else trainer.peer.asleep():
                    time.sleep(1.5)
                s.await_steps(2)


def a_slow_download_costs_nobody(s):
    """It needs 10 s for a result, which is past the deadline. If it hands in on time, it counts with all the others."""
    slow = s.trainers[4]
    command = slow.peer.command
    try:
        slow.peer.kill()
        slow.peer.command = [*command, "--down-limit-mbit=0.5"]
        slow.peer.start()
        for _ in range(3):
            call = step_led_by(s, slow)
            members = call.get("reply", {}).get("receipt", {}).get("members") or []
            if "got" not in call or len(members) < len(s.trainers):
                raise Stuck(f"step {call['step']} did not count everybody: {call.get('reply')}")
    finally:
        slow.peer.kill()
        slow.peer.command = command


def step_led_by(s, first):
    """All rest, and then begin a step as soon as one trainer has handed in. Returns that trainer's call."""

    def set_habits(habit):
        for trainer in s.others(first):
            trainer.habit = habit

    def all_rest():
        calls = {c["id"]: c for c in list(s.record["call"]) if c["life"] == lives.get(c["name"])}
        return all("reply" in c or "hung" in c for c in calls.values()) and first.status().get("joined")

    lives = {t.peer.name: t.peer.life for t in s.trainers}
    first.habit = Trainer.idles
    set_habits(Trainer.idles)
    time.sleep(1)
    wait_for("all trainers to rest", all_rest)
    time.sleep(1)
    return first.average(first.status()["step"], on_accepted=lambda _: set_habits(Trainer.honest))
