"""The organiser's first weights are taken whole, or refused."""

import contextlib
import copy
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest
import safetensors.torch
import torch
from torch import nn

import swarmweave
from swarmweave import daemon
from swarmweave.client import Patience
from swarmweave.local_swarm import OVERVIEW
from swarmweave.torch import Optimizer, Part, causal_lm, draws, recipe
from swarmweave.torch.beginning import Spread


class Tied(nn.Module):
    """A head that is tied to the embedding, and a causal mask, as in many a small GPT."""

    def __init__(self):
        super().__init__()
        self.tokens, self.block, self.head = nn.Embedding(16, 4), nn.Linear(4, 4), nn.Linear(4, 16, bias=False)
        self.head.weight = self.tokens.weight
        self.places = nn.Parameter(torch.randn(8, 4), requires_grad=False)
        self.register_buffer("mask", torch.ones(64, 64).tril())


def test_first_weights_may_have_a_tied_weight_under_any_of_its_names(swarm_of, tmp_path):
    safetensors.torch.save_model(trained := Tied(), tmp_path / "model.safetensors")  # it keeps head.weight
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    Optimizer(ada, model := Tied(), torch.optim.SGD(model.parameters()))
    torch.testing.assert_close(model.state_dict(), trained.state_dict())


def test_first_weights_must_be_whole_in_spite_of_a_buffer_and_a_frozen_table(swarm_of, tmp_path):
    weights = {name: tensor.clone() for name, tensor in Tied().state_dict().items() if name != "block.bias"}
    safetensors.torch.save_file(weights, tmp_path / "model.safetensors")
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    with pytest.raises(swarmweave.WrongRecipe, match=r'the file has no "block\.bias"'):
        Optimizer(ada, model := Tied(), torch.optim.SGD(model.parameters()))


@contextlib.contextmanager
def giving_up():
    bear = Patience.bear

    def give_up(patience, error):
        if "not the organiser's" in str(error):
            raise error
        bear(patience, error)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Patience, "bear", give_up)
        yield patch


def test_first_weights_that_are_not_the_organisers_are_refused_until_their_author_is_revoked(swarm_of, tmp_path):
    safetensors.torch.save_model(trained := Tied(), tmp_path / "model.safetensors")
    swarm, mallory, ada = swarm_of(None, "mallory", "ada", weights=tmp_path)
    for peer, load in (mallory, lambda *_: None), (ada, Part.load):  # mallory offers the weights that she has
        with giving_up() as patch:
            patch.setattr(Part, "load", load)
            with pytest.raises(swarmweave.Unavailable, match="mallory has made the first weights"):
                Optimizer(peer, model := Tied(), torch.optim.SGD(model.parameters()))
    daemon.run("revoke", "mallory", dir=swarm._folder(0))
    Optimizer(ada, model := Tied(), torch.optim.SGD(model.parameters()))
    torch.testing.assert_close(model.state_dict(), trained.state_dict())


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
def test_the_organisers_weights_pass_their_check_in_a_model_of_another_type(swarm_of, tmp_path, dtype):
    edges = torch.tensor([0.0, -0.0, torch.inf, -torch.inf, 65520, 65519, 2**-25, 3 * 2**-25, 1 + 2**-8, 3.4e38])
    values = torch.cat([edges, torch.randn(100_000) * torch.logspace(-12, 6, 100_000)])
    tables = {f"from_{i}": values.to(own) for i, own in enumerate([torch.float32, torch.bfloat16, torch.float16])}
    tiny = torch.linspace(-3, 3, len(values)) * 2**-126
    tables["tiny"] = tiny.index_fill(0, torch.tensor(7), torch.nan)
    model = nn.Linear(2, 2)
    safetensors.torch.save_file(model.state_dict() | tables, tmp_path / "model.safetensors")
    for name in tables:
        model.register_parameter(name, nn.Parameter(torch.zeros(len(values), dtype=dtype), requires_grad=False))
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    Optimizer(ada, model, torch.optim.SGD([model.weight, model.bias]))
    for name, table in tables.items():
        torch.testing.assert_close(model.get_parameter(name), table.to(dtype), rtol=0, atol=0, equal_nan=True)


