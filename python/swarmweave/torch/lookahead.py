"""A guess at the weights that a round will bring, on which a peer computes while that round is under way."""

import torch

from . import arithmetic, factor
from .part import Part
from .rehearsal import twin, unread_rates
from .seal import fingerprint


class Lookahead:
    """Moves the weights by the step that this peer's own gradient would give. Nothing else of the state changes.

    On the old weights, the next gradient would find the same way again, and the two steps would overshoot together.
    """

    @torch.no_grad()
    def __init__(self, part: Part, learning_rate_factor: float) -> None:
        self._weights = list(part.parameters().values())
        self._others = [weight.clone() for weight in self._weights]
        part.clip()
        guesser = part.guesser or twin(part.optimizer)
        unread = () if part.guesser else unread_rates(part)
        with factor.applied(guesser, learning_rate_factor, unread), arithmetic.updating(self._weights):
            guesser.step()
        if not all(weight.isfinite().all() for weight in self._weights):  # or every later gradient would be NaN too
            for weight, old in zip(self._weights, self._others, strict=True):
                weight.copy_(old)
        self._guess = fingerprint(self._weights)

    @torch.no_grad()
    def swap(self) -> None:
        """Puts the run's weights in the guess's place, or the other way round."""
        for weight, other in zip(self._weights, self._others, strict=True):
            held = weight.clone()
            weight.copy_(other)
            other.copy_(held)
        torch.clear_autocast_cache()

    def end(self) -> None:
        """Puts the run's weights back. A change that the training loop has made is left for the seal to find."""
        if fingerprint(self._weights) == self._guess:
            self.swap()
