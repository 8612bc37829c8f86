"""Many deaths in every step."""

import time

from programs import wait_for

# On the slow links of this swarm, the uploads end about this long after the step before.
UPLOADS_S = 2


def attrition(s):
    """In each of six steps, up to a quarter of the peers lose power near the uploads' end. New peers replace them."""
    began = time.time()
    await_end(s, open_step(s))
    with s.during("attrition"):
        for deaths in (1, 3, 2, 3, 1, 3):
            veterans = [t for t in s.trainers if t.complete_at]
            victims = s.random.sample(veterans[1:], deaths)
            names = {"peers": [t.peer.name for t in veterans], "suspects": [t.peer.name for t in victims]}
            with s.during("may_drop", **names, most=deaths, **{"from": began}):  # so that it has the open step
                began, step = time.time(), open_step(s)
                time.sleep(UPLOADS_S - 0.7)
                for victim in victims:
                    time.sleep(s.random.uniform(0, 1 / deaths))
                    s.lose_peer(victim)
                for _ in victims:
                    s.add_peer()
                await_end(s, step)


def open_step(s):
    return wait_for("a status", s.trainers[0].status)["step"]


def await_end(s, step):
    wait_for(f"the end of step {step}", lambda: open_step(s) > step)
    time.sleep(0.2)  # for a trainer to hear of it
