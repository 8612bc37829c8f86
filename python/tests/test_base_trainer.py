"""A release of transformers that passes over one of our overrides is refused at the import."""

import inspect

import pytest
import transformers

from swarmweave.transformers import OVERRIDDEN, Trainer, check_base


def test_every_override_is_checked():
    ours = {name for name, value in vars(Trainer).items() if inspect.isfunction(value)}
    assert ours & set(dir(transformers.Trainer)) == {*OVERRIDDEN, "__init__", "train"}


def test_a_method_that_is_gone_is_named():
    with pytest.raises(ImportError, match="no longer calls _clip_grad_norm, by which"):
        check_base(type("Later", (transformers.Trainer,), {"_clip_grad_norm": None}))


def test_so_is_one_that_training_no_longer_calls():
    with pytest.raises(ImportError, match="no longer calls _get_train_sampler, by which"):
        check_base(type("Later", (transformers.Trainer,), {"get_train_dataloader": lambda _: []}))
