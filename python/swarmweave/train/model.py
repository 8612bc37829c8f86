"""A Hugging Face model's files: those that a run begins with, and those that go with its exports."""

import copy
import hashlib
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import torch
from huggingface_hub import hf_hub_download, is_offline_mode
from transformers import GenerationConfig

from ..errors import Error
from ..torch.recipe import NOT_CONFIG
from .hub import first_line

# These say how the first model's weights are stored, and where.
OF_THE_FILES = {"quantization_config", "transformers_weights"}


def hubs_config(name: str, revision: str) -> Path:
    """Gives the file that has just been loaded, in a folder named after its commit. The hub may have moved on."""
    return Path(hf_hub_download(name, "config.json", revision=revision, local_files_only=True))


def fingerprint(written: dict[str, Any]) -> str:
    """Names a configuration as its file has it. Once loaded, it has whatever a release of transformers adds."""

    def essence(value: Any) -> Any:
        if not isinstance(value, dict):
            return value
        return {key: essence(inner) for key, inner in value.items() if key not in NOT_CONFIG and key[:1] != "_"}

    return hashlib.sha256(json.dumps(essence(written), sort_keys=True).encode()).hexdigest()


@dataclass(frozen=True)
class ExportedConfig:
    """Keeps the words of the first model's file too, as transformers 4 silently takes a default `rope_theta`."""

    config: Any
    first: dict[str, Any]

    def save_pretrained(self, folder: str | Path) -> None:
        self.config.save_pretrained(folder)
        saved = json.loads((path := Path(folder, "config.json")).read_bytes())
        is_text_model = saved["model_type"] != self.first.get("model_type")
        first = self.first.get("text_config", {}) if is_text_model else self.first
        path.write_text(json.dumps(_with_dropped(saved, first), indent=2, sort_keys=True) + "\n")


def _with_dropped(saved: dict[str, Any], first: dict[str, Any]) -> dict[str, Any]:
    dropped = {key: value for key, value in first.items() if key not in NOT_CONFIG | OF_THE_FILES and key[:1] != "_"}
    inner = [key for key, value in saved.items() if key.endswith("_config") and value and dropped.get(key)]
    both = [key for key in inner if isinstance(saved[key], dict) and isinstance(dropped[key], dict)]
    return dropped | saved | {key: _with_dropped(saved[key], dropped[key]) for key in both}


def exported_config(model: Any, first: dict[str, Any]) -> ExportedConfig:
    """Describes what is trained. That is in float32, and may be only the text model of a larger one."""

    def make_plain(config: Any) -> None:
        config.dtype = torch.float32
        for key in OF_THE_FILES:
            vars(config).pop(key, None)
        for name in config.sub_configs:
            if (inner := getattr(config, name, None)) is not None:
                make_plain(inner)

    make_plain(config := copy.deepcopy(model.config))
    config.architectures = [type(model).__name__]
    return ExportedConfig(config, first)


def generation_config(name: str, revision: str) -> Any | None:
    """A model need not have one. But a hub that fails has not said so."""
    if Path(name).is_dir() and not Path(name, "generation_config.json").exists():
        return None
    try:
        return GenerationConfig.from_pretrained(name, revision=revision)
    except OSError as error:
        if _is_not_found(error) or (is_offline_mode() and not Path(name).is_dir()):
            return None
        raise Error(f"cannot load the generation_config.json of {name}: {first_line(error)}") from error


def _is_not_found(error: BaseException | None) -> bool:
    """A mirror's 404 lacks the hub's own headers, and so comes wrapped as a failure to connect."""
    status = getattr(getattr(error, "response", None), "status_code", None)
    return error is not None and (status == 404 or _is_not_found(error.__cause__))
