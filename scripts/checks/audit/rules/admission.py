"""A step commits only with enough of its stage. That nothing absurd counts is part of `rounds.true_average`."""

from record import key
from settings import DEADLINE_S

ROUNDED_S = 0.01  # of a receipt's time
VOTING_STEPS = 8
RESIGNED = {"left", "revoked", "suspended", "wrong_recipe", "resting"}


def contributors(record, stage, step):
    return {m["id"] for m in record.receipts.get((stage, step), {}).get("members") or [] if m["weight"]}


def enough_weight(record):
    """The members with a weight must be as many as those of the last step that are missing, and have not resigned."""
    for r in record.commits:
        missing = {d["id"] for d in r.get("dropped", []) if d["reason"] not in RESIGNED}
        missing &= contributors(record, r["stage"], r["step"] - 1)
        present = contributors(record, r["stage"], r["step"])
        has_batch = present and 0 < r.get("microbatches", 0) >= 2 * r.get("lost_microbatches", 0)
        if len(present) < len(missing) and not has_batch:
            yield f"{key(r)} commits with {len(present)} contributors, and without {sorted(record.names[peer] for peer in missing)}"


def short_steps_wait(record):
    """Such a step aborts only at its deadline, and never for peers that were gone at an earlier abort.
    A restored ledger may have had the round open for a time. A receipt's word can only convict."""
    for r in record.receipts.values():
        if "contributors made the deadline" not in r.get("aborted", ""):
            continue
        sent = [c["sent_at"] for c in record.calls if c["op"] == "average" and c["step"] == r["step"]]
        sent += [clock["started_at"] for clock in record.entries["inherited"] if clock["step"] == r["step"]]
        seen_s = record.known_at[key(r)] - min(sent) if key(r) in record.known_at else DEADLINE_S
        if min(seen_s, r["elapsed_s"] + ROUNDED_S) < DEADLINE_S:
            yield f"{key(r)} was aborted before its deadline"
        has_begun = any(c["stage"] == r["stage"] and c["step"] < r["step"] for c in record.commits)
        last = set() if has_begun else {c["name"] for c in record.calls}  # until then, whoever has a trainer votes
        for step in range(r["step"] - VOTING_STEPS, r["step"]):
            earlier = record.receipts.get((r["stage"], step), {})
            last |= {name for name, at in list(record.hand_ins) if at == step and record.hand_ins[name, at]}
            if earlier.get("aborted"):
                last -= {d["name"] for d in earlier.get("dropped", []) if d["reason"] == "silent"}
        if not any(d["name"] in last or record.hand_ins[d["name"], r["step"]] for d in r.get("dropped", [])):
            yield f"{key(r)} was aborted for peers that had long been gone"


def small_batches_are_small(record):
    """A step aborts for want of microbatches only if some stage's remaining trainers have handed in under half of them."""
    for step in {r["step"] for r in record.receipts.values() if "microbatches were done" in r.get("aborted", "")}:
        totals = []
        for r in (r for (_, at), r in record.receipts.items() if at == step):
            left = record.placed(r["plan"], r["stage"]) - {d["id"] for d in r.get("dropped", [])}
            calls = (record.hand_ins[record.names.get(peer), step] for peer in left)
            totals.append(sum(min((c["weight"] for c in own if "accepted" in c), default=0) for own in calls))
        if 2 * min(totals) >= record.in_force("microbatches", step):
            yield f"step {step} was aborted for a small batch, though its stages handed in {totals}"
