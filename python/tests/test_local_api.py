"""A trainer says what it has, and is given only checked bytes. `client.call` stands for any other client."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import safetensors.torch
import torch

import swarmweave
from swarmweave import client, daemon, errors, vectors
from swarmweave.torch import Optimizer, Part

on_linux = pytest.mark.skipif(sys.platform != "linux", reason="elsewhere every trainer must check its sums")


def hand_in(peer, step, value=1.0, **fields):
    with peer.packed({"values": torch.full((4,), value)}, 1) as values:
        return peer.client.call("average", step=step, **values, **fields)


def test_values_count_only_in_the_stage_that_they_name(swarm_of):
    [swarm] = swarm_of(4, stages=2)
    peers = [swarm.add_peer(name, up_limit_mbit=20, down_limit_mbit=20) for name in ("ada", "ben")]
    for peer in peers:
        status = peer.wait_for(peers=1)
        with pytest.raises(errors.Error, match="give each `average` the `stage`"):
            hand_in(peer, status.step, 7, checks=True)
        with pytest.raises(errors.Stale):
            hand_in(peer, status.step, 8, checks=True, stage=1 - status.stage)
        assert not peer.status().handed_in
    averages = [peer.average_async(torch.ones(4)) for peer in peers]
    assert [average.result().tensors.tolist() for average in averages] == [[1] * 4] * 2


def restored_without_step_2(swarm_of, tmp_path):
    """Returns the peer's folder, the receipt of the lost step 2, and that of the one that stands."""
    swarm, ada = swarm_of(4, "ada")
    script, folder = swarmweave.Peer.attach(ada.dir), swarm._folder(0)
    script.average(torch.ones(4))
    swarm.control("backup", backup := str(tmp_path / "backup.zip"))
    lost = script.average(torch.ones(4)).receipt
    address = swarm._get(0, "/status")["address"]
    ada.daemon.kill()
    swarm.coordinators.pop().kill()
    shutil.rmtree(folder)
    daemon.run("restore", backup, "--yes", dir=folder, address=address)
    swarm._add_coordinator(0)
    present = swarm.add_peer("ada").average(-torch.ones(4)).receipt
    assert present.step == lost.step == 2
    return script.dir, lost, present


def test_a_new_process_goes_on_in_a_restored_run_only_from_a_history_that_it_names(swarm_of, tmp_path):
    dir, lost, present = restored_without_step_2(swarm_of, tmp_path)
    successor = swarmweave.Peer.attach(dir)
    for step in (3, 0):
        with pytest.raises(errors.LostHistory, match="give `average` the `history`"):
            successor.average(torch.ones(4), step=step)
    with pytest.raises(errors.LostHistory, match="give `average` the `history`"):
        hand_in(successor, 3, checks=True)
    with pytest.raises(errors.LostHistory, match="may have lost it"):
        successor.average(torch.ones(4), step=3, history=lost.history)
    assert successor.average(torch.ones(4), step=3, history=present.history).counted
    assert successor.average(torch.ones(4)).counted
    assert swarmweave.Peer.attach(dir).average(torch.ones(4), history="none").counted


@on_linux
@pytest.mark.parametrize("settings", [{}, {"noise": 0.01}])
def test_no_disk_can_change_the_result_of_a_trainer_that_checks_no_sum(swarm_of, settings):
    _, ada = swarm_of(4, "ada", **settings)
    reply = hand_in(ada, 1)
    result = Path(reply["result"])
    true = result.read_bytes()
    assert list(memoryview(true).cast("f")) == pytest.approx([1] * 4, abs=0.2)
    for file in (ada.dir / "results").iterdir():
        file.chmod(0o600)
        with file.open("r+b") as disk:
            disk.write(b"rot!")
    with pytest.raises(PermissionError), result.open("r+b", buffering=0) as disk:
        disk.write(b"rot!")
    assert result.read_bytes() == true
    for step in range(2, 12):  # its name is no later result's
        hand_in(ada, step, step)
        assert not result.exists() or result.read_bytes() == true
    assert not result.exists()