def test_a_run_begins_with_no_optimizer_state_that_the_organiser_did_not_give(swarm_of, tmp_path):
    safetensors.torch.save_model(Tied(), tmp_path / "model.safetensors")
    _, mallory, ada = swarm_of(None, "mallory", "ada", weights=tmp_path)
    load = Part.load

    def load_and_forge(part, path):
        load(part, path)
        part.optimizer.state[part.module.block.bias]["momentum_buffer"] = torch.full([4], 1e6)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Part, "load", load_and_forge)
        Optimizer(mallory, model := Tied(), torch.optim.SGD(model.parameters(), momentum=0.9))
    Optimizer(ada, model := Tied(), sgd := torch.optim.SGD(model.parameters(), momentum=0.9))
    assert not sgd.state


@contextlib.contextmanager
def forging(forge):
    """Has a trainer change the first state that it makes, and then load that as it would any other."""
    load = Part.load

    def load_and_forge(part, path):
        load(part, path)
        if part.module.state_dict():  # the optimizer's rehearsal has no model
            forge(part)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Part, "load", load_and_forge)
        patch.setattr(Part, "load_first", lambda part, path, *_, **__: load(part, path), raising=False)
        yield


def wrap(peer, model):
    sgd = torch.optim.SGD([p for p in model.parameters() if p.requires_grad], lr=0.1, momentum=0.9)
    return Optimizer(peer, model, sgd, torch.optim.lr_scheduler.StepLR(sgd, 2))


def step(optimizer):
    for parameter in optimizer.param_groups[0]["params"]:
        parameter.grad = torch.ones_like(parameter)
    return optimizer.step()


@pytest.mark.parametrize("steps_alone", [0, 1])
def test_a_forged_beginning_moves_nobody_elses_weights(swarm_of, tmp_path, steps_alone):
    safetensors.torch.save_model(trained := nn.Linear(4, 4), tmp_path / "model.safetensors")
    swarm, mallory = swarm_of(None, "mallory", weights=tmp_path)

    def forge(part):
        part.optimizer.state[part.module.bias]["momentum_buffer"] = torch.full([4], 1e6)
        part.optimizer.param_groups[0]["lr"], part.scheduler.gamma, part.arithmetic = 5.0, 9.0, "bfloat16"

    with forging(forge):
        hers = wrap(mallory, nn.Linear(4, 4))
    for _ in range(steps_alone):
        assert step(hers)
    mallory.finish_save()
    ours = wrap(swarm.add_peer("ada", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120), model := nn.Linear(4, 4))
    torch.testing.assert_close(model.bias, trained.bias - 0.1 * steps_alone)
    assert (ours.steps, ours.param_groups[0]["lr"], ours.scheduler.gamma) == (steps_alone, 0.1, 0.1)
    assert ours.part.arithmetic != "bfloat16"


def save_export(folder, dtype):
    tensors = nn.Linear(4, 4).state_dict() | {"optimizer/bias/momentum_buffer": torch.tensor([1e-42, 1, 2, 3])}
    tensors["optimizer/weight/momentum_buffer"] = torch.ones(4, 4)
    state = {"optimizer": '{"state": {"bias": {"age": 7}}}'}
    safetensors.torch.save_file({name: t.to(dtype) for name, t in tensors.items()}, folder / "model.safetensors", state)
    return tensors


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float64])
def test_the_organisers_optimizer_state_reaches_everybody_as_it_is(swarm_of, tmp_path, dtype):
    given = save_export(tmp_path, torch.float32)
    _, mallory, ada = swarm_of(None, "mallory", "ada", weights=tmp_path)
    with forging(lambda part: part.optimizer.state[part.module.bias].update(age=0, other=torch.ones(4))):
        wrap(mallory, nn.Linear(4, 4, dtype=dtype))
    state = wrap(ada, model := nn.Linear(4, 4, dtype=dtype)).state[model.bias]
    torch.testing.assert_close(state, {"age": 7, "momentum_buffer": given["optimizer/bias/momentum_buffer"].to(dtype)})


