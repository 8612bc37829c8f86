"""Has Lightning read streams by their bookmark, which alone says what is new: journal/355-one-reader-of-streams.md."""

import contextlib
import copy
import functools
import itertools
from collections.abc import Callable
from typing import Any

import lightning
import torch
from lightning.fabric.utilities.types import _Stateful
from lightning.pytorch.loops.fetchers import _PrefetchDataFetcher

from .client import log
from .errors import Error
from .peer import Peer
from .torch.bookmark import IN_CHECKPOINTS, Bookmark, Order, Place, may_remember, note_training, trainer_index
from .torch.wrapper import Wrapper

STATES = "combined_loader"  # Lightning's key for those of the loaders
# These stand for epochs: the first one's reading before its hooks, which may set a seed, and the end of that.
BUILDING, BUILT = -1, -2
SPARE_SAMPLES = 10_000  # for an epoch that is shorter than a step, and so may have no mark


def streams_of(trainer: lightning.Trainer) -> list[Any]:
    combined: Any = trainer.fit_loop._combined_loader
    return [loader for loader in ([] if combined is None else combined.flattened) if _is_stream(loader)]


def _is_stream(loader: Any) -> bool:
    if hasattr(loader, "dataset"):
        return isinstance(loader.dataset, torch.utils.data.IterableDataset)
    return isinstance(loader, torch.utils.data.IterableDataset | _Stateful)


def forget_other_streams(restored: dict[str, Any], dataset: str) -> None:
    """Takes another dataset's or trainer's place out of a checkpoint, before Lightning gives it to the loaders."""
    if (saved := restored.get(IN_CHECKPOINTS)) and saved["of"] != [dataset, trainer_index()]:
        del restored[IN_CHECKPOINTS]
        restored.pop(STATES, None)


class Opener:
    """Lightning begins to read its loaders as it builds them, before any hook. This opens their epoch first."""

    def __init__(self, trainer: lightning.Trainer, peer: Peer, dataset: str) -> None:
        self._trainer, self.peer, self.dataset = trainer, peer, dataset
        self._loop: Any = trainer.fit_loop
        self._reading = contextlib.ExitStack()
        self.restored: dict[str, Any] = {}  # the state of the fit's loop in any checkpoint
        self.has_wound = False  # a restored loader has drawn its way to its place in the first epoch
        self._loop.setup_data, self._loop._load_combined_loader_states = self._build, self._open

    def close(self) -> None:
        for name in ("setup_data", "_load_combined_loader_states"):
            vars(self._loop).pop(name, None)

    @functools.cached_property
    def order(self) -> Order:
        return Order(self.peer, self.dataset)

    def left_at(self) -> Place:
        saved = self.restored.get(IN_CHECKPOINTS)
        return Place(*saved["place"]) if saved else Place(self._trainer.current_epoch)

    def _build(self) -> None:
        loop = self._loop
        if loop._data_fetcher and loop._combined_loader_states_to_load and streams_of(self._trainer):
            loop._data_fetcher.teardown()  # `estimated_stepping_batches` has had them built with no states
            loop._combined_loader = None
        with self._reading:
            type(loop).setup_data(loop)

    def _open(self) -> None:
        """Comes between the building and the reading."""
        loop = self._loop
        if not streams_of(self._trainer):
            type(loop)._load_combined_loader_states(loop)
            return
        states, loop._combined_loader_states_to_load = loop._combined_loader_states_to_load, []
        self.order.open(epoch := (self.left_at().epoch if states else 0) or BUILDING)
        self._reading.enter_context(self.order.generators.lent())
        if epoch == BUILDING:
            self._reading.callback(self._note_winding, is_restored=bool(states))
        if states:  # Lightning would leave them out between epochs
            loop._combined_loader._load_state_dicts(states)

    def _note_winding(self, *, is_restored: bool) -> None:
        self.has_wound = not self.order.is_as_at_first(BUILT) and is_restored


