"""What docs/publishing.md promises of editions, and docs/local-api.md of streamed saves and the samples' numbers."""

import itertools
from collections.abc import Iterator

from record import Record, key


def true_editions(record: Record) -> Iterator[str]:
    """An edition holds in every stage from the step that the organiser was told."""
    for r in record.commits:
        if r.get("edition", 0) != record.in_force("edition", r["step"]):
            yield f"{key(r)} is of edition {r.get('edition', 0)}, and not {record.in_force('edition', r['step'])}"


def one_recipe_an_edition(record: Record) -> Iterator[str]:
    for call in record.calls:
        if run := call.get("reply", {}).get("run"):
            rate, edition = call["recipe"][0]["settings"]["rate"], run.get("edition", 0)
            if rate != record.rate_of(edition):
                yield f"{call['name']} was let into edition {edition} with the rate {rate}"


def computed_by_its_edition(record: Record) -> Iterator[str]:
    """Each update depends on its trainer's rate, so true_state shows that of the results."""
    calls = {call["id"]: call for call in record.calls}
    for r in record.commits:
        for m in (m for m in r["members"] if m["weight"]):
            works = [(call, calls.get(call.get("passes"), call)) for call in record.sent(r, m)]
            if works and {r.get("edition", 0)} not in [{call.get("edition", 0) for call in work} for work in works]:
                yield f"{key(r)} counts a gradient that {m['name']} made with another edition's script"


def samples_are_numbered_once(record: Record) -> Iterator[str]:
    """A step's numbers begin where those of the step before end, whatever the organiser has set."""
    entries = [*record.receipts.values(), *record.entries["task"]]
    counts = [0, *(record.in_force("microbatches", step + 1) for step in range(max(e["step"] for e in entries)))]
    before = [0, *itertools.accumulate(counts)]
    for entry in entries:
        step, first = entry["step"], entry.get("microbatches_before", 0)
        if first != before[step]:
            yield f"{key(entry)} numbers its microbatches from {first}, and not {before[step]}"
        if entry.get("microbatches", counts[step]) != counts[step] or entry.get("microbatch", 0) >= counts[step]:
            yield f"{key(entry)} does not keep to its {counts[step]} microbatches"


def only_whole_saves_are_kept(record: Record) -> Iterator[str]:
    for call in record.calls:
        if "streamed" in call and call["streamed"] < call["bytes"] and "error" not in call.get("reply", {"error": 1}):
            yield f"{call['name']} was told that {call['streamed']} of {call['bytes']} bytes were a save"
