"""What docs/local-api.md promises of a receipt's totals, and of the excerpts in a large stage."""

import copy
import math

from record import key

LISTS = ("members", "dropped", "slices", "first_slices")


def unfold(entries):
    """Sets each call's excerpt aside, and gives it the ledger's receipt, so that the other rules judge the whole."""
    stored = {key(r): r for r in entries["stored"]}
    for call in entries["call"]:
        shown = call.get("reply", {}).get("receipt", {})
        if shown.get("excerpt") and key(shown) in stored:
            call["excerpt"], call["reply"]["receipt"] = shown, copy.deepcopy(stored[key(shown)])


def true_totals(record):
    for r in record.commits:
        if r["count"] != len(r["members"]) or not math.isclose(r["weight"], sum(m["weight"] for m in r["members"])):
            yield f"{key(r)} has other totals than its members"


def true_excerpt(record):
    """It has the peer's own group and the keepers, and says nothing that the whole receipt does not."""
    for call in (c for c in record.told if "excerpt" in c):
        shown, whole, who = call["excerpt"], call["reply"]["receipt"], f"{call['name']}, step {call['step']}"
        if wrong := [f for f in (shown.keys() | whole.keys()) - {"excerpt", *LISTS} if shown.get(f) != whole.get(f)]:
            yield f"{who}: the excerpt differs in {sorted(wrong)}"
        if wrong := [f for f in LISTS if any(item not in (whole.get(f) or []) for item in shown.get(f) or [])]:
            yield f"{who}: the excerpt makes up {wrong}"
        members = whole["members"] or []
        own = [m["group"] for m in members if m["name"] == call["name"]]
        if any((m["group"] in own or m.get("on_disk")) and m not in (shown["members"] or []) for m in members):
            yield f"{who}: the excerpt lacks a keeper, or a member of its group"
