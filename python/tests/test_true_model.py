"""The model that a run begins with is the one that was named, and an export is the one that was trained."""

import contextlib
import http.server
import itertools
import json
import os
import re
import subprocess
import sys
import threading
from functools import partial

import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file
from test_train import waits  # noqa: F401
from torch.utils._python_dispatch import TorchDispatchMode
from transformers import AutoModelForCausalLM

import families
import swarmweave
from life import serving, tiny
from swarmweave.torch import Optimizer, Part, Stage, causal_lm, products, rehearsal, sample_at
from swarmweave.train import hollow, loops, organiser, settings, trial
from swarmweave.train.__main__ import main
from swarmweave.train.job import Job

CPU = torch.device("cpu")
TOKENS = torch.arange(3, 35).view(2, 16)
SMALL = dict(
    vocab_size=tiny.WORDS + 3,  # some families add tokens
    hidden_size=32,
    intermediate_size=32,
    num_hidden_layers=2,
    num_attention_heads=2,
    num_key_value_heads=2,
    head_dim=16,
)


def small(family, **more):
    torch.manual_seed(3)
    return AutoModelForCausalLM.from_config(transformers.AutoConfig.for_model(family, **SMALL | more))


def edit_config(folder, **changes):
    path = folder / "model" / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))


def job_of(folder, model=None, **more):
    """Writes the settings. With a model, it saves that too, and makes its shards."""
    if model is not None:
        model.save_pretrained(folder / "model")
        tiny.save_tokenizer(folder / "model")
        (folder / "a.txt").write_text(" ".join(str(number**3) for number in range(300)))
        main(["shard", f"{folder}/a.txt", f"--model={folder}/model", f"--to={folder}/tokens", "--length=16"])
    values = {"model": "model", "data": "tokens", "steps": 3, "learning_rate": 0.01} | more
    lines = [f"{name} = {json.dumps(value)}" for name, value in values.items() if value is not None]
    (folder / "train.toml").write_text("\n".join(lines))
    return Job(settings.read(folder / "train.toml"))


def init(folder, *flags):
    with pytest.raises(SystemExit) as ended:
        main(["init", f"{folder}/train.toml", f"--dir={folder}/run", "--address=127.0.0.1:7300", *flags])
    return ended.value.code


def with_a_vision_tower(folder):
    text = SMALL | dict(layer_types=["linear_attention", "full_attention"], linear_num_key_heads=1)
    text |= dict(linear_num_value_heads=1, linear_key_head_dim=8, linear_value_head_dim=8, dtype="bfloat16")
    vision = dict(depth=1, hidden_size=8, intermediate_size=8, num_heads=1, out_hidden_size=32)
    config = transformers.Qwen3_5Config(text_config=text, vision_config=vision)
    job_of(folder, transformers.Qwen3_5ForConditionalGeneration(config).bfloat16())


def in_float32_though_its_config_differs(folder):
    job_of(folder, small("llama", tie_word_embeddings=True))
    edit_config(folder, dtype="bfloat16")


def in_fp8(folder):
    job_of(folder, small("llama"))
    weights = {name: weight.clone() for name, weight in load_file(folder / "model/model.safetensors").items()}
    for name in [name for name in weights if "_proj" in name]:
        weights[name] = (weights[name] * 512).to(torch.float8_e4m3fn)
        weights[f"{name}_scale_inv"] = torch.full((1, 1), 1 / 512)
    save_file(weights, folder / "model/model.safetensors", {"format": "pt"})
    edit_config(folder, quantization_config={"quant_method": "fp8", "weight_block_size": [32, 32]})


@pytest.mark.parametrize("save", [with_a_vision_tower, in_float32_though_its_config_differs, in_fp8])
def test_the_first_weights_with_an_exports_files_are_the_named_model(tmp_path, save):
    save(tmp_path)
    (export := tmp_path / "export").mkdir()
    trial.write_first(job_of(tmp_path), export, with_weights=True)

    written = (export / "config.json").read_text()
    assert "quantization" not in written
    wanted = AutoModelForCausalLM.from_pretrained(tmp_path / "model", dtype=torch.float32)(TOKENS).logits
    for kind in (getattr(transformers, json.loads(written)["architectures"][0]), AutoModelForCausalLM):
        torch.testing.assert_close(kind.from_pretrained(export)(TOKENS).logits, wanted, rtol=0, atol=1e-6)


