"""One run: its coordinators, some peers and their trainers, and the record of what they said."""

import collections
import contextlib
import dataclasses
import itertools
import json
import queue
import random
import threading
import time

from arithmetic import VALUES
from machines import Machine, make_network, sh
from programs import PATIENCE_S, Reader, Stuck, wait_for
from stages import kind_of_trainer

from trainer import Trainer

LEAD = 4  # steps
OWNER_MBIT = 60  # where few can be dialled, one of them must carry the whole run within a second or two


class Swarm:
    def __init__(self, binary, disks, out, seed, settings, liar):
        self.true_binary, self.liar = binary, liar  # build-liar makes the second
        self.binary, self.disks, self.out, self.seed, self.settings = binary, disks, out, seed, settings
        self.random, self.numbers, self.peer_numbers = random.Random(seed), itertools.count(1), itertools.count()
        if settings.build:
            self.binary = f"{liar}-{settings.build}"
        self.record = collections.defaultdict(list, settings=[dataclasses.asdict(settings)])
        self.histories = [self.record]  # a restore begins another
        self.machines, self.coordinators, self.readers, self.trainers = [], [], [], []
        self.stored_steps = collections.Counter()
        make_network()
        self.found()
        if settings.archive:
            self.add_archive()
        for _ in range(settings.peers):
            self.add_peer()
        threading.Thread(target=self.time_stalls, daemon=True).start()

    def note(self, kind, entry):
        self.record[kind].append(entry)
        if kind == "stored":
            self.stored_steps[entry["stage"]] = max(self.stored_steps[entry["stage"]], entry["step"])

    def run(self, machine, *words):
        return sh(*machine.enter, self.binary, *words, "--dir", machine.dir)

    def add_machine(self, name, disk_mb):
        self.machines.append(Machine(name, next(self.numbers), self.disks, self.out, disk_mb, self.settings.file_copies))
        return self.machines[-1]

    def found(self):
        founder = self.add_coordinator()
        self.first_disk = self.disks / "first.image"
        sh("cp", "-a", founder.dir, self.first_disk)
        founder.start()
        for _ in range(1, self.settings.coordinators):
            self.add_coordinator().start()
        self.await_voters()
        if len(self.coordinators) > 1:
            self.renew_tokens()
        self.invite = self.run(founder, "invite", "--shared")

    def add_coordinator(self):
        c = self.add_machine(f"coordinator-{len(self.readers)}", 600)
        c.command = [self.liar if self.settings.large else self.binary, "coordinator", "--dir", c.dir, "--address", f"{c.ip}:7300"]
        if self.settings.dialable:
            c.command.append("--relay-mbit=0")  # or peers behind NAT could own, and nobody would be a guest
        if self.coordinators:
            c.command += ["--join", self.run(self.coordinators[0], "invite", "--coordinator")]
        else:
            key = f"--code-key={self.disks / 'code-key'}"
            self.run(c, "init", "--address", f"{c.ip}:7300", key, *self.settings.init_flags())
        self.coordinators.append(c)
        self.readers.append(Reader(c, self.note))
        self.watch(self.readers[-1])
        return c

    def watch(self, reader):
        threading.Thread(target=reader.watch, daemon=True).start()

    def renew_tokens(self):
        token = self.run(self.coordinators[0], "invite", "--coordinator")
        for c in self.coordinators:
            c.command[6 + bool(self.settings.dialable) :] = ["--join", token]

    def add_archive(self):
        self.archive = self.add_machine("archive", 300)
        token = self.run(self.coordinators[0], "invite", "--coordinator")
        self.archive.command = [self.binary, "archive", "--dir", self.archive.dir, token]
        self.archive.start()

    def overview(self):
        return json.loads(self.run(self.leader(), "status", "--json"))

    def checkpoints(self):
        listed = json.loads(self.run(self.leader(), "checkpoints", "--json", "--all"))
        for named in listed:
            self.note("checkpoint", named)
        return listed

    def receipts(self, last=0):
        return wait_for("the receipts", lambda: self.leader().get(f"/receipts?last={last}"))

    def add_peer(self, invite=None, dialable=False, up_mbit=0):
        """The limits keep bytes in flight for most of a step. Peer 1 has zero throughput, and peer 2 no weight."""
        i = next(self.peer_numbers)
        peer = self.add_machine(f"peer-{i}", self.settings.disk_mb * self.settings.values // VALUES)
        peer.command = [self.binary, "peer", invite or self.invite, "--dir", peer.dir, "--name", peer.name]
        share = self.settings.link_share
        up_mbit, down_mbit = up_mbit or share * (20 + 10 * (i % 4)), share * 60
        if dialable or i in self.settings.dialable:
            up_mbit = down_mbit = OWNER_MBIT
        elif self.settings.dialable:
            peer.close_port()
            peer.command += ["--no-ask-router"]
            self.note("behind_nat", peer.name)
        peer.command += [f"--up-limit-mbit={up_mbit}", f"--down-limit-mbit={down_mbit}"]
        if i == 1:
            peer.command += ["--declared-mbit=0"]
            self.note("zero_throughput", peer.name)
        peer.start()
        weight = 0 if i == 2 else 0.7 + 3.1 * i
        self.trainers.append(kind_of_trainer(self.settings)(peer, weight, self.note, self.seed, self.settings))
        self.trainers[-1].names_history = self.settings.names_history
        if self.settings.in_step:
            self.trainers[-1].await_turn = self.await_the_hindmost
        self.trainers[-1].packs = self.settings.archive
        return self.trainers[-1]

    def await_the_hindmost(self, step):
        """A plan begins beyond the foremost stage, so a peer that it moves would wait ever longer for the others."""
        while step > LEAD + min(self.stored_steps[stage] for stage in range(self.settings.stages)):
            time.sleep(0.05)

    def lose_peer(self, trainer):
        """It loses power for good."""
        trainer.stopped = True
        trainer.peer.unplug()
        self.trainers.remove(trainer)
        self.machines.remove(trainer.peer)

    @contextlib.contextmanager
    def new_history(self, known_step, known_plans, copied_at):
        """The body restores a backup. The record then goes on from what that had, which must include the known."""
        old, self.record = self.record, collections.defaultdict(list)
        self.histories.append(self.record)
        restored_at = time.time()
        yield
        restored = wait_for("the restored ledger", lambda: self.coordinators[0].get("/receipts"))
        last = max(known_step, *(r["step"] for r in restored))
        self.record["plan"] += known_plans
        for kind in ("settings", "zero_throughput", "barred", "election", "led"):
            self.record[kind] += old[kind]
        for kind in ("call", "stored", "state", "inherited", "checkpoint"):
            self.record[kind] += [entry for entry in old[kind] if entry["step"] <= last]
        # The copy has the clock of a round that was open, which goes on once a leader hears the stage.
        begun = [c["sent_at"] for c in old["call"] if c["op"] == "average" and c["step"] == last + 1 and c["sent_at"] < copied_at]
        if begun:
            self.note("inherited", {"step": last + 1, "started_at": restored_at - (copied_at - min(begun))})
        for reader in self.readers:
            reader.seen.clear()

    def time_stalls(self):
        """On an overloaded machine the times mean little, so the report says how late a sleeper woke."""
        while True:
            before = time.time()
            time.sleep(0.1)
            if (late_s := time.time() - before - 0.1) > 0.2:
                self.note("stall_s", late_s)

    def await_voters(self):
        def all_vote():
            return all((c.get("/status") or {}).get("voters") == len(self.coordinators) for c in self.coordinators)

        wait_for("every coordinator to vote", all_vote)

    def leader(self):
        def find():
            running = (c for c in self.coordinators if c.process and not c.paused)
            return next((c for c in running if (c.get("/status") or {}).get("leading")), None)

        return wait_for("a leader", find)

    def roles(self):
        """Returns the leader, and then the others."""
        leader = self.leader()
        return [leader, *(c for c in self.coordinators if c != leader)]

    def rests(self, trainer):
        """Only a peer that the ledger's newest plan idles is believed when it says so."""
        idled = max(self.record["plan"], key=lambda plan: plan["version"], default={}).get("idled", [])
        status = trainer.status() if idled else {}
        return bool(status.get("idled")) and status["id"] in idled

    def at_work(self):
        return [t for t in self.trainers if not self.rests(t)]

    def await_commit(self, trainers, patience_s=PATIENCE_S):
        """Waits until somebody, and each of these that does not rest, has counted in a step that it handed in from now on."""
        now = time.time()

        def missing():
            return [t.peer.name for t in trainers if t.complete_at <= now and not self.rests(t)]

        try:
            wait_for("a commit", lambda: any(t.complete_at > now for t in [*trainers, *self.trainers]) and not missing(), patience_s)
        except Stuck as stuck:
            raise Stuck(f"{stuck} with {missing()}") from None

    def await_steps(self, steps):
        for _ in range(steps):
            self.await_commit(self.trainers[:1])

    def just_after_commit(self, trainer, strike):
        """Strikes in the instant in which the trainer has a result, or another if it rests, and returns that call."""
        calls, trainer = [], self.at_work()[0] if self.rests(trainer) else trainer
        trainer.after_reply = lambda call: (strike(call), calls.append(call))
        return wait_for("a commit", lambda: calls)[0]

    def next_hand_in(self, trainer):
        """Returns in the instant in which the trainer's peer accepts a hand-in, with its step."""
        steps = queue.SimpleQueue()
        trainer.when_accepted = steps.put
        try:
            return steps.get(timeout=PATIENCE_S)
        except queue.Empty:
            raise Stuck(f"waited {PATIENCE_S} s for a hand-in of {trainer.peer.name}") from None

    def outcome(self, stage, step):
        def find():
            return next((r for r in self.receipts() if (r["stage"], r["step"]) == (stage, step)), None)

        return wait_for(f"the outcome of step {step} in stage {stage}", find)

    def kill_peers_after_commit(self):
        return self.just_after_commit(self.trainers[0], lambda _: [t.peer.kill() for t in self.trainers])

    def demand_result(self, trainer, step):
        wait_for(f"{trainer.peer.name} to get the result of step {step}", lambda: "got" in trainer.result(step), 30)

    def others(self, *chosen):
        return [t for t in self.trainers if t not in chosen]

    @contextlib.contextmanager
    def during(self, kind, **details):
        span = {"from": time.time(), "to": float("inf"), **details}
        self.note(kind, span)
        try:
            yield
        finally:
            span["to"] = time.time()

    def may_drop(self, suspects, most):
        peers = [t.peer.name for t in self.trainers]
        return self.during("may_drop", peers=peers, suspects=[peer.name for peer in suspects], most=most)

    def only_costs(self, suspects):
        """Is may_drop for a swarm of several stages."""
        return self.during("only_costs", suspects=[peer.name for peer in suspects])

    @contextlib.contextmanager
    def cut(self, side, other_side=None, one_way=False):
        other_side = [m for m in self.machines if m not in side] if other_side is None else other_side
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
            trainer.habit, trainer.delay_s, trainer.before_hand_in = Trainer.honest, 0, None
        for machine in self.machines:
            if machine.crashed():
                self.note("stuck", f"{machine.name} exited by itself, with {machine.process.poll()}; see {machine.log}")
                machine.kill()
            if machine.paused:
                machine.wake()
            if not machine.process:
                machine.start()
        self.await_voters()
        self.await_commit(self.trainers)
        if self.settings.stateful:
            with contextlib.suppress(RuntimeError):  # the lead has just changed
                self.checkpoints()

    def stop(self):
        """Peers are paused before the ledger's last reading, which thus has every receipt that a trainer is shown."""
        for trainer in self.trainers:
            trainer.stopped = True
            if trainer.peer.process and not trainer.peer.crashed():
                trainer.peer.pause()
        for reader in self.readers:
            with contextlib.suppress(Stuck):  # settle has reported it
                wait_for("the ledger", reader.read, 10 if reader.coordinator.process else 0)
        for machine in self.machines:
            if machine.process:
                machine.kill()
        time.sleep(0.5)
