"""Takes a tiny model of each causal family of the installed transformers through `init`, a step and an export.

    python scripts/checks/families.py [--jobs N] [FAMILY...]

The export must give the logits of the folder that the run began with, and the step the model's own loss, unless `init`
refuses the family by name. The rate is too small to move a weight. Nothing is fetched.
"""

import argparse
import collections
import contextlib
import io
import json
import multiprocessing
import os
import sys
import tempfile
import warnings
from pathlib import Path
from typing import Any

import torch
import transformers
from transformers import AutoConfig, AutoModelForCausalLM
from transformers.models.auto.modeling_auto import MODEL_FOR_CAUSAL_LM_MAPPING_NAMES

import swarmweave
from life import tiny
from swarmweave.train import loops, settings, text, trial
from swarmweave.train.documents import Reader
from swarmweave.train.job import Job
from swarmweave.train.tokens import Encoder

SAME, REFUSED, UNBUILT, WRONG = "same", "refused", "not built", "WRONG"
MOST_WEIGHTS = 30_000_000
# Each family has its own words for a size. A configuration gets those that it knows.
SIZES = {
    512: "vocab_size vocab_size_per_layer_input",
    64: "hidden_size d_model n_embd emb_dim embed_dim embedding_dim embedding_size word_embed_proj_dim lru_width "
    "input_embedding_size output_embedding_size attention_hidden_size",
    32: "intermediate_size moe_intermediate_size shared_expert_intermediate_size shared_intermediate_size d_ff dff "
    "ffn_dim ffn_hidden_size expert_ffn_hidden_size decoder_ffn_dim encoder_ffn_dim d_inner dim_ff",
    16: "head_dim d_head dim_head v_head_dim qk_rope_head_dim qk_nope_head_dim kv_lora_rank q_lora_rank kv_channels "
    "hidden_size_per_layer_input mamba_d_state mamba_d_head mamba_head_dim mamba_chunk_size chunk_size",
    8: "num_experts num_local_experts n_routed_experts moe_num_experts rotary_dim mamba_n_heads mamba_num_heads",
    4: "num_hidden_layers n_layer n_layers num_layers decoder_layers encoder_layers num_attention_heads n_head "
    "n_heads num_heads num_key_value_heads decoder_attention_heads encoder_attention_heads",
    2: "num_experts_per_tok moe_topk moe_k depth",
    1: "n_group topk_group pad_token_id bos_token_id eos_token_id",
    0: "num_kv_shared_layers",
}
SMALL = {name: size for size, names in SIZES.items() for name in names.split()}
SMALL |= {"is_decoder": True, "output_router_logits": True}
# What some families need besides, so that their sizes fit each other.
OWN: dict[str, dict[str, Any]] = {
    "dots1": {"n_shared_experts": 1},
    "falcon_h1": {"mamba_d_ssm": 128},
    "gpt_neo": {"attention_types": [[["global", "local"], 2]]},
    "lfm2_moe": {"layer_types": ["conv", "full_attention"] * 2},
    "mamba2": {"num_heads": 8},
    "mimo_v2_flash": {"num_key_value_heads": 2},
    "reformer": {
        "axial_pos_embds_dim": [32, 32],
        "axial_pos_shape": [4, 4],
        "attn_layers": ["local"] * 4,
        "local_attn_chunk_length": 4,
        "hidden_dropout_prob": 0.0,  # it seeds its dropout by itself
        "local_attention_probs_dropout_prob": 0.0,
    },
    "xmod": {"default_language": "en_XX"},
    "zamba": {"num_hidden_layers": 8, "attention_hidden_size": 128},
    "zamba2": {"layers_block_type": ["mamba", "hybrid"] * 2, "attention_hidden_size": 128},
    "zaya": {"num_experts_per_tok": 1},
}


def shrunk(config: Any) -> dict[str, Any]:
    known = config.to_dict()
    changes: dict[str, Any] = {name: SMALL[name] for name in SMALL.keys() & known if not isinstance(known[name], list)}
    for name in config.sub_configs:
        if inner := getattr(config, name, None):
            changes[name] = shrunk(inner) | ({"model_type": inner.model_type} if inner.model_type else {})
    return changes


