"""What docs/local-api.md promises of a stage's state, and of microbatches."""

import collections

import arithmetic
from record import key


def true_state(record):
    """Every state that a trainer loaded or made follows from the ledger's results, each once and in order."""
    digests = {}
    for stage in range(record.settings.stages):
        state, step = arithmetic.first_state(stage), 0
        while step == 0 or (stage, step) in record.receipts:
            state = arithmetic.next_state(state, record.decoded.get((stage, step)))
            digests[stage, step] = arithmetic.digest(state)
            step += 1
    for held in record.entries["state"]:
        if held["digest"] != digests.get(key(held)):
            yield f"{held['name']} had a wrong state of {key(held)}"


def counted_in_its_stage(record):
    for r in record.commits:
        for m in r["members"]:
            states = [c.get("state") for c in record.sent(r, m)]
            if states and None not in states and {"stage": r["stage"], "step": r["step"] - 1} not in states:
                yield f"{key(r)} counts a gradient that {m['name']} made on {states}"


def tasks_by_call(record):
    tasks = collections.defaultdict(list)
    for task in record.entries["task"]:
        tasks[task["call"]].append(task)
    return tasks


def true_path(record):
    """An activation comes from the stage before, and a gradient answers that very activation, all under one plan."""

    def place(task, stage_offset):
        return task["step"], task["plan"], task["microbatch"], task["stage"] + stage_offset

    activations = {(*place(t, 1), t["out"]) for t in record.entries["task"] if t["event"] == "forward"}
    passes = []
    for tasks in tasks_by_call(record).values():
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
    tasks = tasks_by_call(record)
    for r in record.commits:
        counted = collections.Counter()
        for m in r["members"]:
            for call in record.sent(r, m)[:1] if m["weight"] else []:
                done = [t for t in tasks[call["passes"]] if t["event"] == "backward"]
                counted.update(t["microbatch"] for t in done)
                if len(done) != m["weight"] or {(t["plan"], t["stage"]) for t in done} != {(r["plan"], r["stage"])}:
                    yield f"{key(r)}: the weight of {m['name']} is not its backward passes in that plan and stage"
        if twice := [microbatch for microbatch, n in counted.items() if n > 1]:
            yield f"{key(r)} counts the microbatches {twice} twice"


def calm_loses_no_microbatch(record):
    for span in record.entries["calm"]:
        for r in record.within(span):
            if (total := sum(m["weight"] for m in r["members"] or [])) != record.settings.microbatches:
                yield f"{key(r)} counts {total} microbatches, though nothing failed"
