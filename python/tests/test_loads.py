"""A load is exact, and whatever was computed, summed, cached or scheduled on the old weights goes with them."""

import contextlib
import copy
import time

import accelerate
import patience
import pytest
import torch
import transformers
from accelerate.state import AcceleratorState
from torch import nn

import swarmweave
import swarmweave.transformers
from swarmweave.torch import DiLoCo, Optimizer, Part, Stage, activation_bytes, causal_lm, seal, sketch
from swarmweave.torch.method import nesterov
from swarmweave.torch.replica import Replica


def new_model(weight=1):
    model = nn.Linear(1, 1, bias=False)
    nn.init.constant_(model.weight, weight)
    return model


def sgd(model, lr=0.01):
    return torch.optim.SGD(model.parameters(), lr=lr)


def take_step(model, optimizer, loss=1, **options):
    optimizer.zero_grad()
    (model.weight.square() / 2).sum().backward()  # the gradient is the weight that it was computed on
    return optimizer.step(loss=loss, **options)


def train(model, optimizer, until):
    while optimizer.steps < until:
        take_step(model, optimizer)
    return model.weight.item()


def test_with_overlap_a_gradient_on_loaded_weights_is_left_out(swarm_of):
    _, ada = swarm_of(None, "ada")
    optimizer = Optimizer(ada, model := new_model(), sgd(model), overlap_until=10)
    train(model, optimizer, 3)
    model.load_state_dict(new_model(100).state_dict())
    assert train(model, optimizer, 10) == pytest.approx(0.99**10)


def test_with_overlap_a_gradient_on_refused_weights_is_left_out(swarm_of, together):
    swarm, *peers = swarm_of(None, "ada", "ben", "cai")

    def wrap(peer):
        inner, updates = sgd(model := new_model()), iter(range(1, 9999))

        def mishap(*_):
            if peer is peers[2] and next(updates) in (4, 5):  # both makings of the fourth
                model.weight.data.mul_(10)

        inner.register_step_post_hook(mishap)
        return model, Optimizer(peer, model, inner, overlap_until=10)

    assert together(lambda trainer: train(*trainer, 10), together(wrap, peers)) == pytest.approx([0.99**10] * 3)
    assert ("cai", "diverged") in [(drop.name, drop.reason) for drop in swarm.receipts()[4].dropped]


def test_a_resume_drops_the_batches_that_were_gathered_on_other_weights(swarm_of):
    _, ada = swarm_of(None, "ada")
    optimizer = Optimizer(ada, model := new_model(), sgd(model), global_batch=4)
    model.load_state_dict(new_model(100).state_dict())
    take_step(model, optimizer)
    optimizer.load_state_dict({})
    assert train(model, optimizer, 1) == pytest.approx(0.99)


def test_a_batch_on_a_half_updated_model_is_not_gathered(swarm_of):
    _, ada = swarm_of(None, "ada")
    inner, due = sgd(model := new_model()), [KeyboardInterrupt]

    def interrupt(*_):
        if due:
            model.weight.data.fill_(100)
            raise due.pop()

    inner.register_step_post_hook(interrupt)
    optimizer = Optimizer(ada, model, inner, global_batch=1)
    with pytest.raises(KeyboardInterrupt):
        take_step(model, optimizer)
    take_step(model, optimizer)
    assert train(model, optimizer, 2) == pytest.approx(0.99**2)


@pytest.mark.parametrize("overlap_until", [0, 4])
@pytest.mark.parametrize("after_local_steps", [6, 7])
def test_with_local_steps_loaded_weights_do_not_reach_the_run(swarm_of, overlap_until, after_local_steps):
    _, ada = swarm_of(None, "ada")
    model = new_model()
    optimizer = DiLoCo(ada, model, sgd(model), sgd(model, 1), local_steps=3, overlap_until=overlap_until)
    for _ in range(after_local_steps):
        take_step(model, optimizer)
    model.load_state_dict(new_model(100).state_dict())
    assert train(model, optimizer, 4) == pytest.approx(0.99**12)


def test_with_local_steps_a_loop_that_keeps_changing_the_weights_is_told_so(swarm_of):
    _, ada = swarm_of(None, "ada")
    optimizer = DiLoCo(ada, model := new_model(), sgd(model), sgd(model, 1), local_steps=3)
    with pytest.raises(swarmweave.Error, match="keeps changing"):
        for _ in range(12):
            take_step(model, optimizer)
            model.weight.data.mul_(2)