@pytest.mark.parametrize(
    ("dtype", "forge"),
    [
        (torch.float32, lambda part: part.optimizer.state[part.module.weight]["momentum_buffer"].add_(1)),
        (torch.float32, lambda part: part.optimizer.state[part.module.bias]["momentum_buffer"].add_(1)),
        (torch.float32, lambda part: part.optimizer.state.clear()),
        (torch.float32, lambda part: part.optimizer.state[part.module.bias]["momentum_buffer"].unsqueeze_(0)),
        (torch.bfloat16, lambda part: part.optimizer.state[part.module.bias]["momentum_buffer"].add_(1)),
        (torch.float64, lambda part: part.module.bias.detach().add_(1)),
    ],
)
def test_a_first_state_that_lacks_any_of_the_organisers_values_is_refused(swarm_of, tmp_path, dtype, forge):
    save_export(tmp_path, torch.promote_types(dtype, torch.float32))
    _, mallory = swarm_of(None, "mallory", weights=tmp_path)
    with forging(forge), giving_up(), pytest.raises(swarmweave.Unavailable, match="mallory has made the first weights"):
        wrap(mallory, nn.Linear(4, 4, dtype=dtype))


class Adapted(nn.Linear):
    def __init__(self):
        super().__init__(32, 32)
        self.requires_grad_(False)
        self.down, self.up = nn.Parameter(torch.randn(4, 32) / 32), nn.Parameter(torch.zeros(32, 4))
        self.gate = nn.Parameter(torch.randn(()))


@pytest.mark.parametrize(
    ("name", "factor", "shift"), [("up", 1, 1e-3), ("down", 50, 0), ("down", 0, 0), ("gate", 1, 99)]
)
def test_new_adapters_must_be_like_those_that_the_script_makes(swarm_of, tmp_path, name, factor, shift):
    safetensors.torch.save_model(nn.Linear(32, 32), tmp_path / "model.safetensors")
    _, mallory, ada = swarm_of(None, "mallory", "ada", weights=tmp_path)
    with forging(lambda part: part.module.get_parameter(name).detach().mul_(factor).add_(shift)):
        wrap(mallory, Adapted())
    with pytest.raises(swarmweave.Error, match=f'mallory has begun "{name}"'):
        wrap(ada, Adapted())


def test_a_trainer_that_brings_trained_adapters_can_still_begin_at_step_0(swarm_of, tmp_path):
    safetensors.torch.save_model(nn.Linear(32, 32), tmp_path / "model.safetensors")
    swarm, ada = swarm_of(None, "ada", weights=tmp_path)
    model = Adapted()
    assert step(wrap(ada, model))
    ada.finish_save()
    trained = copy.deepcopy(model)
    wrap(swarm.add_peer("ben", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120), trained)
    torch.testing.assert_close(trained.state_dict(), model.state_dict())


@pytest.mark.parametrize(
    ("in_file", "dtype"), [(torch.float64, torch.float32), (torch.float32, torch.float64), (torch.int64, torch.float16)]
)
def test_a_forgery_is_refused_in_any_type_that_the_file_is_converted_to(swarm_of, tmp_path, in_file, dtype):
    given = {name: (tensor * 9000).to(in_file) for name, tensor in nn.Linear(4, 4).state_dict().items()}
    safetensors.torch.save_file(given, tmp_path / "model.safetensors")
    swarm, mallory, ada = swarm_of(None, "mallory", "ada", weights=tmp_path)
    for peer in mallory, ada:
        refusal = pytest.raises(swarmweave.Unavailable, match="mallory has made the first weights")
        with forging(lambda part: part.module.bias.detach().add_(9)), giving_up(), refusal:
            wrap(peer, nn.Linear(4, 4, dtype=dtype))
    daemon.run("revoke", "mallory", dir=swarm._folder(0))
    wrap(ada, model := nn.Linear(4, 4, dtype=dtype))
    torch.testing.assert_close(model.bias, given["bias"].to(dtype), rtol=0, atol=0)


def test_a_conversion_that_no_peer_could_check_is_declined(swarm_of, tmp_path):
    given = Tied().state_dict() | {"mask": torch.ones(64, 64).to(torch.float8_e5m2)}
    safetensors.torch.save_file({name: t.clone() for name, t in given.items()}, tmp_path / "model.safetensors")
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    with pytest.raises(swarmweave.WrongRecipe, match='"mask" cannot be checked'):
        wrap(ada, Tied())


