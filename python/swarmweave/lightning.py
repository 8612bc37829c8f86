"""Training with Lightning. docs/frameworks.md is the guide."""

import functools
from typing import Any

import lightning
import torch
from lightning.pytorch.utilities.data import extract_batch_size

from .errors import Error
from .peer import Peer
from .torch.counting import Counter
from .torch.method import Method, Outer, nesterov
from .torch.wrapper import Wrapper


class Callback(lightning.Callback):
    """Makes a `lightning.Trainer`'s steps the swarm's. It serves for one `fit`.

    `global_batch` counts samples. With `local_steps`, the trainer's steps are the local ones, and `outer` makes the
    outer optimizer of some parameters.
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
    ) -> None:
        self._method = Method(global_batch, overlap, local_steps, outer)
        self.peer, self._samples, self._loss = peer, 0, 0.0
        self._batch_size = 0
        self._counter: Counter | None = None

    def on_fit_start(self, trainer: lightning.Trainer, module: lightning.LightningModule) -> None:
        """Takes over all that a peer must repeat when it replays a step. No checkpoint's settings are loaded yet."""
        schedules = trainer.lr_scheduler_configs
        if len(trainer.optimizers) != 1 or len(schedules) > 1 or not module.automatic_optimization:
            raise Error("a run has one optimizer and at most one scheduler: use those, and automatic optimization")
        if any((schedule.interval, schedule.frequency) != ("step", 1) for schedule in schedules):
            raise Error('give the scheduler "interval": "step", as an epoch is of another length on every peer')
        if trainer.world_size > 1:
            raise Error("a peer serves one process: start a peer and a trainer for each device")
        optimizer, limit, trainer.gradient_clip_val = trainer.optimizers[0], trainer.gradient_clip_val or None, None
        if limit and trainer.gradient_clip_algorithm == "value":
            weights, value, limit = list(module.parameters()), limit, None
            optimizer.register_step_pre_hook(lambda *_: torch.nn.utils.clip_grad_value_(weights, value))
        scheduler = schedules[0].scheduler if schedules else None
        self.optimizer = self._method.wrap(
            self.peer, module, optimizer, scheduler, max_grad_norm=limit, max_steps=trainer.max_steps
        )
        trainer.optimizers = [self.optimizer]
        for schedule in schedules:
            schedule.scheduler = self.optimizer.scheduler

    def on_train_start(self, trainer: lightning.Trainer, *_: Any) -> None:
        self._follow(trainer)

    def on_train_batch_start(self, trainer: lightning.Trainer, module: Any, batch: Any, index: int) -> None:
        if not self._counter or self._counter.loader is not trainer.train_dataloader:
            self._counter = Counter(trainer.train_dataloader, functools.partial(_as_trained_on, trainer))
        count = self._counter.count(batch, index)
        self._batch_size = extract_batch_size(batch) if count is None else count

    def on_before_backward(self, trainer: lightning.Trainer, module: Any, loss: torch.Tensor) -> None:
        """The loss comes divided by the number of batches in a step, and multiplied by any scaler's scale."""
        self._samples += self._batch_size  # only now, as `training_step` may skip a batch
        scaler = getattr(trainer.precision_plugin, "scaler", None)
        self._loss += loss.item() / (scaler.get_scale() if scaler else 1)

    def on_before_optimizer_step(self, *_: Any) -> None:
        self.optimizer.loss, self._loss = self._loss if self._samples else None, 0.0
        self.optimizer.weight, self._samples = self._samples, 0

    def on_train_batch_end(self, trainer: lightning.Trainer, *_: Any) -> None:
        self._follow(trainer)

    def _follow(self, trainer: lightning.Trainer) -> None:
        """Sets `global_step`, and so what `max_steps` and checkpoints go by, to the swarm's steps."""
        counts = trainer.fit_loop.epoch_loop.automatic_optimization.optim_progress.optimizer.step.total
        counts.ready = counts.completed = self.optimizer.updates


def _as_trained_on(trainer: lightning.Trainer, batch: Any) -> Any:
    """Does what Lightning does to a batch before a callback sees it. A module's hooks may reshape it."""
    batch = trainer.lightning_module._on_before_batch_transfer(trainer.precision_plugin.convert_input(batch))
    return trainer.strategy.batch_to_device(batch)
