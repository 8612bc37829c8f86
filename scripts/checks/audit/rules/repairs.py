"""What docs/local-api.md promises a trainer that contributes, and what docs/coding.md says of folding."""

import collections
from collections.abc import Iterator

from record import Record, key
from stages import Json


def fold(entries: Json) -> None:
    """Makes an `average` of each contribution, so that the other rules judge it.

    One that a receipt lists after others of its peer stands for them all, and gets the reply to its trainer's `result`.
    """
    calls = list({call["id"]: call for call in entries["call"]}.values())
    made, results = collections.defaultdict(list), {}
    for call in sorted(calls, key=lambda call: call["sent_at"]):
        if call["op"] == "contribute":
            call.update(op="average", sums=[[call["passes"], call["sum"]]], folded=[])
            call.pop("reply", None)
            made[call["name"], call["step"]].append(call)
        elif call["op"] == "result" and "receipt" in call.get("reply", {}):
            results[call["name"], call["step"]] = call
    for receipt in {key(r): r for r in entries["stored"]}.values():
        for member in receipt["members"] or []:
            turn = member["name"], receipt["step"]
            if row := row_of(member.get("contributions", []), made[turn]):
                last = row[-1]
                last["folded"] = [{of: call[of] for of in ("seed", "scale", "weight")} for call in row]
                last["sums"] = [one for call in row for one in call["sums"]]
                last.update(weight=sum(call["weight"] for call in row), valid=all(call["valid"] for call in row))
                result = results.get(turn, {})
                last.update({of: result[of] for of in ("reply", "replied_at", "got") if of in result})
    entries["call"] = calls


def row_of(listed: list[Json], calls: list[Json]) -> list[Json]:
    """Finds a member's contributions among its trainer's, or none. A restarted peer uses its serials again."""
    row: list[Json] = []
    for call in reversed(calls):
        if len(row) < len(listed) and all(call[of] == listed[-1 - len(row)][of] for of in ("serial", "weight")):
            row.insert(0, call)
    return row if len(row) == len(listed) else []


def true_contributions(record: Record) -> Iterator[str]:
    """A receipt lists each once, and with the member's weight. Those of a release without repairs list none."""
    for r in record.commits:
        for m in (m for m in r["members"] if "contributions" in m):
            serials, weight = [c["serial"] for c in m["contributions"]], sum(c["weight"] for c in m["contributions"])
            if serials != sorted(set(serials)) or weight != m["weight"]:
                yield f"{key(r)} gives {m['name']} the weight {m['weight']} for the contributions {m['contributions']}"


def no_step_is_lost(record: Record) -> Iterator[str]:
    """While a trial strikes only one volunteer at a time, no step aborts or lacks a microbatch."""
    for span in record.entries["repairable"]:
        for r in record.within(span):
            if r.get("aborted") or r.get("lost_microbatches"):
                yield f"{key(r)} was not repaired: {r.get('aborted') or r['lost_microbatches']}"
