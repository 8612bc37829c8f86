"""What a seed chooses."""

import random
from dataclasses import dataclass, fields, replace

WAYS = ("Optimizer", "DiLoCo", "Stage", "Trainer", "Lightning")
# Of one volunteer: its script is killed, its peer too, both for good, its script is frozen, or it comes late.
FAULTS = ["restart", "reboot", "death", "freeze", "join"]
# Of the run: its coordinator is killed and started again, or the organiser halves the rate or rewinds.
FAULTS += ["outage", "factor", "rewind"]
# Between them, members send at every rate from under one bit a value to about six.
CODINGS = ("target=1ms", *(f"noise={noise}" for noise in (1, 0.5, 0.2, 0.05, 0.01, 0.003, 0.001)))
ODDITIES = ("nan", "unlabelled", "rare", "single")


@dataclass(frozen=True)
class Draw:
    seed: int
    way: str
    peers: int = 2
    stages: int = 1
    steps: int = 10
    optimizer: str = "AdamW"
    accumulation: int = 1
    clip: float | None = None
    autocast: str | None = None
    scaler: bool = False
    hook: str | None = None
    codec: str | None = None
    most_graphs: int | None = None
    noise: bool = False  # each pass of a stage multiplies its output by a random number, as dropout does
    hides: bool = False  # only some passes do, and by a generator that no trainer can see
    short: bool = False  # a stage's matrix has short vectors, and the rest has AdamW
    overlap: bool = False
    open_steps: int = 2  # of a pipeline with overlap
    local_steps: int | None = None
    global_batch: int | None = None
    stream: bool = False  # each peer reads its own shard in order, and is dealt nothing
    odd: tuple[str, ...] = ()
    fault: str | None = None
    fault_step: int = 3
    coding: str | None = None  # a flag of `init`
    norms: bool = False  # each layer has a batch norm that is frozen, and one that is not

    def declined(self) -> str | None:
        """The option by whose name the guides say that this is declined."""
        if self.way == "Stage":
            return "global_batch" if self.global_batch else "local_steps" if self.local_steps else None
        return "global_batch" if self.global_batch and self.local_steps else None

    def __str__(self) -> str:
        chosen = (field.name for field in fields(self) if getattr(self, field.name) != field.default)
        return f"Draw({', '.join(f'{name}={getattr(self, name)!r}' for name in chosen)})"


def draw(seed: int, *, coded: bool = False) -> Draw:
    """One that is `coded` is the seed's own, but with a coding, batch norms and a weight that is often unused."""
    plain = _draw(seed)
    if not coded:
        return plain
    # Outside a pipeline a NaN in a running statistic has the state loaded again, which the reference does not follow.
    kept = {*plain.odd, "rare"} - (set() if plain.way == "Stage" else {"nan"})
    odd = tuple(oddity for oddity in ODDITIES if oddity in kept)
    return replace(plain, coding=CODINGS[seed % len(CODINGS)], norms=True, odd=odd, peers=max(2, plain.peers))


def _draw(seed: int) -> Draw:
    chance = random.Random(seed)
    way, autocast = chance.choice(WAYS), chance.choice([None, None, "bfloat16", "float16"])
    common = Draw(
        seed,
        way,
        optimizer=chance.choice(["AdamW", "SGD", "RMSprop"]),
        clip=chance.choice([None, 0.3, 1.0]),
        autocast="bfloat16" if autocast and way == "Trainer" else autocast,  # it has no float16 on a CPU
        hook=chance.choice([None, "before", "after"]),
        overlap=chance.random() < 0.4,
        odd=tuple(oddity for oddity in ODDITIES if chance.random() < 0.4),
        fault=chance.choice([None, None, *FAULTS]),
        fault_step=chance.randint(3, 6),
    )
    is_senseless = chance.random() < 0.03
    if way == "Stage":
        stages = chance.choice([2, 2, 3])
        return replace(
            common,
            stages=stages,
            peers=stages + chance.randint(common.fault in ("death", "join"), 2),
            codec=chance.choice([None, "bfloat16", "int8", "compact"]),
            most_graphs=chance.choice([None, 1]),
            local_steps=2 if is_senseless else None,
        )
    is_framework = way in ("Trainer", "Lightning")
    is_local = way == "DiLoCo" or (is_framework and chance.random() < 0.3)
    gathers = is_framework and is_senseless if is_local else chance.random() < 0.5
    return replace(
        common,
        peers=chance.randint(2 if common.fault in ("death", "join") else 1, 3),
        accumulation=chance.randint(1, 3),
        scaler=common.autocast == "float16",
        local_steps=chance.randint(2, 4) if is_local else None,
        global_batch=(40 if way == "Lightning" else 120) if gathers else None,
        stream=is_framework and chance.random() < 0.5,
    )
