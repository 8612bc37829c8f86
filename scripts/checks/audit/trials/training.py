"""Stages that have a state, and microbatches. A trainer forgets its state whenever its peer restarts."""

import contextlib
import os
import time

from programs import Stuck, wait_for

from trials.disks import keepers


def late_joiners(s):
    """They come after everybody's 16th step is saved. One is killed while it fetches."""
    s.await_steps(18)
    joiners = [s.add_peer(), s.add_peer()]
    time.sleep(s.random.uniform(0.5, 2))
    joiners[0].peer.kill()


def old_and_empty_disks(s):
    old, wiped, sleeper = away = s.trainers[3:6]
    image = old.peer.copy_disk()
    s.await_steps(3)
    sleeper.peer.pause()
    for trainer, disk in ((old, image), (wiped, None)):
        trainer.peer.kill()
        trainer.peer.swap_disk(disk)
    for _ in range(5):
        s.await_commit(s.others(*away))


def a_trainer_skips_a_step(s):
    """It keeps results, so it saves its wrong state at once. The second time, a peer joins and the leader dies."""
    for crowded in (False, True):
        name = s.random.choice(keepers(s.just_after_commit(s.trainers[0], lambda _: None)))
        skipper = next(t for t in s.trainers if t.peer.name == name)
        skipper.skips = True
        wait_for("it to skip a step", lambda t=skipper: not t.skips)
        if crowded:
            s.leader().kill()
            s.add_peer()
        s.settle()


def doom_trainers(s):
    """Peers restart so fast that a trainer could save the state it still holds, and nobody would need the disks."""
    for trainer in s.trainers:
        trainer.dies_with = trainer.peer.life


def damaged_states(s):
    """All peers restart, and every saved state is damaged but those of one that keeps results."""
    doom_trainers(s)
    call = s.kill_peers_after_commit()
    spared = s.random.choice(keepers(call))
    for trainer in s.trainers:
        for path in (trainer.peer.dir / "state").rglob("*") if trainer.peer.name != spared else []:
            with contextlib.suppress(IsADirectoryError), open(path, "r+b") as file:
                file.seek(s.random.randrange(path.stat().st_size + 1))
                file.write(b"bit rot")


def nobody_saves(s):
    """For longer than results are otherwise kept. Then all restart, so those results are all that there is."""
    for trainer in s.trainers:
        trainer.saves = False
    s.await_steps(102)
    doom_trainers(s)
    for trainer in s.trainers:
        trainer.peer.kill()
        trainer.saves = True


def two_keepers_lose_their_disks(s):
    doom_trainers(s)
    call = s.kill_peers_after_commit()
    wiped = s.random.sample(keepers(call), 2)
    for trainer in s.trainers:
        if trainer.peer.name in wiped:
            trainer.peer.swap_disk()


def applied_results_are_asked_for_again(s):
    """A peer removes a decoded result once its trainer has applied it. Whoever asks again must still get those bytes."""
    for trainer in s.trainers:
        calls = []
        trainer.before_hand_in = lambda step, t=trainer, c=calls: c.extend([t.result(step - 1), t.result(step - 2)])
        wait_for("two results", lambda calls=calls: calls)
        if refused := [c.get("reply") for c in calls if "got" not in c]:
            raise Stuck(f"{trainer.peer.name} was refused a result that it had applied: {refused}")


def a_reader_is_slower_than_the_trainer(s):
    """A result that is asked for by its step must still be there after the trainer's next request."""
    trainer, found = s.trainers[0], []

    def read_late(step):
        path = trainer.result(step - 1).get("reply", {}).get("result")
        trainer.call({"op": "catch_up", "state": trainer.state}, {})
        time.sleep(0.5)  # files are removed in the background
        found.append(bool(path) and os.path.exists(path))

    trainer.before_hand_in = read_late
    if not wait_for("a result", lambda: found)[0]:
        raise Stuck("a result was refused, or removed before its reader could open it")


def a_calm_pipeline(s):
    with s.during("calm"):
        s.await_steps(6)


def hold_back_a_stage(s, spoil, kill_leader):
    """One stage hands in 3 s after the others, which wait with their rounds done. Returns that step's receipts."""
    stage, steps = s.random.randrange(s.settings.stages), []
    s.just_after_commit(s.trainers[0], lambda _: time.sleep(0.1))

    def hold_back(step):
        steps.append(step)
        time.sleep(3)
        return spoil

    for trainer in s.trainers:
        if trainer.state["stage"] == stage:
            trainer.before_hand_in = hold_back
    wait_for("a stage to be held back", lambda: steps)
    with s.during("election") if kill_leader else contextlib.nullcontext():
        if kill_leader:
            time.sleep(s.random.uniform(1, 3.5))
            s.leader().kill()
        receipts = [s.outcome(i, steps[0]) for i in range(s.settings.stages)]
        s.settle()
    return receipts


def one_stage_aborts(s):
    """All its gradients are NaN. The other stages must give the step up too, also under the next leader."""
    for kill_leader in (False, True, True):
        receipts = hold_back_a_stage(s, lambda vector: (vector * float("nan")).tobytes(), kill_leader)
        if not all(r.get("aborted") for r in receipts):
            raise Stuck(f"step {receipts[0]['step']} was not aborted in every stage")


def the_leader_dies_between_stages(s):
    """Its successor must end the finished rounds again, and commit."""
    for _ in range(3):
        if why := [r["aborted"] for r in hold_back_a_stage(s, None, kill_leader=True) if r.get("aborted")]:
            raise Stuck(f"a change of leader aborted a step: {why}")


def deaths_among_microbatches(s):
    """A peer is killed, and another frozen, with a task in its trainer's hands."""
    for strike in ("kill", "pause", "kill"):
        victim = s.random.choice(s.trainers)
        victim.in_a_task = getattr(victim.peer, strike)
        for _ in range(2):
            s.await_commit(s.others(victim))
        victim.in_a_task = None
        s.settle()
