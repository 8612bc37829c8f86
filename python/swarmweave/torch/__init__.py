"""Training with PyTorch: `Optimizer` for a whole model on every peer, `Stage` for a pipeline."""

from .optimizer import Optimizer
from .part import Part
from .sampler import Sampler
from .stage import Stage, Work, activation_bytes

__all__ = ["Optimizer", "Part", "Sampler", "Stage", "Work", "activation_bytes"]
