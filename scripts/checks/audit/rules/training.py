"""What docs/local-api.md promises of a stage's state, and of microbatches."""

import collections
import math

import arithmetic
from record import claimed, key
from settings import DEADLINE_S

from rules import recipe


def rollback_of(receipt):
    return next((b for b in receipt.get("rollbacks", []) if b["at_step"] == receipt["step"]), None)


def digest_as_file(record, stage, state):
    return arithmetic.file_digest(arithmetic.pack(stage, state) if record.settings.archive else state)


def true_digests(record, as_files=False):
    """Each state follows from the ledger's results, each once and in order, or is the one that a receipt goes back to."""
    digests = {}
    for stage in range(record.settings.stages):
        seeds = sorted(recipe.first_weights(record, stage))[:1] if record.settings.recipe else []
        states = [arithmetic.first_state(stage, *seeds)]
        while receipt := record.receipts.get((stage, len(states))):
            back = rollback_of(receipt)
            before = states[back["to_step"] if back else -1]
            states.append(arithmetic.next_state(before, record.decoded.get(key(receipt)), record.rate_of(receipt.get("edition", 0))))
        for step, state in enumerate(states):
            digests[stage, step] = digest_as_file(record, stage, state) if as_files else arithmetic.digest(state)
    return digests


def true_state(record):
    """Every state that a trainer loaded or made is the true one, or first weights that have since given way."""
    digests = true_digests(record)
    offered = {(o["stage"], 0, arithmetic.digest(arithmetic.first_state(o["stage"], o["first"]))) for o in record.entries["offer"]}
    for held in record.entries["state"]:
        if held["digest"] != digests.get(key(held)) and (*key(held), held["digest"]) not in offered:
            yield f"{held['name']} had a wrong state of {key(held)}"


def true_export(record):
    """An export has every stage's true state of one step."""
    digests = true_digests(record)
    for export in record.entries["export"]:
        true = [digests.get((stage, export["steps"][0])) for stage in range(record.settings.stages)]
        if len(export["steps"]) > 1 or export["digests"] != true:
            yield f"the export of step {export['steps']} is not that step's model"


def gives_up_only_what_is_lost(record):
    """A stage rolls back only where a trial has destroyed its steps or rewound it, and never past what the archive said it had."""
    for r in record.receipts.values():
        if back := rollback_of(r):
            if not any(s["least"] <= back["to_step"] and s.get("after", 0) < r["step"] <= s["last"] for s in record.entries["may_roll_back"]):
                yield f"{key(r)} goes back to step {back['to_step']}, though later steps were safe"


def true_checkpoints(record):
    """The ledger settles only true states, but for those of a faulty member that no other trainer could check."""
    digests = true_digests(record, as_files=True)
    believed = [("single", [span["name"]]) for span in record.entries["faulty_alone"] if span.get("unwatched")]
    for named in (c for c in record.entries["checkpoint"] if (c.get("basis"), c["computed_by"]) not in believed):
        if named["step"] and named["settled"] and named["digest"] != digests.get(key(named)):
            yield f"the checkpoint of {key(named)}, by {named['computed_by']}, is not that step's state"


def is_believed(record, receipt):
    """Whether a step's only member is one that a trial has made faulty while no other trainer hands in."""
    names, others = [m["name"] for m in receipt["members"]], [d["name"] for d in receipt.get("dropped", [])]
    alone = not any(c["sent_at"] < record.decided_at[key(receipt)] for name in others for c in record.hand_ins[name, receipt["step"]] if "accepted_at" in c)
    return alone and any([span["name"]] == names and receipt["step"] > span["after"] for span in record.entries["faulty_alone"])


def counted_on_the_true_state(record):
    digests = true_digests(record)
    for r in record.commits:
        for m in r["members"]:
            shown = {c["weights"] for c in record.sent(r, m) if "weights" in c}
            if shown and digests.get((r["stage"], r["step"] - 1)) not in shown and not is_believed(record, r):
                yield f"{key(r)} counts a gradient that {m['name']} made on other weights than the stage's"


def is_tied(record, receipt):
    """Whether a step aborted with no camp of replicas larger than the rest. Then the sound ones must recompute too.
    A hand-in after the deadline may have come too late to vote."""
    step, dropped = receipt["step"], receipt.get("dropped", [])
    deadline = min((c["sent_at"] for d in dropped for c in record.hand_ins[d["name"], step]), default=0) + DEADLINE_S
    camps = collections.defaultdict(set)
    for drop in dropped:
        calls = record.hand_ins[drop["name"], step]
        if drop["reason"] != "diverged":
            calls = [c for c in calls if c["sent_at"] < deadline]
        for call in calls:
            camps[call.get("weights")].add(call["name"])
    sizes = sorted(map(len, camps.values()))
    return "no state has a majority" in receipt.get("aborted", "") and len(sizes) > 1 and sizes[-1] == sizes[-2]


