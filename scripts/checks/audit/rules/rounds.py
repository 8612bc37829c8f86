"""The four promises. Each rule yields what it finds broken."""

import collections
import itertools
import math

from record import claimed, key
from settings import DEADLINE_S

# Past the deadline: the time for news to travel, and for all retries together to move their bytes.
NEWS_S, RETRY_S = 2, 2
# For the earlier stages of a pipeline to finish their microbatches, once a later one has.
DRAIN_S = 10 * DEADLINE_S
# A peer does not finish its old stage's steps if its new stage is more than this many ahead.
FAR_STEPS = 20


def one_outcome(record):
    for receipt in record.every_receipt:
        if receipt != record.receipts[key(receipt)]:
            yield f"{key(receipt)} has two receipts"
    for stage, step in record.receipts:
        if step > 1 and (stage, step - 1) not in record.receipts:
            yield f"{stage, step - 1} has no receipt"


def counted_once(record):
    counts = collections.Counter((r["step"], m["name"]) for r in record.commits for m in r["members"])
    yield from (f"step {step} counts {name} {n} times" for (step, name), n in counts.items() if n > 1)
    for r in record.commits:
        for both in {m["id"] for m in r["members"]} & {d["id"] for d in r.get("dropped", [])}:
            yield f"{key(r)} both counts and drops {both}"


def true_weights(record):
    """A gradient counts with the weight that was handed in. One that is far too large does not count."""
    for r in record.commits:
        for m in r["members"]:
            if m["weight"] != claimed(m):
                yield f"{key(r)} gives {m['name']} the weight {m['weight']}, and not {claimed(m)}"
            if any(c.get("scale", 1) > 1 and c["weight"] > 0 for c in record.sent(r, m)):
                yield f"{key(r)} counts the wild gradient of {m['name']}"


def true_average(record):
    for r in record.commits:
        if strangers := [m["name"] for m in r["members"] if not record.sent(r, m) and not record.is_idle(m)]:
            yield f"{key(r)} counts what {strangers} never handed in, or what had to be refused"
        elif record.coded.get(key(r)) != r["digest"]:
            yield f"{key(r)} is not the average of its members"


def true_exact_values(record):
    """A receipt calls the recipe's extra values exact, and no others."""
    extra = {"from": record.settings.extra_from, "to": record.settings.values} if record.settings.extra_from else None
    for r in record.commits:
        if r.get("exact") != extra:
            yield f"{key(r)} calls {r.get('exact')} exact, and not {extra}"


def same_bytes(record):
    for call in record.calls:
        reply, who = call.get("reply", {}), f"{call['name']}, step {call['step']}"
        if call.get("hung") or call.get("vanished"):
            yield f"{who}: the call hung, or its result file was gone"
        if "got" in call and call["got"] != record.decoded.get((reply["receipt"]["stage"], call["step"])):
            yield f"{who}: got other bytes than were committed"
        if reply and call["op"] in ("average", "result") and ("error" in reply) == ("result" in reply):
            yield f"{who}: a reply needs either an error or a result"


def is_moved_at(record, name, step):
    """Says whether the ledger's plans give a peer another stage from this step on."""

    def stages(at):
        plans = ((stage, r["plan"]) for (stage, decided), r in record.receipts.items() if decided == at)
        return {stage for stage, plan in plans if name in map(record.names.get, record.placed(plan, stage))}

    before, now = stages(step - 1), stages(step)
    return bool(before and now and before != now)


def is_void(record, call, calls):
    """A move or a new edition voids a hand-in. Its trainer is told so, and hands in again on another state, stage or edition."""
    if call.get("reply", {}).get("error", {}).get("code") != "stale":
        return False
    bases = ["state", "weights", "edition"] + ["stage"] * is_moved_at(record, call["name"], call["step"])
    return any(c.get(of) != call.get(of) for c in calls for of in bases)


def told_the_truth(record):
    for call in record.told:
        reply, who = call["reply"], f"{call['name']}, step {call['step']}"
        counted = [m["hand_in"] for m in reply["receipt"]["members"] or [] if m["name"] == call["name"]]
        if call["op"] == "average" and "result" in reply and reply.get("hand_in") not in counted and not record.is_idle(call):
            yield f"{who}: told of success, but not counted"
        if reply.get("error", {}).get("code") == "dropped" and call.get("hand_in") in counted and call["weight"]:
            yield f"{who}: told that it was dropped, but counted"
    for (name, step), calls in record.hand_ins.items():
        standing = [c for c in calls if "accepted" in c and "serial" not in c and not is_void(record, c, calls)]
        for life in {c["life"] for c in standing}:
            if len({c["accepted"] for c in standing if c["life"] == life}) > 1:
                yield f"{name}, step {step}: the first hand-in did not stand"


