"""Two stages, driven by hand, get the gradients of one process from batches and models that are out of the ordinary."""

import contextlib
import copy
import math

import pytest
import torch
from by_hand import do
from safetensors.torch import load, save
from torch import nn

from swarmweave.torch import activations
from swarmweave.torch.passes import Job, Passes, Work, mean_loss, receive


class Layer(nn.Linear):
    def __init__(self, compute=lambda linear, x: linear(x)):
        super().__init__(16, 16)
        self.compute = compute

    def forward(self, inputs):
        return self.compute(super().forward, inputs)


def squares(output, labels):
    """A label of 0 is masked."""
    count = labels.count_nonzero()
    return ((output - labels) * (labels != 0)).abs().square().sum() / count, count.item()


def job_of(batches, most_graphs=None):
    return Job(lambda _, at: batches[at], squares, None, None, most_graphs)


def pass_through(modules, job):
    first, last = (Passes(job, module, Work(stage, 1)) for stage, module in enumerate(modules))
    tasks = [[{"microbatch": at, "stage": stage, "stages": 2} for stage in (0, 1)] for at in range(3)]
    sent = [do(first, "forward", task, b"") for task, _ in tasks]
    for (early, late), output in zip(tasks, sent, strict=True):
        do(last, "forward", late, output)
        do(first, "backward", early, do(last, "backward", late, b""))
    return first, last


def check(modules, batches, counted=(0, 1, 2), around=contextlib.nullcontext, most_graphs=None):
    alone = copy.deepcopy(nn.Sequential(*modules))
    with around():
        first, last = pass_through(modules, job_of(batches, most_graphs))
        losses = [squares(alone(batches[at][0]), batches[at][1]) for at in counted]
    loss = sum(mean * weight for mean, weight in losses) / (weight := sum(weight for _, weight in losses))
    loss.backward()
    first.leave_mean()
    last.leave_mean()
    assert (first.weight, last.weight, mean_loss(last.work.losses)) == (weight, weight, pytest.approx(loss.item()))
    found = [parameter.grad for module in modules for parameter in module.parameters()]
    torch.testing.assert_close(found, [parameter.grad for parameter in alone.parameters()])


def drawn(samples=4):
    return [tuple(torch.randn(2, samples, 16, generator=torch.Generator().manual_seed(seed))) for seed in range(3)]


def test_a_layer_that_opts_out_of_autocast_goes_back_in_float32():
    def exactly(linear, x):
        with torch.autocast("cpu", enabled=False):
            return linear(x)

    check([Layer(exactly), Layer(exactly)], drawn(), around=lambda: torch.autocast("cpu"))


@pytest.mark.parametrize("label", [0, math.nan], ids=["no label", "a NaN"])
def test_one_bad_microbatch_is_left_out_of_every_stage(label):
    (batches := drawn())[1][1].fill_(label)
    check([Layer(), Layer()], batches, counted=[0, 2])


def test_so_is_one_with_a_nan_that_the_loss_does_not_see():
    (batches := drawn())[1][0][0, 0] = math.nan
    without_first_row = Layer(lambda linear, x: linear(x).index_fill(0, torch.tensor(0), 0))
    check([Layer(), without_first_row], batches, counted=[0, 2])


@pytest.mark.parametrize("most_graphs", [None, 1])
def test_a_float_that_is_only_passed_on_needs_no_derivative(most_graphs):
    first = Layer(lambda linear, x: {"hidden": linear(x), "seconds": x * 100})
    check([first, Layer(lambda linear, x: linear(x["hidden"] + x["seconds"] // 60))], drawn(), most_graphs=most_graphs)


def test_an_output_that_is_a_constant_in_other_microbatches_costs_none():
    (batches := drawn())[2][0][0, 0] = 9
    first = Layer(lambda linear, x: {"hidden": linear(x), "extra": linear(x) if x[0, 0] == 9 else x})
    modules, job = [first, Layer(lambda linear, x: linear(x["hidden"] * x["extra"]))], job_of(batches, most_graphs=1)
    assert [pass_through(modules, job)[0].work.microbatches for _ in range(2)] == [[0, 1, 2]] * 2


@pytest.mark.parametrize("view", [lambda x: x[:, 0], lambda x: torch.complex(x, x).conj()], ids=["one", "conjugate"])
def test_a_view_is_passed_on_as_its_values(view):
    def forth(linear, x):
        return {"hidden": (hidden := linear(x)), "view": view(hidden)}

    check([Layer(forth), Layer(lambda linear, x: linear(x["hidden"]) * x["view"])], drawn(samples=1))


@pytest.mark.parametrize("name", ["attention_bias", "scores"])
@pytest.mark.parametrize("length", [12, 32])
@pytest.mark.parametrize("codec", ["bfloat16", "int8", "compact"])
def test_no_codec_rounds_a_masked_bias(codec, length, name):
    behind = torch.arange(length)[:, None] - torch.arange(length)
    bias = (behind / -7).masked_fill(behind < 0, torch.finfo(torch.float32).min)[None]
    parcel = activations.pack({"hidden": torch.randn(1, length, 48), name: bias}, codec)
    assert load(b"".join(parcel.copy_out()))[name].equal(bias)
    assert [mark["width"] for mark in parcel.coded] == ([] if codec == "bfloat16" else [48])


@pytest.mark.parametrize(("tokens", "labels"), [(256, 2), (256, 256), (2, 2)])
def test_a_gradients_size_does_not_depend_on_its_length_or_padding(tokens, labels):
    gradient, task = torch.zeros(tokens, 4), {"most_size": 5}
    gradient[:labels] = 1
    data = save({"hidden": gradient, activations.LOSS: torch.tensor([1.0, labels])})
    given = receive(torch.frombuffer(bytearray(data), dtype=torch.uint8), task, torch.device("cpu"))
    assert isinstance(given, dict) and task["input_size"] == 4


def test_a_stage_gets_its_neighbours_dict_in_the_order_that_it_was_made():
    def split(linear, x):
        return {"x": linear(x), "skip": linear(x).tanh(), "factor": torch.tensor(3)}

    def join(linear, inputs):
        x, skip, factor = inputs.values()
        return linear(x) * factor + skip

    check([Layer(split), Layer(join)], drawn())


def test_a_nan_leaves_the_statistics_with_which_held_out_microbatches_are_evaluated():
    module, batches = nn.Sequential(Layer(), nn.BatchNorm1d(16)), [torch.randn(4, 16) for _ in range(3)]
    batches[1][0, 0] = math.nan
    (alone := copy.deepcopy(module))(batches[0])
    job = Job(lambda _, at: (batches[at], None), squares, lambda _, at: at == 2, None, None)
    passes = Passes(job, module, Work(0, 1))
    sent = [do(passes, "forward", {"microbatch": at, "stage": 0, "stages": 2}, b"") for at in range(3)]
    torch.testing.assert_close(list(load(sent[2]).values()), [alone.eval()(batches[2])])
