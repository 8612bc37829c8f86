"""Published code's settings are those of most members, whoever speaks first."""

import time

from editions import Launched
from programs import Stuck, wait_for
from swarm import Swarm

from trials.changes import await_edition, new_edition


def other_settings_come_first(s: Swarm) -> None:
    """Two members give other rates, and a third the true one. Before the rest speak, nobody dies, the leader, those two, or all."""
    for turn in range(4):
        wild, mistaken, prompt, *late = s.random.sample(s.trainers, len(s.trainers))
        old_code, wild.own_rate, mistaken.own_rate = wild.code, "1000", "0.25"
        hold_back([prompt, *late], True)
        step = new_edition(s, prompt)
        with s.during("election"):
            wait_for("the new code to start", lambda t=wild, old=old_code: t.code != old)
            time.sleep(3)
            hold_back([prompt], False)
            time.sleep(2)
            for machine in (dead := [[], [s.leader()], [wild.peer, mistaken.peer], s.machines][turn]):
                machine.kill()
            if dead is s.machines:
                s.note("blackout", time.time())
            for machine in dead:
                machine.start()
            s.await_voters()
            time.sleep(4)
            hold_back(late, False)
            await_edition(s, step)
            s.await_commit(s.others(wild, mistaken))
            for trainer in (wild, mistaken):
                if f"rate is {trainer.own_rate} in place of" not in wait_for("a refusal", lambda t=trainer: t.refusal):
                    raise Stuck(f"the refusal does not say what differs: {trainer.refusal}")
                trainer.own_rate, trainer.checked = "", None
            s.settle()


def hold_back(trainers: list[Launched], holds: bool) -> None:
    for trainer in trainers:
        trainer.holds_back = holds
