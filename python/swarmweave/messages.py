"""The parts of the local API's messages that a trainer has use for. The Go package `trainer` has them all."""

from collections.abc import Sequence
from dataclasses import dataclass, fields
from typing import Any, NamedTuple, Self

from .errors import Error

Json = dict[str, Any]


@dataclass(frozen=True)
class Message:
    @classmethod
    def parse(cls, json: Json) -> Self:
        return cls(**{field.name: json[field.name] for field in fields(cls) if field.name in json})


@dataclass(frozen=True)
class Trained(Message):
    """What the model has had, less the steps of release 0.3.0 and earlier, whose last was of `edition_before`."""

    steps: int
    weight: float
    edition_before: int = 0
    editions: Sequence[int] = ()  # only in a `Run`: all that have ever committed a step
    last_edition: int | None = None  # and the one that did so last
    gap_editions: Sequence[int] = ()  # and those that the gaps name


class Gap(NamedTuple):
    """Microbatches that were due once the model had had `since` others, and that an edition read in vain."""

    since: int
    microbatches: int
    edition: int = 0
    repeats: int = 0  # how often that happened again at once, each time with fresh samples


@dataclass(frozen=True)
class Place(Message):
    """Where a step's microbatches begin in the run's data, and what has been skipped before that, in order."""

    first: int
    gaps: tuple[Gap, ...] = ()

    @classmethod
    def parse(cls, json: Json) -> Self:
        return cls(json["first"], tuple(map(Gap._make, json.get("gaps", ()))))

    @classmethod
    def of(cls, step: Json) -> Self:
        """That of a task or a receipt. One that has none goes by the microbatches of all earlier steps."""
        return cls.parse(step.get("place") or {"first": step.get("microbatches_before", 0)})


def _with_trained(json: Json) -> Json:
    return json | {"trained": json.get("trained") and Trained.parse(json["trained"])}


@dataclass(frozen=True)
class Status(Message):
    """What a peer knows of itself. It has `joined` once it is placed, and is `ready` once its link is measured."""

    id: str
    name: str
    joined: bool
    ready: bool
    stage: int
    stage_peers: int
    step: int
    values: int
    share: float
    reachable: bool
    up_mbit: float
    down_mbit: float
    alignment: int
    begun: bool
    handed_in: bool
    paused: bool
    stopped: bool
    bits: float = 32  # a value, in this peer's upload. Only a run with a target has fewer.
    learning_rate_factor: float = 1.0  # the organiser's, for the local steps of `step`
    needs_loss: bool = False  # with every gradient, for the run's guard
    protocol: int = 0  # the version in which `step` goes on
    archive: bool = False  # the script runs under `swarmweave archive`, where it only follows the run
    trained: Trained | None = None  # before `step`

    @classmethod
    def parse(cls, json: Json) -> Self:
        return super().parse(_with_trained(json))


@dataclass(frozen=True)
class Run(Message):
    """How far the run's recipe is. Its peers are placed once `values` is known, which may need the `missing` stages."""

    stages: int
    values: int
    missing: Sequence[int] = ()
    stage_values: Sequence[int] = ()  # in a pipeline, whose stages are not padded to the longest
    extra_values: Sequence[int] = ()  # by stage, those of its recipe
    names_digests: Sequence[str] = ()  # likewise, of its tensors' names
    edition: int = 0
    edition_name: str = ""
    changed: Sequence[str] = ()
    earlier: Sequence[str] = ()  # what each of those settings was
    protocol: int = 0  # from 11 on, extra values travel exactly
    by_place: bool = False  # it goes by its place, or will if its first recipe says so
    trained: Trained | None = None  # if an earlier edition was asked about

    @classmethod
    def parse(cls, json: Json) -> Self:
        return super().parse(_with_trained(json))


@dataclass(frozen=True)
class Member(Message):
    """One peer in an average. `hand_in` names its values, and `bits` is how finely it sent them.

    It was averaged with `weight`. Only old receipts have a larger `claimed_weight`. In a training run, `size` is its
    norm over the most that is usual for its weight, and `agreement` its cosine to the other members' gradients.
    In a pipeline it has `contributions`, each with a serial, a weight and a count of microbatches.
    """

    id: str
    name: str
    hand_in: str
    weight: float
    bits: float = 32
    claimed_weight: float | None = None
    size: float | None = None
    agreement: float | None = None
    contributions: Sequence[Json] = ()


@dataclass(frozen=True)
class Drop(Message):
    """Why a peer is not in an average."""

    id: str
    name: str
    reason: str
    detail: str


@dataclass(frozen=True)
class Repair(Message):
    """A peer of a pipeline whose microbatches were taken from it."""

    id: str
    name: str
    fault: str
    microbatches: int


@dataclass(frozen=True)
class Receipt(Message):
    """The one outcome of a stage's step, as the coordinators stored it. `aborted` is empty if it committed.

    An aborted step changes no state, unless it has `rolled_back_to` an earlier step's, as the later ones were lost.
    In a stage of over 256 peers it is an `excerpt`: `listed` and `dropped` then differ from peer to peer.
    """

    stage: int
    step: int
    plan: int
    attempt: int
    epoch: int
    digest: str
    elapsed_s: float
    count: int  # of all its members
    weight: float  # their total
    listed: list[Member]
    dropped: list[Drop]
    history: str
    learning_rate_factor: float
    loss: float | None = None
    norm: float | None = None  # in a pipeline, that of the whole model's gradient
    result_bits: int = 32
    edition: int = 0  # counts the organiser's changes of code or recipe
    microbatches: int = 0  # in a pipeline, those that the step was to have
    microbatches_before: int = 0  # and all earlier steps together
    place: Place | None = None  # of a pipeline's commit
    aborted: str = ""
    cause: str = ""  # in a pipeline, the kind of an abort
    repairs: Sequence[Repair] = ()
    rolled_back_to: int | None = None
    excerpt: bool = False
    suspended: Sequence[Drop] = ()  # the peers that this step has put out of the later ones
    factor_announced: bool = False  # any local steps have had the factor, as they had not under an older release
    inherited: bool = False  # a release without checkpoints has decided it

    @property
    def members(self) -> list[Member]:
        if self.excerpt:
            raise Error("a stage this large does not list all its members: use the receipt's `count` and `weight`")
        return self.listed

    @classmethod
    def parse(cls, json: Json) -> Self:
        members = [Member.parse(member) for member in json.get("members") or []]
        dropped = [Drop.parse(drop) for drop in json.get("dropped") or []]
        back = next((b["to_step"] for b in json.get("rollbacks", []) if b["at_step"] == json["step"]), None)
        suspended = tuple(Drop.parse(drop) for drop in json.get("suspended", []))
        repairs = tuple(Repair.parse(repair) for repair in json.get("repairs", []))
        lists = {"listed": members, "dropped": dropped, "suspended": suspended, "repairs": repairs}
        return super().parse(json | lists | {"rolled_back_to": back, "place": json.get("place") and Place.of(json)})
