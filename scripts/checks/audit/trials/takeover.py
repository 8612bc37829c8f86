"""What a leader's trouble must not do to an open round."""

import contextlib
import os
import threading
import time

from programs import Stuck, wait_for
from settings import DEADLINE_S

HICCUP_S = 1.9


def clog(pipe):
    """Writes to a pipe for as long as it takes anything, up to months of lines."""
    with open(os.open(pipe, os.O_WRONLY | os.O_NONBLOCK), "wb", buffering=0) as end:
        for _ in range(4096):
            if not end.write(b"." * 1023 + b"\n"):
                time.sleep(0.05)
                if not end.write(b"\n"):
                    break


def nobody_reads_the_logs(s):
    """Every program logs all that it can to a full pipe. Rounds, joins and a failover must take no longer for it."""
    unread, pipe = os.pipe()
    clog(f"/proc/self/fd/{pipe}")
    try:
        with s.during("election"):
            for machine in s.machines:
                machine.kill()
                machine.stderr, machine.command = pipe, [*machine.command, "--log-level=debug"]
                machine.start()
            s.settle()
        for coordinator in s.coordinators:
            for worker in coordinator.children():
                clog(f"/proc/{worker}/fd/2")
        with s.may_drop([], 0):
            s.await_steps(10)
        s.await_commit([s.add_peer()])
        with s.during("election"):
            s.leader().kill()
            s.await_commit(s.trainers)
    finally:
        os.close(unread)  # and from here on, the pipe is broken


def the_leader_dies_after_the_close(s):
    """A contributor dies with its upload done, while another holds the round open. The leader dies as the first
    member has the whole result. The first time it lives, which shows that the dead one would have counted."""
    holder, taken_over = s.trainers[0], 0
    for victim, kill_leader in ((1, False), (1, True), (3, True), (1, True), (4, True)):
        victim, leader, first = s.trainers[victim], s.leader(), threading.Lock()
        step = s.just_after_commit(holder, lambda _: setattr(holder, "delay_s", DEADLINE_S - 1))["step"] + 1
        time.sleep(1.2)
        holder.delay_s = 0
        victim.peer.kill()
        for trainer in s.others(victim) if kill_leader else []:
            trainer.when_holding = lambda _, leader=leader, first=first: first.acquire(blocking=False) and leader.kill()
        with s.during("election"):
            wait_for("the round to end", lambda step=step: holder.status().get("step", 0) > step)
            before, receipt = s.outcome(0, step - 1), s.outcome(0, step)
            s.settle()
        taken_over += receipt["epoch"] != before["epoch"]
        counted = {m["name"] for m in receipt["members"] or []}
        # An owner's own parts may have died with it, and then the old leader had dropped it before the close.
        if missing := {t.peer.name for t in s.trainers if t is not victim or t is s.trainers[1]} - counted:
            s.note("stuck", f"step {step} went without {missing}: {receipt.get('aborted') or receipt['dropped']}")
    if not taken_over:
        raise Stuck("every leader committed before it died, so the trial showed nothing")


def one_liar_during_a_failover(s):
    """One peer says that its hand-in is an hour old, and for 1.9 s it is the only one that the new leader can hear."""
    liar, straggler = s.trainers[3:5]
    liar.peer.kill()
    liar.peer.command[0] = s.liar
    s.settle()
    for dies_after_s in (0, 0.3, 1, 0, 2):
        with s.may_drop([], 0), s.during("election"), contextlib.ExitStack() as hiccup:
            s.await_steps(2)
            leader = s.leader()
            s.just_after_commit(straggler, lambda _: setattr(straggler, "delay_s", 2.5))
            s.next_hand_in(liar)
            time.sleep(dies_after_s)
            leader.kill()
            until = time.time() + HICCUP_S
            for trainer in s.others(liar):
                hiccup.enter_context(trainer.peer.asleep())
            time.sleep(max(0, until - time.time()))
            hiccup.close()
            s.settle()
