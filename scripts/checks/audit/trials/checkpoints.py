"""What the ledger's checkpoints rest on, the way back to one, and the guard."""

import time

from learner import Learner
from programs import Program, Stuck, wait_for

from trials.archive import at_rest, await_copy, await_states, export, give_up, kill, last_step, summary

INTERVAL = 16  # steps


class Seat:
    """The socket that an archive gives its script, where a trainer of the audit takes the script's place."""

    name = "archive"

    def __init__(self, archive, folder):
        self.archive, self.dir = archive, folder

    life = property(lambda self: self.archive.life)
    process = property(lambda self: self.archive.process)
    awake_s = property(lambda self: self.archive.awake_s)
    connect = Program.connect


def run_the_script(s):
    folder = s.disks / "script"
    s.archive.kill()
    s.archive.command += ["sh", "-c", f'ln -sfn "$SWARMWEAVE_PEER_DIR" {folder}; exec sleep infinity']
    s.archive.start()
    script = Learner(Seat(s.archive, folder), 0, s.note, s.seed, s.settings)
    script.packs = script.only_follows = script.at_archive = True
    wait_for("a checkpoint by the archive", lambda: any(c["basis"] == "archive" for c in s.checkpoints()))


def the_archive_computes(s):
    """Its checkpoints rest on no volunteer, and it has the last step though none of them saved that."""
    run_the_script(s)
    for trainer in s.trainers:
        trainer.saves = False
    with at_rest(s) as last:
        wait_for("the archive to catch up", lambda: summary(s).get("step") == last)
        kill(s.trainers, wipe=True)
        wait_for(f"an export of step {last}", lambda: export(s) == last, 30)
    for trainer in s.trainers:
        trainer.saves = True


def a_returning_archive_objects(s):
    """While it is off, the only member spoils one update, in every replay too, until that is settled. The run must pause, and go back."""
    (member,) = s.trainers
    run_the_script(s)
    s.archive.process.terminate()  # a lone member waits for an archive that has not said goodbye
    wait_for("the archive to leave", s.archive.crashed)
    s.archive.kill()
    member.believed, member.spoils_step = True, last_step(s) + 2 * INTERVAL
    s.note("faulty_alone", {"name": member.peer.name, "after": member.spoils_step, "unwatched": True})
    wait_for("a settled checkpoint", lambda: any(c["settled"] and c["step"] > member.spoils_step for c in s.checkpoints()), 120)
    s.archive.start()
    wait_for("the archive to object", lambda: s.overview()["health"]["verdict"] == "paused", 120)
    to = max(c["step"] for c in s.checkpoints() if c["basis"] == "archive" and c["step"] < member.spoils_step)
    s.run(s.leader(), "rewind", "--to", to, "--yes")
    s.run(s.leader(), "resume")
    s.await_steps(2 * INTERVAL)
    s.note("may_roll_back", {"least": to, "last": last_step(s)})
    export(s)


def the_organiser_rewinds(s):
    """To a checkpoint that only the archive still has. One volunteer sleeps through it, and the steps that go can still be exported."""
    s.await_steps(4 * INTERVAL)
    await_copy(s)
    to, *_, given_up = sorted({c["step"] for c in s.checkpoints() if c["held"] and c["step"]})
    s.run(s.leader(), "rewind", "--to", to)
    s.await_steps(2)  # nothing may have changed
    with s.trainers[3].peer.asleep():
        before = last_step(s)
        s.run(s.leader(), "rewind", "--to", to, "--yes")
        s.await_commit(s.others(s.trainers[3]))
    s.note("may_roll_back", {"least": to, "after": before, "last": last_step(s)})
    if any([b["to_step"] for b in r.get("rollbacks", [])][-1:] != [to] for r in s.leader().get("/receipts?last=1")):
        raise Stuck(f"a stage did not go back to step {to}")
    s.await_steps(2)
    for step in (to, given_up):
        if export(s, "--step", step) != step:
            raise Stuck(f"the export of step {step} is of another")


def one_key_saves_false_states(s):
    """It shows the true sketch with them. Checkpoints must still be made, and all restart from them."""
    liar, since = s.trainers[0], last_step(s)
    liar.lies = True
    s.await_steps(4 * INTERVAL)
    if not any(c["settled"] and c["step"] > since + INTERVAL for c in s.checkpoints()):
        raise Stuck("one key kept every checkpoint from being made")
    s.lose_peer(liar)
    kill(s.trainers[:1], wipe=True)
    time.sleep(1)


def a_refused_replica_restarts(s):
    """It errs once, alone saves that, and is refused. Its peer restarts before it replays, and then only it hands in."""
    culprit = s.trainers[0]
    apply = culprit.apply

    def restart_once_refused(call):
        if not (culprit.astray and call.get("reply", {}).get("error", {}).get("code") == "dropped"):
            return apply(call)
        del culprit.apply
        for trainer in s.others(culprit):
            trainer.only_follows = True
        kill([culprit], wipe=False)
        culprit.peer.start()

    with at_rest(s) as sound:
        await_states(s, sound)
        culprit.skips = culprit.believed = True
        culprit.apply, life = restart_once_refused, culprit.peer.life
        for trainer in s.others(culprit):
            trainer.saves, trainer.rests_after = False, sound + 2
        culprit.rests_after = None
        wait_for("the restart", lambda: culprit.peer.life > life)
        s.await_steps(5)
    for trainer in s.trainers:
        trainer.saves, trainer.only_follows = True, False


def only_a_running_trainer_is_ahead(s):
    """It has erred in a step whose result is lost, and the next step is lost too. A rollback must go to what every trainer can make."""
    culprit = s.trainers[0]
    s.await_steps(INTERVAL)
    with at_rest(s) as sound:
        await_states(s, sound)
        culprit.skips = True
        for trainer in s.trainers:
            trainer.saves, trainer.rests_after = False, sound + 1
        await_states(s, sound + 1)
        culprit.prepare = lambda: False  # it stands still
        for trainer in s.others(culprit):
            trainer.rests_after = sound + 2
        wait_for("one more step", lambda: last_step(s) == sound + 2, 30)
        kill(s.others(culprit), wipe=False)
        culprit.peer.kill()
    for trainer in s.trainers:
        for step in (sound + 1, sound + 2):
            for path in list(trainer.peer.dir.rglob(f"results/step-{step}-*")):
                path.unlink()
    culprit.outlives_its_peer = True
    for trainer in s.trainers:
        trainer.saves, trainer.prepare = True, lambda trainer=trainer: trainer is culprit  # the others' peers answer, and no more
        trainer.peer.start()
    give_up(s)
    for trainer in s.trainers:
        del trainer.prepare
    s.await_commit(s.trainers)
    s.note("may_roll_back", {"least": sound, "last": last_step(s)})


def a_volunteer_goes_wild(s):
    """Its gradients are 64 times too large. They must be left out, until it is suspended."""
    s.await_steps(INTERVAL)
    wild = s.trainers[4]
    wild.scale = 64
    receipt = wait_for("a suspension", lambda: next((r for r in s.receipts(9) if r.get("suspended")), None))
    wild.scale = 1
    s.await_commit(s.others(wild))
    if (names := [peer["name"] for peer in receipt["suspended"]]) != [wild.peer.name]:
        raise Stuck(f"{names} were suspended")
    s.run(s.leader(), "reinstate", wild.peer.name)
