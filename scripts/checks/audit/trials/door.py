"""Who and what must be kept out, while the others work."""

import time

from settings import MAX_WEIGHT


def over_the_bounds(s):
    def too_heavy(trainer, step):
        trainer.average(step, weight=MAX_WEIGHT + 1)

    def too_large(trainer, step):
        trainer.average(step, spoil=lambda vector: (vector * 1.2).tobytes())

    s.trainers[3].habit, s.trainers[4].habit = too_heavy, too_large
    s.await_steps(3)


def bad_invites(s):
    expired, single = (s.run(s.coordinators[0], "invite", limit) for limit in ("--expires=1s", "--uses=1"))
    s.await_commit([s.add_peer(single)])
    time.sleep(1)
    for invite in (expired, single):
        bar(s, s.add_peer(invite))
    s.await_steps(10)


def revocation(s):
    """The peer keeps trying: as it is, after all coordinators have restarted, and with a new key."""
    culprit = s.add_peer(s.run(s.coordinators[0], "invite"))
    s.await_commit([culprit])
    s.run(s.roles()[1], "revoke", culprit.peer.name, "--and-its-invite")
    bar(s, culprit)
    with s.may_drop([], 0):
        s.await_steps(4)
    with s.during("election"):
        for coordinator in s.coordinators:
            coordinator.kill()
        s.settle()
    for wipe in (False, True):
        culprit.peer.kill()
        if wipe:
            culprit.peer.swap_disk()
        culprit.peer.start()
        s.await_steps(10)


def bar(s, trainer):
    """It goes on handing in, but nobody restarts it or waits for it."""
    s.note("barred", {"name": trainer.peer.name, "from": time.time()})
    s.trainers.remove(trainer)
    s.machines.remove(trainer.peer)
