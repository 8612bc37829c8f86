"""The organiser changes a run's recipe, its microbatches, its noise and who may take part, while machines fail."""

import contextlib
import os
import re
import time

from editions import FollowsEditions, Launched
from machines import sh
from programs import Stuck, wait_for
from settings import FIRST_RATE
from swarm import Swarm

from trials import checkpoints
from trials.archive import await_copy, export, last_step
from trials.controls import order
from trials.door import bar
from trials.plans import any_fault

UV = '#!/bin/sh\nfor word; do case $word in --output-file=*) : >"${word#*=}" ;; esac; done\n'
SCRIPT = 'import signal\nprint("the script\'s rate is {rate}", flush=True)\nsignal.pause()\n'


def set_to(s: Swarm, setting: str, value: float, flag: str = "") -> int:
    step = order(s, "set", flag or f"--{setting}={value}")
    s.note("order", {"setting": setting, "value": value, "step": step})
    return step


def hand_out(s: Swarm, rate: str, author: FollowsEditions | None = None) -> None:
    for trainer in s.trainers:
        trainer.is_author = trainer is author
    FollowsEditions.rates.append(rate)


def new_edition(s: Swarm, author: FollowsEditions) -> int:
    """Returns its first step."""
    edition = len(s.record["script"]) + 1
    s.note("script", {"edition": edition, "rate": f"{edition}.5"})
    if s.settings.editions == "published":
        return publish(s, edition, f"{edition}.5")
    hand_out(s, f"{edition}.5", author)
    return set_to(s, "edition", edition, f"--recipe-from={author.peer.name}")


def publish(s: Swarm, edition: int, rate: str) -> int:
    """No index of packages can be reached here, so a stand-in for uv pins none."""
    folder, tools = s.disks / f"code-{edition}", s.out / f"tools-{edition}"
    script = SCRIPT.format(rate=rate)
    for path, text in {folder / "train.py": script, folder / "requirements.txt": "", tools / "uv": UV}.items():
        path.parent.mkdir(exist_ok=True)
        path.write_text(text)
        path.chmod(0o755)
    os.environ["PATH"] = f"{tools}:{os.environ['PATH']}"
    flags = ["--dir", s.leader().dir, "--code-key", s.disks / "code-key", "--by=Ada"]
    said = sh(*s.leader().enter, s.binary, "publish", *flags, folder, "python", "train.py")
    Launched.rate_of[re.findall(r"Code +(\w+)", said)[0]] = rate
    step = int(re.findall(r"step (\d+)", said)[-1])
    s.note("order", {"setting": "edition", "value": edition, "step": step})
    return step


def back_to_the_first(s: Swarm) -> int:
    step = set_to(s, "edition", 0)
    hand_out(s, FIRST_RATE)
    return step


def await_edition(s: Swarm, step: int) -> None:
    """It must begin on a checkpoint of the last commit before it, in every stage."""
    wait_for(f"step {step}", lambda: last_step(s) >= step)
    for stage in range(s.settings.stages):
        last = max(r["step"] for r in s.receipts() if r["stage"] == stage and r["step"] < step and not r.get("aborted"))
        if not any(c["stage"] == stage and last <= c["step"] < step and c["settled"] for c in s.checkpoints()):
            s.note("stuck", f"an edition began at step {step}, with no checkpoint of {stage, last}")


def recipes_change_amid_faults(s: Swarm) -> None:
    """As each change is under way, the fault strikes nobody, two peers, the leader, the author, and all at once."""
    for turn in range(5):
        author, leader = s.random.choice(s.at_work()), s.leader()
        two = [t.peer for t in s.random.sample(s.others(author), 2)]
        with s.during("election") if turn else contextlib.nullcontext():
            step = new_edition(s, author)
            time.sleep(s.random.uniform(0, 1.5))
            with contextlib.ExitStack() as faults:
                for machine in [[], two, [leader], [author.peer, leader], []][turn]:
                    faults.enter_context(any_fault(s, machine))
                for machine in s.machines if turn == 4 else []:
                    machine.kill()
                if turn == 4:
                    s.note("blackout", time.time())
                time.sleep(s.random.uniform(1, 6))
            s.settle()
            await_edition(s, step)
            s.settle()


