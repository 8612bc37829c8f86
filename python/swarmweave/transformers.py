"""Training with Hugging Face's `Trainer`. docs/frameworks.md is the guide."""

import functools
import inspect
import itertools
import json
import re
import sys
from collections.abc import Iterator
from pathlib import Path
from types import CodeType
from typing import Any

import torch
import transformers

from .client import log
from .errors import Error
from .peer import Peer
from .torch import Sampler
from .torch.bookmark import IN_CHECKPOINTS, Bookmark, Place, trainer_index
from .torch.joined import join
from .torch.method import Method, Outer, nesterov
from .torch.wrapper import Wrapper

CHECKPOINT = re.compile(r"checkpoint-(\d+)")
WRITTEN_LAST = "trainer_state.json"
# If the base class stopped calling one of these, training would go on, but wrongly: each peer might clip for itself.
OVERRIDDEN = (
    *("_clip_grad_norm", "_get_output_dir", "_get_train_sampler", "_init_training_state", "_load_callback_state"),
    *("_save_checkpoint", "create_optimizer", "get_batch_samples", "set_initial_training_values", "training_step"),
)


def check_base(base: type) -> None:
    """Raises unless each overridden method is there, and can be reached from `train`."""
    reached, waiting = set(), ["train"]
    while waiting:
        name = waiting.pop()
        if name not in reached and inspect.isfunction(method := getattr(base, name, None)):
            reached.add(name)
            waiting += _names_in(inspect.unwrap(method).__code__)
    if missing := [name for name in OVERRIDDEN if name not in reached]:
        raise ImportError(
            f"the Trainer of transformers {transformers.__version__} no longer calls {', '.join(missing)}, by which "
            "swarmweave makes its steps the swarm's: upgrade swarmweave, or `pip install 'transformers<5.28'`"
        )


def _names_in(code: CodeType) -> list[str]:
    inner = (constant for constant in code.co_consts if isinstance(constant, CodeType))
    return [*code.co_names, *itertools.chain.from_iterable(map(_names_in, inner))]


check_base(transformers.Trainer)