def save(family: str, folder: Path) -> Job:
    config = AutoConfig.for_model(family, **shrunk(AutoConfig.for_model(family)) | OWN.get(family, {}))
    with torch.device("meta"):
        if (count := AutoModelForCausalLM.from_config(config).num_parameters()) > MOST_WEIGHTS:
            raise ValueError(f"it still has {count:,} weights")
    torch.manual_seed(1)  # not the job's
    AutoModelForCausalLM.from_config(config).bfloat16().save_pretrained(folder / "model")
    tiny.save_tokenizer(folder / "model")
    encoder = Encoder(transformers.AutoTokenizer.from_pretrained(folder / "model"))
    (folder / "text.txt").write_text("0123456789abcdef" * 4)  # so that all samples are alike
    text.shard([folder / "text.txt"], Reader(), encoder, folder / "data", 16, 0)
    return Job(settings.Settings(str(folder / "model"), str(folder / "data"), 1, 1e-30, microbatches=1))


def train(job: Job, folder: Path, tokens: torch.Tensor) -> float | None:
    """Gives the loss of one step on those tokens, and leaves the export."""

    class Steady(Job):
        def whole_loss(self, model: Any, _: torch.Tensor) -> tuple[torch.Tensor, float]:
            torch.manual_seed(2)
            return super().whole_loss(model, tokens)

    with swarmweave.LocalSwarm(weights=folder / "first") as swarm:
        swarm.add_archive()
        with swarm.add_peer("ada", timeout_s=120) as peer:
            loops.train(Steady(job.settings), peer)
        for companion in job.companions():  # to start the archive's script would take longer than all the rest
            companion.save_pretrained(swarm.dir / "archive/model-files")
        swarm.export(folder / "export")
        return next(receipt.loss for receipt in swarm.receipts() if not receipt.aborted)


def own_pass(model: Any, tokens: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor | None]:
    torch.manual_seed(2)  # the same dropout as the trainer's
    labels = None if model.config.model_type == "git" else tokens  # whose own loss needs an image
    output = model.train()(input_ids=tokens, labels=labels, use_cache=False)
    return output.logits, output.loss


def judge(family: str, folder: Path) -> tuple[str, str]:
    try:
        tokens = (job := save(family, folder)).microbatch(0)
        named = AutoModelForCausalLM.from_pretrained(folder / "model", dtype=torch.float32)
        own, own_loss = own_pass(named, tokens)
        wanted = named.eval()(input_ids=tokens, use_cache=False).logits
    except Exception as error:
        return UNBUILT, f"{type(error).__name__}: {error}"
    try:
        (folder / "first").mkdir()
        trial.write_first(job, folder / "first", with_weights=True)
    except swarmweave.Error as error:
        return REFUSED, str(error).partition("): ")[2]
    loss = train(job, folder, tokens)
    kind = getattr(transformers, json.loads((folder / "export/config.json").read_text())["architectures"][0])
    for loader in (kind, AutoModelForCausalLM):
        found = loader.from_pretrained(folder / "export")(input_ids=tokens, use_cache=False).logits
        torch.testing.assert_close(found, wanted)
    entropy = torch.nn.functional.cross_entropy
    if own_loss is None or own_loss.equal(entropy(own[0], tokens[0])):  # the latter expects its labels to be shifted
        own_loss = entropy(own[0, :-1], tokens[0, 1:])
    torch.testing.assert_close(loss, own_loss.item(), rtol=1e-5, atol=0)
    return SAME, ""


def quietly(family: str) -> tuple[str, str, str]:
    warnings.simplefilter("ignore")
    transformers.logging.set_verbosity(transformers.logging.CRITICAL)
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as folder, contextlib.redirect_stderr(io.StringIO()):
        try:
            return family, *judge(family, Path(folder))
        except Exception as error:
            return family, WRONG, f"{type(error).__name__}: {error}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("families", nargs="*", default=list(MODEL_FOR_CAUSAL_LM_MAPPING_NAMES))
    parser.add_argument("--jobs", type=int, default=4)
    flags, counts = parser.parse_args(), collections.Counter[str]()
    os.environ["HF_HUB_OFFLINE"] = "1"
    with multiprocessing.get_context("spawn").Pool(flags.jobs) as pool:
        for family, verdict, why in pool.imap_unordered(quietly, flags.families):
            print(f"{family:28} {verdict:10} {' '.join(why.split()):.200}", flush=True)
            counts[verdict] += 1
    print(f"transformers {transformers.__version__}: {dict(counts)}")
    sys.exit(counts[WRONG] > 0 or not counts[SAME] + counts[REFUSED])


if __name__ == "__main__":
    main()
