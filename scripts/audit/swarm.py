"""One run: three coordinators, some peers and their trainers, and the record of what they said."""

import collections
import contextlib
import random
import threading
import time

import arithmetic
from machines import Machine, make_network, sh
from programs import Stuck, wait_for

from trainer import Trainer

DEADLINE_S = 6


class Swarm:
    def __init__(self, binary, disks, out, seed, stages, peers):
        self.binary, self.disks, self.out, self.seed = binary, disks, out, seed
        self.random = random.Random(seed)
        self.record = collections.defaultdict(list)
        self.machines, self.trainers = [], []
        make_network()
        self.coordinators = [self.add_machine(f"coordinator-{i}", 600) for i in range(3)]
        self.found(stages)
        for _ in range(peers):
            self.add_peer()
        for coordinator in self.coordinators:
            threading.Thread(target=self.watch, args=(coordinator,), daemon=True).start()
        threading.Thread(target=self.time_stalls, daemon=True).start()

    def note(self, kind, entry):
        self.record[kind].append(entry)

    def add_machine(self, name, disk_mb):
        self.machines.append(Machine(name, len(self.machines) + 1, self.disks, self.out, disk_mb))
        return self.machines[-1]

    def found(self, stages):
        first = self.coordinators[0]
        sh(
            *first.enter,
            self.binary,
            "init",
            "--dir",
            first.dir,
            "--address",
            f"{first.ip}:7300",
            "--coordinators",
            len(self.coordinators),
            "--stages",
            stages,
            "--values",
            arithmetic.VALUES,
            "--group-min",
            2,
            "--group-max",
            4,
            "--deadline",
            f"{DEADLINE_S}s",
        )
        first.command = [self.binary, "coordinator", "--dir", first.dir]
        first.start()
        for c in self.coordinators[1:]:
            self.give_token(c)
            c.start()
        self.await_voters()
        self.give_token(first)
        self.invite = sh(*first.enter, self.binary, "invite", "--dir", first.dir)

    def give_token(self, c):
        first = self.coordinators[0]
        token = sh(*first.enter, self.binary, "invite", "--dir", first.dir, "--coordinator")
        c.command = [self.binary, "coordinator", "--dir", c.dir, "--address", f"{c.ip}:7300", "--join", token]

    def add_peer(self):
        """The limits keep bytes in flight for most of a step. Peer 1 has zero throughput, and peer 2 no weight."""
        i = len(self.trainers)
        peer = self.add_machine(f"peer-{i}", 100)
        peer.command = [
            self.binary,
            "peer",
            self.invite,
            "--dir",
            peer.dir,
            "--name",
            peer.name,
            "--up-limit-mbit",
            str(20 + 10 * (i % 4)),
            "--down-limit-mbit",
            "60",
        ]
        if i == 1:
            peer.command += ["--declared-mbit", "0"]
            self.note("zero_throughput", peer.name)
        peer.start()
        self.trainers.append(Trainer(peer, 0 if i == 2 else 0.7 + 3.1 * i, self.note, self.seed))
        return self.trainers[-1]

    def watch(self, coordinator):
        while True:
            self.read_ledger(coordinator)
            time.sleep(1)

    def read_ledger(self, coordinator):
        asked_at = time.monotonic()
        receipts = coordinator.get("/receipts")
        if receipts is None:
            return False
        known = {(r["stage"], r["step"]): r for r in self.record["stored"]}
        self.record["stored"] += [r for r in receipts if known.get((r["stage"], r["step"])) != r]
        steps = [(r["stage"], r["step"]) for r in receipts]
        self.note("listing", {"name": coordinator.name, "asked_at": asked_at, "steps": steps})
        plans = coordinator.get("/plans")
        self.record["plan"] += [p for p in plans or [] if p not in self.record["plan"]]
        return plans is not None

    def time_stalls(self):
        """On an overloaded machine the times mean little, so the report says how late a sleeper woke."""
        while True:
            before = time.monotonic()
            time.sleep(0.1)
            if (late_s := time.monotonic() - before - 0.1) > 0.2:
                self.note("stall_s", late_s)

    def await_voters(self):
        wait_for("three voters", lambda: all((c.get("/status") or {}).get("voters") == 3 for c in self.coordinators))

    def leader(self):
        def find():
            running = (c for c in self.coordinators if c.process and not c.paused)
            return next((c for c in running if (c.get("/status") or {}).get("leading")), None)

        return wait_for("a leader", find)

    def roles(self):
        """Returns the leader, and then the other two."""
        leader = self.leader()
        return [leader, *(c for c in self.coordinators if c != leader)]

    def await_commit(self, trainers):
        """Waits until each has been counted in a step that it handed in from now on."""
        now = time.monotonic()
        try:
            wait_for("a commit", lambda: all(t.complete_at > now for t in trainers))
        except Stuck as stuck:
            raise Stuck(f"{stuck} with {[t.peer.name for t in trainers if t.complete_at <= now]}") from None

    def just_after_commit(self, trainer, strike):
        """Strikes in the instant in which the trainer has a result, and returns that call."""
        calls = []
        trainer.after_reply = lambda call: (strike(call), calls.append(call))
        return wait_for("a commit", lambda: calls)[0]

    def demand_result(self, trainer, step):
        wait_for(f"{trainer.peer.name} to get the result of step {step}", lambda: "got" in trainer.result(step), 30)

    def others(self, *chosen):
        return [t for t in self.trainers if t not in chosen]

    @contextlib.contextmanager
    def during(self, kind):
        span = {"from": time.monotonic(), "to": float("inf")}
        self.note(kind, span)
        try:
            yield
        finally:
            span["to"] = time.monotonic()

    @contextlib.contextmanager
    def cut(self, side, other_side=None, one_way=False):
        other_side = other_side or [m for m in self.machines if m not in side]
        routes = [(m, other_side) for m in side] + [(m, side) for m in other_side if not one_way]
        for machine, others in routes:
            machine.route(others, cut=True)
        try:
            yield
        finally:
            for machine, others in routes:
                machine.route(others, cut=False)

    def settle(self):
        """Ends all faults. Then every coordinator must vote, and every trainer count, again."""
        for trainer in self.trainers:
            trainer.habit, trainer.delay_s = Trainer.honest, 0
        for machine in self.machines:
            if machine.crashed():
                self.note("stuck", f"{machine.name} exited by itself; see {machine.log}")
                machine.kill()
            if machine.paused:
                machine.wake()
            if not machine.process:
                machine.start()
        self.await_voters()
        self.await_commit(self.trainers)

    def stop(self):
        for trainer in self.trainers:
            trainer.stopped = True
        for coordinator in self.coordinators:
            with contextlib.suppress(Stuck):  # settle has reported it
                wait_for("the ledger", lambda c=coordinator: self.read_ledger(c), 10)
        for machine in self.machines:
            if machine.process:
                machine.kill()
        time.sleep(0.5)
