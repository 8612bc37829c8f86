"""Cuts and pauses, and whom they may cost a step."""

import time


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
