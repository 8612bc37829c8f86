"""A step commits only with enough of its stage. That nothing absurd counts is part of `rounds.true_average`."""

from record import key
from settings import DEADLINE_S

ROUNDED_S = 0.01  # of a receipt's time


def handed_in(record, name, step):
    """Returns a trainer's accepted hand-ins that have any weight."""
    return [c for c in record.hand_ins[name, step] if c["valid"] and c["weight"] and "accepted_at" in c]


def enough_weight(record):
    """The members must match the slow in number or in weight, or else be several with half the stage's best weight."""
    most = {}
    for r in record.commits:
        members = [m["weight"] for m in r["members"] if m["weight"]]
        names = [d["name"] for d in r.get("dropped", []) if d["reason"] == "too_slow"]
        slow = [calls[0]["weight"] for name in names if (calls := handed_in(record, name, r["step"]))]
        best = most.get(r["stage"])
        as_before = best and len(members) > 1 and 2 * sum(members) >= best
        if len(members) < len(slow) and sum(members) < sum(slow) and not as_before:
            yield f"{key(r)} commits with the weights {members}, and without {slow}"
        most[r["stage"]] = max(best, min(sum(members), 2 * best)) if best else sum(members)


def short_steps_wait(record):
    """Such a step aborts only at its deadline, and never for peers that were gone before the last step.
    A restored ledger may have had the round open for a time. A receipt's word can only convict."""
    for r in record.receipts.values():
        if "of the stage's weight" not in r.get("aborted", ""):
            continue
        sent = [c["sent_at"] for c in record.calls if c["op"] == "average" and c["step"] == r["step"]]
        sent += [clock["started_at"] for clock in record.entries["inherited"] if clock["step"] == r["step"]]
        seen_s = record.known_at[key(r)] - min(sent) if key(r) in record.known_at else DEADLINE_S
        if min(seen_s, r["elapsed_s"] + ROUNDED_S) < DEADLINE_S:
            yield f"{key(r)} was aborted before its deadline"
        last = {m["name"] for m in record.receipts.get((r["stage"], r["step"] - 1), {}).get("members") or []}
        if not any(d["name"] in last or record.hand_ins[d["name"], r["step"]] for d in r.get("dropped", [])):
            yield f"{key(r)} was aborted for peers that had long been gone"