def test_a_recipe_cannot_give_others_one_of_the_files_tensors_for_another(swarm_of, tmp_path):
    def model():
        return nn.ModuleDict({"_orig_mod": nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))})  # as if compiled

    safetensors.torch.save_model(model()._orig_mod, tmp_path / "model.safetensors")
    _, mallory, ada = swarm_of(None, "mallory", "ada", weights=tmp_path)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(recipe, "WRAPPERS", SimpleNamespace(search=bool, sub=lambda _, name: f"0.{name.split('.')[-1]}"))
        wrap(mallory, model())
    with pytest.raises(swarmweave.WrongRecipe, match=r'the organiser\'s "1\.weight".*by revoking'):
        wrap(ada, model())


def llama(**config):
    import transformers

    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2}
    return transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=16, **sizes, **config))


def adapted(base, **kind):
    import peft

    return peft.get_peft_model(copy.deepcopy(base), peft.LoraConfig(r=2, target_modules=["q_proj"], **kind))


@pytest.mark.parametrize("kind", [{"use_dora": True}, {"init_lora_weights": "pissa"}], ids=["dora", "pissa"])
def test_adapters_that_were_computed_from_another_base_begin_no_run(swarm_of, tmp_path, kind):
    (base := llama()).save_pretrained(tmp_path)
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    model = adapted(llama() if "use_dora" in kind else base, **kind)  # PiSSA takes its adapters out of the base
    for _ in range(2):
        with pytest.raises(swarmweave.Error, match="made from other frozen weights than the organiser's"):
            wrap(ada, model)


def test_adapters_that_are_computed_from_the_organisers_base_begin_with_its_answers(swarm_of, tmp_path):
    (base := llama()).save_pretrained(tmp_path)
    _, *peers, cai = swarm_of(None, "ada", "ben", "cai", weights=tmp_path)
    tokens = torch.arange(8)[None]
    for peer in peers:
        wrap(peer, model := adapted(base, use_dora=True))
        torch.testing.assert_close(model(tokens).logits, base(tokens).logits)
    with pytest.raises(swarmweave.Error, match="made from other frozen weights"):  # and ada is not accused
        wrap(cai, adapted(llama(), use_dora=True))


def test_adapters_of_any_kind_may_be_in_the_organisers_file(swarm_of, tmp_path):
    safetensors.torch.save_model(given := adapted(llama(), init_lora_weights="pissa"), tmp_path / "model.safetensors")
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    wrap(ada, model := adapted(llama(), init_lora_weights="pissa"))
    torch.testing.assert_close(model.state_dict(), given.state_dict())


def of_kind(kind, trained):
    import transformers

    sizes = {"hidden_size": 16, "intermediate_size": 8, "num_hidden_layers": 2, "num_attention_heads": 2}
    config = transformers.AutoConfig.for_model(kind, vocab_size=999, num_key_value_heads=2, **sizes)
    model = transformers.AutoModelForCausalLM.from_config(config)
    for name, parameter in model.named_parameters():
        parameter.requires_grad_(trained in name)
    return model


@pytest.mark.parametrize("way", ["head", "adapters", "stage"])
def test_a_tensor_that_transformers_saves_under_another_name_is_the_organisers(swarm_of, tmp_path, way):
    import peft

    (given := of_kind("gpt_neox", "")).save_pretrained(tmp_path)
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    model = base = of_kind("gpt_neox", "lm_head")
    if way == "adapters":
        model = peft.get_peft_model(base, peft.LoraConfig(modules_to_save=["lm_head"]))
    wrap(ada, causal_lm.cut(base, 0, 1) if way == "stage" else model)
    assert base.lm_head.weight.equal(given.lm_head.weight)


@pytest.mark.parametrize("trained", ["q_proj", "experts"])
def test_tensors_that_transformers_saves_in_pieces_are_declined_with_a_remedy_that_works(swarm_of, tmp_path, trained):
    given, model = of_kind("mixtral", ""), of_kind("mixtral", trained)
    given.save_pretrained(tmp_path / "pieces")
    given.save_pretrained(tmp_path / "whole", save_original_format=False)
    with pytest.raises(swarmweave.Error, match="save_original_format=False"):
        wrap(swarm_of(None, "ada", weights=tmp_path / "pieces")[1], model)
    wrap(swarm_of(None, "ada", weights=tmp_path / "whole")[1], model)
    torch.testing.assert_close(model.state_dict(), given.state_dict())


class Counting(torch.optim.SGD):
    """Adds a counter to its groups with the first step, as DeepSpeed's and Apex's optimizers do."""

    def step(self):
        for group in self.param_groups:
            group["step"] = group.get("step", 0) + 1
        super().step()


