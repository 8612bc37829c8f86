"""A transformer whose backward pass makes every peer's gradient, one tensor at a time, and has them averaged.

All peers' sequences go through the model as one batch. Only a weight's gradient is taken peer by peer, which costs
no more arithmetic than taking it once, so 64 peers fit a few cores.
"""

from collections.abc import Callable

import torch
from torch import Tensor, nn
from torch.nn import functional

VOCABULARY, CONTEXT, WIDTH, HEADS, BLOCKS = 4096, 32, 384, 6, 4

# Writes the gradient of a weight, summed over some of the batch's tokens, to its second argument.
Gradient = Callable[[slice, Tensor], object]
# Gives the averaged gradient of a weight.
Average = Callable[[Tensor, Gradient], Tensor]


class Linear(torch.autograd.Function):
    @staticmethod
    def forward(ctx, x: Tensor, weight: Tensor, average: Average) -> Tensor:
        ctx.x, ctx.weight, ctx.average = x.bfloat16(), weight, average  # the usual mixed precision, twice as fast
        return ctx.x @ weight.bfloat16().T

    @staticmethod
    def backward(ctx, dy: Tensor):
        dw = ctx.average(ctx.weight, lambda tokens, out: out.copy_(dy[tokens].T @ ctx.x[tokens]))
        return dy @ ctx.weight.bfloat16(), dw, None


class Gain(torch.autograd.Function):
    @staticmethod
    def forward(ctx, x: Tensor, weight: Tensor, average: Average) -> Tensor:
        ctx.x, ctx.weight, ctx.average = x, weight, average
        return x * weight

    @staticmethod
    def backward(ctx, dy: Tensor):
        dw = ctx.average(ctx.weight, lambda tokens, out: torch.sum(dy[tokens] * ctx.x[tokens], 0, out=out))
        return dy * ctx.weight, dw, None


class Lookup(torch.autograd.Function):
    @staticmethod
    def forward(ctx, x: Tensor, weight: Tensor, average: Average) -> Tensor:
        ctx.x, ctx.weight, ctx.average = x, weight, average
        return weight[x]

    @staticmethod
    def backward(ctx, dy: Tensor):
        dw = ctx.average(ctx.weight, lambda tokens, out: out.zero_().index_add_(0, ctx.x[tokens], dy[tokens]))
        return None, dw, None


def matrix(rows: int, columns: int, deviation: float = 0.02) -> nn.Parameter:
    return nn.Parameter(torch.randn(rows, columns) * deviation)


def norm(x: Tensor, gain: Tensor, average: Average) -> Tensor:
    return Gain.apply(functional.layer_norm(x, [WIDTH]), gain, average)


class Block(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        residual = 0.02 / (2 * BLOCKS) ** 0.5
        self.gain1, self.gain2 = nn.Parameter(torch.ones(WIDTH)), nn.Parameter(torch.ones(WIDTH))
        self.qkv, self.mix = matrix(3 * WIDTH, WIDTH), matrix(WIDTH, WIDTH, residual)
        self.up, self.down = matrix(4 * WIDTH, WIDTH), matrix(WIDTH, 4 * WIDTH, residual)

    def forward(self, x: Tensor, average: Average) -> Tensor:
        qkv = Linear.apply(norm(x, self.gain1, average), self.qkv, average)
        q, k, v = qkv.float().view(-1, CONTEXT, 3, HEADS, WIDTH // HEADS).permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(q, k, v, is_causal=True)
        x = x + Linear.apply(attended.transpose(1, 2).reshape(-1, WIDTH), self.mix, average)
        hidden = functional.gelu(Linear.apply(norm(x, self.gain2, average), self.up, average))
        return x + Linear.apply(hidden, self.down, average)


class Transformer(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.words, self.places = matrix(VOCABULARY, WIDTH), matrix(CONTEXT, WIDTH)
        self.blocks = nn.ModuleList(Block() for _ in range(BLOCKS))
        self.gain, self.head = nn.Parameter(torch.ones(WIDTH)), matrix(VOCABULARY, WIDTH)

    def forward(self, windows: Tensor, average: Average) -> Tensor:
        """Gives the loss, summed over the tokens."""
        words, places = windows[:, :-1].flatten(), torch.arange(CONTEXT).repeat(len(windows))
        x = Lookup.apply(words, self.words, average) + Lookup.apply(places, self.places, average)
        for block in self.blocks:
            x = block(x, average)
        logits = Linear.apply(norm(x, self.gain, average), self.head, average)
        return functional.cross_entropy(logits.float(), windows[:, 1:].flatten(), reduction="sum")
