"""Local steps with an outer optimizer."""

import contextlib
import copy
import logging
import math
import warnings
import weakref
from collections.abc import Iterator, Mapping
from typing import Any

import torch
from torch.utils._pytree import tree_leaves

from ..errors import Error
from ..messages import Receipt
from ..peer import Peer
from . import arithmetic, checkpoint, factor, lookahead, recipe, rehearsal, seal
from .joined import Optimizers, Schedulers, identity, is_vetted, join, members, name_of
from .optimizer import Optimizer
from .part import Part
from .wrapper import Wrapper

log = logging.getLogger("swarmweave")

# A scaler has then lowered its scale 256-fold, so the fault is with the weights.
MOST_OVERFLOWS = 8
# Each scheduler's state and its optimizer's groups before the first step. No scheduler can step backwards.
_beginnings: weakref.WeakKeyDictionary[object, tuple[Any, list[dict[str, Any]]]] = weakref.WeakKeyDictionary()
# The settings that each has changed. An optimizer may keep what it has learnt beside them, as Prodigy does.
_scheduled_settings: weakref.WeakKeyDictionary[object, set[str]] = weakref.WeakKeyDictionary()


class _Outer(Optimizer):
    _is_outer = True


class DiLoCo(Wrapper):
    """Takes `local_steps` with `inner`, and then lets `outer` step with the swarm's average of what they changed.

    The model and `outer` are the run's state. `inner` is each peer's own, and `scheduler` is that of `inner`.
    `max_grad_norm` clips each local step's gradient, and the organiser is shown the last one's loss.
    With `overlap_until`, the next local steps run while a change is averaged. See `Optimizer`, also for `settings`.
    """

    _taken: int  # local steps since the last outer one
    _scheduled: int  # the scheduler's steps
    _gathered: float  # their weight
    _last_loss: float | None  # of those that had one
    _start: list[torch.Tensor]  # the weights that they began from
    _used: set[torch.Tensor]  # the weights that any of them had a gradient for
    _left: bytes  # the fingerprint of the weights as the last of them left them
    _settled: recipe.Dials  # likewise, of the inner optimizer
    _is_out: bool  # whether the model has `_start` and the local steps since, and is not the outer optimizer's
    _was_interrupted = False
    _last_update = 0
    _factor = 1.0  # the organiser's, as the peer last knew it
    _overflows = 0  # batches in a row
    _masters: set[str]  # the keys under which it keeps copies of the weights

    def __init__(
        self,
        peer: Peer,
        model: torch.nn.Module,
        inner: Optimizers,
        outer: Optimizers,
        scheduler: Schedulers = None,
        *,
        local_steps: int,
        weight: float = 1.0,
        # Off by default, as it is in torch: it changes the updates. Set it if you would clip on one machine, against
        # spikes. Its gain was not measured (journal/66-overlap-and-local-steps.md).
        max_grad_norm: float | None = None,
        # Off by default, as it learns less in a step: a loss of 2.62 against 2.53, in one run each. Set it when
        # averaging takes about as long as the local steps. The time that it gains was not measured
        # (journal/66-overlap-and-local-steps.md).
        overlap_until: int = 0,
        settings: Mapping[str, object] | None = None,
    ) -> None:
        inner, scheduler = join(inner, scheduler)
        super().__init__(peer, inner, scheduler, weight)
        self._local, self._local_steps = Part(model, inner, scheduler), local_steps
        self._local.max_grad_norm = max_grad_norm
        shared = {id(parameter) for parameter in Part(model, outer).parameters().values()}
        if own := [name for name, parameter in self._local.parameters().items() if id(parameter) not in shared]:
            raise Error(
                f"only the inner optimizer has {own[0]}, so it would never be averaged: give the outer one it too"
            )
        self._id = peer.status().id
        self._local.take_names((run := peer.check_recipe()).names_digests[0])
        recipe.check_all_trained(self._local, run, 0)
        if recipe.forget_if_set_anew(self._local, self._id) and scheduler:
            _beginnings.pop(identity(scheduler), None)
        described = recipe.describe(self._local, 0, saved=False)["settings"]
        inner_settings = {
            f"inner.{name}": text
            for name, text in described.items()
            if not name.startswith(("config", "adapters", "layer."))
        }
        settings = {**(settings or {}), **inner_settings, "local_steps": local_steps}
        self._first_masters = self._masters = _masters(inner)
        if self._masters and all(weight.eq(weight.flatten()[:1]).all() for weight in self._local.parameters().values()):
            raise Error(
                f'the "{min(self._masters)}" of {name_of(inner)} may be a constant or a copy of the weights: '
                "have it make that in its first step"
            )
        if rehearsal.undoes_changes(self._local):
            raise Error(
                f"{name_of(inner)} overwrites the weights from values of its own, which would undo each outer "
                "step: have it keep its master weights in `state`, or choose another inner optimizer"
            )
        self._outer = _Outer(peer, model, outer, overlap_until=overlap_until, settings=settings)
        self._weights = list(self._outer.part.parameters().values())
        # With overlap a peer goes on from its own change, which learns better than an outer step on that.
        self._outer.part.guesser = torch.optim.SGD(self._weights, lr=1)
        self._new_inner_state = copy.deepcopy({k: v for k, v in inner.state_dict().items() if k != "param_groups"})
        self._doubts = self._outer.doubts
        if scheduler:
            groups = [{key: value for key, value in group.items() if key != "params"} for group in inner.param_groups]
            _beginnings.setdefault(identity(scheduler), copy.deepcopy((scheduler.state_dict(), groups)))
        self._rewind()
        self._set_out()

    @property
    def steps(self) -> int:
        """The swarm's committed steps, which are the outer ones."""
        return self._outer.steps

    @property
    def steps_under_way(self) -> int:
        return self._outer.steps_under_way

    @property
    def next_step(self) -> int:
        """The outer step that the present local steps are for."""
        return self._outer.next_step

    @property
    def updates(self) -> int:
        return (self.steps + self.steps_under_way + self._offset()) * self._local_steps + self._taken

    def _offset(self) -> int:
        """Makes up for editions with other local steps, in whole outer steps, so that a framework ends with one."""
        return self._outer.part.local_offset // self._local_steps

    def end_at(self, updates: int) -> None:
        """Has any overlap end there, for a framework, which counts no outer steps."""
        self._last_update = updates
        if updates and (gatherer := self._outer._gatherer):
            gatherer.overlap_until = updates // self._local_steps - self._offset()

    @contextlib.contextmanager
    def run_weights(self) -> Iterator[None]:
        """Gives the model the run's weights for a while, as for an evaluation. Do not step meanwhile."""
        with contextlib.ExitStack() as afterwards:
            if self._is_out:
                lookahead.swap(self._weights, self._start)
                afterwards.callback(lookahead.swap, self._weights, self._start)
            yield afterwards.enter_context(self._outer.run_weights())

    def _step(self, weight: float, loss: float | None) -> Receipt | None:
        if recipe.dials(self._local).settings != self._settled.settings:
            recipe.check(self._peer, recipe.describe_changed(self._outer.part, 0, self._settled, self._local))
        try:
            if not self._was_interrupted:
                return self._go_on(weight, loss)
            self._rewind()
            self.load_state_dict({})
            self._was_interrupted = False
            return None
        except BaseException:  # what a step has half done is no change by hand
            self._was_interrupted = True
            self._settle()
            raise

    @property
    def _has_own_weights(self) -> bool:
        return self._taken + self.steps_under_way > 0

    def _overflow(self) -> None:
        self._overflows += 1
        if self._overflows >= MOST_OVERFLOWS:
            log.warning("batches keep overflowing, so the local steps start anew from the run's weights")
            self._doubts = -1  # of the inner optimizer too
            self.load_state_dict({})

    def _go_on(self, weight: float, loss: float | None) -> Receipt | None:
        self._overflows = 0
        if seal.fingerprint(self._weights) != self._left:
            # The change is left in place, for the outer optimizer to find and to mend as it does any other.
            self._is_out = False
            self._outer.load_state_dict({})
            self._set_out()
            return None
        if (status := self._peer.status()).joined and status.learning_rate_factor != self._factor:
            self._factor = status.learning_rate_factor
            if self._taken:  # the peer would refuse them
                log.warning("the organiser has set another factor, so the local steps start anew")
                self.load_state_dict({})
                return None
        self._outer.part.local_factor = self._factor
        self._take_local_step(weight)
        self._last_loss = self._last_loss if loss is None else loss
        # A peer that the swarm has left behind starts anew with the others, or it would be late in every step.
        if self._taken < self._local_steps and status.step <= self.next_step:
            return None
        self._go_back()
        receipt = self._outer._step(self._gathered, self._last_loss)
        self._set_out()
        return receipt

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """Keeps the run's state, as `Optimizer` does, and starts the local steps anew from that."""
        if self._is_out:
            self._go_back()
        self._outer.load_state_dict(state_dict)
        self._set_out()

    def _take_local_step(self, weight: float) -> None:
        self._taken += 1
        if self._local.has_moved():
            self._local.place_state()
        if math.isfinite(norm := self._local.norm()):
            self._used.update(parameter for parameter in self._weights if parameter.grad is not None)
            self._local.step_optimizer(self._factor, norm)
            if scheduler := self._local.scheduler:
                with self._noting_changes():
                    scheduler.step()
            if self._masters or not self._gathered:  # a starting point is a copy too, until the weights move on
                self._masters = _masters(self._local.optimizer)
            self._scheduled, self._gathered = self._scheduled + 1, self._gathered + weight
            self._left = seal.fingerprint(self._weights)
        else:
            log.warning("a gradient has a NaN or an infinity, so its local step is left out")
        self._schedule()

    def _go_back(self) -> None:
        """Undoes the local steps, bit for bit, and leaves what they changed as the gradient."""
        for parameter, start in zip(self._weights, self._start, strict=True):
            start = start.to(parameter.device)  # the model may have been moved
            change = start - parameter.detach()
            parameter.grad = change if parameter in self._used or change.is_meta or change.any() else None
            parameter.detach().copy_(start)
        self._is_out = False

    def _set_out(self) -> None:
        """Prepares the next local steps."""
        self._taken, self._gathered, self._last_loss, self._used = 0, 0.0, None, set()
        self._start, self._is_out = [parameter.detach().clone() for parameter in self._weights], True
        self._left = seal.fingerprint(self._weights)
        torch.clear_autocast_cache()
        self._outer.zero_grad()
        self.end_at(self._last_update)  # a rewind may have changed the offset
        self._renew_if_spoilt()
        for weight in checkpoint.parameters_of(self._local.optimizer):  # or its next step would undo the outer one
            for key in self._masters & (state := self._local.optimizer.state.get(weight, {})).keys():
                state[key].detach().copy_(weight.detach())
        self._schedule()

    def _renew_if_spoilt(self) -> None:
        """No load mends the inner optimizer, so moments that overflowed, or are of a spike or wrong weights, stay."""
        inner = self._local.optimizer
        state = [value for value in tree_leaves(list(inner.state.values())) if isinstance(value, torch.Tensor)]
        doubted, self._doubts = self._outer.doubts > self._doubts, self._outer.doubts
        if doubted or not math.isfinite(arithmetic.norm(tensor for tensor in state if tensor.is_floating_point())):
            why = "of other weights or a refused change" if doubted else "not finite"
            log.warning("the inner optimizer's state is %s, so it starts anew", why)
            checkpoint.place_state(inner, inner.state_dict() | copy.deepcopy(self._new_inner_state))
            self._masters = self._first_masters

    def _schedule(self) -> None:
        """Brings the scheduler to the run's place, which is an earlier one if a step must be taken again."""
        if self._scheduled > self.updates:
            self._rewind()
        if self._local.scheduler and self._scheduled < self.updates:
            # torch takes a joiner's haste for a mistake.
            with self._noting_changes(), warnings.catch_warnings(action="ignore"):
                while self._scheduled < self.updates:
                    self._local.scheduler.step()
                    self._scheduled += 1
        self._settle()

    @contextlib.contextmanager
    def _noting_changes(self) -> Iterator[None]:
        """Surrounds steps of the scheduler."""
        before = dict(recipe.groups(self._local))
        try:
            yield
        finally:
            changed = (name for name, text in recipe.groups(self._local) if text != before.get(name))
            _scheduled_settings.setdefault(identity(self._local.scheduler), set()).update(changed)

    def _settle(self) -> None:
        self._settled = recipe.dials(self._local)
        recipe.note_left(self._local, self._id, self._settled)

    def _rewind(self) -> None:
        self._scheduled = 0
        if scheduler := self._local.scheduler:
            state, groups = copy.deepcopy(_beginnings[identity(scheduler)])
            scheduler.load_state_dict(state)
            changed = _scheduled_settings.get(identity(scheduler), ())
            for index, (group, first) in enumerate(zip(self._local.optimizer.param_groups, groups, strict=True)):
                group.update({key: first[key] for key in first if key == "lr" or f"optimizer.{index}.{key}" in changed})


def _masters(inner: torch.optim.Optimizer) -> set[str]:
    """The keys under which every weight's state that has them holds a copy of it. torch's own classes step none."""
    weights = [w for member in members(inner) if not is_vetted(member) for w in checkpoint.parameters_of(member)]
    copies = [(set(inner.state.get(weight, {})), set(factor.masters(inner, weight))) for weight in weights]
    return {key for _, keys in copies for key in keys} - {key for own, keys in copies for key in own - keys}
