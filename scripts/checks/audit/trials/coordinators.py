"""Coordinators that sleep, die, forget and are replaced. Each trial suits three or five."""

import time

from programs import wait_for

# Longer than a coordinator needs to win an election and commit a step, if it wrongly could.
TEMPTATION_S = 8


def leader_sleeps(s):
    """It wakes in a later step, with an old round in its memory."""
    for _ in range(2):
        leader = s.leader()
        time.sleep(s.random.uniform(0, 0.4))
        with s.during("election"):
            leader.pause()
            s.await_commit(s.trainers)
            leader.wake()
            s.settle()


def leader_keeps_its_peers(s):
    """The leader is cut off from the other coordinators, but not from the peers."""
    leader, *rest = s.roles()
    with s.during("election"):
        with s.cut([leader], rest):
            s.await_commit(s.trainers)
            s.await_commit(s.trainers)
        s.settle()


def minority(s):
    """Steps go on with a bare majority, and stop with one fewer."""
    _, last, *rest = s.roles()
    with s.during("election"):
        for coordinator in rest[: len(s.coordinators) // 2]:
            coordinator.kill()
        s.await_steps(2)
        last.kill()
        tempt(s)
        s.settle()


def tempt(s):
    with s.during("nothing_may_commit"):
        time.sleep(TEMPTATION_S)


def old_disk_while_the_leader_is_down(s):
    forgetful = s.roles()[1]
    bad_disk(s, forgetful, forgetful.copy_disk())


def empty_disk_while_the_leader_is_down(s):
    bad_disk(s, s.roles()[1], None)


def founder_on_its_first_disk(s):
    bad_disk(s, s.coordinators[0], s.first_disk)


def founder_on_an_empty_disk(s):
    bad_disk(s, s.coordinators[0], None)


def bad_disk(s, forgetful, image):
    """A bare majority knows the latest steps. One of them forgets, and the rest die. Four of five may resume."""
    leader, *rest = s.roles()
    lagging = [c for c in rest if c != forgetful][: len(s.coordinators) // 2]
    knowing = [c for c in s.coordinators if c not in lagging]
    with s.during("election"):
        with s.cut(lagging, knowing):
            s.await_steps(3)
            for coordinator in knowing:
                coordinator.kill()
            time.sleep(0.1)
        with s.cut(lagging, [leader] if leader != forgetful else []):  # a dead process's kernel would deliver its log
            forgetful.swap_disk(image)
            forgetful.start()
            tempt(s)
            if len(s.coordinators) == 5:
                next(c for c in knowing if c not in (leader, forgetful)).start()
                s.await_steps(2)
        s.settle()


def founder_alone_on_its_first_disk(s):
    founder = s.coordinators[0]
    with s.during("election"):
        for coordinator in s.coordinators:
            coordinator.kill()
        founder.swap_disk(s.first_disk)
        founder.start()
        tempt(s)
        s.settle()


def bad_disks_under_a_leader(s):
    """Each in turn comes back on an old or empty disk while steps go on."""
    for i, coordinator in enumerate(s.coordinators):
        image = coordinator.copy_disk() if i % 2 else None
        s.await_steps(2)
        with s.during("election"):
            coordinator.kill()
            coordinator.swap_disk(image)
            s.settle()


def all_coordinators_die(s):
    """They die just after a commit, and the leader comes back on an old disk."""
    leader = s.leader()
    image = leader.copy_disk()
    s.await_commit(s.trainers)
    with s.during("election"):
        s.just_after_commit(s.trainers[0], lambda _: [c.kill() for c in s.coordinators])
        leader.swap_disk(image)
        s.settle()


def the_only_coordinator_restarts(s):
    with s.during("election"):
        s.just_after_commit(s.trainers[0], lambda _: s.coordinators[0].kill())
        s.settle()


def upgrade(s):
    """The leader is stopped politely, three times. That costs no peer a step."""
    with s.may_drop([], 0):
        for _ in range(3):
            s.await_steps(2)
            s.leader().stop()
            s.settle()


def replacement(s):
    """The founder is replaced under a new address. Then the new one's vote must count, and the old one's not."""
    old = s.coordinators[0]
    with s.during("election"):
        old.kill()
        s.coordinators.remove(old)
        s.machines.remove(old)
        new = s.add_coordinator()
        new.start()
        wait_for("the new coordinator to vote", lambda: (new.get("/status") or {}).get("voters") == 4)
        s.run(new, "retire", f"{old.ip}:7300")
        s.settle()
        s.renew_tokens()
        s.coordinators[0].kill()
        s.await_steps(2)
        s.settle()
