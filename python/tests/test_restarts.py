"""A framework's data and its count of steps follow the run, whatever its own checkpoints say."""

import contextlib
import itertools
import json
import random
import shutil
import sqlite3
import threading
from types import SimpleNamespace

import lightning
import numpy as np
import pytest
import torch
import transformers

from swarmweave import Error, WrongRecipe
from swarmweave.lightning import Callback
from swarmweave.peer import in_background
from swarmweave.torch import Sampler
from swarmweave.torch.bookmark import Bookmark, Place
from swarmweave.torch.digest import extended
from swarmweave.transformers import Trainer

QUIET = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False, "accelerator": "cpu"}
SIZE = 12


class Stream(torch.utils.data.IterableDataset):
    def __iter__(self):
        return ({"x": row} for row in torch.eye(SIZE))


class Tally(torch.nn.Module):
    """Its weights count how often each sample is in the model."""

    def __init__(self):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(SIZE))

    def forward(self, x):
        return {"loss": -(x @ self.weight).mean()}


class Module(Tally, lightning.LightningModule):
    def training_step(self, batch):
        loss = self(**batch)["loss"]
        return loss - loss.detach() + 3

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), lr=1)
        return [optimizer], [{"scheduler": torch.optim.lr_scheduler.StepLR(optimizer, 99), "interval": "step"}]


def train(peer, folder, steps, resume=None, rows=1, stream=Stream, workers=0, **options):
    plain = {"optim": "sgd", "learning_rate": 1, "lr_scheduler_type": "constant", "max_grad_norm": 0, "use_cpu": True}
    plain |= {"dataloader_num_workers": workers, "dataloader_persistent_workers": workers > 0}
    args = transformers.TrainingArguments(
        folder, max_steps=steps, save_steps=2, per_device_train_batch_size=rows, **plain
    )
    Trainer(model := Tally(), args, train_dataset=stream(), peer=peer, **options).train(resume)
    return model.weight.round().tolist()


def fit(peer, steps, module=None, resume=None, options=None, stream=Stream, **settings):
    trainer = lightning.Trainer(max_steps=steps, callbacks=[Callback(peer, **options or {})], **settings, **QUIET)
    trainer.fit(module or Module(), torch.utils.data.DataLoader(stream()), ckpt_path=resume)
    return trainer


def first(samples):
    return [len(range(index, samples, SIZE)) for index in range(SIZE)]


LOCAL = {"local_steps": 2, "outer": lambda weights: torch.optim.SGD(weights, lr=1)}


@pytest.mark.parametrize("options", [{}, {"overlap": True}, LOCAL], ids=["plain", "overlap", "local"])
def test_a_trainers_stream_goes_on_with_no_checkpoint(swarm_of, tmp_path, options):
    _, ada = swarm_of(None, "ada")
    for steps in (4, 14, 18):
        assert train(ada, tmp_path / str(steps), steps, **options) == first(steps)


@pytest.mark.parametrize("resumes", [False, True])
def test_so_does_lightnings(swarm_of, tmp_path, resumes):
    (_, ada), file = swarm_of(None, "ada"), tmp_path / "last.ckpt"
    for steps in (4, 12, 15, 26, 28):
        trainer = fit(ada, steps, resume=file if resumes and file.exists() else None)
        assert trainer.model.weight.tolist() == first(steps)
        trainer.save_checkpoint(file)


def test_so_do_several_loaders_of_lightnings(swarm_of):
    class Paired(Module):
        def training_step(self, batch):
            return super().training_step(batch[1])

    _, ada = swarm_of(None, "ada")
    for steps in (2, 4):
        loaders = [torch.utils.data.DataLoader(Stream()) for _ in range(2)]
        lightning.Trainer(max_steps=steps, callbacks=[Callback(ada)], **QUIET).fit(module := Paired(), loaders)
    assert module.weight.tolist() == first(4)


class Sized(Stream):
    def __len__(self):
        return SIZE


class Resumable(torch.utils.data.DataLoader):
    read = 0

    def __iter__(self):
        for batch in itertools.islice(super().__iter__(), vars(self).pop("start", 0), None):
            self.read = int(batch["x"].argmax()) + 1
            yield batch
        self.read = 0

    def state_dict(self):
        return {"read": self.read}

    def load_state_dict(self, state):
        self.start = state["read"]


