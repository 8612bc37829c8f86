"""Owners from other stages. That their slices are right is part of `rounds.true_average`."""

from record import key

# A receipt that is decided before a revocation may take this long to reach the ledger.
WRITE_S = 1


def owners(receipt, slices):
    names = {p["id"]: p["name"] for p in receipt["members"] + receipt.get("dropped", []) + receipt.get("guests", [])}
    return {names.get(s["owner"]) for s in slices}


def only_own(record):
    """A guest is named because it owned something. It is no member, so it is not one of the three disks either."""
    for r in record.commits:
        for guest in r.get("guests", []):
            if guest["id"] in {p["id"] for p in r["members"] + r.get("dropped", [])} | record.placed(r["plan"], r["stage"]):
                yield f"{key(r)} has {guest['name']} as a guest, and as one of its own"
            if guest["name"] not in owners(r, r["slices"] + r["first_slices"]):
                yield f"{key(r)} names the guest {guest['name']}, which owned nothing"
        if None in owners(r, r["first_slices"]):
            yield f"{key(r)} began with an owner that it does not name"


def owners_can_be_dialled(record):
    for r in record.commits:
        if closed := owners(r, r["slices"]) & set(record.entries["behind_nat"]):
            yield f"{key(r)} has the owners {sorted(closed)}, which nothing can dial"


def revoked_own_nothing(record):
    """No slice of a revoked peer is in a step that was still open."""
    for bar in record.entries["barred"]:
        later = [listing for listing in record.entries["listing"] if listing["asked_at"] > bar["from"] + WRITE_S]
        for r in (r for r in record.commits if bar["name"] in owners(r, r["slices"])):
            unlisted = any(list(key(r)) not in listing["steps"] for listing in later)
            if unlisted or any(record.sent_at(r, m) > bar["from"] for m in r["members"]):
                yield f"{key(r)} has a slice that {bar['name']} reduced, though it was revoked"
        for r in (r for r in record.commits if r["attempt"] == 1 and record.decided_at.get(key(r), 0) > bar["from"]):
            if bar["name"] in owners(r, r["first_slices"]) - owners(r, r["slices"]):
                yield f"{key(r)} was not reduced again when its owner {bar['name']} was revoked"
