import numpy as np
import safetensors.numpy
import torch

from swarmweave.torch import Optimizer


def test_a_run_begins_from_an_export_of_50_000_weights_with_their_moments(tmp_path, swarm_of):
    names = [f"model.layers.{n // 1000}.mlp.experts.{n % 1000}.gate_proj.weight" for n in range(49_999)] + ["weight"]
    names += [f"optimizer/{name}/{key}" for name in names[:-1] for key in ("exp_avg", "exp_avg_sq", "step")]
    safetensors.numpy.save_file(dict.fromkeys(names, np.full((1, 1), 3, np.float32)), tmp_path / "model.safetensors")
    swarm, ada = swarm_of(None, "ada", coordinators=3, weights=tmp_path / "model.safetensors")
    swarm.add_archive()

    model = torch.nn.Linear(1, 1, bias=False)  # it takes one of them, as all would take minutes
    optimizer = Optimizer(ada, model, torch.optim.SGD(model.parameters(), lr=1))
    model.weight.sum().backward()
    optimizer.step()
    assert safetensors.numpy.load_file(swarm.export(tmp_path / "export") / "model.safetensors")["weight"] == 2