def test_a_trainer_that_has_trained_elsewhere_makes_the_first_state_as_a_new_one_would(swarm_of, tmp_path):
    safetensors.torch.save_model(model := nn.Linear(4, 4), tmp_path / "model.safetensors")
    sgd = Counting(model.parameters(), lr=0.1)
    scheduler = torch.optim.lr_scheduler.StepLR(sgd, 1)
    for _ in range(2):
        _, ada = swarm_of(None, "ada", weights=tmp_path)
        optimizer = Optimizer(ada, model, sgd, scheduler)
        assert (sgd.param_groups[0].get("step"), sgd.param_groups[0]["lr"], scheduler.last_epoch) == (None, 0.1, 0)
        assert step(optimizer)


def test_adapters_that_begin_as_ones_must_be_so_after_the_first_step_too():
    ones, forged = Spread.of(torch.ones(64)), Spread.of(torch.linspace(-2, 2, 64))
    assert ones.admits(ones, 64, may_be_trained=True) and not ones.admits(forged, 64, may_be_trained=True)


def test_adapters_of_another_scale_are_another_recipe(swarm_of):
    _, ada, eve = swarm_of(None, "ada", "eve")
    wrap(ada, adapted(llama(), lora_alpha=8))
    with pytest.raises(swarmweave.WrongRecipe, match="lora_alpha is 16 in place of 8"):
        wrap(eve, adapted(llama(), lora_alpha=16))


