"""What the ledger and the disks must hold through any fault."""

from record import key


def nothing_lost(record):
    for listing in record.entries["listing"]:
        listed = {tuple(step) for step in listing["steps"]}
        if lost := [step for step, at in record.known_at.items() if at < listing["asked_at"] and step not in listed]:
            yield f"{listing['name']} answered without the confirmed {lost[-1]}"
    for r in record.commits:
        began, ended = record.known_at.get((r["stage"], r["step"] - 1), 0), record.known_at.get(key(r), 0)
        full = {name for span in record.entries["full"] if span["from"] < ended and began < span["to"] for name in span["names"]}
        holders = sum(not m.get("unconfirmed") and m["name"] not in full for m in r["members"])
        if (kept := sum(m.get("on_disk", False) for m in r["members"])) < max(1, min(3, holders)):
            yield f"{key(r)} was confirmed with {len(r['members'])} members, but on {kept} disks"


def nothing_rests_on_one_machine(record):
    """Holds in production. No fault excuses it."""
    for r in record.commits:
        if (disks := r.get("deposited", False) + sum(p.get("on_disk", False) for p in r["members"] + r.get("dropped", []))) < 2:
            yield f"{key(r)} was confirmed on {disks} disks"
    for named in record.entries["checkpoint"]:
        if named["step"] and named["settled"] and len(set(named["computed_by"])) < 2 and named.get("basis") != "accepted":
            yield f"the checkpoint of {key(named)} is settled on the word of {named['computed_by']}"


def minority_commits_nothing(record):
    for span in record.entries["nothing_may_commit"]:
        for r in record.commits:
            late = any(record.sent_at(r, m) > span["from"] for m in r["members"])
            if late and record.known_at.get(key(r), span["to"]) < span["to"]:
                yield f"{key(r)} committed without a majority that remembers"


def recovers(record):
    yield from record.entries["stuck"]
