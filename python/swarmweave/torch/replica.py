"""Keeps a module's weights equal to its stage's. Both wrappers are built on this."""

import hashlib
import logging
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

import torch

from .. import vectors
from ..client import Pass
from ..errors import Aborted, BadInput, Dropped, Error, NotSaved, Stale, Timeout, Unavailable
from ..messages import Json, Receipt
from ..peer import Peer

log = logging.getLogger("swarmweave")


@dataclass
class Part:
    """What one peer trains: a module, its optimizer, and any scheduler, which is then stepped with the optimizer."""

    module: torch.nn.Module
    optimizer: torch.optim.Optimizer
    scheduler: torch.optim.lr_scheduler.LRScheduler | None = None

    def parameters(self) -> dict[str, torch.Tensor]:
        names = {id(parameter): name for name, parameter in self.module.named_parameters()}
        trained = [p for group in self.optimizer.param_groups for p in group["params"] if p.requires_grad]
        return {names.get(id(p), f"parameter {i}"): p for i, p in enumerate(trained)}

    def gradients(self) -> dict[str, torch.Tensor]:
        """A parameter that this peer did not use gets zeros, since another may have used it."""
        gradients = {}
        for name, parameter in self.parameters().items():
            if parameter.grad is None:
                parameter.grad = torch.zeros_like(parameter)
            gradients[name] = parameter.grad
        return gradients

    def rates(self) -> list[float]:
        return [float(group.get("lr", 0)) for group in self.optimizer.param_groups]

    def digest(self) -> str:
        """Hashes the trained weights. Replicas that agree on it are byte-identical."""
        digest = hashlib.sha256()
        for parameter in self.parameters().values():
            digest.update(raw(parameter))
        return digest.hexdigest()[:32]

    def save(self, file: IO[bytes]) -> None:
        scheduler = self.scheduler.state_dict() if self.scheduler else None
        torch.save(_canonical([list(self.parameters().values()), self.optimizer.state_dict(), scheduler]), file)

    def load(self, path: str) -> None:
        with Path(path).open("rb") as file:
            weights, optimizer, scheduler = torch.load(file, weights_only=True)  # a stranger's file must run no code
        for parameter, weight in zip(self.parameters().values(), weights, strict=True):
            parameter.detach().copy_(weight)
        self.optimizer.load_state_dict(optimizer)
        if self.scheduler:
            self.scheduler.load_state_dict(scheduler)


def raw(tensor: torch.Tensor) -> memoryview:
    return tensor.detach().cpu().contiguous().reshape(-1).view(torch.uint8).numpy().data


def _canonical(value: Any) -> Any:
    """Makes equal states save as equal bytes, whatever their device and whichever objects they share."""
    match value:
        case torch.Tensor():
            return value.detach().cpu()
        case str():
            return sys.intern(value)
        case dict():
            return type(value)({_canonical(key): _canonical(item) for key, item in value.items()})
        case list() | tuple():
            return type(value)([_canonical(item) for item in value])
    return value


class Replica:
    """Follows a stage's state: the loop of docs/local-api.md. `build` makes a stage's part as it is before step 1."""

    part: Part

    def __init__(self, peer: Peer, build: Callable[[int], Part]) -> None:
        self.peer, self._build = peer, build
        # None while the part holds no whole state, as after an interrupted update. Catching up then loads one.
        self.state: Json | None = None
        self._history = ""  # of the state
        self._rates: list[float] = []
        self._troubled_at: float | None = None
        self._complaint = ""

    def current(self) -> Json:
        """Returns the state, after catching up if there is none."""
        while self.state is None:
            self.catch_up()
        return self.state

    def call(self, op: str, do: Pass | None = None, **request: Any) -> Json:
        """Makes a request that names the state and its history, so that the peer can refuse one of a lost step."""
        return self.peer.client.call(op, do, state=self.state, history=self._history, **request)

    def catch_up(self) -> None:
        """Loads states and applies missed steps until the next gradient would count."""
        while True:
            try:
                reply = self.call("catch_up")
            except Unavailable as error:
                self.bear(error)
                continue
            if reply.get("current"):
                return
            if "state" in reply:
                self._load(reply["state"], reply.get("history", ""))
            else:
                self._apply(reply)

    def step(self, weight: float) -> Receipt | None:
        """Hands in the part's gradients, and catches up. Returns the receipt, if the step committed with them."""
        if self.state and self.part.rates() != self._rates:
            raise Error(
                "the learning rate was changed by hand, which a peer that replays missed steps could not repeat: "
                "pass a scheduler to the wrapper, and do not step it yourself"
            )
        receipt = None
        try:
            if self.state:
                receipt = self._apply(self._average(self.state, weight))
        except (Aborted, Dropped, Stale, Unavailable) as error:
            self.bear(error)
        self.catch_up()
        return receipt

    def bear(self, error: Error) -> None:
        """Notes an error that catching up will mend, unless it has gone on for too long."""
        if str(error) != self._complaint:
            self._complaint = str(error)
            log.warning("%s", error)
        if isinstance(error, Unavailable):
            self._troubled_at = self._troubled_at or time.monotonic()
            if time.monotonic() - self._troubled_at > self.peer.client.timeout_s:
                raise Timeout(f"no step for {self.peer.client.timeout_s:g} s: {error}") from error
            time.sleep(1)

    def _average(self, state: Json, weight: float) -> Json:
        with self.peer.packed(self.part.gradients(), weight) as hand_in:
            try:
                return self.call("average", step=state["step"] + 1, **hand_in)
            except BadInput as error:
                self.peer.client.call("result", step=state["step"] + 1)  # or the trainer would compute it again
                raise Dropped(f"this peer's gradient is left out: {error}") from error

    def _load(self, state: Json, history: str) -> None:
        self.state, path = None, state.get("path")
        self.part = self._build(state["stage"])
        self.peer.check_model(self.part.parameters(), state["stage"], "" if path else self.part.digest())
        if path:
            self.part.load(path)
        log.info("has the state of stage %d after step %d", state["stage"], state["step"])
        self._reach(state["stage"], state["step"], history)

    def _apply(self, reply: Json) -> Receipt:
        receipt = Receipt.parse(reply["receipt"])
        if not receipt.aborted:
            vectors.read(reply["result"], self.part.gradients())
            self.state = None
            self.part.optimizer.step()
            if self.part.scheduler:
                self.part.scheduler.step()
        self._reach(receipt.stage, receipt.step, reply["receipt"]["history"])
        if reply.get("save"):
            self._save()
        return receipt

    def _reach(self, stage: int, step: int, history: str) -> None:
        self.state, self._rates, self._troubled_at = {"stage": stage, "step": step}, self.part.rates(), None
        self._history, self._complaint = history, ""

    def _save(self) -> None:
        file, path = vectors.memory_file()
        with file:
            self.part.save(file)
            file.flush()
            try:
                self.call("save", input=path)
            except NotSaved as error:
                log.warning("%s", error)  # other peers save too, and results are kept until they have
