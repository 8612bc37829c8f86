"""Training with PyTorch: `Optimizer` for a whole model on every peer, `Stage` for a pipeline."""

from .optimizer import Optimizer
from .part import Part
from .stage import Stage, Work, activation_bytes

__all__ = ["Optimizer", "Part", "Stage", "Work", "activation_bytes"]