@pytest.mark.parametrize("saved", ["at the end", "every 4 steps"])
@pytest.mark.parametrize("loader", [torch.utils.data.DataLoader, Resumable])
@pytest.mark.parametrize("stream", [Stream, Sized])
def test_a_resumed_fit_has_the_batches_and_epochs_of_an_unbroken_one(swarm_of, tmp_path, stream, loader, saved):
    class Noting(Module):
        def on_train_batch_end(self, _, batch, index):
            seen.append((self.current_epoch, index, int(batch["x"].argmax())))
            if self.global_step % 4 == 0:
                self.trainer.save_checkpoint(file)

    (_, ada), file, seen = swarm_of(None, "ada"), tmp_path / "last.ckpt", []
    for steps in (4, 7, 10, 12, 15, 26, 28):
        trainer = lightning.Trainer(max_steps=steps, callbacks=[Callback(ada)], **QUIET)
        trainer.fit(Noting(), loader(stream()), ckpt_path=file if file.exists() else None)
        assert trainer.model.weight.tolist() == first(steps)
        if saved == "at the end":
            trainer.save_checkpoint(file)
    assert seen == [(step // SIZE, step % SIZE, step % SIZE) for step in range(28)]


def test_a_resume_between_epochs_spends_none_of_them_on_skipping(swarm_of, tmp_path):
    _, ada = swarm_of(None, "ada")
    fit(ada, -1, max_epochs=1).save_checkpoint(file := tmp_path / "last.ckpt")
    assert fit(ada, -1, resume=file, max_epochs=2).model.weight.tolist() == first(2 * SIZE)


@pytest.mark.parametrize("limit", [None, 5])
def test_a_second_fit_reads_on(swarm_of, limit):
    trainer = fit(swarm_of(None, "ada")[1], 4, gradient_clip_val=limit)
    trainer.fit_loop.epoch_loop.max_steps = 14
    trainer.fit(trainer.model, torch.utils.data.DataLoader(Stream()))
    assert trainer.model.weight.tolist() == first(14)


@pytest.mark.parametrize("ends_at", ["on_fit_start", "on_train_start"])
def test_the_samples_of_a_step_that_ends_as_its_trainer_restarts_are_not_trained_again(swarm_of, ends_at):
    """The earlier trainer's step commits after the new one has caught up: before it reads its place, or after."""
    (swarm, ada), options = swarm_of(None, "ada"), LOCAL | {"local_steps": 4}
    call, has_come, may_go = ada.client.call, threading.Event(), threading.Event()

    def held(op, **request):
        if op == "average":
            has_come.set()
            assert may_go.wait(120)
        reply = call(op, **request)
        if op == "status" and has_come.is_set() and not may_go.is_set():
            reply["status"]["handed_in"] = True
        return reply

    def end_step(_):
        may_go.set()
        earlier.result()

    ada.client.call = held
    earlier = in_background(lambda: fit(ada, 4, options=options))
    assert has_come.wait(120)
    restarted = type("Restarted", (Module,), {ends_at: end_step})()
    assert fit(ada, 8, restarted, options=options).model.weight.tolist() == first(8)
    assert [receipt.weight for receipt in swarm.receipts()] == [4, 4]


def test_a_machines_first_trainer_reads_on_from_its_only_one(swarm_of):
    _, ada = swarm_of(None, "ada")
    (own := ada.dir / "trainer-0").mkdir()
    for steps, folder in [(2, ada.dir), (4, own), (6, ada.dir)]:
        ada.dir = folder
        assert fit(ada, steps).model.weight.tolist() == first(steps)


@pytest.mark.parametrize("left", [None, '{"epoch": '], ids=["missing", "torn"])
def test_a_half_saved_checkpoint_is_passed_over_and_an_older_one_repeats_nothing(swarm_of, tmp_path, left):
    _, ada = swarm_of(None, "ada")
    for steps, resume in [(4, True), (6, True), (8, str(tmp_path / "checkpoint-6"))]:
        assert train(ada, tmp_path, steps, resume) == first(steps)
        (state := tmp_path / f"checkpoint-{steps}" / "trainer_state.json").unlink()
        if left:
            state.write_text(left)


def test_another_dataset_begins_at_its_start(swarm_of, tmp_path):
    _, ada = swarm_of(None, "ada")
    train(ada, tmp_path, 4)
    assert train(ada, tmp_path, 6, True, dataset_name="second") == [2, 2, 1, 1] + [0] * 8


@pytest.mark.parametrize(("name", "index"), [("second", 0), ("", 1)])
def test_a_loader_is_not_given_the_state_of_another_stream(swarm_of, tmp_path, monkeypatch, name, index):
    class Saving(Module):
        def on_train_batch_end(self, *_):
            self.trainer.save_checkpoint(file)

    (_, ada), file = swarm_of(None, "ada"), tmp_path / "last.ckpt"
    for steps, options in [(4, {}), (6, {"dataset_name": name})]:
        trainer = lightning.Trainer(max_steps=steps, callbacks=[Callback(ada, **options)], **QUIET)
        trainer.fit(Saving(), Resumable(Stream()), ckpt_path=file if file.exists() else None)
        (ada.dir / "streams.sqlite").unlink()
        monkeypatch.setenv("SWARMWEAVE_TRAINER_INDEX", str(index))
    assert trainer.model.weight.tolist() == [2, 2, 1, 1] + [0] * 8


def test_another_trainers_own_sampler_is_declined(swarm_of, tmp_path):
    class Balancing(transformers.Trainer):
        def _get_train_sampler(self, *_):
            return torch.utils.data.WeightedRandomSampler(range(SIZE), 4)

    args, both = (
        transformers.TrainingArguments(tmp_path, max_steps=1, use_cpu=True),
        type("Both", (Trainer, Balancing), {}),
    )
    with pytest.raises(Error, match="WeightedRandomSampler"):
        both(Tally(), args, train_dataset=list(Stream()), peer=swarm_of(None, "ada")[1]).train()


def join(samples):
    return {"x": sum(sample["x"] for sample in samples)[None]}


def test_an_older_releases_place_counts_rows(swarm_of, tmp_path):
    (_, ada), file = swarm_of(None, "ada"), tmp_path / "checkpoint-2/trainer_state.json"
    train(ada, tmp_path, 2, rows=3, data_collator=join)
    (state := json.loads(file.read_text()))["stateful_callbacks"]["swarmweave_stream"] = {"epoch": 0, "samples": 2}
    file.write_text(json.dumps(state))
    (ada.dir / "streams.sqlite").unlink()
    assert train(ada, tmp_path, 3, True, rows=3, data_collator=join) == first(9)


def test_another_batch_size_is_refused_until_the_old_one_is_back(swarm_of, tmp_path):
    swarm, ada = swarm_of(None, "ada")
    train(ada, tmp_path, 1, rows=4, data_collator=join)
    with pytest.raises(Error, match=r"cannot be resumed.*batch size"):
        train(ada, tmp_path, 3, rows=3, data_collator=join)
    assert len(swarm.receipts()) == 1
    assert train(ada, tmp_path, 3, rows=4, data_collator=join) == first(12)


class Shuffled(Stream):
    def __iter__(self):
        order = torch.randperm(SIZE)[random.sample(range(SIZE), SIZE)][np.random.permutation(SIZE)]
        yield from ({"x": row} for row in torch.eye(SIZE)[order])


@pytest.mark.parametrize("resumes", [False, True])
@pytest.mark.parametrize("framework", ["Trainer", "Lightning"])
def test_a_stream_that_the_global_generators_shuffle_keeps_its_order(swarm_of, tmp_path, framework, resumes):
    (_, ada), file = swarm_of(None, "ada"), tmp_path / "last.ckpt"
    for steps in (6, 18, 24):
        transformers.set_seed(0)
        if framework == "Trainer":
            weights = train(ada, tmp_path, steps, resumes, stream=Shuffled)
        else:
            trainer = fit(ada, steps, resume=file if resumes and file.exists() else None, stream=Shuffled)
            trainer.save_checkpoint(file)
            weights = trainer.model.weight.tolist()
        assert sorted(weights) == sorted(first(steps))


@pytest.mark.parametrize(("framework", "reloads_every"), [("Trainer", 0), ("Lightning", 0), ("Lightning", 2)])
def test_also_in_workers_that_outlast_an_epoch(swarm_of, tmp_path, framework, reloads_every):
    class Loading(Module):
        def train_dataloader(self):
            return torch.utils.data.DataLoader(Shuffled(), batch_size=6, num_workers=1, persistent_workers=True)

        def forward(self, x):
            return super().forward(x * 6)

    _, ada = swarm_of(None, "ada")
    for steps in (3, 5, 7, 8):
        transformers.set_seed(0)
        if framework == "Trainer":
            uses = train(ada, tmp_path, steps, rows=6, stream=Shuffled, workers=1, data_collator=join)
        else:
            settings = {"reload_dataloaders_every_n_epochs": reloads_every, **QUIET}
            lightning.Trainer(max_steps=steps, callbacks=[Callback(ada)], **settings).fit(module := Loading())
            uses = module.weight.round().tolist()
        assert sorted(uses) == sorted(first(6 * steps))


SHUFFLES = {
    "torch": torch.randperm,
    "Python": lambda size: random.sample(range(size), size),
    "numpy": np.random.permutation,
}


@pytest.mark.parametrize("generator", SHUFFLES)
@pytest.mark.parametrize("framework", ["Trainer", "Lightning"])
def test_also_if_it_shuffles_each_shard_with_the_generator_of_the_models_dropout(
    swarm_of, tmp_path, monkeypatch, framework, generator
):
    class Sharded(Stream):
        def __iter__(self):
            for shard in torch.eye(SIZE).split([4, 8]):
                yield from ({"x": row} for row in shard[SHUFFLES[generator](len(shard))])

    def forward(self, x, plain=Tally.forward):
        SHUFFLES[generator](SIZE)
        return plain(self, x + 0 * torch.nn.functional.dropout(x))

    _, ada = swarm_of(None, "ada")
    monkeypatch.setattr(Tally, "forward", forward)
    for steps in (8, SIZE, SIZE + 8, 2 * SIZE):
        transformers.set_seed(0)
        if framework == "Trainer":
            uses = train(ada, tmp_path, steps, stream=Sharded)
        else:
            uses = fit(ada, steps, stream=Sharded).model.weight.tolist()
        assert sorted(uses) == sorted(first(steps))


class SizedShards(Sized):
    def __iter__(self):
        for shard in torch.eye(SIZE).split([5, 7]):
            yield from ({"x": row} for row in shard[torch.randperm(len(shard))])


class Shards(Stream):
    __iter__ = SizedShards.__iter__


class Replaying(Resumable):
    """Finds its place again by reading up to it."""

    def __iter__(self):
        start = vars(self).pop("start", 0)
        for read, batch in enumerate(torch.utils.data.DataLoader.__iter__(self), 1):
            self.read = read
            if read > start:
                yield batch
        self.read = 0


class Winding(Replaying):
    """Does so as its iterator is made, as torchdata's does."""

    def __iter__(self):
        self.read, batches = vars(self).pop("start", 0), torch.utils.data.DataLoader.__iter__(self)
        list(itertools.islice(batches, self.read))
        return self.counted(batches)

    def counted(self, batches):
        for batch in batches:
            self.read += 1
            yield batch


@pytest.mark.parametrize(
    ("loader", "stream", "hook_draws_from"),
    [
        *itertools.product([torch.utils.data.DataLoader], [Shards, SizedShards], [0]),
        (Replaying, SizedShards, 0),
        (Replaying, Shards, 1),
        (Winding, SizedShards, 1),
        (Replaying, Shards, 0),
    ],
)
def test_lightning_needs_no_seed_to_keep_a_streams_order(swarm_of, tmp_path, loader, stream, hook_draws_from):
    class Drawing(Module):
        def on_train_epoch_start(self):
            torch.rand(int(self.current_epoch >= hook_draws_from))

        def on_train_batch_end(self, *_):
            torch.rand(1)
            if self.global_step % 4 == 0:
                self.trainer.save_checkpoint(file)

    (_, ada), file = swarm_of(None, "ada"), tmp_path / "last.ckpt"
    for steps in (3, 7, 10, 15, 18, 24):
        torch.manual_seed(steps)
        trainer = lightning.Trainer(max_steps=steps, callbacks=[Callback(ada)], **QUIET)
        trainer.fit(Drawing(), loader(stream()), ckpt_path=file if file.exists() else None)
        assert sorted(trainer.model.weight.tolist()) == sorted(first(steps))


@pytest.mark.parametrize("resumes", [False, True])
@pytest.mark.parametrize("generator", SHUFFLES)
def test_a_restart_between_epochs_draws_no_earlier_epochs_numbers(swarm_of, tmp_path, generator, resumes):
    class Random(Stream):
        def __iter__(self):
            return ({"x": torch.ones(SIZE), "drawn": torch.as_tensor(SHUFFLES[generator](99))} for _ in range(3))

    class Noting(Module):
        def training_step(self, batch):
            seen.append(str(batch.pop("drawn").tolist()))
            return super().training_step(batch)

    (_, ada), file, seen = swarm_of(None, "ada"), tmp_path / "last.ckpt", []
    for steps in (3, 6, 9):
        transformers.set_seed(0)
        fit(ada, steps, Noting(), file if resumes and file.exists() else None, stream=Random).save_checkpoint(file)
    assert len(set(seen)) == len(seen) == 9


class Remembering(Stream):
    """Its order follows from its own generator, its count of epochs, and the order before."""

    def __init__(self):
        self.generator, self.epochs, self.order = random.Random(7), 0, list(range(SIZE))

    def __iter__(self):
        self.epochs += 1
        for generator in (random, random.Random(self.epochs)):
            generator.shuffle(self.order)
        left = list(self.order)
        while left:
            yield {"x": torch.eye(SIZE)[left.pop(self.generator.randrange(len(left)))]}


def run(framework, peer, folder, steps, stream, **options):
    if framework == "Trainer":
        return train(peer, folder, steps, stream=stream, **options)
    return fit(peer, steps, stream=stream, options=options).model.weight.tolist()


@pytest.mark.parametrize("stops_at", [18, 24], ids=["within an epoch", "between two"])
@pytest.mark.parametrize("framework", ["Trainer", "Lightning"])
def test_a_stream_that_remembers_its_earlier_epochs_is_refused(swarm_of, tmp_path, framework, stops_at):
    swarm, ada = swarm_of(None, "ada")
    for steps in (12, stops_at):  # the first epoch has none before it
        uses = run(framework, ada, tmp_path, steps, Remembering, dataset_name="news")
        assert sorted(uses) == sorted(first(steps))
    with pytest.raises(Error, match=f'"news" cannot be resumed: the first {stops_at - 12} batches of its epoch 1'):
        run(framework, ada, tmp_path, 36, Remembering, dataset_name="news")
    assert len(swarm.receipts()) == stops_at
    assert sum(run(framework, ada, tmp_path, 30, Stream, dataset_name="mended")) == 30


@pytest.mark.parametrize(("loader", "reloads_every"), [(torch.utils.data.DataLoader, 1), (Replaying, 0)])
def test_and_one_that_is_reloaded_or_restored(swarm_of, tmp_path, loader, reloads_every):
    def go_on(steps):
        transformers.set_seed(0)
        stream, settings = Remembering(), {"reload_dataloaders_every_n_epochs": reloads_every, **QUIET}
        module = type("Loading", (Module,), {"train_dataloader": lambda _: loader(stream)})()
        trainer = lightning.Trainer(max_steps=steps, callbacks=[Callback(ada)], **settings)
        trainer.fit(module, ckpt_path=file if file.exists() else None)
        trainer.save_checkpoint(file)

    (swarm, ada), file = swarm_of(None, "ada"), tmp_path / "last.ckpt"
    go_on(30)
    with pytest.raises(Error, match="cannot be resumed"):
        go_on(36)
    assert len(swarm.receipts()) == 30


@pytest.mark.parametrize("framework", ["Trainer", "Lightning"])
def test_and_one_that_has_become_shorter(swarm_of, tmp_path, framework):
    class Short(Stream):
        def __iter__(self):
            return itertools.islice(super().__iter__(), 3)

    _, ada = swarm_of(None, "ada")
    run(framework, ada, tmp_path, 5, Stream)
    with pytest.raises(Error, match="are only 3 now"):
        run(framework, ada, tmp_path, 6, Short)


@pytest.mark.parametrize("framework", ["Trainer", "Lightning"])
def test_marks_without_digests_go_on_as_the_release_that_stored_them_did(swarm_of, tmp_path, framework):
    _, ada = swarm_of(None, "ada")
    run(framework, ada, tmp_path, 16, Remembering)
    with contextlib.closing(sqlite3.connect(ada.dir / "streams.sqlite")) as marks:
        marks.executescript(
            "UPDATE marks SET samples = batches; ALTER TABLE marks DROP batches; ALTER TABLE marks DROP digest"
        )
    for steps in (20, 24):
        assert sorted(run(framework, ada, tmp_path, steps, Remembering)) == sorted(first(steps))


def test_a_loader_of_dealt_samples_may_be_beside_a_stream(swarm_of):
    class Paired(Module):
        def training_step(self, batch):
            return super().training_step(batch["stream"])

    _, ada = swarm_of(None, "ada")
    for steps in (2, 4):
        dealt = torch.utils.data.DataLoader(range(9999), sampler=Sampler(ada, 9999))
        loaders = {"dealt": dealt, "stream": torch.utils.data.DataLoader(Stream())}
        lightning.Trainer(max_steps=steps, callbacks=[Callback(ada)], **QUIET).fit(module := Paired(), loaders)
    assert module.weight.tolist() == first(4)


def test_a_loaders_state_that_is_ahead_of_the_run_leaves_no_gap(swarm_of, tmp_path):
    def go_on(peer, steps, resume=None):
        trainer = lightning.Trainer(max_steps=steps, callbacks=[Callback(peer)], **QUIET)
        trainer.fit(Module(), Resumable(Sized()), ckpt_path=resume)
        return trainer

    go_on(swarm_of(None, "ada")[1], 5).save_checkpoint(tmp_path / "ahead.ckpt")
    _, ben = swarm_of(None, "ben")
    go_on(ben, 2)
    assert go_on(ben, 7, tmp_path / "ahead.ckpt").model.weight.tolist() == first(7)


def test_an_epoch_that_a_restart_only_checks_has_no_end_of_its_own(swarm_of):
    class Summing(Module):
        def on_train_epoch_end(self):
            ended.append(self.current_epoch)

    (_, ada), ended = swarm_of(None, "ada"), []
    for epochs in (1, 1, 2):
        uses = fit(ada, -1, Summing(), max_epochs=epochs).model.weight.tolist()
    assert (uses, ended) == (first(2 * SIZE), [0, 1])


class Record:
    def __init__(self, value):
        self.value, self.owner, self.lock = value, self, threading.Lock()


@pytest.mark.parametrize(
    "batch_of",
    [
        lambda x: {"a": [torch.tensor([0.5, x]).bfloat16(), None], 3: "text"},
        lambda x: transformers.BatchEncoding({"ids": np.array([[1, x]])}),
        lambda x: np.array([str(x), None]),
        lambda x: torch.tensor([0, x]).to_sparse(),
        lambda x: torch.nested.nested_tensor([torch.ones(1), torch.full((2,), float(x))], layout=torch.jagged),
        lambda x: {"a", "b", str(x)},
        lambda x: ["ab"[:x], "ab"[x:]],
        lambda x: Record(torch.tensor(x)),
    ],
    ids=["nested", "mapping", "objects", "sparse", "jagged", "set", "boundary", "record"],
)
def test_a_digest_follows_a_batchs_values_and_the_batches_before(batch_of):
    assert extended("", batch_of(1)) == extended("", batch_of(1))
    assert len({extended(before, batch_of(x)) for before in ("", "other") for x in (1, 2)}) == 4


class Blocks(Stream):
    """Its state has the global generator, which shuffles each half."""

    read, block = 0, ()

    def __iter__(self):
        while self.read < SIZE:
            if self.read % 6 == 0:
                self.block = (self.read + torch.randperm(6)).tolist()
            self.read += 1
            yield {"x": torch.eye(SIZE)[None, self.block[(self.read - 1) % 6]]}

    def state_dict(self):
        return {"read": self.read, "block": self.block, "generator": torch.get_rng_state()}

    def load_state_dict(self, state):
        self.read, self.block = state["read"], state["block"]
        torch.set_rng_state(state["generator"])


class SizedBlocks(Blocks, Sized):
    pass


@pytest.mark.parametrize("stream", [Blocks, SizedBlocks])
def test_a_streams_state_has_its_own_random_numbers_and_not_the_models(swarm_of, tmp_path, stream):
    class Drawing(Module):
        def on_train_batch_end(self, *_):
            torch.rand(SIZE)
            if self.global_step == 3:
                self.trainer.save_checkpoint(file)

    (_, ada), file = swarm_of(None, "ada"), tmp_path / "last.ckpt"
    for steps in (9, SIZE):
        transformers.set_seed(0)
        trainer = lightning.Trainer(max_steps=steps, callbacks=[Callback(ada, samples=lambda _: 1)], **QUIET)
        trainer.fit(Drawing(), stream(), ckpt_path=file if file.exists() else None)
    assert trainer.model.weight.tolist() == first(SIZE)


@pytest.mark.parametrize("steps", [3, SIZE + 2])
def test_also_if_it_was_saved_at_an_epochs_end(swarm_of, tmp_path, steps):
    class Epochs(SizedBlocks):
        def __iter__(self):
            self.read %= SIZE
            return super().__iter__()

    class Drawing(Module):
        def on_train_epoch_start(self):
            torch.rand(SIZE)

        def on_train_epoch_end(self):
            if self.global_step == SIZE:
                self.trainer.save_checkpoint(file)

    (_, ada), file = swarm_of(None, "ada"), tmp_path / "last.ckpt"
    for last in (SIZE + steps, 3 * SIZE):
        transformers.set_seed(0)
        trainer = lightning.Trainer(max_steps=last, callbacks=[Callback(ada, samples=lambda _: 1)], **QUIET)
        trainer.fit(Drawing(), Epochs(), ckpt_path=file if file.exists() else None)
    assert trainer.model.weight.tolist() == first(3 * SIZE)


def test_a_stream_that_a_hook_seeds_for_each_epoch_keeps_its_order(swarm_of):
    class Seeding(Module):
        def on_train_epoch_start(self):
            self.trainer.train_dataloader.dataset.__init__()
            self.trainer.train_dataloader.dataset.generator.seed(self.current_epoch)

    _, ada = swarm_of(None, "ada")
    for steps in (18, 24):
        uses = fit(ada, steps, Seeding(), stream=Remembering).model.weight.tolist()
    assert uses == first(24)


@pytest.mark.parametrize("hook", ["on_train_start", "on_train_epoch_start"])
def test_a_seed_in_a_hook_reaches_the_first_epoch(swarm_of, hook):
    def trained(scripts_seed, hooks_seed):
        torch.manual_seed(scripts_seed)
        seeding = type("Seeding", (Module,), {hook: lambda _: torch.manual_seed(hooks_seed) and None})
        return fit(swarm_of(None, "ada")[1], 8, seeding(), stream=SizedShards).model.weight.tolist()

    assert trained(0, 77) == trained(1, 77) != trained(0, 78)


def test_the_loaders_may_be_built_before_the_callback_is_set_up(swarm_of, tmp_path):
    class Planner(lightning.Callback):
        def setup(self, trainer, *_, **__):
            assert trainer.estimated_stepping_batches

    (_, ada), file = swarm_of(None, "ada"), tmp_path / "last.ckpt"
    for steps in (4, 7):
        trainer = lightning.Trainer(max_steps=steps, max_epochs=9, callbacks=[Planner(), Callback(ada)], **QUIET)
        trainer.fit(Module(), Resumable(Stream()), ckpt_path=file if file.exists() else None)
        trainer.save_checkpoint(file)
    assert trainer.model.weight.tolist() == first(7)


@pytest.mark.parametrize("framework", ["Trainer", "Lightning"])
def test_a_stream_that_this_process_has_read_is_not_wound_on_again(swarm_of, tmp_path, framework):
    class Counting(Stream):
        epochs = 0

        def __iter__(self):
            yield from ({"x": row} for row in torch.eye(SIZE)[2 * self.epochs :][:2])
            self.epochs += 1

    (_, ada), stream = swarm_of(None, "ada"), Counting()
    for steps in (5, 8):
        if framework == "Trainer":
            uses = train(ada, tmp_path, steps, stream=lambda: stream)
        else:
            uses = fit(ada, steps, stream=lambda: stream).model.weight.tolist()
    assert uses == first(8)


def test_a_restart_gets_past_epochs_that_cannot_be_read_without_their_hooks(swarm_of):
    class Assigned(Sized):
        def __iter__(self):
            yield from ({"x": row} for row in self.rows)

    class Assigning(Module):
        def on_train_epoch_start(self):
            self.trainer.train_dataloader.dataset.rows = torch.eye(SIZE)

    _, ada = swarm_of(None, "ada")
    for steps in (15, 18):
        assert fit(ada, steps, Assigning(), stream=Assigned).model.weight.tolist() == first(steps)


class Circling(Stream):
    def __iter__(self):
        for read, sample in enumerate(itertools.cycle(super().__iter__())):
            assert read < 20_000, "it would be read for ever"
            yield sample


def test_and_past_endless_ones_that_an_earlier_limit_has_cut_short(swarm_of, caplog):
    _, ada = swarm_of(None, "ada")
    fit(ada, 4, stream=Circling, limit_train_batches=3)
    assert fit(ada, 6, stream=Circling).model.weight.tolist() == [2, 2, 2] + [0] * 9
    assert "for ever" not in caplog.text


def test_a_loaders_own_generator_keeps_its_workers_order(swarm_of):
    _, ada = swarm_of(None, "ada")
    for steps in (30, 36):
        loader = torch.utils.data.DataLoader(Shards(), num_workers=1, generator=torch.Generator().manual_seed(0))
        lightning.Trainer(max_steps=steps, callbacks=[Callback(ada)], **QUIET).fit(module := Module(), loader)
    assert module.weight.tolist() == first(36)


def test_a_restart_gets_past_endless_epochs_that_the_module_has_cut_short(swarm_of, caplog):
    class Cut(Module):
        def on_train_batch_start(self, _, index):
            return -1 if index == 3 else None

    _, ada = swarm_of(None, "ada")
    fit(ada, 5, Cut(), stream=Circling)
    assert fit(ada, 9, Cut(), stream=Circling).model.weight.tolist() == [3, 3, 3] + [0] * 9
    assert "for ever" not in caplog.text  # an error, too, ends the reading


def test_a_stream_that_reads_on_through_short_epochs_goes_on_after_its_first(swarm_of, tmp_path):
    (_, ada), file = swarm_of(None, "ada"), tmp_path / "last.ckpt"
    for epochs in (1, 3):
        callbacks = [Callback(ada, samples=lambda _: 1)]
        trainer = lightning.Trainer(max_epochs=epochs, limit_train_batches=3, callbacks=callbacks, **QUIET)
        trainer.fit(Module(), Endless(), ckpt_path=file if file.exists() else None)
        trainer.save_checkpoint(file)
    assert trainer.model.weight.tolist() == first(9)


def test_a_stream_goes_on_though_the_module_has_asked_for_the_number_of_steps(swarm_of, tmp_path):
    class Asking(Module):
        def configure_optimizers(self):
            assert self.trainer.estimated_stepping_batches
            return super().configure_optimizers()

    (_, ada), file = swarm_of(None, "ada"), tmp_path / "last.ckpt"
    for steps in (4, 7):
        trainer = lightning.Trainer(max_steps=steps, max_epochs=9, callbacks=[Callback(ada)], **QUIET)
        trainer.fit(Asking(), Resumable(Stream()), ckpt_path=file if file.exists() else None)
        trainer.save_checkpoint(file)
    assert trainer.model.weight.tolist() == first(7)


def test_a_stream_that_can_be_read_only_once_loses_no_batch(swarm_of):
    class Once(Stream):
        def __init__(self):
            self.rows = super().__iter__()

        def __iter__(self):
            return self.rows

    _, ada = swarm_of(None, "ada")
    for steps in (3, 7):
        assert fit(ada, steps, stream=Once).model.weight.tolist() == first(steps)


@pytest.mark.parametrize(("fetched", "computed"), [(3, 0), (0, 3), (3, 3)])
def test_a_stream_and_its_model_draw_as_each_would_alone_but_not_the_same_numbers(fetched, computed):
    from swarmweave.torch.generators import Generators

    generators, streams, models = Generators(), [], []
    alone = torch.rand(15, generator=torch.Generator().manual_seed(0)).tolist()
    torch.manual_seed(0)
    for _ in range(5):
        with generators.lent():
            streams += torch.rand(fetched).tolist()
        models += torch.rand(computed).tolist()
    assert (streams or models) == alone
    assert len({*streams, *models[computed:]}) == 5 * fetched + 4 * computed


class Endless(Stream):
    read = 0

    def __iter__(self):
        while True:
            self.read += 1
            yield {"x": torch.eye(SIZE)[None, (self.read - 1) % SIZE]}

    def state_dict(self):
        return {"read": self.read}

    def load_state_dict(self, state):
        self.read = state["read"]


@pytest.mark.parametrize("resumes", [False, True])
def test_a_stream_that_reads_on_through_short_epochs_is_refused(swarm_of, tmp_path, resumes):
    def go_on(steps):
        callbacks = [Callback(ada, samples=lambda _: 1)]
        trainer = lightning.Trainer(max_steps=steps, limit_train_batches=3, callbacks=callbacks, **QUIET)
        trainer.fit(Module(), Endless(), ckpt_path=file if resumes and file.exists() else None)
        trainer.save_checkpoint(file)
        return trainer.model.weight.tolist()

    (swarm, ada), file = swarm_of(None, "ada"), tmp_path / "last.ckpt"
    assert [go_on(3), go_on(6)] == [first(3), first(6)]
    with pytest.raises(Error, match="cannot be resumed"):
        go_on(7)
    assert len(swarm.receipts()) == 6


@pytest.mark.parametrize(("index", "expected"), [(0, first(6)), (1, [2, 2, 1, 1] + [0] * 8)])
def test_a_folder_with_no_place_takes_only_its_own_trainers(swarm_of, tmp_path, monkeypatch, index, expected):
    _, ada = swarm_of(None, "ada")
    train(ada, tmp_path, 4)
    shutil.move(ada.dir / "streams.sqlite", tmp_path)
    monkeypatch.setenv("SWARMWEAVE_TRAINER_INDEX", str(index))
    assert train(ada, tmp_path, 6, True) == expected
    assert (tmp_path / "checkpoint-6").exists() == (index == 0)


@pytest.mark.parametrize(
    ("committed", "shown", "begins_at", "goes_on_at"),
    [
        (1, {}, 10, 12),
        (2, {}, 20, 22),
        (2, {"handed_in": True}, 20, 31),
        (2, {"begun": True}, 20, 31),  # perhaps by this peer, before it restarted
        (2, {"ready": False}, 20, 31),
    ],
)
def test_a_place_is_that_of_the_steps_in_the_model(tmp_path, committed, shown, begins_at, goes_on_at):
    status = {"id": "ada", "step": 1, "ready": True, "begun": False, "handed_in": False} | shown
    peer = SimpleNamespace(dir=tmp_path, status=lambda: SimpleNamespace(**status))
    optimizer = SimpleNamespace(steps=0, steps_under_way=0, next_step=1)
    bookmark = Bookmark(peer, "", optimizer, Place())
    batches = bookmark.read(0, range(99), len)
    for optimizer.steps in range(3):
        list(itertools.islice(batches, 10))
        bookmark.note()
    optimizer.steps = committed
    bookmark = Bookmark(peer, "", optimizer, Place())
    batches = bookmark.read(0, range(99), len)
    assert next(batches) == begins_at
    bookmark.note()
    optimizer.steps += 1
    assert next(batches) + 1 == goes_on_at


@pytest.mark.parametrize("framework", ["Trainer", "Lightning"])
def test_a_folder_with_no_place_takes_none_that_is_ahead_of_the_run(swarm_of, tmp_path, framework):
    def go_on(peer, steps, saved_at=None):
        resume = saved_at and str(tmp_path / "ada" / f"checkpoint-{saved_at}")
        if framework == "Trainer":
            return train(peer, tmp_path / peer.dir.name, steps, resume)
        (trainer := fit(peer, steps, resume=resume)).save_checkpoint(tmp_path / peer.dir.name / f"checkpoint-{steps}")
        return trainer.model.weight.tolist()

    (_, ada), (_, ben) = swarm_of(None, "ada"), swarm_of(None, "ben")
    for peer, steps in [(ada, 2), (ada, 6), (ben, 2)]:  # ben's run is as ada's would be after a rewind
        go_on(peer, steps)
    (ben.dir / "streams.sqlite").unlink()
    with pytest.raises(Error, match="earlier checkpoint"):
        go_on(ben, 8, saved_at=6)
    assert go_on(ben, 8, saved_at=2) == first(8)


def test_lightning_goes_on_from_a_checkpoint_that_is_ahead_of_the_run(swarm_of, tmp_path):
    fit(swarm_of(None, "ada")[1], 5).save_checkpoint(tmp_path / "end.ckpt")
    _, ben = swarm_of(None, "ben")
    fit(ben, 2)
    assert fit(ben, 5, resume=tmp_path / "end.ckpt").model.weight.sum() == 5


def test_lightnings_short_accumulation_is_a_mean_too(swarm_of):
    swarm, ada = swarm_of(None, "ada")
    assert fit(ada, 2, accumulate_grad_batches=8).model.weight.tolist() == [1 / 8] * 8 + [1 / 4] * 4
    assert [(receipt.weight, receipt.loss) for receipt in swarm.receipts()] == [(8, 3), (4, 3)]


def test_an_accumulation_that_lightning_throws_away_weighs_nothing(swarm_of):
    class Cut(Module):
        def on_train_batch_start(self, _, index):
            return -1 if index == 3 else None

    swarm, ada = swarm_of(None, "ada")
    assert fit(ada, 2, Cut(), accumulate_grad_batches=2).model.weight.tolist() == first(2)
    assert [(receipt.weight, receipt.loss) for receipt in swarm.receipts()] == [(2, 3)] * 2


@pytest.mark.parametrize(("runs", "own", "options"), [(0.5, 0.1, {}), (None, 0.1, {}), (0.5, None, LOCAL)])
def test_lightnings_clipping_by_value_is_in_the_recipe(swarm_of, runs, own, options):
    _, ada = swarm_of(None, "ada")
    fit(ada, 2, options=options, gradient_clip_val=runs, gradient_clip_algorithm="value")
    with pytest.raises(WrongRecipe, match="max_grad_value"):
        fit(ada, 4, options=options, gradient_clip_val=own, gradient_clip_algorithm="value")


@pytest.mark.parametrize("hook", ["configure_gradient_clipping", "lr_scheduler_step"])
def test_a_modules_hook_that_no_replay_has_is_declined(swarm_of, hook):
    with pytest.raises(Error, match=hook):
        fit(swarm_of(None, "ada")[1], 1, type("Own", (Module,), {hook: lambda *_, **__: None})())


@pytest.mark.parametrize("reloads_every", [1, 2])
@pytest.mark.parametrize("loader", [torch.utils.data.DataLoader, Resumable])
def test_a_resumed_epoch_has_its_own_hook_and_loader(swarm_of, tmp_path, loader, reloads_every):
    class Sharded(Module):
        begun = None

        def train_dataloader(self):
            self.shard = self.current_epoch // reloads_every
            return loader(Stream())

        def on_train_epoch_start(self):
            self.begun = self.current_epoch

        def on_train_batch_end(self, _, batch, __):
            seen.append((self.begun, self.shard, int(batch["x"].argmax())))

        def on_train_epoch_end(self):
            if len(seen) % SIZE == 0:
                self.trainer.save_checkpoint(file)

    (_, ada), file, seen = swarm_of(None, "ada"), tmp_path / "last.ckpt", []
    for steps in (15, 28):
        settings = {"reload_dataloaders_every_n_epochs": reloads_every, **QUIET}
        trainer = lightning.Trainer(max_steps=steps, callbacks=[Callback(ada)], **settings)
        trainer.fit(Sharded(), ckpt_path=file if file.exists() else None)
    assert seen == [(step // SIZE, step // SIZE // reloads_every, step % SIZE) for step in range(28)]


def test_a_checkpoint_can_be_saved_after_a_validation(swarm_of, tmp_path):
    _, ada = swarm_of(None, "ada")
    trainer = fit(ada, 4, type("Validated", (Module,), {"validation_step": lambda *_: None})())
    trainer.validate(trainer.model, torch.utils.data.DataLoader(Stream()), verbose=False)
    trainer.save_checkpoint(file := tmp_path / "last.ckpt")
    assert fit(ada, 6, resume=file).model.weight.tolist() == first(6)