def has_rested(record, receipt, drop):
    calls = [c for c in record.calls if (c["name"], c["step"]) == (drop["name"], receipt["step"])]
    has_worked = any(c.get("weight") for c in calls) or {c["id"] for c in calls} & {t["call"] for t in record.entries["task"]}
    return drop["reason"] == "resting" and drop["id"] in record.resting(receipt["plan"]) and not has_worked


def only_the_spare_rest(record):
    """A receipt passes over a peer of its stage only if that has no work, and three others are named."""
    for r in record.commits:
        named = {p["id"] for p in r["members"] + r.get("dropped", [])}
        for peer in record.placed(r["plan"], r["stage"]) - named:
            if len(named) < 3 or not has_rested(record, r, {"id": peer, "name": record.names.get(peer), "reason": "resting"}):
                yield f"{key(r)} names {len(named)} peers, and passes over {record.names.get(peer, peer)}"


def slices_cover(record):
    for r in record.commits:
        reserves = [d for d in r.get("dropped", []) if d.get("reserve")]
        if any(d["reason"] not in ("no_hand_in", "catching_up", "diverged", "bad_input") and not has_rested(record, r, d) for d in reserves):
            yield f"{key(r)}: a reserve is out for more than its trainer's sake"
        names = {m["id"]: m["name"] for m in r["members"] + r.get("guests", []) + reserves}
        for group in {m["group"] for m in r["members"] if m["weight"] > 0} | {s["group"] for s in r["slices"]}:
            spans = sorted((s["from"], s["to"]) for s in r["slices"] if s["group"] == group)
            if [0] + [to for _, to in spans] != [start for start, _ in spans] + [record.settings.values]:
                yield f"{key(r)}: the slices of group {group} leave a gap or overlap"
        for s in r["slices"]:
            if s["owner"] not in names:
                yield f"{key(r)}: an owner is neither a member, nor a named guest or reserve"
        for s in r["slices"] + r["first_slices"]:
            if names.get(s["owner"]) in record.entries["zero_throughput"]:
                yield f"{key(r)}: a peer of zero throughput owns a slice"


def overruns(record, timed, allowed_s):
    """A pipeline's stages hear their outcomes together, so one round that is in time explains the wait of all,
    as far as no_stage_holds_the_others_up allows. A receipt's word can only convict."""
    late = [(r, took_s) for r, took_s in timed if took_s > allowed_s(r)]
    stages = collections.Counter(r["step"] for r, _ in late)
    explained = {step for step, count in stages.items() if record.settings.microbatches and count < record.settings.stages}
    return [(r, took_s) for r, took_s in late if r["step"] not in explained or r["elapsed_s"] > allowed_s(r)]


def clock_starts(calls):
    """The clock does not run from a contribution, as the others compute on, nor from an earlier edition's."""
    calls = sorted((c for c in calls if "accepted_at" in c), key=lambda c: c["accepted_at"])
    calls = [c for c in calls if c.get("edition") == calls[-1].get("edition")]
    return [c["accepted_at"] for c in calls if not c.get("early")] or sorted(c["accepted_at"] for c in calls)[-1:]


def opened_at(record, receipt, start):
    """A stage that has fewer than three peers opens no round while its archive is away, and nor do the others of its pipeline.
    That excuses no round that was open before, or that ended meanwhile."""
    stages = range(record.settings.stages) if record.settings.microbatches else [receipt["stage"]]
    if all(len(record.placed(receipt["plan"], stage)) >= 3 for stage in stages):
        return start
    for away in sorted(record.entries["archive_away"], key=lambda away: away["from"]):
        if away["from"] - NEWS_S < start < away["to"] < record.decided_at.get(key(receipt), 0) + NEWS_S:
            start = away["to"]
    return start


def waits(record):
    """Yields each commit that no election or attrition disturbed, and its time from the first member's hand-in."""
    disturbances = record.entries["election"] + record.entries["attrition"]
    for r in record.commits:
        accepted = clock_starts(c for m in r["members"] for c in record.sent(r, m))
        before = record.known_at.get((r["stage"], r["step"] - 1))
        if accepted and before and key(r) in record.known_at:
            start, end = opened_at(record, r, max(min(accepted), before)), record.known_at[key(r)]
            if not any(e["from"] < end and start < e["to"] for e in disturbances):
                yield r, end - start


def within_deadline(record):
    for r, wait_s in overruns(record, waits(record), lambda r: record.deadline_s(r["step"]) + NEWS_S + RETRY_S * (r["attempt"] > 1)):
        yield f"{key(r)} took {wait_s:.1f} s in {r['attempt']} attempts"


