"""What docs/protocol.md promises of the weights that a step is computed on, and of microbatches dealt again."""

import collections
from collections.abc import Iterator

import activations
from record import Record, claimed, key
from rules import outage
from rules.training import tasks_by_call, true_digests
from stages import Json


def counted_calls(record: Record, receipt: Json) -> list[str]:
    return [call["passes"] for m in receipt["members"] if m["weight"] for call in record.sent(receipt, m)[:1]]


def one_base(record: Record) -> Iterator[str]:
    """Every pass behind a counted gradient, in any stage, was on the true state that the ledger fixes for its step."""
    digests, tasks = true_digests(record), tasks_by_call(record)
    calls = {call["id"]: call for call in record.calls}
    makers = {task["out"]: task for task in record.entries["task"] if task["out"]}

    def sources(task: Json | None) -> Iterator[str]:
        while task:
            yield task["call"]
            task = makers.get(task["in"])

    for r in record.commits:
        base, behind = record.base_of(r["step"]), set[str]()
        for own in map(tasks.__getitem__, counted_calls(record, r)):
            counted = {t["microbatch"] for t in own if t["event"] == "backward"}
            behind.update(call for t in own if t["microbatch"] in counted for call in sources(t))
        for call in map(calls.__getitem__, behind):
            true = r["step"], base, digests.get((call["state"]["stage"], base))
            if (call["step"], call["state"]["step"], call["weights"]) != true:
                yield f"{key(r)} rests on passes of {call['name']} on {call['state']}, not on the true state of {base}"


def true_repeats(record: Record) -> Iterator[str]:
    """Only a trainer that takes repeats gets one, of what its stage has counted."""
    calls, counted = {call["id"]: call for call in record.calls}, set()
    for task in record.entries["task"]:
        call = calls[task["call"]]
        place = task["stage"], task["step"], call["state"]["step"], task["microbatch"]
        if task.get("repeat") and not (call["repeats"] and place in counted):
            yield f"{call['name']} was told to repeat microbatch {place[-1]} of {place[:2]}, which had not counted"
        if task["event"] == "backward":
            counted.add(place)


def dealt_again_once(record: Record) -> Iterator[str]:
    """And only if the trainers take repeats. A step begins afresh only if every machine has died at once."""
    bases = {call["id"]: call["state"]["step"] for call in record.calls if call.get("state")}
    blackouts = record.entries["blackout"] + [min(s["at"] for s in stocks) for stocks in outage.blackouts(record)]
    deals = collections.defaultdict(list)
    for task in (t for t in record.entries["task"] if t["event"] == "forward" and t["stage"] == 0):
        era = sum(at < task["at"] for at in blackouts)
        deals[task["step"], task["microbatch"], bases[task["call"]], era].append(task["at"])
    for (step, microbatch, *_), times in deals.items():
        if len(times) > 1 + record.settings.repeats:
            yield f"microbatch {microbatch} of step {step} was dealt {len(times)} times"


def one_batch(record: Record) -> Iterator[str]:
    """By the trainers' own records, all stages of a step count the same microbatches, and half of them at least."""
    tasks, batches = tasks_by_call(record), dict[int, list[int]]()
    for r in record.commits:
        done = (t for call in counted_calls(record, r) for t in tasks[call])
        own = sorted(t["microbatch"] for t in done if t["event"] == "backward" and not t.get("repeat"))
        if own != batches.setdefault(r["step"], own):
            yield f"{key(r)} counts the microbatches {own}, and another stage {batches[r['step']]}"
        if 2 * len(own) < record.in_force("microbatches", r["step"]):
            yield f"{key(r)} counts only {len(own)} microbatches"


def true_losses(record: Record) -> Iterator[str]:
    """A receipt owns up to every microbatch that its stage lacks."""
    for r in record.commits:
        total, lost = sum(map(claimed, r["members"])), r.get("lost_microbatches", 0)
        if total + lost != record.in_force("microbatches", r["step"]):
            yield f"{key(r)} counts {total} microbatches, and says that it has lost {lost}"


def activations_within_their_error(record: Record) -> Iterator[str]:
    for task in record.entries["task"]:
        if not task.get("error", 0) <= activations.ERROR:
            yield f"microbatch {task['microbatch']} came to {key(task)} with an error of {task['error']:.5f}"
