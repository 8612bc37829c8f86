"""A small transformer that learns to continue Python's own help text, byte by byte. Nothing here knows of the swarm."""

import random
from pydoc_data.topics import topics

import torch
from torch import Tensor, nn
from torch.nn import functional

torch.set_num_threads(1)  # the model is so small that more threads only wait for each other

CONTEXT, WIDTH, HEADS, BLOCKS, BYTES = 64, 64, 4, 4, 256

TEXT = torch.frombuffer(bytearray("".join(topics.values()).encode()), dtype=torch.uint8).long()
WINDOWS = TEXT.unfold(0, CONTEXT + 1, CONTEXT)
HELD_OUT = torch.arange(len(WINDOWS)) % 20 == 0
TRAINING = WINDOWS[~HELD_OUT]


class Embedding(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.bytes = nn.Embedding(BYTES, width)
        self.places = nn.Parameter(torch.randn(CONTEXT, width))

    def forward(self, text: Tensor) -> Tensor:
        embedded: Tensor = self.bytes(text) + self.places
        return embedded


class Block(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.layer = nn.TransformerEncoderLayer(
            width, HEADS, 4 * width, dropout=0, activation="gelu", batch_first=True, norm_first=True, bias=False
        )

    def forward(self, x: Tensor) -> Tensor:
        y: Tensor = self.layer(x, nn.Transformer.generate_square_subsequent_mask(CONTEXT), is_causal=True)
        return y


def build(seed: int = 0, width: int = WIDTH) -> nn.Sequential:
    torch.manual_seed(seed)
    head = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, BYTES))
    return nn.Sequential(Embedding(width), *(Block(width) for _ in range(BLOCKS)), head)


def optimizer(model: nn.Module) -> torch.optim.Optimizer:
    return torch.optim.AdamW(model.parameters(), lr=3e-3)


def batch(size: int, *key: object) -> tuple[Tensor, Tensor]:
    """Gives inputs and labels that depend on the key alone, so that anyone can make the same batch again."""
    windows = TRAINING[random.Random(repr(key)).choices(range(len(TRAINING)), k=size)]
    return windows[:, :-1], windows[:, 1:]


def loss(output: Tensor, labels: Tensor) -> Tensor:
    return functional.cross_entropy(output.flatten(0, 1), labels.flatten())


@torch.no_grad()
def held_out_loss(model: nn.Module) -> float:
    windows = WINDOWS[HELD_OUT]
    return loss(model(windows[:, :-1]), windows[:, 1:]).item()