def decision_times(record):
    """Yields each commit or abort, and how long it took from the first hand-in, less the time without a leader."""
    for (stage, step), r in record.receipts.items():
        calls = [c for c in record.told if key(c["reply"]["receipt"]) == (stage, step)]
        calls += [c for m in r["members"] or [] for c in record.sent(r, m)]
        if accepted := clock_starts(calls):
            resumed = [halt["to"] for halt in record.entries["halt"] if halt["step"] == step]  # no clock runs in a pause
            start = opened_at(record, r, max(min(accepted), record.decided_at.get((stage, step - 1), 0), *resumed))
            if r.get("aborted") and r.get("called_off_s"):  # it may have ended amid the repair, with no further round
                start = max(start, record.decided_at.get((stage, step), start) - r["elapsed_s"])
            yield r, time_with_a_leader(record, start, max(start, record.decided_at.get((stage, step), start)))


def time_with_a_leader(record, start, end):
    """Only a trial that strikes coordinators can excuse a moment, and only if none of them was seen to lead in it."""
    elections, led = (
        [e for e in record.entries[kind] if e["from"] < end and start < e["to"]] for kind in ("election", "led")
    )
    marks = {start, end} | {at for e in elections + led for at in (e["from"], e["to"]) if start < at < end}

    def covers(spans, at):
        return any(e["from"] <= at < e["to"] for e in spans)

    return sum(b - a for a, b in itertools.pairwise(sorted(marks)) if covers(led, a) or not covers(elections, a))


def hard_end(record):
    for r, took_s in overruns(record, decision_times(record), lambda r: record.hard_end_s(r["step"])):
        yield f"{key(r)} was decided after {took_s:.1f} s with a leader; its hard end is at {record.hard_end_s(r['step']):.0f} s"
    for r in record.receipts.values():
        has_lost = any(repair.get("microbatches") for repair in r.get("repairs", []))
        if (ran_s := r.get("called_off_s")) and (not has_lost or max(ran_s) > record.hard_end_s(r["step"])):
            yield f"{key(r)} had rounds called off after {ran_s} s, for the repairs {r.get('repairs')}"


def longest_times(record):
    """Gives each outcome's time as it was seen from outside, or as its receipt says if that is more."""
    seen = {key(r): took_s for r, took_s in decision_times(record)}
    return {k: max(seen.get(k, 0), r["elapsed_s"]) for k, r in record.receipts.items()}


def no_extra_time(record):
    for steps in record.entries["no_extra_time"]:
        for (stage, step), took_s in longest_times(record).items():
            if steps["after"] < step <= steps["last"] and took_s > DEADLINE_S:
                yield f"{stage, step} took {took_s:.1f} s, though its trial allows no time for retries"


def waits_for_stages(record):
    """Yields each step of a pipeline, and its time with a leader from the end of its microbatches, which is last in stage 0."""
    ends = collections.defaultdict(list)
    for r in record.commits:  # a request that contributes lasts until the decision
        if contributed := [c["sent_at"] for m in r["members"] for c in record.sent(r, m) if "serial" in c and not r["stage"]]:
            ends[r["step"]].append(max(contributed))
    for call in record.calls:
        if (tally := call.get("reply", {}).get("tally")) and call["state"] and not tally.get("early"):
            if call["state"]["step"] > record.base_of(call["step"]):
                continue  # its state is too new, so it has its tally at once
            ends[call["step"]].append(call["replied_at"] + (DRAIN_S if call["state"]["stage"] else 0))
    reopened = collections.defaultdict(list)  # when the rounds began that followed a call-off
    for r, took_s in decision_times(record):
        if r.get("called_off_s") and key(r) in record.decided_at:
            reopened[r["step"]].append(record.decided_at[key(r)] - took_s)
    for step, ended in ends.items():
        if heard := [at for (_, decided), at in record.decided_at.items() if decided == step]:
            resumed = [halt["to"] for halt in record.entries["halt"] if halt["step"] == step]
            start = max(min(ended), record.decided_at.get((0, step - 1), 0), *resumed, *reopened[step])
            yield step, time_with_a_leader(record, start, max(start, min(heard)))


def no_stage_holds_the_others_up(record):
    """Within a deadline of that end every round's clock runs, whether or not its trainers hand in.
    Only a step that ends in a rollback has waited for a state that nobody had."""
    rollbacks = {rollback["at_step"] for r in record.receipts.values() for rollback in r.get("rollbacks", [])}
    for step, took_s in waits_for_stages(record):
        if took_s > NEWS_S + record.deadline_s(step) + record.hard_end_s(step) and step not in rollbacks:
            yield f"step {step} was decided {took_s:.1f} s after its microbatches"


def fewest_dropped(record):
    """A trial names the peers that its fault may cost, and how many of them. Nobody else may be left out."""
    for span in record.entries["may_drop"]:
        for r in record.within(span):
            missing = set(span["peers"]) - {m["name"] for m in r["members"] or []}
            if r.get("aborted") or len(missing) > span["most"] or missing - set(span["suspects"]):
                yield f"{key(r)} went without {sorted(missing)}: {r.get('aborted') or r.get('dropped')}"


