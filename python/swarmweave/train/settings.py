"""The settings file, which is all that the ready trainer is told."""

import bisect
import dataclasses
import difflib
import hashlib
import json
import math
import re
import tomllib
from collections.abc import Callable, Mapping
from dataclasses import MISSING, dataclass
from pathlib import Path
from typing import Annotated, Any, Self, get_type_hints

from ..errors import Error


@dataclass(frozen=True)
class Rule:
    wanted: str
    allows: Callable[[Any], bool]


def _is_number(value: Any, below: float = math.inf) -> bool:
    return type(value) in (int, float) and 0 <= value < below


def _whole(least: int) -> Rule:
    return Rule(
        f"a whole number from {least} up", lambda value: _is_number(value, 2**53) and least <= value == int(value)
    )


def _one_of(*words: str) -> Rule:
    return Rule("one of " + ", ".join(f'"{word}"' for word in words), lambda value: value in words)


def _one_or_more(rule: Rule) -> Rule:
    return Rule(
        f"{rule.wanted}, or a list of those",
        lambda value: bool(value) and all(map(rule.allows, value)) if isinstance(value, list) else rule.allows(value),
    )


def _is_mixture(rows: Any) -> bool:
    if not isinstance(rows, list) or not all(isinstance(row, list) and all(map(_is_number, row)) for row in rows):
        return False
    starts = [row[0] for row in rows if any(row[1:])]
    return starts[:1] == [0] and len(starts) == len(rows) and starts == sorted(set(starts))


def _is_growth(rows: Any) -> bool:
    if not isinstance(rows, list) or not all(isinstance(row, list) and len(row) == 2 for row in rows):
        return False
    columns = [list(column) for column in zip(*rows, strict=True)]
    return all(all(map(_whole(1).allows, column)) and column == sorted(set(column)) for column in columns)


TEXT = Rule("some text in quotes", lambda value: isinstance(value, str) and bool(value.strip()))
SWITCH = Rule("true or false", lambda value: isinstance(value, bool))
NUMBER = Rule("a number from 0 up", _is_number)
RATE = Rule("a number above 0, such as 3e-4", lambda value: _is_number(value) and value > 0)
SHARE = Rule("a number from 0 to 1", lambda value: _is_number(value) and value <= 1)
BETAS = Rule(
    "two numbers below 1, such as [0.9, 0.95]",
    lambda value: isinstance(value, list) and [_is_number(beta, 1) for beta in value] == [True, True],
)
PIN = Rule("what `init` wrote", lambda value: bool(re.fullmatch("([0-9a-f]{16}:[0-9a-f]{64} ?)+", str(value))))
DIGEST = Rule("the 64 digits that `shard` printed", lambda value: bool(re.fullmatch("[0-9a-fA-F]{64}", str(value))))
MIXTURE = Rule(
    "rows such as [[0, 7, 3], [1e9, 1, 1]]: a count of tokens, rising from 0, and then each source's weight",
    _is_mixture,
)
GROWTH = Rule(
    "rows such as [[1e9, 8], [5e9, 16]]: a count of tokens, and a step's microbatches until then, both rising",
    _is_growth,
)
MOST_DEALT_SOURCES = 128  # the ledger deals twice as many, so there is room for later editions' data
LENGTHS = {"tokens": "steps", "warmup_tokens": "warmup_steps", "decay_tokens": "decay_steps"}