def one_sleeps_through_two_editions(s: Swarm) -> None:
    """The second is the one that it knows, so its script fits the run again, but not the steps between."""
    await_edition(s, back_to_the_first(s))
    s.settle()
    sleeper, author = s.trainers[3], s.trainers[0]
    with sleeper.peer.asleep():
        await_edition(s, new_edition(s, author))
        s.await_steps(2)
        await_edition(s, back_to_the_first(s))
    s.await_commit([sleeper, s.add_peer()])


def an_edition_never_runs(s: Swarm) -> None:
    """Its author is gone, so nothing commits until the organiser takes it back."""
    author = s.trainers[3]
    author.peer.kill()
    step = new_edition(s, author)
    time.sleep(20)
    if any(r["step"] >= step and not r.get("aborted") for r in s.receipts()):
        raise Stuck(f"a step from {step} on has committed, though its edition had no recipe")
    back_to_the_first(s)
    s.await_commit(s.others(author))


def a_bad_edition_is_rewound(s: Swarm) -> None:
    step = new_edition(s, s.trainers[0])
    await_edition(s, step)
    s.await_steps(3 * checkpoints.INTERVAL)
    await_copy(s)
    if sum(c["step"] == step - 1 and bool(c["held"]) for c in s.checkpoints()) < s.settings.stages:
        raise Stuck(f"the checkpoint of step {step - 1}, on which the edition began, is gone")
    before = last_step(s)
    with s.trainers[3].peer.asleep():
        back_to_the_first(s)
        s.run(s.leader(), "rewind", "--to", step - 1, "--yes")
        wait_for("the rewind", lambda: all(r.get("rollbacks") for r in s.receipts(last=1)))
        s.note("may_roll_back", {"least": step - 1, "after": before, "last": last_step(s)})
        s.await_commit(s.others(s.trainers[3]))
    if export(s, "--step", step - 1) != step - 1:
        raise Stuck(f"the export of step {step - 1} is of another")


def dials_turn_amid_faults(s: Swarm) -> None:
    """A peer fails as each order is given, and every other time the leader too."""
    for turn, (microbatches, noise) in enumerate([(40, 0.01), (9, 0.1), (31, 0.002), (12, 0.2), (24, 0.05)]):
        leader = s.leader()
        with s.during("election"), any_fault(s, s.random.choice(s.trainers).peer):
            set_to(s, "noise", noise)
            set_to(s, "microbatches", microbatches + 1)
            set_to(s, "microbatches", microbatches)
            if turn % 2:
                leader.kill()
            time.sleep(s.random.uniform(1, 6))
        with s.during("election"):
            s.settle()
        s.await_steps(3)


def a_person_is_banned(s: Swarm) -> None:
    """Her machines keep trying, also with new keys and an unused invite, after all coordinators have restarted."""
    first, second, unused, bens = (s.run(s.leader(), "invite", "--person", name) for name in ["Ada"] * 3 + ["Ben"])
    hers = [s.add_peer(invite) for invite in (first, first, second)]
    s.await_commit([*hers, s.add_peer(bens)])
    with hers[0].peer.asleep(), s.during("election"):
        s.run(s.roles()[1], "revoke", "--person", "Ada")
        for trainer in hers:
            bar(s, trainer)
        for coordinator in s.coordinators:
            coordinator.kill()
        s.settle()
    hers[1].peer.kill()
    hers[1].peer.swap_disk()
    hers[1].peer.start()
    bar(s, s.add_peer(unused))
    with s.may_drop([], 0):
        s.await_commit([s.add_peer(bens)])
        s.await_steps(15)
