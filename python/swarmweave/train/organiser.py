"""The organiser's ends of a run: creating it from the settings, and evaluating what it exports."""

import json
import math
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM

from .. import daemon
from ..errors import Error
from ..torch import activation_bytes, causal_lm
from .job import Job, best_device, fetch

EVALUATION = "evaluation.json"  # the archive reads it


def create(job: Job, flags: Sequence[str]) -> int:
    """Runs `swarmweave init` with these flags and those that follow from the settings, and returns its status."""
    job.tokenizer()
    job.microbatch(0)  # a server that cannot give one should not be found out by the volunteers
    given = {flag.partition("=")[0] for flag in flags}
    if doubled := given & {"--stages", "--microbatches", "--overlap"}:
        raise Error(f"give {min(doubled).removeprefix('--')} in the settings file, and not as a flag")
    own = _pipeline_flags(job) if job.settings.stages > 1 else []
    with tempfile.TemporaryDirectory(prefix="swarmweave-weights-") as folder:
        if job.settings.pretrained and "--weights" not in given:
            job.fetch(AutoModelForCausalLM).save_pretrained(folder, save_original_format=False)
            own.append(f"--weights={folder}")
        return subprocess.run([daemon.binary(), "init", *own, *flags]).returncode


def _pipeline_flags(job: Job) -> list[str]:
    with torch.no_grad():
        size = activation_bytes(job.build(0, torch.device("cpu")).module({"input_ids": job.microbatch(0)}), job.codec)
    flags = {"stages": job.settings.stages, "microbatches": job.settings.microbatches, "activation-bytes": size}
    return [f"--{name}={value}" for name, value in flags.items()]


def evaluate(job: Job, export: Path | None) -> float:
    """Gives the held-out loss of an export, and writes it there. With none, it is that of the first model."""
    if not job.data.held_out:
        raise Error(f"{job.settings.data} has no held-out samples: shard more text, with --held-out above 0")
    if not export:
        return held_out_loss(job, job.fetch(AutoModelForCausalLM, dtype=torch.float32))
    model, loading = fetch(AutoModelForCausalLM, str(export.resolve(strict=True)), output_loading_info=True)
    if missing := loading["missing_keys"]:
        raise Error(f"{export} lacks {len(missing)} of its model's tensors, such as {min(missing)}")
    if not math.isfinite(loss := held_out_loss(job, model)):
        raise Error(f"the held-out loss of {export} is {loss}")
    figures = {"loss": loss, "tokens": len(job.data.held_out) * (job.data.index.length - 1)}
    (export / EVALUATION).write_text(json.dumps(figures | {"data_sha256": job.data.index.digest()}) + "\n")
    return loss


@torch.no_grad()
def held_out_loss(job: Job, model: torch.nn.Module) -> float:
    model.to(device := best_device()).eval()
    samples, total = job.data.held_out, 0.0
    for tokens in torch.from_numpy(samples.take(range(len(samples)))).to(device).split(job.settings.rows):
        total += causal_lm.loss(model(input_ids=tokens, use_cache=False).logits, tokens)[0].item() * len(tokens)
    return total / len(samples)
