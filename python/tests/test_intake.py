"""Through aborts, rewinds and editions, the ready trainer's data, batch and rate follow what it has been trained on."""

import math
import random

import patience
import pytest
from test_pretraining import add_source, run  # noqa: F401
from test_true_model import job_of, small

import swarmweave
from swarmweave.messages import Gap
from swarmweave.torch import sample_at
from swarmweave.train import loops
from swarmweave.train.__main__ import main
from swarmweave.train.job import Job
from swarmweave.train.mixture import Mixture

SAMPLE_TOKENS = 15


@pytest.fixture
def taken(run, monkeypatch):  # noqa: F811
    """Has the samples of each step's microbatches, as every stage was given them."""
    found, stage = {}, loops.Stage

    def noting(peer, build, batch, *given, **more):
        def noted(step, microbatch):
            inputs, tokens = batch(step, microbatch)
            found.setdefault((step, microbatch), {})[id(peer)] = tuple(tokens[0].tolist())
            return inputs, tokens

        return stage(peer, build, noted, *given, **more)

    monkeypatch.setattr(loops, "Stage", noting)
    add_source(run.folder, "more")
    return found


def in_order(source):
    size = len(source.training)
    return [tuple(row) for row in source.training.take(sample_at(place, size) for place in range(size)).tolist()]


def trained_steps(swarm):
    steps = []
    for receipt in (each for each in swarm.receipts() if each.stage == 0):
        if receipt.rolled_back_to is not None:
            steps = [each for each in steps if each.step <= receipt.rolled_back_to]
        steps += [] if receipt.aborted else [receipt]
    return steps


@pytest.mark.parametrize(("seed", "overlap"), [(1, False), (2, False), (3, True)])
def test_a_pipeline_follows_its_tokens_through_drawn_faults(run, taken, monkeypatch, seed, overlap):  # noqa: F811
    chance, grown, turn = random.Random(seed), 8, 24  # in samples
    given = {"stages": 2, "overlap": overlap, "microbatches": 2, "steps": None, "schedule": "constant"}
    given |= {"data": ["tokens", "more"], "mixture": [[0, 1, 0], [turn * SAMPLE_TOKENS, 0, 1]]}
    given |= {
        "growth": [[grown * SAMPLE_TOKENS, 1]],
        "tokens": 1e9,
        "warmup_tokens": 12 * SAMPLE_TOKENS,
    }
    orders = [in_order(source) for source in job_of(run.folder, **given).sources]
    poison, glitches = orders[0][chance.randrange(1, 5)], set(chance.sample(range(12, 34), 3))
    loss, report, rewinds = Job.loss, run.report, [(chance.randrange(10, 14), chance.choice([0, 1]))]

    def faulty_loss(job, logits, tokens):
        mean, weight = loss(job, logits, tokens)
        is_faulty = tuple(tokens[0].tolist()) == poison or run.wrappers[0].next_step in glitches
        return mean * (math.nan if is_faulty else 1), weight

    def report_and_rewind(receipt, *more):
        if receipt and receipt.stage == 0 and rewinds and receipt.step >= rewinds[0][0]:
            run.swarm.control("rewind", to=rewinds.pop()[1], yes=True)
        report(receipt, *more)

    monkeypatch.setattr(Job, "loss", faulty_loss)
    monkeypatch.setattr(loops, "_report", report_and_rewind)
    run.train(until=20, **given)
    end = max(grown, sum(receipt.microbatches for receipt in trained_steps(run.swarm))) + turn
    run.train(**given | {"tokens": end * SAMPLE_TOKENS})

    steps, history, had, samples = trained_steps(run.swarm), run.history(), 0, []
    assert any(receipt.rolled_back_to is not None for receipt in run.swarm.receipts())
    for receipt, rate in zip(steps, history["learning_rate"], strict=True):
        assert receipt.microbatches == (1 if had < grown else 2)
        for microbatch in range(receipt.microbatches):
            (sample,) = set(taken[receipt.step, microbatch].values())
            assert sample in orders[had >= turn] and sample != poison
            samples, had = [*samples, sample], had + 1
        assert rate == pytest.approx(0.01 * min(1, had / 12))
    first, second = ([order.index(s) for s in samples if s in order] for order in orders)
    assert had == end and first == sorted(set(first)) and second == sorted(set(second))
    # With overlap, a glitch may also catch a microbatch of the next step, which is then left out.
    in_model = sum(receipt.weight for receipt in steps) / SAMPLE_TOKENS
    assert history["passed_over"][-1] == first[-1] + second[-1] + 2 - in_model > 0
    told = f"passed over {history['passed_over'][-1]:.0f} microbatches"
    patience.until(lambda: told in run.swarm.control("status"))  # which reads the history only now and then


def test_an_aborted_steps_samples_come_again(run, taken, monkeypatch):  # noqa: F811
    loss = Job.loss

    def faulty_loss(job, logits, tokens):
        mean, weight = loss(job, logits, tokens)
        return mean * (math.nan if run.wrappers[0].next_step in (3, 4) else 1), weight

    monkeypatch.setattr(Job, "loss", faulty_loss)
    job = run.train(stages=2, microbatches=2, steps=6)
    steps = trained_steps(run.swarm)
    assert steps[-1].step >= 8 and steps[-1].microbatches_before == 2 * (steps[-1].step - 1)
    assert [{*taken[r.step, n].values()} for r in steps for n in (0, 1)] == [{each} for each in in_order(job.data)[:12]]


