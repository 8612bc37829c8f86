"""One command with a trainer for each GPU. The GPUs are made up, and the trainers compute on the CPU."""

import contextlib
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
import torch

import swarmweave
from swarmweave.daemon import binary
from swarmweave.torch import Optimizer, Part, Stage, activation_bytes

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="only Linux has several trainers on one peer")
STEPS, MICROBATCHES = 6, 24


def build(stage):
    torch.manual_seed(stage)
    module = torch.nn.Linear(64, 64)
    return Part(module, torch.optim.SGD(module.parameters(), lr=1, momentum=0.5))


def batch(step, number, rows=4):
    return torch.randn(2, rows, 64, generator=torch.Generator().manual_seed(1000 * step + number)).unbind()


def train_whole(peer, index):
    part, mishaps = build(0), {(1, 2)}
    optimizer = Optimizer(peer, part.module, part.optimizer)
    while optimizer.steps < STEPS:
        if (index, optimizer.steps) in mishaps:
            mishaps.clear()
            part.module.weight.data += 1
        inputs, labels = batch(optimizer.steps, index, 1 + 2 * index)
        optimizer.zero_grad()
        torch.nn.functional.mse_loss(part.module(inputs), labels).backward()
        optimizer.step(weight=len(inputs), loss=1)
    return {"weight": part.module.weight.tolist()}


def train_with_nans(peer, index):
    part = build(0)
    optimizer = Optimizer(peer, part.module, part.optimizer)
    for spoilt in [(0,), (1,), (0, 1), ()]:
        for weight in part.module.parameters():
            weight.grad = torch.full_like(weight, 1 + 4 * index)
        if index in spoilt:
            part.module.weight.grad[0, 0] = [torch.nan, torch.inf][index]
        optimizer.step(weight=1 + 2 * index, loss=4 * index)
    return (build(0).module.bias - part.module.bias).mean().item()


def read_own_output(peer, index):
    """As a trainer of the local API may, it takes a coded result from the file that it has named."""
    values = torch.linspace(1, 2, 4096)
    peer.wait_for(1)
    (file := Path("/dev/shm", f"values-{os.getpid()}")).write_bytes((values * (1 + 2 * index)).numpy().tobytes())
    peer.client.call("average", step=1, weight=1, input=str(file), output=str(file))
    ratios = torch.frombuffer(bytearray(file.read_bytes()), dtype=torch.float32) / values
    file.unlink()
    return ratios.mean().item()


def hear_events(peer, index):
    peer.wait_for(1)
    with peer.packed({"values": torch.full([4], [torch.nan, 1][index])}, 1) as values:
        reply = peer.client.call("average", events=(events := []), step=1, names=[f"gpu {index}"], **values)
    assert reply["counted"] == ["gpu 1"]
    return [line.get("given") == line["hand_in"] for line in [*events, reply] if "hand_in" in line]


def gather(peer, _):
    part = build(0)
    optimizer = Optimizer(peer, part.module, part.optimizer, global_batch=16)
    while not optimizer.steps:
        part.module(torch.rand(64)).sum().backward()
        optimizer.step()


def train_stage(peer, overlap):
    stage, done = Stage(peer, build, batch, torch.nn.functional.mse_loss, overlap=overlap), []
    while stage.steps < STEPS:
        work = stage.step()
        done += [(work.step, microbatch) for microbatch in work.microbatches if work.receipt]
    return {"weight": stage.part.module.weight.tolist(), "stage": work.stage, "done": done}


def volunteer(swarm, folder, mode, *names):
    """Returns what each machine's two trainers have ended with."""
    (folder / "nvidia-smi").write_text("#!/bin/sh\necho 0, GPU-a, 8192; echo 1, GPU-b, 8192")
    (folder / "nvidia-smi").chmod(0o700)
    env = os.environ | {"SWARMWEAVE_INVITE": swarm.invite, "PATH": f"{folder}:{os.environ['PATH']}"}
    env.pop("CUDA_VISIBLE_DEVICES", None)
    with contextlib.ExitStack() as running:
        machines = []
        for name in names:
            flags = [f"--dir={swarm.dir / name}", f"--name={name}", "--port=0", "--no-ask-router", "--up-limit-mbit=20"]
            command = [binary(), "volunteer", *flags, sys.executable, __file__, mode, folder / name]
            machines.append(running.enter_context(subprocess.Popen(command, env=env)))
            running.callback(machines[-1].kill)
        assert [machine.wait(300) for machine in machines] == [0] * len(names)
    return [[json.loads((folder / f"{name}.GPU-{gpu}").read_text()) for gpu in "ab"] for name in names]


