"""Seals and sketches wait for a device only a few times in a step. Tensors that deny being on the CPU stand in."""

import numpy as np
import torch

from swarmweave import devices
from swarmweave.torch import Part, sketch, twice
from swarmweave.torch.fingerprint import fingerprint
from swarmweave.torch.seal import STRIPES, Seal


def test_a_device_has_the_fingerprints_and_the_sketch_of_a_cpu(monkeypatch):
    sizes = [(1100, 1201), (7,), (), (0,), (70_001,), (512, 1024)]
    tensors = [torch.randn(size).to(dtype) for size in sizes for dtype in (torch.float32, torch.bfloat16)]
    whole, stripe, values = fingerprint(tensors), fingerprint(tensors, STRIPES[3]), sketch.project(tensors)
    monkeypatch.setattr(sketch, "BATCH", 2)
    monkeypatch.setattr(torch.Tensor, "is_cpu", False)
    assert (fingerprint(tensors), fingerprint(tensors, STRIPES[3])) == (whole, stripe)
    assert np.linalg.norm(sketch.project(tensors) - values) < 3e-6 * np.linalg.norm(values)


def test_the_copies_of_a_step_do_not_grow_with_the_number_of_tensors(monkeypatch):
    def copies_with(count):
        model = torch.nn.ParameterList(torch.randn(512, 1024) for _ in range(count))
        part = Part(model, torch.optim.AdamW(model.parameters()))
        part.gradients()
        part.update()
        seal = Seal(part)
        copies.clear()
        assert seal.sketch and not seal.check_step()
        update = twice.Twice(part, seal.buckets)
        with seal.updating():
            part.update(by=update)
        assert update.agrees_with(seal.buckets)
        return len(copies)

    copies = []
    monkeypatch.setattr(twice, "BUCKET_VALUES", 1)
    monkeypatch.setattr(torch.Tensor, "is_cpu", False)
    monkeypatch.setattr(devices, "copy", lambda source, to: copies.append(to.copy_(source)))
    assert [copies_with(1), copies_with(8)] == [11, 11]
