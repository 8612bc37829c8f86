"""Volunteers share a run whatever their release of torch, and however they wrap the model or the step."""

import io
import random
import warnings

import pytest
import safetensors.torch
import torch
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import apply_activation_checkpointing
from torch.optim import lr_scheduler

import swarmweave
from swarmweave.torch import DiLoCo, Ends, Optimizer, Part, recipe, setups


def new_model():
    model = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Linear(4, 4))
    model[2].weight = model[0].weight
    return model


def checkpointed(model):
    apply_activation_checkpointing(model, check_fn=lambda layer: isinstance(layer, nn.Linear))
    return model


def compiled(model):
    return torch.compile(model, backend="eager")


def adamw(model):
    first, *rest = model.parameters()
    return torch.optim.AdamW([{"params": [first]}, {"params": rest}])


def take_step(model, optimizer, step=None):
    optimizer.zero_grad()
    model(torch.randn(3, 4)).square().mean().backward()
    assert (step or optimizer.step)()


def test_a_model_has_the_same_names_in_any_wrapper(swarm_of):
    _, ada = swarm_of(None, "ada")
    for steps, wrap in enumerate(
        [compiled, checkpointed, nn.DataParallel, lambda m: compiled(checkpointed(m)), lambda m: m]
    ):
        model = wrap(new_model())
        optimizer = Optimizer(ada, model, adamw(model))
        assert optimizer.steps == steps
        assert optimizer.part.weights().keys() == new_model().state_dict().keys() - {"2.weight"}
        take_step(model, optimizer)


def test_but_a_layer_of_its_own_that_is_called_module_keeps_that_name():
    model = nn.ModuleDict({"module": nn.Linear(4, 4, bias=False)})
    assert list(Part(model, torch.optim.SGD(model.parameters())).weights()) == ["module.weight"]


def test_a_compiled_first_stage_still_has_both_ends():
    (ends := Ends()).layer = nn.Linear(4, 4)
    assert recipe.describe(Part(compiled(ends), torch.optim.SGD(ends.parameters())), 0)["ring"]


@pytest.mark.parametrize("local", [False, True], ids=["optimizer", "diloco"])
def test_a_run_that_has_wrappers_in_its_names_and_began_on_an_older_torch_goes_on(swarm_of, monkeypatch, local):
    def wrap():
        model = compiled(new_model())
        inner, scheduler = as_in_torch_2_4(*scheduled(model))
        if local:
            return model, DiLoCo(ada, model, inner, torch.optim.SGD(model.parameters()), scheduler, local_steps=1)
        return model, Optimizer(ada, model, inner, scheduler)

    _, ada = swarm_of(None, "ada")
    with monkeypatch.context() as patch:
        patch.setattr(setups, "plain_names", lambda _: [])
        patch.setattr(setups, "level", lambda *_: None)
        wrap()
    model, optimizer = wrap()
    take_step(model, optimizer)


def test_first_weights_may_have_the_wrappers_in_their_names(swarm_of, tmp_path):
    given, model = (compiled(nn.Linear(4, 4)) for _ in range(2))
    safetensors.torch.save_file(given.state_dict(), tmp_path / "model.safetensors")
    Optimizer(swarm_of(None, "ada", weights=tmp_path)[1], model, adamw(model))
    torch.testing.assert_close(model.state_dict(), given.state_dict())


def scheduled(model):
    optimizer = adamw(model)
    phases = [lr_scheduler.LinearLR(optimizer), lr_scheduler.CosineAnnealingLR(optimizer, 9)]
    return optimizer, lr_scheduler.SequentialLR(optimizer, phases, [2])


def as_in_torch_2_4(optimizer, scheduler):
    for group in optimizer.param_groups:
        del group["decoupled_weight_decay"]
    for phase in scheduler._schedulers:
        del phase._is_initial
        phase.verbose = False
    scheduler._schedulers[1].eta_min = 0
    return optimizer, scheduler


def test_an_older_torch_has_the_same_recipe_and_saves_the_same_bytes():
    model = new_model()
    parts, files = [Part(model, *scheduled(model)), Part(model, *as_in_torch_2_4(*scheduled(model)))], []
    assert recipe.describe(parts[0], 0) == recipe.describe(parts[1], 0)
    for part, extra_steps in zip(parts, [0, 1], strict=True):
        with warnings.catch_warnings(action="ignore"):
            for _ in range(3):
                part.scheduler.step()
        part.scheduler._schedulers[1]._step_count += extra_steps
        part.save(file := io.BytesIO())
        files.append(file.getvalue())
    assert files[0] == files[1]


