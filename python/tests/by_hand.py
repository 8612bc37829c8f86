"""Gives a stage its tasks with no peer and no thread."""

import torch

from swarmweave.torch import activations
from swarmweave.torch.passes import receive

CPU = torch.device("cpu")


def _memory(data):
    return torch.frombuffer(bytearray(data), dtype=torch.uint8) if data else torch.empty(0, dtype=torch.uint8)


def unpack(data):
    return activations.unpack(_memory(data), CPU)


def do(passes, event, task, data):
    return b"".join(passes.do(event, task, receive(_memory(data), task, CPU)).copy_out())