@on_linux
def test_a_trainer_that_cannot_be_given_memory_is_refused_unless_it_checks(swarm_of):
    def ask_from_a_container(**request):
        script = "import socket, sys; s = socket.socket(socket.AF_UNIX); s.connect('peer.sock'); "
        script += "s.sendall(sys.argv[1].encode() + b'\\n'); print(s.makefile().readline())"
        command = [*container, sys.executable, "-c", script, json.dumps(request)]
        return json.loads(subprocess.run(command, cwd=ada.dir, capture_output=True, check=True).stdout)

    container = ["unshare", "--map-root-user", "--pid", "--fork"]
    if not shutil.which("unshare") or subprocess.run([*container, "true"], check=False).returncode:
        pytest.skip("it needs user namespaces")
    _, ada = swarm_of(4, "ada")
    ada.average(torch.ones(4))
    assert '"checks": true' in ask_from_a_container(op="result", step=1)["error"]["message"]
    assert Path(ask_from_a_container(op="result", step=1, checks=True)["result"]).is_relative_to(ada.dir.resolve())
    with pytest.raises(errors.Error, match="the output is on a disk"):
        ada.client.call("result", step=1, output="/proc/version")


def linear():
    model = torch.nn.Linear(300, 301)
    return model, torch.optim.SGD(model.parameters(), lr=0)


@on_linux
def test_nor_can_a_disk_change_its_first_weights_or_its_state(swarm_of, tmp_path):
    weights = linear()[0].state_dict()
    safetensors.torch.save_file(weights, tmp_path / "model.safetensors")
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    tensors = [{"name": name, "shape": list(weight.shape)} for name, weight in weights.items()]
    ada.check_recipe({"stage": 0, "tensors": tensors, "settings": {"optimizer": "none"}})
    for is_first in (True, False):
        reply = ada.client.call("catch_up")
        path = reply["state"]["path"]
        with vectors.checked(path, reply["state"]["sum"]):
            assert safetensors.torch.load_file(path)["weight"].equal(weights["weight"])
        with pytest.raises(PermissionError), Path(path).open("r+b", buffering=0) as disk:
            disk.write(b"rot!")
        assert reply.get("save", False) == is_first
        if is_first:
            ada.client.call("save", state={"stage": 0, "step": 0}, input=str(tmp_path / "model.safetensors"))


@pytest.mark.parametrize("at", [9, -5], ids=["header", "values"])
def test_weights_that_are_damaged_after_the_reply_are_loaded_again(swarm_of, tmp_path, monkeypatch, at):
    def from_a_bad_disk(part, path, make_first=Part.make_first):
        monkeypatch.undo()
        Path(path).chmod(0o600)
        data = bytearray(Path(path).read_bytes())
        data[at] ^= 0x10
        Path(path).write_bytes(data)
        damaged.append(path)
        make_first(part, path)

    weights, damaged = linear()[0].state_dict(), []
    safetensors.torch.save_file(weights, tmp_path / "model.safetensors")
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    monkeypatch.setattr(Part, "make_first", from_a_bad_disk)
    model, optimizer = linear()
    Optimizer(ada, model, optimizer)
    assert damaged and all(weight.equal(weights[name]) for name, weight in model.state_dict().items())


@pytest.mark.parametrize("settings", [{}, {"noise": 0.01}])
@pytest.mark.parametrize(
    ("second", "disk", "counted"),
    [(1, None, True), (1, "whole", True), (2, None, False), (1, "old", None), (2, "old", False)],
)
def test_counted_is_right_though_a_call_ends_before_it_hears_anything(
    swarm_of, monkeypatch, settings, second, disk, counted
):
    def interrupted(line, read=client.Line.read_reply):
        if (reply := read(line)).get("event") == "accepted":
            monkeypatch.undo()
            ada.client.call("result", step=1, checks=True)
            raise KeyboardInterrupt
        return reply

    swarm, ada = swarm_of(4, "ada", **settings)
    script = swarmweave.Peer.attach(ada.dir)
    monkeypatch.setattr(client.Line, "read_reply", interrupted)
    with pytest.raises(KeyboardInterrupt):
        script.average(torch.ones(4))
    if disk:
        ada.daemon.kill()
        if disk == "old":
            (ada.dir / "seen.bin").unlink()
        swarm.add_peer("ada")
    average = script.average(torch.full((4,), float(second)))
    assert average.receipt.step == 1 and average.tensors.tolist() == pytest.approx([1] * 4, abs=0.2)
    assert average.counted is counted
