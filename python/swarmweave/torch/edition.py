"""Takes over a state that another edition of the run has left. The settings in which their recipes differ are ours."""

import copy
import warnings

from ..errors import Error
from ..peer import Peer
from . import checkpoint, recipe, rehearsal
from .joined import name_of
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
    described = recipe.describe(part, stage)
    run = recipe.check(peer, described, since=saved.get("edition", 0))
    changed = dict(zip(run.changed, run.earlier, strict=True))
    may_differ_unseen = any(".lr_lambda." in name for name in described["settings"])  # a recipe has only some values
    if not changed and not may_differ_unseen:  # a trainer that has gone on without a restart must have the same
        part.load(path)
        return
    part.optimizer.state.clear()
    can_rehearse = rehearsal.missed_state(part) is None  # some optimizers need all their tensors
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
    if earlier := changed.get("local_steps"):
        part.local_offset += part.updates * (int(earlier) - int(described["settings"].get("local_steps", earlier)))
    # Such a step would commit, and no trainer could apply it.
    if can_rehearse and isinstance(missed := rehearsal.missed_state(part), str):
        raise Error(
            f'with these settings {name_of(part.optimizer)} needs "{missed}", which the run\'s state lacks: the '
            f"organiser can take them back with `swarmweave set --edition {saved.get('edition', 0)}`"
        )


def _wind(part: Part, updates: int) -> set[str]:
    """Brings the schedule to where it would be, had the run begun with it. Returns the settings that it sets."""
    if not part.scheduler:
        return set()
    before = dict(recipe.groups(part))
    with warnings.catch_warnings(action="ignore", category=UserWarning):  # that the optimizer has not stepped
        for _ in range(updates):
            part.scheduler.step()
    return SCHEDULED | {name.rpartition(".")[2] for name, text in recipe.groups(part) if text != before.get(name)}
