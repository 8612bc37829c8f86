"""Prints what a failed test's swarms have decided and logged, as their folders go with the test."""

import collections
import contextlib
import sys
import threading
import traceback
from concurrent.futures import Future

import pytest

import swarmweave

LOG_LINES = 40
RECEIPTS = 40

closed = pytest.StashKey[list[str]]()
open_swarms = []
causes = collections.deque(maxlen=10)  # other threads' errors, of which the test may only see a timeout


def describe(swarm):
    lines = [f"== the swarm in {swarm.dir}"]
    for log in sorted([*swarm.dir.glob("*.log"), *swarm.dir.glob("*/peer.log")]):
        lines += [f"-- {log.relative_to(swarm.dir)}", *log.read_text(errors="replace").splitlines()[-LOG_LINES:]]
    for index in range(len(swarm.coordinators)):
        with contextlib.suppress(OSError, swarmweave.Error):
            receipts = sorted(swarm._get(index, "/receipts"), key=lambda receipt: receipt["step"])
            return "\n".join([*lines, "-- receipts", *map(in_short, receipts[-RECEIPTS:])])
    return "\n".join([*lines, "-- no coordinator gives its receipts"])


def in_short(receipt):
    members = {member.get("name"): member.get("weight") for member in receipt.get("members") or []}
    rest = {key: receipt[key] for key in ("aborted", "dropped", "repairs", "rolled_back_to") if receipt.get(key)}
    return f"step {receipt['step']} stage {receipt.get('stage')} plan {receipt.get('plan')} {members} {rest}"


def note_cause(error):
    """To format it here would parse source, which Python 3.11 cannot do in two threads at once."""
    causes.append((threading.current_thread().name, traceback.TracebackException.from_exception(error)))


@pytest.fixture(autouse=True)
def watch_swarms(request):
    start, close, fail = swarmweave.LocalSwarm.__init__, swarmweave.LocalSwarm.close, Future.set_exception
    descriptions = request.node.stash[closed] = []

    def watched_start(swarm, *arguments, **settings):
        start(swarm, *arguments, **settings)
        open_swarms.append(swarm)

    def watched_close(swarm):
        if swarm in open_swarms:
            open_swarms.remove(swarm)
            if sys.exception():
                descriptions.append(describe(swarm))
        close(swarm)

    def watched_failure(future, error):
        note_cause(error)
        fail(future, error)

    causes.clear()
    open_swarms.clear()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(swarmweave.LocalSwarm, "__init__", watched_start)
        patch.setattr(swarmweave.LocalSwarm, "close", watched_close)
        patch.setattr(Future, "set_exception", watched_failure)
        yield


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.failed:
        swarms = [*item.stash.get(closed, []), *map(describe, open_swarms)]
        errors = [f"in {thread}:\n{''.join(error.format())}" for thread, error in list(causes)]
        # The causes come last, as the end of a long log is what is kept.
        for title, texts in ("swarms", swarms), ("errors of other threads", errors):
            if texts:
                report.sections.append((title, "\n".join(texts)))
    return report
