"""Trainers on a GPU, and beside one, make the model that one process makes on a CPU. They need CUDA."""

import copy
import io

import pytest
import test_overlap as pipeline
import torch
from torch import nn

from swarmweave.torch import DiLoCo, Optimizer, Part, ShortVectors, Stage, sketch
from swarmweave.torch.fingerprint import fingerprint
from swarmweave.torch.seal import STRIPES

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="there is no GPU")


def test_fingerprints_sketches_and_files_are_those_of_a_cpu():
    sizes = [(4200, 4201), (7,), (), (0,), (70_001,), (512, 1024)]
    here = [torch.randn(size).to(dtype) for size in sizes for dtype in (torch.float32, torch.bfloat16)]
    there, files = [tensor.cuda() for tensor in here], []
    assert (fingerprint(there), fingerprint(there, STRIPES[3])) == (fingerprint(here), fingerprint(here, STRIPES[3]))
    assert sketch.project(there) == pytest.approx(sketch.project(here), abs=3e-6 * abs(sketch.project(here)).max())
    for module in map(nn.ParameterList, (here, there)):
        Part(module, torch.optim.SGD(module.parameters())).save(file := io.BytesIO())
        files.append(file.getvalue())
    assert files[0] == files[1]


@pytest.mark.parametrize("most_graphs", [None, 1])
@pytest.mark.parametrize("devices", [("cuda",) * 2, ("cuda", "cpu", "cuda", "cuda")], ids=["alone", "mixed"])
def test_a_pipeline_with_overlap(swarm_of, together, works, devices, most_graphs):
    swarm, *_ = swarm_of(None, **pipeline.RUN, placement="random", sharing="equal")
    peers = [swarm.add_peer(f"peer-{index}", timeout_s=120) for index in range(len(devices))]

    def train(peer, device):
        def build(stage):
            model = copy.deepcopy(pipeline.MODEL).to(device)
            # The GPU then lags behind the threads, so that a missing wait gives a wrong value.
            model[stage][1].register_forward_pre_hook(lambda *_: torch.cuda._sleep(10**7))
            return Part(model[stage], pipeline.adamw(model[stage]), model=model)

        peer.wait_for(peers=len(devices) // 2)
        options = {"max_grad_norm": pipeline.MAX_NORM, "overlap": True, "most_graphs": most_graphs}
        return pipeline.train_until(Stage(peer, build, pipeline.batch, nn.functional.mse_loss, **options), 8, works)

    found = together(train, peers, devices)
    assert not any(receipt.aborted for receipt in swarm.receipts())
    pipeline.assert_same(found, pipeline.one_process(swarm.receipts(), works, 8))


@pytest.mark.parametrize("way", ["foreach", "fused", "hooked", "local"])
def test_data_parallel_training_with_a_joiner(swarm_of, together, way, caplog):
    swarm, ada = swarm_of(None, "ada")
    first, inputs = nn.Sequential(nn.Linear(300, 1000), nn.Tanh(), nn.Linear(1000, 4)), torch.randn(8, 300)

    def make(device):
        model = copy.deepcopy(first).to(device)
        if way == "local":
            return model, torch.optim.SGD(model.parameters(), 0.01)
        inner = torch.optim.AdamW(model.parameters(), eps=1e-2, fused=way == "fused" or None)
        if way == "hooked":
            inner.register_step_post_hook(lambda *_: model[0].weight.data.mul_(0.99))
        return model, inner

    def wrap(peer, device):
        model, inner = make(device)
        if way == "local":
            return model, DiLoCo(peer, model, inner, torch.optim.SGD(model.parameters(), 1), local_steps=1)
        return model, Optimizer(peer, model, inner)

    def step(model, optimizer):
        optimizer.zero_grad()
        model(inputs.to(model[0].weight.device)).square().mean().backward()
        optimizer.step(loss=1)

    def train(trainer, last=12):
        while trainer[1].steps < last:
            step(*trainer)
        return {name: weight.cpu() for name, weight in trainer[0].state_dict().items()}

    train(early := wrap(ada, "cuda"), 3)
    later = [wrap(swarm.add_peer(device, timeout_s=120), device) for device in ("cuda", "cpu")]
    found, alone = together(train, [early, *later]), make("cpu")
    for _ in range(12):
        step(*alone)
    pipeline.assert_same(found, alone[0].state_dict())
    assert "loaded again" not in caplog.text


def test_short_vectors_in_a_pipeline_stay_one_beside_a_cpu(swarm_of, together, caplog):
    swarm, *_ = swarm_of(None, **pipeline.RUN, placement="random", sharing="equal")
    devices = "cuda", "cpu", "cuda", "cuda"
    peers = [swarm.add_peer(f"peer-{index}", timeout_s=120) for index in range(len(devices))]

    def train(peer, device):
        def build(stage):
            model = copy.deepcopy(pipeline.MODEL).to(device)
            trained = [weight for weight in model[stage].parameters() if weight.requires_grad]
            matrices, rest = ([w for w in trained if w.dim() == dimensions] for dimensions in (2, 1))
            return Part(model[stage], [ShortVectors(matrices, 0.02, shorter=2), torch.optim.AdamW(rest)], model=model)

        peer.wait_for(peers=2)
        stage = Stage(peer, build, pipeline.batch, nn.functional.mse_loss, overlap=True)
        with torch.autocast(device, torch.bfloat16):
            return {name: weight.cpu() for name, weight in pipeline.train_until(stage, 44, []).items()}

    found, receipts = together(train, peers, devices), swarm.receipts()
    pipeline.assert_same(found, {name: weight for weights in found for name, weight in weights.items()})
    losses = [receipt.loss for receipt in receipts if receipt.stage == 1]
    assert sum(losses[-8:]) < 0.6 * sum(losses[:8])
    assert not any(receipt.aborted or receipt.dropped for receipt in receipts) and "loaded again" not in caplog.text
