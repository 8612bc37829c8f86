"""Three stages, and only two peers that can own. So one stage borrows its owners, and fetches through them."""

import contextlib
import shutil
import threading
import time

from programs import Stuck, wait_for

from trials.disks import keepers
from trials.door import bar
from trials.training import doom_trainers

# Past the 3 s in which a death is noticed, so that the guest comes back to a round that has been repaired.
AWAY_S = 4.5


def borrowers(s):
    """Waits for a commit in a stage that has no owner of its own. Returns its trainers, and its largest guest's."""

    def find():
        by_name, seats = {t.peer.name: t for t in s.trainers}, {t: t.status() for t in s.at_work()}
        for r in s.receipts(last=1):
            guests = {g["id"]: by_name.get(g["name"]) for g in r.get("guests", [])}
            trainers = [t for t, seat in seats.items() if (seat.get("stage"), seat.get("plan")) == (r["stage"], r["plan"])]
            everybody = {t.peer.name for t in trainers} == {m["name"] for m in r["members"] or [{"name": None}]}
            if everybody and all(guests.get(piece["owner"]) for piece in r["slices"]):
                return trainers, guests[max(r["slices"], key=lambda piece: piece["to"] - piece["from"])["owner"]]

    return wait_for("a stage whose owners are all guests", find)


def in_mid_round(s, fault, kill_leader):
    """Strikes a guest while the parts flow. Nobody else may be left out. Returns whether the round had to be repaired."""
    trainers, guest = borrowers(s)
    with s.only_costs([guest.peer]):
        for _ in range(2):
            s.await_commit(s.trainers)
        leader, member = s.leader(), s.random.choice(trainers)
        stage, step = member.status()["stage"], s.next_hand_in(member)
        time.sleep(s.random.uniform(0, 0.3))
        with s.during("attrition"), s.during("election") if kill_leader else contextlib.nullcontext():
            with fault(guest, trainers):
                if kill_leader:
                    time.sleep(s.random.choice([0, 0.5, 1.5, 3.2]))
                    leader.kill()
                time.sleep(AWAY_S)
            receipt = s.outcome(stage, step)
            s.await_commit(s.others(guest))
    with s.during("election") if kill_leader else contextlib.nullcontext():
        s.settle()
    return receipt["slices"] != receipt["first_slices"]


def strike_guests(s, fault):
    if not any([in_mid_round(s, fault, kill_leader) for kill_leader in (False, True, True)]):
        raise Stuck("no round lost a guest's slices, so the trial showed nothing")


def guests_are_killed(s):
    @contextlib.contextmanager
    def killed(guest, _):
        guest.peer.kill()
        yield
        guest.peer.start()

    strike_guests(s, killed)


def guests_are_paused(s):
    strike_guests(s, lambda guest, _: guest.peer.asleep())


def guests_are_cut_off(s):
    """From everybody, and then only from the stage that they serve, while the leader still hears them."""
    strike_guests(s, lambda guest, _: s.cut([guest.peer], one_way=s.random.random() < 0.5))
    strike_guests(s, lambda guest, trainers: s.cut([guest.peer], [t.peer for t in trainers]))


def guests_are_revoked(s):
    """Each goes on running, and is replaced by another peer that can be dialled."""

    @contextlib.contextmanager
    def revoked(guest, trainers):
        with trainers[-1].peer.asleep():  # a hiccup, so that the round outlasts the command
            s.run(s.roles()[1], "revoke", guest.peer.name)
            bar(s, guest)
            time.sleep(1)
        yield

    for kill_leader in (False, True):
        in_mid_round(s, revoked, kill_leader)
        s.await_commit([s.add_peer(dialable=True)])


def copies(trainer, step):
    return list(trainer.peer.dir.rglob(f"step-{step}-*"))


def results_come_through_a_relay(s):
    """A member misses a step. Then it loses its copy twice more, and its relay is killed or paused as it asks."""
    for strike in (None, "kill", "pause"):
        (fetcher, witness, *_), guest = borrowers(s)
        with contextlib.nullcontext() if strike else fetcher.peer.asleep():
            s.await_commit([witness])
            step = s.just_after_commit(witness, lambda _: None)["step"]
        if strike:
            s.await_commit([fetcher])
            for path in copies(fetcher, step):
                path.unlink()
            threading.Timer(s.random.uniform(0, 0.1), getattr(guest.peer, strike)).start()
        s.demand_result(fetcher, step)
        time.sleep(0.2)
        s.settle()


def a_moved_peer_fetches_through_a_relay(s):
    """Another stage loses its peers behind NAT, so a borrower is moved there. It asks for a result of its old stage."""
    trainers, guest = borrowers(s)
    stage, other = trainers[0].status()["stage"], guest.status()["stage"]
    step = s.just_after_commit(trainers[0], lambda _: None)["step"]
    for trainer in s.others(guest):
        if trainer.peer.name in s.record["behind_nat"] and trainer.status().get("stage") == other:
            s.run(s.leader(), "revoke", trainer.peer.name)
            s.lose_peer(trainer)
    mover = wait_for("a move", lambda: next((t for t in trainers if t.status().get("stage", stage) != stage), None))
    s.await_commit([mover])
    mover.peer.kill()
    for path in copies(mover, step):
        path.unlink()
    mover.peer.start()
    s.demand_result(mover, step)


def states_come_through_a_relay(s):
    """A member loses its states and results, after the first weights have become useless. Once, its relay then dies."""
    s.await_steps(18)
    for kill_relay in (False, True):
        (fetcher, *_), guest = borrowers(s)
        fetcher.dies_with, loads = fetcher.peer.life, len(s.record["state"])
        fetcher.peer.kill()
        shutil.rmtree(fetcher.peer.dir / "state")
        for path in copies(fetcher, "*"):
            path.unlink()
        fetcher.peer.start()
        if kill_relay:
            wait_for("a fetch", lambda f=fetcher: any(path.is_file() for path in (f.peer.dir / "state").rglob("*")))
            guest.peer.kill()
        s.await_commit([fetcher])
        if not any(held["loaded"] and held["name"] == fetcher.peer.name for held in s.record["state"][loads:]):
            raise Stuck(f"{fetcher.peer.name} counts again, but has loaded no state")
        s.settle()


def a_guest_is_no_disk(s):
    """All peers die at a commit. Each of the receipt's three keepers in turn is the only one left with the result."""
    for turn in range(3):
        trainers, _ = borrowers(s)
        doom_trainers(s)
        call = s.just_after_commit(trainers[0], lambda _: [t.peer.kill() for t in s.trainers])
        spared = sorted(keepers(call))[turn % len(keepers(call))]
        for trainer in (t for t in s.trainers if t in trainers and t.peer.name != spared):
            for path in copies(trainer, call["step"]):
                path.unlink()
        for trainer in s.trainers:
            trainer.peer.start()
        for trainer in trainers:
            s.demand_result(trainer, call["step"])
        s.settle()
