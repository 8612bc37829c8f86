"""Training with Hugging Face's `Trainer`. docs/frameworks.md is the guide."""

from typing import Any

import torch
import transformers

from .errors import Error
from .peer import Peer
from .torch import Optimizer, Sampler


class Trainer(transformers.Trainer):
    """A `transformers.Trainer` whose steps are the swarm's.

    For another trainer, name both as bases: `class Mine(swarmweave.transformers.Trainer, trl.SFTTrainer)`.
    """

    def __init__(self, *arguments: Any, peer: Peer, **settings: Any) -> None:
        super().__init__(*arguments, **settings)
        if self.args.max_steps <= 0:
            raise Error("set max_steps: it counts the swarm's steps, and an epoch is of another length on every peer")
        if self.args.world_size > 1:
            raise Error("a peer serves one process: start a peer and a trainer for each device")
        self.args.ignore_data_skip = True  # the samples that come after a resume are new anyway
        self.peer = peer
        self._follower = _Follower(self)
        self.add_callback(self._follower)

    def create_optimizer(self, *arguments: Any, **settings: Any) -> Optimizer:
        if self._follower.optimizer is None:
            optimizer = super().create_optimizer(*arguments, **settings)
            scheduler = self.create_scheduler(self.args.max_steps, optimizer)
            self.optimizer = self._follower.optimizer = Optimizer(
                self.peer, self.model, optimizer, scheduler, max_grad_norm=self.args.max_grad_norm or None
            )
        self.lr_scheduler = self._follower.optimizer.scheduler
        return self._follower.optimizer

    def get_batch_samples(self, *arguments: Any, **settings: Any) -> tuple[list[Any], Any]:
        """Weighs a step as the trainer weighs its batches: by their labelled tokens, or else by their samples."""
        optimizer = self.create_optimizer()
        if optimizer.steps >= self.args.max_steps:  # the run was over when this peer came
            self.control.should_training_stop = True
            return [], None
        batches, tokens = super().get_batch_samples(*arguments, **settings)
        samples = sum(transformers.trainer_pt_utils.find_batch_size(batch) or 1 for batch in batches)
        optimizer.weight = float(samples if tokens is None else tokens)
        optimizer.loss = None  # a scaler may have skipped the last step
        return batches, tokens

    def training_step(self, *arguments: Any, **settings: Any) -> torch.Tensor:
        loss: torch.Tensor = super().training_step(*arguments, **settings)  # this batch's part of the step's mean
        optimizer = self.create_optimizer()
        optimizer.loss = loss.detach() + (optimizer.loss or 0.0)
        return loss

    def _get_train_sampler(self, *arguments: Any, **settings: Any) -> torch.utils.data.Sampler[int]:
        if self.args.train_sampling_strategy != "random":
            raise Error("the swarm deals the samples at random: leave train_sampling_strategy as it is")
        size = len(super()._get_train_sampler(*arguments, **settings))
        return Sampler(self.peer, size, seed=self.args.data_seed or 0)

    def _clip_grad_norm(self, model: torch.nn.Module) -> None:
        """The average is clipped instead, as one process would clip the whole batch's gradient."""


class _Follower(transformers.TrainerCallback):
    """Keeps the trainer's count of steps at the swarm's."""

    optimizer: Optimizer | None = None

    def __init__(self, trainer: Trainer) -> None:
        self._trainer = trainer

    def on_train_begin(self, *_: Any, **__: Any) -> None:
        self._follow(yet_to_count=0)

    def on_optimizer_step(self, *_: Any, **__: Any) -> None:
        self._follow(yet_to_count=1)

    def _follow(self, yet_to_count: int) -> None:
        """The trainer divides its summed losses by the steps since two marks, so those must move along."""
        assert self.optimizer
        jump = self.optimizer.steps - yet_to_count - self._trainer.state.global_step
        self._trainer.state.global_step += jump
        self._trainer._globalstep_last_logged += jump
        self._trainer._initial_global_step += jump