def test_a_loop_that_is_all_under_autocast_computes_with_the_weights_of_each_step(swarm_of):
    _, ada = swarm_of(None, "ada")
    optimizer = Optimizer(ada, model := new_model(), sgd(model, 0.5))
    with torch.autocast("cpu", torch.bfloat16):
        while optimizer.steps < 3:
            optimizer.zero_grad()
            (model(torch.ones(1, 1)).square() / 2).sum().backward()
            optimizer.step()
    assert model.weight.item() == 0.5**3


def llama():
    sizes = {"hidden_size": 32, "intermediate_size": 48, "num_hidden_layers": 4, "num_attention_heads": 4}
    return transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=96, **sizes))


def test_under_autocast_the_step_after_a_load_computes_with_the_runs_weights(swarm_of, together):
    ids = torch.arange(36).view(3, 12)
    size = activation_bytes(causal_lm.cut(llama(), 0, 2)({"input_ids": ids}))
    swarm, *_ = swarm_of(None, stages=2, microbatches=2, activation_bytes=size)

    def build(stage):
        module = causal_lm.cut(llama(), stage, 2)
        return Part(module, sgd(module, 0))  # so every step has the same gradient

    def script(peer):
        stage, gradients = Stage(peer, build, lambda *_: ({"input_ids": ids}, ids), causal_lm.loss), []
        while len(gradients) < 2:
            if gradients:
                peer.finish_save()
                next(stage.part.module.parameters()).detach().add_(1)
            with torch.autocast("cpu", torch.bfloat16):
                if stage.step().receipt:
                    gradients.append(torch.cat([p.grad.flatten() for p in stage.part.parameters().values()]))
        return ((gradients[1] - gradients[0]).norm() / gradients[0].norm()).item()

    assert max(together(script, [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben")])) < 0.02


def test_a_stage_may_be_cast_after_the_cut():
    flowing = {"input_ids": torch.arange(12).view(2, 6)}
    for stage in range(2):
        flowing = causal_lm.cut(llama(), stage, 2).to("cpu", torch.bfloat16)(flowing)
    assert flowing.isfinite().all()


def update(part):
    for name, gradient in part.gradients().items():
        gradient.copy_(part.parameters()[name].detach().sin())
    part.update()


def reload(saved, loaded, tmp_path):
    with (tmp_path / "state").open("wb") as file:
        saved.save(file)
    loaded.load(str(tmp_path / "state"))


def test_a_fused_optimizer_goes_on_after_a_load_in_any_layout(tmp_path):
    models = [nn.Conv2d(3, 8, 3).to(memory_format=torch.channels_last) for _ in range(2)]
    saved, loaded = (Part(model, torch.optim.AdamW(model.parameters(), fused=True)) for model in models)
    update(saved)
    reload(saved, loaded, tmp_path)
    models[1].weight.grad = torch.zeros(8, 3, 3, 3)  # nor does a gradient keep a layout of its own
    update(saved)
    update(loaded)
    assert loaded.digest() == saved.digest()


@pytest.mark.parametrize("kind", [torch.optim.NAdam, torch.optim.ASGD])
def test_a_state_is_loaded_in_its_own_types_by_an_older_torch_too(tmp_path, monkeypatch, kind):
    monkeypatch.delattr(torch.optim, "preserve_state_dtype_on_load", raising=False)
    saved, loaded = (Part(model := nn.Linear(4, 4).bfloat16(), kind(model.parameters())) for _ in range(2))
    update(saved)
    reload(saved, loaded, tmp_path)
    assert seal.Seal(loaded).sketch == seal.Seal(saved).sketch


def test_strings_and_lists_in_a_state_are_loaded_as_they_were(tmp_path):
    saved, loaded = (Part(model := new_model().bfloat16(), sgd(model)) for _ in range(2))
    saved.optimizer.state[saved.module.weight] = {"mode": "left", "factors": [torch.full((2,), 1 / 3)]}
    reload(saved, loaded, tmp_path)
    state = loaded.optimizer.state[loaded.module.weight]
    assert state["mode"] == "left"
    torch.testing.assert_close(state["factors"], [torch.full((2,), 1 / 3)], rtol=0, atol=0)


def test_the_state_follows_a_model_that_gets_another_layout_after_the_wrapping(swarm_of):
    _, ada = swarm_of(None, "ada")
    models = [model := nn.Conv2d(3, 8, 3), copy.deepcopy(model)]
    wrapped, alone = torch.optim.AdamW(model.parameters(), fused=True), torch.optim.AdamW(models[1].parameters())
    for each, optimizer in zip(models, [Optimizer(ada, model, wrapped), alone], strict=True):
        for _ in range(3):
            optimizer.zero_grad()
            each.weight.square().sum().backward()
            optimizer.step()
            model.to(memory_format=torch.channels_last)
    torch.testing.assert_close(model.weight, models[1].weight, rtol=0, atol=1e-6)


@pytest.fixture
def accelerator(monkeypatch):
    """The meta device stands in for a GPU. A move then keeps the parameters the same objects, and their fingerprint."""
    monkeypatch.setenv("ACCELERATE_TORCH_DEVICE", "meta")
    monkeypatch.setattr(torch.__future__, "_swap_module_params_on_conversion", True)
    monkeypatch.setattr(sketch, "join_small", lambda _: [])
    AcceleratorState._reset_state(reset_partial_state=True)
    yield accelerate.Accelerator()
    AcceleratorState._reset_state(reset_partial_state=True)


def test_a_joiners_state_goes_where_accelerate_puts_the_model(accelerator, swarm_of):
    _, ada = swarm_of(None, "ada")
    train(model := new_model(), Optimizer(ada, model, torch.optim.AdamW(model.parameters())), 1)
    ada.finish_save()
    optimizer = Optimizer(ada, model := new_model(), torch.optim.AdamW(model.parameters()))
    ada.finish_save()
    accelerator.prepare(model, optimizer)
    assert optimizer.state[model.weight]["exp_avg"].device == accelerator.device


def test_accelerate_can_move_a_model_with_local_steps(accelerator, swarm_of):
    _, ada = swarm_of(None, "ada")
    optimizer = DiLoCo(ada, model := new_model(), sgd(model), nesterov(list(model.parameters())), local_steps=2)
    ada.finish_save()
    accelerator.prepare(model, optimizer)
    assert model.weight.device == accelerator.device


class Stream(torch.utils.data.IterableDataset):
    def __iter__(self):
        return ({"x": torch.tensor([float(index)])} for index in range(12))


class Reader(nn.Module):
    def __init__(self, seen):
        super().__init__()
        self.linear, self.seen = nn.Linear(1, 1), seen

    def forward(self, x):
        self.seen.extend(x.flatten().int().tolist())
        return {"loss": self.linear(x).square().mean()}


class Interrupt(transformers.TrainerCallback):
    def on_save(self, _, state, control, **__):
        control.should_training_stop |= state.global_step == 4


@pytest.mark.parametrize("global_batch", [None, 3])
def test_a_trainer_goes_on_in_an_iterable_dataset_after_a_resume(swarm_of, tmp_path, global_batch):
    (_, ada), seen = swarm_of(None, "ada"), []
    for resume in (None, True):
        args = transformers.TrainingArguments(
            tmp_path, max_steps=8, per_device_train_batch_size=1, save_steps=4, use_cpu=True, disable_tqdm=True
        )
        options = {"train_dataset": Stream(), "callbacks": [Interrupt()], "global_batch": global_batch}
        swarmweave.transformers.Trainer(Reader(seen), args, peer=ada, **options).train(resume)
    assert len(seen) >= 8
    assert seen == [index % 12 for index in range(len(seen))]


def test_so_does_a_second_one_that_has_the_first_ones_arguments(swarm_of, tmp_path):
    (_, ada), seen = swarm_of(None, "ada"), []
    args = transformers.TrainingArguments(
        tmp_path, max_steps=8, per_device_train_batch_size=1, save_steps=4, use_cpu=True, disable_tqdm=True
    )
    for resume in (None, True):
        options = {"train_dataset": Stream(), "callbacks": [Interrupt()]}
        swarmweave.transformers.Trainer(Reader(seen), args, peer=ada, **options).train(resume)
    assert seen == list(range(8))


@pytest.mark.parametrize("is_made_anew", [True, False], ids=["model_init", "model"])
def test_a_second_training_has_its_own_model_and_schedule(swarm_of, tmp_path, is_made_anew):
    (_, ada), seen = swarm_of(None, "ada"), []
    args = transformers.TrainingArguments(
        tmp_path, max_steps=8, per_device_train_batch_size=1, save_steps=4, use_cpu=True, disable_tqdm=True
    )
    model = {"model_init": lambda: Reader(seen)} if is_made_anew else {"model": Reader(seen)}
    trainer = swarmweave.transformers.Trainer(
        args=args, peer=ada, train_dataset=Stream(), callbacks=[Interrupt()], **model
    )
    for resume in (None, True):
        trainer.train(resume)
    assert seen == list(range(8))
    args.max_steps = 12
    for _ in range(2):
        with pytest.raises(swarmweave.WrongRecipe, match="lr_lambda"):
            trainer.train(True)


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_an_optimizer_that_a_trainer_is_given_later_is_not_thrown_away(swarm_of, tmp_path, is_wrapped):
    (_, ada), model, steps = swarm_of(None, "ada"), Reader([]), []
    args = transformers.TrainingArguments(
        tmp_path, max_steps=3, per_device_train_batch_size=1, save_strategy="no", use_cpu=True, disable_tqdm=True
    )
    trainer = swarmweave.transformers.Trainer(model, args, peer=ada, train_dataset=Stream())
    if is_wrapped:
        trainer.train()
    args.max_steps, trainer.optimizer = 5, torch.optim.SGD(model.parameters())
    trainer.optimizer.register_step_post_hook(lambda *_: steps.append(1))
    if is_wrapped:
        with pytest.raises(swarmweave.WrongRecipe, match="SGD"):
            trainer.train()
    else:
        trainer.train()
        assert len(steps) >= 5


@pytest.mark.parametrize(("overlap_until", "off_by"), [(0, 1), (10**9, 1), (0, 1e6)])
def test_momentum_from_local_steps_on_refused_weights_does_not_reach_the_run(swarm_of, together, overlap_until, off_by):
    """On the run's weights the first row has no gradient, so in one process it stays zero."""
    _, *peers = swarm_of(None, "ada", "ben", "eve")
    ends, deadline = [], time.monotonic() + 300  # the run ends soon after eve has counted again

    def wrap(peer):
        model, updates = nn.Linear(4, 4, bias=False), iter(range(1, 9999))
        model.weight.detach()[0] = 0
        inner = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.99)
        outer = torch.optim.SGD(model.parameters(), lr=0.7)

        def mishap(*_):
            if peer is peers[2] and next(updates) in (2, 3):  # both makings of the second
                model.weight.detach()[0] += off_by

        outer.register_step_post_hook(mishap)
        return model, DiLoCo(peer, model, inner, outer, local_steps=3, overlap_until=overlap_until)

    def train(peer, trainer):
        model, optimizer = trainer
        while not ends or optimizer.steps < ends[0]:
            assert time.monotonic() < deadline
            optimizer.zero_grad()
            model(torch.randn(3, 4)).square().mean().backward()
            if (receipt := optimizer.step(loss=1)) and receipt.step > 4 and peer is peers[2]:
                ends.append(receipt.step + 3)
        optimizer.load_state_dict({})  # which ends a round that is under way
        return model.weight[0].tolist()

    assert together(train, peers, together(wrap, peers)) == [[0] * 4] * 3


@pytest.mark.parametrize("mode", ["overlap", "local steps"])
def test_what_was_computed_on_the_guess_of_a_refused_gradient_is_left_out(swarm_of, mode):
    _, ada = swarm_of(None, "ada")
    inner = sgd(model := new_model())
    if mode == "overlap":
        optimizer = Optimizer(ada, model, inner, overlap_until=10)
    else:
        optimizer = DiLoCo(ada, model, inner, sgd(model, 1), local_steps=1, overlap_until=10)
    train(model, optimizer, 2)
    call, refused = ada.client.call, []

    def refusing(op, *args, **request):
        if op == "average" and not refused:
            refused.append(request.pop("weight"))
            call(op, *args, **request | {"weight": 0})
            raise swarmweave.Dropped("its norm is absurd")
        return call(op, *args, **request)

    patience.until(lambda: max(optimizer.steps + 1, ada.status().step) >= optimizer.next_step, 0.01)
    ada.client.call = refusing
    model.weight.grad = torch.full((1, 1), -1e4)
    optimizer.step()
    assert 0.8 < train(model, optimizer, 10) < 0.99**8


@pytest.mark.parametrize("method", ["add_", "div_"])
def test_an_interrupt_leaves_no_half_gathered_gradient(swarm_of, method):
    _, ada = swarm_of(None, "ada")
    model = nn.ParameterList(torch.zeros(1) for _ in range(2))
    optimizer, calls = Optimizer(ada, model, sgd(model, 1), global_batch=2), []

    class Interrupting(torch.overrides.TorchFunctionMode):
        def __torch_function__(self, func, types, args=(), kwargs=None):
            calls.extend([func] if func is getattr(torch.Tensor, method) else [])
            if len(calls) == 2:
                calls.append(None)
                raise KeyboardInterrupt
            return func(*args, **(kwargs or {}))

    while not optimizer.steps:
        optimizer.zero_grad()
        sum(model).backward()
        with contextlib.suppress(KeyboardInterrupt), Interrupting():
            optimizer.step()
    assert None in calls and [weight.item() for weight in model] == [-1, -1]


def test_a_gathered_batch_may_have_a_tensor_for_its_weight_but_no_negative_one(swarm_of):
    _, ada = swarm_of(None, "ada")
    optimizer = Optimizer(ada, model := new_model(), sgd(model), global_batch=2)
    with pytest.raises(swarmweave.BadInput, match="the weight is -1"):
        take_step(model, optimizer, weight=-1)
    while not optimizer.steps:
        take_step(model, optimizer, weight=torch.tensor(1), loss=torch.tensor(0.5))


@pytest.mark.parametrize("reader", ["hook", "thread"])
@pytest.mark.parametrize("kind", ["optimizer", "diloco", "stage"])
def test_reading_the_steps_amid_an_update_loads_nothing(swarm_of, together, monkeypatch, kind, reader):
    _, ada = swarm_of(None, "ada", **({"microbatches": 1, "activation_bytes": 1000} if kind == "stage" else {}))
    inner, shown, loads, loads_in_reads = sgd(model := new_model()), [], [], []

    def read(_=None):
        """An assertion here would name pytest's modules, all of which each update would then search for state."""
        before = len(loads)
        shown.append(wrapper.steps)
        loads_in_reads.extend(loads[before:])

    inner.register_step_post_hook(lambda *_: wrapper and (read() if reader == "hook" else together(read, [0])))
    wrapper = None
    if kind == "stage":
        wrapper = Stage(ada, lambda _: Part(model, inner), lambda *_: (torch.ones(1, 1),) * 2, lambda x, _: x.sum())
    else:
        wrapper = (
            Optimizer(ada, model, inner)
            if kind == "optimizer"
            else DiLoCo(ada, model, sgd(model), inner, local_steps=1)
        )
    load, restored = Replica._load, []
    inner.register_load_state_dict_post_hook(restored.append)
    monkeypatch.setattr(Replica, "_load", lambda replica, reply: loads.append(reply) or load(replica, reply))
    while wrapper.steps < 3:
        wrapper.step() if kind == "stage" else take_step(model, wrapper)
    assert not loads_in_reads
    # If these steps take seconds, a lone trainer is asked to replay them for a checkpoint.
    assert all(reply.get("again") for reply in loads) and (loads or not restored)
    assert (list(dict.fromkeys(shown)) if loads else shown) == [0, 1, 2]


@pytest.mark.parametrize("where", ["update", "schedule"])
def test_interrupted_local_steps_are_taken_again(swarm_of, where):
    _, ada = swarm_of(None, "ada")
    inner, left = sgd(model := new_model(), 0.5), [0]

    class Halving(torch.optim.lr_scheduler.ExponentialLR):
        def step(self):
            super().step()
            interrupt("schedule")

    def interrupt(here):
        if here == where and left[0]:
            left[0] -= 1
            raise KeyboardInterrupt

    inner.register_step_post_hook(lambda *_: interrupt("update"))
    optimizer, left[0] = DiLoCo(ada, model, inner, sgd(model, 1), Halving(inner, 0.5), local_steps=2), 5
    while not optimizer.steps:
        with contextlib.suppress(KeyboardInterrupt):
            take_step(model, optimizer)
    assert (left, model.weight.item()) == ([0], 0.5 * 0.75)


class Twins(nn.Module):
    """Autograd gives the gradients of its two weights the same memory."""

    def __init__(self):
        super().__init__()
        self.one, self.other = nn.Parameter(torch.zeros(2)), nn.Parameter(torch.zeros(2))

    def forward(self, x):
        return x * (self.one[None] + self.other[None])


@pytest.mark.parametrize("kind", ["optimizer", "diloco", "stage"])
def test_gradients_that_share_memory_are_summed_and_clipped_once(swarm_of, kind):
    _, ada = swarm_of(None, "ada", **({"microbatches": 4, "activation_bytes": 1000} if kind == "stage" else {}))
    inner, ones = sgd(model := Twins(), 1), torch.ones(1, 2)
    if kind == "stage":
        Stage(ada, lambda _: Part(model, inner), lambda *_: (ones / 2, ones), lambda x, _: x.sum()).step()
    else:
        wrapper = (
            Optimizer(ada, model, inner, max_grad_norm=1)
            if kind == "optimizer"
            else DiLoCo(ada, model, inner, sgd(model, 1), local_steps=1, max_grad_norm=1)
        )
        model(ones).sum().backward()
        wrapper.step()
    assert [*model.one.tolist(), *model.other.tolist()] == pytest.approx([-0.5] * 4, rel=1e-5)
