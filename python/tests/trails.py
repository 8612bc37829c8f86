"""Notes what each trainer's passes took and gave, in two stages, so that a reference can follow a repair's routes."""

from dataclasses import dataclass, field

import torch

from swarmweave.torch.activations import ALONE
from swarmweave.torch.desk import Sitting
from swarmweave.torch.passes import Passes, Work


@dataclass(eq=False)
class Trail:
    """One trainer's work on one step, whether it counted or not."""

    work: Work
    every: list = field(repr=False)
    earlier: list = field(default_factory=list)  # the work that its weights were guessed from, the oldest first
    taken: dict = field(default_factory=dict)  # by microbatch, for the pass that it added up
    given: list = field(default_factory=list)

    def __deepcopy__(self, _):
        return self

    def partners(self, microbatch):
        """The other stage's trails that gave the very tensor which this one took."""
        taken, where = self.taken[microbatch].cpu(), (self.work.step, 1 - self.work.stage)
        others = [other for other in self.every if (other.work.step, other.work.stage) == where]
        return [o for o in others if any(m == microbatch and torch.equal(x.cpu(), taken) for m, x in o.given)]


def follow(monkeypatch):
    """Gives each Work a `trail`. Tensors stay on their device, as a wait for it could hide a missing one."""
    every, begin, do, pack, look_ahead = [], Passes.__init__, Passes.do, Passes._pack, Sitting.look_ahead

    def noting_begin(passes, *arguments, **options):
        begin(passes, *arguments, **options)
        passes.work.trail = Trail(passes.work, every)
        every.append(passes.work.trail)

    def noting_do(passes, event, task, given):
        passes.at = task["microbatch"]
        if isinstance(given, dict) and ALONE in given and passes.at not in passes.work.microbatches:
            passes.work.trail.taken[passes.at] = given[ALONE].detach().clone()
        return do(passes, event, task, given)

    def noting_pack(passes, event, answer, most_bytes):
        if ALONE in answer:
            passes.work.trail.given.append((passes.at, answer[ALONE].detach().clone()))
        return pack(passes, event, answer, most_bytes)

    def noting_look_ahead(sitting):
        if sitting.earlier:
            sitting.passes.work.trail.earlier = [each.passes.work.trail for each in sitting.earlier]
        look_ahead(sitting)

    monkeypatch.setattr(Passes, "__init__", noting_begin)
    monkeypatch.setattr(Passes, "do", noting_do)
    monkeypatch.setattr(Passes, "_pack", noting_pack)
    monkeypatch.setattr(Sitting, "look_ahead", noting_look_ahead)
