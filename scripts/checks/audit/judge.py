"""Checks a record against the promises, and then checks itself: for each rule it plants a lie in the real record."""

import copy
import json
import pathlib
import sys

from record import Record
from rules import admission, changes, controls, excerpts, guests, ledger, noise, outage, overlap, recipe, repairs, rounds, training

ALWAYS = {"from": 0, "to": float("inf")}


def delay(entries, step):
    entries["election"] = entries["attrition"] = []
    for call in entries["call"]:
        if "reply" in call and call["reply"].get("receipt", {}).get("step", 0) >= step:
            call["replied_at"] += 99


def hand_in_late(entries, receipt):
    """One stage is waited for until it hands in. Its round is then in time, and so is every receipt."""
    delay(entries, receipt["step"])
    for call in entries["call"]:
        if "accepted_at" in call and call["step"] == receipt["step"] and call["state"]["stage"] == receipt["stage"]:
            call["accepted_at"] += 99


def backward(entries, call):
    return next(t for t in entries["task"] if t["call"] == call["passes"] and t["event"] == "backward")


def all_too_slow(receipt):
    receipt.update(members=[], dropped=[m | {"reason": "too_slow"} for m in receipt["members"]])


# Each lie gets the entries, a call that got a result, and that call's receipt.
LIES = {
    rounds.one_outcome: lambda e, call, r: r.update(digest="00"),
    rounds.counted_once: lambda e, call, r: r["members"].append(r["members"][0]),
    rounds.true_weights: lambda e, call, r: r["members"][0].update(claimed_weight=-1),
    rounds.true_average: lambda e, call, r: r["members"].remove(max(r["members"], key=lambda m: m["weight"])),
    rounds.true_exact_values: lambda e, call, r: r.update(exact={"from": 0, "to": 1}),
    rounds.same_bytes: lambda e, call, r: call.update(got="00"),
    rounds.told_the_truth: lambda e, call, r: call["reply"].update(hand_in="00"),
    rounds.only_the_spare_rest: lambda e, call, r: r["members"].pop(),
    rounds.slices_cover: lambda e, call, r: r["slices"][0].update(to=r["slices"][0]["to"] + 1),
    rounds.within_deadline: lambda e, call, r: delay(e, r["step"]),
    rounds.hard_end: lambda e, call, r: delay(e, r["step"]),
    rounds.no_extra_time: lambda e, call, r: (delay(e, r["step"]), e.update(no_extra_time=[{"after": 0, "last": r["step"]}])),
    rounds.fewest_dropped: lambda e, call, r: e.update(may_drop=[ALWAYS | {"peers": ["x"], "suspects": [], "most": 1}]),
    rounds.nobody_else_is_dropped: lambda e, call, r: (e.update(only_costs=[ALWAYS | {"suspects": []}]), r.update(members=[])),
    rounds.one_plan: lambda e, call, r: r.update(plan=r["plan"] + 1),
    rounds.barred_never_count: lambda e, call, r: e.update(barred=[ALWAYS | {"name": call["name"]}]),
    admission.enough_weight: lambda e, call, r: all_too_slow(r),
    admission.short_steps_wait: lambda e, call, r: r.update(aborted="only 1 of 3 contributors made the deadline", dropped=[]),
    guests.only_own: lambda e, call, r: r.update(guests=r["members"][:1]),
    guests.owners_can_be_dialled: lambda e, call, r: e.update(behind_nat=[c["name"] for c in e["call"]]),
    guests.revoked_own_nothing: lambda e, call, r: e.update(barred=[ALWAYS | {"name": c["name"]} for c in e["call"]]),
    controls.halts_hold: lambda e, call, r: e.update(halt=[ALWAYS | {"step": r["step"], "how": "pause"}]),
    controls.stopped_only_if_told: lambda e, call, r: call["reply"].update(error={"code": "stopped"}),
    controls.one_factor: lambda e, call, r: r.update(learning_rate_factor=99),
    excerpts.true_totals: lambda e, call, r: r.update(count=0),
    excerpts.true_excerpt: lambda e, call, r: call.update(excerpt=r | {"digest": "00"}),
    ledger.nothing_lost: lambda e, call, r: e["listing"].append({"name": "", "asked_at": float("inf"), "steps": []}),
    ledger.minority_commits_nothing: lambda e, call, r: e.update(nothing_may_commit=[ALWAYS]),
    ledger.recovers: lambda e, call, r: e.update(stuck=["a lie"]),
}
OF_STATES = {
    training.true_state: lambda e, call, r: e["state"][-1].update(step=e["state"][-1]["step"] + 1),
    training.counted_on_the_true_state: lambda e, call, r: call.update(weights="00"),
    training.only_the_diverged_are_refused: lambda e, call, r: r.update(dropped=[{**call, "reason": "diverged"}]),
    training.counted_in_its_stage: lambda e, call, r: call["state"].update(stage=r["stage"] + 1),
    training.gives_up_only_what_is_lost: lambda e, call, r: r.update(rollbacks=[{"to_step": 0, "at_step": r["step"]}]),
    training.true_checkpoints: lambda e, call, r: e.update(checkpoint=[r | {"settled": True, "computed_by": []}]),
    changes.only_whole_saves_are_kept: lambda e, call, r: call.update(streamed=1, bytes=2),
    training.true_export: lambda e, call, r: e.update(export=[{"steps": [1], "digests": ["00"]}]),
}
OF_MICROBATCHES = {
    rounds.no_stage_holds_the_others_up: lambda e, call, r: hand_in_late(e, r),
    admission.small_batches_are_small: lambda e, call, r: r.update(aborted="only 1 of 9 microbatches were done"),
    training.all_or_none: lambda e, call, r: r.update(aborted="by itself"),
    training.stored_together: lambda e, call, r: e["listing"].append({"name": "", "asked_at": float("inf"), "steps": []}),
    training.true_norm: lambda e, call, r: r.update(norm=r["norm"] * 1.001),
    training.true_path: lambda e, call, r: backward(e, call).update(microbatch=10**9),
    training.microbatches_count_once: lambda e, call, r: e["task"].append(backward(e, call)),
    training.calm_loses_no_microbatch: lambda e, call, r: (e.update(calm=[ALWAYS]), r.update(members=[])),
    changes.samples_are_numbered_once: lambda e, call, r: backward(e, call).update(microbatches_before=1),
    overlap.one_base: lambda e, call, r: [c["state"].update(step=r["step"] - 3) for c in e["call"] if c["id"] == call["passes"]],
    overlap.true_repeats: lambda e, call, r: e["task"][0].update(repeat=True),
    repairs.true_contributions: lambda e, call, r: r["members"][0].update(contributions=[{"serial": 1, "weight": 1}] * 2),
    repairs.no_step_is_lost: lambda e, call, r: (e.update(repairable=[ALWAYS]), r.update(lost_microbatches=1)),
    overlap.one_batch: lambda e, call, r: backward(e, call).update(microbatch=10**9),
    overlap.true_losses: lambda e, call, r: r.update(lost_microbatches=r.get("lost_microbatches", 0) + 1),
    overlap.activations_within_their_error: lambda e, call, r: backward(e, call).update(error=1),
}
OF_NOISE = {noise.within_the_bound: lambda e, call, r: e["settings"][0].update(noise=1e-6)}
OF_PRODUCTION = {
    ledger.nothing_rests_on_one_machine: lambda e, call, r: r.update(members=r["members"][:1], dropped=[], deposited=False),
}
OF_RECIPES = {
    changes.true_editions: lambda e, call, r: r.update(edition=99),
    changes.one_recipe_an_edition: lambda e, call, r: e.update(script=[{"edition": 0, "rate": "9"}]),
    changes.computed_by_its_edition: lambda e, call, r: call.update(edition=99),
    recipe.one_beginning: lambda e, call, r: call.update(first="00"),
    recipe.refused_costs_nothing: lambda e, call, r: e.update(refused=[ALWAYS | {"names": [call["name"]]}]),
}


