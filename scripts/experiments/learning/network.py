"""A Llama as a function of its weights. Matrices of one shape are stacked, so that an update takes few calls."""

import torch
from setting import Setting
from torch.nn import functional

Weights = dict[str, torch.Tensor]
LAYERS = "attention", "mlp"
ENDS = "embedding", "head", "tokens"
PROJECTIONS = "down", "up"  # to a narrow boundary, and from it
HEAD = 32  # values in a head of the attention


def first_weights(setting: Setting) -> Weights:
    width, ends, cuts = setting.width, (1, setting.vocabulary, setting.width), setting.stages - 1
    shapes = {"attention": (4 * setting.layers, width, width), "mlp": (3 * setting.layers, 3 * width, width)}
    shapes |= {"embedding": ends, "head": ends}
    if setting.boundary:
        shapes |= dict.fromkeys(PROJECTIONS, (cuts, width, setting.boundary))
        shapes |= {"tokens": (cuts, setting.vocabulary, setting.tokens)} if setting.tokens else {}
    return {name: torch.randn(shape) / 2 / width**0.5 for name, shape in shapes.items()}


def cut(weights: Weights, stages: int) -> list[Weights]:
    """Each stage has as many layers."""
    later, earlier = range(1, stages), range(stages - 1)
    owners = {"embedding": range(1), "head": range(stages)[-1:], "tokens": later, "up": later, "down": earlier}
    parts: list[Weights] = [{} for _ in range(stages)]
    for name, stack in weights.items():
        own = owners.get(name, range(stages))
        for stage, piece in zip(own, stack.chunk(len(own)), strict=True):
            parts[stage][name] = piece
    return parts


def forward(own: Weights, tokens: torch.Tensor, given: torch.Tensor | None) -> torch.Tensor:
    """One stage's pass, from what the stage before has `given`. The last gives logits."""
    stream = functional.embedding(tokens, own["embedding"][0]) if given is None else given.float()
    if "up" in own:
        stream = stream @ own["up"][0].T
    if "tokens" in own:
        anew = functional.embedding(tokens, own["tokens"][0])
        stream = stream + functional.pad(anew, (0, stream.shape[-1] - anew.shape[-1]))
    angles = torch.outer(torch.arange(stream.shape[1]), 1e4 ** -torch.linspace(0, 1, HEAD // 2))
    turn = angles.cos().bfloat16(), angles.sin().bfloat16()
    attention, mlp = own["attention"].bfloat16().split(4), own["mlp"].bfloat16().split(3)
    for own_attention, own_mlp in zip(attention, mlp, strict=True):
        stream = _layer(stream, own_attention, own_mlp, *turn)
    if "head" in own:
        return _normed(stream) @ own["head"][0].bfloat16().T
    return (_normed(stream) @ own["down"][0].bfloat16()).float() if "down" in own else stream


def loss(weights: Weights, windows: torch.Tensor) -> torch.Tensor:
    given = None
    for own in cut(weights, 1 + len(weights.get("down", ()))):
        given = forward(own, windows[:, :-1], given)
    assert given is not None
    return loss_of(given, windows[:, 1:])


def loss_of(logits: torch.Tensor, labels: torch.Tensor) -> torch.Tensor:
    return functional.cross_entropy(logits.flatten(0, 1).float(), labels.flatten())


def muon(stack: torch.Tensor) -> torch.Tensor:
    """Its direction, in AdamW's usual size, for matrices that are no wider than tall."""
    x: torch.Tensor = (stack / (stack.norm(dim=(-2, -1), keepdim=True) + 1e-20)).bfloat16()
    for _ in range(5):
        gram = x.mT @ x
        x = 3.4445 * x + x @ (2.0315 * gram @ gram - 4.775 * gram)
    return x.float().mul_(0.2 * stack.shape[-2] ** 0.5)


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
