"""The organiser's archive, and the loss of every volunteer."""

import contextlib
import shutil
import time

import arithmetic
from programs import Stuck, wait_for
from settings import DEADLINE_S


def summary(s):
    """What `swarmweave status` says of the archive."""
    return s.overview().get("archive", {})


def last_step(s):
    return max(r["step"] for r in s.leader().get("/receipts?last=1"))


def await_copy(s):
    """Waits until the archive has all that is decided so far, and returns the step that it claims in every stage."""
    step = last_step(s)

    def has_caught_up():
        shown = summary(s)
        # One that has lost its disk has a new key, and status warns of the old one.
        of_the_lost = " ".join(f"Archive {a['id']}: {a['warning']}" for a in shown.get("others", []) if not a["running"])
        return shown.get("step", 0) >= step and shown.get("warning", "") == of_the_lost

    wait_for("the archive to catch up", has_caught_up)
    return step


@contextlib.contextmanager
def at_rest(s):
    """No trainer begins another step."""
    last = last_step(s) + 3
    for trainer in s.trainers:
        trainer.rests_after = last
    try:
        wait_for("the last step", lambda: all(r["step"] == last for r in s.leader().get("/receipts?last=1")))
        yield last
    finally:
        for trainer in s.trainers:
            trainer.rests_after = None


def kill(trainers, wipe):
    for trainer in trainers:
        trainer.dies_with = trainer.peer.life
        trainer.peer.kill()
    for trainer in trainers if wipe else []:
        trainer.peer.swap_disk()


def give_up(s):
    """Does what `status` tells an organiser whose volunteers are gone for good."""
    wait_for("a warning", lambda: any("gives up" in line for line in s.overview()["health"]["concerns"]))
    with s.during("nothing_may_commit"):
        time.sleep(3 * DEADLINE_S)
    s.run(s.leader(), "rollback", "--yes")


def export(s, *flags):
    folder = s.disks / "export"
    shutil.rmtree(folder, ignore_errors=True)
    s.run(s.archive, "export", folder, *flags)
    s.note("export", exported := read_export(folder, s.settings.stages))
    return min(exported["steps"])


def read_export(folder, stages):
    tensors, steps = {}, set()
    for name in ("model", "optimizer"):
        metadata, tensors[name] = arithmetic.unpack((folder / f"{name}.safetensors").read_bytes())
        steps.add(int(metadata["step"]))
    states = [tensors["model"][f"stage.{i}"] + tensors["optimizer"][f"optimizer/stage.{i}/moment"] for i in range(stages)]
    return {"steps": sorted(steps), "digests": [arithmetic.digest(state) for state in states]}


def exports_while_the_run_goes_on(s):
    """Then the run rests, and the export must come to be of its last step."""
    wait_for("a model in the archive", lambda: "export_step" in summary(s))
    for _ in range(5):
        export(s)
        s.await_steps(4)
    with at_rest(s) as last:
        wait_for(f"an export of step {last}", lambda: export(s) == last, 20)


def every_volunteer_is_wiped(s):
    """The archive is up to date, so no step may be lost. It is restarted too: only its disk is left."""
    s.await_steps(3)
    with at_rest(s) as last:
        wait_for("the archive to catch up", lambda: summary(s).get("step") == last)
        kill(s.trainers, wipe=True)
        s.archive.kill()
    export(s)


def the_run_just_ends(s):
    """The archive is some steps behind when all volunteers are told to leave. None of them comes back with its disk."""
    await_copy(s)
    with contextlib.ExitStack() as resting:
        with s.cut([s.archive], [t.peer for t in s.trainers]):
            last = resting.enter_context(at_rest(s))
            await_states(s, last)
            for trainer in s.trainers:
                trainer.peer.process.terminate()
            time.sleep(1)
        wait_for("the peers to leave", lambda: all(t.peer.crashed() for t in s.trainers), 90)
        kill(s.trainers, wipe=True)
        if (step := export(s)) != last:
            raise Stuck(f"the run ended with step {last}, but the archive has only {step}")


def volunteers_are_only_away(s):
    """They come back with the steps that the archive lacks. One is new, and stuck meanwhile."""
    await_copy(s)
    with s.cut([s.archive], [t.peer for t in s.trainers]):
        s.await_steps(4)
        kill(s.trainers, wipe=False)
    s.add_peer()
    time.sleep(2 * DEADLINE_S)