class Trainer(transformers.Trainer):
    """A `transformers.Trainer` whose steps are the swarm's.

    `global_batch` counts labelled tokens if the model does, as language models do, and otherwise samples. With
    `local_steps`, the trainer's steps are the local ones, and `outer` makes the outer optimizer of some parameters.
    A run that goes on with another dataset gives that a `dataset_name`.

    For another trainer, name both as bases: `class Mine(swarmweave.transformers.Trainer, trl.SFTTrainer)`.
    """

    optimizer: Any
    lr_scheduler: Any

    def __init__(
        self,
        *arguments: Any,
        peer: Peer,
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
        dataset_name: str = "",
        **settings: Any,
    ) -> None:
        super().__init__(*arguments, **settings)
        self.optimizer, self.lr_scheduler = join(self.optimizer, self.lr_scheduler)
        if self.args.max_steps <= 0:
            raise Error("set max_steps: it counts the swarm's steps, and an epoch is of another length on every peer")
        if self.args.world_size > 1:
            raise Error("a peer serves one process: start a peer and a trainer for each device")
        self._stream: Iterator[Any] | None = None
        self._bookmark: Bookmark | None = None
        self._index = trainer_index()
        self.peer, self._method = peer, Method(global_batch, overlap, local_steps, outer)
        self.dataset_name, self._follower = dataset_name, _Follower(self)
        self.add_callback(self._follower)
        self._made_for_steps: int | None = None  # `max_steps`, unless the script gave the optimizer or the scheduler

    def train(self, resume_from_checkpoint: str | bool | None = None, *arguments: Any, **settings: Any) -> Any:
        """A new model, optimizer or `max_steps` takes a new wrapper, which the run's recipe may refuse."""
        if wrapper := self._follower.optimizer:
            is_kept = getattr(self.optimizer, "optimizer", self.optimizer) is wrapper  # accelerate wraps it in turn
            if is_kept and (self.model_init is not None or self._made_for_steps not in (None, self.args.max_steps)):
                self.optimizer, is_kept = None, False
            if not is_kept:
                self._follower.optimizer, self._created_lr_scheduler = None, False
                self.lr_scheduler = None if self.lr_scheduler is wrapper.scheduler else self.lr_scheduler
        return super().train(self._whole_checkpoint(resume_from_checkpoint), *arguments, **settings)

    def _whole_checkpoint(self, wanted: str | bool | None) -> str | None:
        """Passes over a checkpoint whose saving was interrupted. The run has all that training needs."""
        if not wanted:
            return None
        if wanted is True:
            return _last_whole(Path(self._get_output_dir(None))) or _last_whole(Path(self.args.output_dir))
        folder = Path(wanted)
        if not (CHECKPOINT.fullmatch(folder.name) and folder.is_dir()) or _is_whole(folder):
            return wanted
        log.warning("%s is half written, so it is passed over", folder)
        return _last_whole(folder.parent)

    def _get_output_dir(self, trial: Any) -> str:
        """A machine's trainers run one script, and would write to the same files at once."""
        return str(Path(super()._get_output_dir(trial), f"trainer-{self._index}" if self._index else ""))

    def _save_checkpoint(self, model: torch.nn.Module, trial: Any) -> None:
        # A step that is taken again is saved over its old checkpoint, which must not pass for whole meanwhile.
        Path(self._get_output_dir(trial), f"checkpoint-{self.state.global_step}", WRITTEN_LAST).unlink(missing_ok=True)
        place = self._bookmark.place if self._bookmark else self._first_place
        notes = {"of": [self.dataset_name, self._index], "steps": self.create_optimizer().steps}
        self.state.stateful_callbacks[IN_CHECKPOINTS] = place._asdict() | notes
        super()._save_checkpoint(model, trial)

    def create_optimizer(self, *arguments: Any, **settings: Any) -> Wrapper:
        if self._follower.optimizer is None:
            given = self.optimizer, self.lr_scheduler
            self._made_for_steps = self.args.max_steps if given == (None, None) else None
            optimizer = super().create_optimizer(*arguments, **settings)
            scheduler = self.create_scheduler(self.args.max_steps, optimizer)
            self.optimizer, self.lr_scheduler = given  # in case the run refuses them
            self.optimizer = self._follower.optimizer = self._method.wrap(
                self.peer,
                self.model,
                optimizer,
                scheduler,
                max_grad_norm=self.args.max_grad_norm or None,
                max_steps=self.args.max_steps,
            )
        self.lr_scheduler = self._follower.optimizer.scheduler
        return self._follower.optimizer

    def set_initial_training_values(self, *arguments: Any, **settings: Any) -> Any:
        """Lifts the limit on epochs, as nobody knows how many batches this peer will give to `max_steps` steps."""
        return sys.maxsize, *super().set_initial_training_values(*arguments, **settings)[1:]

    def get_batch_samples(
        self, epoch_iterator: Iterator[Any], *arguments: Any, **settings: Any
    ) -> tuple[list[Any], Any]:
        """Weighs a step as the trainer weighs its batches: by their labelled tokens, or else by their samples."""
        optimizer = self.create_optimizer()
        if optimizer.updates >= self.args.max_steps:  # the run was over when this peer came
            self.control.should_training_stop = True
            return [], None
        batches, tokens = super().get_batch_samples(self._stream or epoch_iterator, *arguments, **settings)
        optimizer.weight = float(sum(map(_samples, batches)) if tokens is None else tokens)
        optimizer.loss = None  # a scaler may have skipped the last step
        return batches, tokens

    def training_step(self, *arguments: Any, **settings: Any) -> torch.Tensor:
        loss: torch.Tensor = super().training_step(*arguments, **settings)  # this batch's part of the step's mean
        optimizer = self.create_optimizer()
        optimizer.loss = loss.detach() + (optimizer.loss or 0.0)
        return loss

    def _init_training_state(self, *arguments: Any, **settings: Any) -> Any:
        self._first_place, self._first_steps, self._counts_rows, self._bookmark = Place(), 0, False, None
        epochs, _ = super()._init_training_state(*arguments, **settings)
        self._stream = self._read_stream() if isinstance(self.train_dataset, torch.utils.data.IterableDataset) else None
        # The trainer would skip batches by the swarm's steps. Dealt samples are new, and a stream keeps its own place.
        return epochs, 0

    def _load_callback_state(self) -> None:
        """A checkpoint that has no place is taken to have had one batch in each step, as the trainer takes it."""
        samples = self.state.global_step * self.args.gradient_accumulation_steps * self.args.train_batch_size
        place = self.state.stateful_callbacks.pop(IN_CHECKPOINTS, {"samples": samples})
        own = [self.dataset_name, self._index]
        self._counts_rows = "epoch" in place and "of" not in place  # as an older release did
        if place.pop("of", own) == own:
            self._first_steps = place.pop("steps", 0)
            self._first_place = Place(**place)
        super()._load_callback_state()

    def _read_stream(self) -> Iterator[Any]:
        """Goes on from its place, also after `max_steps` batches, where the trainer would begin anew."""
        loader, bookmark, size = self.callback_handler.train_dataloader, None, _samples
        if not self.args.ignore_data_skip:
            optimizer = self.create_optimizer()
            bookmark = Bookmark(self.peer, self.dataset_name, optimizer, self._first_place, self._first_steps)
            if not (self._counts_rows and bookmark.place == self._first_place):
                size = functools.partial(_read_for, loader=loader)
        self._bookmark = bookmark
        for epoch in itertools.count(bookmark.first_epoch([loader]) if bookmark else 0):
            if hasattr(loader, "set_epoch"):
                loader.set_epoch(epoch)
            is_empty = True
            for batch in bookmark.read(epoch, loader, size) if bookmark else loader:
                is_empty = False
                yield batch
            if is_empty and not (bookmark and bookmark.fetched):
                return

    def _get_train_sampler(self, *arguments: Any, **settings: Any) -> torch.utils.data.Sampler[int]:
        own = super()._get_train_sampler(*arguments, **settings)
        if type(own) is not torch.utils.data.RandomSampler:
            raise Error(
                f"the swarm deals the samples at random, which would replace a {type(own).__name__}: leave "
                "train_sampling_strategy as it is, or draw the samples in an iterable dataset"
            )
        return Sampler(self.peer, len(own.data_source), seed=self.args.data_seed or 0, name=self.dataset_name)

    def _clip_grad_norm(self, model: torch.nn.Module) -> None:
        """The average is clipped instead, as one process would clip the whole batch's. Local steps clip their own."""


