"""Training with Lightning. docs/frameworks.md is the guide."""

import operator
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import lightning
import torch
from lightning.pytorch.utilities.model_helpers import is_overridden
from torch.utils._pytree import tree_leaves

from .errors import Error
from .lightning_streams import Reader, keep_streams_unread, restore_loop, streams_of
from .peer import Peer
from .torch.bookmark import IN_CHECKPOINTS, Bookmark, Place, trainer_index
from .torch.checkpoint import parameters_of
from .torch.method import Method, Outer, nesterov
from .torch.wrapper import Wrapper

TRANSFER_HOOKS = ("on_before_batch_transfer", "transfer_batch_to_device", "on_after_batch_transfer")
NOT_REPLAYED = "cannot be overridden, as a peer replays the steps that it has missed without Lightning"
HOW_TO_COUNT = 'say how to count them, as in Callback(peer, samples=lambda batch: len(batch["labels"]))'


class Callback(lightning.Callback):
    """Makes a `lightning.Trainer`'s steps the swarm's.

    `global_batch` counts samples. With `local_steps`, the trainer's steps are the local ones, and `outer` makes the
    outer optimizer of some parameters. `samples` counts those of a batch, where the script has a hand in making it.
    A run that goes on with another iterable dataset gives that a `dataset_name`. With None, no place is kept.
    """

    optimizer: Wrapper

    def __init__(
        self,
        peer: Peer,
        *,
        # Off by default, as its size is the researcher's to choose. Set it when trainers differ in speed: in a plain
        # loop, 65% of the compute counted in place of 18% (journal/67-a-global-batch.md).
        global_batch: float | None = None,
        # Off by default, as gradients are then taken at a guess of the weights. Turn it on when averaging is much of a
        # step: a plain loop reached a loss about a sixth sooner (journal/96-looking-ahead.md).
        overlap: bool = False,
        # Off by default, as it is another algorithm, with settings of its own. It averages once in so many steps: set
        # it when a round takes far longer than a batch. Its gain was not measured
        # (journal/66-overlap-and-local-steps.md).
        local_steps: int | None = None,
        outer: Outer = nesterov,
        samples: Callable[[Any], int] | None = None,
        dataset_name: str | None = "",
    ) -> None:
        self._method = Method(global_batch, overlap, local_steps, outer)
        self.peer, self._samples, self._loss = peer, 0, 0.0
        self._batch_size, self._batches, self._count = 0, 0, samples
        self._restored_counts: dict[str, int] = {}
        self._dataset_name = dataset_name
        self._saved_place: tuple[Place, int] | None = None  # the checkpoint's
        self._bookmark: Bookmark | None = None
        self._limit: float | None = None  # the trainer's `gradient_clip_val`, while the wrapper has it

    def setup(self, trainer: lightning.Trainer, module: Any, stage: str) -> None:
        if stage == "fit" and self._dataset_name is not None:
            self._saved_place = None
            keep_streams_unread(trainer)

    def on_save_checkpoint(self, trainer: lightning.Trainer, module: Any, checkpoint: dict[str, Any]) -> None:
        if self._bookmark:
            own, place = [self._dataset_name, trainer_index()], list(self._bookmark.place)
            saved = {"of": own, "place": place, "steps": self.optimizer.steps}
            checkpoint["loops"]["fit_loop"]["state_dict"][IN_CHECKPOINTS] = saved

    def on_load_checkpoint(self, trainer: lightning.Trainer, module: Any, checkpoint: dict[str, Any]) -> None:
        """Lightning restores these after `on_fit_start`, and would end at once if they had reached `max_steps`."""
        progress = checkpoint["loops"]["fit_loop"]["epoch_loop.automatic_optimization.optim_progress"]
        self._restored_counts = progress["optimizer"]["step"]["total"]
        saved = checkpoint["loops"]["fit_loop"]["state_dict"].get(IN_CHECKPOINTS)
        is_own = saved and saved["of"] == [self._dataset_name, trainer_index()]
        self._saved_place = (Place(*saved["place"]), saved.get("steps", 0)) if is_own else None

    def on_fit_start(self, trainer: lightning.Trainer, module: lightning.LightningModule) -> None:
        """Takes over all that a peer must repeat when it replays a step. No checkpoint's settings are loaded yet."""
        schedules = trainer.lr_scheduler_configs
        if len(trainer.optimizers) != 1 or len(schedules) > 1 or not module.automatic_optimization:
            raise Error(
                "use automatic optimization, with one optimizer and at most one scheduler: make one of several "
                "optimizers with swarmweave.torch.Joined(muon, adamw)"
            )
        if any((schedule.interval, schedule.frequency) != ("step", 1) for schedule in schedules):
            raise Error('give the scheduler "interval": "step", as an epoch is of another length on every peer')
        if trainer.world_size > 1:
            raise Error("a peer serves one process: start a peer and a trainer for each device")
        if is_overridden("configure_gradient_clipping", module):
            raise Error(f"configure_gradient_clipping {NOT_REPLAYED}: use gradient_clip_val, or an optimizer's hook")
        if schedules and is_overridden("lr_scheduler_step", module):
            raise Error(f"lr_scheduler_step {NOT_REPLAYED}: put its rule into the scheduler, as with LambdaLR")
        settings = {}
        optimizer, limit, trainer.gradient_clip_val = trainer.optimizers[0], trainer.gradient_clip_val or None, None
        self._limit = limit
        if limit and trainer.gradient_clip_algorithm == "value":
            weights, value, limit = list(module.parameters()), limit, None
            optimizer.register_step_pre_hook(lambda *_: torch.nn.utils.clip_grad_value_(weights, value))
            settings["max_grad_value"] = value
        scheduler = schedules[0].scheduler if schedules else None
        self.optimizer = self._method.wrap(
            self.peer, module, optimizer, scheduler, max_grad_norm=limit, max_steps=trainer.max_steps, settings=settings
        )
        self._restored_counts.update(ready=self.optimizer.updates, completed=self.optimizer.updates)
        trainer.optimizers = [self.optimizer]
        for schedule in schedules:
            schedule.scheduler = self.optimizer.scheduler

    def on_train_start(self, trainer: lightning.Trainer, *_: Any) -> None:
        self._follow(trainer)
        self._bookmark = None
        if self._dataset_name is not None and streams_of(trainer):
            first = self._saved_place or (Place(trainer.current_epoch), 0)
            self._bookmark = Bookmark(self.peer, self._dataset_name, self.optimizer, *first)
            Reader(trainer, self._bookmark, self._size).stand_in()
        else:
            restore_loop(trainer)

    def on_fit_end(self, trainer: lightning.Trainer, *_: Any) -> None:
        """Leaves the trainer as it was, for another `fit`."""
        trainer.gradient_clip_val, self._limit = self._limit or trainer.gradient_clip_val, None
        restore_loop(trainer)

    def on_exception(self, trainer: lightning.Trainer, *_: Any) -> None:
        self.on_fit_end(trainer)

    def on_train_epoch_start(self, trainer: lightning.Trainer, *_: Any) -> None:
        """Each epoch may have other loaders. No batch's shape tells what is a sample, so none is guessed from it."""
        if not self._count and (maker := _own_maker_of_batches(trainer)):
            raise Error(
                f"a batch weighs as many samples as it has, and those of {maker} may lie anywhere: {HOW_TO_COUNT}"
            )

    def on_train_batch_start(self, trainer: lightning.Trainer, module: Any, batch: Any, index: int) -> None:
        self._batch_size = self._size(batch)

    def _size(self, batch: Any) -> int:
        count = self._count(batch) if self._count else next(_stacked_lengths(batch), None)
        if count is None:
            raise Error(f"this batch shows no number of samples: {HOW_TO_COUNT}")
        return operator.index(count)

    def on_before_zero_grad(self, *_: Any) -> None:
        """An epoch may have ended amid an accumulation, whose gradients are now thrown away."""
        self._samples, self._batches, self._loss = 0, 0, 0.0

    def on_before_backward(self, trainer: lightning.Trainer, module: Any, loss: torch.Tensor) -> None:
        """The loss comes divided by the number of batches in a step, and multiplied by any scaler's scale."""
        self._samples += self._batch_size  # only now, as `training_step` may skip a batch
        self._batches += 1
        scaler = getattr(trainer.precision_plugin, "scaler", None)
        self._loss += loss.item() / (scaler.get_scale() if scaler else 1)

    def on_before_optimizer_step(self, trainer: lightning.Trainer, *_: Any) -> None:
        """Hands in a mean, though Lightning has divided by a whole step's batches where it has had fewer."""
        factor = trainer.accumulate_grad_batches / self._batches if self._batches else 1
        for weight in parameters_of(self.optimizer) if factor != 1 else ():
            if weight.grad is not None:
                weight.grad = weight.grad * factor
        self.optimizer.weight, self.optimizer.loss = self._samples, self._loss * factor if self._samples else None
        self._samples, self._batches, self._loss = 0, 0, 0.0
        if self._bookmark:
            self._bookmark.note()

    def on_train_batch_end(self, trainer: lightning.Trainer, *_: Any) -> None:
        self._follow(trainer)

    def _follow(self, trainer: lightning.Trainer) -> None:
        """Sets `global_step`, and so what `max_steps` and checkpoints go by, to the swarm's steps."""
        counts = trainer.fit_loop.epoch_loop.automatic_optimization.optim_progress.optimizer.step.total
        counts.ready = counts.completed = self.optimizer.updates


def _own_maker_of_batches(trainer: lightning.Trainer) -> str | None:
    """Names whatever shapes a batch besides torch's default collator."""
    if any(
        getattr(loader, "collate_fn", None) is not torch.utils.data.default_collate
        for loader in tree_leaves(trainer.train_dataloader)
    ):
        return "your own collator or loader"
    owners = [trainer.lightning_module, getattr(trainer, "datamodule", None)]
    return next((f"your {hook}" for hook in TRANSFER_HOOKS for owner in owners if is_overridden(hook, owner)), None)


def _stacked_lengths(batch: Any) -> Iterator[int]:
    """The default collator stacks numbers and tensors, and lists strings. Any other list is one of fields."""
    is_text = isinstance(batch, list | tuple) and batch and isinstance(batch[0], str | bytes)
    if is_text or isinstance(batch, torch.Tensor):
        yield len(batch)
    elif isinstance(batch, Mapping | list | tuple):
        for field in batch.values() if isinstance(batch, Mapping) else batch:
            yield from _stacked_lengths(field)
