"""What docs/protocol.md promises of the weights that a step is computed on, and of its batch."""

from collections.abc import Iterator

import activations
from record import Record, claimed, key
from rules.training import true_digests
from stages import Json


def counted_tasks(record: Record, receipt: Json) -> list[Json]:
    calls = (call for m in receipt["members"] if m["weight"] for call in record.sent(receipt, m)[:1])
    return [task for call in calls for task in record.summed(call)]


def one_base(record: Record) -> Iterator[str]:
    """Every pass behind a counted gradient, in any stage, was on the true state that the ledger fixes, or the last."""
    digests = true_digests(record)
    calls = {call["id"]: call for call in record.calls}
    makers = {task["out"]: task for task in record.entries["task"] if task["out"]}

    def sources(task: Json | None) -> Iterator[str]:
        while task:
            yield task["call"]
            task = makers.get(task["in"])

    for r in record.commits:
        base, behind = record.base_of(r["step"]), set[str]()
        counted = {(t["call"], t["microbatch"]) for t in counted_tasks(record, r)}
        for own in {call for call, _ in counted}:
            behind.update(call for t in record.tasks[own] if (own, t["microbatch"]) in counted for call in sources(t))
        for call in map(calls.__getitem__, behind):
            true = [(r["step"], step, digests.get((call["state"]["stage"], step))) for step in (base, r["step"] - 1)]
            if (call["step"], call["state"]["step"], call["weights"]) not in true:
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


def one_batch(record: Record) -> Iterator[str]:
    """By the trainers' own records, all stages of a step count the same microbatches, and half of them at least."""
    batches = dict[int, list[int]]()
    for r in record.commits:
        own = sorted(t["microbatch"] for t in counted_tasks(record, r))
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