@dataclass(frozen=True)
class Settings:
    """docs/trainer.md says what each means."""

    model: Annotated[str, TEXT]
    data: Annotated[str | tuple[str, ...], _one_or_more(TEXT)]
    steps: Annotated[int, _whole(1)]
    learning_rate: Annotated[float, RATE]
    revision: Annotated[str, TEXT] = "main"
    pretrained: Annotated[bool, SWITCH] = True
    data_sha256: Annotated[str | tuple[str, ...], _one_or_more(DIGEST)] = ""
    mixture: Annotated[tuple[tuple[float, ...], ...], MIXTURE] = ()
    pinned_data: Annotated[str, PIN] = ""
    seed: Annotated[int, _whole(0)] = 0
    stretch: Annotated[int, _whole(1)] = 1
    stages: Annotated[int, _whole(1)] = 1
    microbatches: Annotated[int, _whole(1)] = 32
    growth: Annotated[tuple[tuple[float, ...], ...], GROWTH] = ()
    rows: Annotated[int, _whole(1)] = 1
    schedule: Annotated[str, _one_of("cosine", "linear", "constant", "wsd")] = "cosine"
    warmup_steps: Annotated[int, _whole(0)] = 0
    decay_steps: Annotated[int, _whole(0)] = 0
    tokens: Annotated[int, _whole(1)] = 0
    warmup_tokens: Annotated[int, _whole(0)] = 0
    decay_tokens: Annotated[int, _whole(0)] = 0
    optimizer: Annotated[str, _one_of("adamw", "muon")] = "adamw"
    # Off by default, as a step then learns less than Muon's. Set it if averaging is most of a step: at 8, a loss took
    # 1.4 times the steps, each with an eighth of the bytes (journal/702-short-vectors.md).
    shorter: Annotated[int, _whole(1)] = 1
    # Off by default, as a pretrained model needs neither. Set them from scratch: AdamW's loss fell from 4.47 to 4.05
    # with them, and that of short vectors from 4.49 to 4.18 (journal/700-racing-to-a-loss.md).
    embedding_rate: Annotated[float, RATE] = 0.0
    head_rate: Annotated[float, RATE] = 0.0
    final_share: Annotated[float, SHARE] = 0.1
    weight_decay: Annotated[float, NUMBER] = 0.1
    betas: Annotated[tuple[float, float], BETAS] = (0.9, 0.95)
    max_grad_norm: Annotated[float, NUMBER] = 1.0
    mixed_precision: Annotated[bool, SWITCH] = True
    # Off by default, as each layer's forward pass is then computed twice. Set it if a microbatch's activations do not
    # fit in memory (journal/612-a-current-recipe.md).
    gradient_checkpointing: Annotated[bool, SWITCH] = False
    # These three are off by default, as they are in `Stage`, which says what each gains and when to set it.
    codec: Annotated[str, _one_of("none", "bfloat16", "int8", "compact")] = "none"
    overlap: Annotated[bool, SWITCH] = False
    open_steps: Annotated[int, Rule("2 or 3", lambda value: value in (2, 3))] = 2
    saved_config: str = ""  # no setting, but the file that `init` has left beside them, if it is there
    phases: tuple[tuple[int, int], ...] = ()  # nor this, but `growth` with each row's last step in place of its tokens

    @property
    def sources(self) -> list[tuple[str, str]]:
        """Each one's place, and its digest if that is known."""
        places = _listed(self.data)
        return list(zip(places, _listed(self.data_sha256 or ("",) * len(places)), strict=True))

    @property
    def order(self) -> int | str:
        """Is the same for settings that shuffle the samples alike."""
        return self.seed if self.stretch == 1 else f"{self.seed}, in stretches of {self.stretch}"

    @property
    def counts_tokens(self) -> bool:
        return any(getattr(self, name) for name in LENGTHS)

    def microbatches_after(self, updates: int) -> int:
        """Those of the step that follows so many."""
        return next((count for last, count in self.phases if updates < last), self.microbatches)

    def microbatches_in(self, updates: int) -> int:
        """Those of so many first steps together."""
        spared = zip(self.phases, [*(count for _, count in self.phases), self.microbatches][1:], strict=True)
        return updates * self.microbatches - sum(min(updates, last) * (more - count) for (last, count), more in spared)

    def in_steps(self, step_tokens: int) -> Self:
        """Has each length that is given in tokens in steps too, rounded up. It takes the size of a full-grown step."""
        grown, microbatch_tokens = self, step_tokens // self.microbatches

        def tokens_in(updates: int) -> int:
            return grown.microbatches_in(updates) * microbatch_tokens

        def steps_for(tokens: float) -> int:
            return bisect.bisect_left(range(2**62), tokens, key=tokens_in)

        for tokens, count in self.growth:
            begun = grown.phases[-1][0] if grown.phases else 0
            if (steps := -(-(int(tokens) - tokens_in(begun)) // (int(count) * microbatch_tokens))) > 0:
                grown = dataclasses.replace(grown, phases=(*grown.phases, (begun + steps, int(count))))
        steps = steps_for(self.tokens) or self.steps
        if self.decay_tokens > (all_tokens := tokens_in(steps)):
            raise Error(f"decay_tokens is {self.decay_tokens}, but the run has only {all_tokens} tokens")
        converted = dataclasses.replace(
            grown,
            steps=steps,
            warmup_steps=steps_for(self.warmup_tokens) or self.warmup_steps,
            decay_steps=steps + 1 - steps_for(all_tokens - self.decay_tokens + 1) or self.decay_steps,
        )
        converted.check_lengths()
        return converted

    def check_lengths(self) -> None:
        if self.warmup_steps + self.decay_steps > self.steps:
            decay = f" and decay_steps is {self.decay_steps}" * bool(self.decay_steps)
            raise Error(f"warmup_steps is {self.warmup_steps}{decay}, but the run has only {self.steps} steps")

    def rate_share(self, updates: int) -> float:
        """The share of the learning rate for the step that follows so many."""
        clock = self.microbatches_in if self.counts_tokens else int
        if updates < self.warmup_steps:
            return clock(updates + 1) / clock(self.warmup_steps)
        falls_from = clock(self.steps - self.decay_steps if self.schedule == "wsd" else self.warmup_steps)
        gone = min(1.0, max(0, clock(updates) - falls_from) / max(1, clock(self.steps) - falls_from))
        left = {"cosine": (1 + math.cos(math.pi * gone)) / 2, "constant": 1.0}.get(self.schedule, 1 - gone)
        return self.final_share + (1 - self.final_share) * left


def _listed(value: str | tuple[str, ...]) -> tuple[str, ...]:
    return (value,) if isinstance(value, str) else value


def read(path: Path) -> Settings:
    """Reads a file, from whose own folder the folders that it names are found."""
    try:
        settings = _parse(tomllib.loads(text := path.read_text(encoding="utf-8-sig")))
    except UnicodeDecodeError as error:
        raise Error(f"{path} is not in UTF-8: save it so") from error
    except tomllib.TOMLDecodeError as error:
        # As ASCII, a curly quote or an odd space shows.
        line = "".join(
            f" in {text.split(chr(10))[int(at) - 1]!a}" for at in re.findall(r"\(at line (\d+),", str(error))
        )
        raise Error(f'{path} is not TOML, whose lines are like data = "tokens": {error}{line}') from error
    except Error as error:
        raise Error(f"{path}: {error}") from None

    def found(name: str) -> Path:
        return path.absolute().parent / Path(name).expanduser()

    def as_given(values: list[str]) -> str | tuple[str, ...]:
        return values[0] if len(values) == 1 else tuple(values)

    pins = dict(pin.split(":") for pin in re.findall(r"\w{16}:\w{64}", settings.pinned_data))
    return dataclasses.replace(
        settings,
        data=as_given([place if "://" in place else str(found(place)) for place, _ in settings.sources]),
        data_sha256=as_given([digest or pins.get(url_mark(place), "") for place, digest in settings.sources]),
        saved_config=str(saved) if (saved := config_beside(path, settings)).is_file() else "",
        model=str(model) if (model := found(settings.model)).is_dir() else settings.model,
    )


def config_beside(path: Path, settings: Settings) -> Path:
    """Where `init` keeps a hub model's configuration, so that no volunteer needs the hub or a token for it."""
    return path.absolute().with_name(f"config-{url_mark(f'{settings.model}@{settings.revision}')}.json")


def url_mark(url: str) -> str:
    """Names the URL that a pin is for, in a form that replacing the URL throughout the file leaves alone."""
    return hashlib.sha256(url.rstrip("/").encode()).hexdigest()[:16]


def pin(path: Path, values: Mapping[str, str | int]) -> None:
    """Adds those of these settings that a file leaves out."""
    text = path.read_bytes().decode("utf-8-sig")
    lines = [f"{name} = {json.dumps(value)}" for name, value in values.items() if name not in tomllib.loads(text)]
    if not lines:
        return
    try:
        with path.open("a", encoding="utf-8", newline="\r\n" if "\r\n" in text else "\n") as file:
            file.write("\n# Pinned by `init`.\n" + "".join(f"{line}\n" for line in lines))
    except OSError as error:
        raise Error(f"cannot write to {path} ({error.strerror}): add {' and '.join(lines)} yourself") from error


def _parse(given: dict[str, Any]) -> Settings:
    hints = get_type_hints(Settings, include_extras=True)
    kinds = {name: kind for name, kind in hints.items() if hasattr(kind, "__metadata__")}
    for name, value in given.items():
        if isinstance(value, dict):
            raise Error(f"the settings have no sections, such as [{name}]: put each on a plain line")
        if name not in kinds:
            near = difflib.get_close_matches(name.lower(), kinds, n=1)
            advice = f"did you mean {near[0]}?" if near else f"there are {', '.join(kinds)}"
            raise Error(f"there is no setting {name!r}: {advice}")
        if not (rule := kinds[name].__metadata__[0]).allows(value):
            raise Error(f"{name} is {'the text ' * isinstance(value, str)}{value!r}: give {rule.wanted}")
    for in_tokens, in_steps in LENGTHS.items():
        if {in_tokens, in_steps} <= given.keys():
            raise Error(f"give {in_tokens} or {in_steps}, but not both")
    given = given | ({"steps": 0} if "tokens" in given else {})
    if missing := [f.name for f in dataclasses.fields(Settings) if f.default is MISSING and f.name not in given]:
        raise Error(f"add a line for each of: {', '.join(missing)}")
    settings = Settings(**{name: _converted(value, kinds[name].__origin__) for name, value in given.items()})
    count = len(_listed(settings.data))
    if settings.data_sha256 and len(_listed(settings.data_sha256)) != count:
        raise Error(f"data has {count} sources: give data_sha256 a digest for each, in the same order")
    if {len(row) - 1 for row in settings.mixture or [(0, 1)]} != {count}:
        raise Error(f"data has {count} sources: give each a weight in every row, as in mixture = {[[0] + [1] * count]}")
    if settings.stages == 1 and count > MOST_DEALT_SOURCES:
        raise Error(f"data has {count} sources, and a run of one stage takes {MOST_DEALT_SOURCES}: `merge` some")
    if settings.growth and settings.growth[-1][1] >= settings.microbatches:
        raise Error(f"growth ends in a step of {settings.microbatches} microbatches: give its rows fewer than that")
    if not settings.counts_tokens:
        settings.check_lengths()
    if (settings.schedule == "wsd") != bool(given.keys() & {"decay_steps", "decay_tokens"}):
        raise Error('schedule = "wsd" goes with decay_steps or decay_tokens: give both, or neither')
    if settings.stages == 1 and settings.codec != "none":
        raise Error("codec is for what passes between stages: set stages, or leave it out")
    if settings.open_steps == 3 and not (settings.overlap and settings.stages > 1):
        raise Error("open_steps is for a pipeline with overlap: set stages and overlap, or leave it out")
    if settings.shorter > 1 and settings.optimizer != "adamw":
        raise Error("shorter has an optimizer of its own: leave one of the two out")
    return settings


def _converted(value: Any, kind: Any) -> Any:
    if isinstance(value, list):
        return tuple(_converted(item, float) for item in value)  # torch refuses betas such as (0, 0.9)
    return value if isinstance(value, str) else kind(value)
