"""What clients sent and got, arranged for the rules, with every average computed anew from the gradients."""

import collections
import itertools
import math

import arithmetic
import coding
from settings import DEADLINE_S, FIRST_RATE, Settings


def key(receipt):
    return receipt["stage"], receipt["step"]


def claimed(member):
    """The weight that was handed in. The guard may have used less."""
    return member.get("claimed_weight", member["weight"])


class Record:
    def __init__(self, entries):
        self.entries = collections.defaultdict(list, entries)
        self.settings = Settings(**self.entries["settings"][0])
        self.calls = list({c["id"]: dict(c) for c in self.entries["call"]}.values())  # noted before and after
        self.told = [c for c in self.calls if "receipt" in c.get("reply", {})]
        self.every_receipt = self.entries["stored"] + [c["reply"]["receipt"] for c in self.told]
        self.receipts = {key(r): r for r in self.every_receipt}
        self.commits = sorted((r for r in self.receipts.values() if not r.get("aborted")), key=lambda r: r["step"])
        self.names = {p["id"]: p["name"] for r in self.receipts.values() for p in (r["members"] or []) + r.get("dropped", [])}
        self.plans = {plan["version"]: plan for plan in self.entries["plan"]}
        self.hand_ins = collections.defaultdict(list)
        for call in self.calls:
            if call["op"] == "average":
                self.hand_ins[call["name"], call["step"]].append(call)
        self.tasks = collections.defaultdict(list)  # by call
        for task in self.entries["task"]:
            self.tasks[task["call"]].append(task)
        self.known_at = {}  # when a trainer first heard of each outcome
        for call in sorted(self.told, key=lambda c: c["replied_at"]):
            self.known_at.setdefault(key(call["reply"]["receipt"]), call["replied_at"])
        self.decided_at = dict(self.known_at)  # or when a coordinator first listed it, if that was sooner
        for listing in self.entries["listing"]:
            for outcome in map(tuple, listing["steps"]):
                self.decided_at[outcome] = min(self.decided_at.get(outcome, math.inf), listing["answered_at"])
        self.coded, self.decoded, self.as_file = {}, {}, {}  # the digests that each commit must have
        self.squares = {}  # the sum of each result's squares
        self.noise = {}  # each coded result's squared error, over the exact average's squares
        for receipt in self.commits:
            if self.settings.target_s or self.settings.noise:
                self.replay_codings(receipt)
            else:
                self.replay(receipt)

    def gradient(self, call):
        if folded := call.get("folded"):
            weight, values = folded[0]["weight"], self.gradient(folded[0])
            for more in folded[1:]:
                weight, values = coding.mean([(weight, values), (more["weight"], self.gradient(more))])
            return values
        return call.get("scale", 1) * arithmetic.gradient(call["seed"], self.settings.values, call.get("changed"))

    def replay(self, receipt):
        """Names the hand-ins of a commit's members, and averages those that it counts."""
        groups = collections.defaultdict(list)
        for member in receipt["members"]:
            counted = False
            for call in self.hand_ins[member["name"], receipt["step"]]:
                if not call["valid"]:
                    continue
                if not call["weight"]:
                    call["hand_in"] = arithmetic.NO_DATA
                    continue
                values = self.gradient(call)
                call["hand_in"] = arithmetic.digest(values.tobytes())[:16]
                if call["hand_in"] == member["hand_in"] and not counted:
                    counted = True
                    groups[member["group"]].append((member["weight"], values))
        if groups:
            result = arithmetic.average([groups[g] for g in sorted(groups)])
            self.expect(receipt, arithmetic.digest(result.tobytes()), result.tobytes(), result)

    def replay_codings(self, receipt):
        """With a target a hand-in's name is no hash, and several calls may have been told it. One of them must count."""
        choices = []
        for m in receipt["members"]:
            calls = self.hand_ins[m["name"], receipt["step"]]
            calls = [c for c in calls if c["valid"] and c["weight"] == claimed(m)]
            calls = [c for c in calls if c.get("accepted", m["hand_in"]) == m["hand_in"]]
            choices.append(calls or [{"seed": 0}] * self.is_idle(m))
        for chosen in itertools.product(*choices) if coding.is_sound(receipt, self.settings.target_s > 0) else ():
            inputs = {m["id"]: self.gradient(c) for m, c in zip(receipt["members"], chosen, strict=True)}
            digest, file, values = coding.result(receipt, inputs, range(self.settings.tensor_values, self.settings.values))
            self.expect(receipt, digest, file, values)
            if digest == receipt["digest"]:
                _, exact = arithmetic.mean((m["weight"], inputs[m["id"]]) for m in receipt["members"])
                miss, exact = (values - exact)[: self.settings.tensor_values], exact[: self.settings.tensor_values]
                self.noise[key(receipt)] = float((miss**2).sum() / (exact**2).sum())
                for m, counted, calls in zip(receipt["members"], chosen, choices, strict=True):
                    for call in calls:
                        if call["seed"] == counted["seed"] or not m["weight"]:
                            call["hand_in"] = m["hand_in"]
                return

    def expect(self, receipt, digest, file, values):
        self.coded[key(receipt)], self.as_file[key(receipt)] = digest, arithmetic.file_digest(file)
        self.decoded[key(receipt)] = arithmetic.digest(values.tobytes())
        self.squares[key(receipt)] = float((values[: self.settings.tensor_values].astype("f8") ** 2).sum())

    def is_idle(self, member):
        """In a pipeline, a peer without microbatches is a member though its trainer has handed nothing in."""
        return self.settings.microbatches > 0 and not member["weight"]

    def summed(self, call):
        """Returns the backward passes that went into a hand-in."""
        sums = call.get("sums") or [[call["passes"], 0]]
        tasks = (t for passes, number in sums for t in self.tasks[passes] if t.get("sum", 0) == number)
        return [t for t in tasks if t["event"] == "backward" and not t.get("repeat")]

    def sent(self, receipt, member):
        """Returns the calls that could be a member's contribution."""
        calls = self.hand_ins[member["name"], receipt["step"]]
        return [c for c in calls if (c.get("hand_in"), c["weight"]) == (member["hand_in"], claimed(member))]

    def sent_at(self, receipt, member):
        return min((c["sent_at"] for c in self.sent(receipt, member)), default=0)

    def base_of(self, step):
        """Returns the step on whose state this one is computed."""
        before = self.receipts.get((0, step - 1))
        goes_on = before and not before.get("aborted") and before.get("edition", 0) == self.in_force("edition", step)
        return step - (2 if self.settings.overlap and goes_on else 1)

    def in_force(self, setting, step):
        """Returns what the organiser had last set from that step or an earlier one, or else what the run began with."""
        orders = [o["value"] for o in self.entries["order"] if o["setting"] == setting and o["step"] <= step]
        return orders[-1] if orders else getattr(self.settings, setting, 0)

    def deadline_s(self, step):
        return self.in_force("deadline_s", step) or DEADLINE_S

    def hard_end_s(self, step):
        return 1.5 * self.deadline_s(step) + 5

    def rate_of(self, edition):
        return next((script["rate"] for script in self.entries["script"] if script["edition"] == edition), FIRST_RATE)

    def resting(self, version):
        return set(self.plans.get(version, {}).get("idled", []))

    def placed(self, version, stage):
        groups = self.plans[version]["stages"][stage] if version in self.plans else []
        return {peer for group in groups or [] for peer in group}

    def within(self, span):
        """Returns the outcomes of the steps that began and ended within a span of time."""
        return [
            r
            for (stage, step), r in self.receipts.items()
            if span["from"] < self.known_at.get((stage, step - 1), 0)
            and self.known_at.get((stage, step), span["to"]) < span["to"]
        ]