def settled_in(record, stage, step):
    """Names the peers that a step can count on: not the revoked, the resting, the newly moved or woken, or those whose old stage had them."""
    plans = (record.receipts[stage, at]["plan"] for at in (step, step - 1))
    now, before = (record.placed(plan, stage) - record.resting(plan) for plan in plans)
    since = record.decided_at.get((stage, step - 2), 0)
    behind = [record.receipts.get(k) for k, at in record.decided_at.items() if at > since and k[0] != stage and k[1] < step]
    elsewhere = {peer for r in behind if r for peer in record.placed(r["plan"], r["stage"])}
    revoked = {bar["name"] for bar in record.entries["barred"] if bar["from"] < record.decided_at.get((stage, step), 0)}
    return {record.names.get(peer, peer) for peer in now & before - elsewhere} - revoked


def has_moved_on(record, receipt, name):
    """Says whether a peer has left its stage early, for one that a newer plan gives it to and that was far ahead then."""
    stage, step = key(receipt)

    def leavers(at):
        dropped = record.receipts.get((stage, at), {}).get("dropped", [])
        return {d["id"] for d in dropped if d["name"] == name and d["reason"] == "left"}

    first = next(at for at in itertools.count(step, -1) if not leavers(at)) + 1
    return any(
        leavers(step) & record.placed(r["plan"], r["stage"])
        and record.decided_at.get((r["stage"], r["step"] - 1), math.inf) < record.decided_at.get((stage, first), 0)
        for r in record.receipts.values()
        if r["stage"] != stage and r["step"] > first + FAR_STEPS and r["plan"] > receipt["plan"]
    )


def took_work_along(record, step, suspects):
    """Says whether one of them was dropped from a step after its trainer had done a task of it, and no repeat could make that good:
    the run has none, or that trainer's microbatches were over."""
    dropped = {d["name"] for (_, at), r in record.receipts.items() if at == step for d in r.get("dropped", [])}
    theirs = [c for c in record.calls if c["step"] == step and c["name"] in dropped & set(suspects)]
    calls = {c["id"] for c in theirs if not record.settings.repeats or "tally" in c.get("reply", {})}
    return not record.settings.contributes and any(task["call"] in calls for task in record.entries["task"])


def nobody_else_is_dropped(record):
    """Is fewest_dropped for several stages. A step may abort if only the suspects have any weight in some stage:
    a pipeline may give them all its microbatches. It must if a suspect has taken microbatches along."""
    for span in record.entries["only_costs"]:
        for r in record.within(span):
            stages = range(record.settings.stages) if record.settings.microbatches else [r["stage"]]
            others = {stage: settled_in(record, stage, r["step"]) - set(span["suspects"]) for stage in stages}
            weighed = all(any(c["weight"] for name in of for c in record.hand_ins[name, r["step"]]) for of in others.values())
            missing = others[r["stage"]] - {m["name"] for m in r["members"] or []}
            missing = {name for name in missing if not has_moved_on(record, r, name)}
            if missing and not (r.get("aborted") and (not weighed or took_work_along(record, r["step"], span["suspects"]))):
                yield f"{key(r)} went without {sorted(missing)}: {r.get('aborted') or r.get('dropped')}"


def one_plan(record):
    plans = sorted({str(p): p for p in record.entries["plan"]}.values(), key=lambda p: p["version"])
    for older, newer in itertools.pairwise(plans):
        if older["version"] == newer["version"] or older["first_step"] > newer["first_step"]:
            yield f"plans {older['version']} and {newer['version']} contradict each other"
    counted = {}
    for r in record.commits:
        plan = [p for p in plans if p.get("stage_first_steps", [p["first_step"]] * len(p["stages"]))[r["stage"]] <= r["step"]][-1]
        if r["plan"] != plan["version"]:
            yield f"{key(r)} was made under plan {r['plan']}, not {plan['version']}"
        elif not {m["id"] for m in r["members"]} <= {peer for group in plan["stages"][r["stage"]] or [] for peer in group}:
            yield f"{key(r)} has a member that its plan does not place there"
        elif any(counted.setdefault((m["id"], r["step"]), r["stage"]) != r["stage"] for m in r["members"]):
            yield f"{key(r)} has a member that another stage counts in that step too"


def barred_never_count(record):
    for bar in record.entries["barred"]:
        for r in record.commits:
            if any(m["name"] == bar["name"] and record.sent_at(r, m) > bar["from"] for m in r["members"]):
                yield f"{key(r)} counts {bar['name']}, who was revoked or had no valid invite"
