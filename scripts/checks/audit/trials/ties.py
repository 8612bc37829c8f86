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
    end_by_a_third(s, faulty)


def end_by_a_third(s, faulty):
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


def slow_down(member):
    """Alone, it would take steps faster than a follower can fetch their results."""
    member.await_turn = lambda _: time.sleep(0.7)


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


def a_prompt_follower_goes_astray(s):
    slow_down(s.trainers[0])
    a_follower_goes_astray(s)


def a_follower_stops_a_faulty_member(s):
    """The only member spoils every update. The follower's states must make that a tie, which a third replica ends."""
    faulty, follower = s.trainers
    follower.only_follows = True
    s.await_steps(5)
    try:
        tie(s, faulty)
    finally:
        follower.only_follows = False
    end_by_a_third(s, faulty)


def a_prompt_follower_stops_a_faulty_member(s):
    slow_down(s.trainers[0])
    a_follower_stops_a_faulty_member(s)


def a_copy_wins_no_tie(s):
    """A newcomer brings the faulty replica's weights along, and saves them at every step. That must not be a vote."""
    faulty = s.trainers[0]
    tie(s, faulty)
    copy = s.add_peer()
    copy.stopped = True  # before its peer answers
    with s.during("nothing_may_commit"):
        saves, until = 0, time.time() + 30
        while time.time() < until:
            saves += save_a_copy(copy, faulty)
            time.sleep(0.3)
    s.lose_peer(copy)
    end_by_a_third(s, faulty)
    if not saves:
        raise Stuck("no copy was saved, so the trial showed nothing")


def save_a_copy(copy, faulty):
    copy.state, copy.weights = faulty.state, faulty.weights
    if not (copy.state and faulty.astray):
        return False
    with copy.input_file(copy.weights) as path:
        reply = copy.call({"op": "save", "state": copy.state, "input": str(path)}, {}).get("reply")
    return reply is not None and "error" not in reply
