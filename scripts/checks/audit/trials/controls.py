"""The organiser pauses, changes and stops the run, while leaders and peers die."""

import re
import time

from programs import Stuck, wait_for
from settings import DEADLINE_S

from trials.coordinators import TEMPTATION_S


def order(s, *words):
    """Gives an order to any coordinator, and returns the step from which that says it holds."""
    said = s.run(s.random.choice([c for c in s.coordinators if c.process]), *words)
    if not (step := re.search(r"step (\d+)", said)):
        raise Stuck(f"{words} named no step: {said}")
    return int(step[1])


def set_factor(s, factor):
    s.note("factor", {"factor": factor, "step": order(s, "set", f"--learning-rate-factor={factor}")})


def await_step(s, step):
    wait_for(f"every stage to decide step {step}", lambda: all(r["step"] >= step for r in s.receipts(last=1)))


def pause_set_and_stop(s):
    """The leader dies as soon as each order is given. During each halt a peer restarts, and then every coordinator."""
    for how, factor in (("pause", 0.5), ("stop", 0.25)):
        with s.during("election"):
            set_factor(s, 3 * factor)
            s.leader().kill()
            s.settle()
            time.sleep(s.random.uniform(0, 0.5))
            step, began = order(s, how), time.time()
            with s.during("halt", how=how, step=step):
                s.leader().kill()
                await_step(s, step - 1)
                set_factor(s, factor)
                for machine in [s.random.choice(s.trainers).peer, *s.coordinators]:
                    if machine.process:
                        machine.kill()
                    machine.start()
                time.sleep(TEMPTATION_S)
                wait_for(f"all to hear of the {how}", lambda how=how, at=began: all_have_heard(s, how, at))
            order(s, "resume")
            s.settle()


def all_have_heard(s, how, since):
    if how == "pause":
        return all(t.status().get("paused") for t in s.trainers)
    refused = (c for c in list(s.record["call"]) if c.get("reply", {}).get("error", {}).get("code") == "stopped")
    return {c["name"] for c in refused if c["replied_at"] > since} >= {t.peer.name for t in s.trainers}


def another_deadline(s):
    """Each stage has a straggler that the first deadline lets in. From the very step of a shorter one, it is dropped."""

    def straggles(trainer, step):
        while (status := trainer.status()).get("step") == step and not status["begun"]:
            time.sleep(0.05)
        time.sleep(DEADLINE_S - 2)
        trainer.average(step)

    stragglers = {wait_for("a status", t.status)["stage"]: t for t in s.trainers}
    for trainer in stragglers.values():
        trainer.habit = straggles
    s.await_commit(stragglers.values())
    step = order(s, "pause")
    with s.during("halt", how="pause", step=step):
        await_step(s, step - 1)
        if (first := order(s, "set", f"--deadline={DEADLINE_S / 3}s")) != step:
            s.note("stuck", f"the run is paused before step {step}, but its new deadline holds from {first}")
        with s.during("election"):
            s.leader().kill()
            time.sleep(TEMPTATION_S / 2)
    order(s, "resume")
    for stage, trainer in stragglers.items():
        counted = [any(m["name"] == trainer.peer.name for m in s.outcome(stage, at)["members"] or []) for at in (step - 1, step)]
        if counted != [True, False]:
            s.note("stuck", f"{trainer.peer.name} counts {counted} in the steps before and from the new deadline, {step}")
    order(s, "set", f"--deadline={DEADLINE_S}s")