def _is_whole(checkpoint: Path) -> bool:
    try:
        return bool(json.loads((checkpoint / WRITTEN_LAST).read_bytes()))
    except (FileNotFoundError, ValueError):
        return False


def _last_whole(folder: Path) -> str | None:
    steps = {int(name[1]): path for path in folder.glob("*/") if (name := CHECKPOINT.fullmatch(path.name))}
    return next((str(steps[step]) for step in sorted(steps, reverse=True) if _is_whole(steps[step])), None)


def _samples(batch: Any) -> int:
    return transformers.trainer_pt_utils.find_batch_size(batch) or 1


def _read_for(batch: Any, loader: Any) -> int:
    """A collator may join samples in one row, or make several rows of one. Only an epoch's last batch can be short."""
    whole: int = getattr(loader, "batch_size", None) or _samples(batch)
    return min(whole, _samples(batch)) if getattr(loader, "end_of_dataloader", False) else whole


class _Follower(transformers.TrainerCallback):
    """Keeps the trainer's count of steps at the swarm's."""

    optimizer: Wrapper | None = None
    _counted = 0  # as the last batch began

    def __init__(self, trainer: Trainer) -> None:
        self._trainer = trainer

    def on_train_begin(self, *_: Any, **__: Any) -> None:
        self._follow(yet_to_count=0)

    def on_step_begin(self, _: Any, state: Any, *__: Any, **___: Any) -> None:
        self._counted = state.global_step

    def on_step_end(self, _: Any, state: Any, control: Any, **__: Any) -> None:
        """While gradients are gathered, the trainer would log, evaluate and save the same step after every batch."""
        if state.global_step == self._counted:
            control.should_log = control.should_evaluate = control.should_save = False

    def on_pre_optimizer_step(self, *_: Any, **__: Any) -> None:
        if bookmark := self._trainer._bookmark:
            bookmark.note()

    def on_optimizer_step(self, *_: Any, **__: Any) -> None:
        self._follow(yet_to_count=1)

    def _follow(self, yet_to_count: int) -> None:
        """The trainer divides its summed losses by the steps since two marks, so those must move along."""
        assert self.optimizer
        jump = self.optimizer.updates - yet_to_count - self._trainer.state.global_step
        self._trainer.state.global_step += jump
        self._trainer._globalstep_last_logged += jump
        self._trainer._initial_global_step += jump
