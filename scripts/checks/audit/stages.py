"""Trainers with microbatches, which follow the loops of docs/local-api.md: without overlap, and with it."""

import collections
import contextlib
import json
import socket
import threading
import time
from typing import Any, BinaryIO

import activations
import arithmetic
from editions import FollowsEditions, Launched
from learner import FollowsRecipe, Learner
from settings import ACTIVATION_BYTES, Settings
from trainer import Trainer

Json = dict[str, Any]


def code(call: Json) -> str | None:
    return call.get("reply", {}).get("error", {}).get("code")


class Stage(Learner):
    """Answers each task with fresh random bytes, so that the judge can follow a microbatch from peer to peer."""

    in_a_task: Any = None  # called once
    when_released = None  # called once, as it contributes

    def train(self) -> None:
        self.inputs: dict[int, contextlib.ExitStack] = collections.defaultdict(contextlib.ExitStack)
        self.given_up: set[int] = set()  # the steps whose requests are being ended
        super().train()

    def work(self, step: int) -> Json:
        return self.hand_in(self.passes(step))

    def passes(self, step: int, on_connected: Any = None) -> Json:
        request = {"op": "pipeline", "step": step, "state": self.state, "repeats": self.settings.repeats}
        return self.call(request | {"contributes": self.settings.contributes}, {"sums": 0}, None, on_connected)

    def contribute(self, passes: Json, event: Json) -> bool:
        """Hands the open sum in, once the step before is applied. Says whether that was accepted."""
        step, seed = passes["step"], self.random.getrandbits(60)
        while self.state and self.state["step"] + 1 < step:
            if step in self.given_up:
                return False
            time.sleep(0.01)
        self.await_turn(step)
        spoil, vector = self.once("before_hand_in", step), self.scale * arithmetic.gradient(seed, self.settings.values)
        path = self.inputs[step].enter_context(self.input_file(spoil(vector) if spoil else vector.tobytes()))
        request = {"op": "contribute", "step": step, "serial": event["serial"], "weight": event["tally"]["finished"]}
        sent = {"seed": seed, "scale": self.scale, "valid": not spoil, "early": True}
        sent |= {"passes": passes["id"], "sum": passes["sums"]}
        passes["sums"] += 1
        self.once("when_released")
        return bool(self.state) and "accepted" in self.call(request | {"input": str(path), "state": self.state}, sent)

    def hand_in(self, call: Json) -> Json:
        for step in [step for step in list(self.inputs) if step < call["step"]]:
            self.inputs.pop(step).close()
        if not (tally := call.get("reply", {}).get("tally")):
            return {}
        if self.settings.contributes:
            return self.call({"op": "result", "step": call["step"], "state": self.state}, {"began_at": call["sent_at"]})
        return self.average(call["step"], weight=tally["finished"], passes=call["id"], early=tally.get("early", False))

    def answer(self, call: Json, event: str, task: Json, lines: BinaryIO) -> bytes:
        received = lines.read(task["bytes"])
        if len(received) < task["bytes"]:
            raise ConnectionResetError
        at_the_end = task["stage"] == (task["stages"] - 1 if event == "forward" else 0)
        output, line = (b"", {}) if at_the_end else self.output()
        seen = {"in": self.name_of(received), "out": self.name_of(output), "at": time.time(), "sum": call["sums"]}
        if self.settings.coded_activations:
            seen["error"] = activations.error(received) if received else 0
            line |= {"took_s": self.settings.task_s, "beside_s": self.settings.task_s}  # so it gets tasks ahead
        self.note("task", {"call": call["id"], "step": call["step"], "event": event, **task, **seen})
        self.once("in_a_task")
        time.sleep(self.settings.task_s)
        return json.dumps({"bytes": len(output), **line}).encode() + b"\n" + output

    def output(self) -> tuple[bytes, Json]:
        if not self.settings.coded_activations:
            return self.random.randbytes(self.random.randint(8, ACTIVATION_BYTES)), {}
        output, mark = activations.make(self.random.randbytes(activations.SEED_BYTES))
        return output, {"coded": [mark]}

    def name_of(self, data: bytes) -> str | None:
        exact = data[: activations.SEED_BYTES] if self.settings.coded_activations else data
        return arithmetic.digest(exact)[:16] if data else None


class OpenCall:
    """A `pipeline` request in a thread of its own. It has named the trainer's state once it is made."""

    def __init__(self, trainer: Stage, step: int) -> None:
        self.conn: socket.socket | None = None
        self.call: Json = {}
        self.named = threading.Event()
        self.thread = threading.Thread(target=self.run, args=(trainer, step), daemon=True)
        self.thread.start()
        self.named.wait()

    def run(self, trainer: Stage, step: int) -> None:
        self.call = trainer.passes(step, self.connected)
        self.named.set()

    def connected(self, conn: socket.socket) -> None:
        self.conn = conn
        self.named.set()

    def wait(self) -> Json:
        self.thread.join()
        return self.call

    def give_up(self) -> None:
        with contextlib.suppress(OSError):  # it has ended
            if self.conn:
                self.conn.shutdown(socket.SHUT_RDWR)
        self.wait()


class Overlapping(Stage):
    careless = False  # it keeps its work through an abort, which its peer must then refuse

    def train(self) -> None:
        self.open: dict[int, OpenCall] = {}
        super().train()

    def work(self, step: int) -> Json:
        self.give_up([at for at in self.open if at < step])
        for at in (step, step + 1):
            self.open[at] = self.open.get(at) or OpenCall(self, at)
        call = self.hand_in(self.open.pop(step).wait())
        if not call or code(call) == "stale":
            self.give_up(list(self.open))
        return call

    def apply(self, call: Json) -> bool:
        if call.get("reply", {}).get("receipt", {}).get("aborted") and not self.careless:
            self.give_up(list(self.open))
        return super().apply(call)

    def take_state(self, reply: Json) -> None:
        if not reply.get("again"):
            self.give_up(list(self.open))
        super().take_state(reply)

    def exit(self) -> None:
        self.give_up(list(self.open))
        super().exit()

    def give_up(self, steps: list[int]) -> None:
        self.given_up.update(steps)
        for step in steps:
            self.open.pop(step).give_up()
        self.given_up.clear()


def kind_of_trainer(settings: Settings) -> type:
    kind = Learner if settings.stateful else Trainer
    if settings.microbatches:
        kind = Overlapping if settings.overlap else Stage
    follower = {"": FollowsRecipe, "own": FollowsEditions, "published": Launched}[settings.editions]
    return type("Kind", (follower, kind), {"stages": settings.stages}) if settings.recipe else kind
