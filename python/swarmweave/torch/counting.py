"""Counts the samples of a batch. Its shape cannot tell: time may come first, and a collator may leave samples out."""

import contextlib
import copy
import functools
from collections.abc import Callable, Iterator, Mapping, Sized
from typing import Any

import torch
from torch.utils._pytree import tree_map
from torch.utils.data import DataLoader, IterableDataset, default_collate

from ..errors import Error

# The keys that lead to a list or a tensor, and for a tensor its number of dimensions and one of them.
Place = tuple[tuple[Any, ...], int, int]
# Several are tried, as the collator may refuse some, and one may have just one of something that it joins up.
TRIED_SAMPLES = 8


class Counter:
    """Serves one loader. `prepare` does to a collated batch whatever is done to it before it is counted."""

    def __init__(self, loader: Any, prepare: Callable[[Any], Any]) -> None:
        self.loader, self._prepare = loader, prepare
        self._places: set[Place] | None = None  # those that count samples, once the collator has been tried

    def count(self, batch: Any, index: int) -> int | None:
        """Is None if only the first dimension of the first tensor is left to go by."""
        batches = getattr(self.loader, "batch_sampler", None)
        if not (size := getattr(batches, "batch_size", None)):
            return None
        samples = _length(getattr(batches, "sampler", None))
        left = samples - index * size if samples else size
        given = [int(left), int(size)] if 0 < left < size else [int(size)]
        lengths, is_stacked = dict(_lengths(batch)), getattr(self.loader, "collate_fn", None) is default_collate
        firsts = [length for (_, dims, dim), length in lengths.items() if dims and dim == 0]
        seconds = {lengths.get((keys, dims, 1)) for keys, dims, _ in lengths if dims}
        may_have_time_first = len(seconds) == 1 and all(n is not None and n <= size for n in seconds)
        is_plain = set(firsts) == {given[0]} and not may_have_time_first
        if self._places is None and lengths and not is_stacked and not is_plain:
            self._places = self._try_collator()
        if counts := [n for place, n in lengths.items() if place in (self._places or ()) and n <= size]:
            return given[0] if given[0] in counts else counts[0]
        if is_stacked and not samples and firsts:  # its lists are of fields
            return size if seconds == {size} and firsts[0] > size else firsts[0]
        lists = [length for (_, dims, _), length in lengths.items() if not dims]
        count = next((n for n in given if n in firsts or n in lists or seconds == {n}), None)
        if count and count not in firsts + lists and firsts and firsts[0] < count and not is_stacked:
            raise Error(
                f"this batch may have {count} samples or {firsts[0]}, and its collator did not show which when it was "
                "tried on a few: have it add a tensor with one value for each sample, and put that first"
            )
        return count

    def _try_collator(self) -> set[Place]:
        """Finds the lengths that are 2 in a batch of two samples, and 3 in one of three."""
        loader = self.loader
        found: list[set[Place]] = []
        with contextlib.suppress(Exception), torch.random.fork_rng(devices=[]):
            # A stream may keep its position in itself.
            data = copy.copy(loader.dataset) if isinstance(loader.dataset, IterableDataset) else loader.dataset
            trial = DataLoader(
                data,
                TRIED_SAMPLES,
                collate_fn=functools.partial(_twice_and_thrice, loader.collate_fn),
                num_workers=min(loader.num_workers, 1),
                timeout=loader.timeout,
                worker_init_fn=loader.worker_init_fn,
                multiprocessing_context=loader.multiprocessing_context,
            )
            pairs = next(iter(trial))
            for pair in pairs:
                if found and pair is pairs[-1]:  # different samples may have those lengths by chance
                    break
                with contextlib.suppress(Exception):
                    two, three = (dict(_lengths(self._prepare(batch))) for batch in pair)
                    if places := {place for place, length in two.items() if (length, three.get(place)) == (2, 3)}:
                        found.append(places)
        return set.intersection(*found) if found else set()


def _twice_and_thrice(collate: Callable[[list[Any]], Any], samples: list[Any]) -> list[list[Any]]:
    """Collates copies of each sample, and then different ones, as it may drop duplicates."""
    pairs = []
    for three in [*([sample] * 3 for sample in samples), samples[:3]]:
        with contextlib.suppress(Exception):
            pairs.append([collate([tree_map(copy.copy, sample) for sample in some]) for some in (three[:2], three)])
    return pairs


def _length(sampler: Any) -> int | None:
    with contextlib.suppress(TypeError, NotImplementedError):
        return len(sampler) if isinstance(sampler, Sized) else None
    return None


def _lengths(item: Any, keys: tuple[Any, ...] = ()) -> Iterator[tuple[Place, int]]:
    """Those of the tensors, and of the lists whose items are of one kind, as samples are."""
    if isinstance(item, Mapping | list | tuple):
        for key, inner in item.items() if isinstance(item, Mapping) else enumerate(item):
            yield from _lengths(inner, (*keys, key))
    elif isinstance(item, torch.Tensor) and not item.is_nested:
        yield from (((keys, item.dim(), dim), length) for dim, length in enumerate(item.shape))
    if isinstance(item, list | tuple) and len({(type(inner), getattr(inner, "ndim", 0)) for inner in item}) == 1:
        yield (keys, 0, 0), len(item)
