"""The ready trainer's recipe, against one plain process that knows nothing of it."""

import collections
import contextlib
import copy
import csv
import functools
import itertools
import random
import threading

import pytest
import torch
from test_true_model import CPU, init, job_of, small
from transformers import LlamaForCausalLM

import narrow_boundary
import swarmweave
from life import serving
from swarmweave.torch import Optimizer, Stage, sample_at, usage
from swarmweave.torch.passes import Passes
from swarmweave.train import loops, organiser, settings
from swarmweave.train.__main__ import main
from swarmweave.train.job import Job
from swarmweave.train.mixture import Mixture

STEP_TOKENS = 2 * 2 * 15
RECIPE = {"optimizer": "muon", "schedule": "wsd", "final_share": 0, "gradient_checkpointing": True}


class Run:
    """Has a trainer for each stage, and takes them from one edition to the next."""

    def __init__(self, folder, swarm_of, together):
        self.folder, self.swarm_of, self.together = folder, swarm_of, together
        self.swarm = None

    def train(self, until=None, **given):
        """Trains to the end, or orders an edition after a step, and trains until that comes."""
        jobs = [job_of(self.folder, **given) for _ in range(given.get("stages", 1))]
        if not self.swarm:
            self.swarm, *_ = self.swarm_of(None, **organiser._pipeline_flags(jobs[0]) if len(jobs) > 1 else {})
            self.peers = [self.swarm.add_peer(f"peer{n}", timeout_s=120) for n in range(len(jobs))]

        def train(job, peer):
            with pytest.raises(swarmweave.WrongRecipe) if until else contextlib.nullcontext():
                loops.train(job, peer)

        self.until, self.wrappers = until, []
        self.together(train, jobs, self.peers)
        return jobs[0]

    def report(self, receipt, *_):
        if self.until and receipt and receipt.stage == 0 and receipt.step >= self.until:
            self.until = None
            self.swarm.control("set", recipe_from="peer0")

    def commits(self):
        return [receipt for receipt in self.swarm.receipts() if not receipt.aborted and receipt.stage == 0]

    def history(self):
        """By column."""
        rows = list(csv.DictReader(self.swarm.control("history").splitlines()))
        return {name: [float(row[name] or "nan") for row in rows] for name in rows[0].keys() - {"time"}}

    def weights(self):
        return {name: w for wrapper in self.wrappers for name, w in wrapper.part.module.named_parameters()}


@pytest.fixture
def run(tmp_path, swarm_of, together, monkeypatch):
    run, lock = Run(tmp_path, swarm_of, together), threading.Lock()

    def build(*arguments, build=Job.build):
        with lock:  # transformers builds in only one thread
            return build(*arguments)

    def noted(kind, *given, **more):
        run.wrappers.append(wrapper := kind(*given, **more))
        return wrapper

    monkeypatch.setattr(Job, "build", build)
    monkeypatch.setattr(loops, "_report", run.report)
    monkeypatch.setattr(loops, "Stage", functools.partial(noted, Stage))
    monkeypatch.setattr(loops, "Optimizer", functools.partial(noted, Optimizer))
    job_of(tmp_path, small("llama", num_hidden_layers=3))
    return run


def plainly(job, batches, shares, gradient_norms, guesses=()):
    """`guesses` has the weights at which each step's gradient is taken, if those are not the model's own."""
    torch.manual_seed(0)
    model = LlamaForCausalLM(job.config)
    hidden = [w for name, w in model.named_parameters() if "_proj" in name]
    norms = [w for name, w in model.named_parameters() if "norm" in name]
    ends = [model.lm_head.weight, model.model.embed_tokens.weight]
    muon = torch.optim.Muon(hidden, adjust_lr_fn="match_rms_adamw")
    adamw = torch.optim.AdamW([{"params": ends, "weight_decay": 0.1}, {"params": norms}], 1, (0.9, 0.95), 1e-8, 0)
    first = {name: w.detach().clone() for name, w in model.named_parameters()}
    for index, (tokens, share) in enumerate(zip(batches, shares, strict=True)):
        (at := copy.deepcopy(model)).zero_grad()
        if guesses:
            at.load_state_dict(guesses[index])
        at(tokens, labels=tokens).loss.backward()
        for weight, other in zip(model.parameters(), at.parameters(), strict=True):
            weight.grad = other.grad
        gradient_norms.append(float(torch.nn.utils.clip_grad_norm_(model.parameters(), 1)))
        for optimizer in (muon, adamw):
            for group in optimizer.param_groups:
                group["lr"] = 0.01 * share
            optimizer.step()
    return first, model