@pytest.mark.parametrize("family", ["gpt2", "camembert", "qwen3_5_moe"])
def test_a_family_comes_out_of_a_run_as_it_went_in(tmp_path, family):
    assert families.judge(family, tmp_path) == (families.SAME, "")


def test_a_family_with_another_kind_of_loss_is_refused(tmp_path):
    verdict, why = families.judge("prophetnet", tmp_path)
    assert verdict == families.REFUSED and "its own loss" in why


@pytest.mark.parametrize("is_given", [False, True])
def test_a_head_that_tying_would_lose_is_refused(tmp_path, is_given):
    job_of(tmp_path, small("llama", tie_word_embeddings=False))
    edit_config(tmp_path, tie_word_embeddings=True)
    assert "set tie_word_embeddings to false" in str(init(tmp_path, *["--weights", f"{tmp_path}/model"] * is_given))


def test_a_model_whose_file_lacks_a_tensor_is_refused(tmp_path):
    job_of(tmp_path, small("llama").model)
    assert "such as lm_head.weight" in str(init(tmp_path))


@pytest.mark.parametrize("pretrained", [False, True])
def test_a_model_that_sees_ahead_is_refused(tmp_path, pretrained):
    job_of(tmp_path, small("bert"), pretrained=pretrained)
    assert "(bert): it sees the tokens that it is to predict" in str(init(tmp_path))
    edit_config(tmp_path, is_decoder=True)
    assert init(tmp_path) == 0


def test_a_first_model_that_is_not_pretrained_is_evaluated_as_trainers_build_it(tmp_path):
    job = job_of(tmp_path, small("llama"), pretrained=False)
    tokens = torch.from_numpy(job.data.held_out.take(range(len(job.data.held_out))))
    wanted = job.build(0, CPU).module(tokens, labels=tokens).loss.item()
    assert organiser.evaluate(job, None) == pytest.approx(wanted, abs=1e-5)


def test_init_pins_data_that_a_server_could_replace(tmp_path, waits):  # noqa: F811
    with serving.Server(partial(serving.Ranges, directory=tmp_path)) as server:
        job_of(tmp_path, small("llama"), data=f"{server.url}/tokens")
        assert init(tmp_path) == 0
        Job(settings.read(tmp_path / "train.toml"))
        (tmp_path / "tokens").rename(tmp_path / "before")
        main(["shard", f"{tmp_path}/a.txt", f"--model={tmp_path}/model", f"--to={tmp_path}/tokens", "--length=8"])
        with pytest.raises(swarmweave.Error, match="other data than data_sha256 names"):
            Job(settings.read(tmp_path / "train.toml"))


def test_the_pin_of_init_gives_way_to_a_new_url_or_a_given_digest(tmp_path):
    with serving.Server(partial(serving.Ranges, directory=tmp_path)) as server:
        job_of(tmp_path, small("llama"), data=f"{server.url}/tokens")
        assert init(tmp_path) == 0
        main(["shard", f"{tmp_path}/a.txt", f"--model={tmp_path}/model", f"--to={tmp_path}/more", "--length=8"])
        pinned = (file := tmp_path / "train.toml").read_text()
        file.write_text(pinned.replace("/tokens", "/more"))
        assert Job(settings.read(file)).data.index.length == 8
        file.write_text(f'{pinned}data_sha256 = "{"0" * 64}"')
        assert settings.read(file).data_sha256 == "0" * 64


