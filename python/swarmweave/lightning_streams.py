"""Has Lightning read streams by their bookmark, which alone says what is new.

This uses Lightning's private loop, so pyproject.toml pins its minor version.
"""

import itertools
from collections.abc import Callable, Iterator
from typing import Any

import lightning
import torch
from lightning.fabric.utilities.types import _Stateful
from lightning.pytorch.loops.fetchers import _PrefetchDataFetcher

from .errors import Error
from .torch.bookmark import Bookmark


def streams_of(trainer: lightning.Trainer) -> list[Any]:
    combined: Any = trainer.fit_loop._combined_loader
    return [loader for loader in ([] if combined is None else combined.flattened) if _is_stream(loader)]


def _is_stream(loader: Any) -> bool:
    if hasattr(loader, "dataset"):
        return isinstance(loader.dataset, torch.utils.data.IterableDataset)
    return isinstance(loader, torch.utils.data.IterableDataset | _Stateful)


def keep_streams_unread(trainer: lightning.Trainer) -> None:
    """Lightning restores its loaders and begins to read them as it builds them. A stream must wait for its epoch."""
    loop: Any = trainer.fit_loop
    loaders: list[Any] = []

    def hide() -> None:  # it comes between the building and the reading
        if streams_of(trainer):
            loaders.extend(loop._combined_loader.flattened)
            loop._combined_loader._flattened = [_Unread(loader) for loader in loaders]
        else:
            type(loop)._load_combined_loader_states(loop)

    def build() -> None:
        try:
            type(loop).setup_data(loop)
        finally:
            if loaders:
                loop._combined_loader._flattened, loaders[:] = list(loaders), []

    loop.setup_data, loop._load_combined_loader_states = build, hide


def restore_loop(trainer: lightning.Trainer) -> None:
    """Undoes `keep_streams_unread` and any `Reader`."""
    for name in ("setup_data", "_load_combined_loader_states", "on_advance_start"):
        vars(trainer.fit_loop).pop(name, None)
    vars(trainer.fit_loop.epoch_loop).pop("run", None)


class _Unread:
    """Has a loader's length, and no batches."""

    def __init__(self, loader: Any) -> None:
        self._loader = loader

    def __len__(self) -> int:
        return len(self._loader)

    def __iter__(self) -> Iterator[Any]:
        return iter(())


class Reader:
    """Stands between an epoch's loop and its fetcher for one `fit`, and sets the counts of epochs and batches."""

    fetched = 0  # the loop adds its count of batches to this, when that is 0

    def __init__(self, trainer: lightning.Trainer, bookmark: Bookmark, size: Callable[[Any], int]) -> None:
        self._trainer, self._bookmark, self._size = trainer, bookmark, size
        self._loop: Any = trainer.fit_loop
        self._batches: Iterator[Any] = iter(())

    def stand_in(self) -> None:
        trainer, bookmark = self._trainer, self._bookmark
        if not isinstance(self._loop._data_fetcher, _PrefetchDataFetcher):
            raise Error("no place can be kept in a stream that is read by dataloader_iter: give dataset_name=None")
        self._loop._combined_loader.reset()  # workers that an earlier hook has started lack the epoch's seed
        epoch = bookmark.first_epoch(streams_of(trainer))
        if every := trainer.reload_dataloaders_every_n_epochs:
            loaded_in = bookmark.place.epoch - bookmark.place.epoch % every
            self._reload_as_of(loaded_in)
            epoch = max(epoch, loaded_in)
        _set(self._loop.epoch_progress.current, epoch)
        self._loop.reset_restart_stage()  # whatever a checkpoint says, the epoch begins, with its hooks
        self._loop.on_advance_start, self._loop.epoch_loop.run = self._begin_epoch, self._run_epoch

    def _reload_as_of(self, epoch: int) -> None:
        if self._loop._last_train_dl_reload_epoch != epoch:
            _set(self._loop.epoch_progress.current, epoch)
            self._loop._last_train_dl_reload_epoch = -float("inf")
            self._loop.setup_data()

    def _begin_epoch(self) -> None:
        """An epoch with no new batch is only begun and checked, as the hooks at its end would expect some."""
        loop = self._loop
        while True:
            type(loop).on_advance_start(loop)
            batches = self._bookmark.read(self._trainer.current_epoch, loop._data_fetcher, self._samples, self._data)
            first = list(itertools.islice(batches, 1))
            if first or not self._bookmark.fetched:
                self._batches = itertools.chain(first, batches)
                return
            loop.epoch_progress.increment_processed()
            loop.epoch_progress.increment_completed()
            if loop.done:
                raise StopIteration  # which ends the fit

    def _run_epoch(self, _: Any) -> None:
        epoch_loop = self._loop.epoch_loop
        epoch_loop.restarting = False  # or it would count on from the checkpoint's batch
        type(epoch_loop).run(epoch_loop, self)

    def _data(self, fetched: Any) -> list[Any]:
        """Another loader may be dealt its samples, which are new at each start."""
        combined = self._loop._combined_loader
        batches = zip(combined.flattened, combined._spec.flatten_up_to(fetched[0]), strict=True)
        return [batch for loader, batch in batches if _is_stream(loader)]

    def _samples(self, fetched: Any) -> int:
        if fetched[0] is None:
            return 0
        batch = self._trainer.lightning_module._on_before_batch_transfer(fetched[0])
        return self._size(self._trainer.strategy.batch_to_device(batch))

    def __iter__(self) -> "Reader":
        return self

    def __next__(self) -> Any:
        fetched = next(self._batches)
        _set(self._loop.epoch_loop.batch_progress.current, self._bookmark.fetched - 1)
        return fetched

    @property
    def done(self) -> bool:
        return bool(self._loop._data_fetcher.done)


def _set(counts: Any, count: int) -> None:
    counts.ready = counts.started = counts.processed = counts.completed = count
