"""The organiser's pause, stop and set each hold from the step that the command printed, in every stage."""

from record import key


def halts_hold(record):
    for halt in record.entries["halt"]:
        for outcome, at in record.decided_at.items():
            if outcome[1] >= halt["step"] and at < halt["to"]:
                yield f"{outcome} was decided, though the run was to {halt['how']} before step {halt['step']}"


def stopped_only_if_told(record):
    stops = [halt["step"] for halt in record.entries["halt"] if halt["how"] == "stop"]
    for call in record.calls:
        if call.get("reply", {}).get("error", {}).get("code") == "stopped":
            if not any(call["step"] >= step or not call["step"] for step in stops):
                yield f"{call['name']} was told that the run had stopped before step {call['step']}"


def one_factor(record):
    for r in record.commits:
        factor = [1, *(change["factor"] for change in record.entries["factor"] if change["step"] <= r["step"])][-1]
        if r.get("learning_rate_factor", 1) != factor:
            yield f"{key(r)} has the learning rate factor {r['learning_rate_factor']}, and not {factor}"
