"""A run that simply ends must leave its last step in the archive, or else `export` must say that it has not."""

import contextlib
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import patience
import pytest
import safetensors.torch
import torch

import swarmweave
from swarmweave import daemon
from swarmweave.local_swarm import OVERVIEW
from swarmweave.torch import Optimizer, Part

# The README's loop, which closes nothing.
TRAINER = """
import safetensors.torch, torch
import swarmweave.torch
torch.set_num_threads(1)
torch.seed()
model = torch.nn.Linear(64, 64)
optimizer = torch.optim.AdamW(model.parameters())
peer = swarmweave.Peer.start()
peer.wait_for(peers=3)
optimizer = swarmweave.torch.Optimizer(peer, model, optimizer)
while optimizer.steps < 11:
    optimizer.zero_grad()
    model(torch.randn(3, 64)).square().mean().backward()
    optimizer.step(weight=3, loss=1)
safetensors.torch.save_file(model.state_dict(), "final.safetensors")
model.weight.data.zero_()  # what a script does after its loop is not the run's
"""


def listed(tensors):
    return {name: tensor.tolist() for name, tensor in tensors.items()}


def export(swarm, folder, **flags):
    """Exports at once, and returns the weights and what was said."""
    said = daemon.run("export", str(folder), dir=swarm.dir / "archive", **flags)
    return listed(safetensors.torch.load_file(folder / "model.safetensors")), said


def start_archive(swarm):
    archive = swarm.add_archive()
    swarm._find(lambda run: run.get("archive", {}).get("running"), "the archive", OVERVIEW)
    return archive


def test_the_readmes_loop_leaves_its_last_step_in_the_archive(tmp_path):
    with swarmweave.LocalSwarm() as swarm, contextlib.ExitStack() as cleanup:
        swarm.add_archive()
        trainers = []
        for name in ("ada", "ben", "cai"):
            (tmp_path / name).mkdir()
            flags = {"INVITE": swarm.invite, "NAME": name, "PORT": "0", "ASK_ROUTER": "false", "UP_LIMIT_MBIT": "20"}
            env = os.environ | {f"SWARMWEAVE_{key}": value for key, value in flags.items()}
            trainers.append(subprocess.Popen([sys.executable, "-c", TRAINER], cwd=tmp_path / name, env=env))
            cleanup.callback(trainers[-1].kill)
        assert [trainer.wait(240) for trainer in trainers] == [0, 0, 0]
        exported, said = export(swarm, tmp_path)
    assert "after step 11 " in said
    assert "Warning" not in said
    assert exported == listed(safetensors.torch.load_file(tmp_path / "ada" / "final.safetensors"))


