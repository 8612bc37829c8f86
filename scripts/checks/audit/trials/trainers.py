"""Trainers that misbehave, and peers that restart within a step."""

import time

from machines import sh
from programs import wait_for
from settings import DEADLINE_S

from trainer import Trainer

BAD_HABITS = [
    Trainer.restarts,
    Trainer.has_a_twin,
    Trainer.runs_ahead,
    Trainer.falls_behind,
    Trainer.overwrites_its_input,
    Trainer.truncates_its_input,
    Trainer.hands_in_nan,
]


def bad_habits(s):
    for habit in BAD_HABITS:
        culprits = [s.trainers[i] for i in (1, 3, 4)]
        for trainer in culprits:
            trainer.habit = habit
        s.await_steps(3)
        s.settle()


def stragglers(s):
    """One hands in just within the deadline, one just after it, one never."""
    s.trainers[3].delay_s = DEADLINE_S - 2
    s.trainers[4].delay_s = DEADLINE_S + 2
    s.trainers[5].habit = Trainer.idles
    time.sleep(2 * DEADLINE_S)


def another_gradient_after_a_restart(s):
    """A peer restarts in mid-upload while the step is held open, and its trainer computes anew."""
    restart_within_a_step(s, s.trainers[3], after_s=0.05, wipe=False)
    restart_within_a_step(s, s.trainers[4], after_s=1, wipe=False)


def the_same_gradient_from_an_empty_disk(s):
    s.trainers[3].habit = Trainer.repeats_itself
    restart_within_a_step(s, s.trainers[3], after_s=1, wipe=True)


def restart_within_a_step(s, trainer, after_s, wipe):
    holder = s.trainers[0]
    s.just_after_commit(holder, lambda _: setattr(holder, "delay_s", DEADLINE_S - 2))
    time.sleep(0.2 + after_s)
    trainer.peer.kill()
    if wipe:
        trainer.peer.swap_disk()
    trainer.peer.start()
    s.await_commit([holder])
    s.settle()


def a_peer_is_cloned(s):
    """Two machines run with one key, and their trainers hand in different gradients."""
    original = s.trainers[3]
    clone = s.add_machine("clone", 100)
    sh("cp", "-a", original.peer.copy_disk(), clone.dir)
    clone.name, clone.life = original.peer.name, 1000
    clone.command = [clone.dir if word == original.peer.dir else word for word in original.peer.command]
    clone.start()
    trainer = Trainer(clone, original.weight, s.note, "clone", s.settings)
    try:
        for _ in range(5):
            s.await_commit(s.others(original))
    finally:
        trainer.stopped = True
        clone.kill()
        s.machines.remove(clone)


def a_member_dies_holding_the_result(s):
    """It may stay in the average. Its next trainer must be told which gradient counted, and get the same bytes."""
    for trainer in s.trainers[3:6]:
        steps = []

        def die(step, peer=trainer.peer, steps=steps):
            steps.append(step)
            peer.kill()

        trainer.when_holding = die
        wait_for("a result to be held", lambda steps=steps: steps)
        s.await_commit(s.others(trainer))
        s.settle()
        trainer.average(steps[0])
        s.demand_result(trainer, steps[0])
