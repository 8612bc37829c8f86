import shutil

import pytest
import safetensors.torch
import torch

import swarmweave
from swarmweave.local_swarm import OVERVIEW
from swarmweave.torch import Optimizer


def wrap(peer, seed):
    torch.manual_seed(seed)
    model = torch.nn.Sequential(torch.nn.Linear(4, 8), torch.nn.Linear(8, 1))
    return Optimizer(peer, model, torch.optim.AdamW(model.parameters(), lr=0.05))


def train(optimizer, steps):
    while optimizer.steps < steps:
        optimizer.zero_grad()
        optimizer.part.module(torch.randn(3, 4)).square().mean().backward()
        optimizer.step()


def state(optimizer):
    part = optimizer.part
    moments = {f"optimizer/{n}/{k}": v for n, p in part.weights().items() for k, v in part.optimizer.state[p].items()}
    return {name: tensor.tolist() for name, tensor in (part.weights() | moments).items()}


def test_the_weights_outlast_every_volunteer_and_start_a_new_run(tmp_path):
    with swarmweave.LocalSwarm() as swarm:
        swarm.add_archive()
        ada = swarm.add_peer("ada", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120)
        first = wrap(ada, seed=0)
        train(first, 5)
        folder = swarm.export(tmp_path, step=5)
        files = [safetensors.torch.load_file(folder / f"{name}.safetensors") for name in ("model", "optimizer")]
        assert files[0].keys() == first.part.module.state_dict().keys()
        assert {name: tensor.tolist() for file in files for name, tensor in file.items()} == state(first)

        ada.close()
        shutil.rmtree(ada.dir)
        late = wrap(swarm.add_peer("ben", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120), seed=1)
        assert state(late) == state(first)
        with pytest.raises(swarmweave.PeerGone, match="kept for the organiser's archive"):
            swarmweave.Peer.start(swarm.invite, tmp_path / "eve", name="archive", port=0)

    with swarmweave.LocalSwarm(weights=folder) as swarm:
        again = wrap(swarm.add_peer("cai", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120), seed=2)
        assert (again.steps, state(again)) == (0, state(first))


def test_newcomers_make_the_last_step_of_a_deserted_run_exportable(tmp_path, monkeypatch):
    with swarmweave.LocalSwarm() as swarm:
        swarm.add_archive()
        ada = swarm.add_peer("ada", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120)
        first = wrap(ada, seed=0)
        train(first, 1)
        swarm.export(tmp_path / "early")
        monkeypatch.setattr(first._replica, "_save", lambda **_: None)  # as if it died before its saves were copied
        train(first, 3)
        swarm._find(lambda run: run["archive"]["step"] == 3, "the last result", OVERVIEW)
        ada.daemon.kill()

        for name in ("ben", "cai"):
            wrap(swarm.add_peer(name, up_limit_mbit=20, down_limit_mbit=20, timeout_s=120), seed=1)
        exported = safetensors.torch.load_file(swarm.export(tmp_path, step=3) / "model.safetensors")
        assert all(weight.equal(exported[name]) for name, weight in first.part.weights().items())
