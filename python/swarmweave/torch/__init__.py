"""Training with PyTorch: `Optimizer` or `DiLoCo` for a whole model on every peer, `Stage` for a pipeline."""

from . import causal_lm
from .activations import activation_bytes
from .diloco import DiLoCo
from .exports import export_with
from .joined import Joined
from .optimizer import Optimizer
from .part import Ends, Part
from .passes import Loss, Work, mean_loss
from .sampler import Sampler, sample_at
from .short import ShortVectors
from .stage import Stage

__all__ = [
    "DiLoCo",
    "Ends",
    "Joined",
    "Loss",
    "Optimizer",
    "Part",
    "Sampler",
    "ShortVectors",
    "Stage",
    "Work",
    "activation_bytes",
    "causal_lm",
    "export_with",
    "mean_loss",
    "sample_at",
]
