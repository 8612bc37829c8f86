"""What no run should average, though it sets no bounds."""

from programs import wait_for
from trainer import Trainer


def absurd_hand_ins(s):
    """Half of those who contribute are absurd, each in its own way."""

    def overflows(trainer, step):
        trainer.average(step, spoil=lambda vector: vector[:-1].tobytes() + b"\xe6\xb1\x61\x7f")  # 3e38

    def forgets_to_unscale(trainer, step):
        trainer.average(step, spoil=lambda vector: (vector * 65536).tobytes())

    def too_heavy(trainer, step):
        trainer.average(step, weight=1e15)

    culprits = s.trainers[4:7]
    for habits in ((overflows, forgets_to_unscale, too_heavy), [forgets_to_unscale] * 3, [too_heavy] * 3):
        with s.may_drop([t.peer for t in culprits], 3):
            for trainer, habit in zip(culprits, habits, strict=True):
                trainer.habit = habit
            s.await_steps(4)


def most_of_the_stage_dies(s):
    """That costs one step, and then the rest go on."""
    before = shortfalls(s)
    s.just_after_commit(s.trainers[0], lambda _: [t.peer.kill() for t in s.trainers[3:]])
    s.await_steps(3)
    if len(cost := shortfalls(s) - before) != 1:
        s.note("stuck", f"most of the stage died, which aborted the steps {cost}")


def every_uplink_is_too_slow(s):
    commands = {t.peer: t.peer.command for t in s.trainers}
    for trainer in s.trainers:
        trainer.habit = Trainer.idles
        trainer.peer.kill()
    try:
        for peer, command in commands.items():
            peer.command = [*command, "--up-limit-mbit=0.1"]
            peer.start()
        wait_for("the peers to be seated", lambda: all(t.status().get("joined") for t in s.trainers))
        before = shortfalls(s)
        for trainer in s.trainers:
            trainer.habit = Trainer.honest
        wait_for("three steps to abort", lambda: len(shortfalls(s) - before) >= 3)
    finally:
        for peer, command in commands.items():
            peer.kill()
            peer.command = command


def shortfalls(s):
    receipts = [c["reply"]["receipt"] for c in list(s.record["call"]) if "receipt" in c.get("reply", {})]
    return {r["step"] for r in receipts if "a step needs half" in r.get("aborted", "")}
