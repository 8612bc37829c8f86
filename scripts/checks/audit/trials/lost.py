"""Restores and forced starts. The steps that they lose are decided again, and nothing of the old ones may return."""

import contextlib
import re
import time
import types

from programs import Stuck, wait_for
from trials.coordinators import tempt

# Enough for every peer to be asked for a state, which happens at each 16th.
LOST_STEPS = 20


def backup_and_restore(s):
    with losing_steps(s, restore) as kept:
        s.await_steps(5)
    s.await_steps(8)
    for trainer in s.trainers:
        s.demand_result(trainer, kept.last_step + 3)


def states_after_a_restore(s):
    """The peers' disks have states from the lost steps. Trainers restart while those steps are decided again."""
    with losing_steps(s, restore):
        s.await_steps(LOST_STEPS)
    for trainer in s.trainers[1:]:
        s.await_steps(2)
        trainer.peer.kill()
        s.settle()


def away_through_two_restores(s):
    away(s, restore, restore)


def away_through_a_forced_start(s):
    away(s, force)


def away(s, first_loss, *later_losses):
    """Five peers are not restarted until the steps that they saw are decided again. Two trainers keep their weights."""
    awake, asleep, cut_off, dead, stubborn = absent = s.trainers[4:]
    with contextlib.ExitStack() as absence:
        with losing_steps(s, first_loss) as kept:
            s.await_steps(LOST_STEPS)
            absence.enter_context(s.cut([cut_off.peer]))
            absence.enter_context(asleep.peer.asleep())
            for trainer in (dead, stubborn):
                trainer.peer.kill()
            for trainer in absent:  # the new record must do without them: whatever it has of theirs is a violation
                trainer.note = lambda kind, entry, old=s.record: old[kind].append(entry)
                s.trainers.remove(trainer)
                s.machines.remove(trainer.peer)
            time.sleep(0.5)
            seen_step = max(trainer.state["step"] for trainer in absent)
        for loss in later_losses:
            with losing_steps(s, loss):
                s.await_steps(3)
        wait_for("the lost steps to be decided again", lambda: s.trainers[0].status().get("step", 0) > seen_step + 1)
    for trainer in (awake, asleep, cut_off):
        wait_for(f"{trainer.peer.name} to say lost_history", lambda t=trainer: t.refusals)
        if "got" in trainer.result(seen_step - 2):
            raise Stuck(f"{trainer.peer.name} gave a result after it had said lost_history")
    s.await_steps(3)
    come_back(s, absent, kept.last_step, stubborn=(stubborn, asleep))


def come_back(s, absent, last_step, stubborn):
    """Their states of the lost steps must be set aside, and a trainer on lost weights must be refused."""
    lost = []
    for trainer in absent:
        if trainer.peer.process:
            trainer.peer.kill()
        for path in (trainer.peer.dir / "state").iterdir():
            if int(re.search(r"step-(\d+)", path.name)[1]) > last_step:
                lost.append((trainer.peer.dir / "set-aside" / path.name, path.read_bytes()))
    time.sleep(0.5)
    for trainer in absent:
        trainer.note, trainer.refusals = s.note, 0
        trainer.goes_back_to = max(trainer.checkpoints) if trainer in stubborn else None
        s.trainers.append(trainer)
        s.machines.append(trainer.peer)
    s.settle()
    if let_in := [trainer.peer.name for trainer in stubborn if not trainer.refusals]:
        raise Stuck(f"{let_in} named a lost history, and were not refused")
    if not lost or not all(path.exists() and path.read_bytes() == saved for path, saved in lost):
        raise Stuck(f"not all of the {len(lost)} states of lost steps were set aside")


@contextlib.contextmanager
def losing_steps(s, loss):
    """Loses the body's steps, and goes on as docs/recovery.md says. It then sets `last_step` in what it yields."""
    known_step, known_plans = s.trainers[0].status()["step"] - 1, list(s.record["plan"])
    go_back, kept = loss(s), types.SimpleNamespace()
    copied_at = time.time()
    yield kept
    with s.during("election"):
        for coordinator in s.coordinators:
            coordinator.kill()
            coordinator.swap_disk()
        time.sleep(2)
        with s.new_history(known_step, known_plans, copied_at):
            go_back()
            s.await_voters()
            receipts = wait_for("the restored ledger", lambda: s.coordinators[1].get("/receipts"))
            kept.last_step = max(r["step"] for r in receipts)
    with s.during("election"):
        tempt(s)  # running peers refuse to go back
        for trainer in s.trainers:
            trainer.peer.kill()
            trainer.goes_back_to = kept.last_step
        s.settle()


def restore(s):
    host, backup = s.coordinators[1], s.disks / f"backup-{len(s.histories)}.zip"
    s.run(host, "backup", backup, "--best-effort")  # these runs have no archive

    def go_back():
        s.run(host, "restore", "--yes", backup, "--address", f"{host.ip}:7300", "--coordinators", len(s.coordinators))
        for coordinator in s.coordinators:
            coordinator.start()

    return go_back


def force(s):
    """Two of three are forced to trust old disks, and the third has none."""
    images = {coordinator: coordinator.copy_disk() for coordinator in s.coordinators[:2]}

    def go_back():
        for coordinator, image in images.items():
            coordinator.swap_disk(image)
            coordinator.command.append("--force")
            coordinator.start()
            coordinator.command.pop()
        s.coordinators[2].start()

    return go_back
