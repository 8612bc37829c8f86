"""No call hangs, and each failure says what is wrong."""

import contextlib
import gc
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

import swarmweave
from swarmweave import Peer, client, vectors


def test_a_peer_that_cannot_start_gives_its_own_error(swarm_of, tmp_path):
    swarm, ada = swarm_of(3, "ada")
    with pytest.raises(swarmweave.PeerGone, match=r"(?s)exited with status 1.*error: .*invite"):
        Peer.start("nonsense", swarm.dir / "ben")
    with socket.create_server(("", 0)) as taken, pytest.raises(swarmweave.PeerGone, match="cannot listen on port"):
        swarm.add_peer("ben", port=taken.getsockname()[1])
    with pytest.raises(swarmweave.PeerGone, match="unknown flag --colour"):
        swarm.add_peer("ben", colour="red")
    with pytest.raises(swarmweave.Error, match="a peer already runs"):
        Peer.start(swarm.invite, ada.dir)
    with pytest.raises(swarmweave.PeerGone, match="does not answer"):
        Peer.attach(tmp_path)
    swarm.leader().kill()
    with pytest.raises(swarmweave.PeerGone, match="no coordinator answers"):
        swarm.add_peer("cai", timeout_s=10)


def test_a_wait_ends_when_time_is_up_or_the_peer_is_closed_frozen_or_killed(swarm_of, monkeypatch):
    _, ada, _idle = swarm_of(3, "ada", "idle")
    with pytest.raises(swarmweave.Timeout, match="raise timeout_s"):
        Peer.attach(ada.dir, timeout_s=2).average(np.ones(3))
    with pytest.raises(swarmweave.Timeout, match="3 peers"):
        Peer.attach(ada.dir, timeout_s=1).wait_for(peers=3)

    with Peer.attach(ada.dir) as closing:
        closed = closing.average_async(np.ones(3))
    assert "has been closed" in str(closed.exception())

    frozen = ada.average_async(np.ones(3))
    monkeypatch.setattr(client, "FROZEN_AFTER_S", 1)
    ada.daemon.process.send_signal(signal.SIGSTOP)
    assert "has been silent" in str(frozen.exception())
    ada.daemon.process.send_signal(signal.SIGCONT)
    monkeypatch.undo()

    ada.daemon.kill()
    with pytest.raises(swarmweave.PeerGone, match="exited with status -9"):
        ada.average(np.ones(3))


@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere an input is a file with a name of its own")
def test_a_hand_in_that_was_given_up_cannot_read_the_next_ones_values(tmp_path, monkeypatch):
    def give_up(_):
        raise KeyboardInterrupt

    monkeypatch.setattr(client.Line, "read_reply", give_up)
    monkeypatch.chdir(tmp_path)
    with socket.create_server("paused.sock", family=socket.AF_UNIX) as paused:
        given = vectors.Input(3)
        given.fill({"": np.ones(3)})
        with contextlib.suppress(KeyboardInterrupt):
            client.Client(Path("paused.sock"), 60).call("average", input=given.path)
        del given
        gc.collect()
        later = [vectors.Input(3) for _ in range(8)]
        for vector in later:
            vector.fill({"": np.full(3, 2.0)})
        with paused.accept()[0] as call, os.fdopen(socket.recv_fds(call, 1, 1)[1][0], "rb") as file:
            assert np.fromfile(file, "<f4").tolist() == [1, 1, 1]


TRAINER = """
import sys, numpy, swarmweave
peer = swarmweave.Peer.start(sys.argv[1], sys.argv[2], port=0, ask_router=False, up_limit_mbit=20)
future = peer.average_async(numpy.ones(3))
print("waiting", flush=True)
peer.average(numpy.ones(3))
"""


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL])
def test_ctrl_c_or_a_kill_ends_a_waiting_trainer_and_its_peer(swarm_of, how):
    swarm, _idle = swarm_of(3, "idle")
    command = [sys.executable, "-c", TRAINER, swarm.invite, swarm.dir / "ada"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, preexec_fn=heed_ctrl_c) as trainer:
        assert trainer.stdout.readline() == b"waiting\n"
        trainer.send_signal(how)
        assert trainer.wait() == -how
    while (swarm.dir / "ada" / "peer.sock").exists():  # a peer that leaves politely removes it
        time.sleep(0.05)


def heed_ctrl_c():
    """A shell has the jobs that it runs in the background ignore it."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)


def test_a_start_that_loses_the_race_for_its_folder_does_not_take_the_winners_peer(swarm_of, monkeypatch):
    swarm, ada = swarm_of(3, "ada")
    answers, early = swarmweave.peer._answers, [False]  # the winner is not there yet at the first look
    monkeypatch.setattr(swarmweave.peer, "_answers", lambda *asked: early.pop() if early else answers(*asked))
    with pytest.raises(swarmweave.Error, match="a peer already runs"):
        Peer.start(swarm.invite, ada.dir, port=0)
    assert ada.status().name == "ada"
