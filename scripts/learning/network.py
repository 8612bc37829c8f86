"""A Llama as a function of its weights. Matrices of one shape are stacked, so that an update takes few calls."""

import torch
from setting import Setting
from torch.nn import functional

Weights = dict[str, torch.Tensor]
ENDS = "embedding", "head"
HEAD = 32  # values in a head of the attention


def first_weights(setting: Setting) -> Weights:
    width, ends = setting.width, (1, setting.vocabulary, setting.width)
    shapes = {"attention": (4 * setting.layers, width, width), "mlp": (3 * setting.layers, 3 * width, width)}
    return {name: torch.randn(shape) / 2 / width**0.5 for name, shape in (shapes | dict.fromkeys(ENDS, ends)).items()}


def loss(weights: Weights, windows: torch.Tensor) -> torch.Tensor:
    stream = functional.embedding(windows[:, :-1], weights["embedding"][0])
    angles = torch.outer(torch.arange(stream.shape[1]), 1e4 ** -torch.linspace(0, 1, HEAD // 2))
    turn = angles.cos().bfloat16(), angles.sin().bfloat16()
    attention, mlp = weights["attention"].bfloat16().split(4), weights["mlp"].bfloat16().split(3)
    for own_attention, own_mlp in zip(attention, mlp, strict=True):
        stream = _layer(stream, own_attention, own_mlp, *turn)
    logits = _normed(stream) @ weights["head"][0].bfloat16().T
    return functional.cross_entropy(logits.flatten(0, 1).float(), windows[:, 1:].flatten())


def _normed(stream: torch.Tensor) -> torch.Tensor:
    return (stream * (stream.square().mean(-1, keepdim=True) + 1e-6).rsqrt()).bfloat16()


def _layer(
    stream: torch.Tensor, attention: torch.Tensor, mlp: torch.Tensor, cos: torch.Tensor, sin: torch.Tensor
) -> torch.Tensor:
    heads = (_normed(stream) @ attention[:3].flatten(0, 1).T).unflatten(-1, (3, -1, HEAD)).permute(2, 0, 3, 1, 4)
    real, imaginary = heads[:2].chunk(2, -1)
    query, key = torch.cat([real * cos - imaginary * sin, real * sin + imaginary * cos], -1)
    if stream.is_cuda:
        mixed = functional.scaled_dot_product_attention(query, key, heads[2], is_causal=True)
    else:  # where that kernel's backward pass is slow
        scores = (query @ key.mT).float() / HEAD**0.5 + torch.full((len(cos), len(cos)), -1e9).triu(1)
        mixed = scores.softmax(-1).bfloat16() @ heads[2]
    stream = stream + mixed.transpose(1, 2).flatten(2) @ attention[3].T
    gate, up = (_normed(stream) @ mlp[:2].flatten(0, 1).T).chunk(2, -1)
    return stream + (functional.silu(gate) * up) @ mlp[2]
