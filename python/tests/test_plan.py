"""`swarmweave plan` counts a config's weights as transformers does, or refuses it."""

import json
import re
import subprocess

import pytest
import torch
import transformers

from swarmweave import daemon

LEFT_TO_DEFAULTS = "tie_word_embeddings", "head_dim", "num_key_value_heads", "multi_query"


def plan(folder, config):
    (folder / "config.json").write_text(json.dumps(config))
    command = [daemon.binary(), "plan", f"--model={folder}/config.json", "--stages=1", "--links=2x100, 2x10", "--json"]
    return subprocess.run(command, capture_output=True, text=True)


def weights_of(folder):
    with torch.device("meta"):
        model = transformers.AutoModelForCausalLM.from_config(transformers.AutoConfig.from_pretrained(folder))
    return sum(weight.numel() for weight in model.parameters())


def test_each_known_family_is_counted_within_a_fiftieth(tmp_path):
    known = re.search(r"only those of (.*): give", plan(tmp_path, {"model_type": "unknown"}).stderr)[1].split(", ")
    assert len(known) > 30
    for family in known:
        whole = transformers.AutoConfig.for_model(family).to_dict()
        lean = {key: value for key, value in whole.items() if key not in LEFT_TO_DEFAULTS}
        other = whole | {"tie_word_embeddings": not whole["tie_word_embeddings"], "vocab_size": 400_000}
        for config in (lean, other):
            counted = json.loads(plan(tmp_path, config).stdout)["parameters"]
            assert counted == pytest.approx(weights_of(tmp_path), rel=0.02), family


@pytest.mark.parametrize("family", ["ernie4_5_moe", "mixtral", "llama4", "mamba2", "zamba2"])
def test_other_families_are_refused(tmp_path, family):
    refused = plan(tmp_path, transformers.AutoConfig.for_model(family).to_dict())
    assert refused.returncode and "cannot count" in refused.stderr