class Eager(torch.optim.Optimizer):
    """Makes its state as it is built, as torch's Adagrad long did."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 1})
        for weight in self.param_groups[0]["params"]:
            self.state[weight] = {"sum": torch.full_like(weight, 0.1), "first": weight.detach().clone(), "steps": 0}

    def step(self):
        pass


def test_an_optimizer_keeps_the_state_that_it_was_built_with_beside_the_organisers_weights(swarm_of, tmp_path):
    safetensors.torch.save_model(given := nn.Linear(4, 4), tmp_path / "model.safetensors")
    _, *peers = swarm_of(None, "ada", "ben", weights=tmp_path)
    for peer in peers:
        nn.init.zeros_((model := nn.Linear(4, 4)).bias)
        state = Optimizer(peer, model, Eager(model.parameters())).state[model.bias]
        torch.testing.assert_close(state, {"sum": torch.full([4], 0.1), "first": given.bias.detach(), "steps": 0})


def test_a_trained_copy_of_a_tied_head_starts_as_the_organisers(swarm_of, tmp_path):
    (base := llama(tie_word_embeddings=True)).save_pretrained(tmp_path)
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    wrap(ada, model := adapted(llama(tie_word_embeddings=True), modules_to_save=["lm_head"]))
    tokens = torch.arange(8)[None]
    torch.testing.assert_close(model(tokens).logits, base(tokens).logits)


def wrap_eager(peer, model, **more):
    """Each of `more` makes a value of the state from a weight."""
    eager = Needy(model.parameters())
    for weight, state in eager.state.items():
        state |= {key: make(weight.detach()) for key, make in more.items()}
    return Optimizer(peer, model, eager)


class Needy(Eager):
    def step(self):
        for weight in self.param_groups[0]["params"]:
            self.state[weight]["steps"] += 1


@pytest.mark.parametrize(
    ("kind", "more"),
    [
        (lambda: nn.LayerNorm(4), {}),  # its copies are all ones and zeros
        (lambda: nn.Linear(4, 4), {"size": torch.norm}),
        (lambda: nn.Linear(4, 4, bias=False), {"size": lambda weight: weight.norm().item()}),
    ],
    ids=["norms", "tensor", "number"],
)
def test_a_state_that_may_be_of_the_scripts_own_weights_is_declined(swarm_of, tmp_path, kind, more):
    given = {name: torch.randn_like(tensor) for name, tensor in kind().state_dict().items()}
    safetensors.torch.save_file(given, tmp_path / "model.safetensors")
    _, *peers = swarm_of(None, "ada", "ben", weights=tmp_path)
    for peer in peers:
        with pytest.raises(swarmweave.Error, match="load the organiser's weights before you build"):
            wrap_eager(peer, kind(), **more)
        (model := kind()).load_state_dict(given)
        assert wrap_eager(peer, model, **more).state[model.weight]["first"].equal(given["weight"])


def test_a_state_that_was_built_with_random_values_is_declined_before_a_step_needs_it(swarm_of, tmp_path):
    safetensors.torch.save_model(nn.Linear(4, 4), tmp_path / "model.safetensors")
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    with pytest.raises(swarmweave.Error, match='needs the "steps" that it was built with'):
        wrap_eager(ada, nn.Linear(4, 4), noise=torch.randn_like)


def test_a_wrapped_model_takes_an_exports_optimizer_state(swarm_of, tmp_path):
    given = save_export(tmp_path, torch.float32)
    _, mallory, *peers = swarm_of(None, "mallory", "ada", "ben", weights=tmp_path)
    with forging(lambda part: part.optimizer.state[part.module._orig_mod.bias].update(age=0)):
        wrap(mallory, nn.ModuleDict({"_orig_mod": nn.Linear(4, 4)}))  # as if compiled
    for peer in peers:
        state = wrap(peer, nn.ModuleDict({"_orig_mod": (model := nn.Linear(4, 4))})).state[model.bias]
        torch.testing.assert_close(state, {"age": 7, "momentum_buffer": given["optimizer/bias/momentum_buffer"]})


def with_adapters(name):
    weights = (model := Adapted())._parameters
    weights[name], weights[name.replace("down", "up")] = weights.pop("down"), weights.pop("up")
    return model


def with_a_head(_):
    return nn.Sequential(nn.Linear(32, 32).requires_grad_(False), nn.Linear(32, 4))


class Chosen(Exception):
    """Another trainer has been given the values that the first one picked."""


UNCHECKED = pytest.mark.xfail(
    strict=True, raises=Chosen, reason="journal/bugs/first-trainer-picks-other-new-tensors.md"
)


@pytest.mark.parametrize("name", ["lora_down", pytest.param("down", marks=UNCHECKED)])
def test_the_first_trainer_does_not_choose_the_values_of_new_adapters(swarm_of, tmp_path, name):
    safetensors.torch.save_model(nn.Linear(32, 32), tmp_path / "model.safetensors")
    _, mallory, ada = swarm_of(None, "mallory", "ada", weights=tmp_path)
    chosen = torch.linspace(-0.05, 0.05, 32).expand(4, 32)  # of a draw's size, but of rank 1
    model = with_adapters(name)
    with contextlib.suppress(swarmweave.Error):
        with forging(lambda part: part.module.get_parameter(name).detach().copy_(chosen)):
            wrap(mallory, with_adapters(name))
        wrap(ada, model)
    if model.get_parameter(name).equal(chosen):
        raise Chosen


@UNCHECKED
def test_the_first_trainer_does_not_choose_the_values_of_a_new_head(swarm_of, tmp_path):
    name = "1.weight"
    safetensors.torch.save_model(with_a_head(name)[:1], tmp_path / "model.safetensors")
    _, mallory, ada = swarm_of(None, "mallory", "ada", weights=tmp_path)
    chosen, model = torch.linspace(-0.15, 0.15, 32).expand(4, 32), with_a_head(name)
    with contextlib.suppress(swarmweave.Error):
        with forging(lambda part: part.module.get_parameter(name).detach().copy_(chosen)):
            wrap(mallory, with_a_head(name))
        wrap(ada, model)
    if model.get_parameter(name).equal(chosen):
        raise Chosen


LATE_SCRIPT = """
import pathlib, sys, time
sys.path.insert(0, sys.argv[1])
from test_first_weights import *
while not pathlib.Path(sys.argv[2]).exists():
    time.sleep(0.05)