class Reader:
    """Stands between an epoch's loop and its fetcher for one `fit`, and sets the counts of epochs and batches."""

    def __init__(
        self, trainer: lightning.Trainer, opener: Opener, optimizer: Wrapper, size: Callable[[Any], int]
    ) -> None:
        self._trainer, self._size, self._owner = trainer, size, [opener.dataset, trainer_index()]
        self._loop: Any = trainer.fit_loop
        if not isinstance(self._fetcher, _PrefetchDataFetcher):
            raise Error("no place can be kept in a stream that is read by dataloader_iter: give dataset_name=None")
        restored, left_at, progress = opener.restored, opener.left_at(), self._loop.epoch_loop.batch_progress
        self.bookmark, self._order = Bookmark(opener.peer, opener.dataset, optimizer, left_at), opener.order
        self._has_wound = opener.has_wound
        # Loaders that were given their states go on from the checkpoint. Others can only begin an epoch.
        self._are_stateful = all(isinstance(each, _Stateful) for each in streams_of(trainer))
        self._is_restored = STATES in restored and self._are_stateful
        self._place = left_at if self._is_restored else Place(self.bookmark.place.epoch)
        self._uncounted = progress.current.processed if self._is_restored and not progress.is_last_batch else 0
        self._states = restored.get(STATES)  # the loaders' at `_place`, if they have read further
        every = trainer.reload_dataloaders_every_n_epochs
        spans_epochs = any(map(may_remember, streams_of(trainer)))
        reloaded_in = self._loaded_in(self._place.epoch)
        opened_in = max(self.bookmark.first.epoch, 0 if IN_CHECKPOINTS in restored else left_at.epoch, reloaded_in)
        self._earlier = range(opened_in, self._place.epoch if spans_epochs and not self._is_restored else 0)
        # An unbroken fit begins each epoch anew after its hooks, but for the first.
        self._begun: int | None = left_at.epoch if self._is_restored else 0
        if left_at.epoch and not self._place.epoch:  # the fetcher has begun while the trainer showed another
            self._begun = None
        if not self._place.samples:  # the epoch begins, with its hooks
            self._loop.reset_restart_stage()
        if self._place.epoch and every:
            self._reload_as_of(reloaded_in)
        _set(self._loop.epoch_progress.current, self._place.epoch)
        self._run, self._loop.epoch_loop.run = self._loop.epoch_loop.run, self._run_epoch
        self._announce, self._loop.on_advance_start = self._loop.on_advance_start, self._announce_epoch

    def _reload_as_of(self, epoch: int) -> None:
        """The loaders were built for the checkpoint's epoch, and an unbroken fit would have them from this one."""
        if not self._is_restored or self._place == Place(epoch):
            _set(self._loop.epoch_progress.current, epoch)
            self._is_restored, self._uncounted, self._states, self._begun = False, 0, None, None
            self._loop._last_train_dl_reload_epoch = -float("inf")
            self._loop.setup_data()
        self._loop._last_train_dl_reload_epoch = epoch

    def close(self) -> None:
        self._loop.epoch_loop.run, self._loop.on_advance_start = self._run, self._announce

    @property
    def _fetcher(self) -> Any:
        return self._loop._data_fetcher

    def _announce_epoch(self) -> None:
        self._skip_earlier_epochs()  # before this one's hooks, which may seed the stream
        self._announce()

    def _run_epoch(self, _: Any) -> None:
        self._place = max(self._place, Place(self._trainer.current_epoch))
        self._begin(self._place.epoch)
        for loader in streams_of(self._trainer):
            note_training(loader)
        self._loop.epoch_loop.restarting = False  # or it would count on from the checkpoint's batch
        self._run(self)
        self._order.epoch_read = self._trainer.current_epoch

    def _begin(self, epoch: int) -> None:
        if epoch != self._begun:
            self._open(epoch)
        if not epoch and not (self._is_restored and self._has_wound):
            self._order.open(0)

    def _open(self, epoch: int) -> None:
        if epoch != self._begun and (epoch == self._loaded_in(epoch) or epoch != self._order.epoch_read + 1):
            for loader in streams_of(self._trainer):
                if getattr(loader, "persistent_workers", False):
                    loader._iterator = None  # a new loader's workers have started too early to have the epoch's seed
        self._begun = epoch
        self._order.open(epoch or BUILDING)
        with self._order.generators.lent():
            iter(self._fetcher)

    def _loaded_in(self, epoch: int) -> int:
        every = self._trainer.reload_dataloaders_every_n_epochs
        return epoch - epoch % every if every else 0

    def _skip_earlier_epochs(self) -> None:
        """A stream may read on where `limit_train_batches` has cut it off, and its own generators may draw on."""
        epochs, self._earlier = self._earlier, range(0)
        try:
            most = 2 * self.bookmark.furthest() + SPARE_SAMPLES if epochs else 0  # an end is near a mark
            all(self._skip(epoch, most) for epoch in epochs)
        except Exception as error:
            log.warning("the earlier epochs cannot be read without their hooks, so they are left out: %r", error)

    def _skip(self, epoch: int, most: int) -> bool:
        """Returns whether it has found the end. A hook or a former limit may have cut an endless epoch short."""
        self._begin(epoch)
        samples = 0
        with self._order.generators.lent():
            for index in itertools.count():
                if index >= self._trainer.num_training_batches or not (got := next(self._fetcher, ())):
                    break
                samples += self._samples(got[0]) if self._fetcher.length is None else 0
                if samples > most and not self.done:
                    return False
        self._order.epoch_read = epoch
        return True

    def _samples(self, batch: Any) -> int:
        if batch is None:
            return 0
        batch = self._trainer.lightning_module._on_before_batch_transfer(batch)
        return self._size(self._trainer.strategy.batch_to_device(batch))

    def __iter__(self) -> "Reader":
        return self

    def __next__(self) -> Any:
        fetcher, counts = self._fetcher, self._loop.epoch_loop.batch_progress.current
        fetcher.fetched += self._uncounted
        _set(counts, counts.ready + self._uncounted)
        self._uncounted = 0
        while True:
            batch, *indices = self._fetch()
            if not self.bookmark.is_past(self._place):
                return batch, *indices
            _set(counts, counts.ready + 1)
            if batch is not None:
                self.count(self._samples(batch))

    fetched = 0  # the loop adds its count of batches to this, when that is 0

    @property
    def done(self) -> bool:
        return bool(self._fetcher.done)

    def _fetch(self) -> Any:
        fetcher, may_be_spent = self._fetcher, self._is_restored and not self._place.samples
        self._is_restored = False
        try:
            with self._order.generators.lent():
                self._states = copy.deepcopy(fetcher.combined_loader._state_dicts()) if fetcher.batches else None
                return next(fetcher)
        except StopIteration:
            if not may_be_spent:  # by the epoch before
                raise
        self._open(self._place.epoch)
        return self._fetch()

    def count(self, samples: int) -> None:
        """Moves past the batch that was fetched last."""
        epoch, before = self._place
        self._place = Place(epoch + 1) if self.done else Place(epoch, before + samples)
        self.bookmark.advance(self._place)

    def save(self, state: dict[str, Any]) -> None:
        """Completes the state of the fit's loop, in a checkpoint."""
        state[IN_CHECKPOINTS] = {"of": self._owner, "place": list(self._place)}
        if not self._are_stateful:
            state.pop(STATES, None)  # all begin the epoch again together
        elif self._states:
            state[STATES] = self._states
        elif STATES in state and self._place.samples:  # Lightning's have the model's generators, as a new epoch does
            with copy.copy(self._order.generators).lent():  # a copy, so that saving changes no later draw
                state[STATES] = self._loop._combined_loader._state_dicts()


def _set(counts: Any, count: int) -> None:
    counts.ready = counts.started = counts.processed = counts.completed = count