def wiped_ahead_of_the_archive(s):
    """Steps are lost, and given up. One volunteer sleeps through it all, and wakes with their state."""
    step, sleeper = await_copy(s), s.trainers[3]
    with s.cut([s.archive], [t.peer for t in s.trainers]):
        s.await_steps(2)
        sleeper.peer.pause()
        kill(s.others(sleeper), wipe=True)
    for trainer in s.others(sleeper):
        trainer.peer.start()
    give_up(s)
    s.await_commit(s.others(sleeper), patience_s=120)
    s.note("may_roll_back", {"least": step, "last": last_step(s)})
    if not all(r.get("rollbacks") for r in s.leader().get("/receipts?last=1")):
        raise Stuck("a stage went on with no rollback, so the trial lost nothing")


def only_a_wrong_state_is_left(s):
    """One trainer spoils the last update and alone saves it, and that step's result is lost. Nobody may load that state.
    The stage waits for the organiser's word, and then gives up that one step."""
    culprit = s.trainers[0]
    with at_rest(s) as sound:
        await_states(s, sound)
        culprit.skips = True
        for trainer in s.trainers:
            trainer.saves, trainer.rests_after = trainer is culprit, sound + 1
        await_states(s, sound + 1)
        if not any(c["op"] == "save" and c["state"]["step"] > sound for c in s.record["call"]):
            raise Stuck("nobody saved the wrong state, so the trial showed nothing")
        kill(s.trainers, wipe=False)
    for trainer in s.trainers:
        for path in list(trainer.peer.dir.rglob(f"results/step-{sound + 1}-*")):
            path.unlink()
        trainer.saves = True
        trainer.peer.start()
    with s.during("nothing_may_commit"):
        time.sleep(90)
    s.add_archive()
    give_up(s)
    s.await_commit(s.trainers, patience_s=120)
    s.note("may_roll_back", {"least": sound, "last": last_step(s)})


def await_states(s, step):
    wait_for("the trainers to end", lambda: all(t.state and t.state["step"] == step for t in s.trainers))
    time.sleep(1)  # for the saves that the last replies asked for


def go_on_without_it(s, steps):
    """Only a stage of fewer than three peers may wait for the archive, and status must say so."""
    until = last_step(s) + steps

    def waits_by_right():
        plan = max(s.record["plan"], key=lambda plan: plan["version"])
        return any(sum(map(len, groups)) < 3 for groups in plan["stages"]) and s.overview()["health"]["verdict"] == "stalled"

    wait_for(f"step {until}", lambda: last_step(s) >= until or waits_by_right())


def the_archive_loses_its_files(s):
    """While it is down no stage of three waits, and status warns. Its files are then damaged, or gone."""
    for wipe in (False, True):
        with s.during("archive_away"):
            s.archive.kill()
            with s.may_drop([], 0) if s.settings.stages == 1 else s.during("calm"):
                go_on_without_it(s, 3)
                wait_for("a warning", lambda: "warning" in summary(s))
            for path in (path for path in s.archive.dir.glob("*/*") if path.is_file()):
                with open(path, "r+b") as file:
                    file.write(b"bit rot")
            with contextlib.suppress(RuntimeError):
                export(s)  # it must fail, or else be right
            if wipe:
                s.archive.swap_disk()
            s.archive.start()
        await_copy(s)
        wait_for("a model in the archive", lambda: "export_step" in summary(s))
        export(s)


def the_archive_sleeps_fills_up_and_forgets(s):
    """Steps go on meanwhile. After each it must catch up, and its export be right."""
    await_copy(s)
    image = s.archive.copy_disk()

    @contextlib.contextmanager
    def old_disk():
        s.archive.kill()
        yield
        s.archive.swap_disk(image)
        s.archive.start()

    for fault in (s.archive.asleep, s.archive.full_disk, old_disk):
        with s.during("archive_away"), fault():
            go_on_without_it(s, 20)
        with at_rest(s) as last:
            wait_for(f"the archive to have step {last}", lambda last=last: summary(s).get("export_step") == last)
            export(s)