def only_the_diverged_are_refused(record):
    digests = true_digests(record)
    for r in (r for r in record.receipts.values() if not is_tied(record, r)):
        for drop in r.get("dropped", []):
            shown = {c.get("weights") for c in record.hand_ins[drop["name"], r["step"]]}
            if drop["reason"] == "diverged" and shown <= {digests.get((r["stage"], r["step"] - 1))}:
                yield f"{key(r)} refuses {drop['name']}, which had the stage's weights"


def counted_in_its_stage(record):
    for r in record.commits:
        for m in r["members"]:
            states = [c.get("state") for c in record.sent(r, m)]
            if states and None not in states and {"stage": r["stage"], "step": r["step"] - 1} not in states:
                yield f"{key(r)} counts a gradient that {m['name']} made on {states}"


def all_or_none(record):
    for r in record.commits:
        for stage in range(record.settings.stages):
            if record.receipts.get((stage, r["step"]), {}).get("aborted"):
                yield f"{key(r)} commits a step that stage {stage} aborts"


def stored_together(record):
    """Once a trainer has one stage's outcome of a step, the ledger has every stage's."""
    for listing in record.entries["listing"]:
        known = {step for (_, step), at in record.known_at.items() if at < listing["asked_at"]}
        wanted = {(stage, step) for stage in range(record.settings.stages) for step in known}
        if lacking := wanted - {tuple(step) for step in listing["steps"]}:
            yield f"{listing['name']} lacked {min(lacking)}, when a trainer had another stage's outcome of that step"


def true_norm(record):
    """Every stage is told the norm of all stages' results together, to the precision of a float32."""
    told = {}
    for r in record.commits:
        squares = [record.squares.get((stage, r["step"])) for stage in range(record.settings.stages)]
        if told.setdefault(r["step"], r.get("norm")) != r.get("norm"):
            yield f"the stages have different norms of step {r['step']}"
        elif None not in squares and not math.isclose(r.get("norm", 0), math.sqrt(sum(squares)), rel_tol=1e-6):
            yield f"{key(r)} has the norm {r.get('norm')}, and not {math.sqrt(sum(squares))}"


def true_path(record):
    """An activation comes from the stage before, and a gradient answers that very activation, all under one plan."""

    def place(task, stage_offset):
        return task["step"], task["plan"], task["microbatch"], task["stage"] + stage_offset

    activations = {(*place(t, 1), t["out"]) for t in record.entries["task"] if t["event"] == "forward"}
    passes = []
    for tasks in list(record.tasks.values()):
        kept = {}
        for task in tasks:
            for microbatch in task.get("forget", []):
                kept.pop(microbatch, None)
            if task["event"] == "forward":
                kept[task["microbatch"]] = task
                if task["stage"] > 0 and (*place(task, 0), task["in"]) not in activations:
                    yield f"{place(task, 0)} got an activation that the stage before did not make"
            elif forward := kept.pop(task["microbatch"], None):
                passes.append((forward, task))
            else:
                yield f"{place(task, 0)} got a backward pass without its forward pass"
    answers = {(*place(backward, -1), forward["in"], backward["out"]) for forward, backward in passes}
    for forward, backward in passes:
        last = backward["stage"] == backward["stages"] - 1
        if not last and (*place(backward, 0), forward["out"], backward["in"]) not in answers:
            yield f"{place(backward, 0)} got the gradient of another activation"


def microbatches_count_once(record):
    for r in record.commits:
        counted = collections.Counter()
        for m in r["members"]:
            for call in record.sent(r, m)[:1] if m["weight"] else []:
                done = record.summed(call)
                counted.update(t["microbatch"] for t in done)
                if len(done) != claimed(m) or {(t["plan"], t["stage"]) for t in done} != {(r["plan"], r["stage"])}:
                    yield f"{key(r)}: the weight of {m['name']} is not its backward passes in that plan and stage"
        if twice := [microbatch for microbatch, n in counted.items() if n > 1]:
            yield f"{key(r)} counts the microbatches {twice} twice"


def calm_loses_no_microbatch(record):
    for span in record.entries["calm"]:
        for r in record.within(span):
            if (total := sum(map(claimed, r["members"] or []))) != record.in_force("microbatches", r["step"]):
                yield f"{key(r)} counts {total} microbatches, though nothing failed"
