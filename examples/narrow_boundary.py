"""The ready trainer, for a Llama whose stages pass on only a few learned values for each token.

    python narrow_boundary.py describe HuggingFaceTB/SmolLM2-1.7B --stages 8 --values 128 --to model
    python narrow_boundary.py init train.toml ...

`describe` takes a Llama's shape and tokenizer. Any other command is that of `swarmweave-train`, so publish this file
as the run's code. The settings need model = "model", pretrained = false, and as many stages.
To load an export with `AutoModelForCausalLM`, import this module first.

A stage ends with a projection down, and the next begins with one up. The tokens travel along, and every stage embeds
them anew. So the narrow values need to carry only what the layers have found out.
"""

import argparse
import copy
import itertools
import sys
from pathlib import Path
from typing import Any

import transformers
from torch import Tensor, nn
from transformers.initialization import normal_
from transformers.modeling_outputs import CausalLMOutput

from swarmweave.torch import causal_lm
from swarmweave.train.__main__ import main as ready_trainer

# A projection is stored so many times larger, and so learns as much slower. At the layers' rate it spoils the stages
# after it: journal/791-a-race-on-real-lines.md.
SLOWER = 8


class NarrowLlamaConfig(transformers.LlamaConfig):
    model_type = "narrow_llama"
    stages: int = 1
    boundary_size: int = 128
    token_size: int = 128  # the width of a later stage's embedding, which adds to that stage's vector


class Projection(nn.Conv1d):
    """Is a linear map. Its weight is no matrix, so AdamW takes it, and it is averaged whole."""

    def __init__(self, inputs: int, outputs: int) -> None:
        super().__init__(inputs, outputs, 1, bias=False)

    def forward(self, input: Tensor) -> Tensor:
        return nn.functional.linear(input, self.weight.squeeze(-1) / SLOWER)


class Block(nn.Module):
    """All of one stage, so that `causal_lm.cut` has no other place to cut."""

    def __init__(self, config: NarrowLlamaConfig, stage: int, layers: int) -> None:
        super().__init__()
        own, width = copy.deepcopy(config), config.hidden_size
        own.num_hidden_layers = layers
        self.body = transformers.LlamaModel(own)
        self.up = Projection(config.boundary_size, width) if stage else None
        if stage:
            self.body.embed_tokens = nn.Embedding(config.vocab_size, config.token_size)
        is_last = stage == config.stages - 1
        self.out = nn.Linear(width, config.vocab_size, False) if is_last else Projection(width, config.boundary_size)

    def forward(self, found: Tensor, input_ids: Tensor, attention_mask: Tensor | None) -> Tensor:
        stream = self.body.embed_tokens(input_ids)
        if self.up:
            stream = nn.functional.pad(stream, (0, self.up.out_channels - stream.shape[-1])) + self.up(found)
        stream = self.body(inputs_embeds=stream, attention_mask=attention_mask, use_cache=False).last_hidden_state
        output: Tensor = self.out(stream)
        return output


class NarrowLlamaForCausalLM(transformers.LlamaPreTrainedModel, transformers.GenerationMixin):
    """It keeps no cache, so it generates slowly."""

    config_class = NarrowLlamaConfig

    def __init__(self, config: NarrowLlamaConfig) -> None:
        super().__init__(config)
        layer = 4 * config.hidden_size + 3 * config.intermediate_size  # about its rows, as the head has one a token
        edges = causal_lm.balance((0, *[layer] * config.num_hidden_layers, config.vocab_size), config.stages)
        spans = enumerate(itertools.pairwise(edges))
        self.blocks = nn.ModuleList(Block(config, stage, end - first) for stage, (first, end) in spans)
        self.post_init()

    def _init_weights(self, module: nn.Module) -> None:
        if isinstance(module, Projection):
            normal_(module.weight, std=SLOWER * self.config.initializer_range)
        else:
            super()._init_weights(module)

    def get_output_embeddings(self) -> Any:
        return self.blocks[-1].out

    def forward(
        self, input_ids: Tensor, attention_mask: Tensor | None = None, labels: Tensor | None = None, **_: Any
    ) -> CausalLMOutput:
        found: Any = input_ids  # the first block does not read it
        for block in self.blocks:
            found = block(found, input_ids, attention_mask)
        return CausalLMOutput(None if labels is None else self.loss_function(found, labels, found.shape[-1]), found)


transformers.AutoConfig.register(NarrowLlamaConfig.model_type, NarrowLlamaConfig)
transformers.AutoModelForCausalLM.register(NarrowLlamaConfig, NarrowLlamaForCausalLM)


def describe(arguments: list[str]) -> None:
    parser = argparse.ArgumentParser(prog="narrow_boundary.py describe")
    parser.add_argument("llama", help="a folder, or a name on Hugging Face")
    parser.add_argument("--stages", type=int, required=True)
    parser.add_argument("--values", type=int, default=128, help="for a token at a boundary (default: 128)")
    parser.add_argument("--to", type=Path, required=True, help="a new folder")
    flags = parser.parse_args(arguments)
    shape = transformers.AutoConfig.from_pretrained(flags.llama).to_dict()
    if shape.pop("model_type") != "llama" or flags.to.exists():
        parser.error("give a Llama, and a folder that does not exist yet")
    if not (2 <= flags.stages <= shape["num_hidden_layers"] and 1 <= flags.values <= shape["hidden_size"]):
        parser.error("give from two stages to one for each layer, and from one value to the model's width")
    shape |= {"stages": flags.stages, "boundary_size": flags.values, "token_size": shape["hidden_size"] // 4}
    transformers.AutoTokenizer.from_pretrained(flags.llama).save_pretrained(flags.to)
    NarrowLlamaConfig(**shape | {"tie_word_embeddings": False, "use_cache": False}).save_pretrained(flags.to)


def main(arguments: list[str]) -> None:
    if arguments[:1] == ["describe"]:
        describe(arguments[1:])
    else:
        ready_trainer(arguments)


if __name__ == "__main__":
    main(sys.argv[1:])
