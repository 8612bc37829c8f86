"""Frameworks bring their own accumulation, clipping, schedulers, mixed precision and checkpoints."""

import copy
import math
import subprocess
import sys
from pathlib import Path

import pytest
import torch

from swarmweave import Error
from swarmweave.torch import Optimizer
from swarmweave.torch.method import Method, nesterov


@pytest.mark.parametrize("framework", ["trainer", "accelerate", "lightning"])
def test_a_framework_matches_one_process_through_a_kill_a_resume_and_a_late_join(framework):
    example = Path(__file__).parents[2] / "examples" / "frameworks.py"
    subprocess.run([sys.executable, example, framework], check=True)  # --mixed rounds too much to show small faults


@pytest.mark.parametrize("option", [{"global_batch": 16, "overlap": True}, {"local_steps": 3}], ids=str)
@pytest.mark.parametrize("framework", ["trainer", "accelerate", "lightning"])
def test_a_framework_gathers_with_overlap_or_takes_local_steps(swarm_of, framework, option):
    import frameworks

    swarm, ada = swarm_of(None, "ada")
    way = frameworks.Way(steps=4, **option)
    assert frameworks.distance([frameworks.volunteer(ada, framework, way, "ada", awaited=1)], swarm, way) < 1e-5
    assert len(swarm.receipts()) == 4
    assert len(frameworks.noted(swarm, "ada", 1)) == option.get("local_steps", 4)


def test_a_trainer_that_gathers_outlasts_its_data_and_logs_and_saves_each_step_once(swarm_of, tmp_path):
    import transformers

    import frameworks
    from swarmweave.transformers import Trainer

    class Note(transformers.TrainerCallback):
        def on_save(self, args, state, control, **_):
            saved.append(state.global_step)

    (_, ada), saved = swarm_of(None, "ada"), []
    args = transformers.TrainingArguments(tmp_path, max_steps=4, logging_steps=1, save_steps=2, use_cpu=True)
    trainer = Trainer(
        frameworks.new_model(0), args, train_dataset=frameworks.DATA[:16], callbacks=[Note], peer=ada, global_batch=600
    )
    trainer.train()
    losses = {entry["step"]: entry["loss"] for entry in trainer.state.log_history if "loss" in entry}
    assert losses == pytest.approx(dict.fromkeys([1, 2, 3, 4], math.log(256)), rel=0.05)
    assert saved == [2, 4]


@pytest.mark.parametrize(
    ("options", "max_steps", "advice"),
    [
        ((8, False, 2), 4, "choose global_batch or local_steps"),
        ((None, True, None), -1, "set max_steps"),
        ((None, False, 3), 4, "a multiple of local_steps"),
    ],
)
def test_options_that_make_no_sense_are_declined(options, max_steps, advice):
    with pytest.raises(Error, match=advice):
        Method(*options, nesterov).wrap(None, None, None, None, max_grad_norm=None, max_steps=max_steps)


@pytest.mark.parametrize("fused", [False, True])
def test_a_grad_scaler_hands_in_unscaled_gradients_and_none_that_overflowed(swarm_of, fused):
    _, ada = swarm_of(None, "ada")
    model = torch.nn.Linear(4, 1)
    alone = copy.deepcopy(model)
    wrapped = Optimizer(ada, model, torch.optim.SGD(model.parameters(), lr=0.1, fused=fused))
    for module, optimizer in [(model, wrapped), (alone, torch.optim.SGD(alone.parameters(), lr=0.1))]:
        scaler = torch.amp.GradScaler("cpu", init_scale=2.0**17)  # float16 overflows twice
        for _ in range(5):
            optimizer.zero_grad()
            with torch.autocast("cpu", torch.float16):
                loss = module(torch.ones(4)).float().sum()
            scaler.scale(loss).backward()
            scaler.step(optimizer)
            scaler.update()
    assert wrapped.steps == 3
    torch.testing.assert_close(model.state_dict(), alone.state_dict())


def test_an_old_checkpoint_gives_way_to_the_runs_state(swarm_of):
    _, ada = swarm_of(None, "ada")
    model = torch.nn.Linear(4, 1)
    inner = torch.optim.AdamW(model.parameters())
    optimizer = Optimizer(ada, model, inner, torch.optim.lr_scheduler.ExponentialLR(inner, 0.5))
    loaders, checkpoints = [model, optimizer, optimizer.scheduler], []
    for _ in range(3):
        model(torch.ones(4)).sum().backward()
        optimizer.step()
        optimizer.scheduler.step()
        checkpoints.append(copy.deepcopy([loader.state_dict() for loader in loaders]))
    for loader, old in zip(loaders, checkpoints[0], strict=True):
        loader.load_state_dict(old)
    torch.testing.assert_close(model.state_dict(), checkpoints[-1][0], rtol=0, atol=0)
    torch.testing.assert_close(optimizer.state_dict()["state"], checkpoints[-1][1]["state"], rtol=0, atol=0)
    assert model.weight.grad is None
    assert optimizer.scheduler.get_last_lr() == [0.001 / 8]


