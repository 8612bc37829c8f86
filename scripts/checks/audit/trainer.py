"""A trainer that records all that it sends and gets, and has bad habits on demand."""

import contextlib
import json
import os
import pathlib
import random
import threading
import time
import uuid

import arithmetic
from settings import MAX_WEIGHT

COMPUTE_S = 0.15
# The peer promises to end a call after 90 s without a coordinator.
HUNG_S = 100
HASHING_S = 0.8  # in a heavy swarm


def end_in_nan(vector):
    return vector[:-1].tobytes() + b"\x00\x00\xc0\x7f"


class Trainer:
    state = None
    stage = None  # that which its peer's status last showed
    scale = 1  # of its gradients

    def __init__(self, peer, weight, note, seed, settings):
        self.peer, self.weight, self.note, self.settings = peer, weight, note, settings
        self.random = random.Random(f"{seed} {peer.name}")
        self.habit = Trainer.honest
        self.delay_s = 0
        self.after_reply = None  # called once, as soon as a step has committed
        self.before_hand_in = None  # called once, with the step. It may return a way to spoil the gradient
        self.when_accepted = None  # called once, with the step
        self.when_holding = None  # called once, just before a commit
        self.complete_at = 0  # when the latest step that counted this trainer was handed in
        self.step_seed = (0, 0)
        self.await_turn = lambda step: None
        self.stopped = False
        threading.Thread(target=self.train, daemon=True).start()

    def status(self):
        with contextlib.suppress(OSError, ValueError), self.peer.connect("peer.sock", 3) as conn:
            conn.sendall(b'{"op": "status"}\n')
            return json.loads(conn.makefile().readline())["status"]
        return {}

    def train(self):
        while not self.stopped:
            time.sleep(COMPUTE_S)
            if step := (status := self.status()).get("step"):
                self.stage = status["stage"]
                time.sleep(self.delay_s)
                self.habit(self, step)

    def call(self, request, sent, on_accepted=None, on_connected=None):
        """Makes one request. It hangs up if on_accepted returns true."""
        if request["op"] == "average" and not request["state"]:  # its gradients are made up, and rest on no average
            request = request | {"stage": self.stage, "history": "none"}
        call = {"id": uuid.uuid4().hex, "name": self.peer.name, "step": 0, "sent_at": time.time(), **request, **sent}
        try:
            with self.peer.connect("peer.sock", sent.get("hangs_up_s", HUNG_S), "hangs_up_s" not in sent) as conn, conn.makefile("rb") as lines:
                if request.get("state") and self.has_died():
                    raise ConnectionResetError
                call["life"] = self.peer.life
                if on_connected:
                    on_connected(conn)
                self.note("call", call)  # first: the hand-in may count even if no reply comes
                conn.sendall(json.dumps(request).encode() + b"\n")
                for reply in map(json.loads, lines):
                    if "event" not in reply:
                        self.take(call, reply)
                        break
                    if "task" in reply:
                        conn.sendall(self.answer(call, reply["event"], reply["task"], lines))
                    elif reply["event"] == "contribute":
                        if not self.contribute(call, reply):
                            break
                    elif reply["event"] == "accepted":
                        call.update(accepted=reply["hand_in"], accepted_at=time.time())
                        self.once("when_accepted", call["step"])
                        if on_accepted and on_accepted():
                            break
                    elif reply["event"] == "ready":
                        self.stream(conn, call)
                    elif reply["event"] == "holding":
                        self.once("when_holding", call["step"])
        except (OSError, json.JSONDecodeError) as error:
            call["hung"] = isinstance(error, TimeoutError) and "hangs_up_s" not in sent
        if "life" in call:
            self.note("call", call)
        return call

    def once(self, hook, *args):
        if strike := getattr(self, hook):
            setattr(self, hook, None)
            return strike(*args)

    def has_died(self):
        return False

    def take(self, call, reply):
        replied_at, life = time.time(), self.peer.life
        if "result" in reply:
            try:
                with open(reply["result"], "rb") as result:
                    call["got"] = arithmetic.digest(result.read())
            except FileNotFoundError:
                call["vanished"] = self.peer.process is not None and self.peer.life == life
        call.update(reply=reply, replied_at=replied_at, step=call["step"] or reply.get("receipt", {}).get("step", 0))
        if "got" in call and (call["op"] == "average" or "hand_in" in reply and self.settings.contributes):
            self.complete_at = call.get("began_at", call["sent_at"])
            self.once("after_reply", call)

    def result(self, step):
        return self.call({"op": "result", "step": step}, {})

    def average(self, step, seed=None, spoil=None, on_accepted=None, weight=None, **sent):
        self.await_turn(step)
        seed, weight = seed or self.random.getrandbits(60), self.weight if weight is None else weight
        scale, spoil = self.scale, self.once("before_hand_in", step) or spoil
        vector = scale * arithmetic.gradient(seed, self.settings.values)
        with self.input_file(spoil(vector) if spoil else vector.tobytes()) as path:
            output = {"output": str(path)} if self.settings.outputs and not (spoil or on_accepted) else {}
            return self.call(
                {"op": "average", "step": step, "weight": weight, "input": str(path), "state": self.state, **output},
                {"seed": seed, "scale": scale, "valid": not weight or (not spoil and weight <= MAX_WEIGHT), **sent},
                on_accepted and (lambda: on_accepted(path)),
            )

    @contextlib.contextmanager
    def input_file(self, data):
        path = pathlib.Path("/dev/shm", f"input-{uuid.uuid4().hex}")
        path.write_bytes(data)
        try:
            yield path
        finally:
            path.unlink()

    # The habits. Each gets through one step.

    def honest(self, step):
        if self.average(step).get("reply", {}).get("error", {}).get("code") == "dropped":
            self.result(step)

    def repeats_itself(self, step):
        """Outlives its peer, and hands the same gradient to the next."""
        if self.step_seed[0] != step:
            self.step_seed = step, self.random.getrandbits(60)
        self.average(*self.step_seed)

    def restarts(self, step):
        self.average(step, on_accepted=lambda _: True)
        self.average(step)

    def has_a_twin(self, step):
        twin = threading.Thread(target=self.average, args=(step,), daemon=True)
        twin.start()
        self.average(step)
        twin.join()

    def runs_ahead(self, step):
        self.average(step + 1, on_accepted=lambda _: True)
        threading.Thread(target=self.average, args=(step + 1000,), daemon=True).start()
        self.average(step)

    def falls_behind(self, step):
        self.average(max(1, step - self.random.randint(1, 3)))
        self.average(step)

    def overwrites_its_input(self, step):
        def overwrite(path):
            time.sleep(self.random.uniform(0, 0.05))
            with open(path, "r+b") as file:
                file.write(arithmetic.gradient(step, self.settings.values).tobytes())

        self.average(step, on_accepted=overwrite)

    def truncates_its_input(self, step):
        self.average(step, on_accepted=lambda path: os.truncate(path, 1000))

    def hands_in_nan(self, step):
        self.average(step, spoil=end_in_nan)
        self.result(step)

    def changes_a_value(self, step):
        """It does so before the hand-in is accepted, so either version may count. But it must be one, as it is named."""
        seed, at = self.random.getrandbits(60), self.random.randrange(self.settings.values)
        sent = {"seed": seed, "valid": True}

        def change(file):
            os.pwrite(file.fileno(), arithmetic.CHANGED_TO.tobytes(), 4 * at)

        with self.input_file(arithmetic.gradient(seed, self.settings.values).tobytes()) as path, open(path, "r+b") as file:
            request = {"op": "average", "step": step, "weight": self.weight, "input": str(path), "state": self.state}
            other = {"id": uuid.uuid4().hex, "name": self.peer.name, "life": self.peer.life, "sent_at": time.time()}
            self.note("call", other | request | sent | {"changed": at})
            timer = threading.Timer(self.random.uniform(0, HASHING_S), change, (file,))
            timer.start()
            self.call(request, sent)
            timer.join()

    def dies_unanswered(self, step):
        self.average(step, hangs_up_s=self.random.uniform(0.05, HASHING_S))
        self.average(step)

    def thinks_again(self, step):
        """Only the last value of its first gradient is NaN, so the rest may have left when that is found."""
        self.average(step, spoil=end_in_nan)
        self.average(step)

    def idles(self, step):
        pass