def orthogonalised(matrix, coefficients, steps, eps):
    """Muon's own is in bfloat16, in which two sums of the same gradients drift apart by 5% in ten steps."""
    (a, b, c), matrix = coefficients, matrix / matrix.norm().clamp(min=eps)
    for _ in range(steps):
        gram = matrix @ matrix.T
        matrix = a * matrix + (b * gram + c * gram @ gram) @ matrix
    return matrix


@pytest.mark.parametrize(("stages", "overlap"), [(1, False), (2, False), (1, True), (2, True)])
def test_muon_with_a_decay_that_an_edition_orders(run, monkeypatch, stages, overlap):
    monkeypatch.setattr("torch.optim._muon._zeropower_via_newtonschulz", orthogonalised)
    given = RECIPE | {"stages": stages, "overlap": overlap, "microbatches": stages, "rows": 4 // stages, "steps": None}
    given |= {"warmup_tokens": 2 * STEP_TOKENS - 1}
    batches, whole_loss = {}, Job.whole_loss

    def noted_loss(job, model, tokens):
        batches[run.wrappers[0].steps + run.wrappers[0].steps_under_way] = tokens
        return whole_loss(job, model, tokens)

    guesses, guessed_from, do = collections.defaultdict(dict), {}, Passes.do

    def noted_pass(passes, *task):
        guesses[passes.work.step] |= {name: w.detach().clone() for name, w in passes._module.named_parameters()}
        guessed_from[passes.work.stage, passes.work.step] = passes.work.guessed_from
        return do(passes, *task)

    monkeypatch.setattr(Job, "whole_loss", noted_loss)
    monkeypatch.setattr(Passes, "do", noted_pass)
    run.train(until=2, **given, tokens=1e9, decay_tokens=0)
    job = run.train(**given, tokens=12 * STEP_TOKENS, decay_tokens=4 * STEP_TOKENS)

    for index, receipt in enumerate(run.commits() if stages > 1 else ()):
        batches[index] = torch.cat([job.microbatch(receipt.place.first + n) for n in (0, 1)])
    shares, norms = [0.5, *[1] * 8, 0.75, 0.5, 0.25], []
    first, model = plainly(job, [batches[index] for index in range(12)], shares, norms)
    history = run.history()
    assert history["learning_rate"] == pytest.approx([0.01 * share for share in shares])
    assert history["total_weight"] == [STEP_TOKENS * (1 + index) for index in range(12)]
    assert history["workers"] == [stages] * 12
    measured = slice(stages == 1, None)  # the guard begins after the first step
    assert overlap or history["gradient_norm"][measured] == pytest.approx(norms[measured], rel=1e-3)
    found, wanted = run.weights(), dict(model.named_parameters())
    assert found.keys() == wanted.keys()
    assert all(group["lr"] == 0 for wrapper in run.wrappers for group in wrapper.part.optimizer.param_groups)
    # Overlap takes its gradients at guessed weights. Step 2 may begin before there is anything to guess from, and this
    # tiny run then ends 6% worse.
    if overlap:
        loss, most = organiser.held_out_loss(job, model), 0.05 if stages == 1 or guessed_from[1, 2] else 0.08
        model.load_state_dict(found)
        assert organiser.held_out_loss(job, model) == pytest.approx(loss, rel=most)
    if overlap and stages > 1:
        at = [guesses[receipt.step] for receipt in run.commits()]
        wanted = dict(plainly(job, [batches[index] for index in range(12)], shares, [], at)[1].named_parameters())
    if stages > 1 or not overlap:
        assert all((found[name] - w).norm() < 1e-3 * (w - first[name]).norm() for name, w in wanted.items())


@pytest.mark.parametrize("given", [{}, {"optimizer": "muon"}, {"shorter": 4}], ids=str)
@pytest.mark.parametrize("tied", [False, True])
def test_the_embeddings_and_the_head_have_rates_of_their_own(tmp_path, given, tied):
    rates = {"learning_rate": 0.001, "embedding_rate": 0.03, "head_rate": 0.006, "warmup_steps": 0}
    job, found = job_of(tmp_path, small("llama", tie_word_embeddings=tied), stages=2, **rates, **given), {}
    for part in job.build(0, CPU), job.build(1, CPU):
        by_weight = {weight: group["lr"] for group in part.optimizer.param_groups for weight in group["params"]}
        found |= {name: by_weight[weight] for name, weight in part.parameters().items() if by_weight[weight] != 0.001}
    assert found == {"model.embed_tokens.weight": 0.006 if tied else 0.03} | ({} if tied else {"lm_head.weight": 0.006})


@pytest.mark.parametrize("stages", [1, 2])
def test_short_vectors_learn_through_an_edition(run, stages):
    given = {"shorter": 4, "overlap": True, "stages": stages, "microbatches": stages, "rows": 4 // stages}
    run.train(until=2, **given, steps=1000)
    job = run.train(**given, steps=24)
    first, part = organiser.held_out_loss(job, model := job.new_model()), run.wrappers[0].part
    assert run.peers[0].status().values - usage.extra_values(part) < model.num_parameters() / 3
    model.load_state_dict(run.weights())
    assert organiser.held_out_loss(job, model) < 0.8 * first
    with pytest.raises(swarmweave.Error, match="shorter has an optimizer of its own"):
        job_of(run.folder, shorter=4, optimizer="muon")


def test_the_narrow_llama_learns_with_short_vectors(run):
    llama = (run.folder / "model").rename(run.folder / "llama")
    narrow_boundary.main(["describe", str(llama), "--stages=3", "--values=4", f"--to={run.folder}/model"])
    given = {"pretrained": False, "stages": 3, "microbatches": 3, "rows": 2, "shorter": 4}
    job = run.train(**given, steps=24)
    assert init(run.folder) == 0  # which holds an export against the model
    assert job.build(0, CPU).module({"input_ids": job.microbatch(0)})["hidden_states"].shape == (2, 16, 4)
    first = organiser.held_out_loss(job, model := job.new_model())
    assert not any(weight.equal(run.weights()[name]) for name, weight in model.named_parameters())
    model.load_state_dict(run.weights())
    assert organiser.held_out_loss(job, model) < 0.8 * first


@pytest.mark.parametrize(("stages", "overlap"), [(1, False), (1, True), (2, False), (2, True)])
def test_a_batch_grows_and_the_rate_follows_the_tokens(run, monkeypatch, stages, overlap):
    monkeypatch.setattr("torch.optim._muon._zeropower_via_newtonschulz", orthogonalised)
    given = RECIPE | {"stages": stages, "overlap": overlap, "microbatches": 4, "rows": 1, "steps": None}
    given |= {"growth": [[3 * 15, 1], [8 * 15, 2]], "warmup_tokens": 5 * 15, "tokens": 21 * 15, "decay_tokens": 13 * 15}
    counts, shares = [1, 1, 1, 2, 2, 2, 4, 4, 4], [0.2, 0.4, 0.6, 1, 1, 1, 12 / 14, 8 / 14, 4 / 14]
    read, microbatch = set(), Job.microbatch
    monkeypatch.setattr(
        Job, "microbatch", lambda job, number, *gaps: read.add(number) or microbatch(job, number, *gaps)
    )
    job = run.train(**given)

    history, befores = run.history(), [0, *itertools.accumulate(counts)]
    assert history["weight"] == [15 * count for count in counts]
    assert history["learning_rate"] == pytest.approx([0.01 * share for share in shares])
    assert [job.tokens_left(updates) for updates in range(10)] == [15 * (21 - before) for before in befores]
    if stages > 1:
        assert [receipt.microbatches_before for receipt in run.commits()] == befores[:-1]
        assert set(range(21)) <= read
    if stages > 1 and not overlap:
        batches = [torch.cat([job.microbatch(n) for n in range(*ends)]) for ends in itertools.pairwise(befores)]
        first, model = plainly(job, batches, shares, [])
        found = run.weights()
        assert all((found[name] - w).norm() < 1e-3 * (w - first[name]).norm() for name, w in model.named_parameters())


@pytest.mark.parametrize("growth", [[[9, 2], [8, 3]], [[9, 2], [10, 2]], [[9, 0]], [[9, 1.5]], [[9, 4]], [9, 2], [[9]]])
def test_a_growth_that_is_none_is_refused(growth):
    with pytest.raises(swarmweave.Error, match="growth"):
        settings._parse(
            {"model": "m", "data": "d", "steps": 9, "learning_rate": 1, "microbatches": 4, "growth": growth}
        )


def test_tokens_are_not_counted_in_steps_of_another_size(run):
    run.train(until=2, steps=None, tokens=1e9, microbatches=1)
    with pytest.raises(swarmweave.Error, match="has had steps of 15 tokens, and these settings make them 30"):
        run.train(steps=None, tokens=1e9, microbatches=2)


@pytest.mark.parametrize(("family", "more"), [("llama", {}), ("mixtral", {"output_router_logits": True})])
def test_checkpointing_keeps_less_and_gives_the_same_gradients(tmp_path, family, more):
    def gradients(job):
        kept, model = [], job.build(0, CPU).module
        with torch.autograd.graph.saved_tensors_hooks(lambda tensor: kept.append(tensor) or tensor, lambda t: t):
            loss, _ = job.whole_loss(model, job.microbatch(0))
        loss.backward()
        return len(kept), [weight.grad for weight in model.parameters()]

    all_kept, wanted = gradients(job_of(tmp_path, small(family, **more)))
    kept, found = gradients(job_of(tmp_path, gradient_checkpointing=True))
    assert kept < all_kept / 2
    torch.testing.assert_close(found, wanted)


def add_source(folder, name, length=16):
    (text := folder / f"{name}.txt").write_text(" ".join(f"{name}{number**2}" for number in range(400)))
    main(["shard", str(text), f"--model={folder}/model", f"--to={folder}/{name}", f"--length={length}"])


def test_a_mixture_reads_each_source_in_turn_and_by_its_weight():
    chance = random.Random(1)
    for _ in range(20):
        rows = [[start, *chance.sample([0, 0, 0.1, 0.35, 1, 7], 4)] for start in (0, 100, 101, 250)]
        mixture, given = Mixture(rows), collections.Counter()
        for row, end in zip(rows, (100, 101, 250, 400), strict=True):
            before = given.copy()
            for source, own in map(mixture.at, range(row[0], end)):
                assert own == given[source] and row[1 + source]
                given[source] += 1
            for source, weight in enumerate(row[1:]):
                assert abs(given[source] - before[source] - (end - row[0]) * weight / sum(row[1:])) < 3


def test_an_edition_changes_a_pipelines_mixture_and_no_sample_is_repeated_or_skipped(run, monkeypatch):
    add_source(run.folder, "more")
    given, read, microbatch = {"stages": 2, "microbatches": 2, "rows": 2}, {}, Job.microbatch
    monkeypatch.setattr(Job, "microbatch", lambda job, n, *g: read.update({n: (got := microbatch(job, n, *g))}) or got)
    run.train(until=2, steps=999, **given)
    given |= {"data": ["tokens", "more"]}
    job = run.train(steps=12, mixture=[[0, 1, 0], [8 * STEP_TOKENS, 1, 3]], **given)

    assert len(run.commits()) == 12
    trained = [row.tolist() for number in range(24) for row in read[number]]
    firsts = [
        source.training.take(sample_at(place, len(source.training)) for place in range(count)).tolist()
        for source, count in zip(job.sources, (32 + 4, 12), strict=True)
    ]
    assert sorted(trained[:32]) == sorted(firsts[0][:32]) and sorted(trained) == sorted(firsts[0] + firsts[1])


@pytest.mark.parametrize(
    "change",
    [
        {"mixture": [[0, 1, 3]]},
        {"data": ["more", "tokens"]},
        {"seed": 1},
        {"data": "tokens", "mixture": None},
    ],
)
def test_an_edition_that_would_repeat_or_skip_samples_is_refused(run, change):
    add_source(run.folder, "more")
    given = {"stages": 2, "microbatches": 2, "rows": 2, "data": ["tokens", "more"], "mixture": [[0, 1, 1]]}
    run.train(until=2, steps=999, **given)
    run.peers.sort(key=lambda peer: peer.status().stage)  # the first's error is seen
    done = len(run.commits())
    with pytest.raises(swarmweave.Error, match=f"repeat or skip samples.* a row for {done * STEP_TOKENS} tokens"):
        run.train(steps=20, **given | change)
    assert len(run.commits()) == done


def test_a_data_parallel_run_follows_its_mixture(run, monkeypatch):
    add_source(run.folder, "more")
    read, samples = [], Job.samples
    monkeypatch.setattr(Job, "samples", lambda job, rows: read.append(rows) or samples(job, rows))
    mixture = [[0, 1, 0], [3 * STEP_TOKENS, 0, 1]]
    job = run.train(steps=8, microbatches=1, rows=4, data=["tokens", "more"], mixture=mixture)
    sizes = [len(source.training) for source in job.sources]
    # A batch is drawn a step ahead.
    wanted = [sample_at(n, sizes[0]) for n in range(16)] + [sizes[0] + sample_at(n, sizes[1]) for n in range(16)]
    assert set(wanted) <= {*sum(read, ())} and len({*sum(read, ())}) == 4 * len(read) <= 36


def test_init_pins_each_source_and_refuses_those_that_do_not_match(tmp_path):
    job_of(tmp_path, small("llama"))
    add_source(tmp_path, "more")
    add_source(tmp_path, "short", length=8)
    for other, refusal in [("short", "do not match"), ("tokens", "the same data")]:
        with pytest.raises(swarmweave.Error, match=refusal):
            job_of(tmp_path, data=["tokens", other], mixture=[[0, 1, 1]])
    with serving.Server(functools.partial(serving.Ranges, directory=tmp_path)) as server:
        job = job_of(tmp_path, data=[f"{server.url}/tokens", f"{server.url}/more"], mixture=[[0, 1, 1]])
        assert init(tmp_path) == 0
        mixed = organiser.evaluate(job, None)
    assert settings.read(tmp_path / "train.toml").data_sha256 == tuple(each.index.digest() for each in job.sources)
    alone = [
        (organiser.evaluate(own := job_of(tmp_path, data=name), None), len(own.data.held_out))
        for name in ("tokens", "more")
    ]
    assert mixed == pytest.approx(sum(loss * count for loss, count in alone) / sum(count for _, count in alone))


def test_in_stretches_each_epoch_has_every_sample_once(tmp_path):
    job_of(tmp_path, small("llama"))
    job = job_of(tmp_path, stretch=7)
    size = len(job.data.training)
    first, second = (
        [job._sample_at(0, place) for place in range(epoch * size, (epoch + 1) * size)] for epoch in (0, 1)
    )
    assert size % 7 and first != second and sorted(first) == sorted(second) == list(range(size))
    assert first[7:14] == list(range(first[7], first[7] + 7))


def test_a_data_parallel_run_is_dealt_whole_stretches(run, monkeypatch):
    read, samples = [], Job.samples
    monkeypatch.setattr(Job, "samples", lambda job, rows: read.append(rows) or samples(job, rows))
    run.train(steps=4, microbatches=1, rows=4, stretch=4)
    numbers = sum(read, ())
    assert len({*numbers}) == len(numbers) >= 16
    assert all(number % 4 == 0 or number == before + 1 for before, number in itertools.pairwise(numbers))


def test_init_has_served_data_fetched_in_stretches_if_a_step_is_large(tmp_path):
    job_of(tmp_path, small("llama"))
    with serving.Server(functools.partial(serving.Ranges, directory=tmp_path)) as server:
        jobs = [job_of(tmp_path, data=f"{server.url}/tokens", microbatches=count) for count in (32, 256, 2048)]
        assert [organiser._pins(job).get("stretch") for job in jobs] == [None, 8, 16]