def test_a_trainer_that_joins_logs_its_own_losses_and_takes_no_step_past_the_end(swarm_of, tmp_path):
    import transformers

    import frameworks
    from swarmweave.transformers import Trainer

    class Leave(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            control.should_training_stop |= state.global_step == 6

    def train():
        args = transformers.TrainingArguments(tmp_path, max_steps=8, logging_steps=1, use_cpu=True, save_strategy="no")
        trainer = Trainer(frameworks.new_model(0), args, train_dataset=frameworks.DATA, callbacks=[Leave], peer=ada)
        trainer.train()
        return {entry["step"]: entry["loss"] for entry in trainer.state.log_history if "loss" in entry}

    swarm, ada = swarm_of(None, "ada")
    first, late, too_late = train(), train(), train()
    assert late == pytest.approx({7: first[6], 8: first[6]}, rel=0.1)
    assert (too_late, len(swarm.receipts())) == ({}, 8)


def test_lightning_clips_the_average_by_value_and_declines_a_schedule_of_epochs(swarm_of):
    import lightning

    from swarmweave.lightning import Callback

    class Module(lightning.LightningModule):
        def __init__(self, interval):
            super().__init__()
            self.weight, self.interval = torch.nn.Parameter(torch.zeros(2)), interval

        def training_step(self, batch):
            return (self.weight * batch).sum()

        def configure_optimizers(self):
            optimizer = torch.optim.SGD(self.parameters(), lr=1)
            return [optimizer], [
                {"scheduler": torch.optim.lr_scheduler.StepLR(optimizer, 9), "interval": self.interval}
            ]

    def fit(module):
        clipping = {"gradient_clip_val": 1, "gradient_clip_algorithm": "value"}
        quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
        trainer = lightning.Trainer(max_steps=2, callbacks=[Callback(ada)], accelerator="cpu", **clipping, **quiet)
        trainer.fit(module, torch.utils.data.DataLoader(torch.tensor([[5, 0.5]] * 3)))
        return module.weight.tolist()

    _, ada = swarm_of(None, "ada")
    with pytest.raises(Error, match='"interval": "step"'):
        fit(Module("epoch"))
    assert fit(Module("step")) == fit(Module("step")) == [-2, -1]  # the second comes when the run is over


def test_a_batch_that_lightning_skips_has_no_weight(swarm_of):
    import lightning

    from swarmweave.lightning import Callback

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(2))

        def training_step(self, batch, batch_idx):
            return None if batch_idx in (1, 2, 3) else (self.weight * batch).sum()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    swarm, ada = swarm_of(None, "ada")
    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False, "accelerator": "cpu"}
    trainer = lightning.Trainer(max_steps=3, accumulate_grad_batches=2, callbacks=[Callback(ada)], **quiet)
    trainer.fit(Module(), torch.utils.data.DataLoader(torch.ones(60, 2), 5))
    assert [receipt.weight for receipt in swarm.receipts()] == [5, 0, 10, 10]  # the abort is none of the 3


def weights_in_lightning(swarm_of, loader, hook=None, **options):
    import lightning

    from swarmweave.lightning import Callback

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(2))

        def training_step(self, batch):
            return self.weight.sum()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    if hook:
        setattr(Module, hook, lambda _, batch, *__, **___: batch.T)
    swarm, ada = swarm_of(None, "ada")
    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False, "accelerator": "cpu"}
    lightning.Trainer(max_steps=3, callbacks=[Callback(ada, **options)], **quiet).fit(Module(), loader)
    return [receipt.weight for receipt in swarm.receipts()]


class Stream(torch.utils.data.IterableDataset):
    def __init__(self, samples):
        self.samples = samples

    def __iter__(self):
        return iter(self.samples)


@pytest.mark.parametrize(
    "sample",
    [torch.ones(2, 2), (torch.ones(5), torch.ones(5)), {"none": [], "x": [1, 2]}, ("question", "answer")],
    ids=["a tensor", "like fields", "nested fields", "strings"],
)
def test_lightning_counts_what_the_default_collator_has_stacked(swarm_of, sample):
    assert weights_in_lightning(swarm_of, torch.utils.data.DataLoader(Stream([sample] * 3), 2)) == [2, 1, 2]


def test_and_of_several_loaders_the_first(swarm_of):
    loaders = {name: torch.utils.data.DataLoader(torch.ones(30, 2), size) for name, size in [("a", 3), ("b", 5)]}
    assert weights_in_lightning(swarm_of, loaders) == [3, 3, 3]


def sound(samples):
    return torch.utils.data.default_collate([sample for sample in samples if sample[0].all()])


def pairs(*is_sound):
    return [(torch.full([5], flag), torch.ones(5)) for flag in is_sound]


@pytest.mark.parametrize(
    ("loader", "hook"),
    [
        (torch.utils.data.DataLoader(pairs(0, 1, 1, 1), 2, collate_fn=sound), None),
        (torch.utils.data.DataLoader(torch.ones(9, 3, 2), batch_size=None), None),
        (torch.utils.data.DataLoader(torch.ones(9, 3), 2), "on_after_batch_transfer"),
    ],
    ids=["a collator", "a dataset of batches", "a hook"],
)
def test_any_other_batch_is_declined(swarm_of, loader, hook):
    with pytest.raises(Error, match=f"those of your {hook or 'own collator'}.* samples=lambda"):
        weights_in_lightning(swarm_of, loader, hook)


def test_unless_the_script_counts_it_and_then_a_stream_that_cannot_begin_again_loses_nothing(swarm_of):
    loader = torch.utils.data.DataLoader(Stream(iter(pairs(0, 1, 1, 1, 1, 0))), 2, collate_fn=sound)
    assert weights_in_lightning(swarm_of, loader, samples=lambda batch: len(batch[1])) == [1, 2, 1]


def test_the_guides_loop_for_accelerate_tests_the_step_before_it_takes_one():
    guide = (Path(__file__).parents[2] / "docs" / "frameworks.md").read_text()
    assert guide.index("if swarm.steps >=") < guide.index("with accelerator.accumulate")
