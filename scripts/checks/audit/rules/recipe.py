"""What docs/local-api.md promises of a run's recipe and first weights."""

from record import key
from rules.rounds import longest_times
from settings import DEADLINE_S


def first_weights(record, stage):
    """Returns the seeds of the first weights on which a stage's counted gradients were computed."""
    calls = [c for r in record.commits if r["stage"] == stage for m in r["members"] for c in record.sent(r, m)]
    return {c["first"] for c in calls if c["weight"]}


def one_beginning(record):
    """All that a stage counts goes back to the same first weights, which one of its trainers made."""
    for stage in range(record.settings.stages):
        made = {offer["first"] for offer in record.entries["offer"] if offer["stage"] == stage}
        if len(seeds := first_weights(record, stage)) > 1 or seeds - made:
            yield f"stage {stage} counts gradients that began from {sorted(seeds)}"


def refused_costs_nothing(record):
    """A trainer with another recipe is not counted, is given nothing, saves nothing, and is not waited for."""
    for span in record.entries["refused"]:
        took_s = longest_times(record)
        for r in record.within(span):
            if r.get("aborted") or took_s[key(r)] >= DEADLINE_S or {m["name"] for m in r["members"]} & set(span["names"]):
                yield f"{key(r)} counts or waits for a trainer with another recipe"
    for call in record.calls:
        if call.get("refused") and "reply" in call and call["reply"].get("error", {}).get("code") != "wrong_recipe":
            yield f"{call['name']} was served a {call['op']}, though its recipe was refused"
