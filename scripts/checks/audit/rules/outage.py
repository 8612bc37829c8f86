"""What must be on the disks after a loss of power. Each site takes stock of its disk before it starts anything."""

import collections
from collections.abc import Iterator
from typing import Any

from record import Record, key

Json = dict[str, Any]
COPIES = 3


def results_outlast_a_cut(record: Record) -> Iterator[str]:
    """A member has the last result that the ledger said was on its disk, unless two more steps have let it go."""
    for stock in record.entries["stock"]:
        known = [r for r in record.commits if record.decided_at.get(key(r), stock["at"]) < stock["cut_at"]]
        for receipt in {r["stage"]: r for r in known}.values():
            overtaken = record.decided_at.get((receipt["stage"], receipt["step"] + 2), stock["at"]) < stock["cut_at"]
            keepers = {m["name"] for m in receipt["members"] if m.get("on_disk") and not overtaken}
            for name in keepers & stock["files"].keys():
                if record.as_file.get(key(receipt)) not in stock["files"][name]:
                    yield f"{name} lost the result of {key(receipt)}"


def last_settled(record: Record, before: float) -> dict[int, Json]:
    known = (c for c in record.entries["checkpoint"] if c["settled"] and c["step"] and c["listed_at"] < before)
    return {c["stage"]: c for c in sorted(known, key=lambda c: c["step"])}


def checkpoints_stay_listed(record: Record) -> Iterator[str]:
    for listing in record.entries["checkpoint_listing"]:
        for stage, known in last_settled(record, listing["asked_at"]).items():
            if not any(of == stage and step >= known["step"] for of, step in listing["settled"]):
                yield f"{listing['name']} answered without the checkpoint of {key(known)}"


def blackouts(record: Record) -> list[list[Json]]:
    """Lists the stocks of each cut that struck every site."""
    stocks = record.entries["stock"]
    sites = {stock["site"] for stock in stocks}
    together = ([s for s in stocks if s["cut_at"] <= last["cut_at"] < s["at"]] for last in stocks)
    return [dark for dark in together if len(dark) == len(sites)]


def checkpoints_outlast_a_blackout(record: Record) -> Iterator[str]:
    for stocks in blackouts(record):
        copies = collections.Counter(d for stock in stocks for files in stock["files"].values() for d in set(files))
        for known in last_settled(record, min(stock["at"] for stock in stocks)).values():
            if copies[known["digest"]] < COPIES:
                yield f"the checkpoint of {key(known)} was left on {copies[known['digest']]} disks"


def the_archive_keeps_its_word(record: Record) -> Iterator[str]:
    """It has the results that `status` said it had, and exports that model with nobody else running."""
    for stock in (stock for stock in record.entries["stock"] if "archive" in stock["files"]):
        claims = [claim for claim in record.entries["archived"] if claim["at"] < stock["at"]]
        step = max((claim["step"] for claim in claims), default=0)
        for receipt in (r for r in record.commits if r["step"] == step > stock["exported"]):
            if record.as_file.get(key(receipt)) not in stock["files"]["archive"]:
                yield f"the archive lost the result of {key(receipt)}"
        if (promised := max((claim.get("export_step", 0) for claim in claims), default=0)) > stock["exported"]:
            yield f"the archive could export step {promised} before the cut, and {stock['exported']} after it"


RULES = results_outlast_a_cut, checkpoints_stay_listed, checkpoints_outlast_a_blackout, the_archive_keeps_its_word