def lies_for(settings):
    lies = LIES | (OF_STATES if settings.stateful else {}) | (OF_MICROBATCHES if settings.microbatches else {})
    lies |= OF_PRODUCTION if settings.production else {}
    return lies | (OF_RECIPES if settings.recipe else {}) | (OF_NOISE if settings.noise else {})


def blind_rules(entries):
    """Yields the rules that do not notice their lie."""
    early = {kind: [e for e in entries.get(kind, []) if e["step"] <= 4] for kind in ("call", "stored", "state", "task", "checkpoint")}
    sample = json.loads(json.dumps({**entries, **early, "listing": []}))
    truth = Record(sample)
    for rule, lie in lies_for(truth.settings).items():
        forged = copy.deepcopy(sample)
        results = [c for c in forged["call"] if "got" in c and c["op"] == "average" and c["weight"]]
        call = max(reversed(results), key=lambda c: c["step"])
        lie(forged, call, call["reply"]["receipt"])
        forged["call"] = [c for c in forged["call"] if c["id"] != call["id"]] + [call]  # the last receipt is judged
        if not set(rule(Record(forged))) - set(rule(truth)):
            yield rule.__name__


def report(name, entries, more_rules=()):
    """Prints the verdict, and returns whether anything was broken."""
    excerpts.unfold(entries)
    repairs.fold(entries)
    record = Record(entries)
    found = [f"{rule.__name__}: {line}" for rule in (*lies_for(record.settings), *more_rules) for line in dict.fromkeys(rule(record))]
    found += [f"{rule} missed a planted lie" for rule in blind_rules(entries)]
    counts = {
        "violations": len(found),
        "commits": len(record.commits),
        "retried": sum(r["attempt"] > 1 for r in record.commits),
        "at mixed precisions": sum(len({m.get("bits") for m in r["members"]}) > 1 for r in record.commits),
        "with guests": sum(bool(r.get("guests")) for r in record.commits),
        "aborts": len(record.receipts) - len(record.commits),
        "plans": len({plan["version"] for plan in record.entries["plan"]}),
        "results read": sum("got" in c for c in record.calls),
        "excerpts": sum("excerpt" in c for c in record.calls),
        "states loaded": sum(state["loaded"] for state in record.entries["state"]),
        "checkpoints": len({(c["stage"], c["step"]) for c in record.entries["checkpoint"]}),
        "disks after a cut": len(record.entries["stock"]),
        "blackouts": len(outage.blackouts(record)),
        "editions": len({r["edition"] for r in record.commits if "edition" in r}),
        "saves broken off": sum(c["streamed"] < c["bytes"] for c in record.calls if "streamed" in c),
        "tasks": len(record.entries["task"]),
        "repeats": sum(t.get("repeat", False) for t in record.entries["task"]),
        "repairs": sum(len(r.get("repairs", [])) for r in record.commits),
        "folded": sum(len(m.get("contributions", [])) > 1 for r in record.commits for m in r["members"]),
        "computed ahead": sum(record.base_of(r["step"]) == r["step"] - 2 for r in record.commits),
        "parts under a bit": sum(m["coding"][0].get("rate", 1) < 1 for r in record.commits for m in r["members"] if m["weight"] and "coding" in m),
        "plans with resting peers": sum("idled" in plan for plan in record.plans.values()),
    }
    print(
        f"{name}: {', '.join(f'{n} {what}' for what, n in counts.items() if n or what == 'violations')};"
        f" longest wait {max((w for _, w in rounds.waits(record)), default=0):.1f} s;"
        f" slowest decision {max((t for _, t in rounds.decision_times(record)), default=0):.1f} s;"
        f" this machine stalled for at most {max(record.entries['stall_s'], default=0):.1f} s",
        *(f"{name}: BROKEN {line}" for line in found[:20]),
        sep="\n",
        flush=True,
    )
    return bool(found)


if __name__ == "__main__":  # judges saved records again
    sys.exit(sum(report(path, json.loads(pathlib.Path(path).read_text())) for path in sys.argv[1:]))
