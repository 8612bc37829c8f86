"""A stage of two replicas, of which one spoils every update."""

import time

from programs import Stuck, wait_for

from trials.door import bar


def tie(s, faulty):
    """Steps must then abort, through a change of leader and a restart of the sound replica."""

    def aborts():
        return sum(bool(r.get("aborted")) for r in s.receipts())

    faulty.faulty = True
    wait_for("the tie to recur", lambda: aborts() >= 2)
    with s.during("nothing_may_commit"), s.during("election"):
        for machine in (s.leader(), s.others(faulty)[0].peer):
            before = aborts()
            machine.kill()
            machine.start()
            wait_for("two more steps to abort", lambda before=before: aborts() >= before + 2)
    if "stalled" not in str(health := s.overview()["health"]).lower():
        raise Stuck(f"status does not say that a tie stalls the run: {health}")


def a_third_replica_ends_a_tie(s):
    faulty = s.trainers[0]
    tie(s, faulty)
    next(s.peer_numbers)  # that one would have no weight
    s.add_peer()
    for _ in range(5):
        s.await_commit(s.others(faulty))
    faulty.faulty = False


def the_organiser_ends_a_tie(s):
    faulty = s.trainers[1]  # the other is the only owner
    tie(s, faulty)
    s.run(s.leader(), "revoke", faulty.peer.name)
    bar(s, faulty)
    s.await_steps(5)


def a_follower_goes_astray(s):
    """It hands nothing in, and saves only wrong states. The sound replica saves none. It restarts, and must not be given those."""
    sound, follower = s.trainers
    follower.only_follows = True
    s.await_steps(3)
    sound.saves, follower.faulty = False, True
    for _ in range(4):
        time.sleep(s.random.uniform(10, 20))
        sound.dies_with = sound.peer.life
        sound.peer.kill()
        sound.peer.start()
    time.sleep(5)
    sound.saves, follower.faulty, follower.only_follows = True, False, False
