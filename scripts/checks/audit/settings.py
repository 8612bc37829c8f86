"""What a run is made with. The record has a copy, so that the judge needs nothing else."""

import dataclasses

from arithmetic import VALUES

DEADLINE_S = 6
HARD_END_S = 1.5 * DEADLINE_S + 5
ACTIVATION_BYTES = 20_000
FIRST_RATE = "0.001"  # the one setting of a recipe
MAX_WEIGHT, MAX_NORM = 100, 120  # an honest gradient's norm is 112


@dataclasses.dataclass
class Settings:
    coordinators: int = 3
    stages: int = 1
    peers: int = 7
    group_max: int = 4
    values: int = VALUES
    target_s: float = 0
    noise: float = 0
    microbatches: int = 0
    overlap: bool = False
    repeats: bool = False  # its trainers take passes that must not count
    contributes: bool = False  # they also hand a sum in whenever they are asked, and not once
    coded_activations: bool = False
    outputs: bool = False  # results are decoded into the trainers' inputs
    stateful: bool = False
    names_history: bool = False
    bounded: bool = False
    archive: bool = False
    production: bool = False  # or else it is a trial, in which one machine may go on alone
    recipe: bool = False  # its trainers give one, and each makes other first weights
    extra_from: int = 0  # if above 0, the rest of the vector is that recipe's extra values
    editions: str = ""  # they start another script when the run's changes: their "own", or the "published" one
    streams: bool = False  # they stream their saves, and break some off
    link_share: float = 1  # of the usual limits on the peers' links
    in_step: bool = False  # no stage runs far ahead of another, even without microbatches
    large: bool = False  # its coordinators take a stage of five for a large one
    file_copies: bool = False  # its old disks are copies of the files, and not images
    build: str = ""  # "heavy" or "spoiler", of build-liar, in place of the real one
    disk_mb: int = 100  # of a peer, with a vector of the usual length
    task_s: float = 0.005  # a pass of one microbatch
    pause_s: float = 0.15  # between a state's update and the next step
    dialable: tuple = ()  # if it names any peers, by number, all others are behind NAT

    @property
    def tensor_values(self) -> int:
        return self.extra_from or self.values

    def init_flags(self):
        flags = {"coordinators": self.coordinators, "stages": self.stages, "values": self.values}
        flags |= {"group-min": 2, "group-max": self.group_max, "deadline": f"{DEADLINE_S}s"}
        if self.target_s:
            flags["target"] = f"{self.target_s}s"
        if self.noise:
            flags["noise"] = self.noise
        if self.overlap:
            flags["overlap"] = "true"
        if self.recipe:
            del flags["values"]
        if self.microbatches:
            flags |= {"microbatches": self.microbatches, "activation-bytes": ACTIVATION_BYTES}
        if self.bounded:
            flags |= {"max-weight": MAX_WEIGHT, "max-norm": MAX_NORM}
        flags["production" if self.production else "trial"] = "true"
        return [f"--{name}={value}" for name, value in flags.items()]