@pytest.mark.parametrize(("settings", "tolerance"), [({}, 1e-6), ({"noise": 0.001}, 0.02)])
def test_two_gpus_hand_in_one_weighted_mean_and_mend_a_mishap(tmp_path, settings, tolerance):
    with swarmweave.LocalSwarm(**settings) as swarm:
        [(first, second)] = volunteer(swarm, tmp_path, "whole", "ada")
        members = [[(member.name, member.weight) for member in receipt.members] for receipt in swarm.receipts()]
    part = build(0)
    for step in range(STEPS):
        inputs, labels = map(torch.cat, zip(batch(step, 0, 1), batch(step, 1, 3), strict=True))
        part.optimizer.zero_grad()
        torch.nn.functional.mse_loss(part.module(inputs), labels).backward()
        part.optimizer.step()
    assert (members, first) == ([[("ada", 4)]] * STEPS, second)
    torch.testing.assert_close(torch.tensor(first["weight"]), part.module.weight, rtol=0, atol=tolerance)


def test_one_gpus_nan_leaves_the_others_gradient_in(tmp_path):
    with swarmweave.LocalSwarm() as swarm:
        [moved] = volunteer(swarm, tmp_path, "nans", "ada")
        assert [(r.step, r.weight, r.loss) for r in swarm.receipts() if not r.aborted] == [
            (1, 3, 4),
            (2, 1, 0),
            (4, 4, 3),
        ]
    assert moved == pytest.approx([5 + 3.5 + 5.75] * 2)  # the averages 5, 1 and 4, with momentum


def test_each_gpu_finds_a_coded_result_in_its_own_output(tmp_path):
    with swarmweave.LocalSwarm(4096, noise=0.001) as swarm:
        assert volunteer(swarm, tmp_path, "output", "ada") == [pytest.approx([2, 2], abs=0.01)]


def test_a_gpu_that_is_left_out_is_never_told_that_its_values_stand(tmp_path):
    with swarmweave.LocalSwarm(4) as swarm:
        assert volunteer(swarm, tmp_path, "events", "ada") == [[[False, False], [True, True]]]


def test_two_gpus_share_their_machines_part_of_the_first_global_batch(tmp_path):
    with swarmweave.LocalSwarm() as swarm:
        volunteer(swarm, tmp_path, "gather", "ada")
        assert [receipt.weight for receipt in swarm.receipts()] == [16]


@pytest.mark.parametrize("mode", ["stage", "overlap"])
def test_two_gpus_share_a_stages_microbatches(tmp_path, mode):
    size = activation_bytes(torch.empty(4, 64))
    with swarmweave.LocalSwarm(stages=2, microbatches=MICROBATCHES, activation_bytes=size) as swarm:
        machines = volunteer(swarm, tmp_path, mode, "ada", "bo")
        receipts = [receipt for receipt in swarm.receipts() if not receipt.aborted]
    assert [(receipt.count, receipt.weight) for receipt in receipts] == [(1, MICROBATCHES)] * 2 * STEPS
    parts, steps = [build(0), build(1)], sorted({receipt.step for receipt in receipts})
    for step in steps:
        inputs, labels = map(torch.cat, zip(*(batch(step, number) for number in range(MICROBATCHES)), strict=True))
        torch.nn.functional.mse_loss(parts[1].module(parts[0].module(inputs)), labels).backward()
        for part in parts:
            part.optimizer.step()
            part.optimizer.zero_grad()
    for first, second in machines:
        assert min(len(first["done"]), len(second["done"])) > 0
        assert sorted(first["done"] + second["done"]) == [[step, n] for step in steps for n in range(MICROBATCHES)]
        assert first["weight"] == second["weight"]
        if mode == "stage":
            torch.testing.assert_close(torch.tensor(first["weight"]), parts[first["stage"]].module.weight)


if __name__ == "__main__":
    torch.set_num_threads(1)
    mode, own, index = sys.argv[1], swarmweave.Peer.start(), int(os.environ["SWARMWEAVE_TRAINER_INDEX"])
    averaging = {"output": read_own_output, "events": hear_events}
    whole = ({"whole": train_whole, "nans": train_with_nans, "gather": gather} | averaging).get(mode)
    outcome = whole(own, index) if whole else train_stage(own, mode == "overlap")
    Path(f"{sys.argv[2]}.{os.environ['CUDA_VISIBLE_DEVICES']}").write_text(json.dumps(outcome))
