"""Recomputes every average and state as the run goes, from the trainers' seeds and the ledger's lists of members."""

import collections
import itertools
import threading
import time
from collections.abc import Iterator
from typing import Any

import arithmetic
from settings import FIRST_RATE, Settings
from stages import Json

Turn = tuple[int, int]  # a stage and a step


class Books:
    def __init__(self, settings: Settings) -> None:
        self.settings, self.lock = settings, threading.Lock()
        self.steps = [0] * settings.stages  # the last that each stage's books have
        self.states = [arithmetic.first_state(stage) for stage in range(settings.stages)]
        self.contributions: dict[int, dict[str, Json]] = collections.defaultdict(dict)  # by step and call
        # The digests of results and states: the true ones, and those that trainers have had.
        self.true: dict[tuple[str, Turn], str | None] = {}
        self.seen: dict[tuple[str, Turn], set[str]] = collections.defaultdict(set)
        self.weights: dict[int, set[float]] = collections.defaultdict(set)
        self.aborts: dict[int, str] = {}
        self.broken: list[str] = []
        self.committed_at, self.gaps = time.monotonic(), collections.Counter[int]()

    @property
    def step(self) -> int:
        return min(self.steps)

    def note(self, kind: str, entry: Any) -> None:
        with self.lock:
            if kind == "state" and entry["step"]:
                self.seen["state", (entry["stage"], entry["step"])].add(entry["digest"])
            elif kind == "stuck":
                self.broken.append(entry)
            elif kind == "call" and entry["op"] == "contribute" and entry["step"] > self.step:
                self.contributions[entry["step"]][entry["id"]] = entry
            elif kind == "call" and "got" in entry:
                receipt = entry["reply"]["receipt"]
                self.seen["result", (receipt["stage"], receipt["step"])].add(entry["got"])

    def take(self, receipts: list[Json]) -> bool:
        """Says whether they follow on from the books, with no step between."""
        with self.lock:
            for receipt in sorted(receipts, key=lambda receipt: receipt["step"]):
                if receipt["step"] > self.steps[receipt["stage"]] + 1:
                    return False
                if receipt["step"] > self.steps[receipt["stage"]]:
                    self.enter(receipt)
            return True

    def enter(self, receipt: Json) -> None:
        stage, step = turn = receipt["stage"], receipt["step"]
        result = None
        if receipt.get("aborted"):
            self.aborts[step] = receipt.get("cause") or receipt["aborted"]
        else:
            result = self.average(receipt)
            if result != receipt["digest"]:
                self.broken.append(f"the receipt of {turn} is not of its members' contributions")
            self.gaps[step] += round(time.monotonic() - self.committed_at)
            self.committed_at = time.monotonic()
        self.states[stage] = arithmetic.next_state(self.states[stage], result, FIRST_RATE)
        self.true["result", turn], self.true["state", turn] = result, arithmetic.digest(self.states[stage])
        self.weights[step].add(receipt["weight"] if result else 0)
        self.steps[stage] = step
        self.contributions.pop(self.step, None)

    def average(self, receipt: Json) -> str | None:
        groups = collections.defaultdict(list)
        for member in (member for member in receipt["members"] if member["weight"]):
            if (values := self.hand_in(member, receipt["step"])) is None:
                return None
            groups[member["group"]].append((member["weight"], values))
        return arithmetic.digest(arithmetic.average([groups[group] for group in sorted(groups)]).tobytes())

    def hand_in(self, member: Json, step: int) -> Any:
        """Folds a member's contributions. A restarted peer uses its serials again, so the digest picks among them."""
        made = [call for call in self.contributions[step].values() if call["name"] == member["name"]]
        listed = [one for one in member["contributions"] if one["weight"]]
        choices = [[c for c in made if (c["serial"], c["weight"]) == (one["serial"], one["weight"])] for one in listed]
        for calls in itertools.product(*choices):
            (weight, values), *more = (
                (c["weight"], arithmetic.gradient(c["seed"], self.settings.values)) for c in calls
            )
            for weighted in more:
                weight, values = arithmetic.mean([(weight, values), weighted])
            if weight == member["weight"] and arithmetic.digest(values.tobytes()).startswith(member["hand_in"]):
                return values
        return None

    def check_export(self, export: Json) -> Iterator[str]:
        true = {"steps": [self.step], "digests": [arithmetic.digest(state) for state in self.states]}
        if export != true:
            yield f"the export is {export}, and should be {true}"

    def close(self) -> Iterator[str]:
        with self.lock:
            yield from self.broken
            for (kind, turn), digests in self.seen.items():
                if turn[1] <= self.step and digests != {self.true[kind, turn]}:
                    yield f"a trainer had a wrong {kind} of {turn}"
            for step, weights in self.weights.items():
                if weights not in ({0}, {self.settings.microbatches}):
                    yield f"the stages of step {step} count {weights} microbatches"

    def summary(self) -> Json:
        return {"steps": self.step, "aborted": self.aborts, "longest_gaps_s": dict(self.gaps.most_common(8))}