torch.manual_seed(7)
wrap(swarmweave.Peer.start(), globals()[sys.argv[3]](sys.argv[4]))
"""


@pytest.mark.parametrize(
    ("new_model", "name", "size"), [(with_adapters, "down", 0.05), (with_a_head, "1.weight", 0.15)]
)
def test_nor_any_new_tensors_beside_a_computing_archive_whose_script_comes_later(
    swarm_of, tmp_path, caplog, new_model, name, size
):
    frozen = {key: weight for key, weight in new_model(name).named_parameters() if not weight.requires_grad}
    safetensors.torch.save_file(frozen, tmp_path / "model.safetensors")
    swarm, mallory = swarm_of(None, "mallory", weights=tmp_path, deadline="3s")
    go = tmp_path / "go"
    swarm.add_archive(sys.executable, "-c", LATE_SCRIPT, Path(__file__).parent, go, new_model.__name__, name)
    chosen = torch.linspace(-size, size, 32).expand(4, 32)
    with forging(lambda part: part.module.get_parameter(name).detach().copy_(chosen)):
        hers = wrap(mallory, new_model(name))
    swarm._find(lambda run: run.get("archive", {}).get("running"), "the archive", OVERVIEW)
    assert step(hers) is None
    assert "the archive's to make" in caplog.text
    go.touch()
    while hers.part.module.get_parameter(name).equal(chosen):
        assert step(hers) is None
    ours = wrap(swarm.add_peer("ada", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120), new_model(name))
    torch.manual_seed(7)
    archives = new_model(name).get_parameter(name)
    assert [trainer.part.module.get_parameter(name).equal(archives) for trainer in (hers, ours)] == [True, True]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
@pytest.mark.parametrize("kind", [True, "gaussian"])
def test_loras_first_values_are_the_same_whoever_comes_first(swarm_of, tmp_path, kind, dtype):
    import peft

    def new_model():
        config = peft.LoraConfig(r=8, target_modules=["0"], init_lora_weights=kind)
        return peft.get_peft_model(nn.Sequential(nn.Linear(256, 256)), config).to(dtype)

    safetensors.torch.save_model(nn.Sequential(nn.Linear(256, 256)), tmp_path / "model.safetensors")
    _, *peers = swarm_of(None, "ada", "ben", weights=tmp_path)
    alone = new_model().base_model.model[0].lora_A.default.weight
    ada, ben = (wrap(peer, new_model()).part.parameters() for peer in peers)
    name = min(ada)
    draws.redraw(name, alone)
    assert ada[name].equal(ben[name])
    torch.testing.assert_close(ada[name], alone, rtol=0.1, atol=0)


@pytest.mark.parametrize("build", [nn.init.orthogonal_, nn.init.eye_, lambda w: nn.init.uniform_(w, 0, 0.05)])
def test_adapters_that_a_script_has_built_with_care_are_not_drawn_again(build):
    down, up = build(torch.empty(8, 256)), torch.zeros(256, 8)
    assert not draws.replaceable({"lora_A": down.bfloat16(), "lora_B": up}, surely=False)


def test_nor_is_a_copied_block_whose_output_is_zero(swarm_of, tmp_path):
    base = nn.Sequential(*(nn.Sequential(nn.Linear(32, 128), nn.Linear(128, 32)) for _ in range(3)))
    safetensors.torch.save_model(base, tmp_path / "model.safetensors")
    _, *peers = swarm_of(None, "ada", "ben", weights=tmp_path)
    for peer in peers:
        model = copy.deepcopy(base).requires_grad_(False).append(block := copy.deepcopy(base[-1]))
        nn.init.zeros_(block[1].weight)
        wrap(peer, model)
        assert block[0].weight.equal(base[-1][0].weight)


def test_nor_are_trained_ones():
    tensors = {f"{layer}.lora_A.default.weight": torch.randn(8, 256) for layer in "qv"}
    tensors |= {"q.lora_B.default.weight": torch.randn(256, 8), "v.lora_B.default.weight": torch.zeros(256, 8)}
    assert list(draws.replaceable(tensors, surely=False)) == ["v.lora_A.default.weight"]


def test_a_second_run_has_the_settings_that_the_script_has_given_since_the_first(swarm_of, tmp_path):
    safetensors.torch.save_model(model := nn.Linear(4, 4), tmp_path / "model.safetensors")
    sgd = torch.optim.SGD(model.parameters())
    for rate, gamma in (0.1, 0.5), (1e-4, 1.0):
        _, ada = swarm_of(None, "ada", weights=tmp_path)
        sgd.param_groups[0].update(lr=rate, initial_lr=rate)
        assert step(Optimizer(ada, model, sgd, torch.optim.lr_scheduler.ExponentialLR(sgd, gamma)))
        assert sgd.param_groups[0]["lr"] == rate * gamma


def test_a_file_in_float64_is_rounded_to_16_bits_as_its_digests_are(swarm_of, tmp_path):
    bias = torch.full([4], 1 + 2**-8 + 2**-40, dtype=torch.float64)  # it rounds down only if it is rounded twice
    given = {"weight": bias.repeat(4, 1), "bias": bias, "optimizer/bias/momentum_buffer": bias.clone()}
    safetensors.torch.save_file(given, tmp_path / "model.safetensors")
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    with giving_up():
        wrap(ada, model := nn.Linear(4, 4).bfloat16())
    assert model.bias.tolist() == [1] * 4


@pytest.mark.parametrize("kind", [{"modules_to_save": ["lm_head"]}, {"use_dora": True}], ids=["head", "dora"])
def test_trained_adapters_are_taken_as_peft_saves_them(swarm_of, tmp_path, kind):
    (base := llama()).save_pretrained(tmp_path)
    for parameter in (given := adapted(base, **kind)).parameters():
        if parameter.requires_grad:
            nn.init.normal_(parameter)
    given.save_pretrained(tmp_path)
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    wrap(ada, model := adapted(llama(), **kind))
    torch.testing.assert_close(model.state_dict(), given.state_dict())


@pytest.mark.parametrize("is_trained", [False, True], ids=["new", "trained"])
@pytest.mark.parametrize("kind", ["prompt", "prefix", "tokens"])
def test_adapters_that_rename_the_base_begin_from_the_plain_one(swarm_of, tmp_path, kind, is_trained):
    import peft

    def adapt(base):
        if kind == "tokens":
            return adapted(base, trainable_token_indices=[1, 2])
        config = peft.PromptTuningConfig if kind == "prompt" else peft.PrefixTuningConfig
        return peft.get_peft_model(copy.deepcopy(base), config(task_type="CAUSAL_LM", num_virtual_tokens=16))

    (base := llama(tie_word_embeddings=is_trained)).save_pretrained(tmp_path)
    given = adapt(base)
    if is_trained:
        for parameter in (parameter for parameter in given.parameters() if parameter.requires_grad):
            nn.init.normal_(parameter)
        given.save_pretrained(tmp_path)
    _, *peers = swarm_of(None, "ada", "ben", weights=tmp_path)
    ada, ben = (wrap(peer, adapt(llama(tie_word_embeddings=True) if is_trained else base)).part for peer in peers)
    torch.testing.assert_close(ada.weights(), ben.weights(), rtol=0, atol=0)
    for name, weight in ada.weights().items():
        assert weight.equal(given.get_parameter(name)) or (weight.requires_grad and not is_trained)


@pytest.mark.parametrize("way", ["add_adapter", "named like a module"])
def test_trained_adapters_are_taken_however_they_were_added(swarm_of, tmp_path, way):
    import peft

    def adapt(base):
        config = peft.LoraConfig(target_modules=["q_proj", "v_proj"])
        if way != "add_adapter":
            return peft.get_peft_model(base, config, adapter_name="model")
        base.add_adapter(config)
        return base

    (base := llama()).save_pretrained(tmp_path / "base")
    for parameter in (given := adapt(base)).parameters():
        if parameter.requires_grad:
            nn.init.normal_(parameter)
    given.save_pretrained(tmp_path / "adapters")
    (file,) = tmp_path.rglob("adapter_model.safetensors")
    file.rename(tmp_path / "base" / file.name)
    _, ada = swarm_of(None, "ada", weights=tmp_path / "base")
    wrap(ada, model := adapt(llama()))
    torch.testing.assert_close(model.state_dict(), given.state_dict())


def test_the_weights_of_a_criterion_have_the_models_names():
    model = nn.ModuleDict({"body": nn.Linear(4, 4), "head": nn.Linear(4, 4)})
    part = Part(model["body"], torch.optim.SGD(model.parameters()), model=model)
    assert list(part.weights()) == list(model.state_dict())


def test_adagrads_sum_is_not_taken_for_a_copy_of_the_weights(swarm_of, tmp_path):
    safetensors.torch.save_model(given := nn.Embedding(4, 4), tmp_path / "model.safetensors")
    _, ada = swarm_of(None, "ada", weights=tmp_path)
    model = nn.Embedding(4, 4)
    Optimizer(ada, model, adagrad := torch.optim.Adagrad(model.parameters(), initial_accumulator_value=0.5))
    assert model.weight.equal(given.weight) and adagrad.state[model.weight]["sum"].eq(0.5).all()
