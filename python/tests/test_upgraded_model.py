"""A ready trainer's run keeps its model, though the release that began it noted no digests of that."""

import pytest
from test_controls import train
from test_editions import PLAIN, new_part

from swarmweave import WrongRecipe
from swarmweave.torch import Optimizer

OLDER = {"config.theta": 1, "data": "first"}
NOW = OLDER | {"fixed.model_config": "m", "fixed.data_tokenizer": "t"}


@pytest.mark.parametrize(
    ("editions", "changed"),
    [
        ([], "config.theta"),
        ([], "config.is_causal"),
        ([], "data"),
        ([NOW, NOW | {"config.new": 0, "data": "second"}], "fixed.data_tokenizer"),
    ],
)
def test_no_edition_brings_another_model_or_tokenizer(swarm_of, editions, changed):
    def wrap(settings):
        return Optimizer(ada, (part := new_part(PLAIN)).module, part.optimizer, settings=settings)

    swarm, ada = swarm_of(None, "ada")
    for until, settings in enumerate([OLDER, *editions], 1):
        train(optimizer := wrap(settings), until)
        swarm.control("set", recipe_from="ada")
        with pytest.raises(WrongRecipe, match="start the run's new script"):
            train(optimizer, until + 1)
    with pytest.raises(WrongRecipe, match=f"cannot change the model.*{changed} is other"):
        wrap(NOW | {changed: "other"})
