"""The organiser's ends of a run: creating it from the settings, and evaluating what it exports."""

import argparse
import json
import math
import os
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path

import torch

from .. import daemon
from ..errors import Error
from ..torch import activation_bytes, causal_lm
from . import settings, trial
from .job import Job, best_device
from .model import hubs_config

EVALUATION = "evaluation.json"  # the archive reads it
MOST_ACTIVATION_BYTES = 10**9  # that a run takes
# Neighbouring samples cost one request, but are alike. So a step still draws from so many places.
LEAST_STRETCHES, MOST_STRETCH = 32, 16


def create(job: Job, file: Path, flags: Sequence[str]) -> int:
    """Runs `swarmweave init` with these flags and those that follow from the settings, and returns its status."""
    job.tokenizer()
    job.samples(job.firsts[:-1])  # a server that cannot give one should not be found out by the volunteers
    given = {flag.partition("=")[0] for flag in flags}
    if doubled := given & {"--stages", "--microbatches", "--growth", "--overlap"}:
        raise Error(f"give {min(doubled).removeprefix('--')} in the settings file, and not as a flag")
    if any(source.index.vocabulary > job.vocabulary for source in job.sources):
        job.check_data()
    weights = _given_weights(flags)
    with tempfile.TemporaryDirectory(prefix="swarmweave-weights-") as folder:
        own = [f"--weights={folder}"] if job.settings.pretrained and not weights else []
        trial.write_first(job, Path(folder), with_weights=bool(own))
        if weights:
            trial.check_given(job, Path(weights).expanduser())
        if job.settings.stages > 1:
            own += [f"--{name}={value}" for name, value in _pipeline_flags(job).items()]
        if pins := _pins(job):
            settings.pin(file, pins)
        if "revision" in pins:
            _save_config(job, file)
        return subprocess.run([daemon.binary(), "init", "--unit=tokens", *own, *flags]).returncode


def _given_weights(flags: Sequence[str]) -> str:
    parser = argparse.ArgumentParser(prog="swarmweave-train init", add_help=False, allow_abbrev=False)
    parser.add_argument("--weights", default=os.environ.get("SWARMWEAVE_WEIGHTS", ""))
    return str(parser.parse_known_args(flags)[0].weights)


def _pins(job: Job) -> dict[str, str | int]:
    """Names what has just been checked, where a server could give something else later, and how that is asked."""
    pins: dict[str, str | int] = {}
    served = [source for source in job.sources if "://" in source.place]
    if any("://" in place and not digest for place, digest in job.settings.sources):
        pins["pinned_data"] = " ".join(f"{settings.url_mark(each.place)}:{each.index.digest()}" for each in served)
    if served and (stretch := min(job.settings.microbatches * job.settings.rows // LEAST_STRETCHES, MOST_STRETCH)) > 1:
        pins["stretch"] = stretch
    if not Path(job.settings.model).is_dir():
        pins["revision"] = hubs_config(job.settings.model, job.settings.revision).parent.name
    return pins


def _save_config(job: Job, file: Path) -> None:
    config = hubs_config(job.settings.model, job.settings.revision)
    saved = settings.config_beside(file, settings.read(file))  # which has the pinned revision
    if saved.is_file() and saved.read_bytes() == config.read_bytes():
        return
    try:
        saved.write_bytes(config.read_bytes())
    except OSError as error:
        raise Error(f"cannot write {saved} ({error.strerror}): copy {config} there yourself") from error


def _pipeline_flags(job: Job) -> dict[str, int | str]:
    with torch.no_grad():  # here the cut is tried on the whole model, which no volunteer has
        activation = causal_lm.cut(job.new_model(), 0, job.settings.stages)({"input_ids": job.microbatch(0)})
    return {
        "stages": job.settings.stages,
        "microbatches": job.settings.microbatches,
        **({"growth": job.growth} if job.growth else {}),
        "activation-bytes": activation_bytes(activation, job.codec),
        "uncoded-bytes": min(activation_bytes(activation), MOST_ACTIVATION_BYTES),
    }


def evaluate(job: Job, export: Path | None) -> float:
    """Gives the held-out loss of an export, and writes it there. With none, it is that of the first model."""
    if not (samples := sum(len(source.held_out) for source in job.sources)):
        raise Error(f"{job.data.place} has no held-out samples: shard more text, with --held-out above 0")
    if not export:
        return held_out_loss(job, trial.first_model(job))
    model = trial.load_export(export.resolve(strict=True))
    if not math.isfinite(loss := held_out_loss(job, model)):
        raise Error(f"the held-out loss of {export} is {loss}")
    figures = {"loss": loss, "tokens": samples * (job.data.index.length - 1)}
    digests = " ".join(source.index.digest() for source in job.sources)
    (export / EVALUATION).write_text(json.dumps(figures | {"data_sha256": digests}) + "\n")
    return loss


@torch.no_grad()
def held_out_loss(job: Job, model: torch.nn.Module) -> float:
    model.to(device := best_device()).eval()
    parts = [source.held_out for source in job.sources if source.held_out]
    samples, total = torch.cat([torch.from_numpy(part.take(range(len(part)))) for part in parts]), 0.0
    for tokens in samples.to(device).split(job.settings.rows):
        total += causal_lm.loss(model(input_ids=tokens, use_cache=False).logits, tokens)[0].item() * len(tokens)
    return total / len(samples)