def test_a_rewind_across_a_row_passes_over_what_it_has_given_up():
    mixture = Mixture([[0, 1, 0], [20, 1, 1]])
    given_up = set(map(mixture.at, range(17, 26)))
    assert given_up.isdisjoint(map(mixture.after([Gap(17, 9)], 1, lambda _: mixture).at, range(26, 50)))


@pytest.mark.parametrize("seed", range(40))
def test_each_source_is_read_in_order_through_drawn_rewinds_and_editions(seed):
    chance, editions, gaps, given, due, place, rows = random.Random(seed), [], [], [0, 0, 0], 0, 0, 1 + seed % 3

    def read(start, end):
        nonlocal place
        stream = editions[-1].after(gaps, rows, editions.__getitem__)
        for sample in range(start * rows, end * rows):
            source, before = stream.at(place)
            assert (source, before) == (editions[-1].at(sample)[0], given[source])
            given[source], place = before + 1, place + 1

    for _ in range(12):
        if not editions or chance.random() < 0.5:  # just after a gap, any rows will do
            sources, starts = chance.randint(1, 3), [0, *sorted(chance.sample(range(1, 60), 3))]
            weights = [chance.sample([1, *chance.choices([0, 2, 5], k=sources - 1)], sources) for _ in starts]
            editions.append(Mixture([[start, *row] for start, row in zip(starts, weights, strict=True)]))
        read(due, reached := due + chance.randint(1, 20))
        due = chance.randrange(reached)
        gaps.append(Gap(due, reached - due, len(editions) - 1))
        for repeats in range(chance.randrange(3)):
            read(due, reached)
            gaps[-1] = Gap(due, reached - due, len(editions) - 1, 1 + repeats)


def test_a_row_may_change_after_a_rewind_across_it(run, taken, monkeypatch):  # noqa: F811
    given = {"stages": 2, "microbatches": 1, "steps": 999, "schedule": "constant", "data": ["tokens", "more"]}
    report = run.report

    def report_and_rewind(receipt, *more):
        if run.until and receipt and receipt.stage == 0 and receipt.step >= run.until:
            run.swarm.control("rewind", to=0, yes=True)
        report(receipt, *more)

    monkeypatch.setattr(loops, "_report", report_and_rewind)
    job = run.train(until=10, mixture=[[0, 1, 0], [7 * SAMPLE_TOKENS, 0, 1]], **given)
    run.train(mixture=[[0, 1, 0], [5 * SAMPLE_TOKENS, 0, 1]], **given | {"steps": 8})
    first, second = map(in_order, job.sources)
    samples = [sample for each in run.commits() for sample in {*taken[each.step, 0].values()}]
    given_up = len(samples) - 8 - 7
    assert given_up >= 3 and samples == first[:7] + second[:given_up] + first[7:12] + second[given_up : given_up + 3]


def refused(run, why, **given):  # noqa: F811
    with pytest.raises(swarmweave.Error, match=why):
        run.train(**given)
    run.swarm.control("set", recipe_from="peer0")


def test_a_refused_edition_bars_no_later_one(run):  # noqa: F811
    given = {"steps": None, "microbatches": 1, "schedule": "constant"}
    run.train(until=2, tokens=1e9, **given)
    refused(run, "has had steps of 15 tokens", tokens=1e9, **given | {"microbatches": 2})
    run.peers[0].close()
    run.peers = [run.swarm.add_peer("peer0", timeout_s=120)]
    done = len(run.commits())
    run.train(tokens=(done + 3) * SAMPLE_TOKENS, **given)
    assert len(run.commits()) == done + 3


def test_a_new_batch_leaves_a_data_parallel_mixture_where_it_is(run, monkeypatch):  # noqa: F811
    add_source(run.folder, "more")
    read, samples = [], Job.samples
    monkeypatch.setattr(Job, "samples", lambda job, rows: read.append(rows[0] >= job.firsts[1]) or samples(job, rows))
    given = {"data": ["tokens", "more"], "mixture": [[0, 1, 0], [128 * SAMPLE_TOKENS, 0, 1]], "schedule": "constant"}
    run.train(until=8, steps=999, microbatches=1, **given)
    done, read[:] = len(run.commits()), []
    run.train(steps=done + 18, microbatches=8, **given)
    assert 128 <= done + read.index(True) <= 128 + 8 + 2  # a step has one row, and a batch is drawn ahead


def test_a_data_parallel_mixture_may_have_more_than_32_sources(run):  # noqa: F811
    names = [f"s{number}x" for number in range(33)]
    for name in names:
        add_source(run.folder, name)
    run.train(steps=4, microbatches=1, rows=256, data=names, mixture=[[0, *[1] * 33]])
    assert len(run.commits()) == 4
    with pytest.raises(swarmweave.Error, match="one stage takes 128"):
        job_of(run.folder, data=["a"] * 129, mixture=[[0, *[1] * 129]])


def test_check_counts_a_growing_runs_epochs(tmp_path, capsys):
    size = len(job_of(tmp_path, small("llama")).data.training)
    job_of(tmp_path, steps=None, tokens=size * SAMPLE_TOKENS, microbatches=2, growth=[[(size - 2) * SAMPLE_TOKENS, 1]])
    main(["check", f"{tmp_path}/train.toml"])
    assert "make 1.00 epochs" in capsys.readouterr().out
