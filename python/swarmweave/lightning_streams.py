"""Has Lightning read streams by their bookmark, which alone says what is new: journal/355-one-reader-of-streams.md."""

import copy
import itertools
from collections.abc import Callable
from typing import Any

import lightning
import torch
from lightning.fabric.utilities.types import _Stateful
from lightning.pytorch.loops.fetchers import _PrefetchDataFetcher

from .errors import Error
from .peer import Peer
from .torch.bookmark import IN_CHECKPOINTS, Bookmark, Place, has_lasting_workers, trainer_index
from .torch.wrapper import Wrapper

STATES = "combined_loader"  # Lightning's key for those of the loaders


def streams_of(trainer: lightning.Trainer) -> list[Any]:
    combined: Any = trainer.fit_loop._combined_loader
    return [loader for loader in combined.flattened if _is_stream(loader)]


def _is_stream(loader: Any) -> bool:
    if hasattr(loader, "dataset"):
        return isinstance(loader.dataset, torch.utils.data.IterableDataset)
    return isinstance(loader, torch.utils.data.IterableDataset | _Stateful)


def forget_other_streams(restored: dict[str, Any], dataset: str) -> None:
    """Takes another dataset's or trainer's place out of a checkpoint, before Lightning gives it to the loaders."""
    if (saved := restored.get(IN_CHECKPOINTS)) and saved["of"] != [dataset, trainer_index()]:
        del restored[IN_CHECKPOINTS]
        restored.pop(STATES, None)


class Reader:
    """Stands between an epoch's loop and its fetcher for one `fit`, and sets the counts of epochs and batches."""

    _fetcher: Any

    def __init__(
        self,
        trainer: lightning.Trainer,
        peer: Peer,
        dataset: str,
        optimizer: Wrapper,
        size: Callable[[Any], int],
        restored: dict[str, Any],
    ) -> None:
        """`restored` is the state of the fit's loop in any checkpoint."""
        self._trainer, self._size, self._owner = trainer, size, [dataset, trainer_index()]
        self._loop: Any = trainer.fit_loop
        saved, progress = restored.get(IN_CHECKPOINTS), self._loop.epoch_loop.batch_progress
        left_at = Place(*saved["place"]) if saved else Place(trainer.current_epoch)
        self.bookmark = Bookmark(peer, dataset, optimizer, left_at)
        # Loaders that were given their states go on from the checkpoint. Others can only begin an epoch.
        self._are_stateful = all(isinstance(each, _Stateful) for each in streams_of(trainer))
        self._is_restored = STATES in restored and self._are_stateful
        self._place = left_at if self._is_restored else Place(self.bookmark.place.epoch)
        self._uncounted = progress.current.processed if self._is_restored and not progress.is_last_batch else 0
        self._states = restored.get(STATES)  # the loaders' at `_place`, if they have read further
        every = trainer.reload_dataloaders_every_n_epochs
        is_cut = isinstance(trainer.limit_train_batches, int) and not every
        self._spans_epochs = is_cut or any(map(has_lasting_workers, streams_of(trainer)))
        reloaded_in = self._loaded_in(self._place.epoch)
        opened_in = max(self.bookmark.first.epoch, 0 if saved else left_at.epoch, reloaded_in)
        self._earlier = range(opened_in, self._place.epoch if self._spans_epochs and not self._is_restored else 0)
        # The fetcher has read ahead in the checkpoint's epoch. An unbroken fit opens each anew, but for the first.
        self._has_left_first_epoch = max(left_at, self._place).epoch > 0
        if not self._place.samples:  # the epoch begins, with its hooks
            self._loop.reset_restart_stage()
        if self._place.epoch and every:
            self._reload_as_of(reloaded_in)
        _set(self._loop.epoch_progress.current, self._place.epoch)
        self._run, self._loop.epoch_loop.run = self._loop.epoch_loop.run, self._run_epoch

    def _reload_as_of(self, epoch: int) -> None:
        """The loaders were built for the checkpoint's epoch, and an unbroken fit would have them from this one."""
        if not self._is_restored or self._place == Place(epoch):
            _set(self._loop.epoch_progress.current, epoch)
            self._is_restored, self._uncounted, self._states = False, 0, None
            self._loop._last_train_dl_reload_epoch = -float("inf")
            self._loop.setup_data()
        self._loop._last_train_dl_reload_epoch = epoch

    def close(self) -> None:
        self._loop.epoch_loop.run = self._run

    def _run_epoch(self, fetcher: Any) -> None:
        if not isinstance(fetcher, _PrefetchDataFetcher):
            raise Error("no place can be kept in a stream that is read by dataloader_iter: give dataset_name=None")
        self._fetcher, self._place = fetcher, max(self._place, Place(self._trainer.current_epoch))
        self._skip_earlier_epochs()
        has_new_workers = not self._is_restored and self._open(self._place.epoch)
        is_reopened = self._loop.is_resuming and not self._is_restored and self._has_left_first_epoch
        if is_reopened or (has_new_workers and not self._place.epoch):  # the loop opens any other
            iter(self)
        self._loop.epoch_loop.restarting = False  # or it would count on from the checkpoint's batch
        self._run(self)

    def _open(self, epoch: int) -> bool:
        """Returns whether it has let new loaders' workers go, which started too early to have the epoch's seed."""
        self.bookmark.open(epoch, keeps_all=self._spans_epochs)
        new = streams_of(self._trainer) if epoch == self._loaded_in(epoch) else []
        for loader in filter(has_lasting_workers, new):
            loader._iterator = None
        return any(map(has_lasting_workers, new))

    def _loaded_in(self, epoch: int) -> int:
        every = self._trainer.reload_dataloaders_every_n_epochs
        return epoch - epoch % every if every else 0

    def _skip_earlier_epochs(self) -> None:
        """A stream may read on where `limit_train_batches` has cut it off, and its workers may draw on."""
        epochs, self._earlier = self._earlier, range(0)
        for epoch in epochs:
            if self._open(epoch) or epoch > epochs.start:  # the first is open
                iter(self._fetcher)
            for _ in itertools.takewhile(lambda index: index < self._trainer.num_training_batches, itertools.count()):
                if next(self._fetcher, None) is None:
                    break

    def __iter__(self) -> "Reader":
        iter(self._fetcher)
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
                batch = self._trainer.lightning_module._on_before_batch_transfer(batch)
                self.count(self._size(self._trainer.strategy.batch_to_device(batch)))

    fetched = 0  # the loop adds its count of batches to this, when that is 0

    @property
    def done(self) -> bool:
        return bool(self._fetcher.done)

    def _fetch(self) -> Any:
        fetcher, may_be_spent = self._fetcher, self._is_restored and not self._place.samples
        self._is_restored = False
        self._states = copy.deepcopy(fetcher.combined_loader._state_dicts()) if fetcher.batches else None
        try:
            with self.bookmark.generators.lent():
                return next(fetcher)
        except StopIteration:
            if not may_be_spent:  # by the epoch before
                raise
        iter(fetcher)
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


def _set(counts: Any, count: int) -> None:
    counts.ready = counts.started = counts.processed = counts.completed = count
