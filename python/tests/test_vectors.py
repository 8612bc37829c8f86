import os

import numpy as np
import pytest
import torch

from swarmweave import vectors
from swarmweave.errors import Unavailable


def test_tensors_of_any_layout_and_type_make_one_padded_vector_and_come_back():
    tensors = {
        "transposed": torch.arange(6.0).reshape(2, 3).T.requires_grad_(),
        "bfloat16": torch.tensor([1.5, -2], dtype=torch.bfloat16),
        "scalar": torch.tensor(7, dtype=torch.float16),
        "empty": np.zeros((0, 3), np.float32),
        "strided": np.arange(4, dtype=">f2")[::2],
    }
    vector = vectors.Input(13)
    vector.fill({"earlier": np.ones(13)})
    vector.fill(vectors.named(tensors))
    assert np.fromfile(vector.path, "<f4").tolist() == [0, 3, 1, 4, 2, 5, 1.5, -2, 7, 0, 2, 0, 0]

    copies = vectors.empty_like(tensors)
    vectors.read(vector.path, copies)
    for name, tensor in tensors.items():
        assert (copies[name].dtype, copies[name].tolist()) == (tensor.dtype, tensor.tolist())


def test_aligned_tensors_have_zeros_between_them():
    tensors = {"a": np.ones(1), "b": torch.full((2, 2), 2.0), "c": np.full(1, 3.0)}
    vector = vectors.Input(10, alignment=4)
    vector.fill({"earlier": np.ones(10)})
    vector.fill(tensors)
    assert np.fromfile(vector.path, "<f4").tolist() == [1, 0, 0, 0, 2, 2, 2, 2, 3, 0]

    copies = vectors.empty_like(tensors)
    vectors.read(vector.path, copies, alignment=4)
    assert [copy.tolist() for copy in copies.values()] == [tensor.tolist() for tensor in tensors.values()]


@pytest.mark.parametrize("wrong", [np.arange(3), torch.arange(3), None, 1.0])
def test_what_is_no_float_tensor_is_refused_by_name(wrong):
    with pytest.raises(TypeError, match="bias is of"):
        vectors.named({"weight": np.ones(2), "bias": wrong})


def test_a_python_without_memfd_create_has_files_for_its_peer_that_no_child_inherits(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    file, path = vectors.memory_file()
    with file:
        np.ones(2).tofile(file)
        assert np.fromfile(path).tolist() == [1, 1]
        assert not os.get_inheritable(file.fileno())


@pytest.mark.parametrize("alignment", [1, 128])
def test_a_result_is_confirmed_by_the_tensors_that_it_was_read_into(alignment):
    sizes = {"small": 5, "odd": 70_001, "coarse": 70_000, "whole": 1 << 17, "last": 66_000}
    into = {name: torch.empty(n, dtype=torch.bfloat16 if name == "coarse" else None) for name, n in sizes.items()}
    (vector := vectors.Input(340_000)).fill({"all": (values := torch.randn(340_000).numpy())})
    total = sum(word * (2 * (at // 1024) + 1) for at, word in enumerate(values.view("<u4").tolist()))
    arguments = vector.path, into, alignment, f"{total % 2**64:016x}"
    for name, at in ("odd", 0), ("odd", -1), ("whole", 5000), ("last", -1):
        vectors.read(*arguments)
        vectors.confirm(*arguments)
        into[name][at] *= -1
        with pytest.raises(Unavailable):
            vectors.confirm(*arguments)
