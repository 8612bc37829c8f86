"""What `codec="int8"` loses is small for every token, and averages away."""

import math

import numpy as np
import pytest
import torch

from swarmweave import Error
from swarmweave.torch import activation_bytes, activations, coder

CPU = torch.device("cpu")


def hidden(width=72, seed=0):
    """As in a language model: channels of unequal size, one far from 0, and a vast first token in each sequence."""
    values = torch.randn(4, 64, width, generator=torch.Generator().manual_seed(seed)) * torch.logspace(-1, 1, width)
    values[..., 5] += 100
    values[:, 0, -3] = 30_000
    return values


def through(encoder, tensor, **limit):
    return activations.decode(encoder.encode({"": tensor}, **limit), CPU)[""]


def error(got, want):
    """The worst channel's, in units of its own deviation."""
    return ((got - want)[:, 1:].square().mean((0, 1)).sqrt() / want[:, 1:].std((0, 1))).max().item()


def test_vast_tokens_and_channels_cost_the_others_nothing_and_the_rest_averages_away():
    encoder, values = activations.Encoder("int8", seed=0), hidden()
    through(encoder, hidden(seed=1))
    sent = torch.stack([through(encoder, values) for _ in range(100)])
    assert error(sent[0], values) < 0.015
    assert error(sent.mean(0), values) < error(sent[0], values) / 4
    torch.testing.assert_close(sent[0, :, 0], values[:, 0], rtol=2**-8, atol=0.01)


@pytest.mark.parametrize("bits", [4, 5, 6, 7, 8])
@pytest.mark.parametrize("shape", [(67,), (3, 67), (2, 8, 5, 16)], ids=str)
def test_each_bit_halves_an_error_that_has_no_bias(bits, shape):
    values, random = torch.randn(shape, generator=torch.Generator().manual_seed(0)) ** 3, np.random.default_rng(0)
    sent = torch.stack([coder.decode(coder.encode(values, bits, None, random), values.shape, CPU) for _ in range(400)])
    noise = (sent - values).norm() / math.sqrt(len(sent))
    assert noise < 1.8 * 2**-bits * values.norm()
    assert (sent.mean(0) - values).norm() < noise / 10


def test_no_tokens_rounding_depends_on_a_later_one():
    values = hidden()
    changed = torch.cat([values[:, :32], values[:, 32:] / 2 + values[:, 32:].mean((0, 1)) / 2], 1)
    values[:, 1] = changed[:, 1] = 2 * values[:, 0]  # so that the same rows are the vastest
    first, second = (activations.Encoder("int8", seed=0) for _ in range(2))
    for encoder in first, second:
        through(encoder, hidden(seed=1))
    assert through(first, values)[:, :32].equal(through(second, changed)[:, :32])


@pytest.mark.parametrize("size", [1e-30, 1, 1e30])
def test_zeros_stay_zeros_and_what_is_not_finite_spoils_only_its_own_token(size):
    encoder, values = activations.Encoder("int8", seed=0), hidden() * size
    through(encoder, values)
    spoilt = values.clone()
    spoilt[0, 9], spoilt[1, 9:30, 0], spoilt[2, 9, 0] = 0, math.nan, math.inf
    got = through(encoder, spoilt)
    assert not got[0, 9].any()
    assert got.isfinite().all(-1).equal(spoilt.isfinite().all(-1))
    assert (through(encoder, values) - values)[:, 1:].abs().max() < size


@pytest.mark.parametrize("value", [1, -math.inf, torch.finfo(torch.float32).min])
def test_a_mask_of_floats_is_exact(value):
    mask = torch.full((2, 1, 16, 16), float(value)).triu(1)
    assert through(activations.Encoder("int8"), mask).equal(mask)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
@pytest.mark.parametrize("shape", [(), (0, 64), (5, 3), (4, 64, 72)], ids=str)
def test_any_values_of_a_shape_fit_its_activation_bytes(shape, dtype):
    values = torch.randn(shape).to(dtype)
    got = through(activations.Encoder("int8"), values, most_bytes=activation_bytes(torch.zeros_like(values), "int8"))
    torch.testing.assert_close(got, values, rtol=0, atol=0.2)


def test_a_run_whose_limit_is_a_byte_and_a_32nd_a_value_goes_on_with_fewer_bits():
    encoder, values = activations.Encoder("int8", seed=0), hidden()
    for _ in range(2):
        got = through(encoder, values, most_bytes=values.numel() * 33 // 32 + 256)
    assert error(got, values) < 0.05
    with pytest.raises(Error, match="--activation-bytes allows"):
        through(encoder, values, most_bytes=values.numel() // 2)


def test_a_code_whose_exact_rows_are_not_its_own_is_refused():
    code = coder.encode(values := hidden(), 8, None, np.random.default_rng(0))
    at = 1 + 2 * 72 // 8 + 4 * 72
    for rows in [0] * 8, [*range(7), 256]:
        code[at : at + 32] = torch.tensor(rows, dtype=torch.int32).view(torch.uint8)
        with pytest.raises(Error, match="exact rows"):
            coder.decode(code, values.shape, CPU)