def test_but_a_decay_that_it_could_not_have_had_does_not_go_without_saying():
    model = new_model()
    for is_decoupled in False, True:
        part = Part(model, torch.optim.Adam(model.parameters(), decoupled_weight_decay=is_decoupled))
        assert bool(recipe.describe(part, 0)["implied"]) != is_decoupled


def test_a_loop_may_compile_its_step(swarm_of):
    optimizer = Optimizer(swarm_of(None, "ada")[1], model := new_model(), adamw(model))
    step = torch.compile(lambda: optimizer.step(weight=3), backend="aot_eager")
    for _ in range(3):
        take_step(model, optimizer, step)
    assert optimizer.steps == 3


def test_a_state_that_is_quantised_for_large_tensors_is_declined_before_it_is_the_recipe(swarm_of):
    class Quantised(torch.Tensor):
        pass

    class Small(torch.optim.SGD):
        def step(self):
            for weight in self.param_groups[0]["params"]:
                self.state[weight]["moment"] = weight.grad.as_subclass(
                    Quantised if weight.numel() >= 4096 else torch.Tensor
                )

    _, ada = swarm_of(None, "ada")
    model = nn.Sequential(nn.Linear(4, 64), nn.Linear(64, 64))
    with pytest.raises(swarmweave.Error, match="keeps its state in a Quantised"):
        Optimizer(ada, model, Small(model.parameters()))
    assert ada.check_recipe().missing == [0]


def recipe_of(names):
    return {"stage": 0, "tensors": [{"name": name, "shape": [1]} for name in names]}


def test_a_recipe_may_have_50000_tensors_and_a_larger_one_is_not_tried_again(swarm_of):
    _, ada, ben = swarm_of(None, "ada", "ben")
    names = [f"{i:0200}" for i in range(50_001)]
    noise = random.Random(1)
    too_large = [
        names,
        [f"{i:0400}" for i in range(20_000)],
        [f"{i:01000}" for i in range(30_000)],
        [noise.randbytes(100).hex() for _ in range(12_000)],
    ]
    for others in too_large:
        with pytest.raises(swarmweave.Error, match="join small tensors"):
            ada.check_recipe(recipe_of(others))
    assert ada.check_recipe(recipe_of(names[:-1])).values >= 50_000
    with pytest.raises(swarmweave.WrongRecipe, match=r"it lacks .*; it also has"):
        ben.check_recipe(recipe_of(names[1:]))
    assert not ben.check_recipe(recipe_of(names[:-1])).missing


def test_a_peers_folder_may_begin_at_home_but_leaves_no_key_behind(swarm_of, tmp_path, monkeypatch):
    swarm, *_ = swarm_of(4)
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.chdir(tmp_path)
    with swarmweave.Peer.start(swarm.invite, "~/peer", port=0, ask_router=False):
        assert swarmweave.Peer.attach("~/peer").dir == tmp_path / "home" / "peer"
    (tmp_path / "~" / "old").mkdir(parents=True)
    with pytest.raises(swarmweave.Error, match=r"move \./~/old to"):
        swarmweave.Peer.start(swarm.invite, "~/old")


def test_a_sharded_model_is_declined_by_name():
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard
    from torch.testing._internal.distributed.fake_pg import FakeStore

    torch.distributed.init_process_group("fake", store=FakeStore(), rank=0, world_size=1)
    try:
        model = fully_shard(torch.nn.Linear(2, 2), mesh=init_device_mesh("cpu", (1,)))
        with pytest.raises(swarmweave.Error, match="FSDP"):
            Part(model, torch.optim.SGD(model.parameters()))
    finally:
        torch.distributed.destroy_process_group()


@pytest.mark.parametrize("has_weights", [False, True])
def test_in_16_bits_all_trainers_update_with_the_first_ones_kernel(swarm_of, together, tmp_path, has_weights):
    def train(peer, fused):
        model = nn.Linear(64, 64).bfloat16()
        optimizer = Optimizer(peer, model, torch.optim.AdamW(model.parameters(), fused=fused))
        while optimizer.steps < 6:
            optimizer.zero_grad()
            model(torch.randn(3, 64).bfloat16()).square().mean().backward()
            optimizer.step()
        return optimizer.part.digest()

    safetensors.torch.save_model(nn.Linear(64, 64).bfloat16(), tmp_path / "model.safetensors")
    _, *peers = swarm_of(None, "ada", "ben", weights=tmp_path if has_weights else None)
    assert len(set(together(train, peers, [True, False]))) == 1
