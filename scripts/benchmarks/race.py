"""Times Swarmweave's average or gloo's all-reduce, the same way, on each peer of `swarmweave lab exec`.

    swarmweave lab exec SCENARIO --out out/a --swarm -- .venv/bin/python scripts/benchmarks/race.py swarmweave
    swarmweave lab exec SCENARIO --out out/b -- .venv/bin/python scripts/benchmarks/race.py gloo

A round lasts from a common start until the last peer has the weighted average in its tensors.
"""

import argparse
import contextlib
import json
import os
import statistics
import time
from datetime import timedelta
from pathlib import Path

import torch
import torch.distributed as dist

import swarmweave
from swarmweave import vectors

RANK, PEERS = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
WEIGHT = float(os.environ["LAB_WEIGHT"])
BOARD = Path(os.environ["LAB_OUT"]) / f"race-{os.getppid()}"
TENSORS = 100


def gather(topic, value):
    """Shares a value among the peers through files, which the emulated links do not slow."""
    folder = BOARD / topic
    folder.mkdir(parents=True, exist_ok=True)
    (BOARD / str(RANK)).write_text(json.dumps(value))
    (BOARD / str(RANK)).rename(folder / str(RANK))
    while len(files := list(folder.iterdir())) < PEERS:
        time.sleep(0.05)
    return [json.loads(file.read_text()) for file in files]


class Swarmweave:
    def __init__(self, vector):
        self.peer = swarmweave.Peer.attach(os.environ["LAB_PEER_DIR"])
        self.tensors = list(vector.chunk(TENSORS))

    @contextlib.contextmanager
    def round(self, step):
        """Yields what is timed."""
        yield lambda: self.peer.average(self.tensors, WEIGHT, out=self.tensors, step=step)


class BarePeer(Swarmweave):
    """The peer's time alone, as the lab's own trainers see it: the client's work comes before and after the clock."""

    @contextlib.contextmanager
    def round(self, step):
        tensors, reply = vectors.named(self.tensors), {}
        with self.peer.packed(tensors, WEIGHT) as hand_in:
            yield lambda: reply.update(self.peer.client.call("average", step=step, checks=True, **hand_in))
        self.peer.unpack(reply["result"], tensors, reply["result_sum"])


class Gloo:
    def __init__(self, vector, buckets):
        os.environ["GLOO_SOCKET_IFNAME"] = "wan0"
        store = dist.FileStore(str(BOARD / "store"), PEERS)  # the lab has no DNS for a TCP store to ask
        dist.init_process_group("gloo", store=store, rank=RANK, world_size=PEERS, timeout=timedelta(minutes=3))
        groups = [dist.group.WORLD, *(dist.new_group() for _ in range(buckets - 1))]
        self.buckets = list(zip(vector.chunk(buckets), groups, strict=True))
        self.share = WEIGHT / sum(gather("weights", WEIGHT))

    @contextlib.contextmanager
    def round(self, _step):
        yield self.average

    def average(self):
        works = [dist.all_reduce(part.mul_(self.share), group=group, async_op=True) for part, group in self.buckets]
        for work in works:
            work.wait()


def time_round(system, vector, step):
    """Returns the round's seconds, after checking a sample of the average."""
    sample = vector.normal_()[::9973]
    mine = WEIGHT, sample.tolist()
    with system.round(step) as average:
        ready = gather(f"ready-{step}", [time.monotonic(), *mine])
        start = max(at for at, _, _ in ready) + 0.2
        time.sleep(max(0, start - time.monotonic()))
        average()
        end = max(gather(f"done-{step}", time.monotonic()))
    expected = sum(weight * torch.tensor(theirs) for _, weight, theirs in ready) / sum(w for _, w, _ in ready)
    torch.testing.assert_close(sample, expected)
    return end - start


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("systems", nargs="+", choices=["swarmweave", "bare-peer", "gloo"], help="they take turns")
    parser.add_argument("--rounds", type=int, default=5, help="of each")
    parser.add_argument("--vector-mb", type=float, default=50, help="the scenario's")
    parser.add_argument("--buckets", type=int, default=1, help="gloo: all-reduces at once, on connections of their own")
    flags = parser.parse_args()
    torch.set_num_threads(1)
    torch.manual_seed(RANK)
    BOARD.mkdir(exist_ok=True)
    vector = torch.empty(int(flags.vector_mb * 1e6 / 4))
    makers = {"swarmweave": Swarmweave, "bare-peer": BarePeer, "gloo": lambda vector: Gloo(vector, flags.buckets)}
    systems = {name: makers[name](vector) for name in flags.systems}

    times_s = {name: [] for name in systems}
    for step, name in enumerate(flags.systems * flags.rounds, start=1):
        times_s[name].append(time_round(systems[name], vector, step))
        if RANK == 0:
            print(f"round {step}, {name}: {times_s[name][-1]:.2f} s", flush=True)
    for name, seconds in times_s.items() if RANK == 0 else []:
        print(f"{name}: median {statistics.median(seconds):.3f} s, best {min(seconds):.3f} s", flush=True)


main()
