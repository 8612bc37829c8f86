"""Trainers that follow the loop of docs/local-api.md for a stage's state."""

import pathlib
import socket
import threading
import time

import arithmetic
from settings import FIRST_RATE

from trainer import COMPUTE_S, Trainer

CHECKPOINTS = 40
NO_CHECKPOINT = None, b"", None


class Learner(Trainer):
    state, weights, life = None, b"", None  # the state's name, its bytes, and the peer's life that they came from
    history, names_history = None, False
    refusals = 0  # how often it was told `lost_history`
    rate = FIRST_RATE
    saves = True
    packs = False  # its saved states are safetensors files
    only_follows = False  # it applies every result, and hands nothing in
    rests_after = None  # the last step that it computes
    skips, astray = False, False  # it will leave out its next update; it has done so, and not loaded a state since
    faulty = False  # every update of its goes wrong
    spoils_step = None  # the one step whose update goes wrong, each time that it is computed
    believed = False  # it may be given its own wrong saves back
    lies = False  # it saves false states, with the true sketch
    at_archive = False
    outlives_its_peer = False
    goes_back_to = None  # a step whose state it takes from its own checkpoints at the next restart
    dies_with = None  # a life of its peer that its state must not outlast, even by the rest of a step

    def has_died(self):
        return self.life == self.dies_with != self.peer.life

    def train(self):
        self.checkpoints, self.own_errors = {}, set()  # a peer may give a trainer back a wrong state that it saved itself
        while not self.stopped:
            if self.life != self.peer.life and not self.outlives_its_peer:
                self.state, self.weights, self.history = self.checkpoints.get(self.goes_back_to, NO_CHECKPOINT)
                self.life, self.goes_back_to = self.peer.life, None
            if not self.prepare():
                time.sleep(COMPUTE_S)
                continue
            call = self.call({"op": "catch_up", "state": self.state}, {})
            reply = call.get("reply", {})
            if reply.get("current"):
                self.save_if_asked(reply)
            if reply.get("current") and (self.only_follows or self.state["step"] == self.rests_after):
                time.sleep(COMPUTE_S)
            elif reply.get("current"):
                time.sleep(self.settings.pause_s)
                self.apply(self.work(self.state["step"] + 1))
            elif "state" in reply:
                self.take_state(reply)
            elif not self.apply(call):
                time.sleep(COMPUTE_S)

    def call(self, request, sent, *rest):
        if request["op"] in ("average", "contribute", "result", "save", "pipeline", *["catch_up"] * self.at_archive) and request.get("state"):
            digest = arithmetic.digest(self.weights)
            sketch = [{"name": "weights", "tolerance": 0, "values": list(bytes.fromhex(digest)[:8])}]
            request, sent = request | {"sketch": sketch}, sent | {"weights": digest}
        call = super().call(request | {"history": self.history} if self.names_history else request, sent, *rest)
        if call.get("reply", {}).get("error", {}).get("code") == "lost_history":
            self.refusals, self.names_history = self.refusals + 1, True  # as the error says
            self.state, self.weights, self.history = NO_CHECKPOINT
        return call

    def prepare(self):
        return True

    def exit(self):
        self.state, self.weights, self.history = NO_CHECKPOINT

    def rate_in_use(self):
        return self.rate

    def work(self, step):
        return self.average(step)

    def take_state(self, reply):
        self.load(reply["state"], reply.get("history"))

    def load(self, state, history):
        path = state.get("path")
        try:
            weights = pathlib.Path(path).read_bytes() if path else arithmetic.first_state(state["stage"])
            if path and self.packs:
                weights = b"".join(arithmetic.unpack(weights)[1].values())
            self.astray = arithmetic.digest(weights) in self.own_errors
            self.hold({"stage": state["stage"], "step": state["step"]}, weights, history, path)
        except FileNotFoundError:
            if self.peer.process and self.life == self.peer.life:
                self.note("stuck", f"{self.peer.name} named a state that was gone: {path}")

    def apply(self, call):
        reply = call.get("reply", {})
        if "got" not in call and ("error" in reply or not reply.get("receipt", {}).get("aborted")):
            return False
        weights = arithmetic.next_state(self.weights, call.get("got"), self.rate_in_use())
        if self.skips and "got" in call:
            weights, self.skips, self.astray = self.weights, False, True
        if (self.faulty or reply["receipt"]["step"] == self.spoils_step) and "got" in call:
            weights, self.astray = arithmetic.next_state(weights, "a fault"), True
        self.hold({**self.state, "step": reply["receipt"]["step"]}, weights, reply["receipt"]["history"])
        self.save_if_asked(reply)
        return True

    def save_if_asked(self, reply):
        if reply.get("save") and self.saves:
            weights = arithmetic.next_state(self.weights, "a lie") if self.lies else self.weights
            if self.astray and self.believed:
                self.own_errors.add(arithmetic.digest(weights))
            data = arithmetic.pack(self.state["stage"], weights) if self.packs else weights
            if self.settings.streams:
                return self.save_as_a_stream(data)
            with self.input_file(data) as path:
                self.call({"op": "save", "state": self.state, "input": str(path)}, {})

    def save_as_a_stream(self, data):
        """It first breaks off, and sometimes leaves it at that."""
        short = self.random.choice([0, self.random.randrange(len(data)), len(data) - 1])
        for length in [short, len(data)] if self.random.random() < 0.8 else [short]:
            self.streaming = data[:length]
            self.call({"op": "save", "state": self.state, "bytes": len(data)}, {"streamed": length})

    def stream(self, conn, call):
        conn.sendall(self.streaming)
        if call["streamed"] < call["bytes"]:
            conn.shutdown(socket.SHUT_WR)

    def hold(self, state, weights, history, path=None):
        self.state, self.weights, self.history = self.checkpoints[state["step"]] = state, weights, history
        self.checkpoints.pop(state["step"] - CHECKPOINTS, None)
        if not self.astray:
            digest = arithmetic.digest(weights)
            self.note("state", {**state, "name": self.peer.name, "digest": digest, "loaded": bool(path)})


