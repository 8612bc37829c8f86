"""What one race is."""

from dataclasses import asdict, dataclass
from typing import Self

WEIGHT_DECAY = 0.1


@dataclass(frozen=True)
class Setting:
    # The model and its text.
    vocabulary: int = 2048
    width: int = 128
    layers: int = 4
    context: int = 64
    batch: int = 32  # sequences in a step
    steps: int = 500
    seed: int = 0
    stages: int = 1  # the layers are a multiple of it
    boundary: int = 0  # the values for a token that cross between stages. 0 is the whole width, with no projections.
    tokens: int = 0  # the width of the embedding that each stage after a narrow boundary has of its own
    # The swarm.
    replicas: int = 1  # up to threefold apart in speed
    overlap: str = "no"  # or "late", or with a look-ahead by a replica's own "gradient" or its own "part"
    reach: float = 1.0  # of the look-ahead, in updates
    bits: int = 0  # the coding's noise, for so many bits up and 4 down
    churn: float = 0.0  # the chance in a step that a replica loses all that is private
    # The layers' matrices, and the ends: the embeddings and the head.
    update: str = "adamw"  # or "muon"; for short vectors also "scaled", "rows" or "polar"
    ends_update: str = "adamw"
    rate: float = 0.004
    ends_rate: float = 0.0  # 0 is `rate`
    embedding_rate: float = 0.0  # 0 is `ends_rate`
    boundary_rate: float = 0.003  # of the projections, which have AdamW
    shorter: int = 1  # parameters for each value that is sent
    ends_shorter: int = 0  # 0 is `shorter`
    beta: float = 0.9  # of dense vectors
    second_beta: float = 0.98
    # Short vectors.
    short_beta: float = 0.0
    by_turns: int = 0  # 1 sends one side in a step, at twice the rank
    power: float = 0.5  # of the whitening
    ends_power: float = 0.5
    damping: float = 0.03
    ends_damping: float = 0.03
    longest: int = 1024  # a longer side is whitened only by its diagonal
    every: int = 40  # steps between two eigendecompositions
    norm: str = "white"  # what enters the residual has this norm, or the "gradient"'s, or "one"
    keep: float = 1.0  # the residual's decay in a step
    drain: float = 1.0  # the share of a part that leaves the residual

    @classmethod
    def parse(cls, text: str) -> Self:
        """Reads `name=value,name=value`. A later value replaces an earlier one."""
        defaults, pairs = asdict(cls()), (pair.split("=") for pair in text.split(",") if pair)
        return cls(**{name: type(defaults[name])(value) for name, value in pairs})

    def rate_of(self, name: str) -> float:
        ends_rate = self.ends_rate or self.rate
        rates = dict.fromkeys(("embedding", "tokens"), self.embedding_rate or ends_rate) | {"head": ends_rate}
        return (rates | dict.fromkeys(("down", "up"), self.boundary_rate)).get(name, self.rate)

    def share(self, step: int) -> float:
        """The rate rises for a tenth of the steps, and then falls to nothing."""
        done = (step + 0.5) / self.steps
        return max(0, min(done * 10, (1 - done) / 0.9))

    def changes(self) -> dict[str, object]:
        defaults = asdict(type(self)())
        return {name: value for name, value in asdict(self).items() if value != defaults[name]}