@pytest.mark.parametrize(("status", "ending"), [(404, "None"), (403, "cannot load the generation_config.json")])
def test_only_a_hub_that_says_so_has_no_generation_config(tmp_path, status, ending):
    class Hub(http.server.BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.send_error(status)

    code = "from swarmweave.train import model; print(model.generation_config('ada/model', 'main'))"
    with serving.Server(Hub) as server:
        env = {name: value for name, value in os.environ.items() if not re.search("^HF_|_proxy$", name, re.I)}
        env |= {"HF_ENDPOINT": server.url, "HF_HOME": str(tmp_path)}
        done = subprocess.run([sys.executable, "-c", code], env=env, capture_output=True, text=True)
    assert ending in (done.stderr + done.stdout).splitlines()[-1]


def test_a_volunteer_needs_no_hub(tmp_path):
    wanted = job_of(tmp_path, small("llama"), pretrained=False)
    (file := tmp_path / "train.toml").write_text(file.read_text().replace('"model"', '"ada/gated"'))
    with serving.Server(partial(serving.Hub, directory=tmp_path / "model")) as server:
        env = {name: value for name, value in os.environ.items() if not re.search("^HF_|_proxy$", name, re.I)}
        env |= {"HF_ENDPOINT": server.url, "HF_HOME": str(tmp_path / "cache")}
        flags = [f"--dir={tmp_path}/run", "--address=127.0.0.1:7300"]
        subprocess.run([sys.executable, "-m", "swarmweave.train", "init", file, *flags], env=env, check=True)
    assert settings.read(file).saved_config  # or what follows would ask the real hub
    job = Job(settings.read(file))
    assert job.agreed == wanted.agreed
    torch.testing.assert_close(*(each.build(0, CPU).weights() for each in (job, wanted)), rtol=0, atol=0)
    file.write_text(file.read_text().replace("c" * 40, "d" * 40))
    assert not settings.read(file).saved_config


@pytest.mark.parametrize(
    ("family", "more"),
    [
        ("llama", {"tie_word_embeddings": True, "pad_token_id": 1}),
        ("gpt2", {"hidden_size": 34, "head_dim": 17}),
        ("mixtral", {}),
        ("modernbert-decoder", {"pad_token_id": 1}),  # it draws outliers again
    ],
)
def test_a_stage_built_alone_has_the_whole_models_weights(tmp_path, monkeypatch, family, more):
    monkeypatch.setattr(hollow, "LEAST_VALUES", 64)
    monkeypatch.setattr(hollow, "PIECE", 256)
    job = job_of(tmp_path, small(family, num_hidden_layers=4, **more), stages=3, seed=5)
    for stage in range(3):
        built, wanted = job.build(stage, CPU).module, causal_lm.cut(job.new_model(), stage, 3)
        for tensors in (torch.nn.Module.named_parameters, torch.nn.Module.named_buffers):
            torch.testing.assert_close(dict(tensors(built)), dict(tensors(wanted)), rtol=0, atol=0)


PEAK = """
import pathlib, sys, torch, transformers
from swarmweave.train import job, settings
def peak(): return int(pathlib.Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) * 1024
job = job.Job(settings.read(pathlib.Path(sys.argv[1])))
job.optimize(job.outline())
before, stage = peak(), job.build(2, torch.device("cpu")).module
print((peak() - before) / sum(weight.nbytes for weight in stage.parameters()))
"""


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")
def test_a_stage_is_built_in_twice_its_own_memory(tmp_path):
    job_of(tmp_path, small("llama", tie_word_embeddings=True), stages=4)
    edit_config(tmp_path, hidden_size=1024, intermediate_size=4096, num_hidden_layers=6, vocab_size=100_000)
    env = os.environ | {"OMP_NUM_THREADS": "1"}
    assert float(subprocess.check_output([sys.executable, "-c", PEAK, tmp_path / "train.toml"], env=env)) < 2


def wrap(peer, job, agreed=None):
    part = job.build(0, CPU)
    return Optimizer(peer, part.module, part.optimizer, part.scheduler, settings=agreed or job.agreed)


def step(optimizer):
    optimizer.zero_grad()
    optimizer.part.module(TOKENS, labels=TOKENS).loss.backward()
    return optimizer.step()


def test_no_edition_changes_the_model_or_the_tokenizer(tmp_path, swarm_of):
    swarm, ada = swarm_of(None, "ada")
    step(optimizer := wrap(ada, job_of(tmp_path, small("llama"))))
    swarm.control("set", recipe_from="ada")
    with pytest.raises(swarmweave.WrongRecipe):
        step(optimizer), step(optimizer)

    edit_config(tmp_path, hidden_act="relu")
    with pytest.raises(swarmweave.WrongRecipe, match="model_config is"):
        wrap(ada, job_of(tmp_path))
    edit_config(tmp_path, hidden_act="silu", transformers_version="9.0.0")
    sound = (index := tmp_path / "tokens/index.json").read_text()
    index.write_text(json.dumps(json.loads(sound) | {"tokenizer": "another"}))
    with pytest.raises(swarmweave.WrongRecipe, match="data_tokenizer is another"):
        wrap(ada, job_of(tmp_path))
    index.write_text(sound)
    assert wrap(ada, job_of(tmp_path, learning_rate=0.5)).steps == 1


def test_the_first_trainer_must_have_the_model_that_init_had(tmp_path, swarm_of):
    (first := tmp_path / "first").mkdir()
    trial.write_first(job := job_of(tmp_path, small("llama")), first, with_weights=True)
    _, ada = swarm_of(None, "ada", weights=first)
    edit_config(tmp_path, hidden_act="relu")
    with pytest.raises(swarmweave.WrongRecipe, match=r"first weights do not fit: fixed\.model_config is"):
        wrap(ada, job_of(tmp_path))
    assert step(wrap(ada, job))


def test_a_run_goes_on_that_began_without_naming_its_model(tmp_path, swarm_of):
    job, (_, ada) = job_of(tmp_path, small("llama")), swarm_of(None, "ada")
    step(wrap(ada, job, {name: job.agreed[name] for name in ("data", "seed", "rows")}))
    assert wrap(ada, job).steps == 1


@pytest.mark.parametrize(
    ("family", "more"),
    [("mixtral", {"output_router_logits": True, "router_aux_loss_coef": 0.5}), ("llama", {})],
)
def test_the_loss_is_the_models_own(tmp_path, swarm_of, monkeypatch, family, more):
    job = job_of(tmp_path, model := small(family, **more), steps=1, microbatches=1, rows=2, max_grad_norm=0)
    part, (swarm, ada) = job.build(0, CPU), swarm_of(None, "ada")
    part.module.load_state_dict(model.state_dict())
    monkeypatch.setattr(job, "build", lambda *_: part)
    monkeypatch.setattr(job, "samples", lambda _: TOKENS)
    loops.train(job, ada)

    (loss := model(TOKENS, labels=TOKENS).loss).backward()
    assert swarm.receipts()[0].loss == pytest.approx(loss.item())
    for ours, theirs in zip(part.module.parameters(), model.parameters(), strict=True):
        torch.testing.assert_close(part.optimizer.state[ours]["exp_avg"] * 10, theirs.grad)


@pytest.mark.parametrize(("family", "more"), [("gpt_oss", {"num_local_experts": 4}), ("cohere", {"use_qk_norm": True})])
def test_no_norm_or_bias_decays(tmp_path, family, more):
    part = job_of(tmp_path, small(family, **more)).build(0, CPU)
    decays = {weight: group["weight_decay"] for group in part.optimizer.param_groups for weight in group["params"]}
    for name, weight in part.module.named_parameters():
        assert decays[weight] == (0 if name.endswith(("bias", "norm.weight", "sinks")) else 0.1), name


def test_a_run_goes_on_whose_wide_norms_have_always_decayed(tmp_path, swarm_of):
    job, (swarm, ada) = job_of(tmp_path, small("cohere", use_qk_norm=True), microbatches=1), swarm_of(None, "ada")
    job.decays_by_shape = True
    part, how = job.build(0, CPU), {"max_grad_norm": 1.0, "global_batch": job.step_tokens, "settings": job.agreed}
    step(Optimizer(ada, part.module, part.optimizer, part.scheduler, weight=job.step_tokens, **how))
    loops.train(job_of(tmp_path, microbatches=1), ada)
    assert sum(not receipt.aborted for receipt in swarm.receipts()) == 3


def test_a_token_that_the_model_lacks_matters_only_if_it_occurs(tmp_path):
    job = job_of(tmp_path, small("llama", vocab_size=tiny.WORDS - 1))
    assert init(tmp_path) == 0
    small("llama", vocab_size=(space := int(job.microbatch(0).max()))).save_pretrained(tmp_path / "model")
    assert f"has token {space}, and the model's last is {space - 1}" in init(tmp_path)


PIPELINE = {"stages": 2, "microbatches": 1, "rows": 10}


def as_older(job):
    job.agreed = {name: value for name, value in job.agreed.items() if name not in job.identity}
    return job


@pytest.fixture
def after_two_steps(tmp_path, swarm_of, together, monkeypatch):
    """Trains a pipeline with the first edition's settings, and gives its peers once they wait for the next."""
    stages, lock = [], threading.Lock()

    def build(*arguments, build=Job.build, **options):
        with lock:  # transformers builds in only one thread
            return build(*arguments, **options)

    def give_way(stage):
        with pytest.raises(swarmweave.WrongRecipe):
            list(iter(stage.step, None))

    def begin(*, is_older=False, **more):
        jobs = [job_of(tmp_path, model, steps=2, **PIPELINE, **more) for model in (small("llama"), None)]
        jobs = [*map(as_older, jobs)] if is_older else jobs
        swarm, *_ = swarm_of(None, **organiser._pipeline_flags(jobs[0]))
        together(loops.train, jobs, peers := [swarm.add_peer(name, timeout_s=120) for name in ("ada", "ben")])
        swarm.control("set", recipe_from="ada")
        together(give_way, stages)
        return peers

    monkeypatch.setattr(loops, "Stage", lambda *given, **more: stages.append(new := Stage(*given, **more)) or new)
    monkeypatch.setattr(Job, "build", build)
    return begin


def test_a_pipelines_first_pass_over_new_data_is_whole(tmp_path, after_two_steps, together, monkeypatch):
    peers, read = after_two_steps(), []
    (text := tmp_path / "b.txt").write_text("a" * 16 * 40)
    main(["shard", str(text), f"--model={tmp_path}/model", f"--to={tmp_path}/new", "--length=16", "--held-out=0"])
    jobs = [job_of(tmp_path, steps=6, data="new", **PIPELINE) for _ in peers]
    monkeypatch.setattr(jobs[0], "samples", lambda rows: read.extend(rows := [*rows]) or Job.samples(jobs[0], rows))
    together(loops.train, jobs, peers)
    assert sorted(read[:40]) == list(range(40))


def test_data_that_came_under_an_older_release_keeps_its_order(tmp_path, after_two_steps, together):
    peers = after_two_steps(is_older=True)
    for release in (as_older, lambda job: job):
        together(loops.train, jobs := [release(job_of(tmp_path, steps=3, seed=1, **PIPELINE)) for _ in peers], peers)
    size = len(jobs[0].data.training)
    second_epoch = [sample_at(place, size, seed=1) for place in range(10 * size, 10 * size + 10)]
    assert all(job.microbatch(size).equal(job.samples(second_epoch)) for job in jobs)


class OverlapIsFixed(Exception):
    pass


@pytest.mark.parametrize(
    "change",
    [
        {"codec": "none"},
        pytest.param({"overlap": True}, marks=pytest.mark.xfail(strict=True, raises=OverlapIsFixed)),
    ],
)
def test_a_pipeline_trains_on_with_another_codec_or_overlap(tmp_path, after_two_steps, together, change):
    peers = sorted(after_two_steps(codec="compact"), key=lambda peer: peer.status().stage)  # the first's error is seen
    try:
        together(loops.train, [job_of(tmp_path, steps=4, **PIPELINE, **change) for _ in peers], peers)
    except swarmweave.WrongRecipe as refusal:
        raise OverlapIsFixed if "overlap is true, not false" in str(refusal) else refusal from None
    assert min(peer.status().step for peer in peers) >= 4


FOLLOWER = """
import sys, swarmweave, swarmweave.torch, torch, transformers
model = transformers.AutoModelForCausalLM.from_pretrained(sys.argv[1], hidden_act=sys.argv[2])
swarmweave.torch.export_with(peer := swarmweave.Peer.start(), model.config)
swarmweave.torch.Optimizer(peer, model, torch.optim.SGD(model.parameters()))
"""


def test_an_export_has_the_config_of_its_own_step(tmp_path, swarm_of):
    small("llama").save_pretrained(tmp_path)
    swarm, ada = swarm_of(None, "ada")

    def train(activation, number):
        model = AutoModelForCausalLM.from_pretrained(tmp_path, hidden_act=activation)
        step(optimizer := Optimizer(ada, model, torch.optim.SGD(model.parameters())))
        swarm.control("set", recipe_from="ada")  # which makes a checkpoint
        with pytest.raises(swarmweave.WrongRecipe):
            step(optimizer), step(optimizer)
        until(lambda: is_held(activation, number))

    def is_held(name, step):  # a refused script audits nothing, so only an export that names its step is made
        with contextlib.suppress(swarmweave.Error):
            return exported(name, step)

    def follow(activation):
        return swarm.add_archive(sys.executable, "-c", FOLLOWER, tmp_path, activation)

    def exported(name, step):
        swarmweave.daemon.run("export", str(tmp_path / name), dir=swarm.dir / "archive", step=step)
        return json.loads((tmp_path / name / "config.json").read_text())["hidden_act"]

    def until(holds):
        swarm._find(lambda _: holds(), "the archive's script")

    def is_kept(activation):
        return any(activation in path.read_text() for path in swarm.dir.glob("archive/*-files/**/config.json"))

    archive = follow("silu")
    until(lambda: is_kept("silu"))
    archive.kill()
    archive = follow("gelu")
    until(lambda: "another recipe" in (swarm.dir / "archive.log").read_text())
    train("silu", 1)
    assert exported("refused", 1) == "silu"
    archive.kill()
    follow("relu")
    model = AutoModelForCausalLM.from_pretrained(tmp_path, hidden_act="relu")
    Optimizer(ada, model, torch.optim.SGD(model.parameters()))
    until(lambda: is_kept("relu"))
    train("relu", 2)
    assert [exported("older", 1), exported("newer", 2)] == ["silu", "relu"]
    (config := swarm.dir / "archive/edition-files/0/config.json").write_text(config.read_text().replace("silu", "selu"))
    with pytest.raises(swarmweave.Error, match="not as the script left it"):
        exported("rotten", 1)


@pytest.mark.parametrize(
    ("family", "older"),
    [
        ("llama", {"rope_theta": 1e5, "rope_scaling": {"rope_type": "linear", "factor": 2.0}}),
        ("gpt_neox", {"rotary_emb_base": 1e5, "rotary_pct": 0.5}),
        ("gemma3_text", {"rope_theta": 1e5, "rope_local_base_freq": 500.0}),
    ],
)
def test_an_export_keeps_the_rotary_settings_in_the_first_models_words(tmp_path, family, older):
    job_of(tmp_path, small(family))
    config = json.loads((path := tmp_path / "model" / "config.json").read_text())
    del config["rope_parameters"]
    path.write_text(json.dumps(config | older | {"torch_dtype": "bfloat16"}))
    (export := tmp_path / "export").mkdir()
    trial.write_first(job_of(tmp_path), export, with_weights=True)  # which holds its logits against the first model's
    saved = json.loads((export / "config.json").read_text())
    assert saved.items() >= older.items() and "torch_dtype" not in saved


OPTIMIZERS = {"adamw": {}, "muon": {"optimizer": "muon"}, "short": {"shorter": 4}}


@pytest.mark.parametrize(("first", "second"), list(itertools.product(OPTIMIZERS, repeat=2)))
def test_an_export_of_another_optimizer_trains_or_is_refused(tmp_path, first, second):
    def stepped(part):
        for weight in part.parameters().values():
            weight.grad = torch.ones_like(weight)
        part.update()
        return part

    with (path := tmp_path / "state.safetensors").open("wb") as file:
        stepped(job_of(tmp_path, small("llama"), **OPTIMIZERS[first]).build(0, CPU)).save(file)
    save_file(load_file(path), export := tmp_path / "export.safetensors")  # which has no groups
    part = (job := job_of(tmp_path, **OPTIMIZERS[second])).build(0, CPU)

    def begin():
        part.beginning()
        part.make_first(str(export))
        rehearsal.check_first_state(part)
        assert stepped(part).updates == 1

    for check in partial(trial.check_given, job, export), begin:
        is_usable = first == second or (first, second) == ("adamw", "muon")
        with contextlib.nullcontext() if is_usable else pytest.raises(swarmweave.Error, match="another optimizer"):
            check()


def test_muon_needs_no_kernel_for_bfloat16(monkeypatch):
    class Products(TorchDispatchMode):
        def __torch_dispatch__(self, func, types, args=(), kwargs=None):
            if func in (torch.ops.aten.mm.default, torch.ops.aten.addmm.default):
                used.add(args[0].dtype)
            return func(*args, **kwargs or {})

    def update(has_kernel):
        monkeypatch.setattr(products, "has_kernel", lambda: has_kernel)
        layer = torch.nn.Linear(130, 140, bias=False)
        layer.weight.data.zero_()
        layer.weight.grad = torch.randn(140, 130, generator=torch.Generator().manual_seed(0))
        (part := Part(layer, torch.optim.Muon(layer.parameters()))).update()
        assert part.arithmetic == "bfloat16"
        return layer.weight.detach()

    used, wanted = set(), update(True)
    with Products():
        found = update(False)
    assert used == {torch.float32} and (found - wanted).norm() < 0.02 * wanted.norm()
