"""Takes over a state that another edition of the run has left. The settings in which their recipes differ are ours."""

import copy
import warnings

from ..peer import Peer
from . import checkpoint, recipe
from .part import Part

# What torch's schedulers set.
SCHEDULED = {"lr", "momentum", "betas"}


def load(peer: Peer, part: Part, stage: int, path: str) -> None:
    """Loads a state into a part whose optimizer and scheduler are as they were built."""
    with checkpoint.opened(path) as file:
        training = checkpoint.training_in(file)
    saved = training.get("optimizer", {})
    if saved.get("edition", 0) == peer.edition or "groups" not in saved:
        part.load(path)
        return
    changed = recipe.check(peer, recipe.describe(part, stage), since=saved.get("edition", 0)).changed
    if not changed:  # a trainer that has gone on without a restart must have the same
        part.load(path)
        return
    scheduled = _wind(part, saved.get("updates", part.updates)) | (SCHEDULED if "scheduler" in training else set())
    ours = [
        {key: copy.deepcopy(group[key]) for key in group.keys() - {"params"}} for group in part.optimizer.param_groups
    ]
    scheduler, part.scheduler = part.scheduler, None
    try:
        part.load(path)
    finally:
        part.scheduler = scheduler
    for index, (group, own) in enumerate(zip(part.optimizer.param_groups, ours, strict=True)):
        for key in [key for key in group if key in scheduled or f"optimizer.{index}.{key}" in changed]:
            if key in own:
                group[key] = own[key]
            else:
                del group[key]
    part.inherited = training


def _wind(part: Part, updates: int) -> set[str]:
    """Brings the schedule to where it would be, had the run begun with it. Returns the settings that it sets."""
    if not part.scheduler:
        return set()
    before = dict(recipe.groups(part))
    with warnings.catch_warnings(action="ignore", category=UserWarning):  # that the optimizer has not stepped
        for _ in range(updates):
            part.scheduler.step()
    return SCHEDULED | {name.rpartition(".")[2] for name, text in recipe.groups(part) if text != before.get(name)}