CHANGES = {
    "none": lambda model: None,
    "best weights": lambda model: model.load_state_dict({k: v + 1 for k, v in model.state_dict().items()}),
    "half": torch.nn.Module.half,
    "another layout": lambda model: model.to(memory_format=torch.channels_last),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_lone_script_that_changes_its_model_afterwards_computes_its_last_step_twice_too(tmp_path, change):
    with swarmweave.LocalSwarm() as swarm:
        swarm.add_archive()
        with swarm.add_peer("ada", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120) as peer:
            model = torch.nn.Sequential(torch.nn.Conv2d(2, 2, 2), torch.nn.BatchNorm2d(2))
            optimizer = Optimizer(peer, model, torch.optim.AdamW(model.parameters()))
            while optimizer.steps < 5:
                optimizer.zero_grad()
                model(torch.randn(3, 2, 4, 4)).relu().mean().backward()
                optimizer.step()
            trained = listed(dict(model.named_parameters()))
            CHANGES[change](model)
            changed, kind = listed(model.state_dict()), model[0].weight.dtype
        assert (listed(model.state_dict()), model[0].weight.dtype) == (changed, kind)
        exported, said = export(swarm, tmp_path)
    assert "computed it twice" in said
    assert {name: exported[name] for name in trained} == trained
    assert max(exported["1.running_var"]) < 1


@pytest.mark.parametrize("trouble", ["inference mode", "no memory"])
def test_one_that_cannot_replay_keeps_its_model_and_closes(swarm_of, monkeypatch, trouble):
    def exhausted(*_, **__):
        raise torch.OutOfMemoryError

    _, ada = swarm_of(None, "ada")
    with swarmweave.Peer.attach(ada.dir) as peer:
        model = torch.nn.BatchNorm1d(2)
        optimizer = Optimizer(peer, model, torch.optim.AdamW(model.parameters()))
        while optimizer.steps < 5:
            optimizer.step(lambda: model(torch.randn(3, 2)).relu().mean().backward())
        with torch.inference_mode(trouble == "inference mode"):
            changed = listed(model.half().state_dict())
        if trouble == "no memory":
            monkeypatch.setattr(Part, "update", exhausted)
    assert (listed(model.state_dict()), model.weight.dtype) == (changed, torch.float16)


@pytest.fixture
def behind(together):
    """A run that has ended with step 3, an archive that was stopped after step 2, and a way to run two volunteers."""
    caught_up = threading.Barrier(2)

    def volunteer(name, steps):
        with swarm.add_peer(name, up_limit_mbit=20, down_limit_mbit=20, timeout_s=120) as peer:
            peer.wait_for(peers=2)
            model = torch.nn.Linear(4, 4)
            optimizer = Optimizer(peer, model, torch.optim.AdamW(model.parameters()))
            patience.until(lambda: not peer.client.call("status")["status"].get("dropped"))
            caught_up.wait(patience.PATIENCE_S)  # as no step waits for a peer that is catching up
            while optimizer.next_step <= steps:
                model(torch.randn(3, 4)).square().mean().backward()
                optimizer.step()
            return listed(model.state_dict())

    def train(names, steps):
        return together(volunteer, names, [steps] * len(names))[0]

    with swarmweave.LocalSwarm(deadline="4s") as swarm:
        archive = swarm.add_archive()
        archived = train(["ada", "ben"], steps=2)
        archive.process.terminate()  # without its goodbye, no step of two would commit
        archive.process.wait()
        yield swarm, train, archived, train(["ada", "ben"], steps=3)


def test_export_says_that_it_is_behind_and_the_last_volunteers_mend_that(behind, tmp_path):
    swarm, train, archived, final = behind
    swarm.control("pause")
    with pytest.raises(swarmweave.Error, match="the run has reached step 3"):
        export(swarm, tmp_path / "behind")
    swarm.control("resume")
    assert export(swarm, tmp_path / "behind", step=2)[0] == archived

    start_archive(swarm)
    train(["ada", "ben"], steps=3)
    swarm.coordinators[0].kill()
    with pytest.raises(swarmweave.Error, match="no coordinator answers"):
        export(swarm, tmp_path / "mended")
    assert export(swarm, tmp_path / "mended", offline=True)[0] == final


def test_newcomers_bring_the_export_level_after_a_rollback(behind, tmp_path):
    swarm, train, archived, _ = behind
    start_archive(swarm)
    with ThreadPoolExecutor() as pool:
        training = pool.submit(train, ["cai", "dov"], steps=3)
        swarm._find(lambda run: any("waiver" in loss for loss in run.get("losses", [])), "the loss", OVERVIEW)
        shown = swarm.control("rollback")
        assert "(ada, ben)" in shown or "(ben, ada)" in shown
        assert "stage 0 gives up step 3, and goes on from step 2" in shown
        assert all(receipt.rolled_back_to is None for receipt in swarm.receipts())
        swarm.control("rollback", yes=True, to=2)
        training.result()
    swarm._find(lambda run: run["archive"].get("exported_up_to") == 4, "a level archive", OVERVIEW)
    exported, said = export(swarm, tmp_path)
    assert "gave up step 3" in said
    assert "has reached" not in said
    assert exported == archived


def test_a_run_whose_scripts_have_ended_is_finished(tmp_path):
    with swarmweave.LocalSwarm(unit="tokens") as swarm, contextlib.ExitStack() as cleanup:
        trainers = []
        for name in ("ada", "ben", "cai"):
            (tmp_path / name).mkdir()
            flags = {"INVITE": swarm.invite, "NAME": name, "PORT": "0", "ASK_ROUTER": "false", "UP_LIMIT_MBIT": "20"}
            env = os.environ | {f"SWARMWEAVE_{flag}": value for flag, value in flags.items()}
            trainers.append(subprocess.Popen([sys.executable, "-c", TRAINER], cwd=tmp_path / name, env=env))
            cleanup.callback(trainers[-1].kill)
        assert [trainer.wait() for trainer in trainers] == [0] * 3
        swarm._find(lambda run: run["health"]["verdict"] == "finished", "the end", OVERVIEW)
        assert "STEPS  TOKENS  OF ALL" in swarm.control("contributions")
        swarm.control("stop")
        swarm._find(lambda run: run["health"]["verdict"] == "stopped", "the stop", OVERVIEW)