class FollowsRecipe(Learner):
    """Gives a recipe for every stage, and makes first weights of its own. A state begins with their seed."""

    may_begin, goes_first = threading.Event(), False
    stages = 1
    checked, refusal = None, None  # the life and the rate with which it last asked, and any refusal

    def prepare(self):
        if not (self.goes_first or self.may_begin.is_set()):
            return False
        if self.checked != (asking := (self.peer.life, self.rate)):
            recipe = {"tensors": [{"name": "w", "shape": [self.settings.tensor_values]}], "settings": {"rate": asking[1]}}
            recipe["extra_values"] = self.settings.values - self.settings.tensor_values
            self.state, self.weights, self.history = NO_CHECKPOINT
            self.refusal, stages = None, [recipe | {"stage": stage, "overlap": self.settings.overlap} for stage in range(self.stages)]
            reply = self.call({"op": "recipe", "recipe": stages}, {}).get("reply", {})
            if reply.get("error", {}).get("code") == "wrong_recipe":
                self.refusal = reply["error"]["message"]
            self.checked = asking if self.refusal or "run" in reply else None
        if self.refusal:
            self.carry_on_regardless()
        return self.checked and not self.refusal

    def rate_in_use(self):
        return self.checked[1]

    def carry_on_regardless(self):
        if step := self.status().get("step"):
            self.average(step, refused=True)
            with self.input_file(b"a state of another recipe") as path:
                state = {"stage": self.status().get("stage", 0), "step": step - 1}
                self.call({"op": "save", "state": state, "input": str(path)}, {"refused": True})

    def average(self, step, **sent):
        return super().average(step, first=self.weights[: arithmetic.SEED_BYTES].hex(), **sent)

    def take_state(self, reply):
        if not reply.get("save"):
            return super().take_state(reply)
        self.state, self.weights, self.history = NO_CHECKPOINT
        first, state = self.random.randbytes(arithmetic.SEED_BYTES).hex(), reply["state"]
        self.note("offer", {"stage": state["stage"], "first": first})
        weights = arithmetic.first_state(state["stage"], first)
        with self.input_file(arithmetic.pack(state["stage"], weights) if self.packs else weights) as path:
            self.call({"op": "save", "state": state, "input": str(path)}, {})
