"""These tests run the real binary on loopback. They judge answers, never times."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
import trails
from evidence import pytest_runtest_makereport, watch_swarms  # noqa: F401

import swarmweave
from swarmweave.client import Client
from swarmweave.torch import Stage

torch.set_num_threads(1)


def discard(peer):
    """Ends a peer whose test is over. A goodbye would wait 2 s or more for an archive that nobody will read."""
    peer.finish_save()
    peer.daemon.kill()


@pytest.fixture(params=[2, 3], ids=["two steps", "three steps"])
def open_steps(request, monkeypatch):
    """Is every overlapping stage's. With three, contributions are slow, or the leader would not open a third."""
    if request.param == 3:
        begin, call = Stage.__init__, Client.call

        def deep_begin(stage, *arguments, overlap=False, **options):
            begin(stage, *arguments, overlap=overlap, open_steps=3 if overlap else 2, **options)

        def slow_call(client, op, **fields):
            time.sleep(0.3 * (op == "contribute"))
            return call(client, op, **fields)

        monkeypatch.setattr(Stage, "__init__", deep_begin)
        monkeypatch.setattr(Client, "call", slow_call)
    return request.param


@pytest.fixture
def works(monkeypatch, open_steps):
    """Gathers the trainers' work for test_overlap's reference."""
    trails.follow(monkeypatch)
    return []


@pytest.fixture
def swarm_of():
    """Makes a run, and the named peers, ready for step 1."""
    with contextlib.ExitStack() as cleanup:

        class Swarm(swarmweave.LocalSwarm):
            def add_peer(self, name, **flags):
                peer = super().add_peer(name, **flags)
                cleanup.callback(discard, peer)
                return peer

        def make(values, *names, **settings):
            swarm = cleanup.enter_context(Swarm(values, **settings))
            peers = [swarm.add_peer(name, up_limit_mbit=20, down_limit_mbit=20, timeout_s=120) for name in names]
            for peer in peers:
                peer.wait_for(peers=len(peers))
            return swarm, *peers

        yield make


@pytest.fixture
def together():
    """Calls a function on each item, all at once, as trainers would."""
    pool = ThreadPoolExecutor(8)
    yield lambda function, *items: list(pool.map(function, *items))
    pool.shutdown(wait=False)
